#include "rows/block/block.h"

#include "base/check.h"
#include "base/contains.h"
#include "base/hash.h"
#include "env/disk_faults.h"
#include "rows/block/block_cache.h"
#include "rows/block/block_reader.h"
#include "rows/block/cached_block.h"
#include "rows/block/retired.h"

namespace th::rows {
namespace {

// A replica that installs a snapshot deletes files just before it retires their blocks, and an error of the disk
// may pass. A file that cannot be opened for longer is damage.
constexpr Duration kMissingFileGrace = 2s;
// About three edges of windows. A follower has had fewer for a correction or a rehearsal.
constexpr std::uint32_t kStripReadsInUse = 12;
constexpr std::size_t kCountBytes = 16;  // make_shared puts the reference counts just before the object.

thread_local std::uint64_t reads = 0;

void prefetch_head(const void* part) {
  constexpr std::size_t kHeadBytes = 112;
  prefetch(static_cast<const std::byte*>(part) - kCountBytes, kCountBytes + kHeadBytes);
}

}  // namespace

Block::Block(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Shape> shape, BlockImage image,
             std::shared_ptr<const Origin> origin)
    : image_(std::make_shared<const Bytes>(std::move(image.bytes))),
      home_(std::move(home)),
      shape_(std::move(shape)),
      summary_(std::move(image.summary)),
      origin_(std::move(origin)) {}

Block::Block(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Shape> shape, BlockSummary summary,
             std::string file_name)
    : file_name_(std::move(file_name)),
      home_(std::move(home)),
      shape_(std::move(shape)),
      summary_(std::move(summary)) {}

Result<Block::Source> Block::open() const {
  ++reads;
  if (auto file = file_.get()) return Source(nullptr, std::move(file));
  std::string path;
  {
    const std::lock_guard lock(mutex_);
    if (image_ || kept_open_) return Source(image_, kept_open_);
    path = home_->folder + "/" + file_name_;
  }
  auto file = cache().open_files().open(home_->env, path, {shared_from_this(), &file_});
  const std::lock_guard lock(mutex_);
  if (file) {
    missing_since_.reset();
    return Source(nullptr, *std::move(file));
  }
  const Error& cause = file.error();
  if (classify(cause) == DiskFault::shortage) return fail(Code::unavailable, kShortage, "{}", cause.detail);
  if (kept_open_) return Source(nullptr, kept_open_);
  if (retired_ && cause.code == Code::not_found) {
    TH_PROBE("rows_retired_block_missed");
    return fail(Code::unavailable, kBlockRetired, "it has left the table since the read began");
  }
  const Instant now = home_->env.loop.now();
  if (!missing_since_) missing_since_ = now;
  const bool lost = !retired_ && now - *missing_since_ >= kMissingFileGrace;
  const Code code = lost ? Code::corrupt : Code::unavailable;
  if (cause.code == Code::not_found) return fail(code, "block_missing", "it is missing");
  return fail(code, lost ? kBadSector : "block_unreadable", "{}", cause.detail);
}

std::uint64_t Block::reads_by_this_thread() { return reads; }

Error Block::blame(Error error) const {
  error.detail = fmt::format("block {}/{}: {}", home_->folder, file_name(), error.detail);
  if (error.code == Code::io) error.code = classify(error) == DiskFault::shortage ? Code::unavailable : Code::corrupt;
  std::unique_lock lock(mutex_);
  const bool in_use = !retired_;
  lock.unlock();
  if (error.code == Code::corrupt && in_use) {
    TH_PROBE("rows_damaged_block");
    home_->report_damage(error);
  }
  return error;
}

Result<ColumnValues> Block::read_column(std::uint32_t position, ColumnType type, OnlyRows only) const {
  if (position >= summary_.columns)
    return ColumnValues::of(null_column(), only ? static_cast<std::uint32_t>(only->size()) : summary_.rows, type);
  return only ? BlockReader(*this).read_rows(position, *only) : BlockReader(*this).read_values(position);
}

Result<CodedTokens> Block::read_keys(std::uint32_t position, ColumnType type) const {
  if (position < summary_.columns) return BlockReader(*this).read_keys(position);
  return CodedTokens{ColumnValues::of(null_column(), 1, type).tokens(), std::vector<std::int64_t>(summary_.rows)};
}

Result<Bytes> Block::read_filter(Run lines) const { return BlockReader(*this).read_filter(lines); }

// By its name, since a file that is open stays readable when that has gone.
Result<> Block::verify() const {
  file_.set(nullptr);
  return BlockReader(*this).verify();
}

void Block::read_ahead() const {
  if (const auto source = open(); source && source->file) source->file->will_read(0, summary_.size_bytes);
}

void Block::pass_by() const {
  const auto file = file_.get();
  if (strip_reads_.exchange(0) >= kStripReadsInUse || !file) return;
  file->forget_pages();
  file_.set(nullptr);
}

std::shared_ptr<const void> Block::find_part(PartId id, Use use) const {
  const std::lock_guard lock(mutex_);
  const auto slot = parts_.find(id);
  if (slot == parts_.end()) return nullptr;
  if (use == Use::marking) slot->second.used = true;
  return slot->second.part;
}

bool Block::find_all(std::span<const PartId> ids, std::span<std::shared_ptr<const void>> parts) const {
  const std::lock_guard lock(mutex_);
  for (std::size_t at = 0; at < ids.size(); ++at) {
    const auto slot = parts_.find(ids[at]);
    if (slot == parts_.end()) continue;
    slot->second.used = true;
    parts[at] = slot->second.part;
  }
  return !contains(parts, nullptr);
}

void Block::prefetch_slots(std::span<const PartId> ids) const {
  const std::lock_guard lock(mutex_);
  for (const PartId id : ids) parts_.prefetch(id);
}

void Block::prefetch_parts(std::span<const PartId> ids) const {
  const std::lock_guard lock(mutex_);
  for (const PartId id : ids) {
    if (const auto slot = parts_.find(id); slot != parts_.end()) prefetch_head(slot->second.part.get());
  }
}

void Block::keep_part(PartId id, std::shared_ptr<const void> part, std::size_t size_bytes) const {
  std::unique_lock lock(mutex_);
  if (!parts_.try_emplace(id, std::move(part)).second) return;
  lock.unlock();
  home_->cache->admit(*this, id, size_bytes);
}

bool Block::evict_unmarked(PartId id) const {
  std::shared_ptr<const void> freed_after_unlock;
  const std::lock_guard lock(mutex_);
  const auto slot = parts_.find(id);
  if (slot == parts_.end()) return true;
  if (std::exchange(slot->second.used, false)) return false;
  freed_after_unlock = std::move(slot->second.part);
  parts_.erase(slot);
  if (parts_.size() < parts_.capacity() / 8) parts_.rehash(0);
  return true;
}

std::optional<std::uint32_t> Block::recall_cut(std::int64_t order) const {
  const std::lock_guard lock(mutex_);
  const auto* const cut = std::ranges::find_if(cuts_, [order](const Cut& each) { return each.orders.contains(order); });
  return cut != cuts_.end() ? std::optional(cut->row) : std::nullopt;
}

void Block::note_cut(Range orders, std::uint32_t row) const {
  const std::lock_guard lock(mutex_);
  cuts_ = {Cut{orders, row}, cuts_[0]};
}

std::shared_ptr<CachedBlock> Block::pin() const {
  std::unique_lock lock(mutex_);
  if (cached_) return cached_;
  auto fresh = cached_ = std::make_shared<CachedBlock>(*this, home_->cache, shape_->partition);
  cached_hint_.store(reinterpret_cast<const std::byte*>(fresh.get()), std::memory_order_relaxed);
  lock.unlock();
  home_->cache->admit(weak_from_this());
  return fresh;
}

std::shared_ptr<CachedBlock> Block::cached() const {
  const std::lock_guard lock(mutex_);
  return cached_;
}

void Block::prefetch_cached() const {
  const std::byte* hint = cached_hint_.load(std::memory_order_relaxed);
  if (hint != nullptr) rows::prefetch(hint - kCountBytes, kCountBytes + CachedBlock::kHotBytes);
}

void Block::evict() const {
  std::shared_ptr<CachedBlock> freed_after_unlock;
  const std::lock_guard lock(mutex_);
  freed_after_unlock.swap(cached_);
  key_misses_ = 0;
  filter_misses_ = 0;
}

std::shared_ptr<const Bytes> Block::image() const {
  const std::lock_guard lock(mutex_);
  return image_;
}

// The replica removes every name that its checkpoint lacks, at any time.
Result<> Block::spill() const {
  FileSystem& disk = home_->env.disk;
  const std::string path = fmt::format("{}/{:016x}.spill", home_->folder, summary_.sum);
  TH_TRY(disk.make_folder(home_->folder));
  std::shared_ptr<File> file = TH_TRY(disk.open(path, FileSystem::Mode::create));
  TH_TRY(disk.remove(path));
  TH_TRY(file->write(0, *image()));
  const std::lock_guard lock(mutex_);
  kept_open_ = std::move(file);
  image_ = nullptr;
  return {};
}

Result<std::shared_ptr<const Bytes>> Block::unsaved_image() const {
  const Source source = TH_TRY(open());
  if (source.image) return source.image;
  Bytes bytes(summary_.size_bytes, '\0');
  TH_TRY(source.file->read(0, bytes));
  if (checksum(bytes) != summary_.sum) return fail(Code::corrupt, "checksum", "a spilled block is damaged");
  return std::make_shared<const Bytes>(std::move(bytes));
}

std::string Block::file_name() const {
  const std::lock_guard lock(mutex_);
  return file_name_;
}

void Block::moved_to_file(std::string name) const {
  std::shared_ptr<const Bytes> freed_after_unlock;
  std::shared_ptr<File> closed_after_unlock;
  const std::lock_guard lock(mutex_);
  file_name_ = std::move(name);
  if (retired_) return;
  freed_after_unlock.swap(image_);
  closed_after_unlock.swap(kept_open_);
}

void Block::retire(bool keep_readable) const {
  file_.set(nullptr);
  std::unique_lock lock(mutex_);
  retired_ = true;
  if (image_ || kept_open_ || !keep_readable) return;
  const std::string path = home_->folder + "/" + file_name_;
  lock.unlock();
  auto file = home_->env.disk.open(path, FileSystem::Mode::read);
  lock.lock();
  kept_open_ = file.value_or(nullptr);
}

}  // namespace th::rows
