#pragma once

#include <map>

#include "base/limits.h"
#include "shard/order_run.h"
#include "shard/slices/family.h"

namespace th {

// The rows on which one additive stage has passed a WholeCheck on this host, and so the orders that may reuse partials.
//
// At first a check proves only itself: its question (the arguments, and the filters but for the window), its partition
// and its window. That cannot go on for a stage whose every call has a new filter, or which has fifty questions about a
// year. So once the checks have used up an allowance, any of them vouches for other filters, windows and partitions of
// a like size, and also for other arguments if every member of the partial has been added to.
//
// No check vouches for more than twice the rows that it saw.
class Proofs {
 public:
  using Setup = OrderRun::Setup;

  static constexpr std::uint32_t kMostChecks = 64;  // Of the allowance.

  // An order is `ageing` if it is proved, but soon would not be, as its window slides or fills.
  enum class Standing : std::uint8_t { unproved, ageing, proved };

  explicit Proofs(const Limits& limits) : limits_(limits) {}

  // The order has no keys.
  Standing standing_of(const Setup& setup, const slices::Question& question, bool all_members_tried) const;
  // What a check for this window should cover, so that the proof lasts while the window slides.
  static rows::Range with_margins(rows::Range window);
  // All the order's shards have passed on `window`.
  void note(const Setup& setup, const slices::Question& question, rows::Range window);
  // Only checks that calls have caused count by their number, since those made ahead come a partition at a time.
  void count_check() { ++checks_; }

 private:
  struct Proof {
    rows::Range window;
    double rows = 0;
  };

  bool allowance_is_used_up() const;

  const Limits& limits_;
  std::map<std::pair<std::uint64_t, PartitionId>, std::vector<Proof>> exact_;  // By the checksum of the question.
  // The most rows of one partition in any check, and the same by the checksum of the arguments.
  double most_rows_ = 0;
  std::map<std::uint64_t, double> most_rows_by_args_;
  std::uint32_t checks_ = 0;
  double all_rows_ = 0;
};

}  // namespace th
