#pragma once

#include "shard/sums/top_audit.h"

namespace th::sums {

// When one list of watched keys is due for which audit: for the latest rows every `unit`, and for all rows at first and
// then ever more rarely, up to every 40 units. A pure state machine.
class AuditSchedule {
 public:
  // `unit` is about what it takes a host to make its sums.
  AuditSchedule(Duration unit, Instant now) : unit_(unit), changed_at_(now) {}

  // A filter that uses its function's `common` list has no audits of its latest rows. The keys of an
  // `outdated` one may have been erased.
  enum class List : std::uint8_t { none, common, own, outdated };
  // The caller fills in the scope's job and layout.
  std::optional<TopAudit::Scope> take_due(const std::vector<abi::Rank>& ranks, List list, Instant now);
  // After the last one that was due has come to a verdict. Otherwise it is due again, ever more rarely.
  void on_verdict(const TopAudit& audit, bool has_changed, Instant now);
  // Hosts will have made their sums before its first audit, so a quick verdict spares them nothing.
  void note_sums_made() { are_sums_made_ = true; }

  bool has_failed() const { return failures_ > 1; }
  // Whether most hosts may not yet have made their sums for the newest edition.
  bool is_being_made(Instant now) const { return has_changed_ && now < changed_at_ + unit_; }
  // Whether some host may not.
  bool needs_old_editions(Instant now) const;

 private:
  const Duration unit_;
  std::vector<abi::Rank> ranks_;  // Of the last audit of all rows.
  Instant changed_at_;
  bool has_changed_ = false;
  bool are_sums_made_ = false;
  int failures_ = 0;  // In a row, with the audit under way.
  Instant next_attempt_;
  Instant next_recent_;
  Instant next_whole_;
  Duration gap_{};  // Before that.
  Instant next_renewal_;
};

}  // namespace th::sums
