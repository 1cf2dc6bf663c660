#include "ingest/formats/row_numbers.h"

#include <bit>
#include <cstring>

#include "base/contains.h"
#include "base/hash.h"

namespace th {
namespace {

std::optional<std::size_t> key_named(const Schema& schema, std::string_view name) {
  const Column* column = schema.find(name);
  if (column == nullptr || column->type != ColumnType::int64 || !contains(schema.primary_key, column->id)) return {};
  return static_cast<std::size_t>(column - schema.columns.data());
}

}  // namespace

std::optional<NumberingColumns> numbering_columns(const Schema& schema) {
  const auto row = key_named(schema, kRowColumn);
  const auto digest = row ? key_named(schema, kDigestColumn) : std::nullopt;
  if (!row || !digest) return std::nullopt;
  return NumberingColumns{*row, *digest};
}

std::uint64_t strong_hash(std::string_view bytes) {
  std::uint64_t hash = 0;
  std::memcpy(&hash, sha256(bytes).data(), sizeof hash);
  return hash;
}

std::int64_t digest_of(std::uint64_t source_id, std::uint64_t position) {
  static_assert(std::endian::native == std::endian::little);
  const auto bytes = std::bit_cast<std::array<char, sizeof position>>(position);
  return static_cast<std::int64_t>(checksum({bytes.data(), bytes.size()}, source_id));
}

// XXH3 of eight bytes subtracts the seed from a constant, and mixes that with the input in steps that lose no bit.
std::uint64_t source_id_of(std::int64_t digest, std::uint64_t position) {
  const auto unmix = [](std::int64_t mixed) {
    constexpr std::uint64_t kInverse = 0x2ab9c720d1024adULL;
    static_assert(kInverse * 0x9fb21c651e98df25ULL == 1);
    auto bits = static_cast<std::uint64_t>(mixed);
    bits = (bits ^ bits >> 28U ^ bits >> 56U) * kInverse;
    bits = (bits ^ ((bits >> 35U) + sizeof(std::uint64_t))) * kInverse;
    // 64 rounds of the first step change nothing, so 63 undo it. Two rounds are one with twice the rotations.
    for (int rounds = 1; rounds < 64; rounds *= 2) bits ^= std::rotl(bits, 49 * rounds) ^ std::rotl(bits, 24 * rounds);
    return bits;
  };
  const std::uint64_t seed = unmix(digest_of(0, 0)) - (unmix(digest) ^ std::rotl(position, 32));
  return seed ^ std::uint64_t{std::byteswap(static_cast<std::uint32_t>(seed))} << 32U;
}

Schema as_in_files(Schema schema) {
  if (const auto columns = numbering_columns(schema)) {
    schema.columns[columns->row].nullable = true;
    schema.columns[columns->digest].nullable = true;
  }
  return schema;
}

}  // namespace th
