#include "partial/key_union.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace th {
namespace {

TEST(KeyUnion, ListsEachStringOnceWithItsRowInEveryTally) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    std::set<std::string> all;
    std::vector<Bytes> partials(1 + random() % 4);
    std::vector<abi::TallyView> tallies;
    for (Bytes& partial : partials) {
      std::vector<std::string> keys;
      for (std::uint64_t number = 0, end = random() % 500; number < end; number += 1 + random() % 3) {
        keys.push_back(*all.insert(number == 0 ? "" : std::to_string(number)).first);
      }
      std::ranges::shuffle(keys, random);
      TallyWriter out(1, {&partial});
      write_byte_keys(out, {.key_kind = abi::KeyKind::bytes}, 0, keys.size(), [&](std::size_t i) { return keys[i]; });
      tallies.push_back(read_tallies(partial)->at(0));
    }
    const KeyUnion keys(tallies);
    Bytes bytes;
    TallyWriter out(1, {&bytes});
    keys.write(out, tallies[0].header, 0);
    const abi::TallyView written = read_tallies(bytes)->at(0);
    ASSERT_EQ(written.size(), all.size());
    for (std::size_t at = 0; at < tallies.size(); ++at) {
      const TallyRows rows = keys.rows_in(at);
      ASSERT_EQ(rows.size() - std::ranges::count(rows, KeyUnion::kAbsent), tallies[at].size());
      for (std::size_t key = 0; key < rows.size(); ++key) {
        ASSERT_TRUE(rows[key] == KeyUnion::kAbsent || tallies[at].bytes_key(rows[key]) == written.bytes_key(key));
      }
    }
  }
}

}  // namespace
}  // namespace th
