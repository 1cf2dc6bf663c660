#include "sandbox/chunk_source.h"

#include <cstring>

#include "base/lent_texts.h"

namespace th {
namespace {

constexpr std::size_t kMostKeptBytes = 256_KiB;

}  // namespace

ChunkSource::~ChunkSource() {
  if (!buffers_.empty() && buffers_[0].size_bytes <= kMostKeptBytes) kept_buffer() = std::move(buffers_[0]);
}

ChunkSource::Buffer& ChunkSource::kept_buffer() {
  thread_local Buffer kept;
  return kept;
}

Result<std::uint32_t> ChunkSource::next_columns(std::uint32_t input, std::span<CellColumn> columns) {
  const std::size_t size_bytes = abi::chunk_buffer_bytes(static_cast<std::uint32_t>(columns.size()));
  if (input >= buffers_.size()) buffers_.resize(input + 1);
  Buffer& buffer = buffers_[input];
  if (!buffer.lines) {
    TH_TRY(lease_.grow_to(leased_bytes_ += size_bytes));
    buffer = std::exchange(kept_buffer(), {});
    if (buffer.size_bytes < size_bytes)
      buffer = {std::make_unique_for_overwrite<Line[]>(size_bytes / sizeof(Line)), size_bytes};
  }
  auto* const chunk = reinterpret_cast<std::byte*>(buffer.lines.get());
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
