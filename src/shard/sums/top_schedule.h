#pragma once

#include <set>

#include "shard/sums/top_audit.h"

namespace th::sums {

// When the watched keys of one function are due for which audit: at once if it has no list or a new filter, every
// `unit` for the latest rows, and for all rows ever more rarely, up to every 40 units. A pure state machine.
class AuditSchedule {
 public:
  // `unit` is about what it takes a host to make its sums.
  AuditSchedule(Duration unit, Instant now) : unit_(unit), changed_at_(now), next_whole_(now + unit) {}

  enum class List : std::uint8_t { none, usual, from_before_purge };
  // `items` are the function's, and not empty.
  std::optional<TopAudit::Scope> take_due(std::vector<Menu::Item> items, List list, Instant now);

  // The last audit has come to nothing.
  void on_failure() { filters_.clear(); }
  // A small table is cheap to audit, and may soon be quite another.
  void on_first_list(bool is_table_small, Instant now);
  void on_new_edition(Instant now) { changed_at_ = now; }
  // Whether some host may not yet have made its sums for the newest.
  bool needs_old_editions(Instant now) const;

 private:
  void widen_gap();

  const Duration unit_;
  std::set<Digest> filters_;      // Those whose periods have all been surveyed,
  std::vector<abi::Rank> ranks_;  // for these.
  Instant changed_at_;
  Instant next_recent_;
  Instant next_whole_;
  Instant next_after_purge_;
  Instant next_attempt_;      // At the filters that are new.
  Duration gap_{};            // Between audits of all rows, or attempts at a first list.
  std::size_t rotation_ = 0;  // Picks the filters of the next audit of the latest rows.
};

}  // namespace th::sums
