#include "rows/key_index.h"

#include "rows/numbering.h"

namespace th::rows {

KeyIndex::KeyIndex(std::span<const std::int64_t> tokens) : rows_(tokens.size()) {
  Numbering<std::int64_t> numbering;
  numbering.clear(static_cast<std::uint32_t>(tokens.size() / 4));
  std::vector<std::uint32_t> key_of_row(tokens.size());
  std::ranges::transform(tokens, key_of_row.begin(), [&](std::int64_t token) { return numbering.number_of(token); });
  const auto keys = numbering.keys();

  std::vector<std::uint32_t> next_place(keys.size());
  for (const std::uint32_t key : key_of_row) ++next_place[key];
  slots_.resize(keys.size() * 3 / 2 + 1);
  std::uint32_t place = 0;
  for (std::size_t key = 0; key < keys.size(); ++key) {
    const Run places{place, place + next_place[key]};
    slots_[probe(keys[key])] = {keys[key], places};
    next_place[key] = places.begin;
    place = places.end;
  }
  for (std::uint32_t row = 0; row < tokens.size(); ++row) rows_[next_place[key_of_row[row]]++] = row;
}

std::size_t KeyIndex::home_of(std::int64_t token) const { return ((mix_key(0, token) >> 32) * slots_.size()) >> 32; }

std::size_t KeyIndex::probe(std::int64_t token) const {
  std::size_t at = home_of(token);
  while (slots_[at].token != token && slots_[at].places.end != 0) at = at + 1 == slots_.size() ? 0 : at + 1;
  return at;
}

}  // namespace th::rows
