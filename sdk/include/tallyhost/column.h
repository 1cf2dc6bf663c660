#pragma once

// Columns and the filters made from them. Every column that a service uses is checked against its table at deploy.

#include <algorithm>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tallyhost/instant.h"
#include "tallyhost/values.h"

// The usual copies, moves and destructor, but not inlined into each service: see service.h. The friend uses them, so
// that the SDK's own object has them.
#define TH_COMPILED_ONCE(T)                               \
  [[gnu::noinline]] T(const T&) = default;                \
  [[gnu::noinline]] T(T&&) noexcept = default;            \
  [[gnu::noinline]] T& operator=(const T&) = default;     \
  [[gnu::noinline]] T& operator=(T&&) noexcept = default; \
  [[gnu::noinline]] ~T() = default;                       \
  friend void th_compile_once(T& one, T& other) { T{one} = T{std::move(other)}; }

namespace tallyhost {
namespace detail {

template <std::size_t N>
struct ColumnName {
  constexpr ColumnName(const char (&given)[N]) { std::copy_n(given, N, text); }
  constexpr std::string_view view() const { return {text, N - 1}; }
  char text[N]{};
};

template <class T>
constexpr abi::ColumnType column_type() {
  using enum abi::ColumnType;
  if constexpr (std::is_same_v<T, std::int32_t>) return int32;
  if constexpr (std::is_same_v<T, std::int64_t>) return int64;
  if constexpr (std::is_same_v<T, double>) return float64;
  if constexpr (std::is_same_v<T, bool>) return boolean;
  if constexpr (OwnedString<T>) return string;
  if constexpr (std::is_same_v<T, Time>) return timestamp;
  return decimal;
}

template <class T>
constexpr std::uint8_t scale_of() {
  if constexpr (AnyDecimal<T>) return T::kScale;
  return 0;
}

// Links itself into a list of its kind while the module initialises, without touching the heap.
template <class Entry>
struct Registered {
  explicit Registered(Entry given) : entry(given), index(count++), previous(last) { last = this; }

  static const Entry& at(std::uint32_t index) {
    for (const Registered* each = last; each != nullptr; each = each->previous) {
      if (each->index == index) return each->entry;
    }
    fail("the runtime named a route or stage that this service does not have");
  }

  Entry entry;
  std::uint32_t index;
  const Registered* previous;
  static inline std::uint32_t count = 0;
  static inline const Registered* last = nullptr;
};

struct ColumnEntry {
  std::string_view table;
  std::string_view name;
  abi::ColumnType type;
  std::uint8_t scale;
  bool nullable;

  abi::ColumnUse use() const { return {std::string(name), type, scale, nullable}; }
  abi::KeyColumn as_key() const { return {std::string(table), use()}; }
};

// A PartitionColumn that the service declares, whether or not it uses it.
struct PartitionEntry : ColumnEntry {};

template <const auto& Entry, bool IsPartition>
struct Declared {};
template <const auto& Entry>
struct Declared<Entry, true> {
  static inline const Registered<PartitionEntry> kRegistered{{Entry}};
  using Instantiated = std::integral_constant<const Registered<PartitionEntry>*, &kRegistered>;
};

template <class T, class Range>
abi::Values to_values(const Range& range) {
  if constexpr (OwnedString<T>) {
    return std::vector<std::string>(range.begin(), range.end());
  } else if constexpr (std::is_same_v<T, double>) {
    return std::vector<double>(range.begin(), range.end());
  } else {
    std::vector<std::int64_t> values(range.size());
    for (std::size_t i = 0; i < values.size(); ++i) values[i] = to_int(exactly<T>(range[i]));
    return values;
  }
}

template <class T>
struct IfGiven {
  std::optional<T> value;
};

}  // namespace detail

// Says that an empty optional turns its filter off. A reducer must, since there it may as well be a null key or a
// measure of no values. In a handler it can only be an absent argument.
template <class T>
detail::IfGiven<T> if_given(std::optional<T> value) {
  return {std::move(value)};
}

// Conditions that a row must all pass. One made from an empty optional passes every row.
struct [[nodiscard]] Filter {
  TH_COMPILED_ONCE(Filter)
  Filter() = default;
  explicit Filter(const detail::ColumnEntry* without_value) : left_out(without_value) {}
  [[gnu::noinline]] Filter(const detail::ColumnEntry& column, abi::Compare compare, abi::Values&& values) {
    conditions.emplace_back(column.table, abi::Filter{std::string(column.name), compare, std::move(values)});
  }

  std::vector<std::pair<std::string_view, abi::Filter>> conditions;  // Each with its table.
  const detail::ColumnEntry* left_out = nullptr;  // A column that got an empty optional without if_given().

