#pragma once

// The input of row(): one row that passed the plan's filters.

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "tallyhost/detail/input.h"
#include "tallyhost/detail/turn_cells.h"

namespace tallyhost {

// A tuple of cells: `auto [merchant, amount] = row`. The compiler shows the comment below where the name is ambiguous.
template <auto... Columns>
class Row  // If the service has a Row of its own, rename that or write ::Row for it.
    : public std::tuple<detail::CellOf<Columns>...>,
      public detail::InputOf<detail::InputKind::row, Columns...> {
 public:
  using Cells = std::tuple<detail::CellOf<Columns>...>;
  static constexpr std::uint32_t kKeyMark =
      std::max({detail::key_mark<std::conditional_t<Columns.kPartition, detail::TypeOf<Columns>, void>>()...});

  // Must outlive the Row.
  class Reader {
   public:
    [[gnu::always_inline]] Row read() { return read(std::make_index_sequence<sizeof...(Columns)>{}); }

   private:
    template <std::size_t... I>
    [[gnu::always_inline]] Row read(std::index_sequence<I...> /*columns*/) {
      cells_ = {detail::TurnCell{.column = I == kKeyPlace ? 0 : I == 0 ? kKeyPlace : std::uint32_t{I}}...};
      return Row(Cells{detail::read_cell<detail::TypeOf<Columns>>(cells_[I])...});
    }

    std::array<detail::TurnCell, sizeof...(Columns)> cells_;
  };

 private:
  static constexpr std::array kIsKey{Columns.kPartition...};
  // The manifest lists this column first, and the first in its place.
  static constexpr std::uint32_t kKeyPlace = std::ranges::max_element(kIsKey) - kIsKey.begin();

  explicit Row(const Cells& cells) : Cells(cells) {}
};

}  // namespace tallyhost

template <auto... Columns>
struct std::tuple_size<tallyhost::Row<Columns...>> : std::integral_constant<std::size_t, sizeof...(Columns)> {};
template <std::size_t I, auto... Columns>
struct std::tuple_element<I, tallyhost::Row<Columns...>>
    : std::tuple_element<I, typename tallyhost::Row<Columns...>::Cells> {};
