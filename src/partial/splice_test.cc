#include "partial/splice.h"

#include <gtest/gtest.h>

#include "partial/test_tallies.h"

namespace th::testing {
namespace {

struct Line {
  std::int64_t key;
  abi::Wide value;
};

// A dense column and a sparse one, whose number of entries follows from the key.
Bytes tally_of(const std::vector<Line>& lines, abi::KeyKind kind) {
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  const auto key = [&](std::size_t i) { return lines[i].key; };
  const auto text = [&](std::size_t i) { return key(i) == 0 ? "" : std::to_string(key(i)); };
  kind == abi::KeyKind::bytes ? write_byte_keys(out, {"t", kind}, 2, lines.size(), text)
                              : out.tally({"t", kind}, 2, lines.size(), key, {});
  out.column(abi::Merge::sum, lines.size(), [&](std::size_t i) { return lines[i].value; });
  out.sparse_column(abi::Merge::max, lines.size(), [&](std::size_t i, auto emit) {
    for (std::int64_t index = 0; index < (key(i) & 3); ++index) emit(index, lines[i].value);
  });
  return bytes;
}

TEST(Splice, GivesTheRowsThatStayAndThenTheNewOnes) {
  std::mt19937_64 random(1);
  const auto draw = [&] {
    std::vector<Line> lines(random() % 3 == 0 ? 0 : random() % 80);
    const std::uint64_t key_bits = 1 + random() % 64;
    const std::uint64_t bits = 1 + random() % 64;
    const std::int64_t carry = random() % 8 == 0 ? -1 : 0;
    for (Line& line : lines) line = {signed_number(random, key_bits), {signed_number(random, bits), carry}};
    return lines;
  };
  for (int trial = 0; trial < 2000; ++trial) {
    const auto kind = trial % 2 == 0 ? abi::KeyKind::bytes : abi::KeyKind::integer;
    const std::vector<Line> base = draw();
    const std::vector<Line> more = draw();
    const std::uint64_t one_in = 1 + random() % 20;
    TallyRows dropped;
    std::vector<Line> expected;
    for (std::uint32_t row = 0; row < base.size(); ++row) {
      random() % one_in == 0 ? dropped.push_back(row) : expected.push_back(base[row]);
    }
    expected.insert(expected.end(), more.begin(), more.end());

    Bytes spliced;
    TallyWriter out(1, {&spliced});
    write_spliced(out, read_tallies(tally_of(base, kind))->at(0), dropped, read_tallies(tally_of(more, kind))->at(0));
    ASSERT_EQ(rewrite(read_tallies(spliced).value(), all_rows), tally_of(expected, kind)) << trial;
  }
}

}  // namespace
}  // namespace th::testing
