#include "partial/merged.h"

#include <absl/container/fixed_array.h>

#include <algorithm>

#include "base/memory_account.h"
#include "partial/ordering.h"

namespace th {
namespace {

Int128 identity(abi::Merge merge) {
  if (merge == abi::Merge::sum) return 0;
  return merge == abi::Merge::min ? kLargestValue : -kLargestValue;
}

bool absorb_dense(abi::Merge merge, Int128* values, const abi::Ints& from, std::span<const std::uint32_t> rows) {
  return from.visit([=](auto value) {
    for (std::size_t i = 0; i < rows.size(); ++i) {
      if (rows[i] == MergedTally::kSkip) continue;
      const Int128 merged = combine(merge, values[rows[i]], value(i));
      if (!in_range(merged)) return false;
      values[rows[i]] = merged;
    }
    return true;
  });
}

auto unlike(std::string_view what) {
  return fail(Code::failed, "partials_differ", "the partials of one call differ in {}", what);
}

}  // namespace

MergedTally::MergedTally(const abi::TallyView& like)
    : name_(like.header.name),
      key_kind_(like.header.key_kind),
      ranking_(like.header.ranking),
      keep_(like.header.keep),
      keys_(key_kind_) {
  columns_.reserve(like.columns.size());
  for (const abi::ColumnView& column : like.columns) columns_.push_back({column.header});
}

Result<> MergedTally::add(const abi::TallyView& tally) {
  TH_TRY(expect(tally));
  if (tally.size() == 0) return {};
  absl::FixedArray<std::uint32_t> rows(tally.size());
  keys_.insert(tally, rows);
  TH_TRY(absorb(tally, rows));
  if (ranking_ == abi::Ranking::local && keys_.size() > 2 * std::uint64_t{keep_} + 4096) keep_leaders();
  return {};
}

Result<> MergedTally::expect(const abi::TallyView& tally) {
  if (tally.header.name != name_ || tally.header.key_kind != key_kind_ ||
      !std::ranges::equal(tally.columns, columns_, {}, &abi::ColumnView::header, &Column::header)) {
    return unlike("the names, keys or measures of their tallies");
  }
  // A partition without rows need not have said how many keys to keep.
  if (tally.size() == 0 && tally.header.ranking == abi::Ranking::none) return {};
  if (!std::exchange(ranking_known_, true))
    std::tie(ranking_, keep_) = std::pair(tally.header.ranking, tally.header.keep);
  if (tally.header.ranking != ranking_ || tally.header.keep != keep_) return unlike("how many keys they keep");
  return {};
}

Result<TallyRows> MergedTally::locate(const abi::TallyView& tally) {
  TH_TRY(expect(tally));
  return tally.size() == 0 ? TallyRows() : keys_.insert(tally);
}

Result<> MergedTally::absorb(const abi::TallyView& tally, std::span<const std::uint32_t> rows) {
  for (std::size_t i = 0; i < columns_.size(); ++i) {
    Column& column = columns_[i];
    if (!column.header.sparse) column.values.resize(keys_.size(), identity(column.header.merge));
    const bool fits = column.header.sparse
                          ? absorb_sparse(column, tally.columns[i], rows)
                          : absorb_dense(column.header.merge, column.values.data(), tally.columns[i].values, rows);
    if (!fits) return out_of_range();
  }
  return {};
}

bool MergedTally::absorb_sparse(Column& column, const abi::ColumnView& from, std::span<const std::uint32_t> rows) {
  column.entries.resize(keys_.size());
  std::vector<bool> met(keys_.size());
  std::vector<Entry> merged;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    // Only a faulty guest repeats a key, and merging each repeat would take quadratic time.
    if (rows[i] == kSkip || met[rows[i]]) continue;
    met[rows[i]] = true;
    std::vector<Entry>& held = column.entries[rows[i]];
    auto old = held.begin();
    merged.clear();
    for (auto [next, end] = from.ends.extent(i); next < end; ++next) {
      Entry entry{from.values.wide(next).value(), from.indexes.narrow(next)};
      while (old != held.end() && old->index < entry.index) merged.push_back(*old++);
      if (old != held.end() && old->index == entry.index) {
        entry.value = combine(column.header.merge, entry.value, (old++)->value);
      }
      if (!in_range(entry.value)) return false;
      if (entry.value != 0 || column.header.merge != abi::Merge::sum) merged.push_back(entry);
    }
    merged.insert(merged.end(), old, held.end());
    entries_ += merged.size() - held.size();
    held = merged;
  }
  return true;
}

