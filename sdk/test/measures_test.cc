#include <gtest/gtest.h>

#include <cfloat>
#include <random>

#include "fake_host.h"

namespace tallyhost::test {
namespace {

constexpr Column<"m.amount", std::int64_t> amount;
constexpr Column<"m.reading", double> reading;
constexpr Column<"m.price", std::optional<Decimal<2>>> price;
constexpr Column<"m.word", std::string> word;

struct NoArgs {
  TH_FIELDS()
};

// Adds a whole column to each of the measures.
template <auto Input, class... Measures>
struct Measuring {
  using Args = NoArgs;
  struct All {
    std::tuple<Measures...> parts;
    static constexpr auto th_names() { return std::array<std::string_view, sizeof...(Measures)>{}; }
    auto th_fields() {
      return std::apply([](auto&... each) { return std::tie(each...); }, parts);
    }
    auto th_fields() const {
      return std::apply([](auto&... each) { return std::tie(each...); }, parts);
    }
  };
  using Partial = All;
  static void partition(const Args& /*args*/, Rows<Input> rows, Partial& out) {
    for (auto [values] : rows.chunks()) std::apply([&values](auto&... each) { (each.add(values), ...); }, out.parts);
  }
  static Response reduce(const Args& /*args*/, const Partial& all) { return json(all.parts); }
};

std::vector<Partition> partitions_of(const std::vector<std::vector<Cell>>& cells) {
  std::vector<Partition> partitions;
  for (const std::vector<Cell>& each : cells) {
    Table& table = partitions.emplace_back(1)[0];
    for (const Cell& cell : each) table.push_back({cell});
  }
  return partitions;
}

using Basics = Measuring<amount, Count, Sum<>, Min<>, Max<>>;

TEST(Sum, N4_OverflowInsideOnePartitionIsExact) {
  EXPECT_EQ(answer<Basics>(partitions_of({{INT64_MAX, INT64_MAX, 2}})),
            "[3,18446744073709551616,2,9223372036854775807]");
  EXPECT_EQ(answer<Basics>(partitions_of({{INT64_MIN, INT64_MIN}, {INT64_MIN}}), {}, {.hosts = 2}),
            "[3,-27670116110564327424,-9223372036854775808,-9223372036854775808]");
  Sum<> sum;
  sum += INT64_MAX;
  EXPECT_EQ(sum.narrow(), INT64_MAX);
  sum += 1;
  EXPECT_THROW(sum.narrow(), Failed);
}

TEST(Max, N6_IsNegativeBesideEmptyPartitionsAndNullWithoutRows) {
  EXPECT_EQ(answer<Basics>(partitions_of({{}, {-7, -3}, {}}), {}, {.hosts = 3}), "[2,-10,-7,-3]");
  EXPECT_EQ(answer<Basics>(partitions_of({{}, {}}), {}, {.hosts = 2}), "[0,0,null,null]");
  EXPECT_EQ(answer<Basics>({}), "[0,0,null,null]");
}

TEST(Max, FindsAnExtremeAtEveryPositionOfAChunk) {
  for (std::size_t position = 0; position < 99; ++position) {
    std::vector<Cell> cells(100, 0);
    cells[position] = -5;
    cells[position + 1] = 5;
    ASSERT_EQ(answer<Basics>(partitions_of({cells})), "[100,0,-5,5]") << position;
  }
}

TEST(Measures, SkipNullsAndPrintDecimals) {
  using Prices = Measuring<price, Count, Sum<Decimal<2>>, Min<Decimal<2>>, Histogram<0, 1000>>;
  EXPECT_EQ(answer<Prices>(partitions_of({{1250, {}, -5}, {{}}, {1000}}), {}, {.hosts = 3}),
            R"([3,22.45,-0.05,[{"from":null,"to":0,"count":1},{"from":0,"to":1000,"count":0},)"
            R"({"from":1000,"to":null,"count":2}]])");
}

using Floats = Measuring<reading, Sum<double>, Min<double>, Max<double>>;

TEST(FloatSum, N5_EveryOrderAndGroupingGivesTheSameBytes) {
  std::vector<Cell> values{-1e16, 1.0, 1e16};
  const detail::StageCall call = detail::call_stage<Floats>({});
  const std::string first = run_partitions(call, partitions_of({values}), {});
  do {
    for (const std::size_t hosts : {1, 2, 3}) {
      const auto partitions = partitions_of({{values[0]}, {values[1]}, {values[2]}});
      EXPECT_EQ(run_partitions(call, partitions, {.hosts = hosts}), first);
      EXPECT_EQ(answer<Floats>(partitions, {}, {.hosts = hosts}), "[1,-1e+16,1e+16]");
    }
  } while (std::ranges::next_permutation(values).found);
}

double sum_of(std::initializer_list<double> values) {
  Sum<double> sum;
  for (const double value : values) sum += value;
  return sum.value();
}

TEST(FloatSum, RoundsAPairAsTheProcessorDoes) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 200'000; ++i) {
    const std::uint64_t bits = random() >> (i % 8 == 0 ? 10 : 0);
    const auto a = std::bit_cast<double>(bits);
    const auto b = std::bit_cast<double>(bits ^ (random() >> (5 + random() % 59)) ^ (random() << 63));
    if (std::isfinite(a) && std::isfinite(b)) ASSERT_EQ(sum_of({a, b}), a + b) << a << " + " << b;
  }
}

