#include "shard/sums/top_extract.h"

#include <numeric>

#include "shard/sums/top_cells.h"

namespace th::sums {
namespace {

using Top = TopLayout::Top;

// It takes about 8 bytes an entry, so a filter of this share adds half a byte a row.
constexpr std::uint32_t kLeastRowsOfAnEntry = 16;
// Buckets fail below about 100,000 entries. Without an extract, a partition then scans at most four times as many rows.
constexpr std::uint32_t kRowsOfAnEntryForEachPartition = 4;
constexpr std::size_t kMostBytes = 1_MiB;  // Of a block, before its values are packed.

auto bad_extract() { return fail(Code::corrupt, "bad_record", "the extract of a top is damaged"); }

bool fits(const Top& top, const abi::TallyView& entries) {
  const auto is_narrow = [](const abi::ColumnView& column) {
    return !column.header.sparse && column.values.width() <= 8;
  };
  return entries.header.key_kind == top.list.keys().header.key_kind && entries.columns.size() == top.measures &&
         std::ranges::all_of(entries.columns, is_narrow);
}

}  // namespace

bool TopExtract::is_wanted(std::uint64_t matched_rows, std::uint64_t block_rows, std::uint32_t partitions,
                           const Limits& limits) {
  const std::uint64_t rows_of_an_entry = std::max(kLeastRowsOfAnEntry, kRowsOfAnEntryForEachPartition * partitions);
  // A small `block_rows` lets every filter pass, so that tests get there.
  const std::uint64_t shrinking = std::max(Limits().block_rows / limits.block_rows, 1U);
  return matched_rows * rows_of_an_entry <= block_rows * shrinking;
}

// False for an entry that goes on from the last batch, or that has two scores: a bucket counts those apart.
bool TopExtract::add(const Top& top, const Emitted& emitted, Entries& entries) {
  const std::span<const std::int64_t> keys = emitted.keys[top.tally];
  const std::span<const std::uint16_t> scored = emitted.measures[top.first_measure].entries;
  if (!emitted.repeated.empty() && emitted.repeated[top.tally] != 0) return false;
  if (std::ranges::adjacent_find(scored, std::greater_equal()) != scored.end()) return false;

  const std::size_t text_bytes = entries.key_bytes.size();
  if (top.list.keys().header.key_kind == abi::KeyKind::integer) {
    entries.keys.insert(entries.keys.end(), keys.begin(), keys.end());
  } else {
    for_each_text(emitted, top.tally, [&](std::string_view key) {
      entries.keys.push_back(std::ssize(key));
      entries.key_bytes += key;
    });
  }
  size_bytes_ += entries.key_bytes.size() - text_bytes + keys.size_bytes() * (1 + top.measures);
  if (size_bytes_ > kMostBytes) return false;
  const std::size_t first = entries.values.size();
  entries.values.resize(first + keys.size() * top.measures);
  bool overflows = false;
  for (std::uint32_t measure = 0; measure < top.measures; ++measure) {
    const EmittedValues& values = emitted.measures[top.first_measure + measure];
    for (std::size_t at = 0; at < values.values.size(); ++at) {
      std::int64_t& sum = entries.values[first + std::size_t{values.entries[at]} * top.measures + measure];
      overflows |= __builtin_add_overflow(sum, values.values[at], &sum);
    }
  }
  return !overflows;
}

void TopExtract::add(const Emitted& emitted) {
  for (std::size_t top = 0; top < tops_.size(); ++top) {
    if (!add(layout_->tops()[top], emitted, tops_[top])) tops_.clear();
  }
}

void TopExtract::add(const TopExtract* more) {
  if (more == nullptr || more->tops_.empty() || (size_bytes_ += more->size_bytes_) > kMostBytes) tops_.clear();
  for (std::size_t top = 0; top < tops_.size(); ++top) {
    const auto& [keys, key_bytes, values] = more->tops_[top];
    tops_[top].keys.insert(tops_[top].keys.end(), keys.begin(), keys.end());
    tops_[top].key_bytes += key_bytes;
    tops_[top].values.insert(tops_[top].values.end(), values.begin(), values.end());
  }
}

// A partial with two tallies for each top: its entries, and as keys alone where those of each step end.
Bytes TopExtract::write(std::span<const TopExtract* const> steps) {
  TopExtract all(*steps[0]->layout_);
  for (const TopExtract* step : steps) all.add(step);
  Bytes bytes;
  if (all.tops_.empty()) return bytes;
  TallyWriter out(2 * all.tops_.size(), {&bytes});
  for (std::size_t number = 0; number < all.tops_.size(); ++number) {
    const Top& top = all.layout_->tops()[number];
    Entries& entries = all.tops_[number];
    const abi::KeyKind kind = top.list.keys().header.key_kind;
    const std::size_t count = entries.keys.size();
    if (kind == abi::KeyKind::bytes) std::partial_sum(entries.keys.begin(), entries.keys.end(), entries.keys.begin());
    out.tally(
        {.key_kind = kind}, top.measures, count, [&](std::size_t at) { return entries.keys[at]; }, entries.key_bytes);
    for (std::uint32_t measure = 0; measure < top.measures; ++measure)
      out.column(abi::Merge::sum, count, [&](std::size_t at) { return entries.values[at * top.measures + measure]; });
    std::vector<std::int64_t> ends;
    for (const TopExtract* step : steps)
      ends.push_back((ends.empty() ? 0 : ends.back()) + std::ssize(step->tops_[number].keys));
    out.tally({}, 0, ends.size(), [&](std::size_t at) { return ends[at]; }, {});
  }
  return bytes;
}

Result<> TopExtract::read(const TopLayout& layout, std::string_view bytes, rows::Run steps, Use use) {
  const auto tallies = abi::PartialReader::read(bytes);
  if (!tallies || tallies->size() != 2 * layout.tops().size() || steps.begin >= steps.end) return bad_extract();
  for (std::size_t top = 0; top < layout.tops().size(); ++top) {
    const abi::TallyView& entries = (*tallies)[2 * top];
    const abi::Ints& ends = (*tallies)[2 * top + 1].keys;
    if (!fits(layout.tops()[top], entries) || steps.end > ends.size()) return bad_extract();
    const std::size_t begin = ends.extent(steps.begin).first;
    const std::size_t end = ends.extent(steps.end - 1).second;
    if (begin > end || end > entries.size()) return bad_extract();
    TH_TRY(use(top, entries, {static_cast<std::uint32_t>(begin), static_cast<std::uint32_t>(end)}));
  }
  return {};
}

}  // namespace th::sums
