#include "ingest/row_numbers.h"

#include <bit>
#include <cstring>

#include "base/contains.h"
#include "base/hash.h"

namespace th {
namespace {

// The digest is a polynomial in the hashes of the rows, modulo 2^64. This is Knuth's multiplier for that modulus.
constexpr std::uint64_t kMultiplier = 6364136223846793005;

std::uint64_t hash_value(const Value& value, std::uint64_t seed) {
  static_assert(std::endian::native == std::endian::little);
  if (const auto* text = std::get_if<std::string_view>(&value)) return checksum(*text, seed);
  using Word = std::array<char, sizeof(std::int64_t)>;
  const auto* integer = std::get_if<std::int64_t>(&value);
  const Word bytes = integer != nullptr ? std::bit_cast<Word>(*integer) : std::bit_cast<Word>(std::get<double>(value));
  return checksum({bytes.data(), bytes.size()}, seed);
}

std::optional<std::size_t> key_named(const Schema& schema, std::string_view name) {
  const Column* column = schema.find(name);
  if (column == nullptr || column->type != ColumnType::int64 || !contains(schema.primary_key, column->id)) return {};
  return static_cast<std::size_t>(column - schema.columns.data());
}

// Nulls add nothing, so a column that the table gains later changes no key. Nor does the empty text.
bool counts(const Value& value) { return value != Value() && value != Value(std::string_view()); }

std::uint64_t hash_on(std::uint64_t hash, const Column& column, const Value& value) {
  return counts(value) ? hash_value(value, hash + column.id.value) : hash;
}

// The seeds of the check are far apart.
RowHashes hash_on(RowHashes hashes, const Column& column, const Value& value) {
  if (value == Value(std::string_view()))
    hashes.empty_texts = hash_value(std::int64_t{column.id.value}, hashes.empty_texts);
  if (!counts(value)) return hashes;
  return {hash_on(hashes.in_digest, column, value),
          hash_value(value, hash_value(std::int64_t{column.id.value}, hashes.check)), hashes.empty_texts};
}

// Whether `fits` holds for the hash of all or of the first of a stored row's columns.
template <class Fits>
bool any_hash(const Schema& schema, NumberingColumns numbering, std::span<const Value> stored, Fits fits) {
  std::uint64_t hash = 1;
  for (std::size_t at = 0; at < stored.size(); ++at) {
    if (at != numbering.row && at != numbering.digest) hash = hash_on(hash, schema.columns[at], stored[at]);
    if (fits(hash)) return true;
  }
  return false;
}

// The same for all rows of one keyed body. XXH3 of eight bytes swaps their halves, adds a mask from the seed, and mixes
// the sum in steps that can each be undone. This undoes them, and gives the mask.
std::uint64_t body_of(std::uint64_t row, std::uint64_t digest) {
  constexpr std::uint64_t kInverse = 0x2ab9c720d1024adULL;
  static_assert(kInverse * 0x9fb21c651e98df25ULL == 1);
  std::uint64_t word = (digest ^ (digest >> 28U) ^ (digest >> 56U)) * kInverse;
  word = (word ^ ((word >> 35U) + sizeof row)) * kInverse;
  // The first step is linear, and 64 of it change nothing. These are 1, 2, 4 and so on of it, which make 63.
  for (int steps = 1; steps < 64; steps *= 2) word ^= std::rotl(word, 49 * steps) ^ std::rotl(word, 24 * steps);
  return word ^ std::rotl(row, 32);
}

}  // namespace

bool follows(const RowRun& before, const Schema& schema, std::span<const Value> stored) {
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  if (!numbering) return false;
  const auto digest = static_cast<std::uint64_t>(std::get<std::int64_t>(stored[numbering->digest]));
  return any_hash(schema, *numbering, stored,
                  [&](std::uint64_t hash) { return before.digest * kMultiplier + hash == digest; });
}

void hashes_by_column(const Schema& schema, NumberingColumns numbering, std::span<const Value> row,
                      std::vector<std::uint64_t>& hashes) {
  hashes.clear();
  any_hash(schema, numbering, row, [&](std::uint64_t hash) {
    hashes.push_back(hash);
    return false;
  });
}

NarrowerRuns::NarrowerRuns(const Schema& schema, const RowRun& start)
    : schema_(&schema),
      numbering_(numbering_columns(schema).value_or(NumberingColumns())),
      fewest_columns_(schema.columns.size()) {
  while (fewest_columns_ > 1 && schema.columns[fewest_columns_ - 1].nullable) --fewest_columns_;
  runs_.assign(schema.columns.size() - fewest_columns_, start);
}

void NarrowerRuns::append(std::span<const Value> row) {
  if (runs_.empty()) return;
  hashes_by_column(*schema_, numbering_, row, by_column_);
  for (std::size_t at = 0; at < runs_.size(); ++at) runs_[at].append(RowRun{1, by_column_[fewest_columns_ + at - 1]});
}

std::array<std::uint64_t, 2> traces_left(std::uint64_t row, std::uint64_t digest) {
  return {digest * kMultiplier, body_of(row, digest)};
}

std::vector<std::uint64_t> traces_wanted(const Schema& schema, NumberingColumns numbering,
                                         std::span<const Value> stored) {
  const auto word = [&](std::size_t at) { return static_cast<std::uint64_t>(std::get<std::int64_t>(stored[at])); };
  const std::uint64_t digest = word(numbering.digest);
  std::vector traces{body_of(word(numbering.row), digest)};
  any_hash(schema, numbering, stored, [&](std::uint64_t hash) {
    if (traces.back() != digest - hash) traces.push_back(digest - hash);
    return false;
  });
  return traces;
}

RowHashes hashes_of(const Schema& schema, std::span<const Value> row) {
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  RowHashes hashes{.in_digest = 1};
  for (std::size_t at = 0; at < row.size(); ++at) {
    if (numbering && (at == numbering->row || at == numbering->digest)) continue;
    hashes = hash_on(hashes, schema.columns[at], row[at]);
  }
  return hashes;
}

std::uint64_t strong_hash(std::string_view bytes) {
  std::uint64_t hash = 0;
  std::memcpy(&hash, sha256(bytes).data(), sizeof hash);
  return hash;
}

std::uint64_t keyed_digest(std::uint64_t write_hash, std::uint64_t row) {
  return hash_value(static_cast<std::int64_t>(row), write_hash);
}

void RowRun::append(const Schema& schema, std::span<const Value> row) {
  RowHashes hashes{.in_digest = 1};
  for (std::size_t at = 0; at < row.size(); ++at) hashes = hash_on(hashes, schema.columns[at], row[at]);
  append(RowRun{1, hashes.in_digest, hashes.check});
}

void RowRun::append(const RowRun& next) {
  std::uint64_t power = kMultiplier;
  for (std::uint64_t bits = next.rows; bits != 0; bits >>= 1U, power *= power) {
    if ((bits & 1U) == 0) continue;
    digest *= power;
    check *= power;
  }
  digest += next.digest;
  check += next.check;
  rows += next.rows;
}

std::optional<NumberingColumns> numbering_columns(const Schema& schema) {
  const auto row = key_named(schema, kRowColumn);
  const auto digest = row ? key_named(schema, kDigestColumn) : std::nullopt;
  if (!row || !digest) return std::nullopt;
  return NumberingColumns{*row, *digest};
}

Schema as_in_files(Schema schema) {
  if (const auto columns = numbering_columns(schema)) {
    schema.columns[columns->row].nullable = true;
    schema.columns[columns->digest].nullable = true;
  }
  return schema;
}

}  // namespace th
