#pragma once

#include "base/types.h"
#include "tallyhost/abi/messages.h"

namespace th {

// Every bound and period of a node. No promise depends on these values, so the simulator varies them.
struct Limits {
  // ---- Network and HTTP
  std::uint64_t message_bytes = 96_MiB;
  std::uint64_t body_bytes = 64_MiB;

  // ---- Log
  std::uint64_t log_segment_bytes = 16_MiB;

  // ---- Replication
  Duration heartbeat_interval = 50ms;
  Duration suspect_after = 250ms;

  // ---- Rows
  std::uint64_t row_cache_bytes = 1_GiB;

  // ---- Results
  Duration result_retention = 24h;
  Duration tombstone_retention = 30 * 24h;

  // ---- Cluster
  Duration replace_absent_after = 5min;

  // ---- Writes
  Duration write_deadline = 30s;

  // ---- User code
  abi::Budget default_budget{.rows = 100'000'000,
                             .cpu_ms = 500,
                             .memory_bytes = 256_MiB,
                             .keys = 2'000'000,
                             .partial_bytes = 64_MiB,
                             .call_bytes = 16_MiB};
  abi::Budget budget_ceiling{.rows = 1'000'000'000,
                             .cpu_ms = 10'000,
                             .memory_bytes = 1_GiB,
                             .keys = 16'000'000,
                             .partial_bytes = 256_MiB,
                             .call_bytes = 64_MiB};

  // ---- Calls
  Duration default_deadline = 800ms;
  Duration longest_deadline = 60s;
  std::uint64_t call_body_bytes = 1_MiB;
};

}  // namespace th
