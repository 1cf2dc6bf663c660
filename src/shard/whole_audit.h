#pragma once

#include <map>

#include "shard/order_run.h"
#include "shard/stage_check.h"

namespace th {

// Decides when one trusted additive stage is checked on whole windows (see check_whole()), and runs those checks.
//
// A sample vouches only for the members of the partial that its rows added to. While any other member is *untried*, a
// shortcut's outcome waits for a check of all its own rows in two cases: if it adds to an untried member, and if it
// reuses partials over far more rows than were checked with its arguments. The second is for a member such as "accounts
// with three disputes", to which no slice adds anything though the whole window does.
//
// Whatever has been tried, one partition of a window that reused partials is checked now and then, beside the orders.
// Loop thread only.
class WholeAudit : public std::enable_shared_from_this<WholeAudit> {
 public:
  using Setup = OrderRun::Setup;

  // `checked` hears of each partition's check, and of the workers' time in it.
  WholeAudit(Env& env, Scheduler& scheduler, Fn<void(const StageFinding&, Duration)> checked);

  void note_tried(const Members& members) { tried_.note(members); }
  // Calls `done`, perhaps at once, with whether the outcome of a shortcut may be used.
  void vouch(const Setup& setup, const OrderRun::Outcome& outcome, Fn<void(bool)> done);

 private:
  struct Claim {
    Members members;
    std::uint64_t reused_rows = 0;  // Of its window, or none if it reused nothing.
    bool newer = false;
  };

  void settle(Setup setup, Claim claim, Fn<void(bool)> done);
  bool needs_check(const Setup& setup, const Claim& claim) const;
  void check_one_if_due(const Setup& setup);
  void check(const Setup& setup, std::span<const Feed::Shard> shards, Task done);

  Env& env_;
  Scheduler& scheduler_;
  Fn<void(const StageFinding&, Duration)> checked_;
  Members tried_;
  std::map<std::uint64_t, std::uint64_t> checked_rows_;  // By the checksum of the arguments.
  bool slipped_ = false;
  bool holding_ = false;       // A check is running that an outcome waits for,
  std::vector<Task> waiting_;  // and these wait for their turn.
  bool checking_one_ = false;
  Instant rests_until_;
};

}  // namespace th
