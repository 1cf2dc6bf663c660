#include "ingest/old_shares.h"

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

void OldShares::add(const ReadRow& row, PartitionId partition) {
  ++present_[partition.value];
  has_late_values_ = has_late_values_ || has_late_value(*schema_, row);
  all_by_content_ = all_by_content_ && row.numbered_after;
  if (!row.numbered_after) return;
  if (!runs_) {
    runs_.emplace(*schema_, *row.numbered_after);
    narrower_.assign(runs_->runs().size(), Shares(present_.size()));
  }
  runs_->append(row.values);
  last_digest_ = row.through.digest;
  for (std::size_t at = 0; at < narrower_.size(); ++at) {
    const auto digest = static_cast<std::int64_t>(runs_->runs()[at].digest);
    ++narrower_[at][partition_for(digest, static_cast<std::uint32_t>(present_.size())).value];
  }
}

bool OldShares::finish_first_use(const Remembered& remembered, bool deleting) const {
  if (!has_late_values_) return true;
  if (!runs_ || !all_by_content_ || !could_have_left(present_, remembered, deleting)) return false;
  for (std::size_t at = 0; at < narrower_.size(); ++at) {
    if (runs_->runs()[at].digest == last_digest_ || !could_have_left(narrower_[at], remembered, deleting)) continue;
    // If the first use was complete either way, every partition only repeats its answer.
    if (!all_arrived(narrower_[at], remembered) || !all_arrived(present_, remembered)) return false;
  }
  return true;
}

std::uint64_t rows_counted(const WriteOutcome& outcome) {
  return outcome.deleted + outcome.inserted + outcome.duplicates + outcome.replaced + outcome.skipped + outcome.stale;
}

}  // namespace th