  [[gnu::noinline]] friend Filter operator&&(Filter left, const Filter& right) {
    left.conditions.insert(left.conditions.end(), right.conditions.begin(), right.conditions.end());
    if (left.left_out == nullptr) left.left_out = right.left_out;
    return left;
  }
};

// `Name` is "table.column". T is int32_t, int64_t, double, bool, std::string, Time or Decimal<scale>, inside a
// std::optional if the column is nullable.
template <detail::ColumnName Name, class T, bool IsPartition = false>
struct Column {
  using Type = T;
  using Value = typename detail::NotNull<T>::type;
  static_assert(Name.view().find('.') != std::string_view::npos, "name a column as \"table.column\"");
  static_assert(detail::column_type<Value>() != abi::ColumnType::decimal || detail::AnyDecimal<Value>,
                "a column is int32_t, int64_t, double, bool, std::string, Time or Decimal<scale>");
  static_assert(!std::is_same_v<Value, Slug>, "a column of strings is a std::string");
  static_assert(!detail::AnyDecimal<Value> || std::is_same_v<Value, Decimal<detail::scale_of<Value>()>>,
                "a decimal column is a Decimal<scale>, without a type for its units");

  static constexpr std::string_view kTable = Name.view().substr(0, Name.view().find('.'));
  static constexpr bool kPartition = IsPartition;
  static constexpr detail::ColumnEntry kEntry{kTable, Name.view().substr(kTable.size() + 1),
                                              detail::column_type<Value>(), detail::scale_of<Value>(),
                                              detail::Optional<T>};

  // An int32 column may be compared with any int64.
  using Operand = std::conditional_t<std::is_same_v<Value, std::int32_t>, std::int64_t, Value>;
  class Bound {
   public:
    template <class Given>
    Bound(const Given& given) {
      if constexpr (abi::shape::is<Given, detail::IfGiven>) {
        if (given.value) *this = Bound(*given.value);
      } else if constexpr (detail::Optional<Given>) {
        left_out_ = true;
        if (given) *this = Bound(*given);
      } else if constexpr (std::is_same_v<Given, Instant> && std::is_same_v<Value, Time>) {
        values_[count_++] = given.floor();
        if (given != given.floor()) values_[count_++] = given.ceil();
      } else {
        static_assert(!std::floating_point<Given> || std::floating_point<Value>, "this column is not a float64");
        static_assert(std::is_convertible_v<Given, Operand>,
                      "compare a column with a value of its own type, such as a Time or Decimal<2>{1250} for 12.50");
        values_[count_++] = detail::exactly<Operand>(given);
      }
    }

    Filter filter(abi::Compare compare) const {
      using enum abi::Compare;
      if (count_ == 0) return Filter(left_out_ ? &kEntry : nullptr);
      if (count_ == 2 && (compare == eq || compare == ne)) return make(compare == eq ? in : not_null, {});
      return make(compare, {&values_[compare == le || compare == gt ? 0 : count_ - 1], 1});
    }

   private:
    Operand values_[2]{};  // None, the value itself, or the two between which it lies.
    std::size_t count_ = 0;
    bool left_out_ = false;
  };

  Filter operator==(const Bound& value) const { return value.filter(abi::Compare::eq); }
  Filter operator!=(const Bound& value) const { return value.filter(abi::Compare::ne); }
  Filter operator<(const Bound& value) const { return value.filter(abi::Compare::lt); }
  Filter operator<=(const Bound& value) const { return value.filter(abi::Compare::le); }
  Filter operator>(const Bound& value) const { return value.filter(abi::Compare::gt); }
  Filter operator>=(const Bound& value) const { return value.filter(abi::Compare::ge); }
  // From `from` up to, but without, `to`.
  Filter between(const Bound& from, const Bound& to) const { return *this >= from && *this < to; }
  Filter in(const std::vector<Operand>& values) const {
    return {entry(), abi::Compare::in, detail::to_values<Operand>(values)};
  }
  template <std::convertible_to<Operand> Given>
  Filter in(const std::vector<Given>& values) const {
    std::vector<Operand> operands;
    for (const Given& value : values) operands.push_back(detail::exactly<Operand>(value));
    return in(operands);
  }
  template <std::same_as<Instant> Given>
    requires std::is_same_v<Value, Time>
  Filter in(const std::vector<Given>& instants) const {
    std::vector<Time> times;
    for (const Instant& instant : instants) {
      if (instant == instant.floor()) times.push_back(instant.floor());
    }
    return in(times);
  }
  template <class List>
  Filter in(const std::optional<List>& values) const {
    return values ? in(*values) : Filter(&kEntry);
  }
  template <class List>
  Filter in(const detail::IfGiven<List>& values) const {
    return values.value ? in(*values.value) : Filter{};
  }
  Filter is_null() const { return make(abi::Compare::is_null, {}); }
  Filter not_null() const { return make(abi::Compare::not_null, {}); }

  // Using this puts the column in the manifest.
  static const detail::ColumnEntry& entry() { return kRegistered.entry; }

 private:
  static Filter make(abi::Compare compare, std::span<const Operand> values) {
    return {entry(), compare, detail::to_values<Operand>(values)};
  }

  static inline const detail::Registered<detail::ColumnEntry> kRegistered{kEntry};
  static_assert(std::is_empty_v<detail::Declared<kEntry, IsPartition>>);  // Makes it register itself.
};

// The column by which its table is partitioned. A deploy fails if it is not.
template <detail::ColumnName Name, class T>
using PartitionColumn = Column<Name, T, true>;

}  // namespace tallyhost
