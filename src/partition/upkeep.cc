#include "partition/upkeep.h"

#include "base/background.h"
#include "base/check.h"
#include "base/limits.h"

namespace th {
namespace {

// A round ends after about this much, so that checkpoints get their turn on the pool.
constexpr std::uint64_t kRoundRows = 500'000;
// Above this rate of writes, tidy merges would cost more than they save.
constexpr double kPouringBytesPerS = 2_MiB;
constexpr Duration kRatePeriod = 500ms;
constexpr Duration kTrimPeriod = 3s;

}  // namespace

Upkeep::Upkeep(Env& env)
    : env_(env),
      cache_(std::make_shared<rows::BlockCache>(env.limits.row_cache_bytes, env.metrics)),
      run_id_(env.loop.random()),
      merged_rows_(env.metrics.counter("compacted_rows_total", "Rows rewritten by compaction.")),
      unsaved_bytes_(env.metrics.gauge("unsaved_row_bytes", "Memory held by rows that are in no block file yet.")),
      write_id_bytes_(env.metrics.gauge("write_id_bytes", "Blocks that hold the ids and outcomes of recent writes.")),
      measured_at_(env.loop.now()) {}

std::string Upkeep::unique_name() { return fmt::format("{:016x}-{}", run_id_, ++names_); }

void Upkeep::add(std::weak_ptr<Partition> partition) {
  const std::lock_guard lock(mutex_);
  partitions_.push_back(std::move(partition));
}

std::vector<std::weak_ptr<Partition>> Upkeep::partitions() {
  const std::lock_guard lock(mutex_);
  std::erase_if(partitions_, [](const auto& partition) { return partition.expired(); });
  return partitions_;
}

void Upkeep::wake() {
  if (round_due_.exchange(true)) return;
  on_storage_after(env_, env_.limits.compaction_interval, weak_from_this(), &Upkeep::run_round);
}

// Returns whether a later round should try again.
bool Upkeep::trim_cache() {
  const Instant now = env_.loop.now();
  if (now < next_trim_) return true;
  next_trim_ = now + kTrimPeriod;
  return cache_->evict_unscanned();
}

rows::Effort Upkeep::choose_effort() {
  const Instant now = env_.loop.now();
  const std::chrono::duration<double> period = std::max(now - measured_at_, kRatePeriod);
  const bool pouring = static_cast<double>(written_bytes_) > kPouringBytesPerS * period.count();
  pouring_ = pouring_ || pouring;
  if (now - measured_at_ >= kRatePeriod) {
    pouring_ = pouring;
    written_bytes_ = 0;
    measured_at_ = now;
  }
  return pouring_ ? rows::Effort::thrifty : rows::Effort::tidy;
}

void Upkeep::count_unsaved(std::uint64_t before_bytes, std::uint64_t now_bytes) {
  if ((unsaved_sum_bytes_ += now_bytes - before_bytes) > env_.limits.new_rows_bytes && now_bytes > before_bytes) wake();
}

bool Upkeep::has_spare_memory() const { return unsaved_sum_bytes_ / 2 <= env_.limits.new_rows_bytes; }

bool Upkeep::claim_room(std::uint64_t size_bytes, bool held) {
  const std::uint64_t wanted_bytes = (merging_bytes_ += size_bytes) + unsaved_sum_bytes_;
  const std::uint64_t kept_bytes = held ? env_.limits.disk_reserve_bytes : 0;
  // The other half is for the log and the results.
  if (size_bytes == 0 || 2 * wanted_bytes + kept_bytes <= env_.disk.free_bytes().value_or(UINT64_MAX)) return true;
  release_room(size_bytes);
  return false;
}

void Upkeep::hold_to_budget(std::span<const std::weak_ptr<Partition>> partitions) {
  std::vector<std::pair<std::uint64_t, std::size_t>> holders;
  std::uint64_t total = 0;
  for (std::size_t at = 0; at < partitions.size(); ++at) {
    if (const auto partition = partitions[at].lock())
      total += holders.emplace_back(partition->unsaved_bytes(), at).first;
  }
  unsaved_bytes_.Set(static_cast<double>(total));
  const std::uint64_t budget = env_.limits.new_rows_bytes;
  if (total <= budget) return;
  TH_PROBE("partition_over_memory_budget");
  std::ranges::sort(holders, std::greater());
  std::uint64_t left = total;
  for (auto holder = holders.begin(); left > budget - budget / 8; left -= holder++->first) {
    if (const auto partition = partitions[holder->second].lock()) partition->request_checkpoint();
  }
}

void Upkeep::count_write_ids(std::span<const std::weak_ptr<Partition>> partitions) {
  std::uint64_t total = 0;
  for (const auto& weak : partitions) {
    if (const auto partition = weak.lock()) total += partition->version()->write_id_bytes();
  }
  write_id_bytes_.Set(static_cast<double>(total));
}

// Returns the rows merged. Thrifty merges pass the budget, since writes that pour in would leave ever more blocks.
std::uint64_t Upkeep::merge_round(std::span<const std::weak_ptr<Partition>> partitions, rows::Effort effort) {
  std::uint64_t merged = 0;
  for (std::size_t finished = 0; finished < partitions.size() && merged < kRoundRows; ++next_partition_) {
    const auto partition = partitions[next_partition_ % partitions.size()].lock();
    std::uint32_t rows = 0;
    if (partition && partition->untidy()) {
      std::optional<BackgroundWork> background;
      if (effort == rows::Effort::tidy) background.emplace();
      if (background && !BackgroundWork::may_start()) break;
      rows = partition->compact(effort);
    }
    merged += rows;
    finished = rows > 0 ? 0 : finished + 1;
  }
  return merged;
}

void Upkeep::run_round() {
  const bool trim_again = trim_cache();
  const auto all = partitions();
  hold_to_budget(all);
  // Merging brings saved rows back into memory, so it waits when checkpoints fall far behind or fail.
  const bool has_room = has_spare_memory();
  count_write_ids(all);
  const rows::Effort effort = choose_effort();
  const std::uint64_t merged = has_room ? merge_round(all, effort) : 0;
  count_merged(merged);

  if (merged >= kRoundRows && effort == rows::Effort::thrifty) {
    return on_storage_after(env_, Duration(0), weak_from_this(), &Upkeep::run_round);
  }
  round_due_ = false;
  const auto untidy = [](const std::weak_ptr<Partition>& weak) {
    const auto partition = weak.lock();
    return partition && partition->untidy();
  };
  if (merged > 0 || trim_again || std::ranges::any_of(partitions(), untidy)) wake();
}

}  // namespace th
