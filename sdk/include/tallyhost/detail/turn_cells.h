#pragma once

// The cells of the current row in row() and key(), which come from imports.

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <string>

#include "tallyhost/abi/shapes.h"
#include "tallyhost/column.h"

namespace tallyhost::detail {

// A cell of a column of type T. A Text refers to `cell`.
template <class T>
[[gnu::always_inline]] inline auto read_cell(TurnCell& cell) {
  if constexpr (Optional<T>) {
    const auto value = read_cell<typename T::value_type>(cell);
    return host::cell_is_null(cell.input, cell.column) != 0 ? std::nullopt : std::optional(value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    return Text(cell);
  } else if constexpr (std::is_same_v<T, bool>) {
    return host::cell_bool(cell.input, cell.column) != 0;
  } else if constexpr (std::is_same_v<T, std::int32_t>) {
    return host::cell_i32(cell.input, cell.column);
  } else if constexpr (std::is_same_v<T, double>) {
    return std::bit_cast<double>(host::cell_i64(cell.input, cell.column));
  } else {
    return from_int<T>(host::cell_i64(cell.input, cell.column));
  }
}

template <auto Column>
using CellOf = decltype(read_cell<typename decltype(Column)::Type>(std::declval<TurnCell&>()));

// Tells the types of partition keys apart, and is never zero. `void` is for a row() that does not read its key.
template <class Key>
constexpr std::uint32_t key_mark() {
  return std::is_void_v<Key> ? 1 : 2 + static_cast<std::uint32_t>(column_type<Key>());
}

// It takes no address, so the caller's cells can stay in registers.
[[gnu::noinline]] inline bool cell_equals_key(std::uint32_t key_input, std::uint32_t input, std::uint32_t column) {
  TurnCell own{.input = key_input};
  TurnCell other{.input = input, .column = column};
  const bool equal = Text(own) == Text(other);
  TurnHeap::current()->release(other.copy);
  return equal;
}

// Whether this is the partition key of the current row or key, which is of type Key.
template <class Key, class Given>
[[gnu::always_inline]] inline bool is_key_of_turn(std::uint32_t key_input, const Given& key) {
  if (const std::uint32_t mark = TurnHeap::current()->key_mark; mark != 0 && mark != key_mark<Key>()) return false;
  if constexpr (std::is_same_v<Key, std::string>) {
    if constexpr (std::is_same_v<Given, Text>) {
      const TurnCell& cell = TextAccess::cell(key);
      return cell.column == 0 || cell_equals_key(key_input, cell.input, cell.column);
    } else {
      TurnCell own{.input = key_input};
      return Text(own) == borrow(key);
    }
  } else {
    if (key_input == abi::kKeyInput) return to_int(widen<Key>(key)) == host::cell_i64(key_input, 0);
    TurnCell own;
    return widen<Key>(key) == read_cell<Key>(own);
  }
}

}  // namespace tallyhost::detail
