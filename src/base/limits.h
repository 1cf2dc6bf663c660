#pragma once

#include <algorithm>

#include "base/types.h"
#include "tallyhost/abi/messages.h"

namespace th {

// Declares a limit for which zero has a meaning. An operator cannot set any other to zero, which would stop a queue or
// make a timer spin.
template <class T>
class OrZero {
 public:
  constexpr OrZero(T value) : value_(value) {}     // NOLINT(*-explicit-constructor)
  constexpr operator T() const { return value_; }  // NOLINT(*-explicit-constructor)

 private:
  T value_;
};

// Every bound and period of a node. No promise depends on these values, so the simulator varies them.
// Sizes in memory are those of a node with 4 GiB; see limits_for_memory.
struct Limits {
  // ---- Network and HTTP
  std::uint64_t message_bytes = 96_MiB;
  std::uint64_t peer_queue_bytes = 128_MiB;  // Unsent, for one peer and lane. More is dropped.
  Duration peer_write_spacing = 3ms;         // On average, between repeated writes of one lane and core,
  Duration longest_write_wait = 8ms;         // though no message waits longer than this.
  Duration peer_connect_timeout = 400ms;     // Then a new attempt starts, instead of TCP's slower retries.
  Duration peer_handshake_timeout = 4s;
  Duration peer_silence = 1500ms;  // A connection whose bytes stay unacknowledged for this long is replaced.
  std::uint64_t body_bytes = 64_MiB;
  std::uint64_t bodies_in_flight_bytes = 512_MiB;
  std::uint64_t header_bytes = 32_KiB;
  std::uint64_t http_connections = 20'000;
  Duration http_idle_timeout = 5min;
  Duration slow_client_grace = 10s;               // For a header, or for a transfer before its rate counts.
  std::uint64_t slow_client_rate_bytes = 32_KiB;  // The least that a body or response must move a second.

  // ---- Log
  std::uint64_t log_segment_bytes = 16_MiB;

  // ---- Replication
  Duration heartbeat_interval = 50ms;
  Duration suspect_after = 250ms;
  Duration election_stagger = 20ms;
  Duration fence_spacing = 4ms;                // Between two fence rounds of a busy node.
  OrZero<Duration> spare_follower_wait{15ms};  // Then spare followers get an entry too. Zero: at once.
  Duration follower_apply_interval = 400ms;
  // The archive takes a new base once its logs since the last outweigh both that base and this.
  std::uint64_t archive_log_bytes = 1_GiB;
  std::uint64_t log_keep_bytes = 512_MiB;  // A group is checkpointed once it holds back half to all of this.
  std::uint64_t cached_entry_bytes = 128_MiB;
  std::uint64_t unapplied_bytes = 256_MiB;    // Of a node's proposals. One group may hold a quarter.
  std::uint64_t light_append_bytes = 64_KiB;  // More goes on Lane::bulk.
  std::uint64_t transfer_chunk_bytes = 1_MiB;
  std::uint64_t snapshot_bytes_per_second = 64_MiB;
  std::uint64_t disk_reserve_bytes = 256_MiB;  // With less free, writes to partitions are refused.

  // ---- Rows
  std::uint64_t row_cache_bytes = 384_MiB;  // Decoded columns and indexes.
  std::uint64_t new_rows_bytes = 192_MiB;   // Rows in no file yet. Above this, the largest holders checkpoint.
  std::uint32_t memory_table_rows = 2048;
  std::uint32_t block_rows = 131072;
  std::uint64_t grouped_rows = 16'000'000;  // Of one partition in one grouped scan.
  Duration compaction_interval = 100ms;
  Duration scrub_interval = 1h;  // Between the starts of passes that check every block and purge deleted rows.
  std::uint64_t scrub_bytes_per_s = 4_MiB;
  Duration write_id_tick = 20s;  // How often remembered write ids age.
  Duration deleted_version_retention =
      30 * 24h;  // Four times the week for which a Kafka topic keeps events by default.

  // ---- Results
  Duration result_retention = 24h;
  Duration tombstone_retention = 30 * 24h;
  std::uint64_t result_cache_bytes = 256_MiB;
  std::uint64_t result_dump_file_bytes = 8_MiB;

