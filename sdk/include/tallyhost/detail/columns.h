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
    using Members = decltype(std::declval<Value&>().th_fields());
    check_fields<Value>();
    [&]<std::size_t... I>(std::index_sequence<I...>) {
      (each_measure<std::remove_reference_t<std::tuple_element_t<I, Members>>>(
           visit, [pick](auto& root) -> auto& { return std::get<I>(pick(root).th_fields()); }),
       ...);
    }(std::make_index_sequence<std::tuple_size_v<Members>>{});
  }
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
constexpr std::size_t count_measures() {
  if constexpr (Measure<Value>) {
    check_adds_no_member<Value>();
    return 1;
  } else if constexpr (StdArray<Value>) {
    return std::tuple_size_v<Value> * count_measures<typename Value::value_type>();
  } else {
    static_assert(Record<Value>, "a partial holds measures, such as Sum<> or Count, and structs and arrays of them");
    return []<class... Members>(std::type_identity<std::tuple<Members&...>> /*members*/) {
      return (std::size_t{0} + ... + count_measures<Members>());
    }(std::type_identity<decltype(std::declval<Value&>().th_fields())>{});
  }
}

template <class Value>
constexpr std::size_t count_columns() {
  static_assert(count_measures<Value>() <= abi::kMaxTallyColumns,
                "a member of a partial has over 1,024 measures: use a Tally for so many");
  return count_measures<Value>();
}

// Tells the optimiser the numbers of the measures in a remote value, and their entry's handle. See emit.h.
template <class Value>
[[gnu::always_inline]] inline void assume_measures(Value& value, std::uint32_t first, std::uint32_t handle) {
  // A longer array is indexed by a variable, so nothing would come of it.
  constexpr std::size_t kMostElements = 8;
  const auto assume_each = [&](auto&& parts) __attribute__((always_inline)) {
    [&]<std::size_t... I>(std::index_sequence<I...>) __attribute__((always_inline)) {
      ((assume_measures(std::get<I>(parts), first, handle),
        first += count_measures<std::remove_reference_t<decltype(std::get<I>(parts))>>()),
       ...);
    }(std::make_index_sequence<std::tuple_size_v<std::remove_cvref_t<decltype(parts)>>>{});
  };
  if constexpr (Measure<Value>) {
    assume_equal(measure_at(&value), first);
    if (is_entry(&value)) assume_equal(handle_at(&value), handle);
  } else if constexpr (Record<Value>) {
    assume_each(value.th_fields());
  } else if constexpr (std::tuple_size_v<Value> <= kMostElements) {
    assume_each(value);
  }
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
void read_columns(const abi::TallyView& tally, Values values, std::size_t window) {
  using Value = std::remove_cvref_t<decltype(values[0])>;
  const std::size_t first = std::min(window * count_measures<Value>(), tally.columns.size());
  auto column = tally.columns.begin() + static_cast<std::ptrdiff_t>(first);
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