TallyRows MergedTally::best(TallyRows rows, std::size_t count) const {
  if (count >= rows.size()) return rows;
  const auto better = [this, score = scores()](std::uint32_t a, std::uint32_t b) {
    return score[a] != score[b] ? rank(a) > rank(b) : keys_.less(a, b);
  };
  std::ranges::nth_element(rows, rows.begin() + static_cast<std::ptrdiff_t>(count), better);
  rows.resize(count);
  return rows;
}

TallyRows MergedTally::final_rows(TallyRows rows) const {
  if (ranking_ != abi::Ranking::none) rows = best(std::move(rows), keep_);
  keys_.sort(rows);
  return rows;
}

void MergedTally::retain(std::span<const std::uint32_t> rows) {
  keys_ = keys_.subset(rows);
  entries_ = 0;
  for (Column& column : columns_) {
    Column kept{column.header};
    for (const std::uint32_t row : rows) {
      if (column.header.sparse) {
        entries_ += kept.entries.emplace_back(std::move(column.entries[row])).size();
      } else {
        kept.values.push_back(column.values[row]);
      }
    }
    column = std::move(kept);
  }
}

void MergedTally::keep_leaders() {
  if (ranking_ != abi::Ranking::none && keys_.size() > keep_) retain(leaders());
}

Result<> MergedTally::keep_winners(const abi::Ordering& ordering) {
  const auto frozen = TH_TRY(freeze());
  TH_TRY(check_ordering(ordering, frozen->views()[0]));
  retain(is_census(ordering) ? TallyRows() : winners_of(frozen->views()[0], ordering));
  if (!is_census(ordering)) return {};
  const Bytes census = census_of(frozen->views()[0], ordering);
  return add(TH_TRY(read_tallies(census))[0]);
}

Result<std::shared_ptr<const Tallies>> MergedTally::freeze() const {
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  write(out);
  return Tallies::read(std::move(bytes));
}

void MergedTally::count_into(Footprint& total) const {
  const std::uint64_t keys = ranking_ == abi::Ranking::local ? std::min(keys_.size(), keep_) : keys_.size();
  total.keys += keys;
  total.bytes += keys * (Footprint::kKeyBytes + Footprint::kValueBytes * columns_.size()) + keys_.key_bytes() +
                 entries_ * Footprint::kEntryBytes;
}

template <class Row>
void MergedTally::write_columns(TallyWriter& out, std::size_t count, Row row) const {
  for (const Column& column : columns_) {
    if (!column.header.sparse) {
      out.column(column.header.merge, count, [&](std::size_t i) { return abi::Wide::of(column.values[row(i)]); });
      continue;
    }
    out.sparse_column(column.header.merge, count, [&](std::size_t i, auto emit) {
      for (const Entry& entry : column.entries[row(i)]) emit(entry.index, abi::Wide::of(entry.value));
    });
  }
}

void MergedTally::write(TallyWriter& out) const {
  keys_.write(out, header(), columns_.size());
  write_columns(out, keys_.size(), std::identity());
}

void MergedTally::write(TallyWriter& out, std::span<const std::uint32_t> rows) const {
  keys_.write(out, header(), columns_.size(), rows);
  write_columns(out, rows.size(), [rows](std::size_t i) { return rows[i]; });
}

Result<> MergedTallies::add(std::span<const abi::TallyView> partial, const abi::Budget& budget) {
  TH_TRY(Footprint::of(partial).check(budget));
  TH_TRY(expect(partial));
  for (std::size_t i = 0; i < partial.size(); ++i) TH_TRY(tallies_[i].add(partial[i]));
  return check(budget);
}

Result<> MergedTallies::expect(std::span<const abi::TallyView> partial) {
  if (tallies_.empty()) tallies_ = std::vector<MergedTally>(partial.begin(), partial.end());
  if (!partial.empty() && partial.size() != tallies_.size()) return unlike("their number of tallies");
  return {};
}

Footprint MergedTallies::footprint() const {
  Footprint total;
  for (const MergedTally& tally : tallies_) tally.count_into(total);
  return total;
}

Bytes MergedTallies::write_whole() const {
  Bytes bytes;
  // A buffer that grows is copied, whereas room that is never written takes no memory.
  if (const std::uint64_t most_bytes = footprint().bytes; most_bytes > MemoryAccount::kSmallBytes)
    bytes.reserve(most_bytes);
  TallyWriter out(tallies_.size(), {&bytes});
  for (const MergedTally& tally : tallies_) tally.write(out);
  return bytes;
}

Bytes MergedTallies::write_final() const {
  return write([](std::uint32_t /*position*/, const MergedTally& tally) { return tally.final_rows(tally.all_rows()); });
}

}  // namespace th
