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

struct Setup {
  Target target;
  std::filesystem::path cluster_file;  // empty unless the cluster is local
  std::filesystem::path state_file;
  State state;

  void save() const;
  // Writes the rows in doubt again, so that the cluster's content is known.
  void settle();
};

struct RunOptions {
  TrafficShape traffic;
  CallPolicy policy;
  CheckOptions check;
  std::string types{kMix};
  Schedule schedule;
  double warmup_s = 1;
  size_t threads = 2;
  double write_rate = 20'000;
  int64_t write_body_rows = 100;
  bool checked = true;
  int min_exact = 100;  // a class; calls after the timed part make up what it lacked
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
Json measure_idle(Setup& setup, const RunOptions& options, int calls);
Json export_ledger(const State& state, const RunOptions& options, const std::filesystem::path& folder, size_t calls,
                   size_t answers);

}  // namespace tallybench
