#include "shard/sums/top_extract.h"

#include <numeric>

#include "shard/sums/top_cells.h"

namespace th::sums {
namespace {

using Top = TopLayout::Top;

// It takes about 8 bytes an entry, so this share adds two thirds of a byte a row.
constexpr std::uint32_t kLeastRowsOfAnEntry = 12;
// Buckets fail below about 100,000 entries. Without an extract, a partition then scans at most three times as many
// rows.
constexpr std::uint32_t kRowsOfAnEntryForEachPartition = 3;
// Under a filter this much rarer, even long windows may have too few keys with a positive sum.
constexpr std::uint32_t kRarerToKeepWatched = 8;
constexpr std::int64_t kMostKeyBytes = 1_MiB;  // Of a block.
constexpr double kMostPace = 1.25;
constexpr double kFewEntries = 64;

auto bad_extract() { return fail(Code::corrupt, "bad_record", "the extract of a top is damaged"); }

bool fits(const Top& top, const abi::TallyView& entries) {
  const auto is_narrow = [](const abi::ColumnView& column) {
    return !column.header.sparse && column.values.width() <= 8;
  };
  return entries.header.key_kind == top.list.keys().header.key_kind && entries.columns.size() == top.measures &&
         std::ranges::all_of(entries.columns, is_narrow);
}

}  // namespace

TopExtract::Allowed TopExtract::Allowed::in(std::uint64_t matched_rows, std::uint64_t block_rows,
                                            std::uint32_t partitions, const Limits& limits) {
  const std::uint64_t rows_of_an_entry = std::max(kLeastRowsOfAnEntry, kRowsOfAnEntryForEachPartition * partitions);
  // A small `block_rows` lets every filter pass, so that tests get there.
  const std::uint64_t shrinking = std::max(Limits().block_rows / limits.block_rows, 1U);
  return {static_cast<std::int64_t>(block_rows * shrinking / rows_of_an_entry),
          matched_rows * rows_of_an_entry * kRarerToKeepWatched <= block_rows};
}

TopExtract::TopExtract(const TopLayout& layout, Allowed allowed)
    : layout_(&layout),
      tops_(layout.tops().size()),
      keeps_watched_(allowed.keeps_watched),
      room_(std::make_shared<Room>(allowed.entries * std::ssize(tops_), kMostKeyBytes)) {}

void TopExtract::keep_pace(double share) {
  const auto taken = static_cast<double>(room_->all_entries - room_->entries);
  if (taken > kMostPace * share * static_cast<double>(room_->all_entries) + kFewEntries) give_up();
}

void TopExtract::append_keys(const Top& top, const Emitted& emitted, std::span<const std::uint16_t> chosen,
                             Entries& entries) {
  const std::span<const std::int64_t> keys = emitted.keys[top.tally];
  const auto append_text = [&](std::string_view key) {
    entries.keys.push_back(std::ssize(key));
    entries.key_bytes += key;
    room_->key_bytes -= std::ssize(key);
  };
  if (top.list.keys().header.key_kind == abi::KeyKind::integer) {
    entries.keys.resize(entries.keys.size() + chosen.size());
    std::ranges::transform(chosen, entries.keys.end() - std::ssize(chosen), [keys](auto entry) { return keys[entry]; });
  } else if (emitted.pairs.empty() || emitted.pairs[top.tally].size() == 0) {
    for (const std::uint16_t entry : chosen) append_text(emitted.texts[keys[entry]]);
  } else {
    std::size_t entry = 0;
    for_each_text(emitted, top.tally, [&](std::string_view key) {
      if (chosen.empty() || entry++ != chosen.front()) return;
      chosen = chosen.subspan(1);
      append_text(key);
    });
  }
}

void TopExtract::add(std::size_t number, const Emitted& emitted, std::span<const std::uint32_t> slots,
                     std::span<const std::uint32_t> rows) {
  const Top& top = layout_->tops()[number];
  std::array<std::uint16_t, Emitted::kMostRows + 1> chosen;
  std::uint16_t count = 0;
  const std::uint32_t least_slot = keeps_watched_ ? 0 : top.list.size();
  for (const std::uint32_t row : rows) {
    chosen[count] = static_cast<std::uint16_t>(row);
    count += slots[row] >= least_slot ? 1 : 0;
  }
  if ((room_->entries -= count) < 0) return;
  Entries& entries = tops_[number];
  append_keys(top, emitted, std::span(chosen).first(count), entries);
  const std::size_t first = entries.values.size();
  entries.values.resize(first + std::size_t{count} * top.measures);
  for (std::uint32_t measure = 0; measure < top.measures; ++measure) {
    const std::span<const std::int64_t> values = emitted.measures[top.first_measure + measure].values;
    for (std::size_t at = 0; at < count; ++at) entries.values[first + at * top.measures + measure] = values[chosen[at]];
  }
}

void TopExtract::add(std::size_t number, const Emitted& emitted, std::span<const std::uint32_t> slots) {
  if (has_given_up()) return;
  const Top& top = layout_->tops()[number];
  const std::span<const std::uint16_t> scored = emitted.measures[top.first_measure].entries;
  // A bucket counts an entry twice that goes on from the last batch, or that has two scores.
  if (!emitted.repeated.empty() && emitted.repeated[top.tally] != 0) return give_up();
  if (std::ranges::adjacent_find(scored, std::greater_equal()) != scored.end()) return give_up();

  std::array<std::uint16_t, Emitted::kMostRows + 1> chosen;
  std::array<std::uint16_t, Emitted::kMostRows> places;  // By entry.
  std::uint16_t count = 0;
  const std::uint32_t least_slot = keeps_watched_ ? 0 : top.list.size();
  for (std::size_t entry = 0; entry < slots.size(); ++entry) {
    chosen[places[entry] = count] = static_cast<std::uint16_t>(entry);
    count += slots[entry] >= least_slot ? 1 : 0;
  }
  if ((room_->entries -= count) < 0) return;
  Entries& entries = tops_[number];
  append_keys(top, emitted, std::span(chosen).first(count), entries);
  const std::size_t first = entries.values.size();
  // The entries that are left out add zero to the next, or to a spare one.
  entries.values.resize(first + (count + std::size_t{1}) * top.measures);
  bool overflows = false;
  for (std::uint32_t measure = 0; measure < top.measures; ++measure) {
    const auto& [values, of, indexes] = emitted.measures[top.first_measure + measure];
    for (std::size_t at = 0; at < values.size(); ++at) {
      std::int64_t& sum = entries.values[first + std::size_t{places[of[at]]} * top.measures + measure];
      overflows |= __builtin_add_overflow(sum, values[at] * (slots[of[at]] >= least_slot ? 1 : 0), &sum);
    }
  }
  entries.values.resize(entries.values.size() - top.measures);
  if (overflows) give_up();
}

void TopExtract::add(const TopExtract* more) {
  if (more == nullptr || more->has_given_up()) give_up();
  for (std::size_t top = 0; top < tops_.size() && !has_given_up(); ++top) {
    const auto& [keys, key_bytes, values] = more->tops_[top];
    tops_[top].keys.insert(tops_[top].keys.end(), keys.begin(), keys.end());
    tops_[top].key_bytes += key_bytes;
    tops_[top].values.insert(tops_[top].values.end(), values.begin(), values.end());
    room_->entries -= std::ssize(keys);
    room_->key_bytes -= std::ssize(key_bytes);
    keeps_watched_ &= more->keeps_watched_;
  }
}

// A partial with two tallies for each top: its entries, and as keys alone where those of each step end.
Bytes TopExtract::write(std::span<const TopExtract* const> steps) {
  TopExtract all(*steps[0]->layout_, {});
  for (const TopExtract* step : steps) all.add(step);
  Bytes bytes;
  if (all.has_given_up()) return bytes;
  TallyWriter out(2 * all.tops_.size(), {&bytes});
  for (std::size_t number = 0; number < all.tops_.size(); ++number) {
    const Top& top = all.layout_->tops()[number];
    Entries& entries = all.tops_[number];
    const abi::KeyKind kind = top.list.keys().header.key_kind;
    const std::size_t count = entries.keys.size();
    if (kind == abi::KeyKind::bytes) std::partial_sum(entries.keys.begin(), entries.keys.end(), entries.keys.begin());
    out.tally(
        {.key_kind = kind, .keep = all.keeps_watched_ ? abi::kKeepAll : 0}, top.measures, count,
        [&](std::size_t at) { return entries.keys[at]; }, entries.key_bytes);
    for (std::uint32_t measure = 0; measure < top.measures; ++measure)
      out.column(abi::Merge::sum, count, [&](std::size_t at) { return entries.values[at * top.measures + measure]; });
    std::vector<std::int64_t> ends;
    for (const TopExtract* step : steps)
      ends.push_back((ends.empty() ? 0 : ends.back()) + std::ssize(step->tops_[number].keys));
    out.tally({}, 0, ends.size(), [&](std::size_t at) { return ends[at]; }, {});
  }
  return bytes;
}

Result<bool> TopExtract::read(const TopLayout& layout, std::string_view bytes, rows::Run steps, Use use) {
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
  return tallies->empty() || tallies->front().header.keep == abi::kKeepAll;
}

}  // namespace th::sums
