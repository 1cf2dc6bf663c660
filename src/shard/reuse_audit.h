#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "cluster/report.h"
#include "shard/order_run.h"
#include "shard/whole_audit.h"

namespace prometheus {
class Counter;
}

namespace th {

// Lets a stage that sets `combine` or `additive` take shortcuts only while they give what a plain run gives: a fresh
// instance for each partition, over all its rows. It stands in front of whatever runs orders, and knows nothing of the
// caches behind that. Loop thread only.
//
//   on trial   Orders run plainly. Beside them, check_stage() tries the function on samples of their rows, until it has
//              held up on Limits::trial_rows of them. A large order waits for that, which is quicker than its plain
//              run.
//   trusted    Orders take shortcuts. Now and then one is held back for the same check, and if it reused anything, to
//              compare its partial with a plain run of the same versions. Of a large order, a part of the window is
//              run both ways instead. An additive order that WholeAudit does not vouch for still runs plainly.
//   plain      After any difference, for as long as this host has the service loaded. The order that showed it runs
//              again plainly. Demotions tells the other hosts.
class ReuseAudit {
 public:
  using Setup = OrderRun::Setup;
  using Outcome = OrderRun::Outcome;
  // Must heed Setup::plain, set Outcome::reused and Outcome::newer, and call `done` on the loop, later.
  using Runner = std::function<void(Setup setup, Fn<void(Outcome)> done)>;

  ReuseAudit(Env& env, Scheduler& scheduler, Runner runner);

  // Calls `done` on the loop, later.
  void run(Setup setup, Fn<void(Outcome)> done);
  // Checks the rows of an additive stage's order that is yet to come. Calls `done`, perhaps at once. Without `done`, it
  // leaves the cores to calls, and may leave the check for another time.
  void prove_ahead(Setup setup, Task done);
  std::vector<DemotedStage> demoted() const;
  bool has_demoted(const Digest& native, std::uint32_t stage) const {
    const auto found = records_.find({native, stage});
    return found != records_.end() && found->second->trust == Trust::plain;
  }
  void on_demotion(Task listener) { on_demotion_ = std::move(listener); }

 private:
  enum class Trust : std::uint8_t { on_trial, trusted, plain };

  struct Record {
    std::weak_ptr<const Program> program;
    Trust trust = Trust::on_trial;
    std::string slip;
    Duration credit{};  // What audits may still take. The stage's orders earn it.
    bool auditing = false;
    std::deque<std::pair<Setup, Fn<void(Outcome)>>> held;  // Large orders that wait for the trial.
    std::uint64_t trial_rows = 0;
    std::set<std::uint64_t> trial_samples;  // The fingerprints of those rows.
    std::set<std::uint64_t> audited_args;   // The checksums of recent arguments whose reuse was audited.
    std::shared_ptr<WholeAudit> whole;
  };

  // An order whose partial is to be compared with a plain run.
  struct Reused {
    Setup setup;
    Disclosure disclosure;
  };

  std::shared_ptr<Record> record_of(const Setup& setup);
  void try_held(const std::shared_ptr<Record>& record);
  void run_and_earn(const std::shared_ptr<Record>& record, Setup setup, Fn<void(Outcome)> done);
  void run_additive(const std::shared_ptr<WholeAudit>& whole, Setup setup, Fn<void(Outcome)> done);
  void run_unproved(std::shared_ptr<WholeAudit> whole, WholeAudit::Wish wish, Fn<void(Outcome)> done);
  void await_proof(std::shared_ptr<WholeAudit> whole, Setup setup, Outcome capped, Fn<void(Outcome)> done);
  bool is_due(const Record& record, const Setup& setup, bool reused) const;
  void audit(const std::shared_ptr<Record>& record, Setup setup, Outcome outcome, Fn<void(Outcome)> done);
  void examine(std::shared_ptr<Record> record, Setup setup, std::optional<Reused> reused, Duration longest, Task done);
  void learn(Record& record, const StageFinding& finding);

  Env& env_;
  Scheduler& scheduler_;
  Runner runner_;
  Task on_demotion_;
  std::map<std::pair<Digest, std::uint32_t>, std::shared_ptr<Record>> records_;  // By artifact and stage.
  prometheus::Counter& audits_;
  prometheus::Counter& audit_s_;
  prometheus::Counter& differences_;
};

}  // namespace th