TEST(FloatSum, KeepsWhatAPlainSumLoses) {
  EXPECT_EQ(sum_of({DBL_MAX, DBL_MAX, DBL_TRUE_MIN, -DBL_MAX, -DBL_MAX}), DBL_TRUE_MIN);
  EXPECT_EQ(sum_of({0x1p53, 1, 0x1p-900}), 0x1p53 + 2);
  EXPECT_EQ(sum_of({-INFINITY, 1}), -INFINITY);
  EXPECT_TRUE(std::isnan(sum_of({INFINITY, -INFINITY})));
}

template <class T>
void expect_close_quantiles(std::vector<T> values) {
  ApproxQuantiles<T> sketch;
  for (const T value : values) sketch.add(value);
  std::ranges::sort(values);
  for (std::size_t percent = 0; percent <= 100; ++percent) {
    const T exact = values[std::max<std::size_t>((values.size() * percent + 99) / 100, 1) - 1];
    const double fraction = static_cast<double>(percent) / 100;
    const auto wanted = static_cast<double>(exact);
    EXPECT_NEAR(static_cast<double>(sketch.quantile(fraction).value()), wanted, std::abs(wanted) * 0.008);
    const auto bracket = sketch.bracket(fraction).value();
    EXPECT_EQ(*(std::ranges::lower_bound(values, bracket.lowest) + bracket.rank - 1), exact);
    EXPECT_LE(exact, bracket.highest);
  }
}

TEST(ApproxQuantiles, AreWithinTheirBoundAndBracketTheExactValue) {
  std::mt19937_64 random(2);
  std::vector<std::int64_t> integers{INT64_MIN, INT64_MAX};
  while (integers.size() < 5000) integers.push_back(static_cast<std::int64_t>(random()) >> random() % 64);
  expect_close_quantiles(integers);
  std::vector<double> doubles;
  for (const std::int64_t value : integers) doubles.push_back(static_cast<double>(value) * 1e-7);
  expect_close_quantiles(doubles);
  EXPECT_FALSE(ApproxQuantiles<>().quantile(0.5));
}

TEST(ApproxDistinct, IsCloseAtEverySize) {
  ApproxDistinct numbers;
  ApproxDistinct strings;
  EXPECT_EQ(numbers.value(), 0);
  for (std::int64_t count = 1, next_check = 1; count <= 600'000; ++count) {
    numbers.add(count << 12);
    numbers.add(count << 12);
    strings.add("customer-" + std::to_string(count));
    if (count != next_check) continue;
    EXPECT_NEAR(numbers.value(), count, count * 0.05);
    EXPECT_NEAR(strings.value(), count, count * 0.05);
    next_check *= 2;
  }
}

TEST(ApproxDistinct, MergesToWhatOneHostWouldGet) {
  std::vector<std::vector<Cell>> cells(9);
  for (int i = 0; i < 20'000; ++i) cells[i < 30 ? 8 : i % 8].emplace_back(std::to_string(i % 7001));
  using Words = Measuring<word, ApproxDistinct>;
  EXPECT_EQ(answer<Words>(partitions_of(cells), {}, {.hosts = 9}), answer<Words>(partitions_of(cells)));
}

struct ByRemainder {
  using Args = NoArgs;
  struct Partial {
    std::array<Sum<>, 3> sums;
    Top<std::int64_t, Sum<double>> halves;
    Top<bool, Max<>> highest;
    TH_FIELDS(sums, halves, highest)
  };
  static void partition(const Args& /*args*/, Rows<amount> rows, Partial& out) {
    out.halves.keep(2);
    out.highest.keep(1);
    for (auto [value] : rows) {
      out.sums.at(value % 3) += value;
      out.halves[value % 3] += static_cast<double>(value) / 2;
      out.highest[value % 2 == 1].add(value);
    }
  }
  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json(std::tie(all.sums, all.halves, all.highest));
  }
};

TEST(Measures, WorkInArraysAndRankATop) {
  EXPECT_EQ(answer<ByRemainder>(partitions_of({{1, 2, 3}, {4, 5}}), {}, {.hosts = 2}),
            R"([[3,5,7],{"2":3.5,"1":2.5},{"true":5}])");
}

}  // namespace
}  // namespace tallyhost::test
