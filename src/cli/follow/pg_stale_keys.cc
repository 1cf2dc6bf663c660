#include "cli/follow/pg_stale_keys.h"

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

constexpr std::size_t kFilterBits = 4096;

std::array<std::size_t, 3> bits_of(std::uint64_t key) {
  return {key % kFilterBits, (key >> 20U) % kFilterBits, (key >> 40U) % kFilterBits};
}

}  // namespace

void PgStaleKeys::Filter::add(std::uint64_t key) {
  bits.resize(kFilterBits / 8);
  for (const std::size_t bit : bits_of(key)) bits[bit / 8] = static_cast<char>(bits[bit / 8] | 1 << bit % 8);
}

bool PgStaleKeys::Filter::may_have(std::uint64_t key) const {
  const auto is_set = [this](std::size_t bit) { return (bits.at(bit / 8) & 1 << bit % 8) != 0; };
  return !bits.empty() && std::ranges::all_of(bits_of(key), is_set);
}

std::uint64_t PgStaleKeys::key_of(const Schema& schema, std::span<const Value> row) {
  std::uint64_t hash = 0;
  for (const ColumnId id : schema.primary_key) {
    const Value& value = row[position_of(schema, id)];
    const auto* const text = std::get_if<std::string_view>(&value);
    hash = text != nullptr ? checksum(*text, hash) : checksum(std::to_string(std::get<std::int64_t>(value)), hash);
  }
  return hash;
}

}  // namespace th::follow
