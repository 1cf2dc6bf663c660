#include "rows/block/block_reader.h"

#include "base/check.h"
#include "base/hash.h"
#include "rows/block/key_filter.h"
#include "rows/column/search.h"

namespace th::rows {
namespace {

// One short of 32, so that a decoded page and its slack just fit one of the allocator's sizes.
constexpr std::uint32_t kMostPageFrames = 31;
// A block that is not full has about this many pages.
constexpr std::uint32_t kUsualPages = 16;
// A strip of a ledger's column takes 1-4 KiB, which costs about as much to copy as the system call that reads it. A map
// of strips takes 6 KiB for each column of a full block.
constexpr std::uint32_t kMostStripRows = 4 * kFrameRows;
// An edge of a window has about a thousand rows, which may lie in two pages. The smallest leaf of slices has more.
constexpr std::uint32_t kMostPagesOfAnEdge = 2;

// The pages whose first row is before this order.
std::uint32_t pages_before(const PageMap& map, std::int64_t order) {
  return static_cast<std::uint32_t>(std::ranges::lower_bound(map.firsts, order) - map.firsts.begin());
}

// One page of those that were read together.
Frames page_among(const Frames& all, std::span<const Extent> extents, std::uint32_t first, std::uint32_t page) {
  if (extents.empty()) return {};
  const Extent& extent = extents[page];
  return {all.bytes.substr(extent.bytes.begin - extents[first].bytes.begin, extent.bytes.size()), extent.base};
}

}  // namespace

std::uint32_t page_rows_of(std::uint32_t block_rows) {
  return std::clamp(block_rows / kUsualPages / kFrameRows, 1U, kMostPageFrames) * kFrameRows;
}

BlockReader::BlockReader(const Block& block, Grain grain, PassingPages* passing)
    : block_(block), grain_(grain), passing_(passing), page_rows_(page_rows_of(block.summary().rows)) {
  if (grain == Grain::strips) page_rows_ = std::min(page_rows_, kMostStripRows);
}

template <class T>
Result<T> BlockReader::blamed(Result<T> result) const {
  if (!result) return std::unexpected(block_.blame(std::move(result.error())));
  return result;
}

std::unexpected<Error> BlockReader::damaged(std::string_view what) const {
  return std::unexpected(block_.blame(fail(Code::corrupt, "checksum", "{} is damaged", what).error()));
}

Result<Run> BlockReader::rows_within(Range window) {
  const BlockSummary& summary = block_.summary();
  if (!window.overlaps(summary.order)) return Run();
  Run run{0, summary.rows};
  use_ = Use::in_passing;
  if (!block_.shape().order || window.contains(summary.order)) return run;
  const bool ends_inside = window.max < summary.order.max;
  if (const auto begin = ends_inside ? std::nullopt : block_.recall_cut(window.min)) return Run{*begin, summary.rows};
  const auto map = TH_TRY(map_of(*block_.shape().order));
  const std::uint32_t low = pages_before(*map, window.min);
  const auto high = ends_inside ? pages_before(*map, window.max + 1) : static_cast<std::uint32_t>(map->firsts.size());
  if (high < std::max(low, 1U) + kMostPagesOfAnEdge && passing_ == nullptr) use_ = Use::marking;
  Page page;
  if (window.min > summary.order.min) run.begin = TH_TRY(first_from(*map, window.min, page));
  if (low != high) page = nullptr;
  if (ends_inside) run.end = std::max(run.begin, TH_TRY(first_from(*map, window.max + 1, page)));
  return run;
}

void BlockReader::expect(Run rows) {
  use_ = rows.size() <= kMostPagesOfAnEdge * page_rows_ && passing_ == nullptr ? Use::marking : Use::in_passing;
}

// The first row whose order is at least this. `page` is the one to look into, or null.
Result<std::uint32_t> BlockReader::first_from(const PageMap& map, std::int64_t order, Page& page) {
  const std::uint32_t after = pages_before(map, order);
  if (after == 0) return 0;
  if (!page) TH_TRY(load_pages(block_.shape().order.value_or(0), after - 1, {&page, 1}));
  const Run rows = rows_of({after - 1, after});
  const Range bounds{map.firsts[after - 1], after < map.firsts.size() ? map.firsts[after] : block_.summary().order.max};
  const Packed& orders = page->view().values;
  const std::uint32_t first = Search{{0, rows.size()}, bounds, order}.finish(orders);
  if (first > 0)
    block_.note_cut({orders[first - 1] + 1, first < rows.size() ? orders[first] : bounds.max}, rows.begin + first);
  return rows.begin + first;
}

Result<> BlockReader::load_pages(std::uint32_t position, std::uint32_t first, std::span<Page> pages) {
  TH_CHECK(grain_ == Grain::pages);
  const auto end = static_cast<std::uint32_t>(first + pages.size());
  for (std::uint32_t page = first; page < end; ++page) pages[page - first] = find_page(position, page);
  for (std::uint32_t page = first; page < end; ++page) {
    Run missing{page, page};
    while (missing.end < end && !pages[missing.end - first]) ++missing.end;
    if (missing.size() > 0) TH_TRY(read_stored(position, missing, stored_));
    for (; page < missing.end; ++page) {
      pages[page - first] = keep_page(position, page, TH_TRY(decode(position, stored_, page)));
    }
  }
  return {};
}

Page BlockReader::find_page(std::uint32_t position, std::uint32_t page) const {
  Page found = passing_ != nullptr ? passing_->find(block_, position, page) : nullptr;
  return found ? found : block_.find<OwnedColumn>({PartKind::page, position, page}, use_);
}

// Sets the map, and leaves only the dictionary of the pages.
Result<> BlockReader::open_column(std::uint32_t position, StoredPages& into) {
  Page dictionary;
  if (const auto held = opened_.find(position); held != opened_.end()) {
    std::tie(into.map, dictionary) = held->second;
  } else {
    into.map = TH_TRY(map_of(position));
    dictionary = TH_TRY(dictionary_of(position, *into.map));
    if (grain_ == Grain::strips) opened_[position] = {into.map, dictionary};
  }
  into.all = {.codes = into.map->codes, .dictionary = std::move(dictionary)};
  return {};
}

Result<> BlockReader::read_stored(std::uint32_t position, Run pages, StoredPages& into) {
  into.pages = {};
  TH_TRY(open_column(position, into));
  const PageMap& map = *into.map;
  const auto read_from = [&](std::span<const Extent> extents, Buffer& buffer) {
    return read_extents(position, map, extents.subspan(pages.begin, pages.size()), buffer);
  };
  into.all.rows = rows_of(pages).size();
  into.all.values = TH_TRY(read_from(map.values, into.values));
  if (!map.nulls.empty()) into.all.nulls = TH_TRY(read_from(map.nulls, into.nulls));
  into.pages = pages;
  return {};
}

Result<OwnedColumn> BlockReader::decode(std::uint32_t position, const StoredPages& stored, std::uint32_t page) const {
  TH_CHECK(stored.has(page));
  EncodedPage one = stored.all;
  one.rows = rows_of({page, page + 1}).size();
  one.values = page_among(stored.all.values, stored.map->values, stored.pages.begin, page);
  one.nulls = page_among(stored.all.nulls, stored.map->nulls, stored.pages.begin, page);
  return blamed(decode_page(one, block_.shape().type(position)));
}

Page BlockReader::keep_page(std::uint32_t position, std::uint32_t page, OwnedColumn decoded) {
  if (passing_ != nullptr) return passing_->take(block_, position, page, std::move(decoded));
  const std::size_t size_bytes = decoded.size_bytes() + kPartBytes;
  return block_.keep({PartKind::page, position, page}, std::move(decoded), size_bytes);
}

Result<ColumnValues> BlockReader::read_rows(std::uint32_t position, std::span<const std::uint32_t> rows) {
  ColumnValues column;
  if (rows.empty()) return column;
  TH_CHECK(rows.back() < block_.summary().rows);
  std::vector<std::uint32_t> near;
  for (auto row = rows.begin(); row != rows.end();) {
    Run pages{*row / page_rows_, *row / page_rows_};
    for (near.clear(); row != rows.end() && *row / page_rows_ <= pages.end; ++row) {
      pages.end = *row / page_rows_ + 1;
      near.push_back(*row - pages.begin * page_rows_);
    }
    TH_TRY(read_stored(position, pages, stored_));
    column.append(TH_TRY(blamed(decode_rows(stored_.all, block_.shape().type(position), near))));
  }
  return column;
}

Result<OwnedColumn> BlockReader::read_page(std::uint32_t position, std::uint32_t page) {
  TH_TRY(read_stored(position, {page, page + 1}, stored_));
  return decode(position, stored_, page);
}

Result<ColumnValues> BlockReader::read_values(std::uint32_t position) {
  return blamed(decode_column(TH_TRY(read_column(position)), block_.summary().rows, block_.shape().type(position)));
}

Result<OwnedColumn> BlockReader::read_whole(std::uint32_t position) {
  const Shape& shape = block_.shape();
  return blamed(decode_whole(TH_TRY(read_column(position)), block_.summary().rows, shape.type(position),
                             shape.dictionaries[position].get()));
}

Result<CodedTokens> BlockReader::read_keys(std::uint32_t position) {
  return blamed(decode_tokens(TH_TRY(read_column(position)), block_.summary().rows, block_.shape().type(position)));
}

Result<Bytes> BlockReader::read_filter(Run lines) {
  const BlockSummary& summary = block_.summary();
  const std::uint64_t offset = summary.size_bytes - (summary.filter_lines - lines.begin) * key_filter::kLineBytes;
  const std::string_view bytes = TH_TRY(read(offset, lines.size() * key_filter::kLineBytes, values_));
  if (!key_filter::intact(bytes, lines.begin)) return damaged("its key filter");
  return Bytes(bytes);
}

Result<> BlockReader::verify() {
  const BlockSummary& summary = block_.summary();
  TH_TRY(open());
  const bool sized = source_.image || TH_TRY(blamed(source_.file->size())) == summary.size_bytes;
  if (!sized || checksum(TH_TRY(read(0, summary.size_bytes, values_))) != summary.sum) return damaged("it");
  return {};
}

Run BlockReader::rows_of(Run pages) const {
  return {pages.begin * page_rows_, std::min(pages.end * page_rows_, block_.summary().rows)};
}

Result<std::shared_ptr<const PageMap>> BlockReader::map_of(std::uint32_t position) {
  const PartId id{grain_ == Grain::pages ? PartKind::map : PartKind::strip_map, position};
  if (auto map = block_.find<PageMap>(id)) return map;
  const std::uint32_t rows = block_.summary().rows;
  const std::uint64_t offset = TH_TRY(section_of(position)).offset;
  const ColumnType type = block_.shape().type(position);
  const std::string_view bytes = TH_TRY(read_column(position));
  PageMap map{TH_TRY(blamed(map_column(bytes, rows, type, page_rows_))), offset};
  for (const std::span extents : {std::span(&map.dictionary, 1), std::span(map.nulls), std::span(map.values)}) {
    for (Extent& extent : extents) extent.sum = checksum(extent.in(bytes));
  }
  if (position == block_.shape().order && grain_ == Grain::pages) {
    std::vector<std::uint32_t> first_rows;
    for (std::uint32_t row = 0; row < rows; row += page_rows_) first_rows.push_back(row);
    map.firsts = TH_TRY(blamed(decode_column(bytes, rows, type, first_rows))).numbers;
  }
  const std::size_t size_bytes = sizeof map + (map.nulls.size() + map.values.size()) * sizeof(Extent) +
                                 map.firsts.size() * sizeof map.firsts[0] + kPartBytes;
  return block_.keep(id, std::move(map), size_bytes);
}

Result<Page> BlockReader::dictionary_of(std::uint32_t position, const PageMap& map) {
  if (map.codes == 0) return nullptr;
  const PartId id{PartKind::dictionary, position};
  if (auto dictionary = block_.find<OwnedColumn>(id, use_)) return dictionary;
  const Shape& shape = block_.shape();
  const std::string_view bytes = TH_TRY(read_extents(position, map, {&map.dictionary, 1}, values_)).bytes;
  OwnedColumn decoded =
      TH_TRY(blamed(decode_dictionary(bytes, map.codes, shape.type(position), shape.dictionaries[position].get())));
  const std::size_t size_bytes = decoded.size_bytes() + kPartBytes;
  return block_.keep(id, std::move(decoded), size_bytes);
}

Result<Frames> BlockReader::read_extents(std::uint32_t position, const PageMap& map, std::span<const Extent> extents,
                                         Buffer& buffer) {
  const Run all{extents.front().bytes.begin, extents.back().bytes.end};
  const std::string_view bytes = TH_TRY(read(map.offset + all.begin, all.size(), buffer));
  for (const Extent& extent : extents) {
    if (checksum(bytes.substr(extent.bytes.begin - all.begin, extent.bytes.size())) != extent.sum)
      return damaged(fmt::format("column {}", position + 1));
  }
  return Frames{bytes, extents.front().base};
}

Result<std::string_view> BlockReader::read_column(std::uint32_t position) {
  const Section section = TH_TRY(section_of(position));
  const std::string_view bytes = TH_TRY(read(section.offset, section.size_bytes, values_));
  if (checksum(bytes) != section.sum) return damaged(fmt::format("column {}", position + 1));
  return bytes;
}

Result<Section> BlockReader::section_of(std::uint32_t position) {
  const BlockSummary& summary = block_.summary();
  if (sections_.empty()) sections_ = TH_TRY(blamed(parse_head(TH_TRY(read(0, summary.head_bytes, values_)), summary)));
  return sections_[position];
}

Result<std::string_view> BlockReader::read(std::uint64_t offset, std::uint64_t size_bytes, Buffer& buffer) {
  TH_TRY(open());
  if (source_.image) return std::string_view(*source_.image).substr(offset, size_bytes);
  if (buffer.size_bytes() < size_bytes) buffer = Buffer::to_overwrite(size_bytes);
  const std::span out(reinterpret_cast<char*>(buffer.data()), size_bytes);
  TH_TRY(blamed(source_.file->read(offset, out)));
  return std::string_view(out.data(), out.size());
}

Result<> BlockReader::open() {
  if (!source_.image && !source_.file) source_ = TH_TRY(blamed(block_.open()));
  return {};
}

}  // namespace th::rows