  // ---- Cluster
  Duration sweep_interval = 1s;  // How often the catalog's leader hears from every node.
  Duration absent_after = 10s;
  Duration replace_absent_after = 5min;
  Duration steady_after = 5s;  // How long a node is well before it takes its leaderships back.
  Duration slow_lag = 50ms;    // A node that lags by this, and far more than the others, stops leading.
  Duration load_window = 4s;   // How often the catalog's leader collects the hosts' loads.
  OrZero<std::uint64_t> balance_above_percent = 40;  // Measured load moves leaders only once a host is this busy.
  std::uint64_t balance_from_rows = 1000;  // In the mean partition: before any calls, this many rows move leaders.
  Duration formation_deadline = 20s;
  Duration catalog_change_deadline = 20s;
  Duration stage_lease = 20s;  // How long a table's replacement stays open without word of the command that fills it.
  Duration token_lease = 45s;  // How long a node honours tokens without word of the catalog's leader.
  Duration expire_rows_interval = 10min;
  std::uint64_t moves_per_node = 4;              // Replicas on their way to one node at a time.
  OrZero<std::uint64_t> coordinators = 0;        // Without gateways; zero is about the square root of the nodes.
  std::uint64_t proposal_window_bytes = 16_MiB;  // Sent to one leader and not yet answered.
  std::uint64_t proposal_queue_bytes = 1_GiB;

  // ---- Writes
  Duration write_deadline = 30s;
  std::uint64_t write_bodies_bytes = 256_MiB;  // Being parsed or stored through one node. More is refused.

  // ---- User code
  std::uint64_t wasm_bytes = 16_MiB;
  std::uint64_t compile_memory_bytes = 4_GiB;
  Duration compile_timeout = 2min;
  Duration warm_timeout = 1500ms;           // How long a deploy waits for one node.
  Duration unlisted_artifact_life = 10min;  // Must exceed the time from a deploy's compile to its activation.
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
  std::uint64_t plan_bytes = 256_KiB;  // A plan's arguments and filters, which go to every host.
  std::uint64_t plan_keys = 100'000;
  std::uint64_t plans_per_call = 8;
  std::uint64_t running_calls = 8192;  // On one coordinator, and again waiting at one door: 400 ms of 20,000 a second.
  // What a running call may spend waiting. Small machines answer more the longer it is, but with 300 ms the rest of the
  // default deadline is too short for a burst to wait in line. It must exceed three round trips between nodes.
  Duration call_wait_target = 250ms;
  // Under load, waves are at least this far apart, times the square root of the hosts that they reach. A relay then
  // spends about a seventh of a turn on its messages, at two for each host of its cell.
  Duration wave_gap = 1250us;
  Duration host_message_cost = 80us;  // Of one message, measured on one-core virtual machines.
  // A cluster with this many hosts uses relays. On 300 they took a gateway from 1.28 cores to 0.71, and p50 from 74 ms
  // to 56. With fewer they are off, as 50 busy hosts answered a quarter less with them. Lower it if the coordinators'
  // loops fill while the hosts have room: journal/relays.md.
  std::uint64_t relay_from_hosts = 400;
  Duration doubt_host_after = 100ms;  // Of silence: look for other leaders of its partitions.
  Duration give_up_host_after = 400ms;
  Duration fence_patience = 200ms;
  Duration scan_slice = 60ms;  // After this a worker turns to other calls, between partitions.
  std::uint64_t queued_orders = 16384;
  std::uint64_t kept_tally_bytes = 1_GiB;
  OrZero<std::uint64_t> forecast_bytes = 2_MiB;  // Of recent top-K leaders on a coordinator. Zero: no forecasts.
  // Of running tallies and copies of recent rows. Zero turns all reuse off, that of stored sums too.
  OrZero<std::uint64_t> partial_cache_bytes = 1280_MiB;
  Duration sums_patience = 45s;  // How long a deploy or a change of leader waits for stored sums to be made ahead.
  // One in this many orders that sums or a running tally answered is run again plainly, and a difference is logged and
  // counted. Off, since each costs a scan of its window. Tests turn it on; so may whoever suspects the sums. See
  // journal/adding-up.md.
  OrZero<std::uint32_t> compare_reuse_one_in = 0;
  // An order over so many partitions or more takes a short window from one copy of their recent rows.
  std::uint32_t recent_rows_from_partitions = 16;
};

}  // namespace th
