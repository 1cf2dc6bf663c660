#include "shard/reuse_audit.h"

#include <algorithm>

#include "base/check.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/metrics.h"
#include "partial/difference.h"
#include "partial/settle.h"
#include "sandbox/guest_log.h"
#include "shard/audit_window.h"
#include "shard/plain_run.h"

namespace th {
namespace {

// Audits take one part in this many of a stage's time, which is less than the benchmark's noise.
constexpr std::int64_t kAuditedOneIn = 100;
// A trial may take more, since it ends the plain runs, which cost several times what the shortcuts do.
constexpr std::int64_t kTriedOneIn = 10;
// What a new stage may spend before it has earned anything, the most that it can save up, and the most that it can owe.
// It pays for some tens of audits.
constexpr Duration kAdvance = 100ms;
// So that audits also come at a bounded rate where the clock is too coarse to see the work.
constexpr Duration kLeastOrderCost = 100us;
constexpr Duration kLeastAuditCost = 1ms;
// An order waits for its audit, so that gives up soon. Only large orders wait for a trial, which a slow function must
// also pass.
constexpr Duration kLongestAudit = 50ms;
constexpr Duration kLongestTrial = 2s;
// A sample has one chunk of each of its partitions. The function sees each row about five times, in about five
// instances for each partition, so either bound comes to a millisecond or two for a usual function.
constexpr std::uint64_t kSampleRows = 8192;
constexpr std::size_t kSamplePartitions = 32;
constexpr std::size_t kRememberedArgs = 1024;

const abi::Stage& stage_of(const OrderRun::Setup& setup) { return setup.program->manifest().stages[setup.job.stage]; }

// Names the member of the partial that differs, if one does.
Result<std::optional<std::string>> compare_with_plain(const OrderRun::Setup& setup, const Disclosure& reused,
                                                      absl::FunctionRef<Duration()> time_left) {
  std::vector<Bytes> plain;
  for (const Feed::Shard& shard : setup.shards) {
    plain.push_back(TH_TRY(run_plainly(*setup.program, setup.job, setup.order.targets, shard, time_left())).partial);
  }
  const Bytes settled = TH_TRY(settle({&reused, 1}, setup.job.budget, setup.job.forecast)).partial;
  return find_difference(plain, {&settled, 1}, Compared::winners);
}

Result<StageFinding> check_sample(const OrderRun::Setup& setup, absl::FunctionRef<Duration()> time_left) {
  // Under a filter that few rows pass, a sample would otherwise take as long as the whole scan.
  const auto enough = [&, until = time_left() * 3 / 4](const RowSample& sample) {
    return sample.rows() >= kSampleRows || sample.partitions() >= kSamplePartitions || time_left() < until;
  };
  return check_stage(TH_TRY(RowSample::take(*setup.program, setup.job, setup.order.targets, setup.shards, 1, enough)),
                     time_left);
}

}  // namespace

ReuseAudit::ReuseAudit(Env& env, Scheduler& scheduler, Runner runner)
    : env_(env),
      scheduler_(scheduler),
      runner_(std::move(runner)),
      audits_(env.metrics.counter("reuse_audits_total", "Comparisons of a stage's shortcuts with a plain run")),
      audit_s_(env.metrics.counter("reuse_audit_seconds_total", "Workers' time in those comparisons")),
      differences_(env.metrics.counter("reuse_differences_total", "Stages that failed one, and now run plainly")) {}

std::shared_ptr<ReuseAudit::Record> ReuseAudit::record_of(const Setup& setup) {
  const std::pair name(setup.job.native, setup.job.stage);
  if (const auto found = records_.find(name); found != records_.end() && !found->second->program.expired()) {
    return found->second;
  }
  std::erase_if(records_, [](const auto& each) { return each.second->program.expired(); });
  const auto record = std::make_shared<Record>(Record{.program = setup.program, .credit = kAdvance});
  record->whole = std::make_shared<WholeAudit>(
      env_, scheduler_, [this, weak = std::weak_ptr(record)](const StageFinding& finding, Duration took) {
        audit_s_.Increment(std::chrono::duration<double>(took).count());
        if (const auto still = weak.lock()) learn(*still, finding);
      });
  return records_[name] = record;
}

void ReuseAudit::run(Setup setup, Fn<void(Outcome)> done) {
  setup.plain = setup.job.plain;
  if (setup.plain || (!stage_of(setup).combine && !stage_of(setup).additive))
    return runner_(std::move(setup), std::move(done));
  const std::shared_ptr<Record> record = record_of(setup);
  const bool may_reuse = stage_of(setup).additive && !setup.order.targets.keys;
  if (record->trust == Trust::on_trial && may_reuse &&
      rows_in_window(setup.job.inputs[0], setup.shards) > env_.limits.audited_rows) {
    record->held.emplace_back(std::move(setup), std::move(done));
    return try_held(record);
  }
  if (record->trust == Trust::plain || !is_due(*record, setup, may_reuse)) {
    return run_and_earn(record, std::move(setup), std::move(done));
  }
  Setup copy = setup;
  if (record->trust == Trust::on_trial) {
    run_and_earn(record, std::move(setup), std::move(done));
    return examine(record, std::move(copy), std::nullopt, kLongestTrial, [] {});
  }
  run_and_earn(record, std::move(setup),
               [this, record, copy = std::move(copy), done = std::move(done)](Outcome outcome) mutable {
                 const bool has_time = copy.deadline - env_.loop.now() > 4 * kLongestAudit;
                 const bool can_tell = outcome.disclosure && !outcome.newer && record->trust == Trust::trusted;
                 if (!has_time || !can_tell || !is_due(*record, copy, outcome.reused)) return done(std::move(outcome));
                 audit(record, std::move(copy), std::move(outcome), std::move(done));
               });
}

// Each held order lends its rows to one trial, and then runs as the stage stands.
void ReuseAudit::try_held(const std::shared_ptr<Record>& record) {
  while (!record->held.empty() && !(record->auditing && record->trust == Trust::on_trial)) {
    auto [setup, done] = std::move(record->held.front());
    record->held.pop_front();
    auto go_on = [this, record, setup, done = std::move(done)]() mutable {
      if (record->trust == Trust::on_trial) return run_and_earn(record, std::move(setup), std::move(done));
      run(std::move(setup), std::move(done));
    };
    if (record->trust == Trust::on_trial && is_due(*record, setup, true)) {
      examine(record, std::move(setup), std::nullopt, kLongestTrial, std::move(go_on));
    } else {
      go_on();
    }
  }
}

void ReuseAudit::prove_ahead(Setup setup, Task done) {
  const std::shared_ptr<Record> record = record_of(setup);
  if (record->trust == Trust::plain) return done ? done() : void();
  WholeAudit::Wish wish{.setup = std::move(setup), .dear = !done, .ahead = true};
  if (done) wish.done = [done = std::move(done)](bool /*passed*/) mutable { done(); };
  record->whole->prove(std::move(wish));
}

void ReuseAudit::run_and_earn(const std::shared_ptr<Record>& record, Setup setup, Fn<void(Outcome)> done) {
  const bool plain = setup.plain = record->trust != Trust::trusted;
  const std::string_view name = stage_of(setup).name;
  auto program = setup.program;  // It holds the name.
  auto earn = [this, name, program = std::move(program), record, plain,
               done = std::move(done)](Outcome outcome) mutable {
    const std::int64_t one_in = record->trust == Trust::on_trial ? kTriedOneIn : kAuditedOneIn;
    record->credit = std::min(record->credit + std::max(outcome.worked, kLeastOrderCost) / one_in, kAdvance);
    if (outcome.contradiction && record->trust != Trust::plain) {
      learn(*record, {.slip = fmt::format("{} gives another partial for a window than for its two parts: {} differs",
                                          name, *outcome.contradiction)});
    }
    if (!plain && record->trust == Trust::plain) {
      // With this code, the coordinator asks for the partitions again.
      outcome.disclosure = fail(Code::io, "stage_demoted", "the stage's shortcuts proved wrong while it ran");
    }
    done(std::move(outcome));
  };
  if (!stage_of(setup).additive || record->trust == Trust::plain) return runner_(std::move(setup), std::move(earn));
  run_additive(record->whole, std::move(setup), std::move(earn));
}

void ReuseAudit::run_additive(const std::shared_ptr<WholeAudit>& whole, Setup setup, Fn<void(Outcome)> done) {
  const Proofs::Standing standing = whole->standing_of(setup);
  if (standing == Proofs::Standing::unproved) return run_unproved(whole, {std::move(setup)}, std::move(done));
  if (setup.plain) return runner_(std::move(setup), std::move(done));
  Setup copy = setup;
  runner_(std::move(setup), [this, whole, standing, setup = std::move(copy),
                             done = std::move(done)](Outcome outcome) mutable {
    if (!outcome.disclosure) return done(std::move(outcome));
    if (auto members = whole->untried_in(*outcome.disclosure)) {
      return run_unproved(whole, {.setup = std::move(setup), .members = *std::move(members), .newer = outcome.newer},
                          std::move(done));
    }
    if (standing == Proofs::Standing::ageing) {
      whole->prove({.setup = std::move(setup), .dear = true});
    } else if (outcome.reused) {
      whole->check_one_if_due(setup);
    }
    done(std::move(outcome));
  });
}

// The check starts after the plain run, and so takes no time from the call that caused it.
void ReuseAudit::run_unproved(std::shared_ptr<WholeAudit> whole, WholeAudit::Wish wish, Fn<void(Outcome)> done) {
  TH_PROBE("reuse_audit.unproved_order");
  Setup plain = wish.setup;
  plain.plain = true;
  runner_(std::move(plain), [this, whole = std::move(whole), wish = std::move(wish),
                             done = std::move(done)](Outcome outcome) mutable {
    const bool capped = !outcome.disclosure && outcome.disclosure.error().code == Code::budget;
    const bool trapped = !outcome.disclosure && outcome.disclosure.error().code == Code::failed;
    if (capped && !wish.setup.plain)
      return await_proof(std::move(whole), std::move(wish.setup), std::move(outcome), std::move(done));
    wish.dear = outcome.dear;
    // What only the shortcut added to is no work of the rows, and their check must not vouch for it.
    if (!wish.newer)
      wish.members = (outcome.disclosure ? whole->untried_in(*outcome.disclosure) : std::nullopt).value_or(Members());
    wish.even_if_proved = !outcome.disclosure;
    if (!capped && !trapped) whole->prove(std::move(wish));
    done(std::move(outcome));
  });
}

// A shortcut may stay within a cap that the plain run has passed. Only then does an order wait for its check, as the
// other choice is a final refusal of a call that will soon be answered.
void ReuseAudit::await_proof(std::shared_ptr<WholeAudit> whole, Setup setup, Outcome capped, Fn<void(Outcome)> done) {
  Setup copy = setup;
  runner_(std::move(setup), [this, whole = std::move(whole), setup = std::move(copy), capped = std::move(capped),
                             done = std::move(done)](Outcome outcome) mutable {
    if (!outcome.disclosure) return done(std::move(outcome));
    TH_PROBE("reuse_audit.outcome_waited");
    WholeAudit::Wish wish{.setup = std::move(setup),
                          .dear = capped.dear,
                          .members = whole->untried_in(*outcome.disclosure).value_or(Members()),
                          .newer = outcome.newer};
    wish.done = [this, whole, deadline = wish.setup.deadline, capped = std::move(capped), outcome = std::move(outcome),
                 done = std::move(done)](bool passed) mutable {
      if (passed && !whole->untried_in(*outcome.disclosure)) return done(std::move(outcome));
      // With Code::io, the coordinator asks for the partitions again.
      if (passed || env_.loop.now() >= deadline)
        capped.disclosure = fail(Code::io, "unproved", "node {} is still checking the stage's mark", env_.self);
      done(std::move(capped));
    };
    whole->prove(std::move(wish));
  });
}

// A trial may run up a debt. So may the first reuse with new arguments, since a function may be additive for some
// arguments and not for others.
bool ReuseAudit::is_due(const Record& record, const Setup& setup, bool reused) const {
  if (record.auditing || record.credit <= -kAdvance) return false;
  if (record.credit > Duration{} || record.trust == Trust::on_trial) return true;
  return reused && !record.audited_args.contains(checksum(setup.job.args));
}

void ReuseAudit::audit(const std::shared_ptr<Record>& record, Setup setup, Outcome outcome, Fn<void(Outcome)> done) {
  std::optional<Reused> whole;
  std::optional<Setup> part;
  if (outcome.reused) {
    if (record->audited_args.size() == kRememberedArgs) record->audited_args.clear();
    record->audited_args.insert(checksum(setup.job.args));
    const std::uint64_t most_rows = env_.limits.audited_rows;
    if (rows_in_window(setup.job.inputs[0], setup.shards) <= most_rows) {
      whole.emplace(setup, *outcome.disclosure);
    } else if (!narrow_window(part.emplace(setup).job.inputs[0], setup.shards, most_rows, env_.loop.random())) {
      part.reset();
    }
  }
  Task conclude = [this, record, setup, outcome = std::move(outcome), done = std::move(done)]() mutable {
    if (record->trust == Trust::trusted) return done(std::move(outcome));
    run_and_earn(record, std::move(setup), std::move(done));
  };
  if (!part) return examine(record, std::move(setup), std::move(whole), kLongestAudit, std::move(conclude));

  TH_PROBE("reuse_audit.part_of_window");
  record->auditing = true;
  runner_(*part, [this, record, setup = std::move(setup), part = *part,
                  conclude = std::move(conclude)](Outcome of_part) mutable {
    record->credit -= of_part.worked;
    std::optional<Reused> reused;
    if (of_part.disclosure && !of_part.newer) reused.emplace(std::move(part), *std::move(of_part.disclosure));
    examine(record, std::move(setup), std::move(reused), kLongestAudit, std::move(conclude));
  });
}

// An error, such as the end of its time, proves nothing either way.
void ReuseAudit::examine(std::shared_ptr<Record> record, Setup setup, std::optional<Reused> reused, Duration longest,
                         Task done) {
  record->auditing = true;
  const auto place = record->trust == Trust::trusted ? Scheduler::Place::front : Scheduler::Place::back;
  const FlowId flow = setup.job.flow;
  const std::size_t first = env_.loop.random() % setup.shards.size();
  std::ranges::rotate(setup.shards, setup.shards.begin() + static_cast<std::ptrdiff_t>(first));
  auto work = [this, record = std::move(record), setup = std::move(setup), reused = std::move(reused), longest,
               done = std::move(done)]() mutable {
    const Instant start = env_.loop.now();
    const auto time_left = [&] { return start + longest - env_.loop.now(); };
    StageFinding finding = check_sample(setup, time_left).value_or(StageFinding{});
    if (reused && !finding.slip) {
      if (const auto member = compare_with_plain(reused->setup, reused->disclosure, time_left).value_or(std::nullopt)) {
        finding.slip = fmt::format(
            "{} gives another partial from cached results than from the rows: its member '{}' "
            "differs",
            stage_of(setup).name, *member);
      }
    }
    env_.loop.post([this, record = std::move(record), finding = std::move(finding), took = env_.loop.now() - start,
                    done = std::move(done)]() mutable {
      record->auditing = false;
      record->credit -= std::max(took, kLeastAuditCost);
      audits_.Increment();
      audit_s_.Increment(std::chrono::duration<double>(took).count());
      learn(*record, finding);
      done();
      try_held(record);
    });
  };
  scheduler_.submit(flow, kLeastAuditCost, place, std::move(work));
}

void ReuseAudit::learn(Record& record, const StageFinding& finding) {
  if (record.trust == Trust::plain) return;
  if (finding.slip) {
    record.trust = Trust::plain;
    record.slip = printable_guest_text(*finding.slip);
    TH_PROBE("reuse_audit.difference");
    differences_.Increment();
    if (on_demotion_) on_demotion_();
    return log::warn("a stage now runs without shortcuts: {}{}", record.slip, printable_guest_text(finding.quote));
  }
  if (finding.rows == 0) return;
  record.whole->note_tried(finding.members);
  if (record.trust != Trust::on_trial) return;
  if (record.trial_samples.insert(finding.fingerprint).second) record.trial_rows += finding.rows;
  if (record.trial_rows < env_.limits.trial_rows) return;
  TH_PROBE("reuse_audit.trusted");
  record.trust = Trust::trusted;
  record.trial_samples.clear();
  record.credit = kAdvance;  // The first reuse is audited, however long the trial took.
}

std::vector<DemotedStage> ReuseAudit::demoted() const {
  std::vector<DemotedStage> stages;
  for (const auto& [name, record] : records_) {
    if (record->trust == Trust::plain && !record->program.expired())
      stages.push_back({name.first, record->slip, name.second});
  }
  return stages;
}

}  // namespace th
