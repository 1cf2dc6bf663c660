#include "rows/block.h"

#include "base/check.h"
#include "base/hash.h"
#include "rows/block_cache.h"
#include "rows/cached_block.h"
#include "rows/column_codec.h"
#include "rows/key_filter.h"

namespace th::rows {
namespace {

// A replica that installs a snapshot deletes files just before it retires their blocks.
constexpr Duration kMissingFileGrace = 2s;

thread_local std::uint64_t reads = 0;

}  // namespace

// The bytes of a block, wherever they are.
class Block::Source {
 public:
  Source(std::shared_ptr<const Bytes> image, std::shared_ptr<File> file)
      : image_(std::move(image)), file_(std::move(file)) {}

  // Valid until the next read.
  Result<std::string_view> read(std::uint64_t offset, std::uint64_t size_bytes) {
    if (image_) return std::string_view(*image_).substr(offset, size_bytes);
    buffer_.resize(size_bytes);
    TH_TRY(file_->read(offset, buffer_));
    return buffer_;
  }

  Result<std::string_view> read_column(const BlockSummary& summary, std::uint32_t position) {
    const Section section = TH_TRY(parse_head(TH_TRY(read(0, summary.head_bytes)), summary))[position];
    const std::string_view bytes = TH_TRY(read(section.offset, section.size_bytes));
    if (checksum(bytes) != section.sum) return fail(Code::corrupt, "checksum", "column {} is damaged", position + 1);
    return bytes;
  }

  Result<Bytes> read_filter(const BlockSummary& summary, Run lines) {
    const std::uint64_t offset = summary.size_bytes - (summary.filter_lines - lines.begin) * key_filter::kLineBytes;
    const std::string_view bytes = TH_TRY(read(offset, lines.size() * key_filter::kLineBytes));
    if (!key_filter::intact(bytes, lines.begin)) return fail(Code::corrupt, "checksum", "its key filter is damaged");
    return Bytes(bytes);
  }

  Result<> verify(const BlockSummary& summary) {
    const bool sized = image_ || TH_TRY(file_->size()) == summary.size_bytes;
    if (sized && checksum(TH_TRY(read(0, summary.size_bytes))) == summary.sum) return {};
    return fail(Code::corrupt, "checksum", "it is damaged");
  }

 private:
  std::shared_ptr<const Bytes> image_;
  std::shared_ptr<File> file_;
  Bytes buffer_;
};

Block::Block(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Shape> shape, BlockImage image)
    : image_(std::make_shared<const Bytes>(std::move(image.bytes))),
      home_(std::move(home)),
      shape_(std::move(shape)),
      summary_(std::move(image.summary)) {}

Block::Block(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Shape> shape, BlockSummary summary,
             std::string file_name)
    : file_name_(std::move(file_name)),
      home_(std::move(home)),
      shape_(std::move(shape)),
      summary_(std::move(summary)) {}

Result<Block::Source> Block::open() const {
  std::string path;
  {
    const std::lock_guard lock(mutex_);
    if (image_ || kept_open_) return Source(image_, kept_open_);
    path = home_->folder + "/" + file_name_;
  }
  auto file = home_->env.disk.open(path, FileSystem::Mode::read);
  if (file) return Source(nullptr, *std::move(file));
  // Other failures to open, such as too many open files, say nothing about the data.
  if (file.error().code != Code::not_found)
    return fail(Code::unavailable, "block_unreadable", "{}", file.error().detail);
  const std::lock_guard lock(mutex_);
  if (kept_open_) return Source(nullptr, kept_open_);
  const Instant now = home_->env.loop.now();
  if (!missing_since_) missing_since_ = now;
  const bool lost = !retired_ && now - *missing_since_ >= kMissingFileGrace;
  return fail(lost ? Code::corrupt : Code::unavailable, "block_missing", "it is missing");
}

std::uint64_t Block::reads_by_this_thread() { return reads; }

template <class Read>
auto Block::with_source(Read read) const {
  ++reads;
  auto source = open();
  auto result = source ? read(*source) : std::unexpected(source.error());
  if (result) return result;
  Error& error = result.error();
  error.detail = fmt::format("block {}/{}: {}", home_->folder, file_name(), error.detail);
  if (error.code == Code::io) error.code = Code::corrupt;
  std::unique_lock lock(mutex_);
  const bool in_use = !retired_;
  lock.unlock();
  if (error.code == Code::corrupt && in_use) {
    TH_PROBE("rows_damaged_block");
    home_->report_damage(error);
  }
  return result;
}

Result<ColumnValues> Block::read_column(std::uint32_t position, ColumnType type, OnlyRows only) const {
  if (position >= summary_.columns)
    return ColumnValues::of(null_column(), only ? static_cast<std::uint32_t>(only->size()) : summary_.rows, type);
  return with_source([&](Source& source) -> Result<ColumnValues> {
    return decode_column(TH_TRY(source.read_column(summary_, position)), summary_.rows, type, only);
  });
}

Result<CodedTokens> Block::read_partition_keys() const {
  const std::uint32_t position = shape_->partition;
  return with_source([&](Source& source) -> Result<CodedTokens> {
    return decode_tokens(TH_TRY(source.read_column(summary_, position)), summary_.rows, shape_->type(position));
  });
}

Result<Bytes> Block::read_filter(Run lines) const {
  return with_source([&](Source& source) { return source.read_filter(summary_, lines); });
}

Result<> Block::verify() const {
  return with_source([&](Source& source) { return source.verify(summary_); });
}

std::shared_ptr<CachedBlock> Block::pin() const {
  std::unique_lock lock(mutex_);
  if (cached_) return cached_;
  auto fresh = cached_ = std::make_shared<CachedBlock>(*this, home_->cache);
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
  constexpr std::size_t kCountBytes = 16;  // make_shared puts the reference counts just before the object.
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

std::string Block::file_name() const {
  const std::lock_guard lock(mutex_);
  return file_name_;
}

void Block::moved_to_file(std::string name) const {
  std::shared_ptr<const Bytes> freed_after_unlock;
  const std::lock_guard lock(mutex_);
  file_name_ = std::move(name);
  if (!retired_) freed_after_unlock.swap(image_);
}

void Block::retire(bool keep_readable) const {
  std::unique_lock lock(mutex_);
  retired_ = true;
  if (image_ || !keep_readable) return;
  const std::string path = home_->folder + "/" + file_name_;
  lock.unlock();
  auto file = home_->env.disk.open(path, FileSystem::Mode::read);
  lock.lock();
  kept_open_ = file.value_or(nullptr);
}

}  // namespace th::rows
