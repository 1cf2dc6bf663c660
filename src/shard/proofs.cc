#include "shard/proofs.h"

#include "shard/audit_window.h"

namespace th {
namespace {

using rows::Range;

// The allowance is kMostChecks checks, or checks of this many times Limits::audited_rows. That is 33 million rows,
// whose check takes about two seconds, or half a minute if they hold millions of keys: journal/rare-rows.md.
constexpr double kMostAudits = 256;
// A stage whose arguments keep changing would otherwise run most orders plainly.
constexpr std::size_t kMostCheckedArgs = 64;
// Of the rows that a check saw: how many it vouches for, and from how many it is repeated.
constexpr double kMostGrowth = 2;
constexpr double kAgeingGrowth = 1.5;
// A check reaches one such part of its window beyond each end, and is repeated when half of that is left.
constexpr std::uint64_t kMarginParts = 4;

PartitionId partition_of(const Proofs::Setup& setup, const Feed::Shard& shard) {
  return setup.order.targets.partitions[shard.position];
}

Proofs::Standing by_growth(double rows, double checked_rows) {
  using enum Proofs::Standing;
  return rows > kMostGrowth * checked_rows ? unproved : rows > kAgeingGrowth * checked_rows ? ageing : proved;
}

}  // namespace

// A trial that is shortened to fewer rows than that has no more checks than rows.
bool Proofs::allowance_is_used_up() const {
  return checks_ >= std::min(kMostChecks, limits_.trial_rows) || all_rows_ >= kMostAudits * limits_.audited_rows;
}

Range Proofs::with_margins(Range window) { return widen(window, window.spread() / kMarginParts); }

Proofs::Standing Proofs::standing_of(const Setup& setup, const slices::Question& question,
                                     bool all_members_tried) const {
  if (question.window.empty()) return Standing::proved;
  const auto rows_of = [&](const Feed::Shard& shard) {
    return rows_in_range(question.input.table, shard, question.window);
  };
  Standing least = Standing::proved;
  if (allowance_is_used_up()) {
    double checked_rows = most_rows_;
    if (!all_members_tried) {
      const auto found = most_rows_by_args_.find(checksum(setup.job.args));
      if (found != most_rows_by_args_.end()) {
        checked_rows = found->second;
      } else if (most_rows_by_args_.size() < kMostCheckedArgs) {
        checked_rows = 0;
      }
    }
    for (const Feed::Shard& shard : setup.shards) least = std::min(least, by_growth(rows_of(shard), checked_rows));
    return least;
  }
  const Range soon = widen(question.window, question.window.spread() / kMarginParts / 2);
  const std::uint64_t name = checksum(question.name);
  for (const Feed::Shard& shard : setup.shards) {
    const double rows = rows_of(shard);
    if (rows == 0) continue;
    const auto found = exact_.find({name, partition_of(setup, shard)});
    if (found == exact_.end()) return Standing::unproved;
    Standing best = Standing::unproved;
    for (const Proof& proof : found->second) {
      if (!proof.window.contains(question.window)) continue;
      const Standing by_window = proof.window.contains(soon) ? Standing::proved : Standing::ageing;
      best = std::max(best, std::min(by_window, by_growth(rows, proof.rows)));
    }
    least = std::min(least, best);
  }
  return least;
}

void Proofs::note(const Setup& setup, const slices::Question& question, Range window) {
  const std::uint64_t args = checksum(setup.job.args);
  const std::uint64_t name = checksum(question.name);
  for (const Feed::Shard& shard : setup.shards) {
    const double rows = rows_in_range(question.input.table, shard, window);
    all_rows_ += rows;
    most_rows_ = std::max(most_rows_, rows);
    if (most_rows_by_args_.size() < kMostCheckedArgs || most_rows_by_args_.contains(args))
      most_rows_by_args_[args] = std::max(most_rows_by_args_[args], rows);
    std::vector<Proof>& proofs = exact_[{name, partition_of(setup, shard)}];
    std::erase_if(proofs, [&](const Proof& earlier) { return window.contains(earlier.window); });
    proofs.push_back({window, rows});
  }
  if (allowance_is_used_up()) exact_.clear();
}

}  // namespace th
