#pragma once

#include "rows/block/block.h"
#include "rows/block/passing_pages.h"
#include "rows/column/column_codec.h"

namespace th::rows {

// Where the pages of one column lie in a block's file, with a checksum for each. The file has one checksum for the
// whole column, so the map is made from the whole column when that is first read, and then stays in the cache.
struct PageMap : ColumnMap {
  std::uint64_t offset = 0;          // Of the column.
  std::vector<std::int64_t> firsts;  // Of the order column alone: the first value of each page.
};

// Neighbouring pages of one column, read and checked but not yet decoded. Its buffers serve read after read.
struct StoredPages {
  bool has(std::uint32_t page) const { return pages.begin <= page && page < pages.end; }
  void clear() { std::tie(pages, map, all) = std::tuple(Run(), nullptr, EncodedPage()); }

  Run pages;
  std::shared_ptr<const PageMap> map;
  EncodedPage all;
  Buffer values;
  Buffer nulls;
};

// The rows of each page of a block but the last.
std::uint32_t page_rows_of(std::uint32_t block_rows);

// Scans read pages. Writes want single rows, and read *strips*: pages of a few frames, which are never cached.
enum class Grain : std::uint8_t { pages, strips };

// Reads one block, and checks all that it reads. It opens the file when it first has to, and keeps it open. Positions
// are those of columns that the block has. The block outlives it. One thread.
class BlockReader {
 public:
  // With `passing`, which outlives it too, the pages that it decodes go there and not into the cache.
  explicit BlockReader(const Block& block, Grain grain = Grain::pages, PassingPages* passing = nullptr);

  std::uint32_t page_rows() const { return page_rows_; }

  // The rows whose order is in the window. It looks into one page for each end that lies inside the block. If the
  // window has more than a few pages, the reader then belongs to a long scan, and marks no page as used.
  Result<Run> rows_within(Range window);
  // The same for a scan of these rows.
  void expect(Run rows);
  // Fills `pages` with those from `first` on. Any that the cache lacks are read, neighbours together, and kept.
  Result<> load_pages(std::uint32_t position, std::uint32_t first, std::span<Page> pages);

  // The steps of that, for a caller who decodes each page just before its use. The first gives null for a miss.
  Page find_page(std::uint32_t position, std::uint32_t page) const;
  Result<> read_stored(std::uint32_t position, Run pages, StoredPages& into);
  Result<OwnedColumn> decode(std::uint32_t position, const StoredPages& stored, std::uint32_t page) const;
  Page keep_page(std::uint32_t position, std::uint32_t page, OwnedColumn decoded);

  // The rest put no rows into the cache. This one reads only the pages that hold the rows, which ascend.
  Result<ColumnValues> read_rows(std::uint32_t position, std::span<const std::uint32_t> rows);
  Result<OwnedColumn> read_page(std::uint32_t position, std::uint32_t page);
  Result<ColumnValues> read_values(std::uint32_t position);
  Result<OwnedColumn> read_whole(std::uint32_t position);
  Result<std::string_view> read_column(std::uint32_t position);  // As it is stored. Valid until the next read.
  Result<CodedTokens> read_keys(std::uint32_t position);
  Result<Bytes> read_filter(Run lines);
  Result<> verify();

 private:
  // The rows of these pages.
  Run rows_of(Run pages) const;
  Result<std::uint32_t> first_from(const PageMap& map, std::int64_t order, Page& page);
  Result<std::shared_ptr<const PageMap>> map_of(std::uint32_t position);
  Result<Page> dictionary_of(std::uint32_t position, const PageMap& map);
  Result<> open_column(std::uint32_t position, StoredPages& into);

  // What these return is valid until the next read into the same buffer.
  Result<Frames> read_extents(std::uint32_t position, const PageMap& map, std::span<const Extent> extents,
                              Buffer& buffer);
  Result<std::string_view> read(std::uint64_t offset, std::uint64_t size_bytes, Buffer& buffer);
  Result<> open();
  Result<Section> section_of(std::uint32_t position);

  // Every error passes through this once.
  template <class T>
  Result<T> blamed(Result<T> result) const;
  std::unexpected<Error> damaged(std::string_view what) const;

  const Block& block_;
  Grain grain_;
  PassingPages* passing_;
  std::uint32_t page_rows_;
  Use use_ = Use::marking;
  Block::Source source_;
  std::vector<Section> sections_;
  Buffer values_;
  StoredPages stored_;
  // By position, with Grain::strips. A write goes from column to column for each row. If their texts evicted each other
  // from a small cache, it would unpack all of them again each time.
  absl::flat_hash_map<std::uint32_t, std::pair<std::shared_ptr<const PageMap>, Page>> opened_;
};

}  // namespace th::rows
