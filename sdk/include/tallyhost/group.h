#pragma once

// An input of key(): one table's rows of one partition key, as far as they passed the plan's filters.

#include <array>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "tallyhost/detail/input.h"
#include "tallyhost/detail/key_index.h"
#include "tallyhost/detail/turn_cells.h"

namespace tallyhost {
namespace detail {

[[noreturn, gnu::noinline, gnu::cold]] inline void fail_second_pass() {
  fail_in_function("can read the rows of a Group only once: keep them with `const auto kept = rows.all()`");
}

// A cell that lasts until the function returns. A string is a view as Text gives it, and no std::string: a view of that
// would end with the loop over all() or distinct(), where the same line in a loop over the Group is right.
template <class Cell>
[[gnu::always_inline]] inline auto lasting(const Cell& cell) {
  if constexpr (Optional<Cell>) {
    return cell ? std::optional(lasting(*cell)) : std::nullopt;
  } else if constexpr (std::is_same_v<Cell, Text>) {
    return cell.view();
  } else {
    return cell;
  }
}

// A cell as a tally's keys tell it from others, for which all NaNs are equal.
template <class Cell>
[[gnu::always_inline]] inline auto as_key(const Cell& cell) {
  if constexpr (Optional<Cell>) {
    return cell ? std::optional(as_key(*cell)) : std::nullopt;
  } else if constexpr (Ordered<Cell>) {
    return to_ordered(cell);
  } else {
    return cell;
  }
}

template <class... Cells>
void drop_repeats(std::vector<std::tuple<Cells...>>& rows) {
  if (rows.size() < 2) return;
  const auto keys_of = [](const Cells&... cells) { return std::tuple(std::optional(as_key(cells))...); };
  const auto hash_of = [](const auto&... keys) {
    std::uint64_t hash = 0;
    ((hash = hash * QuickHash::kOdd + (keys ? QuickHash{}(*keys) : 1)), ...);
    return static_cast<std::uint32_t>(hash >> 32);
  };
  // Within the mask a slot has a row plus one. Its other bits are from that row's hash.
  std::vector<std::uint32_t> slots(std::bit_ceil(3 * rows.size()));
  const auto mask = static_cast<std::uint32_t>(slots.size() - 1);
  std::uint32_t kept = 0;
  for (const auto& row : rows) {
    const auto keys = std::apply(keys_of, row);
    const std::uint32_t hash = std::apply(hash_of, keys);
    const auto is_of_another = [&](std::uint32_t slot) {
      return slot != 0 && ((slot ^ hash) > mask || std::apply(keys_of, rows[(slot & mask) - 1]) != keys);
    };
    std::uint32_t at = hash & mask;
    while (is_of_another(slots[at])) at = (at + 1) & mask;
    if (slots[at] != 0) continue;
    rows[kept] = row;
    slots[at] = (hash & ~mask) | ++kept;
  }
  rows.erase(rows.begin() + kept, rows.end());
}

template <auto Key, auto... Columns>
class GroupReader : public OnePass<GroupReader<Key, Columns...>> {
 public:
  [[gnu::always_inline]] explicit GroupReader(std::uint32_t input)
      : empty(host::next_row(input) == 0), input_(input), done_(empty) {
    for (std::uint32_t i = 0; i < cells_.size(); ++i) cells_[i] = {.input = input, .column = i + 1};
  }

  bool done() const { return done_; }
  std::uint64_t position() const { return rows_passed_; }
  [[gnu::always_inline]] auto current() { return current(std::make_index_sequence<sizeof...(Columns)>{}); }
  [[gnu::always_inline]] void advance() {
    ++rows_passed_;
    if constexpr ((std::is_same_v<typename decltype(Columns)::Value, std::string> || ...)) {
      for (TurnCell& cell : cells_) cell.row = rows_passed_;
    }
    done_ = done_ || host::next_row(input_) == 0;
  }

  [[gnu::always_inline]] const TypeOf<Key>& key() { return key_ ? *key_ : key_.emplace(read_key()); }

  const bool empty;

 private:
  [[gnu::always_inline]] static TypeOf<Key> read_key() {
    if constexpr (std::is_same_v<TypeOf<Key>, std::string>) {
      TurnCell cell{.input = abi::kKeyInput};
      return Text(cell).str();
    } else {
      return from_int<TypeOf<Key>>(host::cell_i64(abi::kKeyInput, 0));
    }
  }

  template <std::size_t... I>
  [[gnu::always_inline]] auto current(std::index_sequence<I...> /*columns*/) {
    if (done_) fail_in_function("reads past the last row of a Group: test empty() first");
    return std::tuple<CellOf<Columns>...>{read_cell<TypeOf<Columns>>(cells_[I])...};
  }

  std::optional<TypeOf<Key>> key_;  // Many functions never ask for it.
  std::uint32_t input_;
  bool done_;
  std::uint64_t rows_passed_ = 0;
  std::array<TurnCell, sizeof...(Columns)> cells_;
};

}  // namespace detail

// The rows come in the order of the table's order column, and can be read once: `for (auto [ts, amount] : rows)`.
// The compiler shows the comment below where the name is ambiguous.
template <auto Key, auto... Columns>
class Group  // If the service has a Group of its own, rename that or write ::Group for it.
    : public detail::InputOf<detail::InputKind::group, Key, Columns...> {
  static_assert(Key.kPartition, "the first column of a Group must be a PartitionColumn");

 public:
  using HashedAs = typename decltype(Key)::Operand;  // An int32 lies where the same int64 does.
  using Reader = detail::GroupReader<Key, Columns...>;
  using Kept = std::tuple<decltype(detail::lasting(std::declval<detail::CellOf<Columns>>()))...>;

  explicit Group(Reader& reader) : reader_(reader) {}

  // Also of a group without rows, which there is if only another table has the key.
  [[gnu::always_inline]] const detail::TypeOf<Key>& key() const { return reader_.key(); }
  bool empty() const { return reader_.empty; }

  [[gnu::always_inline]] auto begin() const {
    if (reader_.position() != 0) detail::fail_second_pass();
    return reader_.begin();
  }
  std::default_sentinel_t end() const { return {}; }

  // Reads the rows into memory.
  std::vector<Kept> all() const {
    std::vector<Kept> rows;
    rows.reserve(8);  // Most keys have no more.
    for (const auto& row : *this) rows.push_back(std::apply(keep, row));
    return rows;
  }

  // Reads the rows, and gives each different one once. So `++out.accounts[merchant]` for each counts the keys that
  // have a row with that merchant.
  std::vector<Kept> distinct() const {
    std::vector<Kept> rows = all();
    detail::drop_repeats(rows);
    return rows;
  }

  // Reads the row of a table that has at most one for each key.
  [[gnu::always_inline]] std::optional<Kept> only() const {
    std::optional<Kept> first;
    for (const auto& row : *this) {
      if (first) detail::fail_in_function("calls only() on a Group with several rows: loop over them, or call all()");
      first = std::apply(keep, row);
    }
    return first;
  }

 private:
  [[gnu::always_inline]] static Kept keep(const detail::CellOf<Columns>&... cells) {
    return {detail::lasting(cells)...};
  }

  Reader& reader_;
};

}  // namespace tallyhost
