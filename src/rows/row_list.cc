#include "rows/row_list.h"

#include <numeric>

#include "rows/kernels.h"
#include "rows/nearly_sorted.h"

namespace th::rows {

void RowList::clear() {
  entries_.clear();
  taken_ = 0;
  views_.clear();
  pins_.clear();
  last_source_ = 0;
}

void RowList::add(const RowSelector& selector, const Piece& piece) {
  if (std::exchange(last_source_, selector.source()) != selector.source()) {
    for (const ColumnView* view : selector.columns()) views_.push_back(*view);
    pins_.push_back(selector.owner());
  }
  const auto first_view = static_cast<std::uint32_t>(views_.size() - selector.columns().size());
  entries_.resize(entries_.size() + piece.selected);
  auto next = entries_.end() - piece.selected;
  if (piece.mask != nullptr) {
    for_each_set(piece.run.size(), piece.mask, [&](std::uint32_t at) { *next++ = {first_view, piece.run.begin + at}; });
  } else {
    for (std::uint32_t row = piece.run.begin; row < piece.run.end; ++row) *next++ = {first_view, row};
  }
}

std::uint32_t RowList::number_groups(std::size_t key) {
  constexpr std::size_t kMostExpectedKeys = 16384;
  const auto expected = static_cast<std::uint32_t>(std::min(entries_.size(), kMostExpectedKeys));
  const auto number_all = [&](auto& numbering, auto key_at) {
    numbering.clear(expected);
    group_of_.resize(entries_.size());
    std::ranges::transform(entries_, group_of_.begin(),
                           [&](Entry entry) { return numbering.number_of(key_at(entry)); });
    return static_cast<std::uint32_t>(numbering.keys().size());
  };
  if (views_[key].bounds != nullptr)
    return number_all(text_keys_, [&](Entry entry) { return view(entry, key).text_at(entry.row); });
  return number_all(integer_keys_, [&](Entry entry) { return view(entry, key).values[entry.row]; });
}

bool RowList::before(Entry left, Entry right, std::span<const std::size_t> columns) const {
  for (const std::size_t column : columns) {
    const ColumnView& ours = view(left, column);
    const ColumnView& theirs = view(right, column);
    const auto order = ours.bounds != nullptr ? ours.text_at(left.row) <=> theirs.text_at(right.row)
                                              : ours.values[left.row] <=> theirs.values[right.row];
    if (order != 0) return order < 0;
  }
  return false;
}

// Moves the entries into their groups, and notes the groups in which the column `leading` does not strictly ascend.
void RowList::scatter(std::optional<std::size_t> leading) {
  grouped_.resize(entries_.size());
  unsorted_.assign(group_ends_.size(), leading ? 0 : 1);
  last_in_group_.assign(group_ends_.size(), Range::all().min);
  // Sources were added from the newest, each mostly in order. Taking them from the oldest leaves little to sort.
  for (std::size_t end = entries_.size(); end > 0;) {
    const std::size_t begin =
        std::ranges::lower_bound(entries_, entries_[end - 1].first_view, {}, &Entry::first_view) - entries_.begin();
    const Packed values = leading ? view(entries_[begin], *leading).values : Packed();
    for (std::size_t at = begin; at < end; ++at) {
      const std::uint32_t group = group_of_[at];
      const std::int64_t value = values[entries_[at].row];
      if (std::exchange(last_in_group_[group], value) >= value) unsorted_[group] = 1;
      grouped_[group_ends_[group]++] = entries_[at];
    }
    end = begin;
  }
  entries_.swap(grouped_);
}

void RowList::group(std::size_t key, std::span<const std::size_t> then_by) {
  if (entries_.empty()) return;
  group_ends_.assign(number_groups(key), 0);
  for (const std::uint32_t group : group_of_) ++group_ends_[group];
  std::exclusive_scan(group_ends_.begin(), group_ends_.end(), group_ends_.begin(), 0U);
  const bool by_number = !then_by.empty() && views_[then_by[0]].bounds == nullptr;
  scatter(by_number ? std::optional(then_by[0]) : std::nullopt);

  const auto less = [&](Entry left, Entry right) { return before(left, right, then_by); };
  for (std::size_t group = 0; group < group_ends_.size(); ++group) {
    if (unsorted_[group] == 0) continue;
    const std::uint32_t begin = group == 0 ? 0 : group_ends_[group - 1];
    sort_nearly_sorted(std::span(entries_).subspan(begin, group_ends_[group] - begin), grouped_, less);
  }
}

}  // namespace th::rows
