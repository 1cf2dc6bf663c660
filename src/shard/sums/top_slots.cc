#include "shard/sums/top_slots.h"

#include "base/check.h"
#include "partial/column_loops.h"
#include "partial/lexicon.h"

namespace th::sums {
namespace {

using Top = TopLayout::Top;

constexpr std::uint32_t kUnknown = UINT32_MAX;

void place_pairs(const Top& top, const Emitted& emitted, Slots& slots) {
  Bytes spelled;
  std::vector<std::size_t> ends{0};
  for_each_text(emitted, top.tally, [&](std::string_view key) { ends.push_back(spelled.append(key).size()); });
  std::vector<std::string_view> keys;
  for (std::size_t at = 1; at < ends.size(); ++at) keys.emplace_back(&spelled[ends[at - 1]], ends[at] - ends[at - 1]);
  top.list.place(keys, slots.data());
}

// `recall(code)` gives a slot or kUnknown, and `note(code, slot)` gets each of the latter.
template <class Recall, class Note>
void place_texts(const Top& top, const Emitted& emitted, Slots& slots, Recall recall, Note note) {
  const std::span<const std::int64_t> codes = emitted.keys[top.tally];
  for (std::size_t entry = 0; entry < codes.size(); ++entry) slots[entry] = recall(codes[entry]);
  std::array<std::uint16_t, Emitted::kMostRows> unknown;
  std::size_t count = 0;
  for (std::size_t entry = 0; entry < codes.size(); ++entry) {
    unknown[count] = static_cast<std::uint16_t>(entry);
    count += slots[entry] == kUnknown ? 1 : 0;
  }
  if (count == 0) return;
  std::vector<std::string_view> keys(count);
  for (std::size_t at = 0; at < count; ++at) keys[at] = emitted.texts[codes[unknown[at]]];
  Slots found;
  top.list.place(keys, found.data());
  for (std::size_t at = 0; at < count; ++at) note(codes[unknown[at]], slots[unknown[at]] = found[at]);
}

// False, having done nothing, unless all the keys lie in one lexicon.
bool place_by_lexicon(const Top& top, const Emitted& emitted, Slots& slots) {
  if (emitted.keys[top.tally].empty() || top.list.size() + top.list.buckets() > UINT16_MAX) return false;
  const auto [lowest, highest] = extremes_of(emitted.keys[top.tally]);
  const EmittedTexts::Dictionary* const holder = emitted.texts.holder_of(lowest);
  if (holder->lexicon == nullptr || holder != emitted.texts.holder_of(highest)) return false;
  TH_PROBE("sums.placed_by_lexicon");
  const std::shared_ptr<Lexicon::Notes> notes = holder->lexicon->notes(top.list.edition());
  const std::int64_t first = holder->first_code;
  TH_CHECK(highest - first < std::ssize(*notes));
  const auto by_code = notes->begin();
  place_texts(
      top, emitted, slots,
      [=](std::int64_t code) { return by_code[code - first].load(std::memory_order_relaxed) - 1U; },
      [=](std::int64_t code, std::uint32_t slot) { by_code[code - first].store(slot + 1, std::memory_order_relaxed); });
  return true;
}

}  // namespace

void place(const Top& top, const Emitted& emitted, std::vector<std::uint32_t>* by_code, Slots& slots) {
  if (top.list.keys().header.key_kind == abi::KeyKind::integer)
    return top.list.place(emitted.keys[top.tally], slots.data());
  if (!emitted.pairs.empty() && emitted.pairs[top.tally].size() != 0) return place_pairs(top, emitted, slots);
  if (place_by_lexicon(top, emitted, slots)) return;
  if (by_code != nullptr) by_code->resize(emitted.texts.lasting_codes(), kUnknown);
  const std::span<std::uint32_t> known = by_code != nullptr ? *by_code : std::span<std::uint32_t>();
  place_texts(
      top, emitted, slots, [=](std::int64_t code) { return code < std::ssize(known) ? known[code] : kUnknown; },
      [=](std::int64_t code, std::uint32_t slot) {
        if (code < std::ssize(known)) known[code] = slot;
      });
}

}  // namespace th::sums
