#include "partial/tally_sum.h"

#include <gtest/gtest.h>

#include "partial/merged.h"
#include "partial/test_tallies.h"

namespace th::testing {
namespace {

struct Layout {
  abi::TallyHeader header;
  abi::Merge merge = abi::Merge::sum;
  bool sparse = false;
  std::uint64_t key_bits = 0;
};

// Keys repeat if `repeats`.
Bytes random_tally(std::mt19937_64& random, const Layout& layout, bool repeats) {
  std::vector<std::int64_t> keys(random() % (random() % 2 == 0 ? 12 : 400));
  for (std::int64_t& key : keys) key = signed_number(random, random() % 8 == 0 ? layout.key_bits : 6);
  if (!repeats) {
    std::ranges::sort(keys);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
  }
  const std::uint64_t bits = std::array{2, 8, 16, 32, 64}[random() % 5];
  const bool wide = random() % 8 == 0;
  std::vector<abi::Wide> values(2 * keys.size());
  for (abi::Wide& value : values) value = {signed_number(random, bits) | 1, wide ? signed_number(random, 3) : 0};

  Bytes bytes;
  TallyWriter out(1, {&bytes});
  if (layout.header.key_kind == abi::KeyKind::bytes) {
    write_byte_keys(out, layout.header, 1, keys.size(), [&](std::size_t i) { return std::to_string(keys[i]); });
  } else {
    out.tally(layout.header, 1, keys.size(), [&](std::size_t i) { return keys[i]; }, {});
  }
  if (!layout.sparse) {
    out.column(layout.merge, keys.size(), [&](std::size_t i) { return values[i]; });
    return bytes;
  }
  out.sparse_column(layout.merge, keys.size(), [&](std::size_t i, auto emit) {
    emit(random() % 2, values[2 * i]);
    if (random() % 2 == 0) emit(2 + random() % 2, values[2 * i + 1]);
  });
  return bytes;
}

Bytes merged(std::initializer_list<std::string_view> partials) {
  MergedTallies all;
  for (const std::string_view partial : partials)
    EXPECT_TRUE(all.add(read_tallies(partial).value(), Limits().default_budget));
  return all.write_final();
}

TEST(TallySum, GivesWhatAMergeGives) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int round = 0; round < 4000 && !HasFailure(); ++round) {
    const Layout layout{{.name = "some", .key_kind = static_cast<abi::KeyKind>(random() % 2)},
                        static_cast<abi::Merge>(random() % 3),
                        random() % 4 == 0,
                        7 + random() % 58};
    const Bytes base = random_tally(random, layout, false);
    const Bytes further = random_tally(random, layout, true);
    Bytes sum;
    TallyWriter out(1, {&sum});
    ASSERT_TRUE(write_sum(out, read_tallies(base)->front(), read_tallies(further)->front()));
    const Bytes expected = merged({base, further});
    EXPECT_EQ(merged({sum}), expected) << round;
    EXPECT_EQ(read_tallies(sum)->front().size(), read_tallies(expected)->front().size()) << round;
  }
}

TEST(TallySum, RefusesTalliesThatDifferAndSumsThatAreTooLarge) {
  const auto refusal = [](const Bytes& base, const Bytes& further) {
    Bytes sum;
    TallyWriter out(1, {&sum});
    const Result<> written = write_sum(out, read_tallies(base)->front(), read_tallies(further)->front());
    return written ? "none" : written.error().reason;
  };
  const Bytes top = output_of({{1, 1}}, abi::Ranking::spanning, 3);
  EXPECT_EQ(refusal(top, output_of({})), "none");
  EXPECT_EQ(refusal(top, output_of({{1, 1}}, abi::Ranking::spanning, 4)), "partials_differ");
  Bytes largest;
  TallyWriter out(1, {&largest});
  out.tally({.name = "sums"}, 1, 1, [](std::size_t) { return std::int64_t{1}; }, {});
  out.column(abi::Merge::sum, 1, [](std::size_t) { return abi::Wide::of(kLargestValue); });
  EXPECT_EQ(refusal(largest, output_of({{1, -1}})), "none");
  EXPECT_EQ(refusal(largest, output_of({{1, 1}})), "overflow");
}

}  // namespace
}  // namespace th::testing
