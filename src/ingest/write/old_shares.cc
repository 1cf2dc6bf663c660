#include "ingest/write/old_shares.h"

#include <algorithm>

namespace th {
namespace {

// A table gains only nullable columns, at its end.
bool has_late_value(const Schema& schema, const ReadRow& row) {
  for (std::size_t at = schema.columns.size(); at > 0 && schema.columns[at - 1].nullable; --at) {
    if (row.values[at - 1] != Value()) return true;
  }
  return false;
}

// A deletion counts only the rows that it found, and a share with a conflict counts none.
bool could_have_left(std::span<const std::uint32_t> shares, const OldShares::Remembered& remembered, bool deleting) {
  return std::ranges::all_of(remembered, [&](const auto& one) {
    const std::uint64_t sent = shares[one.first.value];
    const std::uint64_t counted = rows_counted(one.second);
    return sent > 0 && (deleting || one.second.conflicts > 0 ? counted <= sent : counted == sent);
  });
}

// For shares that could have left what is remembered.
bool all_arrived(std::span<const std::uint32_t> shares, const OldShares::Remembered& remembered) {
  return std::cmp_equal(std::ranges::count_if(shares, [](std::uint32_t rows) { return rows > 0; }), remembered.size());
}

}  // namespace

OldShares::OldShares(const Schema& schema, std::uint32_t partitions, const OldRun& start)
    : schema_(&schema), present_(partitions), present_run_(start) {
  for (std::size_t columns = schema.columns.size(); columns > 1 && schema.columns[columns - 1].nullable; --columns)
    narrower_.push_back({columns - 1, start, present_});
}

void OldShares::add(const ReadRow& row, PartitionId partition) {
  ++present_[partition.value];
  has_late_values_ = has_late_values_ || has_late_value(*schema_, row);
  all_by_content_ = all_by_content_ && row.numbered;
  present_run_.append(*schema_, row.as_read);
  for (auto& [columns, run, shares] : narrower_) {
    run.append(*schema_, row.as_read.first(columns));
    ++shares[partition_for(static_cast<std::int64_t>(run.digest), static_cast<std::uint32_t>(shares.size())).value];
  }
}

bool OldShares::finish_first_use(const Remembered& remembered, bool deleting) const {
  if (!has_late_values_) return true;
  if (!all_by_content_ || !could_have_left(present_, remembered, deleting)) return false;
  return std::ranges::all_of(narrower_, [&](const Narrower& other) {
    if (other.run.digest == present_run_.digest || !could_have_left(other.shares, remembered, deleting)) return true;
    // If the first use was complete either way, every partition only repeats its answer.
    return all_arrived(other.shares, remembered) && all_arrived(present_, remembered);
  });
}

std::uint64_t rows_counted(const WriteOutcome& outcome) {
  return outcome.deleted + outcome.inserted + outcome.duplicates + outcome.replaced + outcome.skipped + outcome.stale;
}

}  // namespace th
