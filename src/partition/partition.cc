#include "partition/partition.h"

#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/stored.h"
#include "partition/disk_relief.h"
#include "partition/manifest.h"
#include "partition/scrubber.h"
#include "partition/upkeep.h"
#include "rows/block/cached_block.h"
#include "rows/index/key_shelf.h"
#include "rows/index/table_keys.h"

namespace th {
namespace {

// A merged block of this size is worth a checkpoint, to take it out of memory.
constexpr std::uint64_t kLargeBlockBytes = 1_MiB;
// Apply measures a partition's memory each time that it has allocated this much, and lets one that holds less go on.
constexpr std::uint64_t kMeasureEveryBytes = 64_KiB;
// An undo takes a replica out of service for a moment, which less than this is not worth.
constexpr std::uint64_t kBytesWorthAnUndo = 256_KiB;
constexpr std::uint64_t kSealedTextBytes = 32_KiB;
constexpr std::uint32_t kLocatedRowsForAMergedRow = 8;  // They take the same time to write.
// The memory tables that fill one block. Compaction that keeps up leaves about a dozen.
constexpr std::size_t kMostSmallBlocks = 64;

std::uint32_t most_block_rows(const Limits& limits) { return std::min(limits.block_rows, rows::kMaxBlockRows); }

bool is_far_behind(const rows::Layout& layout, std::uint32_t block_rows) {
  const auto full = [&](const rows::Segment& segment) { return rows::is_full(segment, block_rows); };
  return layout.segments.size() >= kMostSmallBlocks &&
         std::ranges::none_of(layout.segments.rbegin(), layout.segments.rbegin() + kMostSmallBlocks, full);
}

bool worth_a_checkpoint(const rows::Merge& merge) {
  return merge.blocks.size() > 1 || merge.blocks[0]->summary().size_bytes >= kLargeBlockBytes;
}

// A scan searches all of the memory table, so a node that has time to spare seals it long before it is full.
bool worth_sealing(const rows::Table& table, const Limits& limits) {
  return table.version().memory_rows > limits.memory_table_rows / 8 || table.memory_text_bytes() > kSealedTextBytes;
}

// Spares the scans that were reading the sources from having to decode their largest successor.
Result<> warm_successor(const rows::Merge& merge) {
  const auto rows_of = [](const auto& block) { return block->summary().rows; };
  const rows::Block& largest = **std::ranges::max_element(merge.blocks.rbegin(), merge.blocks.rend(), {}, rows_of);
  for (const rows::Segment& source : merge.sources) {
    const auto cached = source.block->cached();
    if (cached && cached->scanned()) TH_TRY(largest.pin()->load_like(*cached));
  }
  return {};
}

// What a merge adds to the next checkpoint: the live rows of the sources that are in files already.
std::uint64_t bytes_to_save_again(const rows::MergePlan& plan) {
  std::uint64_t size_bytes = 0;
  for (const rows::Segment& source : plan.sources) {
    if (!source.block->image()) size_bytes += source.block->summary().size_bytes * source.live_rows() / source.rows;
  }
  return size_bytes;
}

// Gives each locator in the folder to the table that it is of, and removes the others.
void adopt_locators(const rows::BlockHome& home, Contents& contents) {
  FileSystem& disk = home.env.disk;
  for (const std::string& name : disk.list(home.folder).value_or(std::vector<std::string>())) {
    if (!name.ends_with(rows::Locator::kSuffix)) continue;
    const auto file = disk.open(home.folder + "/" + name, FileSystem::Mode::read);
    const auto head = file ? rows::Locator::read_head(**file) : std::unexpected(file.error());
    bool adopted = false;
    contents.for_each_table([&](rows::Table& table) {
      if (head && !adopted && table.locators() != nullptr)
        adopted = table.locators()->adopt(*table.version().layout, name, *file, *head);
    });
    if (!adopted) home.keys->remove_file(home.folder + "/" + name);
  }
}

}  // namespace

Partition::Partition(std::shared_ptr<Upkeep> upkeep, const std::string& folder, std::shared_ptr<Host> host,
                     BeforeMerge before_merge)
    : upkeep_(std::move(upkeep)),
      host_(std::move(host)),
      before_merge_(std::move(before_merge)),
      home_(std::make_shared<const rows::BlockHome>(
          rows::BlockHome{upkeep_->env(), folder, upkeep_->cache(),
                          [host = host_](const Error& cause) { host->report_damage(cause); }, upkeep_->key_shelf()})) {
  replace_contents(*load_contents({}, home_, upkeep_->shapes()));
}

Partition::~Partition() { upkeep_->count_unsaved(counted_bytes_, 0); }

std::shared_ptr<const PartitionVersion> Partition::version() const {
  const std::lock_guard lock(version_mutex_);
  return version_;
}

void Partition::publish() {
  auto next = std::make_shared<PartitionVersion>();
  next->index_ = applied_;
  // Each fill of a standby replaces them.
  if (version_ && step_count::fill_of(version_->restored_steps_) != step_count::fill_of(contents_->restored.steps)) {
    dropped_ = nullptr;
    contents_->tables.touch_all();
  }
  const bool has_same_contents = dropped_ != nullptr;
  if (has_same_contents) next->groups_ = version_->groups_;
  next->renew_groups(*contents_);
  contents_->tables.forget_touched();
  is_measured_ = false;
  // The set only grows, until the contents are replaced.
  if (!dropped_ || dropped_->size() != contents_->dropped.size())
    dropped_ = std::make_shared<const std::set<TableId>>(contents_->dropped);
  next->dropped_ = dropped_;
  next->write_id_bytes_ = contents_->writes.size_bytes();
  next->remembers_writes_ = !contents_->writes.empty() || !contents_->deleted.empty();
  next->restored_steps_ = contents_->restored.steps;
  next->is_held_ = !contents_->holds.empty();
  next->limits_ = &upkeep_->env().limits;
  std::shared_ptr<const PartitionVersion> swapped = std::move(next);
  const std::lock_guard lock(version_mutex_);
  version_.swap(swapped);
}

void Partition::replace_contents(Contents contents) {
  if (contents_) contents_->for_each_table([](rows::Table& table) { table.retire(); });
  contents_ = std::make_unique<Contents>(std::move(contents));
  dropped_ = nullptr;
  contents_->tables.touch_all();
  publish();
}

Result<> Partition::restore(const Checkpoint& checkpoint) {
  Contents contents = TH_TRY(load_contents(checkpoint, home_, upkeep_->shapes()));
  const std::lock_guard lock(mutex_);
  applied_ = checkpoint.index;
  replace_contents(std::move(contents));
  measure_unsaved();
  waits_for_checkpoint_ = false;
  remerged_bytes_ = 0;
  if (merges_wait_) host_->request_checkpoint();
  std::vector<rows::KeyFiles*> tables;
  for (const auto& [id, table] : contents_->tables.all()) {
    if (table.rows.unused()) continue;
    for (const auto& files : table.rows.version().keys->all()) tables.push_back(files.get());
  }
  rows::adopt_key_files(*home_, tables);
  adopt_locators(*home_, *contents_);
  if (!checkpoint.files.empty() && !untidy_.exchange(true)) upkeep_->wake();
  return {};
}

Result<> Partition::discard() { return restore({}); }

Result<std::vector<Bytes>> Partition::apply(std::span<const Command> commands) {
  std::vector<Bytes> outcomes;
  outcomes.reserve(commands.size());
  std::uint64_t written_bytes = 0;
  bool frees_room = false;
  const std::lock_guard lock(mutex_);
  for (const Command& command : commands) {
    Bytes& outcome = outcomes.emplace_back();
    if (!command.bytes.empty()) {
      const auto decoded = TH_TRY(decode_entry<PartitionCommand>(command.bytes));
      const std::size_t holds = contents_->holds.size();
      outcome = TH_TRY(contents_->apply(decoded, command.index));
      contents_->for_each_touched_table([this](rows::Table& table) { catch_up(table); });
      // A new hold keeps blocks in memory until they are saved, and one that has ended frees files.
      frees_room = frees_room || std::holds_alternative<DropTable>(decoded) || contents_->holds.size() != holds;
      frees_room = contents_->deleted.take_bulk() || frees_room;
    }
    applied_ = command.index;
    written_bytes += command.bytes.size();
    if (!holds_too_much()) continue;
    waits_for_checkpoint_ = true;
    host_->request_checkpoint();
    break;
  }
  contents_->for_each_touched_table([&](rows::Table& table) { written_bytes += table.take_updated_bytes(); });
  upkeep_->count_written(written_bytes);
  bool untidy = false;
  contents_->for_each_touched_table([&](rows::Table& table) {
    untidy = (table.locators() != nullptr && table.locators()->take_wish()) || untidy;
    untidy = table.take_changed() || worth_sealing(table, upkeep_->env().limits) || untidy;
  });
  publish();
  if (frees_room) host_->request_checkpoint();
  if (untidy && !untidy_.exchange(true)) upkeep_->wake();
  return outcomes;
}

// The size of an entry says little: a small update stores whole rows, and a small write may start a memory table.
bool Partition::holds_too_much() {
  contents_->for_each_touched_table([this](rows::Table& table) { unmeasured_bytes_ += table.take_allocated_bytes(); });
  if (unmeasured_bytes_ < kMeasureEveryBytes) return false;
  unmeasured_bytes_ = 0;
  return measure_unsaved() >= kMeasureEveryBytes && !upkeep_->has_spare_memory();
}

// Compaction has a low priority and waits for apply(), so it falls behind a heavy load. Every key is then sought in
// ever more small blocks, which leaves it even less time. A failure is left for it to find.
void Partition::catch_up(rows::Table& table) {
  const std::uint32_t block_rows = most_block_rows(upkeep_->env().limits);
  while (is_far_behind(*table.version().layout, block_rows)) {
    auto plan = rows::choose_merge(*table.version().layout, rows::Effort::thrifty, block_rows);
    if (!plan) return;
    const std::uint64_t size_bytes = bytes_to_save_again(*plan);
    if (!claim_room(size_bytes)) return;
    const absl::Cleanup release = [&] { upkeep_->release_room(size_bytes); };
    const auto merge = rows::merge_segments(*std::move(plan), home_);
    if (!merge) return;
    TH_PROBE("partition_apply_merged");
    TH_CHECK(table.install(*merge));
    remerged_bytes_ += size_bytes;
    upkeep_->count_merged(merge->origins.size());
    if (worth_a_checkpoint(*merge)) host_->request_checkpoint();
  }
}

Fn<Result<Checkpoint>()> Partition::freeze(Purpose /*purpose*/) {
  const std::lock_guard lock(mutex_);
  FrozenContents frozen(*contents_, applied_);
  contents_->for_each_table([](rows::Table& table) { table.clear_shed(); });
  publish();
  if (!untidy_.exchange(true)) upkeep_->wake();
  return [this, frozen = std::move(frozen), unique = upkeep_->unique_name(),
          remerged_bytes = remerged_bytes_.load()]() -> Result<Checkpoint> {
    Result<SavedContents> saved = save_contents(frozen, unique);
    const std::lock_guard relock(mutex_);
    if (saved) contents_->holds.moved_to_files(saved->holds);
    measure_unsaved();
    // Also after a failure, or a full disk would keep out the entry that drops a table.
    waits_for_checkpoint_ = false;
    if (!saved) return std::unexpected(after_failed_save(std::move(saved).error()));
    remerged_bytes_ -= remerged_bytes;
    merges_wait_ = false;
    return std::move(saved->checkpoint);
  };
}

// The disk may have filled since a merge. Starting again from the last checkpoint brings back its sources.
Error Partition::after_failed_save(Error cause) {
  if (cause.code != Code::disk_full || remerged_bytes_ < kBytesWorthAnUndo) return cause;
  merges_wait_ = true;
  cause.reason = kUnsavedMerges;
  return cause;
}

bool Partition::claim_room(std::uint64_t size_bytes) {
  return (size_bytes == 0 || !merges_wait_) && upkeep_->claim_room(size_bytes, is_held());
}

std::optional<rows::MergePlan> Partition::choose_merge(rows::Effort effort) {
  const Limits& limits = upkeep_->env().limits;
  const std::lock_guard lock(mutex_);
  std::optional<rows::MergePlan> plan;
  bool sealed = false;
  contents_->for_each_table([&](rows::Table& table) {
    if (plan) return;
    const bool purging = effort == rows::Effort::purge && table.version().memory_dead;
    if (purging || (effort != rows::Effort::thrifty && worth_sealing(table, limits))) {
      table.seal();
      sealed = true;
    }
    plan = rows::choose_merge(*table.version().layout, effort, most_block_rows(limits));
  });
  if (sealed) publish();
  if (!plan && effort != rows::Effort::thrifty) untidy_ = false;
  return plan;
}

std::uint32_t Partition::make_locator(rows::Effort effort) {
  std::unique_lock lock(mutex_);
  std::optional<rows::LocatorPlan> plan;
  contents_->for_each_table([&](rows::Table& table) {
    if (!plan && table.locators() != nullptr) plan = table.locators()->choose(*table.version().layout, effort);
  });
  if (!plan) return 0;
  lock.unlock();
  const auto made = rows::Locator::make(home_, upkeep_->unique_name().append(rows::Locator::kSuffix), *plan->shape,
                                        plan->sources, plan->segments);
  lock.lock();
  bool installed = false;
  contents_->for_each_table([&](rows::Table& table) {
    installed = installed || (table.locators() != nullptr && table.locators()->install(*plan, made));
  });
  lock.unlock();
  if (made && !installed) (*made)->remove_file();
  return plan->rows / kLocatedRowsForAMergedRow + 1;
}

std::uint32_t Partition::compact(rows::Effort effort) {
  if (const std::uint32_t rows = make_locator(effort)) return rows;
  const std::lock_guard merging(merge_mutex_);
  auto plan = choose_merge(effort);
  return plan ? try_merge(*std::move(plan), effort == rows::Effort::thrifty) : 0;
}

// A merge under way could yet make a block with rows that were deleted while it ran.
std::vector<std::weak_ptr<const rows::Block>> Partition::blocks_to_purge() {
  const std::lock_guard merging(merge_mutex_);
  const std::lock_guard lock(mutex_);
  std::vector<std::weak_ptr<const rows::Block>> due;
  bool sealed = false;
  contents_->for_each_table([&](rows::Table& table) {
    if (table.version().memory_dead) {
      table.seal();
      sealed = true;
    }
    for (const rows::Segment& segment : table.version().layout->segments) {
      if (segment.dead) due.emplace_back(segment.block);
    }
  });
  if (sealed) publish();
  if (sealed && !untidy_.exchange(true)) upkeep_->wake();
  return due;
}

std::uint32_t Partition::purge_block(const rows::Block& block) {
  const std::lock_guard merging(merge_mutex_);
  std::optional<rows::MergePlan> plan;
  {
    const std::lock_guard lock(mutex_);
    std::as_const(*contents_).for_each_table([&](const rows::Table& table) {
      const rows::Layout& layout = *table.version().layout;
      for (const rows::Segment& segment : layout.segments) {
        if (segment.block.get() == &block)
          plan = rows::plan_one_block(layout, {&segment, 1}, most_block_rows(upkeep_->env().limits));
      }
    });
  }
  const std::uint32_t rows = plan ? try_merge(*std::move(plan)) : 0;
  if (!untidy_.exchange(true)) upkeep_->wake();
  return rows;
}

std::uint32_t Partition::try_merge(rows::MergePlan plan, bool is_hurried) {
  const Result<std::uint32_t> rows = run_merge(std::move(plan), is_hurried);
  if (rows) return *rows;
  if (rows.error().code == Code::disk_full) return 0;
  log::warn("compaction waits for the next write: {}", rows.error().detail);
  untidy_ = false;
  return 0;
}

Result<std::uint32_t> Partition::run_merge(rows::MergePlan plan, bool is_hurried) {
  const std::uint64_t size_bytes = bytes_to_save_again(plan);
  if (!claim_room(size_bytes))
    return fail(Code::disk_full, "disk_full", "the disk has no room to rewrite a block of {} bytes", size_bytes);
  const absl::Cleanup release = [&] { upkeep_->release_room(size_bytes); };
  const std::shared_ptr<const rows::Shape> shape = plan.shape;
  const auto merge = rows::merge_segments(std::move(plan), home_);
  if (!merge) return std::unexpected(merge.error());
  TH_TRY(warm_successor(*merge));
  if (before_merge_ && !is_hurried) before_merge_(*shape, merge->blocks);
  {
    const std::lock_guard lock(mutex_);
    bool installed = false;
    contents_->for_each_table([&](rows::Table& table) { installed = installed || table.install(*merge); });
    if (installed) publish();
    if (installed) remerged_bytes_ += size_bytes;
    if (size_bytes > 0) measure_unsaved();
  }
  if (worth_a_checkpoint(*merge)) host_->request_checkpoint();
  return static_cast<std::uint32_t>(merge->origins.size());
}

std::uint64_t Partition::unsaved_bytes() const {
  const std::lock_guard lock(mutex_);
  return is_measured_ ? counted_bytes_ : measure_unsaved();
}

std::uint64_t Partition::measure_unsaved() const {
  std::uint64_t total = 0;
  std::as_const(*contents_).for_each_table([&](const rows::Table& table) { total += table.unsaved_bytes(); });
  upkeep_->count_unsaved(std::exchange(counted_bytes_, total), total);
  is_measured_ = true;
  return total;
}

bool Partition::has_stale_files() const {
  const std::lock_guard lock(mutex_);
  bool shed = false;
  std::as_const(*contents_).for_each_table([&](const rows::Table& table) { shed = shed || table.has_shed(); });
  return shed;
}

void Partition::purge_key_files() const {
  const auto current = version();
  for (const auto& [id, table] : current->used_tables())
    std::ranges::for_each(table.keys->all(), &rows::KeyFiles::purge);
}

void Partition::remove_derived_files() {
  const auto current = version();
  for (const auto& [id, table] : current->used_tables())
    std::ranges::for_each(table.keys->all(), &rows::KeyFiles::remove_all);
  const std::lock_guard lock(mutex_);
  contents_->for_each_table([](rows::Table& table) {
    if (table.locators() != nullptr) table.locators()->remove_all();
  });
}

std::vector<std::weak_ptr<const rows::Block>> Partition::blocks() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::weak_ptr<const rows::Block>> all;
  std::as_const(*contents_).for_each_table([&](const rows::Table& table) {
    for (const rows::Segment& segment : table.version().layout->segments) all.emplace_back(segment.block);
  });
  return all;
}

bool Partition::only_holds(const std::string& file_name) const {
  return file_name.ends_with(".block") && std::ranges::none_of(blocks(), [&](const auto& weak) {
           const auto block = weak.lock();
           return block && block->file_name() == file_name;
         });
}

PartitionStore::PartitionStore(Env& env)
    : upkeep_(std::make_shared<Upkeep>(env)),
      scrubber_(std::make_shared<Scrubber>(upkeep_)),
      relief_(std::make_shared<DiskRelief>(upkeep_)) {
  scrubber_->start();
  relief_->start();
}

std::shared_ptr<Partition> PartitionStore::make(const std::string& folder, std::shared_ptr<StateMachine::Host> host,
                                                Partition::BeforeMerge before_merge) {
  auto partition = std::make_shared<Partition>(upkeep_, folder, std::move(host), std::move(before_merge));
  upkeep_->add(partition);
  return partition;
}

}  // namespace th
