#include "rows/column/row_batch.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/types.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

// A batch is its format, its number of columns less one, then for each row a bitmap of nulls and the other values.
constexpr char kFormat = 1;
constexpr std::size_t kHeaderBytes = 2;
constexpr std::size_t kCacheLineBytes = 64;
static_assert(kMaxColumns <= 256);

std::size_t bitmap_bytes(std::size_t columns) { return (columns + 7) / 8; }

bool read_cell(abi::Reader& reader, ColumnType type, std::uint32_t most_text_bytes, Value& cell) {
  switch (type) {
    case ColumnType::string:
      return cell.emplace<std::string_view>(reader.get<std::string_view>()).size() <= most_text_bytes;
    case ColumnType::float64:
      cell = reader.get<double>();
      return true;
    case ColumnType::int32:
      cell = std::int64_t{reader.get<std::int32_t>()};
      return true;
    case ColumnType::boolean:
      return static_cast<std::uint64_t>(cell.emplace<std::int64_t>(reader.get<std::int64_t>())) <= 1;
    default:
      cell = reader.get<std::int64_t>();
      return true;
  }
}

// Leaves the cells of nulls as they are.
bool read_row(abi::Reader& reader, std::span<const Column> columns, std::uint32_t most_text_bytes, Value* cells) {
  const std::string_view nulls = reader.bytes(bitmap_bytes(columns.size()));
  if (!reader.ok()) return false;
  for (std::size_t byte = 0; byte < nulls.size(); ++byte) {
    for (unsigned present = static_cast<std::uint8_t>(~nulls[byte]); present != 0; present &= present - 1) {
      const std::size_t at = byte * 8 + std::countr_zero(present);
      if (at >= columns.size()) break;
      if (!read_cell(reader, columns[at].type, most_text_bytes, cells[at])) return false;
      if (columns[at].is_hole()) cells[at] = {};
    }
  }
  return reader.ok();
}

std::unexpected<Error> malformed() { return fail(Code::bad_request, "bad_batch", "a batch of rows is malformed"); }

}  // namespace

RowBatchBuilder::RowBatchBuilder(const Schema& schema)
    : schema_(&schema), bytes_{kFormat, static_cast<char>(schema.columns.size() - 1)} {}

void RowBatchBuilder::append(std::span<const Value> row) {
  TH_CHECK(row.size() == schema_->columns.size());
  ++rows_;
  std::size_t most_bytes = bitmap_bytes(row.size()) + row.size() * abi::kMostVarintBytes;
  for (const Value& value : row) {
    if (const auto* text = std::get_if<std::string_view>(&value)) most_bytes += text->size();
  }
  const std::size_t start = bytes_.size();
  bytes_.resize_and_overwrite(start + most_bytes, [&](char* bytes, std::size_t /*size*/) {
    char* const nulls = bytes + start;
    char* out = std::fill_n(nulls, bitmap_bytes(row.size()), '\0');
    for (std::size_t at = 0; at < row.size(); ++at) {
      if (const auto* integer = std::get_if<std::int64_t>(&row[at])) {
        out = abi::put_varint(out, abi::zigzag(*integer));
      } else if (const auto* text = std::get_if<std::string_view>(&row[at])) {
        out = std::ranges::copy(*text, abi::put_varint(out, text->size())).out;
      } else if (const auto* number = std::get_if<double>(&row[at])) {
        out = std::ranges::copy(std::bit_cast<std::array<char, sizeof(double)>>(*number), out).out;
      } else {
        nulls[at / 8] = static_cast<char>(nulls[at / 8] | (1 << (at % 8)));
      }
    }
    // A body goes to hundreds of builders in turn, so this one's next bytes would be in no cache.
    __builtin_prefetch(out + kCacheLineBytes, 1);
    return out - bytes;
  });
}

void GivenColumns::append(std::span<const std::uint8_t> given) {
  row_bytes = static_cast<std::uint32_t>(bitmap_bytes(given.size()));
  for (std::size_t at = 0; at < given.size(); ++at) {
    if (at % 8 == 0) bitmaps.push_back('\0');
    if (given[at] != 0) bitmaps.back() = static_cast<char>(bitmaps.back() | (1 << (at % 8)));
  }
}

Result<EncodedRows> EncodedRows::open(const Schema& schema, std::string_view bytes, std::size_t slice_cells,
                                      std::uint32_t most_text_bytes) {
  EncodedRows rows;
  const std::size_t columns = rows.head_.columns = schema.columns.size();
  if (bytes.empty()) return rows;
  if (bytes.size() < kHeaderBytes || bytes.size() > kMostBytes || bytes[0] != kFormat) return malformed();
  const std::size_t stored = std::size_t{static_cast<std::uint8_t>(bytes[1])} + 1;
  if (stored > columns) {
    return fail(Code::unavailable, "schema_behind", "a new column has not reached this partition yet");
  }
  rows.stored_ = std::span(schema.columns).first(stored);
  rows.bytes_ = bytes;
  const std::size_t slice_rows = std::max<std::size_t>(slice_cells / columns, 1);
  std::vector<Value>& head = rows.head_.cells;
  std::vector<Value> unkept;
  for (abi::Reader reader(bytes.substr(kHeaderBytes)); !reader.rest().empty();) {
    const std::size_t start = bytes.size() - reader.rest().size();
    const bool in_head = rows.head_rows_ < slice_rows;
    if (in_head) {
      head.resize(++rows.head_rows_ * columns);
    } else {
      unkept.resize(columns);
      rows.starts_.push_back(static_cast<std::uint32_t>(start));
    }
    if (!read_row(reader, rows.stored_, most_text_bytes, in_head ? &head[head.size() - columns] : unkept.data()))
      return malformed();
    for (std::size_t byte = 0; byte < bitmap_bytes(stored); ++byte) {
      rows.nulls_[byte] |= static_cast<std::uint8_t>(bytes[start + byte]);
    }
    if (start == kHeaderBytes) {
      head.reserve(columns * std::min(slice_rows, bytes.size() / (bytes.size() - reader.rest().size())));
    }
  }
  return rows;
}

bool EncodedRows::has_null(std::size_t position) const {
  return rows() > 0 && (position >= stored_.size() || ((nulls_[position / 8] >> (position % 8)) & 1) != 0);
}

std::span<const Value> EncodedRows::row(std::uint32_t index, std::vector<Value>& scratch) const {
  if (index < head_rows_) return head_.row(index);
  decode(index, 1, scratch);
  return scratch;
}

void EncodedRows::decode(std::uint32_t first, std::uint32_t count, std::vector<Value>& cells) const {
  cells.assign(count * head_.columns, Value());
  abi::Reader reader(bytes_.substr(starts_[first - head_rows_]));
  for (std::size_t row = 0; row < count; ++row)
    TH_CHECK(read_row(reader, stored_, kMaxCellBytes, &cells[row * head_.columns]));
}

}  // namespace th
