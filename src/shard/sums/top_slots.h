#pragma once

#include "sandbox/columns.h"
#include "shard/sums/top_layout.h"

namespace th::sums {

// By entry of one batch.
using Slots = std::array<std::uint32_t, Emitted::kMostRows>;

// Gives each entry of a top its slot in the WatchList. A string is hashed once for each code: a Lexicon remembers the
// slots of its own, and `by_code` those of the batch's edition. That may be null, and is empty for a new edition.
void place(const TopLayout::Top& top, const Emitted& emitted, std::vector<std::uint32_t>* by_code, Slots& slots);

// Calls `use` with the bytes of each entry's key, in order, for a tally with such keys.
template <class Use>
void for_each_text(const Emitted& emitted, std::size_t tally, Use use) {
  if (emitted.pairs.empty() || emitted.pairs[tally].size() == 0) {
    for (const std::int64_t code : emitted.keys[tally]) use(emitted.texts[code]);
    return;
  }
  std::string key;
  for (std::size_t entry = 0; entry < emitted.pairs[tally].size(); ++entry) {
    key.clear();
    append_key(key, emitted.pairs[tally], entry, [&](std::int64_t code) { return emitted.texts[code]; });
    use(std::string_view(key));
  }
}

}  // namespace th::sums
