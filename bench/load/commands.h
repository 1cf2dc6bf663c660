// The subcommands. Each prints its results and returns them as JSON, with "void": true after a wrong answer.
#pragma once

#include "caller.h"
#include "check.h"
#include "loader.h"

namespace tallybench {

// What a cluster holds. It is kept in a file from one command to the next.
struct State {
  LedgerShape ledger;
  int64_t rows = 0;       // all rows below are stored
  int64_t rows_sent = 0;  // none from here on is; those between are in doubt
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(State, ledger, rows, rows_sent)
};

struct RunOptions;

struct Setup {
  Target target;
  std::filesystem::path cluster_file;  // empty unless the cluster is local
  std::filesystem::path state_file;
  State state;

  void save() const;
  // Writes the rows in doubt again, so that the cluster's content is known.
  void settle();
  // Notes at which rows the run's takeover and backfill come, if it has them.
  void plan_events(const RunOptions& options);
  // Notes the rows that may be written in the next `length_s`. If the driver is killed, the next command finds them in
  // doubt.
  Writer::Options reserve_writes(const RunOptions& options, double length_s);
  // Notes how far they came.
  void record_writes(const Progress& progress);
};

struct RunOptions {
  TrafficShape traffic;
  CallPolicy policy;
  CheckOptions check;
  std::string types{kRecentMix};
  Schedule schedule;
  double rankings_rate = 0;  // calls a second of kRankingsMix, beside the schedule
  std::string greedy_token;  // of a principal who asks class N meanwhile, as fast as it can
  double warmup_s = 1;
  double start_unix_s = 0;  // Of the timed part, which begins at once if that has passed.
  size_t threads = 2;
  // Unless they are set, a part of a ledger gets its part of 20,000 rows a second in bodies of 100.
  std::optional<double> write_rate;
  std::optional<int64_t> write_body_rows;
  bool replaces = true;                 // in the history mix
  std::optional<double> backfill_rate;  // rows a second; unless it is set, the reports have 3,000 for each host
  bool checked = true;
  bool ends_on_signal = false;
  std::filesystem::path answers_file;  // If it is set, the answers go there in place of being checked.
  int min_exact = 100;                 // a class; calls after the timed part make up what it lacked

  bool is_history() const { return kHistoryClasses.contains(types.front()); }
  double rows_a_second(const LedgerShape& shape) const {
    return write_rate.value_or(20'000 / static_cast<double>(shape.slice));
  }
  double backfilled_a_second(const LedgerShape& shape) const {
    return backfill_rate.value_or(traffic.reports ? 3000 * 300 / static_cast<double>(shape.slice) : 0);
  }
  int64_t rows_a_body(const LedgerShape& shape) const {
    return write_body_rows.value_or(std::max<int64_t>(1, 100 / shape.slice));
  }
};

struct GoodputOptions {
  double start_rate = 500;
  double step = 2;  // between probes, until one has passed and one has failed
  double probe_s = 5;
  bool check_probes = true;
  double hold_s = 60;
  double precision = 0.05;
};

// One checked run. It prints no results.
Json measure(Setup& setup, const RunOptions& options);
Json find_goodput(Setup& setup, RunOptions run, const GoodputOptions& options);
// The hosts' processor time for one call, by route and window. Each point gets `point_s` to warm up and as much again.
Json measure_curve(Setup& setup, const RunOptions& options, double point_s);
// The hosts' processor time for a new row and for the replace of a row of any age, in bodies of 1 and of 100.
Json measure_write_costs(Setup& setup, int64_t bodies, size_t parallel);
// The first calls with filters that pass half of the rows, over 30 days and over a year.
Json measure_new_filters(Setup& setup, const RunOptions& options, int calls);
Json measure_idle(Setup& setup, const RunOptions& options, int calls);
Json export_ledger(const State& state, const RunOptions& options, const std::filesystem::path& folder, size_t calls,
                   size_t answers);

}  // namespace tallybench
