#include "rows/block/key_index.h"

namespace th::rows {

KeyIndex::KeyIndex(const CodedTokens& keys) : slots_(keys.tokens.size() * 3 / 2 + 1), rows_(keys.codes.size()) {
  std::vector<std::uint32_t> rows_of(keys.tokens.size());
  for (const std::int64_t code : keys.codes) ++rows_of[code];

  // Codes with one token share a slot, whose places hold the first such code and the number of rows for now.
  std::vector<std::uint32_t> first_code(keys.tokens.size());
  std::vector<std::uint32_t> slot_of(keys.tokens.size());
  for (std::uint32_t code = 0; code < keys.tokens.size(); ++code) {
    if (rows_of[code] == 0) continue;
    slot_of[code] = static_cast<std::uint32_t>(probe(keys.tokens[code]));
    Slot& slot = slots_[slot_of[code]];
    if (slot.places.end == 0) slot = {keys.tokens[code], {code, 0}};
    slot.places.end += rows_of[code];
    first_code[code] = slot.places.begin;
  }

  std::vector<std::uint32_t>& next_place = rows_of;
  std::uint32_t place = 0;
  for (std::uint32_t code = 0; code < keys.tokens.size(); ++code) {
    if (rows_of[code] == 0 || first_code[code] != code) continue;
    Run& places = slots_[slot_of[code]].places;
    places = {place, place + places.end};
    next_place[code] = std::exchange(place, places.end);
  }
  for (std::uint32_t row = 0; row < rows_.size(); ++row) rows_[next_place[first_code[keys.codes[row]]]++] = row;
}

void KeyIndex::clear_dead(const RowSet& dead, Run places, std::uint64_t* mask) const {
  dead.clear_from(places, mask, [this](std::uint32_t place) { return rows_[place]; });
}

}  // namespace th::rows
