#include "ingest/sources/row_run.h"

#include <bit>
#include <cstring>

#include "base/contains.h"
#include "base/hash.h"

namespace th {
namespace {

// Modulo a power of two, two rows that alternate as in the Thue-Morse sequence could trade places unnoticed.
constexpr unsigned kBits = 61;
constexpr std::uint64_t kPrime = (std::uint64_t{1} << kBits) - 1;
constexpr std::uint64_t kBase = 0x9e3779b97f4a7c15 % kPrime;  // The digits of the golden ratio.

// For numbers below kPrime.
std::uint64_t multiply_add(std::uint64_t one, std::uint64_t other, std::uint64_t more) {
  const __uint128_t whole = static_cast<__uint128_t>(one) * other + more;
  const std::uint64_t folded = static_cast<std::uint64_t>(whole & kPrime) + static_cast<std::uint64_t>(whole >> kBits);
  return folded >= kPrime ? folded - kPrime : folded;
}

std::uint64_t word_of(const Value& value) {
  if (const auto* integer = std::get_if<std::int64_t>(&value)) return static_cast<std::uint64_t>(*integer);
  if (const auto* text = std::get_if<std::string_view>(&value)) return checksum(*text);
  return std::bit_cast<std::uint64_t>(std::get<double>(value));
}

}  // namespace

void RowRun::append(const RowRun& next) {
  std::uint64_t power = kBase;
  for (std::uint64_t bits = next.rows; bits != 0; bits >>= 1U, power = multiply_add(power, power, 0)) {
    if ((bits & 1U) != 0) hash = multiply_add(hash, power, 0);
  }
  hash = multiply_add(hash, 1, next.hash);
  rows += next.rows;
}

RowHasher::RowHasher(const Schema& schema, std::size_t columns) {
  static_assert(kMaxColumns - 1 <= UINT8_MAX);
  for (std::size_t at = 0; at < std::min(columns, schema.columns.size()); ++at) {
    of_values_.push_back(static_cast<std::uint8_t>(at));
    if (contains(schema.primary_key, schema.columns[at].id)) of_keys_.push_back(static_cast<std::uint8_t>(at));
  }
  spelled_.resize(of_values_.size() * (1 + sizeof(std::uint64_t)));
}

std::uint64_t RowHasher::hash_of(const ReadRow& row) {
  std::size_t size = 0;
  for (const std::uint8_t at : row.numbered ? of_values_ : of_keys_) {
    if (std::holds_alternative<std::monostate>(row.as_read[at])) continue;
    const std::uint64_t word = word_of(row.as_read[at]);
    spelled_[size] = static_cast<char>(at);
    std::memcpy(&spelled_[size + 1], &word, sizeof word);
    size += 1 + sizeof word;
  }
  return checksum({spelled_.data(), size});
}

std::uint64_t RowHasher::hash_alone(const ReadRow& row) { return hash_of(row) % kPrime; }

void RowHasher::add(const ReadRow& row) { run_ = {run_.rows + 1, multiply_add(run_.hash, kBase, hash_alone(row))}; }

}  // namespace th
