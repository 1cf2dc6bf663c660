#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <mutex>

#include "env/env.h"
#include "rows/block/block_format.h"
#include "rows/block/open_files.h"
#include "rows/block/origin.h"
#include "rows/block/part.h"

namespace th::rows {

class BlockCache;
class CachedBlock;
class KeyShelf;

// What the blocks of one partition share.
struct BlockHome {
  Env& env;
  std::string folder;
  std::shared_ptr<BlockCache> cache;
  std::function<void(const Error&)> report_damage;
  std::shared_ptr<KeyShelf> keys;  // Without it, tables have no key files.
};

// Immutable rows of one table, sorted by the order column. A block starts as an image in memory and moves to a file at
// the next checkpoint. Damage that a read finds is reported to the home and returned as Code::corrupt. Safe from any
// thread.
class Block : public std::enable_shared_from_this<Block> {
 public:
  Block(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Shape> shape, BlockImage image,
        std::shared_ptr<const Origin> origin = nullptr);
  Block(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Shape> shape, BlockSummary summary,
        std::string file_name);

  const BlockSummary& summary() const { return summary_; }
  const Shape& shape() const { return *shape_; }
  // May be null.
  const std::shared_ptr<const Origin>& origin() const { return origin_; }
  BlockCache& cache() const { return *home_->cache; }
  const std::shared_ptr<const BlockHome>& home() const { return home_; }

  // These put no rows into the cache; see also BlockReader. A column that was added to the table later is all null.
  Result<ColumnValues> read_column(std::uint32_t position, ColumnType type, OnlyRows only = std::nullopt) const;
  Result<CodedTokens> read_keys(std::uint32_t position, ColumnType type) const;
  Result<Bytes> read_filter(Run lines) const;
  // How many such reads the calling thread has made, of any block.
  static std::uint64_t reads_by_this_thread();
  // Reads the whole file and checks it.
  Result<> verify() const;
  // Work in the background has read whole columns. They leave the page cache and the file is closed, unless calls have
  // read strips of the block since the last time.
  void pass_by() const;
  // Most of its columns are about to be read.
  void read_ahead() const;

  // A part that is in the cache, or null. Each kind has one type.
  template <class T>
  std::shared_ptr<const T> find(PartId id, Use use = Use::marking) const {
    return std::static_pointer_cast<const T>(find_part(id, use));
  }
  // The same for several at once. Returns whether it has found all.
  bool find_all(std::span<const PartId> ids, std::span<std::shared_ptr<const void>> parts) const;
  // Hints to the CPU; see PartHints. The second reads what the first fetches.
  void prefetch_slots(std::span<const PartId> ids) const;
  void prefetch_parts(std::span<const PartId> ids) const;
  // Puts a part into the cache, which counts its memory for as long as anyone holds it.
  template <class T>
  std::shared_ptr<const T> keep(PartId id, T value, std::size_t size_bytes) const {
    const auto part = std::make_shared<const Charged<T>>(std::move(value), Charge(home_->cache, size_bytes));
    const std::shared_ptr<const T> shared(part, &part->value);
    keep_part(id, shared, size_bytes);
    return shared;
  }
  // For the cache. A marked part loses its mark instead, and the result is false.
  bool evict_unmarked(PartId id) const;

  // The first row whose order is at least this, if that was noted lately. Windows that end at the present move by less
  // than a row between most calls.
  std::optional<std::uint32_t> recall_cut(std::int64_t order) const;
  void note_cut(Range orders, std::uint32_t row) const;
  // Counts a cut that had to read the file, and returns how many there were.
  std::uint32_t count_read_cut() const { return ++read_cuts_; }

  // The block's whole columns and indexes in the cache, which stay in memory while they are held.
  std::shared_ptr<CachedBlock> pin() const;
  // Null if nothing of the block is cached.
  std::shared_ptr<CachedBlock> cached() const;
  void evict() const;
  // Counts a scan that found no key index, and returns how many there were since the last eviction.
  std::uint32_t count_key_miss() const { return ++key_misses_; }
  // The same for a write that found no key filter, and read a line of it to rule a key out.
  void count_filter_miss() const { ++filter_misses_; }
  std::uint32_t filter_misses() const { return filter_misses_; }
  // Hints to the CPU, ahead of pin(). The second reads what the first fetches.
  void prefetch() const { rows::prefetch(&mutex_, sizeof mutex_ + sizeof cached_ + sizeof cached_hint_); }
  void prefetch_cached() const;

  // Null once it is in a file.
  std::shared_ptr<const Bytes> image() const;
  // Moves the image to a file without a name, which goes with the process. Before anyone else has the block.
  Result<> spill() const;
  // The image, also of a block that was spilled. Until moved_to_file().
  Result<std::shared_ptr<const Bytes>> unsaved_image() const;
  // Empty until a checkpoint has it.
  std::string file_name() const;
  void moved_to_file(std::string name) const;
  // The table no longer lists the block, so its file may be deleted. Unless it is kept open, reads through older
  // versions may then fail with Code::unavailable.
  void retire(bool keep_readable) const;

 private:
  friend class BlockReader;

  struct Slot {
    std::shared_ptr<const void> part;
    bool used = false;
  };

  struct Cut {
    Range orders;
    std::uint32_t row = 0;
  };

  // The bytes are in one of these.
  struct Source {
    std::shared_ptr<const Bytes> image;
    std::shared_ptr<File> file;
  };

  Result<Source> open() const;
  // Names the block in the error of a read, and reports damage.
  Error blame(Error error) const;
  std::shared_ptr<const void> find_part(PartId id, Use use) const;
  void keep_part(PartId id, std::shared_ptr<const void> part, std::size_t size_bytes) const;

  alignas(64) mutable std::mutex mutex_;  // One cache line with the next two.
  mutable std::shared_ptr<CachedBlock> cached_;
  mutable std::atomic<const std::byte*> cached_hint_ = nullptr;  // Where it last was.
  mutable std::array<Cut, 2> cuts_;                              // The latest first.
  mutable std::shared_ptr<const Bytes> image_;
  mutable std::string file_name_;
  mutable OpenFile file_;
  mutable std::shared_ptr<File> kept_open_;  // While it is spilled, and once it is retired.
  mutable std::atomic<std::uint32_t> key_misses_ = 0;
  mutable std::atomic<std::uint32_t> filter_misses_ = 0;
  mutable std::atomic<std::uint32_t> read_cuts_ = 0;
  mutable std::atomic<std::uint32_t> strip_reads_ = 0;
  mutable bool retired_ = false;
  mutable std::optional<Instant> missing_since_;
  std::shared_ptr<const BlockHome> home_;
  std::shared_ptr<const Shape> shape_;
  BlockSummary summary_;
  std::shared_ptr<const Origin> origin_;
  mutable absl::flat_hash_map<PartId, Slot> parts_;
};

}  // namespace th::rows
