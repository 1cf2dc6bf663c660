#include "sandbox/chunk_source.h"

#include <cstring>

#include "base/lent_texts.h"

namespace th {

Result<std::uint32_t> ChunkSource::next_columns(std::uint32_t input, std::span<CellColumn> columns) {
  const std::size_t size_bytes = abi::chunk_buffer_bytes(static_cast<std::uint32_t>(columns.size()));
  if (input >= buffers_.size()) buffers_.resize(input + 1);
  if (!buffers_[input]) {
    TH_TRY(lease_.grow_to(leased_bytes_ += size_bytes));
    buffers_[input] = std::make_unique_for_overwrite<Line[]>(size_bytes / sizeof(Line));
  }
  auto* const chunk = reinterpret_cast<std::byte*>(buffers_[input].get());
  const std::uint32_t rows = TH_TRY(rows_.next_chunk(input, {chunk, size_bytes}));
  for (std::size_t i = 0; rows != 0 && i < columns.size(); ++i) {
    abi::ChunkColumn at{};
    std::memcpy(&at, chunk + i * sizeof at, sizeof at);
    columns[i] = {.values = chunk + at.values,
                  .nulls = at.nulls == 0 ? nullptr : reinterpret_cast<const std::uint8_t*>(chunk + at.nulls),
                  .codes = at.codes,
                  .bounds = reinterpret_cast<const std::uint32_t*>(chunk + at.bounds),
                  .text = reinterpret_cast<const char*>(chunk)};
    if (at.codes != LentTexts::kMark) continue;
    LentTexts lent;
    std::memcpy(&lent, chunk + at.bounds, sizeof lent);
    columns[i] = {columns[i].values, columns[i].nulls, lent.codes, lent.bounds, lent.text, lent.edition, lent.lexicon};
  }
  return rows;
}

}  // namespace th
