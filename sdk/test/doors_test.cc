// Every door of the SDK, paired with every type: a value comes out as it went in, or the call ends.

#include <gmock/gmock.h>

#include "fake_host.h"

namespace tallyhost::test {
namespace {

using namespace std::chrono;
using Exact = long double;  // Holds every 64-bit integer and double, and the few wider values below.

template <class... Types, class Visit>
void each_type(Visit visit) {
  (visit(Types{}), ...);
}
template <class Visit>
void each_number(Visit visit) {
  each_type<bool, std::int8_t, std::uint16_t, std::int32_t, std::uint32_t, std::int64_t, std::uint64_t, Int128, float,
            double>(visit);
}

// Whether a T has this value, decided without the SDK.
template <class T>
bool holds(Exact value) {
  using Range = std::numeric_limits<T>;
  return value >= static_cast<Exact>(Range::lowest()) && value <= static_cast<Exact>(Range::max()) &&
         static_cast<Exact>(static_cast<T>(value)) == value;
}

template <class T>
std::vector<T> edges() {
  std::vector<T> values;
  for (const int bits : {0, 1, 7, 8, 15, 16, 24, 31, 32, 53, 63, 64, 100}) {
    for (const Exact step : {-1.0L, -0.5L, 0.0L, 1.0L}) {
      for (const Exact value : {std::ldexp(1.0L, bits) + step, -std::ldexp(1.0L, bits) + step}) {
        if (holds<T>(value)) values.push_back(static_cast<T>(value));
      }
    }
  }
  return values;
}

// `door` takes a Given and returns what came out. It may refuse only a value that is no T, or no int64.
template <class T, class Given, class Door>
void expect_exact(const char* name, Door door) {
  for (const Given value : edges<Given>()) {
    const auto exact = static_cast<Exact>(value);
    SCOPED_TRACE(testing::Message() << name << " of " << typeid(T).name() << " given the " << typeid(Given).name()
                                    << ' ' << exact);
    try {
      EXPECT_EQ(static_cast<Exact>(door(value)), exact);
    } catch (const Failed& failure) {
      EXPECT_FALSE(holds<T>(exact) && (holds<std::int64_t>(exact) || std::floating_point<T>)) << failure.what();
    }
  }
}

template <class T, class Given>
void check_keys() {
  expect_exact<T, Given>("a key", [](Given value) {
    Tally<T, Count> tally;
    ++tally[value];
    return static_cast<T>(tally.keys().at(0));
  });
  expect_exact<T, Given>("a part of a key", [](Given value) {
    Map<std::tuple<std::string, std::optional<T>>, int> map;
    map[std::tuple("a", value)] = 1;
    return *std::get<1>(map.begin()->first);
  });
}

template <class Measure, class Given>
auto measure(Given value) {
  Measure one;
  one.add(value);
  Measure read;
  read.set_cell(one.cell());
  return read;
}

template <class T, class Given>
void check_measures() {
  expect_exact<T, Given>("Min", [](Given value) { return *measure<Min<T>>(value).value(); });
  expect_exact<T, Given>("Max", [](Given value) { return *measure<Max<T>>(value).value(); });
  if constexpr (std::is_same_v<T, double>) {
    expect_exact<T, Given>("Sum", [](Given value) {
      Sum<double> sum;
      sum += value;
      return sum.value();
    });
  } else if constexpr (detail::Integer<T>) {
    expect_exact<T, Given>("Sum", [](Given value) { return measure<Sum<T>>(value).narrow(); });
    expect_exact<T, Given>("ApproxQuantiles", [](Given value) {
      ApproxQuantiles<T> sketch;
      sketch += value;
      const auto range = *sketch.bracket(0.5);
      return std::clamp<Exact>(value, range.lowest, range.highest);
    });
  }
}

TEST(Doors, KeepEveryNumberOrEndTheCall) {
  each_number([]<class T>(T) {
    each_number([]<class Given>(Given) {
      expect_exact<T, Given>("exactly", [](Given value) { return detail::exactly<T>(value); });
      if constexpr (std::floating_point<T> || (detail::Integer<Given> && sizeof(Given) <= sizeof(T))) {
        check_keys<T, Given>();
      }
      if constexpr (detail::Fits<Given, T>) check_measures<T, Given>();
    });
  });
}

template <class T>
constexpr Column<"doors.cell", T> cell;

template <class T>
T operand_of(const Filter& filter) {
  return std::get<std::vector<T>>(filter.conditions.at(0).second.values).at(0);
}

TEST(Doors, FiltersKeysItemsAndAnswersKeepEveryNumberOrEndTheCall) {
  each_number([]<class Given>(Given) {
    expect_exact<double, Given>("a filter", [](Given value) { return operand_of<double>(cell<double> < value); });
    expect_exact<Given, Given>("an item", [](Given value) {
      List<Given> list;
      list.push_back(value);
      return static_cast<Given>(list.value().at(0));
    });
    if constexpr (detail::Integer<Given>) {
      using Int64 = std::int64_t;
      expect_exact<Int64, Given>("a filter", [](Given value) { return operand_of<Int64>(cell<std::int32_t> < value); });
      expect_exact<bool, Given>("a filter", [](Given value) { return operand_of<Int64>(cell<bool> == value); });
      expect_exact<Int64, Given>("in",
                                 [](Given value) { return operand_of<Int64>(cell<Int64>.in(std::vector{value})); });
      expect_exact<Int64, Given>("keys", [](Given value) {
        return std::get<std::vector<Int64>>(*scan().keys(std::vector{value}).selected_keys()).at(0);
      });
    }
    if constexpr (detail::Integer<Given> && !std::is_same_v<Given, bool>) {
      using Money = Decimal<0, Given>;
      expect_exact<Given, Given>("a decimal",
                                 [](Given value) { return measure<Sum<Money>>(Money{value}).value().units; });
      expect_exact<Given, Given>("JSON", [](Given value) { return std::stold(Json(duration<Given>(value)).text()); });
    }
  });
}

TEST(Doors, DecimalsAddAndSubtractExactly) {
  using Wide = Decimal<2, Int128>;
  EXPECT_EQ(Decimal<2>{1250} - Decimal<2>{1300}, -Decimal<2>{50});
  EXPECT_TRUE(Wide{INT64_MAX} + Decimal<2>{1} == Wide{Int128{1} << 63});
  EXPECT_THROW(Decimal<2>{INT64_MAX} + Decimal<2>{1}, Failed);
  EXPECT_THROW(-Decimal<2>{INT64_MIN}, Failed);
}

TEST(Doors, UnsignedKeysAndExtremesKeepTheirOrder) {
  Tally<std::uint64_t, Min<std::uint64_t>> tally;
  for (const std::uint64_t hash : {UINT64_MAX, std::uint64_t{1}}) tally[hash] += hash, tally[7U] += hash;
  EXPECT_EQ(Json(tally).text(), R"({"1":1,"7":1,"18446744073709551615":18446744073709551615})");
}

TEST(Doors, ATimeIsTheSameInEveryUnit) {
  const sys_days day = 2026y / 1 / 5;
  const std::int64_t micros = Time(day).time_since_epoch().count();
  ApproxDistinct distinct;
  each_type<days, hours, seconds, microseconds>([&]<class Unit>(Unit) {
    const sys_time<Unit> time = day;
    EXPECT_EQ(operand_of<std::int64_t>(cell<Time> < time), micros);
    EXPECT_EQ(scan().keys(std::vector{time}).selected_keys(), abi::Values(std::vector{micros}));
    distinct += time;
  });
  EXPECT_EQ(distinct.value(), 1);
  EXPECT_THROW(std::ignore = cell<Time> < sys_seconds::max(), Failed);
  EXPECT_THROW(Json{Time::max()}, Failed);
  EXPECT_EQ(Json(duration<double>(1.5)).text(), "1.5");
}

constexpr Column<"doors.name", std::string> name;

struct BySlices {
  using Args = NoArgs;
  struct Partial {
    Min<double> least;
    Max<double> most;
    Count each;
    Tally<std::tuple<std::string, hours>, Count> spans;
    TH_FIELDS(least, most, each, spans)
  };
  static void partition(Rows<name, cell<std::int64_t>> rows, Partial& out) {
    for (auto [names, cells] : rows.chunks()) {
      out.least.add(cells);
      out.most.add(cells);
      detail::feed(out.each, cells);
      ++out.spans[std::tuple(names[0], hours(1))];
      ++out.spans[std::tuple(names[0], days(1))];
      EXPECT_THROW(cells[cells.size()], Failed);
    }
  }
  static Response reduce(const Args& /*args*/, const Partial& all) {
    return json(std::tuple(all.least, all.most, all.each, all.spans.size()));
  }
};

TEST(Doors, SlicesGiveWhatTheirRowsWould) {
  Table rows;
  for (std::int64_t n = 0; n < 500; ++n) rows.push_back({"a", n % 2 == 0 ? n : -n});
  EXPECT_EQ(answer<BySlices>({{rows}}), "[-499,498,500,2]");
}

TEST(Doors, QuantilesCountEveryValueAndTakeOnlyFractions) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  ApproxQuantiles<double> sketch;
  for (const double value : {-kInfinity, 0.0, kInfinity, std::nan("")}) sketch += value;
  EXPECT_EQ(sketch.quantile(0.25), -kInfinity);
  EXPECT_EQ(sketch.quantile(0.75), kInfinity);
  EXPECT_TRUE(std::isnan(*sketch.quantile(1)));
  for (const double fraction : {-0.1, 50.0, std::nan("")}) EXPECT_THROW(sketch.quantile(fraction), Failed);
}

TEST(Doors, NoObjectHasANameTwice) {
  struct Totals {
    Count amount;
    TH_FIELDS(amount)
  };
  Tally<std::string, Totals> initials;
  Tally<double, Count> ratios;
  initials["\xc3"];
  ratios[INFINITY];
  EXPECT_NO_THROW(json({{"a", initials}, {"b", ratios}}));
  EXPECT_THROW(table(initials, "amount"), Failed);
  initials["\xd0"];
  ratios[-INFINITY];
  EXPECT_THROW(json(initials), Failed);
  EXPECT_THROW(json(ratios), Failed);
  EXPECT_THROW(json({{"a", 1}, {"a", 2}}), Failed);
}

struct Whole {
  Time ts;
  std::array<std::int8_t, 2> flags;
  std::optional<std::int8_t> risk;
  TH_FIELDS(ts, flags, risk)
};
struct Short {
  Time ts;
  std::int32_t risk, code;
  TH_FIELDS(ts, risk)
};
struct Grown : Whole {
  bool more;
};
struct Listed : Whole {
  bool more;
  TH_MORE_FIELDS(Whole, more)
};
struct HalfListed : Whole {
  bool more, most;
  TH_MORE_FIELDS(Whole, more)
};
struct Same : Listed {};
struct Small {
  std::int64_t x;
};
struct Nothing {};
struct Relisted : Nothing, Small {
  std::int32_t y;
  bool z;
  TH_FIELDS(x, y, z)
};
struct HalfRelisted : Nothing, Small {
  std::int32_t y;
  bool z;
  TH_FIELDS(x, y)
};
struct MissesInherited : Relisted {
  bool more;
  TH_FIELDS(x, y, more)
};
struct Made {
  explicit Made(std::int64_t given = 0) : x(given) {}
  std::int64_t x;
};
struct OnMade : Made {
  std::int32_t y;
  TH_FIELDS(x, y)
};
struct MissesOnMade : Made {
  std::int32_t y;
  bool z;
  TH_FIELDS(x, y)
};
struct Nested {
  Whole inner;
  std::string name;
  TH_FIELDS(inner, name)
};
struct Refers {
  const bool& flag;
  const std::string& name;
  TH_FIELDS(flag, name)
};
struct RefersAndMisses {
  const std::string& name;
  std::int32_t y;
  bool z;
  TH_FIELDS(name, y)
};
struct RefersOnNothing : Nothing {
  const std::string& name;
  std::optional<std::string> other;
  TH_FIELDS(name, other)
};
template <class T>
constexpr bool kCovered = detail::covers<T>(std::type_identity<decltype(std::declval<T&>().th_fields())>{});
static_assert(kCovered<Whole> && kCovered<Listed> && kCovered<Same> && kCovered<NoArgs>);
static_assert(kCovered<Relisted> && !kCovered<HalfRelisted> && !kCovered<MissesInherited>);
static_assert(kCovered<OnMade> && !kCovered<MissesOnMade> && kCovered<Nested> && kCovered<Refers>);
static_assert(!kCovered<RefersAndMisses> && kCovered<RefersOnNothing>);
static_assert(!kCovered<Short> && !kCovered<Grown> && !kCovered<HalfListed>);

}  // namespace
}  // namespace tallyhost::test
