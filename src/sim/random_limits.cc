#include "sim/random_limits.h"

#include <fmt/chrono.h>

#include "base/log.h"

namespace th::sim {

void shrink_limits(Limits& limits, fake::Random& random) {
  const auto shrink = [&random]<class T>(const char* name, T& limit, double chance,
                                         std::type_identity_t<std::initializer_list<T>> choices) {
    if (!random.chance(chance)) return;
    limit = random.pick(choices);
    log::info("limit {} = {}", name, limit);
  };
#define TH_SHRINK(limit, chance, ...) shrink(#limit, limits.limit, chance, {__VA_ARGS__})

  TH_SHRINK(log_segment_bytes, 0.8, 2_KiB, 8_KiB, 16_KiB);
  TH_SHRINK(log_keep_bytes, 0.8, 32_KiB, 64_KiB, 128_KiB);
  TH_SHRINK(cached_entry_bytes, 0.3, 0, 4_KiB);
  TH_SHRINK(unapplied_bytes, 0.2, 16_KiB, 64_KiB);
  TH_SHRINK(light_append_bytes, 0.4, 128, 1_KiB);
  TH_SHRINK(transfer_chunk_bytes, 0.5, 300, 4_KiB);
  TH_SHRINK(disk_reserve_bytes, 0.5, 0, 16_KiB);
  TH_SHRINK(fence_spacing, 0.2, 0ms, 20ms);
  if (random.chance(0.2)) limits.spare_follower_wait = random.one_of<Duration>({0ms, 1ms, 100ms});
  TH_SHRINK(follower_apply_interval, 0.2, 0ms, 3s);
  TH_SHRINK(suspect_after, 0.15, 120ms, 600ms);

  TH_SHRINK(row_cache_bytes, 0.4, 1, 16_KiB);
  TH_SHRINK(new_rows_bytes, 0.3, 8_KiB, 32_KiB);
  TH_SHRINK(memory_table_rows, 0.6, 2, 16);
  TH_SHRINK(block_rows, 0.6, 8, 64);
  TH_SHRINK(scrub_interval, 0.4, 5s, 20s);
  TH_SHRINK(write_id_tick, 0.3, 3s);

  TH_SHRINK(result_retention, 0.25, 20s, 40s);
  TH_SHRINK(result_cache_bytes, 0.3, 1);
  TH_SHRINK(result_dump_file_bytes, 0.5, 500);

  TH_SHRINK(absent_after, 0.4, 2s, 3s);
  TH_SHRINK(replace_absent_after, 0.3, 3s, 5s);
  TH_SHRINK(steady_after, 0.5, 500ms, 1s);
  TH_SHRINK(load_window, 0.7, 500ms, 1s);
  TH_SHRINK(balance_above_percent, 0.5, 0);
  TH_SHRINK(balance_from_rows, 0.7, 1);
  TH_SHRINK(moves_per_node, 0.3, 2, 16);
  TH_SHRINK(proposal_window_bytes, 0.2, 256);
  TH_SHRINK(write_deadline, 0.5, 1s, 3s);

  TH_SHRINK(default_budget.call_bytes, 0.6, 8_KiB, 12_KiB);
  TH_SHRINK(running_calls, 0.1, 2);
  TH_SHRINK(wave_gap, 0.3, 6ms);
  TH_SHRINK(relay_from_hosts, 0.5, 3);
  TH_SHRINK(doubt_host_after, 0.2, 20ms);
  TH_SHRINK(give_up_host_after, 0.2, 120ms);
  TH_SHRINK(scan_slice, 0.3, 0ms);
  TH_SHRINK(recent_rows_from_partitions, 0.3, 1, 2);
  limits.compare_reuse_one_in = 1;
  TH_SHRINK(queued_orders, 0.1, 2);
#undef TH_SHRINK
}

void draw_stored_sums(Limits& limits, fake::Random random) {
  if (!random.chance(0.5)) return;
  limits.memory_table_rows = random.one_of<std::uint32_t>({2, 2, 16});
  limits.block_rows = random.one_of<std::uint32_t>({8, 8, 64});
  log::info("limit memory_table_rows = {} and block_rows = {}", limits.memory_table_rows, limits.block_rows);
}

}  // namespace th::sim
