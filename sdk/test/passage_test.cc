// Every type that is not a plain number, through each door on the way from the Args to the reducer.

#include <gmock/gmock.h>

#include "fake_host.h"

namespace tallyhost::test {
namespace {

using namespace std::chrono;
using namespace std::string_literals;

enum class Level : std::int8_t { lowest = -128, none = 0, highest = 127 };
struct Item {
  std::optional<std::string> name;
  std::uint64_t hash = 0;
  TH_FIELDS(name, hash)
  auto operator<=>(const Item&) const = default;
};
using Parts = std::tuple<std::string, std::optional<std::int32_t>, std::string>;

// In ascending order.
template <class T>
std::vector<T> edges() {
  if constexpr (std::is_same_v<T, std::string>) {
    return {"", "\0"s, "\0\0"s, "\0\1"s, "\1", "1", "a", "a\0"s, "é", std::string(5000, '\xff')};
  } else if constexpr (std::is_same_v<T, Level>) {
    return {Level::lowest, Level::none, Level::highest};
  } else if constexpr (std::is_same_v<T, Item>) {
    return {{{}, 0}, {{}, UINT64_MAX}, {"", 1}, {"a", 0}};
  } else if constexpr (std::is_same_v<T, Parts>) {
    return {{"", {}, "abc"}, {"a", {}, "bc"}, {"a", INT32_MIN, "bc"}, {"a", 1, ""}, {"ab", {}, "c"}};
  } else if constexpr (detail::AnyDecimal<T>) {
    return {{INT64_MIN}, {-1}, {0}, {INT64_MAX}};
  } else if constexpr (detail::Optional<T>) {
    std::vector<T> all{T()};
    std::ranges::copy(edges<typename T::value_type>(), std::back_inserter(all));
    return all;
  } else {
    return {T::min(), T(), T::max()};
  }
}

constexpr Column<"passage.cell", std::int64_t> cell;

template <class T>
struct Passage {
  struct Args {
    std::vector<T> values;
    TH_FIELDS(values)
  };
  struct Partial {
    Tally<T, Count> keys;
    Top<T, Count> ties;
    Tally<std::tuple<bool, T>, Count> parts;
    List<T> items;
    TH_FIELDS(keys, ties, parts, items)
  };

  static void partition(const Args& args, Rows<cell> /*rows*/, Partial& out) {
    Map<T, bool> scratch;
    for (auto value = args.values.rbegin(); value != args.values.rend(); ++value) scratch[*value] = true;
    out.ties.keep(2);
    for (const auto& [value, seen] : scratch) {
      ++out.keys[value];
      ++out.ties[value];
      ++out.parts[std::tuple(seen, value)];
      out.items.push_back(value);
    }
  }

  static Response reduce(const Args& args, const Partial& all) {
    const std::vector<T> given = edges<T>();
    EXPECT_TRUE(args.values == given);
    EXPECT_TRUE(all.keys.keys() == given);
    EXPECT_TRUE(all.ties.keys() == std::vector(given.begin(), given.begin() + 2));
    std::vector<T> twice;
    for (const T& value : given) {
      twice.insert(twice.end(), 2, value);
      EXPECT_EQ(all.parts.find(std::tuple(true, value))->value(), 2);
    }
    EXPECT_TRUE(all.items.value() == twice);
    return json(all.parts.size());
  }
};

template <class T>
class Passages : public testing::Test {};
using Types = testing::Types<std::string, Time, sys_days, nanoseconds, Decimal<0>, Decimal<18>, Level, Item, Parts,
                             std::optional<std::string>, std::optional<Time>, std::optional<Decimal<2>>>;
TYPED_TEST_SUITE(Passages, Types);

TYPED_TEST(Passages, KeepEveryValueAndItsOrder) {
  const auto values = edges<TypeParam>();
  const Partition empty(1);
  EXPECT_EQ(answer<Passage<TypeParam>>({empty, empty}, {values}, {.hosts = 2}), std::to_string(values.size()));
}

}  // namespace
}  // namespace tallyhost::test
