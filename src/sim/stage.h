#pragma once

#include "sim/callers.h"
#include "sim/writers.h"

namespace th::sim {

// The builds of the audit service (guest/audit.cpp), which differ in the layout of their partials.
struct Guest {
  Bytes wasm;
  Bytes native;
  std::shared_ptr<const Program> loaded;  // Held, so that all nodes and runs share it.
};

// Reads them from the folder "sim" beside the program. Ends the process if they are missing.
const std::vector<Guest>& guests();

// A cluster with clients and checkers: what random runs and scripted cases both start from.
struct Stage {
  static constexpr std::int64_t kAccounts = 32;  // Numbered from 0.

  Stage(std::uint64_t seed, Shape shape);

  // Forms the cluster, creates the table, deploys the first guest and gives each account a row, so that a missing
  // partition always shows. A failure is a violation.
  bool set_up();
  // Repeats the request until it gets a 2xx. Anything but a retryable error, or too many of those, is a violation.
  bool insist(const HttpRequest& request);
  // Deploys the guest as an artifact that no earlier deploy had, and tells the checker.
  void redeploy(const Guest& guest, NodeId via, Fn<void(const Reply&)> done);
  bool finish_writes(Duration patience = 30s);

  Counts counts;
  Testbed bed;
  Ledger ledger{bed.verdict()};
  Writers writers{bed, ledger, counts};
  Deploys deploys{bed.verdict()};
  Callers callers{bed, ledger, deploys, counts};
};

}  // namespace th::sim
