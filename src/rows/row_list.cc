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
    pins_.push_back(selector.pinned());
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

void RowList::group(std::size_t key, std::span<const std::size_t> then_by) {
  if (entries_.empty()) return;
  group_ends_.assign(number_groups(key), 0);
  for (const std::uint32_t group : group_of_) ++group_ends_[group];
  std::exclusive_scan(group_ends_.begin(), group_ends_.end(), group_ends_.begin(), 0U);

  // Sources were added from the newest, each mostly in order. Taking them from the oldest leaves little to sort.
  grouped_.resize(entries_.size());
  for (std::size_t end = entries_.size(), begin = end; end > 0; end = begin) {
    while (begin > 0 && entries_[begin - 1].first_view == entries_[end - 1].first_view) --begin;
    for (std::size_t at = begin; at < end; ++at) grouped_[group_ends_[group_of_[at]]++] = entries_[at];
  }
  entries_.swap(grouped_);

  const auto less = [&](Entry left, Entry right) { return before(left, right, then_by); };
  std::uint32_t begin = 0;
  for (const std::uint32_t end : group_ends_) {
    if (end - begin > 1) sort_nearly_sorted(std::span(entries_).subspan(begin, end - begin), grouped_, less);
    begin = end;
  }
}

}  // namespace th::rows
