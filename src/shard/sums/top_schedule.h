#pragma once

#include <set>

#include "shard/sums/top_audit.h"

namespace th::sums {

// When the watched keys of one function are due for which audit: at once if it has no list or a new filter, every
// `unit` for the latest rows, and for all rows ever more rarely, up to every 40 units. A pure state machine.
class AuditSchedule {
 public:
  // `unit` is about what it takes a host to make its sums.
  AuditSchedule(Duration unit, Instant now) : unit_(unit), changed_at_(now) {}

  enum class List : std::uint8_t { none, usual, from_before_purge };
  // `items` are the function's, and not empty.
  std::optional<TopAudit::Scope> take_due(std::vector<Menu::Item> items, List list, Instant now);
  // After the last one that was due has come to a verdict. Otherwise it is due again, ever more rarely.
  void on_verdict(const TopAudit& audit, bool has_changed, Instant now);

  // Whether most hosts may not yet have made their sums for the newest edition.
  bool is_being_made(Instant now) const { return now < making_until_; }
  // Whether some host may not.
  bool needs_old_editions(Instant now) const;

 private:
  const Duration unit_;
  std::set<Digest> filters_;      // Those that have been audited,
  std::vector<abi::Rank> ranks_;  // for these.
  Instant changed_at_;
  Instant making_until_;  // Hosts are making their sums, so that an edition that is needed should come soon.
  Instant next_attempt_;
  Duration pause_{};  // Before that.
  Instant next_recent_;
  Instant next_whole_;
  Duration gap_{};  // Before that.
  Instant next_after_purge_;
  std::size_t rotation_ = 0;  // Picks the filters of the next audit of the latest rows.
};

}  // namespace th::sums
