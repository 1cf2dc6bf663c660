#include "sandbox/emit_columns.h"

#include <algorithm>
#include <array>

#include "base/check.h"

namespace th {
namespace {

// A stage with many measures gets shorter columns, so that all stay within a core's second cache.
constexpr std::size_t kRowsOfAllColumns = 49152;
constexpr std::size_t kFewestRows = 128;
static_assert(kFewestRows > TH_LATEST_SLOT + 1, "there is room beside the entries that are made again");
// For a chunk's worth of short keys.
constexpr std::size_t kLeastKeyTextBytes = 64_KiB;
constexpr std::size_t kValueBytes = sizeof(std::int64_t) + sizeof(std::uint16_t) + sizeof(std::int32_t);
constexpr std::size_t kMostKeptBytes = 2_MiB;
constexpr std::size_t kAlignment = sizeof(std::int64_t);

ThKeyForm key_form(const abi::TallyLayout& tally) {
  if (tally.scalar) return TH_NO_KEYS;
  return tally.key_kind == abi::KeyKind::integer ? TH_INTEGER_KEYS : TH_BYTE_KEYS;
}

template <class T>
std::span<const T> filled(const T* column, std::uint32_t count) {
  return {column, column == nullptr ? 0 : count};
}

}  // namespace

EmitColumns::~EmitColumns() {
  if (arena_.bytes && arena_.size_bytes <= kMostKeptBytes) kept_arena() = std::move(arena_);
}

EmitColumns::Arena& EmitColumns::kept_arena() {
  thread_local Arena kept;
  return kept;
}

template <class T>
T* EmitColumns::cut(std::size_t count) {
  std::byte* const start = arena_.bytes.get() + cut_bytes_;
  cut_bytes_ += count * sizeof(T);
  TH_CHECK(cut_bytes_ <= arena_bytes_);
  return reinterpret_cast<T*>(start);
}

Result<> EmitColumns::allocate(std::span<const abi::TallyLayout> tallies) {
  std::size_t columns = 2;  // The spare one, and one for the bounds of byte keys.
  for (const abi::TallyLayout& tally : tallies) columns += tally.columns.size() + (tally.scalar ? 0 : 1);
  const auto rows = static_cast<std::uint32_t>(
      std::clamp<std::size_t>(kRowsOfAllColumns / columns / kAlignment * kAlignment, kFewestRows, Emitted::kMostRows));
  turns_.keys_to_a_part = rows * (std::ranges::count(tallies, false, &abi::TallyLayout::scalar) + 1);
  arena_bytes_ = columns * rows * kValueBytes + 2 * sizeof(std::int64_t) * turns_.keys_to_a_part;
  TH_TRY(lease_.grow_to(arena_bytes_));
  arena_ = std::exchange(kept_arena(), {});
  if (arena_.size_bytes < arena_bytes_)
    arena_ = {std::make_unique_for_overwrite<std::byte[]>(arena_bytes_), arena_bytes_};

  auto* const spare = cut<std::int64_t>(std::size_t{3} * turns_.keys_to_a_part);
  std::int64_t* keys = spare;
  tallies_.reserve(std::max<std::size_t>(tallies.size(), TH_LEAST_ELEMENTS));
  measures_.reserve(std::max<std::size_t>(columns, TH_LEAST_ELEMENTS));
  for (const abi::TallyLayout& tally : tallies) {
    const auto owner = static_cast<std::uint32_t>(tally.scalar ? std::size_t{TH_SCALAR} : tallies_.size());
    tallies_.push_back({.keys = tally.scalar ? spare : keys += rows, .capacity = rows, .form = key_form(tally)});
    for (const abi::ColumnHeader& column : tally.columns) {
      measures_.push_back({.values = cut<std::int64_t>(rows),
                           .entries = tally.scalar ? nullptr : cut<std::uint16_t>(rows),
                           .indexes = column.sparse ? cut<std::int32_t>(rows) : nullptr,
                           .capacity = rows,
                           .form = owner + (column.sparse ? TH_SPARSE : TH_DENSE)});
    }
  }
  keys_.resize(tallies_.size());
  values_.resize(measures_.size());
  turns_.tally_count = static_cast<std::uint32_t>(tallies_.size());
  turns_.measure_count = static_cast<std::uint32_t>(measures_.size());
  tallies_.resize(std::max<std::size_t>(tallies_.size(), TH_LEAST_ELEMENTS), {.keys = spare});
  measures_.resize(std::max<std::size_t>(measures_.size(), TH_LEAST_ELEMENTS), {.values = spare});
  turns_.tallies = tallies_.data();
  turns_.measures = measures_.data();
  turns_.byte_keys = {.bounds = cut<std::uint32_t>(rows + 1), .capacity = rows};
  turns_.byte_keys.bounds[0] = 0;
  return {};
}

KeyPairs EmitColumns::pairs_at(const std::int64_t* keys, std::size_t count) const {
  const std::int64_t* const firsts = keys + turns_.keys_to_a_part;
  return {{{{{firsts, count}, (~*keys & 1) != 0}, {{firsts + turns_.keys_to_a_part, count}, (~*keys & 2) != 0}}}};
}

void EmitColumns::replace_stand_ins(std::span<const std::uint32_t> true_codes) {
  const auto replace = [codes = true_codes.data()](std::int64_t& code) {
    if (code >= ChunkTexts::kFirstStandIn) code = codes[(code - ChunkTexts::kFirstStandIn) >> 1];
  };
  for (std::size_t i = 0; i < keys_.size(); ++i) {
    const std::span keys(tallies_[i].keys, tallies_[i].form == TH_BYTE_KEYS ? keys_[i].size() : 0);
    std::ranges::for_each(keys, replace);
    for (std::int64_t& key : keys.first(turns_.has_pairs != 0 ? keys.size() : 0)) {
      if (key < 0 && (~key & 1) != 0) replace((&key)[turns_.keys_to_a_part]);
      if (key < 0 && (~key & 2) != 0) replace((&key)[std::size_t{2} * turns_.keys_to_a_part]);
    }
  }
}

// Lists the pairs of each tally that has nothing else, and gives all others codes after those of `texts`.
Result<> EmitColumns::sort_out_pairs(const EmittedTexts& texts, bool sink_takes_them) {
  pairs_.resize(keys_.size());
  spelled_text_.clear();
  spelled_bounds_.assign(1, 0);
  for (std::size_t i = 0; i < keys_.size(); ++i) {
    const std::span keys(tallies_[i].keys, keys_[i].size());
    if (keys.empty() || tallies_[i].form != TH_BYTE_KEYS) continue;
    if (sink_takes_them && keys[0] < 0 && std::equal(keys.begin() + 1, keys.end(), keys.begin())) {
      pairs_[i] = pairs_at(keys.data(), keys.size());
      continue;
    }
    for (std::int64_t& key : keys) {
      if (key >= 0) continue;
      append_key(spelled_text_, pairs_at(&key, 1), 0, [&](std::int64_t code) { return texts[code]; });
      key = texts.size() + std::ssize(spelled_bounds_) - 1;
      spelled_bounds_.push_back(static_cast<std::uint32_t>(spelled_text_.size()));
    }
    TH_TRY(lease_.grow_to(arena_bytes_ + turns_.byte_keys.capacity_bytes + spelled_text_.size()));
  }
  return {};
}

Result<> EmitColumns::hand_over(EmitSink& sink, const ChunkTexts& chunks, std::uint32_t slots,
                                std::uint32_t key_bytes) {
  bool any = false;
  for (std::size_t i = 0; i < keys_.size(); ++i) {
    keys_[i] = filled(tallies_[i].keys, std::exchange(tallies_[i].count, 0));
    any = any || !keys_[i].empty();
  }
  for (std::size_t i = 0; i < values_.size(); ++i) {
    const ThMeasure& measure = measures_[i];
    const std::uint32_t count = std::exchange(measures_[i].count, 0);
    values_[i] = {filled(measure.values, count), filled(measure.entries, count), filled(measure.indexes, count)};
    any = any || count != 0;
  }
  ThByteKeys& own = turns_.byte_keys;
  if (!chunks.true_codes.empty()) replace_stand_ins(chunks.true_codes);
  dictionaries_ = chunks.dictionaries;
  dictionaries_.push_back({own.first_code, own.bounds, own.text});
  std::uint32_t codes = own.first_code + std::exchange(own.count, 0);
  pairs_.clear();
  if (std::exchange(turns_.has_pairs, 0) != 0) {
    TH_TRY(sort_out_pairs({dictionaries_, codes}, sink.takes_pairs()));
    dictionaries_.push_back({codes, spelled_bounds_.data(), spelled_text_.data()});
    codes += spelled_bounds_.size() - 1;
  }
  const EmittedTexts texts(dictionaries_, codes);
  const std::uint32_t in_step = std::exchange(turns_.rows_in_step, 0);
  if (any)
    TH_TRY(sink.add({keys_, values_, texts, repeated_, pairs_, in_step != 0 && in_step == turns_.inputs[0].rows}));
  repeated_.assign(slots != 0 ? keys_.size() : 0, 0);
  return keep_slots(texts, slots, key_bytes);
}

Result<> EmitColumns::keep_slots(const EmittedTexts& texts, std::uint32_t slots, std::uint32_t key_bytes) {
  TH_CHECK(slots <= TH_LATEST_SLOT + 1);
  // All are read before any is written. For a byte key, this is where it ends in kept_text_.
  std::array<std::int64_t, TH_LATEST_SLOT + 1> kept{};
  kept_text_.clear();
  for (std::uint32_t slot = 0; slot < slots; ++slot) {
    const ThTally& tally = tallies_[turns_.slots[slot] >> 16];
    const std::int64_t& key = tally.keys[turns_.slots[slot] & UINT16_MAX];
    if (tally.form == TH_BYTE_KEYS && key >= 0) kept_text_ += texts[key];
    if (tally.form == TH_BYTE_KEYS && key < 0)
      append_key(kept_text_, pairs_at(&key, 1), 0, [&](std::int64_t code) { return texts[code]; });
    kept[slot] = tally.form == TH_BYTE_KEYS ? std::ssize(kept_text_) : key;
  }
  ThByteKeys& own = turns_.byte_keys;
  if (const std::size_t needed_bytes = kept_text_.size() + key_bytes; needed_bytes > own.capacity_bytes / 2) {
    const std::size_t capacity_bytes = std::max(2 * needed_bytes, kLeastKeyTextBytes);
    TH_TRY(lease_.grow_to(arena_bytes_ + capacity_bytes + kept_text_.size()));
    key_text_ = std::make_unique_for_overwrite<char[]>(capacity_bytes);
    own.text = key_text_.get();
    own.capacity_bytes = static_cast<std::uint32_t>(capacity_bytes);
  }
  std::ranges::copy(kept_text_, own.text);
  for (std::uint32_t slot = 0; slot < slots; ++slot) {
    const std::uint32_t number = turns_.slots[slot] >> 16;
    ThTally& tally = tallies_[number];
    if (tally.form == TH_BYTE_KEYS) {
      own.bounds[own.count + 1] = static_cast<std::uint32_t>(kept[slot]);
      kept[slot] = own.first_code + own.count++;
    }
    turns_.slots[slot] = number << 16 | tally.count;
    tally.keys[tally.count++] = kept[slot];
    ++repeated_[number];
  }
  return {};
}

void EmitColumns::follow_codes(std::uint32_t chunk_codes) {
  const std::int64_t shift = std::int64_t{chunk_codes} - std::exchange(turns_.byte_keys.first_code, chunk_codes);
  if (turns_.byte_keys.count == 0) return;
  for (const ThTally& tally : tallies_) {
    if (tally.form != TH_BYTE_KEYS) continue;
    for (std::int64_t& code : std::span(tally.keys, tally.count)) code += shift;
  }
}

}  // namespace th
