#pragma once

#include <array>
#include <deque>
#include <map>

#include "shard/proofs.h"
#include "shard/stage_check.h"

namespace th {

// Runs the checks of one additive stage on whole windows (see WholeCheck), and says which shortcuts they vouch for.
//
// A sample misses rare rows. So an order reuses partials only once Proofs has a check for it, and a shortcut's outcome
// is used only if each member of the partial that it adds to is *tried*: rows that added to it have passed a check. Any
// other order runs plainly, and leaves a check behind. A check that ends in an error proves nothing.
//
// Whatever has been proved, one partition of a window that reused partials is checked now and then, beside the orders.
// Loop thread only.
class WholeAudit : public std::enable_shared_from_this<WholeAudit> {
 public:
  using Setup = OrderRun::Setup;

  // `checked` hears of each partition's check, and of the workers' time in it.
  WholeAudit(Env& env, Scheduler& scheduler, Fn<void(const StageFinding&, Duration)> checked);

  void note_tried(const Members& members) { tried_.note(members); }
  // Before an order takes shortcuts.
  Proofs::Standing standing_of(const Setup& setup) const;
  // After it has: the members that the outcome adds to, if any of them is untried.
  std::optional<Members> untried_in(const Disclosure& disclosure) const;

  struct Wish {
    Setup setup;
    bool dear = false;   // It runs in Scheduler::Place::dear, as its order did, or so as to leave the cores to calls.
    bool ahead = false;  // No call has asked for it.
    Members members;     // They are to be tried.
    bool even_if_proved = false;  // The members are not known, and the check notes those that its rows add to.
    bool newer = false;           // The outcome that added to them may have had rows which the setup lacks.
    Fn<void(bool)> done;          // Hears, perhaps at once, whether the rows have passed.
  };
  // Checks the order's rows unless they are proved. One check runs at a time, and one dear one. A wish without `done`
  // may be dropped if it has to wait for its turn.
  void prove(Wish wish);
  void check_one_if_due(const Setup& setup);

 private:
  struct Lane {
    bool busy = false;
    std::deque<Wish> waiting;
    // Wishes without `done` that are not dear, the latest first, and as many as the allowance has checks. With them a
    // host gets through it even while few of its plain runs end, or no orders come.
    std::deque<Wish> backlog;
  };
  class Checking;

  void go_on(Lane& lane);
  void start(Lane& lane, Wish wish);

  Env& env_;
  Scheduler& scheduler_;
  Fn<void(const StageFinding&, Duration)> checked_;
  Members tried_;
  Proofs proofs_;
  std::map<std::uint64_t, Instant> failed_;  // By the checksum of the question: when it may be checked again.
  bool slipped_ = false;
  std::array<Lane, 2> lanes_;
  bool checking_one_ = false;
  Instant rests_until_;
};

}  // namespace th
