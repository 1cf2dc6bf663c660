// Decodes any bytes as the head of a block, as a column and as its map, as if their checksums were right.

#include "base/check.h"
#include "base/codec.h"
#include "base/hash.h"
#include "rows/block/block_format.h"
#include "rows/block/key_index.h"
#include "rows/block/strip_map.h"
#include "rows/column/column_codec.h"

namespace th::rows {
namespace {

void fuzz(std::string_view bytes) {
  if (bytes.size() < 3) return;
  const auto type = static_cast<ColumnType>(static_cast<std::uint8_t>(bytes[0]) % 7);
  const std::uint32_t rows = 1 + static_cast<std::uint8_t>(bytes[1]) * (1 + static_cast<std::uint8_t>(bytes[2]) % 32);
  bytes.remove_prefix(3);

  const BlockSummary summary{.rows = rows, .columns = 2, .size_bytes = bytes.size() + 100, .head_sum = checksum(bytes)};
  for (const Section& section : parse_head(bytes, summary).value_or(std::vector<Section>())) {
    TH_CHECK(section.offset + section.size_bytes <= summary.size_bytes);
  }

  Bytes stored;
  if (const auto map = map_strips(bytes, rows, type, /*is_order=*/false)) {
    append_map(*map, stored);
    TH_CHECK(parse_map(stored, bytes.size(), rows, type, /*is_order=*/false));
  }
  if (const auto map = parse_map(encode(checksum(bytes)) + encode(bytes), rows, rows, type, /*is_order=*/true))
    TH_CHECK(map->values.back().offset <= rows && map->values.size() == map->firsts.size() + 1);

  const auto keys = decode_tokens(bytes, rows, type);
  if (keys) TH_CHECK(KeyIndex(*keys).find(keys->tokens[keys->codes[0]]).size() > 0);

  SharedDictionary dictionary;
  SharedDictionary* shared = type == ColumnType::string ? &dictionary : nullptr;
  const auto narrow = decode_whole(bytes, rows, type, shared);
  for (std::uint32_t row = 0; narrow && row < rows; ++row) {
    const Value value = narrow->view().value_at(row, type);
    TH_CHECK(same_value(value, value));
  }

  const auto column = decode_column(bytes, rows, type);
  if (!column) return;
  TH_CHECK(keys && keys->tokens[keys->codes.back()] == column->tokens().back());
  Bytes again;
  encode_column(*column, type, again);
  const OwnedColumn first(*column, shared);
  const OwnedColumn second = decode_whole(again, rows, type, shared).value();
  for (std::uint32_t row = 0; row < rows; ++row) {
    TH_CHECK(same_value(first.view().value_at(row, type), second.view().value_at(row, type)));
  }
}

}  // namespace
}  // namespace th::rows

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {  // NOLINT(readability-identifier-naming)
  th::rows::fuzz({data, size});
  return 0;
}
