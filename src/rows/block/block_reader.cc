#include "rows/block/block_reader.h"

#include "base/check.h"
#include "base/hash.h"
#include "rows/block/block_cache.h"
#include "rows/block/key_filter.h"
#include "rows/block/part_hints.h"
#include "rows/block/strip_map.h"
#include "rows/column/search.h"

namespace th::rows {
namespace {

// One short of 32, so that a decoded page and its slack just fit one of the allocator's sizes.
constexpr std::uint32_t kMostPageFrames = 31;
// A block that is not full has about this many pages.
constexpr std::uint32_t kUsualPages = 16;
// Only cuts read the order column, and they would wait for the disk a hundred times before the operating system had all
// of it. To read it at once takes about as long as this many.
constexpr std::uint32_t kCutsToReadAllOrders = 16;
constexpr std::size_t kMostHintedStrips = 16;

// From this row on, which starts a frame, among the `bytes` of the strips from the row `first`. They were checked, so
// their frames are sound.
Frames frames_from(std::span<const Extent> strips, std::string_view bytes, std::uint32_t first, std::uint32_t row) {
  if (strips.empty()) return {};
  const Extent& strip = strips[row / kStripRows];
  abi::Reader reader(bytes.substr(strip.offset - strips[first / kStripRows].offset));
  std::int64_t base = strip.base;
  skip_frames(reader, row % kStripRows, base);
  return {reader.rest(), base};
}

}  // namespace

std::uint32_t page_rows_of(std::uint32_t block_rows) {
  return std::clamp(block_rows / kUsualPages / kFrameRows, 1U, kMostPageFrames) * kFrameRows;
}

void prefetch_maps(std::span<const ComingRead> reads) {
  PartHints hints;
  for (const auto& [block, position, rows] : reads)
    hints.add(*block, std::array{PartId{PartKind::map, position}, PartId{PartKind::dictionary, position}});
  hints.prefetch();
  for (const auto& [block, position, rows] : reads) {
    const auto map = block->find<StripMap>({PartKind::map, position});
    const auto prefetch_strips = [first = rows.begin / kStripRows,
                                  count = rows.size() / kStripRows + 3](const auto& all) {
      if (first < all.size()) prefetch(&all[first], std::min<std::size_t>(count, kMostHintedStrips) * sizeof all[0]);
    };
    if (!map) continue;
    prefetch_strips(map->values);
    prefetch_strips(map->firsts);
  }
}

template <class T>
Result<T> BlockReader::blamed(Result<T> result) const {
  if (!result) return std::unexpected(block_.blame(std::move(result.error())));
  return result;
}

std::unexpected<Error> BlockReader::damaged(std::string_view what) const {
  return std::unexpected(block_.blame(fail(Code::corrupt, "checksum", "{} is damaged", what).error()));
}

Result<Located> BlockReader::locate(Range window) {
  const BlockSummary& summary = block_.summary();
  if (!window.overlaps(summary.order)) return Located();
  const auto position = block_.shape().order;
  if (!position || window.contains(summary.order)) return Located{{0, summary.rows}, {0, summary.rows}};
  const auto map = TH_TRY(map_of(*position));
  const auto strip_with_cut = [&](std::int64_t order) {
    const std::uint32_t after = std::max(strips_before(*map, order), 1U);
    return rows_of({after - 1, after});
  };
  const Run first = window.min > summary.order.min ? strip_with_cut(window.min) : Run();
  const Run last = window.max < summary.order.max ? strip_with_cut(window.max + 1) : Run{summary.rows, summary.rows};
  return Located{first.end < last.begin ? Run{first.end, last.begin} : Run{first.begin, first.begin},
                 {first.begin, last.end}};
}

Result<Run> BlockReader::rows_within(Range window) {
  const BlockSummary& summary = block_.summary();
  if (!window.overlaps(summary.order)) return Run();
  Run run{0, summary.rows};
  const auto position = block_.shape().order;
  if (position && window.min > summary.order.min) run.begin = TH_TRY(first_from(*position, window.min));
  if (position && window.max < summary.order.max) run.end = TH_TRY(first_from(*position, window.max + 1));
  return run;
}

Result<> BlockReader::ask_for_maps(std::span<const std::uint32_t> positions) {
  for (const std::uint32_t position : positions) {
    if (position < block_.summary().columns) TH_TRY(unless_missed(map_of(position)));
  }
  return {};
}

// How many strips start below this order, which is above the block's lowest and at most its highest.
std::uint32_t BlockReader::strips_before(const StripMap& orders, std::int64_t order) const {
  const Packed firsts{reinterpret_cast<const std::byte*>(orders.firsts.data()), 0, sizeof order};
  return Search{{0, static_cast<std::uint32_t>(orders.firsts.size())}, block_.summary().order, order}.finish(firsts);
}

// The first row whose order is at least this, which is above the block's lowest and at most its highest.
Result<std::uint32_t> BlockReader::first_from(std::uint32_t position, std::int64_t order) {
  if (const auto row = block_.recall_cut(order)) return *row;
  const StripMap& map = *TH_TRY(open_column(position))->map;
  const std::vector<std::int64_t>& firsts = map.firsts;
  const std::uint32_t after = strips_before(map, order);
  if (after == 0) return 0;
  const PartId id{PartKind::strip, position, after - 1};
  Page strip = find(id);
  if (!strip && misses_ == nullptr && block_.count_read_cut() == kCutsToReadAllOrders)
    std::ignore = TH_TRY(read_column(position));
  if (!strip) {
    OwnedColumn read = TH_TRY(read_strip(position, after - 1));
    // To make room for it takes a third as long as to read it.
    strip = misses_ == nullptr ||
                    (!misses_->is_retry() && block_.cache().is_wanted_again(mix_key(~block_.summary().sum, after)))
                ? keep(id, std::move(read))
                : std::make_shared<const OwnedColumn>(std::move(read));
  }
  const Run rows = rows_of({after - 1, after});
  const Range bounds{firsts[after - 1], after < firsts.size() ? firsts[after] : block_.summary().order.max};
  const Packed& orders = strip->view().values;
  const std::uint32_t first = Search{{0, rows.size()}, bounds, order}.finish(orders);
  if (first > 0)
    block_.note_cut({orders[first - 1] + 1, first < rows.size() ? orders[first] : bounds.max}, rows.begin + first);
  return rows.begin + first;
}

Result<const BlockReader::Opened*> BlockReader::open_column(std::uint32_t position) {
  if (position >= opened_.size()) opened_.resize(position + 1);
  if (!opened_[position].map) {
    auto map = TH_TRY(map_of(position));
    Page dictionary = TH_TRY(dictionary_of(position, *map));
    opened_[position] = {std::move(map), std::move(dictionary)};
  }
  return &opened_[position];
}

Result<> BlockReader::read_stored(std::uint32_t position, Run rows, StoredStrips& into) {
  into.rows = {};
  block_.strip_reads_.fetch_add(1, std::memory_order_relaxed);
  // Only the map decides what else is read, so the other misses all come in one round.
  const Result<const Opened*> opened = open_column(position);
  TH_TRY(unless_missed(opened));
  const std::shared_ptr<const StripMap> unopened = opened ? nullptr : TH_TRY(map_of(position));
  const StripMap& map = opened ? *(*opened)->map : *unopened;
  const Run strips{rows.begin / kStripRows, (rows.end + kStripRows - 1) / kStripRows};
  const Result<std::string_view> values = read_extents(position, map, map.values, strips, into.value_storage);
  TH_TRY(unless_missed(values));
  if (!map.nulls.empty()) into.nulls = TH_TRY(read_extents(position, map, map.nulls, strips, into.null_storage));
  if (!opened || !values) return missed();
  into.values = *values;
  into.position = position;
  into.rows = rows_of(strips);
  return {};
}

EncodedPage BlockReader::encoded(const StoredStrips& stored, Run rows) const {
  TH_CHECK(stored.has(rows) && rows.size() > 0 && rows.begin % kFrameRows == 0);
  const auto& [map, dictionary] = opened_[stored.position];
  return {rows.size(), frames_from(map->values, stored.values, stored.rows.begin, rows.begin),
          frames_from(map->nulls, stored.nulls, stored.rows.begin, rows.begin), map->codes, dictionary};
}

Result<OwnedColumn> BlockReader::decode(const StoredStrips& stored, Run rows, OnlyRows only) {
  return blamed(decode_page(encoded(stored, rows), block_.shape().type(stored.position), only));
}

Result<bool> BlockReader::decodes_only(std::uint32_t position) {
  const Page& dictionary = TH_TRY(open_column(position))->dictionary;
  return dictionary && dictionary->view().values.width == sizeof(std::int64_t);
}

Page BlockReader::keep(PartId id, OwnedColumn decoded) const {
  if (caching_ == Caching::off) return std::make_shared<const OwnedColumn>(std::move(decoded));
  const std::size_t size_bytes = decoded.size_bytes() + kPartBytes;
  return block_.keep(id, std::move(decoded), size_bytes);
}

Result<ColumnValues> BlockReader::read_rows(std::uint32_t position, std::span<const std::uint32_t> rows) {
  // Reading through this many costs less than another read.
  constexpr std::uint32_t kMostSkippedRows = 3 * kStripRows;
  ColumnValues column;
  if (rows.empty()) return column;
  TH_CHECK(rows.back() < block_.summary().rows);
  absl::InlinedVector<std::uint32_t, 8> near;
  bool has_all = true;
  for (auto row = rows.begin(); row != rows.end();) {
    Run run{*row / kFrameRows * kFrameRows, *row};
    for (near.clear(); row != rows.end() && *row <= run.end + kMostSkippedRows; ++row) {
      run.end = *row + 1;
      near.push_back(*row - run.begin);
    }
    TH_TRY(unless_missed(read_stored(position, run, stored_)));
    has_all = has_all && stored_.has(run);
    if (has_all) column.append(TH_TRY(blamed(decode_rows(encoded(stored_, run), block_.shape().type(position), near))));
  }
  if (!has_all) return missed();
  return column;
}

Result<OwnedColumn> BlockReader::read_strip(std::uint32_t position, std::uint32_t strip) {
  TH_TRY(read_stored(position, rows_of({strip, strip + 1}), stored_));
  return decode(stored_, stored_.rows);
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

Run BlockReader::rows_of(Run strips) const {
  return {strips.begin * kStripRows, std::min(strips.end * kStripRows, block_.summary().rows)};
}

Result<std::shared_ptr<const StripMap>> BlockReader::map_of(std::uint32_t position) {
  const PartId id{PartKind::map, position};
  if (auto map = block_.find<StripMap>(id)) return map;
  const BlockSummary& summary = block_.summary();
  const Section column = TH_TRY(section_of(position));
  const ColumnType type = block_.shape().type(position);
  const bool is_order = position == block_.shape().order;
  const std::uint64_t begin = column.offset + column.size_bytes;
  const std::uint64_t end = position + 1 < summary.columns
                                ? sections_[position + 1].offset
                                : summary.size_bytes - summary.filter_lines * key_filter::kLineBytes;
  const std::string_view bytes = TH_TRY(begin < end ? read(begin, end - begin, values_) : read_column(position));
  StripMap map = TH_TRY(blamed(begin < end ? parse_map(bytes, column.size_bytes, summary.rows, type, is_order)
                                           : map_strips(bytes, summary.rows, type, is_order)));
  map.offset = column.offset;
  const std::size_t extents = map.dictionary.size() + map.nulls.size() + map.values.size();
  const std::size_t size_bytes =
      sizeof map + kPartBytes + extents * sizeof(Extent) + std::span(map.firsts).size_bytes();
  return block_.keep(id, std::move(map), size_bytes);
}

Result<Page> BlockReader::dictionary_of(std::uint32_t position, const StripMap& map) {
  if (map.codes == 0) return nullptr;
  const Shape& shape = block_.shape();
  // Strings that hardly repeat within a block are unlikely to be in the next.
  const bool suits_a_lexicon = shape.type(position) == ColumnType::string && map.codes > SharedDictionary::kMaxCodes &&
                               map.codes < block_.summary().rows / 8 * 7;
  // The edges of windows may miss. In a lexicon they share their chunks, and their dictionaries are a sixth of the
  // size.
  const bool wants_a_lexicon = suits_a_lexicon && (caching_ == Caching::off || misses_ != nullptr);
  const PartId own{PartKind::dictionary, position};
  const PartId coded{PartKind::dictionary, position, 1};
  if (auto dictionary = suits_a_lexicon ? block_.find<OwnedColumn>(coded) : nullptr) return dictionary;
  if (auto dictionary = wants_a_lexicon ? nullptr : block_.find<OwnedColumn>(own, use_)) return dictionary;
  const std::string_view bytes = TH_TRY(read_extents(position, map, map.dictionary, {0, 1}, values_));
  std::optional<OwnedColumn> decoded;
  if (wants_a_lexicon) {
    const ColumnValues column = TH_TRY(blamed(decode_texts(bytes, map.codes)));
    decoded = block_.cache().lexicons().enter({shape.table, position}, column.texts, block_.home_->cache);
  }
  if (!decoded)
    decoded =
        TH_TRY(blamed(decode_dictionary(bytes, map.codes, shape.type(position), shape.dictionaries[position].get())));
  const std::size_t size_bytes = decoded->size_bytes() + kPartBytes;
  return block_.keep(wants_a_lexicon ? coded : own, *std::move(decoded), size_bytes);
}

Result<std::string_view> BlockReader::read_extents(std::uint32_t position, const StripMap& map,
                                                   std::span<const Extent> extents, Run which, Buffer& buffer) {
  const std::uint32_t first = extents[which.begin].offset;
  const std::string_view bytes = TH_TRY(read(map.offset + first, extents[which.end].offset - first, buffer));
  for (std::uint32_t at = which.begin; at < which.end; ++at) {
    if (sum_of(bytes_of(extents, at, bytes, first)) != extents[at].sum)
      return damaged(fmt::format("column {}", position + 1));
  }
  return bytes;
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
  if (misses_ == nullptr) {
    TH_TRY(blamed(source_.file->read(offset, out)));
  } else if (!TH_TRY(blamed(misses_->read(source_.file, offset, out)))) {
    return missed();
  }
  return std::string_view(out.data(), out.size());
}

Result<> BlockReader::open() {
  if (!source_.image && !source_.file) source_ = TH_TRY(blamed(block_.open()));
  return {};
}

}  // namespace th::rows
