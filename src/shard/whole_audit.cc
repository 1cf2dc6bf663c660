#include "shard/whole_audit.h"

#include "base/check.h"
#include "partial/protocol.h"
#include "shard/audit_window.h"
#include "shard/whole_check.h"

namespace th {
namespace {

// Checks share the workers with the making of slices, as a flow of their own, so no number of plain runs starves them.
constexpr FlowId kCheckFlow{UINT64_MAX - 1};
// Four scans of 33 million rows take a second or two, unless they hold millions of keys.
constexpr Duration kLongestStep = 10s;
// Checks beside the orders rest this many times as long as they worked, and so take a hundredth of a core.
constexpr int kRest = 100;
// The same for a question whose check has failed. Its orders run plainly meanwhile, which costs far more.
constexpr int kRestAfterFailure = 4;
constexpr Duration kLeastRest = 1s;
constexpr std::size_t kRememberedFailures = 1024;

// Nothing for an order that reuses no partials.
std::optional<slices::Question> question_of(const OrderRun::Setup& setup) {
  if (setup.order.targets.keys) return std::nullopt;
  const rows::Shape* const shape = shape_of(setup.job.inputs[0].table, setup.shards);
  return shape == nullptr ? std::nullopt : slices::Question::of(setup.job, *shape);
}

}  // namespace

// One order's rows on their way through the workers, a partition and a step at a time. Other checks get their turns in
// between, and the other workers are left to calls.
class WholeAudit::Checking : public std::enable_shared_from_this<Checking> {
 public:
  using Ended = Fn<void(const Setup& setup, bool passed, Duration took)>;

  Checking(std::shared_ptr<WholeAudit> audit, Setup setup, bool dear, Ended ended)
      : audit_(std::move(audit)), setup_(std::move(setup)), dear_(dear), ended_(std::move(ended)) {}

  void submit() {
    const auto place = dear_ ? Scheduler::Place::dear : Scheduler::Place::back;
    audit_->scheduler_.submit(kCheckFlow, {}, place, [self = shared_from_this()] { self->work(); });
  }

 private:
  // Small partitions share a turn, since each turn waits for the loop.
  void work() {
    Loop& loop = audit_->env_.loop;
    const Instant began = loop.now();
    StageFinding found;
    bool failed = false;
    do {
      if (!check_) check_.emplace(*setup_.program, setup_.job, setup_.order.targets, setup_.shards[passed_]);
      auto finding = check_->step([&, end = loop.now() + kLongestStep] { return end - loop.now(); });
      failed = !finding;
      if (failed || !*finding) break;
      check_.reset();
      (*finding)->members.note(found.members);
      found = **std::move(finding);
    } while (!found.slip && ++passed_ < setup_.shards.size() && loop.now() - began < audit_->env_.limits.scan_slice);
    loop.post([self = shared_from_this(), found = std::move(found), failed, took = loop.now() - began] {
      self->conclude_turn(found, failed, took);
    });
  }

  void conclude_turn(const StageFinding& found, bool failed, Duration took) {
    took_ += took;
    audit_->slipped_ = audit_->slipped_ || found.slip;
    members_.note(found.members);
    audit_->checked_(found, took);
    const bool refuted = failed || audit_->slipped_;
    if (!refuted && passed_ < setup_.shards.size()) return submit();
    // A member that held up in one partition may not in the next, so it is tried only when all have passed.
    if (!refuted) audit_->tried_.note(members_);
    std::exchange(ended_, nullptr)(setup_, !refuted, took_);
  }

