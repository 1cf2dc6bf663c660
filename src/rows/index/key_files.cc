#include "rows/index/key_files.h"

#include <ranges>

#include "base/background.h"
#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"
#include "base/log.h"
#include "rows/block/cached_block.h"
#include "rows/index/derived_room.h"
#include "rows/index/key_file_maker.h"
#include "rows/index/key_shelf.h"

namespace th::rows {
namespace {

constexpr Duration kPauseAfterFailure = 10s;
// A copy never takes the room that the log and checkpoints need: this many times its blocks' size must be free,
// up to the second.
constexpr std::uint64_t kFreeTimesBlocks = 32;
constexpr std::uint64_t kMostFreeBytes = 2560_MiB;
// A call through an index reads a page of each file in every partition, so there the files are larger. To make one
// takes up to 300 MB, which a node of 3 GiB can spare.
constexpr std::uint64_t kRoomyCacheBytes = 288_MiB;

// A table that nobody reads by key gets files without columns from this size on, where a delete by key would otherwise
// keep calls waiting for over 10 ms.
constexpr std::size_t kBlocksWorthAnIndex = 48;

}  // namespace

KeyFiles::KeyFiles(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Layout> layout,
                   std::uint32_t key_position)
    : key_position_(key_position), home_(std::move(home)), layout_(std::move(layout)) {}

std::uint32_t KeyFiles::block_rows() const { return std::clamp(home_->env.limits.block_rows, 1U, kMaxBlockRows); }

std::shared_ptr<const KeyCover> KeyFiles::cover_of(const Layout& layout) {
  if (!has_files_) return nullptr;
  std::unique_lock lock(mutex_);
  if (cover_ && cover_->blocks_hash == layout.blocks_hash) return cover_;
  const auto files = files_;
  lock.unlock();
  auto cover = std::make_shared<const KeyCover>(layout, *files);
  lock.lock();
  // Also that of an earlier layout, or each order of a backlog would make its own, and so lengthen the backlog.
  if (files == files_) cover_ = cover;
  return cover;
}

void KeyFiles::demand(std::span<const std::uint32_t> positions, std::int64_t from) {
  const std::lock_guard lock(mutex_);
  urgent_from_ = std::min(urgent_from_, from);
  share_wish({{{positions.begin(), positions.end()}, from}});
}

void KeyFiles::cover_all() {
  const std::lock_guard lock(mutex_);
  share_wish({.covers_all = true});
}

void KeyFiles::share_wish(KeyWish more) {
  add_wish(std::move(more));
  home_->keys->share_wish(layout_->shape, key_position_, wish_.value());
  wake();
}

void KeyFiles::add_wish(KeyWish more) {
  const Shape& shape = *layout_->shape;
  std::erase_if(more.columns.positions, [&](std::uint32_t position) {
    return position >= shape.columns() || (position == key_position_ && tokens_tell(shape, position));
  });
  (wish_ ? *wish_ : wish_.emplace()).add(more);
}

std::optional<KeyDemand> KeyFiles::demanded() const {
  const std::lock_guard lock(mutex_);
  return wish_ ? std::optional(KeyDemand{wish_->columns.positions, urgent_from_}) : std::nullopt;
}

void KeyFiles::give_up(const std::shared_ptr<const KeyFile>& file, const Error& cause) {
  TH_PROBE("rows_key_file_unreadable");
  // A file that has just been replaced is missing to the scans that had picked it.
  if (cause.code != Code::not_found) log::warn("key file {}/{}: {}", home_->folder, file->name(), cause.detail);
  swap_files({file}, nullptr);
}

void KeyFiles::follow(std::shared_ptr<const Layout> layout) {
  const std::lock_guard lock(mutex_);
  layout_.swap(layout);
  // Dead rows are no reason for another file.
  if (layout->blocks_hash != layout_->blocks_hash) wake();
}

std::shared_ptr<const Layout> KeyFiles::current_layout() const {
  const std::lock_guard lock(mutex_);
  return layout_;
}

bool KeyFiles::adopt(const std::string& name, const KeyFile::Head& head) {
  const auto layout = current_layout();
  const auto is_held = [&](const Segment& one) { return contains(head.parts, KeyFile::Part::of(*one.block)); };
  if (!KeyFile::fits(head, *layout->shape, key_position_) || std::ranges::none_of(layout->segments, is_held))
    return false;
  KeyWish earlier{{head.positions}};
  // Its newest block was wished for, or all were.
  earlier.covers_all = std::ranges::count(head.positions, key_position_) == std::ssize(head.positions);
  if (!earlier.covers_all)
    earlier.columns.from = std::ranges::find_if(layout->segments | std::views::reverse, is_held)->order.max;
  {
    const std::lock_guard lock(mutex_);
    share_wish(std::move(earlier));
  }
  // A crash may leave a file beside those that it replaced.
  const auto shares_a_block = [&](const KeyCover::Entry& entry) {
    return std::ranges::find_first_of(head.parts, entry.file->parts()) != head.parts.end();
  };
  if (const auto cover = cover_of(*layout); cover && std::ranges::any_of(cover->entries, shares_a_block)) return false;
  swap_files({}, std::make_shared<const KeyFile>(home_, layout->shape, name, head));
  return true;
}

void KeyFiles::purge() {
  const std::lock_guard lock(mutex_);
  purge_due_ = true;
  if (layout_->segments.size() >= kBlocksWorthAnIndex) add_wish({.covers_all = true});
  wake();
}

void KeyFiles::remove_outdated() {
  const std::lock_guard stepping(step_mutex_);
  const auto cover = cover_of(*current_layout());
  if (!cover) return;
  Files outdated;
  for (const KeyCover::Entry& entry : cover->entries) {
    if (entry.outdated) outdated.push_back(entry.file);
  }
  if (!outdated.empty()) swap_files(outdated, nullptr);
}

void KeyFiles::retire() {
  std::unique_lock lock(mutex_);
  retired_ = true;
  lock.unlock();
  remove_all();
}

void KeyFiles::remove_all() {
  std::unique_lock lock(mutex_);
  const auto files = files_;
  lock.unlock();
  if (files && !files->empty()) swap_files(*files, nullptr);
}

void KeyFiles::swap_files(const Files& removed, std::shared_ptr<const KeyFile> added) {
  const auto layout = current_layout();
  const std::int64_t reach = added ? KeyCover(*layout, {&added, 1}).entries[0].orders.max : INT64_MIN;
  const auto is_removed = [&](const auto& file) { return contains(removed, file); };
  std::shared_ptr<const KeyCover> freed_after_unlock;
  std::unique_lock lock(mutex_);
  auto files = files_ ? std::make_shared<Files>(*files_) : std::make_shared<Files>();
  std::erase_if(*files, is_removed);
  if (added && !retired_) files->push_back(std::exchange(added, nullptr));
  reach_ = std::max(reach_.load(), reach);
  files_ = std::move(files);
  has_files_ = !files_->empty();
  freed_after_unlock.swap(cover_);
  wake();
  lock.unlock();
  for (const auto& file : removed) KeyFile::remove(*home_, file->name());
  if (added) KeyFile::remove(*home_, added->name());
}

void KeyFiles::wake() {
  if (retired_ || queued_ || (layout_->segments.size() <= kRecentSegments && !has_files_)) return;
  if (auto shared = home_->keys->shared_wish(layout_->shape, key_position_)) add_wish(*std::move(shared));
  queued_ = wish_.has_value();
  if (queued_) home_->keys->enqueue(weak_from_this());
}

KeyFiles::Step KeyFiles::step(bool rested) {
  const std::lock_guard stepping(step_mutex_);
  std::unique_lock lock(mutex_);
  queued_ = false;
  if (retired_) return Step::nothing_to_do;
  const auto layout = layout_;
  KeyWish wish = wish_.value_or(KeyWish());
  const std::int64_t urgent_from = urgent_from_;
  std::erase_if(wish.columns.positions, [&](std::uint32_t position) { return contains(unfit_, position); });
  const bool purge_due = std::exchange(purge_due_, false);
  lock.unlock();

  auto cover = cover_of(*layout);
  if (!cover) cover = std::make_shared<const KeyCover>(*layout, Files());
  Files doomed;
  for (const KeyCover::Entry& entry : cover->entries) {
    if (purge_due ? entry.outdated : contains(doomed_, entry.file->name())) doomed.push_back(entry.file);
  }
  doomed_.clear();
  for (const auto& file : doomed) doomed_.push_back(file->name());
  if (home_->env.loop.now() < retry_at_) {
    if (!doomed.empty()) swap_files(doomed, nullptr);
    return Step::nothing_to_do;
  }
  const bool roomy = key_position_ != layout->shape->partition && home_->env.limits.row_cache_bytes >= kRoomyCacheBytes;
  const auto plan = choose_key_plan(*layout, *cover, wish, urgent_from, doomed, block_rows(), roomy);
  if (!plan) return Step::nothing_to_do;
  if (plan->segments.empty()) {
    swap_files(plan->replaced, nullptr);
    return Step::removed_a_file;
  }
  if (plan->urgent || rested) {
    std::optional<BackgroundWork> background;
    if (!plan->urgent) background.emplace();
    if (!plan->has_columns) wish.columns.positions.clear();
    auto made = make(*layout, *plan, wish.columns.positions);
    if (made) {
      std::ranges::set_difference(wish.columns.positions, (*made)->positions(), std::back_inserter(unfit_));
      swap_files(plan->replaced, *std::move(made));
      return Step::made_a_file;
    }
    if (made.error().code != Code::disk_full)
      log::warn("scans by key in {} go without a key file for now: {}", home_->folder, made.error().detail);
    retry_at_ = home_->env.loop.now() + kPauseAfterFailure;
  }
  lock.lock();
  wake();
  return Step::put_off;
}

Result<std::shared_ptr<const KeyFile>> KeyFiles::make(const Layout& layout, const KeyPlan& plan,
                                                      std::vector<std::uint32_t> positions) const {
  std::vector<std::shared_ptr<const Block>> blocks;
  std::uint64_t size_bytes = 0;
  for (const std::uint32_t segment : plan.segments)
    size_bytes += blocks.emplace_back(layout.segments[segment].block)->summary().size_bytes;
  TH_TRY(check_room_for_derived(home_->env, std::min(kFreeTimesBlocks * size_bytes, kMostFreeBytes)));
  auto file = TH_TRY(make_key_file(home_, layout.shape, key_position_, blocks, std::move(positions)));
  if (!plan.urgent) file->forget_pages();
  // The key indexes that scans built meanwhile are of no more use.
  for (const auto& block : blocks) {
    if (!plan.urgent) block->pass_by();
    const auto cached = key_position_ < block->summary().columns ? block->cached() : nullptr;
    if (cached && cached->keyed_by(key_position_).loaded_key_index() != nullptr) block->evict();
  }
  return file;
}

void adopt_key_files(const BlockHome& home, std::span<KeyFiles* const> tables) {
  for (const std::string& name : home.env.disk.list(home.folder).value_or(std::vector<std::string>())) {
    if (!KeyFile::has_name_of_one(name)) continue;
    const auto head = KeyFile::read_head(home, name);
    if (!head || std::ranges::none_of(tables, [&](KeyFiles* table) { return table->adopt(name, *head); }))
      KeyFile::remove(home, name);
  }
}

}  // namespace th::rows
