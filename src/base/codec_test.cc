#include "base/codec.h"

#include <gtest/gtest.h>

#include <limits>
#include <map>
#include <random>

#include "tallyhost/abi/messages.h"

namespace th {
namespace {

struct Old {
  NodeId node;
};
struct New {
  NodeId node;
  std::int64_t added = 7;
};
struct Everything {
  std::map<std::string, Member> members;
  Result<std::vector<double>> values;
  Result<> outcome;
  std::optional<abi::Plan> plan;
  std::int64_t lowest = 0;
};

Everything sample() {
  return {.members = {{"a", {NodeId(3), Incarnation(~0ULL)}}},
          .values = std::vector{-0.5},
          .outcome = fail(Code::budget, "rows", "{} rows", 5),
          .plan = abi::Plan{.stage = 2, .keys = std::vector<std::string>{"x", ""}},
          .lowest = std::numeric_limits<std::int64_t>::min()};
}

TEST(Codec, RoundTripsEveryShape) {
  const auto back = decode<Everything>(encode(sample()));
  ASSERT_TRUE(back);
  EXPECT_EQ(back->members, sample().members);
  EXPECT_EQ(*back->values, std::vector{-0.5});
  EXPECT_EQ(back->outcome.error().detail, "5 rows");
  EXPECT_EQ(back->plan->keys, sample().plan->keys);
  EXPECT_EQ(back->lowest, sample().lowest);
}

TEST(Codec, WritesIntegersOfEveryLengthSevenBitsAByte) {
  std::mt19937_64 random(1);
  std::vector<std::int64_t> values;
  Bytes expected = encode(std::uint64_t{6400});
  for (int i = 0; i < 6400; ++i) {
    values.push_back(static_cast<std::int64_t>(random()) >> (i < 3200 ? i % 64 : i % 2));
    std::uint64_t bits = abi::zigzag(values.back());
    for (; bits >= 0x80; bits >>= 7) expected += static_cast<char>(bits | 0x80);
    expected += static_cast<char>(bits);
    EXPECT_EQ(decode<std::int64_t>(encode(values.back())), values.back());
  }
  EXPECT_EQ(encode(values), expected);
  EXPECT_EQ(decode<std::vector<std::int64_t>>(expected), values);
  EXPECT_FALSE(decode<std::uint64_t>(Bytes(10, '\xff')));
  EXPECT_FALSE(decode<std::uint64_t>(Bytes(10, '\xff') + '\1'));
}

TEST(Codec, TakesListsOfIdsAsItTakesEachAlone) {
  struct Three {
    NodeId node;
    std::uint8_t small = 3;
    std::uint64_t large = 7;
    bool operator==(const Three&) const = default;
  };
  static_assert(abi::shape::Small<Three> && !abi::shape::Small<New>);
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<Three> list(random() % 200);
    Bytes bytes = encode(list.size());
    const auto number = [&] { return random() >> (random() % 100 == 0 ? random() % 64 : 50 + random() % 14); };
    for (Three& one : list) {
      one = {NodeId(static_cast<std::uint32_t>(number())), static_cast<std::uint8_t>(random()), number()};
      bytes += encode(one);
    }
    ASSERT_EQ(encode(list), bytes);
    if (round % 2 == 1 && !list.empty()) bytes[2 + random() % (bytes.size() - 2)] = static_cast<char>(random());
    abi::Reader reader(bytes);
    list.assign(reader.get<std::size_t>(), {});
    for (Three& one : list) reader.get(one);
    const bool is_whole = reader.ok() && reader.rest().empty();
    ASSERT_EQ(abi::decode<std::vector<Three>>(bytes), is_whole ? std::optional(list) : std::nullopt);
  }
}

TEST(Codec, RefusesEveryTruncationAndTrailingBytes) {
  const Bytes whole = encode(sample());
  for (std::size_t size = 0; size < whole.size(); ++size) EXPECT_FALSE(decode<Everything>(whole.substr(0, size)));
  EXPECT_FALSE(decode<Everything>(whole + '\0'));
}

TEST(Codec, ReadsOlderStructsAndRefusesNewerOnes) {
  EXPECT_EQ(decode<New>(encode(Old{NodeId(4)}))->added, 7);
  EXPECT_FALSE(decode<Old>(encode(New{})));
}

TEST(Codec, RefusesNumbersAndLengthsThatDoNotFit) {
  EXPECT_FALSE(decode<std::uint8_t>(encode(256U)));
  EXPECT_FALSE(decode<bool>(encode(2U)));
  EXPECT_FALSE(decode<std::vector<std::string>>(encode(std::uint64_t{1} << 40)));
}

}  // namespace
}  // namespace th