  const std::shared_ptr<WholeAudit> audit_;
  const Setup setup_;
  const bool dear_;
  Ended ended_;
  std::optional<WholeCheck> check_;
  std::size_t passed_ = 0;  // Shards.
  Members members_;
  Duration took_{};
};

WholeAudit::WholeAudit(Env& env, Scheduler& scheduler, Fn<void(const StageFinding&, Duration)> checked)
    : env_(env),
      scheduler_(scheduler),
      checked_(std::move(checked)),
      proofs_(env.limits),
      rests_until_(env.loop.now()) {}

Proofs::Standing WholeAudit::standing_of(const Setup& setup) const {
  const auto question = question_of(setup);
  return question ? proofs_.standing_of(setup, *question, tried_.all_added_to()) : Proofs::Standing::proved;
}

std::optional<Members> WholeAudit::untried_in(const Disclosure& disclosure) const {
  if (tried_.all_added_to()) return std::nullopt;
  Members members;
  const auto reply = decode<disclosure::Reply>(disclosure.reply);
  if (reply && members.note(reply->partial) && tried_.covers(members)) return std::nullopt;
  return members;
}

void WholeAudit::prove(Wish wish) {
  Lane& lane = lanes_[wish.dear ? 1 : 0];
  if (lane.busy && !wish.done) {
    if (wish.dear) return;
    // An earlier check may be of the same rows, and a repeat would use up the allowance without new evidence.
    wish.even_if_proved = false;
    if (lane.backlog.size() == Proofs::kMostChecks) lane.backlog.pop_back();
    return lane.backlog.push_front(std::move(wish));
  }
  lane.waiting.push_back(std::move(wish));
  go_on(lane);
}

void WholeAudit::go_on(Lane& lane) {
  while (!lane.busy) {
    std::deque<Wish>& wishes = lane.waiting.empty() ? lane.backlog : lane.waiting;
    if (wishes.empty()) return;
    Wish wish = std::move(wishes.front());
    wishes.pop_front();
    start(lane, std::move(wish));
  }
}

void WholeAudit::start(Lane& lane, Wish wish) {
  const bool awaited = static_cast<bool>(wish.done);
  if (!awaited) wish.done = [](bool /*passed*/) {};
  if (slipped_) return wish.done(false);
  if (!wish.even_if_proved && tried_.covers(wish.members) && standing_of(wish.setup) == Proofs::Standing::proved)
    return wish.done(true);
  auto question = question_of(wish.setup);
  const std::uint64_t name = checksum(question ? question->name : wish.setup.job.args);
  const auto failed = failed_.find(name);
  const Instant now = env_.loop.now();
  if ((failed != failed_.end() && now < failed->second) || (awaited && now >= wish.setup.deadline))
    return wish.done(false);

  // The function may fail on rows that no call asks for. So a failure in the margins is no verdict and earns no rest,
  // and the next check keeps to the window.
  const bool widened = question && failed == failed_.end() && !question->window.empty();
  Setup setup = wish.setup;
  if (widened) {
    question->window = Proofs::with_margins(question->window);
    setup.job.inputs[0] = question->input;
    set_window(setup.job.inputs[0], setup.shards, question->window);
  }
  TH_PROBE("whole_audit.window_checked");
  lane.busy = true;
  const bool dear = wish.dear;
  auto ended = [this, &lane, name, widened, awaited, question = std::move(question), wish = std::move(wish)](
                   const Setup& checked, bool passed, Duration took) mutable {
    if (passed) {
      if (question && !wish.ahead) proofs_.count_check();
      if (question) proofs_.note(checked, *question, question->window);
      // Over the margins too, what the rows add may cancel out.
      if (!wish.newer) tried_.note(wish.members);
    } else {
      lane.backlog.clear();  // Failures use up no allowance, so a chain of them would have no end.
      if (failed_.size() == kRememberedFailures) failed_.clear();
      failed_[name] = env_.loop.now() + (widened ? Duration{} : std::max(kRestAfterFailure * took, kLeastRest));
    }
    rests_until_ = std::max(rests_until_, env_.loop.now() + kLeastRest);
    lane.busy = false;
    !passed&& widened&& awaited ? lane.waiting.push_front(std::move(wish)) : wish.done(passed);
    go_on(lane);
  };
  std::make_shared<Checking>(shared_from_this(), std::move(setup), dear, std::move(ended))->submit();
}

void WholeAudit::check_one_if_due(const Setup& setup) {
  if (env_.loop.now() < rests_until_ || std::exchange(checking_one_, true)) return;
  Setup one = setup;
  one.shards = {setup.shards[env_.loop.random() % setup.shards.size()]};
  auto ended = [this](const Setup& /*checked*/, bool /*passed*/, Duration took) {
    rests_until_ = env_.loop.now() + std::max(kRest * took, kLeastRest);
    checking_one_ = false;
  };
  std::make_shared<Checking>(shared_from_this(), std::move(one), true, ended)->submit();
}

}  // namespace th
