#pragma once

#include <optional>
#include <string>

#include "base/level.h"
#include "results/result_store.h"
#include "shard/run/protocol.h"

namespace th {

struct CallRequest {
  std::string service;
  PrincipalId principal;
  abi::Request request;  // The coordinator sets accepted_us.
  std::optional<std::string> idempotency_key;
  std::int64_t deadline_us = 0;  // From now.
  // Stores who answered for each partition, and how long it ran. Off because that adds an entry for each partition to
  // the stored result, at a cost that was not measured. Ask for it to audit a call or to find a slow partition.
  // journal/publication.md is about the storing of results.
  bool wants_receipt = false;
};

// How the first asking of a call's hosts went. It is the start of CallTiming::scan_us.
struct FanOutTiming {
  std::uint32_t wave_us = 0;  // Until its wave left.
  std::uint32_t gap_us = 0;   // The part of that which only keeps waves apart.
  // From then until half of the hosts had answered, nine in ten, and all.
  std::uint32_t half_us = 0;
  std::uint32_t most_us = 0;
  std::uint32_t all_us = 0;
  std::uint32_t mean_work_us = 0;
  std::uint32_t last_work_us = 0;
  HostWaits last_waits;

  bool operator==(const FanOutTiming&) const = default;
};

// Where a call's time went on its coordinator.
struct CallTiming {
  std::uint32_t handle_us = 0;
  std::uint32_t scan_us = 0;
  std::uint32_t merge_us = 0;  // Top-K rounds included.
  std::uint32_t reduce_us = 0;
  std::uint32_t publish_us = 0;
  std::uint32_t work_us = 0;  // The part of those five that it would have taken without other calls, and no waits.
  bool asked_all = false;     // It has been through the queue of every host.
  NodeId last_host;           // The one whose reply was waited for longest.
  PartitionId slowest_partition;
  std::uint32_t slowest_partition_us = 0;
  std::uint64_t rows = 0;
  std::uint64_t network_bytes = 0;
  Since<3, std::uint32_t> cpu_us;    // Of its handler and reducers, and of the busiest host in each plan.
  Since<3, std::uint32_t> queue_us;  // The longest Report::queue_us.
  Since<3, FanOutTiming> fan_out;
};

struct CallOutcome {
  CallId id;                    // The result's, or the refused attempt's.
  Result<StoredResult> result;  // Without its receipt.
  bool replayed = false;
  CallTiming timing;
  std::string route;                // "METHOD /pattern" of the manifest, if one matched.
  Since<3, std::int64_t> as_of_us;  // Of a standby, whose answers are not stored: it had all writes up to this time.
  Since<4, bool> is_held;           // The pieces of its body are not stored. Its coordinator holds them: see ReadHeld.
};

}  // namespace th
