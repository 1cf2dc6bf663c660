#include "shard/whole_audit.h"

#include "base/check.h"
#include "partial/protocol.h"
#include "shard/audit_window.h"
#include "shard/whole_check.h"

namespace th {
namespace {

// For one partition. Four scans of 33 million rows take about a second.
constexpr Duration kLongestCheck = 10s;
// Checks beside the orders rest this many times as long as they worked, and so take a hundredth of a core.
constexpr int kRest = 100;
constexpr Duration kLeastRest = 1s;
// A stage whose arguments keep changing would otherwise pay for a check with most orders.
constexpr std::size_t kMostCheckedArgs = 64;

}  // namespace

WholeAudit::WholeAudit(Env& env, Scheduler& scheduler, Fn<void(const StageFinding&, Duration)> checked)
    : env_(env), scheduler_(scheduler), checked_(std::move(checked)), rests_until_(env.loop.now()) {}

void WholeAudit::vouch(const Setup& setup, const OrderRun::Outcome& outcome, Fn<void(bool)> done) {
  if (!tried_.all_added_to()) {
    Claim claim{.reused_rows = outcome.reused ? rows_in_window(setup.job.inputs[0], setup.shards) : 0,
                .newer = outcome.newer};
    const auto reply = decode<disclosure::Reply>(outcome.disclosure->reply);
    if (!reply || !claim.members.note(reply->partial)) return done(false);
    if (needs_check(setup, claim)) return settle(setup, std::move(claim), std::move(done));
  }
  if (outcome.reused) check_one_if_due(setup);
  done(true);
}

bool WholeAudit::needs_check(const Setup& setup, const Claim& claim) const {
  if (tried_.all_added_to()) return false;
  if (!tried_.covers(claim.members)) return true;
  const auto checked = checked_rows_.find(checksum(setup.job.args));
  if (checked != checked_rows_.end()) return claim.reused_rows > 2 * checked->second;
  return claim.reused_rows > 0 && checked_rows_.size() < kMostCheckedArgs;
}

void WholeAudit::settle(Setup setup, Claim claim, Fn<void(bool)> done) {
  if (slipped_ || !needs_check(setup, claim)) return done(!slipped_);
  if (holding_) {
    waiting_.emplace_back([this, setup = std::move(setup), claim = std::move(claim), done = std::move(done)]() mutable {
      env_.loop.now() < setup.deadline ? settle(std::move(setup), std::move(claim), std::move(done)) : done(false);
    });
    return;
  }
  TH_PROBE("whole_audit.outcome_waited");
  holding_ = true;
  check(setup, setup.shards,
        [this, args = checksum(setup.job.args), claim = std::move(claim), done = std::move(done)]() mutable {
          holding_ = false;
          if (claim.reused_rows > 0) checked_rows_[args] = std::max(checked_rows_[args], claim.reused_rows);
          // A check that a cap has ended would end there again. Rows that are newer than the checked ones get their
          // own.
          if (!claim.newer) tried_.note(claim.members);
          done(!slipped_ && tried_.covers(claim.members));
          for (Task& next : std::exchange(waiting_, {})) next();
        });
}

void WholeAudit::check_one_if_due(const Setup& setup) {
  if (env_.loop.now() < rests_until_ || std::exchange(checking_one_, true)) return;
  check(setup, std::span(setup.shards).subspan(env_.loop.random() % setup.shards.size(), 1),
        [this] { checking_one_ = false; });
}

void WholeAudit::check(const Setup& setup, std::span<const Feed::Shard> shards, Task done) {
  struct Checking {
    const Setup setup;
    std::size_t left;
    Task done;
  };
  const auto all = std::make_shared<Checking>(setup, shards.size(), std::move(done));
  for (const Feed::Shard shard : shards) {
    scheduler_.submit(setup.job.flow, {}, Scheduler::Place::dear, [self = shared_from_this(), all, shard] {
      Loop& loop = self->env_.loop;
      const Instant start = loop.now();
      StageFinding finding = check_whole(*all->setup.program, all->setup.job, all->setup.order.targets, shard, [&] {
                               return start + kLongestCheck - loop.now();
                             }).value_or(StageFinding{});
      loop.post([self, all, finding = std::move(finding), took = loop.now() - start] {
        self->rests_until_ = self->env_.loop.now() + std::max(kRest * took, kLeastRest);
        self->slipped_ = self->slipped_ || finding.slip;
        self->tried_.note(finding.members);
        self->checked_(finding, took);
        if (--all->left == 0) std::exchange(all->done, nullptr)();
      });
    });
  }
}

}  // namespace th
