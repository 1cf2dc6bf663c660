#include "rows/block/strip_map.h"

#include "base/codec.h"
#include "base/hash.h"

namespace th::rows {
namespace {

struct StoredMap {
  ColumnMap extents;
  std::vector<std::int64_t> firsts;
};

struct Sealed {
  std::uint64_t sum = 0;
  std::string_view content;
};

}  // namespace

Result<StripMap> map_strips(std::string_view column, std::uint32_t rows, ColumnType type, bool is_order) {
  StripMap map{TH_TRY(map_column(column, rows, type, kStripRows))};
  for (const std::span extents : {std::span(map.dictionary), std::span(map.nulls), std::span(map.values)}) {
    for (std::size_t at = 0; at + 1 < extents.size(); ++at) extents[at].sum = sum_of(bytes_of(extents, at, column));
  }
  if (!is_order) return map;
  std::vector<std::uint32_t> first_rows;
  for (std::uint32_t row = 0; row < rows; row += kStripRows) first_rows.push_back(row);
  map.firsts = TH_TRY(decode_column(column, rows, type, first_rows)).numbers;
  return map;
}

void append_map(const StripMap& map, Bytes& out) {
  const Bytes content = encode(StoredMap{map, map.firsts});
  out += encode(Sealed{checksum(content), content});
}

Result<StripMap> parse_map(std::string_view bytes, std::uint64_t column_bytes, std::uint32_t rows, ColumnType type,
                           bool is_order) {
  const Sealed sealed = decode<Sealed>(bytes).value_or(Sealed());
  if (checksum(sealed.content) != sealed.sum) return fail(Code::corrupt, "checksum", "a column's map is damaged");
  auto [map, firsts] = decode<StoredMap>(sealed.content).value_or(StoredMap());
  const std::size_t strips = (rows + kStripRows - 1) / kStripRows;
  const auto fit = [column_bytes](std::span<const Extent> extents, std::size_t count) {
    return extents.size() == count + 1 && extents.back().offset <= column_bytes &&
           std::ranges::adjacent_find(extents, std::greater_equal(), &Extent::offset) == extents.end();
  };
  const bool is_plain = map.codes == 0 && map.dictionary.empty() && type != ColumnType::string;
  if (!fit(map.values, strips) || (!map.nulls.empty() && !fit(map.nulls, strips)) ||
      !(is_plain || (map.codes != 0 && map.codes <= rows && fit(map.dictionary, 1))) ||
      (is_order && firsts.size() != strips) || !std::ranges::is_sorted(firsts)) {
    return fail(Code::corrupt, "bad_block", "a column's map does not match it");
  }
  return StripMap{std::move(map), 0, std::move(firsts)};
}

}  // namespace th::rows
