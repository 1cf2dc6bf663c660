#include "partial/row_index.h"

#include <array>
#include <bit>

#include "base/secret_hash.h"

namespace th {
namespace {

// About as many loads as a core can have under way, twice over.
constexpr std::size_t kBatchKeys = 64;

std::uint64_t hash_of(const abi::TallyView& tally, std::size_t row) {
  if (tally.header.key_kind == abi::KeyKind::bytes) return secret_token(tally.bytes_key(row));
  const auto fold = [](__uint128_t product) { return static_cast<std::uint64_t>(product ^ product >> 64); };
  const std::uint64_t key = static_cast<std::uint64_t>(tally.keys.narrow(row)) ^ secret_seed();
  return fold(__uint128_t{fold(__uint128_t{key} * 0x9e3779b97f4a7c15)} * 0xd6e8feb86659fd93);
}

bool same_key(const abi::TallyView& a, std::size_t a_row, const abi::TallyView& b, std::size_t b_row) {
  return a.header.key_kind == abi::KeyKind::bytes ? a.bytes_key(a_row) == b.bytes_key(b_row)
                                                  : a.keys.narrow(a_row) == b.keys.narrow(b_row);
}

}  // namespace

// Calls `visit` with each key's row, its first slot and its tag.
template <class Visit>
void RowIndex::each_home(const abi::TallyView& keys, Visit visit) const {
  std::array<std::uint64_t, kBatchKeys> hashes;
  const auto home = [this](std::uint64_t hash) { return (hash >> 32) * slots_.size() >> 32; };
  for (std::uint32_t first = 0; first < keys.size(); first += kBatchKeys) {
    const std::size_t count = std::min(kBatchKeys, keys.size() - first);
    for (std::uint32_t i = 0; i < count; ++i) __builtin_prefetch(&slots_[home(hashes[i] = hash_of(keys, first + i))]);
    for (std::uint32_t i = 0; i < count; ++i)
      visit(first + i, home(hashes[i]), static_cast<std::uint32_t>(hashes[i]) & ~mask_);
  }
}

RowIndex::RowIndex(const abi::TallyView& tally)
    : tally_(tally),
      mask_(static_cast<std::uint32_t>(std::bit_ceil(tally.size() + 1) - 1)),
      slots_(tally.size() * kBytesPerKey / sizeof(std::uint32_t) + 1) {
  each_home(tally, [this](std::uint32_t row, std::size_t slot, std::uint32_t tag) {
    while (slots_[slot] != 0) slot = next(slot);
    slots_[slot] = tag | (row + 1);
  });
}

TallyRows RowIndex::find(const abi::TallyView& keys) const {
  TallyRows rows;
  each_home(keys, [&](std::uint32_t wanted, std::size_t slot, std::uint32_t tag) {
    for (; slots_[slot] != 0; slot = next(slot)) {
      const std::uint32_t row = (slots_[slot] & mask_) - 1;
      if ((slots_[slot] & ~mask_) == tag && same_key(tally_, row, keys, wanted)) return rows.push_back(row);
    }
  });
  return rows;
}

}  // namespace th
