#pragma once

#include <absl/container/inlined_vector.h>

#include "rows/block/block.h"
#include "rows/block/misses.h"
#include "rows/column/column_codec.h"

namespace th::rows {

// Rows of one column are read and checked in strips. One of a ledger takes up to 2 KiB, which costs less to copy than
// the system call that reads it.
inline constexpr std::uint32_t kStripRows = 4 * kFrameRows;

// Where the strips of one column lie in a block's file, with a checksum for each. The file has one checksum for the
// whole column, so the map is made from the whole column when that is first read, and then stays in the cache.
struct StripMap : ColumnMap {
  std::uint64_t offset = 0;          // Of the column.
  std::vector<std::int64_t> firsts;  // Of the order column alone: the first value of each strip.
};

// Neighbouring strips of one column, read and checked but not yet decoded. Its buffers serve read after read.
struct StoredStrips {
  bool has(Run some) const { return rows.begin <= some.begin && some.end <= rows.end; }

  std::uint32_t position = 0;
  Run rows;
  std::string_view values;
  std::string_view nulls;
  Buffer value_storage;
  Buffer null_storage;
};

// Where a window lies in a block, to within a strip at either end.
struct Located {
  Run inner;  // All of these rows are in the window. If there are none, it is empty at the start of `outer`.
  Run outer;  // No other row is.
};

using Page = std::shared_ptr<const OwnedColumn>;

// Rows that are read once and dropped never leave the CPU's cache, and push nothing out of the node's.
enum class Caching : std::uint8_t { on, off };

// Scans decode and cache *pages*. This is the rows of each page of a block but the last.
std::uint32_t page_rows_of(std::uint32_t block_rows);

// Rows of one column that are about to be read from a block's file.
struct ComingRead {
  const Block* block;
  std::uint32_t position;
  Run rows;
};
// A hint to the CPU, for all that those reads look up in the cache.
void prefetch_maps(std::span<const ComingRead> reads);

// Reads one block, and checks all that it reads. Positions are those of columns that the block has. The block
// outlives it. One thread.
class BlockReader {
 public:
  // With `misses`, which outlive it, a read that would wait for the disk gives the error missed().
  explicit BlockReader(const Block& block, Caching caching = Caching::on, Misses* misses = nullptr)
      : block_(block), caching_(caching), misses_(misses) {}

  // It needs only the map of the order column.
  Result<Located> locate(Range window);
  // The rows whose order is in the window. It looks into one strip for each end that lies inside the block.
  Result<Run> rows_within(Range window);

  // After locate() has missed, so that these come in the same round.
  Result<> ask_for_maps(std::span<const std::uint32_t> positions);

  // It belongs to a long scan, and from now on marks nothing in the cache as used.
  void pass_by() { use_ = Use::in_passing; }
  Result<> read_stored(std::uint32_t position, Run rows, StoredStrips& into);
  // Some of those rows, which start with a frame. `only` is as for decode_page().
  Result<OwnedColumn> decode(const StoredStrips& stored, Run rows, OnlyRows only = std::nullopt);
  // Whether decode() gains by `only`. It does where each row is looked up in a dictionary of wide numbers.
  Result<bool> decodes_only(std::uint32_t position);
  // Null unless it is in the cache.
  Page find(PartId id) const { return caching_ == Caching::on ? block_.find<OwnedColumn>(id, use_) : nullptr; }
  Page keep(PartId id, OwnedColumn decoded) const;

  // The rest put no rows into the cache. This one reads only the strips that hold the rows, which ascend.
  Result<ColumnValues> read_rows(std::uint32_t position, std::span<const std::uint32_t> rows);
  Result<OwnedColumn> read_strip(std::uint32_t position, std::uint32_t strip);
  Result<ColumnValues> read_values(std::uint32_t position);
  Result<OwnedColumn> read_whole(std::uint32_t position);
  Result<std::string_view> read_column(std::uint32_t position);  // As it is stored. Valid until the next read.
  Result<CodedTokens> read_keys(std::uint32_t position);
  Result<Bytes> read_filter(Run lines);
  Result<> verify();

 private:
  struct Opened {
    std::shared_ptr<const StripMap> map;
    Page dictionary;
  };

  Run rows_of(Run strips) const;
  std::uint32_t strips_before(const StripMap& orders, std::int64_t order) const;
  Result<std::uint32_t> first_from(std::uint32_t position, std::int64_t order);
  Result<const Opened*> open_column(std::uint32_t position);
  Result<std::shared_ptr<const StripMap>> map_of(std::uint32_t position);
  Result<Page> dictionary_of(std::uint32_t position, const StripMap& map);
  EncodedPage encoded(const StoredStrips& stored, Run rows) const;

  // What these return is valid until the next read into the same buffer.
  Result<std::string_view> read_extents(std::uint32_t position, const StripMap& map, std::span<const Extent> extents,
                                        Run which, Buffer& buffer);
  Result<std::string_view> read(std::uint64_t offset, std::uint64_t size_bytes, Buffer& buffer);
  Result<> open();
  Result<Section> section_of(std::uint32_t position);

  // Every error passes through this once.
  template <class T>
  Result<T> blamed(Result<T> result) const;
  std::unexpected<Error> damaged(std::string_view what) const;

  const Block& block_;
  Caching caching_;
  Misses* misses_;
  Use use_ = Use::marking;
  Block::Source source_;
  std::vector<Section> sections_;
  Buffer values_;
  StoredStrips stored_;
  // By position. A write goes from column to column for each row. If their texts evicted each other from a small cache,
  // it would unpack all of them again each time.
  absl::InlinedVector<Opened, 8> opened_;
};

}  // namespace th::rows
