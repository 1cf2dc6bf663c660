#pragma once

// Maps a measure, or a struct or array of measures, to the columns of one tally.

#include <array>
#include <functional>
#include <tuple>

#include "tallyhost/measures.h"

namespace tallyhost::detail {

template <class T>
concept StdArray = requires(T array) { array.fill(array[0]); };

// Calls visit(pick) for each measure within a Value. pick(value) returns a reference to that measure.
template <class Value, class Visit, class Pick = std::identity>
[[gnu::always_inline]] inline void each_measure(Visit&& visit, Pick pick = {}) {
  if constexpr (Measure<Value>) {
    visit(pick);
  } else if constexpr (StdArray<Value>) {
    for (std::size_t i = 0; i < std::tuple_size_v<Value>; ++i) {
      each_measure<typename Value::value_type>(visit, [pick, i](auto& root) -> auto& { return pick(root)[i]; });
    }
  } else {
    static_assert(Record<Value>, "a partial holds measures, such as Sum<> or Count, and structs and arrays of them");
    using Members = decltype(std::declval<Value&>().th_fields());
    check_fields<Value>();
    [&]<std::size_t... I>(std::index_sequence<I...>) {
      (each_measure<std::remove_reference_t<std::tuple_element_t<I, Members>>>(
           visit, [pick](auto& root) -> auto& { return std::get<I>(pick(root).th_fields()); }),
       ...);
    }(std::make_index_sequence<std::tuple_size_v<Members>>{});
  }
}

// Whether the count and the sum of some rows are all that a Value needs of them.
template <class Value>
constexpr bool only_sums() {
  if constexpr (Record<Value>) {
    return []<class... Members>(std::type_identity<std::tuple<Members&...>> /*members*/) {
      return (only_sums<Members>() && ...);
    }(std::type_identity<decltype(std::declval<Value&>().th_fields())>{});
  }
  return requires(Value value) { value.add_rows(0, 0); };
}

template <class Value>
const auto& first_measure(const Value& value) {
  if constexpr (Measure<Value>) {
    return value;
  } else if constexpr (StdArray<Value>) {
    return first_measure(value[0]);
  } else {
    return first_measure(std::get<0>(value.th_fields()));
  }
}

template <class Value>
std::size_t count_columns() {
  std::size_t columns = 0;
  each_measure<Value>([&](auto /*pick*/) { ++columns; });
  if (columns > abi::kMaxTallyColumns) fail("a member of a partial has over 1,024 measures: use a Tally for so many");
  return columns;
}

using Writer = abi::PartialWriter<std::reference_wrapper<Output>>;

// `values` is a pointer or another cheap handle that gives each row's value.
template <class Values>
void write_columns(Writer& out, Values values, std::size_t rows) {
  using Value = std::remove_cvref_t<decltype(values[0])>;
  each_measure<Value>([&](auto pick) {
    constexpr abi::ColumnHeader kColumn = std::remove_cvref_t<decltype(pick(values[0]))>::kColumn;
    if constexpr (kColumn.sparse) {
      out.sparse_column(kColumn.merge, rows, [=](std::size_t row, auto emit) { pick(values[row]).entries(emit); });
    } else {
      out.column(kColumn.merge, rows, [=](std::size_t row) { return pick(values[row]).cell(); });
    }
  });
}

// `values` are new, one for each key of the tally.
template <class Values>
void read_columns(const abi::TallyView& tally, Values values) {
  using Value = std::remove_cvref_t<decltype(values[0])>;
  auto column = tally.columns.begin();
  each_measure<Value>([&](auto pick) {
    constexpr abi::ColumnHeader kColumn = std::remove_cvref_t<decltype(pick(values[0]))>::kColumn;
    if (column == tally.columns.end() || column->header != kColumn) fail("the partial is not of this stage");
    for (std::size_t row = 0; row < tally.size(); ++row) {
      if constexpr (kColumn.sparse) {
        for (auto [i, end] = column->ends.extent(row); i < end; ++i) {
          pick(values[row]).set_entry(static_cast<std::int32_t>(column->indexes.narrow(i)), column->values.wide(i));
        }
      } else {
        pick(values[row]).set_cell(column->values.wide(row));
      }
    }
    ++column;
  });
}

}  // namespace tallyhost::detail
