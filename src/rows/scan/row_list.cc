#include "rows/scan/row_list.h"

#include <numeric>

#include "base/check.h"
#include "rows/column/kernels.h"
#include "rows/column/nearly_sorted.h"

namespace th::rows {
namespace {

constexpr std::size_t kMostPins = 3;           // A short window lies in the memory table and a block or two.
constexpr std::uint64_t kBytesOfARow = 20;     // In entries_, group_of_ and grouped_.
constexpr std::uint64_t kBytesOfAGroup = 128;  // A Numbering just after it has doubled, and the arrays by group.
constexpr std::size_t kRowsBetweenLeases = 8192;
// A block has 16 to 32 pages. So this asks for a quarter to a half of a page's rows, if each row has its own string.
constexpr std::size_t kMostCodesForARow = 64;

}  // namespace

void RowList::clear() {
  entries_.clear();
  taken_ = 0;
  views_.clear();
  pins_.clear();
  text_owners_.clear();
  kept_bounds_.clear();
  copies_.clear();
  copied_bytes_ = 0;
  last_source_ = 0;
}

Result<> RowList::lease(std::size_t rows, std::size_t groups) {
  const std::size_t rounded = (rows / kRowsBetweenLeases + 1) * kRowsBetweenLeases;
  return lease_.grow_to(rounded * kBytesOfARow + groups * kBytesOfAGroup + copied_bytes_);
}

ColumnView RowList::copy_of(const ColumnView& view, std::span<const std::uint32_t> rows, bool keeps_texts) {
  ColumnView copy = view;
  if (view.nulls.width != 0) copy.nulls = pick(view.nulls, rows, copies_.emplace_back());
  if (!view.own_codes || keeps_texts) {
    if (view.values.width != 0) copy.values = pick(view.values, rows, copies_.emplace_back());
    return copy;
  }
  Numbering<std::int64_t> used;
  used.clear(static_cast<std::uint32_t>(rows.size()));
  std::vector<std::int64_t> codes(rows.size());
  std::ranges::transform(rows, codes.begin(), [&](std::uint32_t row) { return used.number_of(view.values[row]); });
  copy.values = pack(codes, copies_.emplace_back());
  const auto length = [&](std::int64_t code) { return view.bounds[code + 1] - view.bounds[code]; };
  const std::span<const std::int64_t> old_codes = used.keys();
  auto* bounds =
      reinterpret_cast<std::uint32_t*>(copies_.emplace_back((old_codes.size() + 1) * sizeof(std::uint32_t)).data());
  std::transform_inclusive_scan(old_codes.begin(), old_codes.end(), bounds + 1, std::plus(), length);
  auto* text = reinterpret_cast<char*>(copies_.emplace_back(bounds[old_codes.size()]).data());
  copy.fixed_codes = static_cast<std::uint32_t>(old_codes.size());
  copy.bounds = bounds;
  copy.text = text;
  copy.lexicon = nullptr;
  for (const std::int64_t code : old_codes) text = std::copy_n(view.text + view.bounds[code], length(code), text);
  return copy;
}

void RowList::copy_last_source(std::size_t columns) {
  TH_PROBE("rows_list_copied");
  std::vector<std::uint32_t> rows;
  rows.reserve(entries_.size() - last_source_begin_);
  for (Entry& entry : std::span(entries_).subspan(last_source_begin_)) {
    rows.push_back(std::exchange(entry.row, static_cast<std::uint32_t>(rows.size())));
  }
  const std::size_t first_copy = copies_.size();
  const std::span views = std::span(views_).last(columns);
  kept_bounds_.resize(columns);
  bool keeps_texts = std::ranges::equal(views, kept_bounds_, [](const ColumnView& view, const auto* kept) {
    return !view.own_codes || view.bounds == kept;
  });
  const auto has_many_rows = [&](const ColumnView& view) {
    return !view.own_codes || (view.fixed_codes != 0 && view.fixed_codes <= rows.size() * kMostCodesForARow);
  };
  if (!keeps_texts && std::ranges::all_of(views, has_many_rows)) {
    keeps_texts = true;
    text_owners_.push_back(pins_.back());
    std::ranges::transform(views, kept_bounds_.begin(), &ColumnView::bounds);
    // A lexicon is charged to the row cache for as long as it lives.
    for (const ColumnView& view : views) {
      if (view.own_codes && view.lexicon == nullptr)
        copied_bytes_ += view.bounds[view.fixed_codes] + view.fixed_codes * sizeof *view.bounds;
    }
  }
  for (ColumnView& view : views) view = copy_of(view, rows, keeps_texts);
  for (const Buffer& copy : std::span(copies_).subspan(first_copy)) copied_bytes_ += copy.size_bytes();
  pins_.pop_back();
}

Result<> RowList::add(const RowSelector& selector, const Piece& piece) {
  TH_TRY(lease(entries_.size() + piece.selected, 0));
  if (std::exchange(last_source_, selector.source()) != selector.source()) {
    if (pins_.size() > kMostPins) copy_last_source(selector.columns().size());
    last_source_begin_ = entries_.size();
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
  return {};
}

// The entries are of one source. The strings of a block are looked up once for all its pages.
void RowList::number_texts(std::size_t key, std::size_t begin, std::size_t end) {
  const std::span entries = std::span(entries_).subspan(begin, end - begin);
  const std::span groups = std::span(group_of_).subspan(begin, end - begin);
  const ColumnView& column = view(entries[0], key);
  if (column.bounds != numbered_bounds_) {
    if (!column.own_codes || column.fixed_codes == 0 || column.fixed_codes > entries.size() * kMostCodesForARow)
      return text_keys_.number_all([&](std::size_t at) { return column.text_at(entries[at].row); }, groups);
    numbered_bounds_ = column.bounds;
    group_of_code_.clear();
  }
  // The blocks of one lexicon share its bounds, and each has the codes that it held when that block entered it.
  if (column.fixed_codes > group_of_code_.size()) group_of_code_.resize(column.fixed_codes, UINT32_MAX);
  // Whether a code is new is a coin toss, so nothing branches on it.
  std::vector<std::uint32_t> new_codes(entries.size());
  std::size_t count = 0;
  for (std::size_t at = 0; at < entries.size(); ++at) {
    const std::uint32_t code = new_codes[count] = groups[at] =
        static_cast<std::uint32_t>(column.values[entries[at].row]);
    TH_CHECK(code < group_of_code_.size());
    const std::uint32_t is_new = group_of_code_[code] == UINT32_MAX ? 1 : 0;
    group_of_code_[code] += is_new;
    count += is_new;
  }
  std::vector<std::uint32_t> new_groups(count);
  const auto text_of = [&](std::size_t at) {
    return std::string_view(column.text + column.bounds[new_codes[at]], column.text + column.bounds[new_codes[at] + 1]);
  };
  text_keys_.number_all(text_of, new_groups);
  for (std::size_t at = 0; at < count; ++at) group_of_code_[new_codes[at]] = new_groups[at];
  for (std::uint32_t& group : groups) group = group_of_code_[group];
}

Result<std::uint32_t> RowList::number_groups(std::size_t key) {
  constexpr std::size_t kMostExpectedKeys = 16384;
  const auto expected = static_cast<std::uint32_t>(std::min(entries_.size(), kMostExpectedKeys));
  const bool by_text = views_[key].bounds != nullptr;
  by_text ? text_keys_.clear(expected) : integer_keys_.clear(expected);
  const auto groups = [&] { return by_text ? text_keys_.keys().size() : integer_keys_.keys().size(); };
  numbered_bounds_ = nullptr;
  group_of_.resize(entries_.size());
  for (std::size_t at = 0, end = 0; at < entries_.size(); at = end) {
    const std::span rest = std::span(entries_).subspan(at, std::min(kRowsBetweenLeases, entries_.size() - at));
    end = at + (std::ranges::upper_bound(rest, rest[0].first_view, {}, &Entry::first_view) - rest.begin());
    TH_TRY(lease(entries_.size(), groups() + end - at));
    const auto integer_at = [rest, values = view(rest[0], key).values](std::size_t i) { return values[rest[i].row]; };
    by_text ? number_texts(key, at, end)
            : integer_keys_.number_all(integer_at, std::span(group_of_).subspan(at, end - at));
  }
  return static_cast<std::uint32_t>(groups());
}

void RowList::renumber_by_key(std::size_t key) {
  std::vector<std::uint32_t> sorted(group_ends_.size());
  std::iota(sorted.begin(), sorted.end(), 0U);
  const auto sort_by = [&](auto keys) {
    std::ranges::sort(sorted, {}, [keys](std::uint32_t group) { return keys[group]; });
  };
  views_[key].bounds != nullptr ? sort_by(text_keys_.keys()) : sort_by(integer_keys_.keys());
  std::vector<std::uint32_t> rank_of(sorted.size());
  for (std::uint32_t rank = 0; rank < sorted.size(); ++rank) rank_of[sorted[rank]] = rank;
  for (std::uint32_t& group : group_of_) group = rank_of[group];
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

Result<> RowList::group(std::size_t key, std::span<const std::size_t> then_by, KeyOrder order) {
  if (entries_.empty()) return {};
  group_ends_.assign(TH_TRY(number_groups(key)), 0);
  if (order == KeyOrder::ascending) renumber_by_key(key);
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
  return {};
}

}  // namespace th::rows
