#pragma once

// The latest rows of all that a row() is given.

#include <array>
#include <tuple>
#include <vector>

#include "tallyhost/json.h"
#include "tallyhost/row.h"
#include "tallyhost/top.h"

namespace tallyhost {
namespace detail {

template <class T>
struct Sighting {
  Max<typename NotNull<T>::type> when;
  Count rows;
  TH_FIELDS(when, rows)
};

template <auto When, auto... Others>
using Sightings = Top<std::tuple<TypeOf<When>, TypeOf<Others>...>, Sighting<TypeOf<When>>>;

}  // namespace detail

// The rows with the greatest cells of `When`, greatest first. Ties go by the other columns, in ascending order.
// If `When` is the table's order_by and the Partial has nothing else, hosts read back only as far as they must.
template <auto When, auto... Others>
class LatestRows : detail::Sightings<When, Others...> {
  using Base = detail::Sightings<When, Others...>;

 public:
  using Kept = std::tuple<detail::TypeOf<When>, detail::TypeOf<Others>...>;

  LatestRows() { this->declared_.ordering.cell_column = When.kEntry.name; }

  void keep(std::int64_t count) { Base::keep(count); }
  using Base::empty;

  // Adds the row as it is stored. Hosts rely on that, so a change to the given cells has no effect.
  [[gnu::always_inline]] void add(const Row<When, Others...>& /*row*/) {
    typename Row<When, Others...>::Reader reader;
    const typename Row<When, Others...>::Cells& cells = reader.read();
    auto& sighting = Base::operator[](cells);
    sighting.when.add(std::get<0>(cells));
    ++sighting.rows;
  }

  std::vector<Kept> value() const {
    std::vector<Kept> rows;
    for (const auto& [row, sighting] : static_cast<const Base&>(*this)) {
      const std::int64_t room = std::int64_t{this->declared_.ordering.keep} - std::ssize(rows);
      rows.insert(rows.end(), static_cast<std::size_t>(std::min(sighting.rows.value(), room)), row);
    }
    return rows;
  }

  // The rest is for the SDK.
  using Base::declare;
  using Base::declared;
  using Base::has_keys;
  using Base::kKeyKind;
  using Base::kRanking;
  using Base::read;
  using Base::site;
  using Base::take_rank;
  using typename Base::Measures;
  using typename Base::SdkClass;
};

// The rows as an array of objects, by the names of their columns.
template <auto... Columns>
Json table(const LatestRows<Columns...>& latest) {
  std::vector<Json> rows;
  for (const auto& row : latest.value()) {
    rows.push_back(
        std::apply([](const auto&... cells) { return object({{decltype(Columns)::kEntry.name, cells}...}); }, row));
  }
  return rows;
}

}  // namespace tallyhost
