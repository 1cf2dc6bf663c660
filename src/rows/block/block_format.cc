#include "rows/block/block_format.h"

#include <numeric>

#include "base/check.h"
#include "base/hash.h"
#include "base/stored.h"
#include "rows/block/key_filter.h"
#include "rows/block/strip_map.h"
#include "rows/column/column_codec.h"

namespace th::rows {
namespace {

constexpr std::string_view kMagic = "THBK";
constexpr std::uint32_t kFormat = 1;
constexpr std::uint32_t kLeastRowsForFilter = 8192;
// A column of fewer is read whole about as quickly as its map, and its block is soon merged.
constexpr std::uint32_t kLeastRowsForMaps = 32768;

struct Head {
  std::uint32_t format = kFormat;
  std::uint32_t rows = 0;
  std::vector<Section> sections;  // Offsets count from the end of the head.
};

// Of the strings that rows use.
std::uint64_t text_bytes_of(const ColumnValues& column) {
  if (column.texts.empty()) return 0;
  std::vector<std::uint32_t> lengths(column.texts.size());
  for (const std::int64_t code : column.numbers) lengths[code] = static_cast<std::uint32_t>(column.texts[code].size());
  return std::accumulate(lengths.begin(), lengths.end(), std::uint64_t{0});
}

}  // namespace

bool plausible(const BlockSummary& summary, const Shape& shape) {
  const std::uint32_t last_needed = std::max(shape.primary_key.back(), shape.order.value_or(0));
  return summary.rows > 0 && summary.rows <= kMaxBlockRows && summary.columns > last_needed &&
         summary.columns <= shape.columns() && summary.key_ranks.size() == shape.primary_key.size() &&
         summary.size_bytes <= 4_GiB &&
         summary.head_bytes + summary.filter_lines * key_filter::kLineBytes <= summary.size_bytes;
}

bool has_dropped_values(const BlockSummary& summary, const Shape& shape) {
  return shape.last_change != 0 && *summary.holes < shape.holes(summary.columns);
}

Result<std::vector<Section>> parse_head(std::string_view head, const BlockSummary& summary) {
  if (checksum(head) != summary.head_sum || !head.starts_with(kMagic)) {
    return fail(Code::corrupt, "checksum", "its head is damaged");
  }
  const std::string_view encoded = head.substr(kMagic.size());
  Head parsed = TH_TRY(decode_versioned<Head>(encoded, "a block"));
  const std::uint64_t body_bytes = summary.size_bytes - head.size();
  bool sound = parsed.rows == summary.rows && parsed.sections.size() == summary.columns;
  for (Section& section : parsed.sections) {
    sound = sound && section.offset <= body_bytes && section.size_bytes <= body_bytes - section.offset;
    section.offset += head.size();
  }
  if (!sound) return fail(Code::corrupt, "bad_block", "its head does not match its summary");
  return std::move(parsed.sections);
}

BlockWriter::BlockWriter(const Shape& shape, std::uint32_t rows)
    : shape_(shape), summary_{.rows = rows, .columns = shape.columns(), .order = Range::all()} {
  TH_CHECK(rows > 0 && rows <= kMaxBlockRows);
  if (rows >= kLeastRowsForFilter) key_hashes_.resize(rows);
  summary_.holes.set(kColumnsLevel, shape.holes(shape.columns()));
  body_.reserve(std::size_t{rows} * shape.columns() * 4);
}

void BlockWriter::add(const ColumnValues& column) {
  const auto position = static_cast<std::uint32_t>(sections_.size());
  TH_CHECK(position < shape_.columns() && column.numbers.size() == summary_.rows);
  if (position == shape_.order) summary_.order = {column.numbers.front(), column.numbers.back()};
  if (std::ranges::binary_search(shape_.primary_key, position)) add_key(column);
  summary_.text_bytes += text_bytes_of(column);
  const std::size_t offset = body_.size();
  encode_column(column, shape_.type(position), body_);
  sections_.push_back({offset, body_.size() - offset, checksum(std::string_view(body_).substr(offset))});
  if (summary_.rows < kLeastRowsForMaps) return;
  const std::string_view stored = std::string_view(body_).substr(offset);
  append_map(map_strips(stored, summary_.rows, shape_.type(position), position == shape_.order).value(), body_);
}

void BlockWriter::add_key(const ColumnValues& column) {
  Range ranks = column.texts.empty() ? Range::of(column.numbers) : Range();
  if (!column.texts.empty()) {
    for (const std::int64_t code : column.numbers) ranks.include(rank_of(column.texts[code]));
  }
  summary_.key_ranks.push_back(ranks);
  if (!key_hashes_.empty()) std::ranges::transform(key_hashes_, column.tokens(), key_hashes_.begin(), mix_key);
}

BlockImage BlockWriter::finish() && {
  TH_CHECK(sections_.size() == shape_.columns());
  if (!key_hashes_.empty()) summary_.filter_lines = key_filter::append(key_hashes_, body_);
  Bytes bytes = Bytes(kMagic) + encode(Head{.rows = summary_.rows, .sections = std::move(sections_)});
  summary_.head_bytes = static_cast<std::uint32_t>(bytes.size());
  summary_.head_sum = checksum(bytes);
  bytes += body_;
  summary_.size_bytes = bytes.size();
  summary_.sum = checksum(bytes);
  return {std::move(summary_), std::move(bytes)};
}

}  // namespace th::rows
