#include "ingest/formats/old_numbers.h"

#include <bit>

#include "base/hash.h"

namespace th {
namespace {

// The digest is a polynomial in the hashes of the rows, modulo 2^64. This is Knuth's multiplier for that modulus.
constexpr std::uint64_t kMultiplier = 6364136223846793005;

std::uint64_t hash_value(const Value& value, std::uint64_t seed) {
  if (const auto* text = std::get_if<std::string_view>(&value)) return checksum(*text, seed);
  using Word = std::array<char, sizeof(std::int64_t)>;
  const auto* integer = std::get_if<std::int64_t>(&value);
  const Word bytes = integer != nullptr ? std::bit_cast<Word>(*integer) : std::bit_cast<Word>(std::get<double>(value));
  return checksum({bytes.data(), bytes.size()}, seed);
}

}  // namespace

OldRun OldRun::start(const std::optional<std::string>& source) {
  return {0, source && !source->empty() ? strong_hash(*source) : 0};
}

void OldRun::append(const Schema& schema, std::span<const Value> row) {
  std::uint64_t in_digest = 1;
  std::uint64_t in_check = 0;
  for (std::size_t at = 0; at < row.size(); ++at) {
    if (row[at] == Value() || row[at] == Value(std::string_view())) continue;
    const std::uint32_t column = schema.columns[at].id.value;
    in_digest = hash_value(row[at], in_digest + column);
    in_check = hash_value(row[at], hash_value(std::int64_t{column}, in_check));
  }
  digest = digest * kMultiplier + in_digest;
  check = check * kMultiplier + in_check;
  ++rows;
}

}  // namespace th
