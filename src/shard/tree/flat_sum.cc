#include "shard/tree/flat_sum.h"

#include "base/ensure.h"
#include "partial/column_loops.h"

namespace th::slices {
namespace {

// Below the highest floor of a Total, so that such a slice can be added to others.
constexpr double kMostMagnitude = 0x1p51;
// With more codes than this, each entry's text is looked up by itself.
constexpr std::uint32_t kMostNumberedCodes = 256;

constexpr auto kOnes = [] {
  std::array<std::int64_t, Emitted::kMostRows> ones{};
  ones.fill(1);
  return ones;
}();

auto unfit() { return fail(Code::unavailable, FlatSum::kUnfit, "the rows do not fit their roster"); }

std::int64_t flip_of(abi::Merge merge) { return merge == abi::Merge::max ? -1 : 0; }

}  // namespace

FlatSum::FlatSum(const Roster& roster)
    : roster_(roster), sums_(roster.sums(), 0), extremes_(roster.extremes(), kNoExtreme) {}

Result<> FlatSum::add_magnitude(double more) {
  magnitude_ += more;
  return magnitude_ < kMostMagnitude ? Result<>() : unfit();
}

// False if a whole tally lacks one.
bool FlatSum::find_slots(const Roster::Tally& tally, std::span<const std::int64_t> keys, const EmittedTexts& texts,
                         Slots slots) {
  if (tally.keys.kind() == abi::KeyKind::integer) {
    tally.find_slots(keys, slots.data());
  } else if (texts.size() > kMostNumberedCodes) {
    std::ranges::transform(keys, slots.begin(), [&](std::int64_t code) { return tally.slot_of(texts[code]); });
  } else {
    std::array<std::uint32_t, kMostNumberedCodes> of_codes;  // NOLINT(*-member-init): filled as far as it is read
    std::fill_n(of_codes.begin(), texts.size(), UINT32_MAX);
    std::ranges::transform(keys, slots.begin(), [&](std::int64_t code) {
      if (of_codes[code] == UINT32_MAX) [[unlikely]]
        of_codes[code] = tally.slot_of(texts[code]);
      return of_codes[code];
    });
  }
  return tally.is_top || std::ranges::all_of(slots, [&](std::uint32_t slot) { return slot < tally.others; });
}

// Adds a whole tally's entries by vectors, if they have a few neighbouring keys and one value for each sum.
bool FlatSum::add_if_few(const Roster::Tally& tally, std::span<const std::int64_t> keys, const EmittedTexts& texts,
                         std::span<const EmittedValues> measures) {
  if (tally.is_top || keys.empty()) return false;
  const auto [lowest, highest] = extremes_of(keys);
  if (Int128{highest} - lowest >= Int128{kMostComparedGroups}) return false;
  for (std::size_t at = 0; at < measures.size(); ++at) {
    if (tally.columns[at].merge != abi::Merge::sum || measures[at].values.size() != keys.size()) return false;
    if (!count_up(measures[at].entries)) return false;
  }
  const auto groups = static_cast<std::size_t>(highest - lowest) + 1;
  const auto counts = sums_by_group(keys, lowest, groups, std::span(kOnes).first(keys.size()));
  std::array<std::uint32_t, kMostComparedGroups> slots{};
  for (std::size_t group = 0; group < groups; ++group) {
    const std::int64_t key = lowest + static_cast<std::int64_t>(group);
    if (counts[group] == 0) continue;
    slots[group] = tally.keys.kind() == abi::KeyKind::integer ? tally.slot_of(key) : tally.slot_of(texts[key]);
    if (slots[group] >= tally.others) return false;
  }
  for (std::size_t at = 0; at <= measures.size(); ++at) {
    const auto sums = at < measures.size() ? sums_by_group(keys, lowest, groups, measures[at].values) : counts;
    add_sums(tally.columns[at].first, std::span(slots).first(groups), tally.others, std::span(sums).first(groups));
  }
  return true;
}

void FlatSum::add_sums(std::uint32_t first, Slots slots, std::uint32_t last_slot,
                       std::span<const std::int64_t> values) {
  std::uint64_t* const cells = &sums_[first];
  const std::uint64_t sign = sign_;
  for (std::size_t at = 0; at < values.size(); ++at) cells[std::min(slots[at], last_slot)] += sign * values[at];
}

// A bucket takes only gains, so it bounds each of its keys.
void FlatSum::add_scores(const Roster::Tally& tally, Slots slots, std::span<const std::int64_t> values) {
  std::uint64_t* const cells = &sums_[tally.columns[0].first];
  const std::uint64_t sign = sign_;
  const std::uint32_t others = tally.others;
  for (std::size_t at = 0; at < values.size(); ++at) {
    const std::int64_t dropped = values[at] >> 63 & -std::int64_t{slots[at] >= others};
    cells[slots[at]] += sign * (values[at] & ~dropped);
  }
}

Result<> FlatSum::add_extremes(Roster::Column column, Slots slots, std::uint32_t last_slot,
                               std::span<const std::int64_t> values) {
  std::int64_t* const cells = &extremes_[column.first];
  const std::int64_t flip = flip_of(column.merge);
  for (std::size_t at = 0; at < values.size(); ++at) {
    const std::int64_t value = values[at] ^ flip;
    std::int64_t& cell = cells[std::min(slots[at], last_slot)];
    if (value == kNoExtreme || (sign_ != 1 && value <= cell)) return unfit();
    cell = std::min(cell, value);
  }
  return {};
}

Result<> FlatSum::add_scalar(Roster::Column column, std::span<const std::int64_t> values) {
  if (column.merge == abi::Merge::sum) {
    sums_[column.first] += sign_ * sum_of(values);
    return {};
  }
  const auto [lowest, highest] = extremes_of(values);
  const std::int64_t extreme = column.merge == abi::Merge::min ? lowest : highest;
  std::uint32_t only = 0;
  return add_extremes(column, {&only, 1}, 0, {&extreme, 1});
}

// The first `repeated` entries have been counted.
Result<> FlatSum::add_keyed(const Roster::Tally& tally, std::span<const std::int64_t> keys, std::uint32_t repeated,
                            const EmittedTexts& texts, std::span<const EmittedValues> measures) {
  if (repeated == 0 && add_if_few(tally, keys, texts, measures)) return {};
  std::array<std::uint32_t, Emitted::kMostRows> of_entries;  // NOLINT(*-member-init): filled as far as it is read
  std::array<std::uint32_t, Emitted::kMostRows> of_values;   // NOLINT(*-member-init): likewise
  const Slots entries = std::span(of_entries).first(keys.size());
  if (!find_slots(tally, keys, texts, entries)) return unfit();
  for (std::size_t at = 0; at < measures.size(); ++at) {
    const auto& [values, places, indexes] = measures[at];
    Slots slots = entries;
    if (places.size() != entries.size() || !count_up(places)) {
      slots = std::span(of_values).first(places.size());
      std::ranges::transform(places, slots.begin(), [entries](std::uint16_t place) { return entries[place]; });
    }
    if (tally.columns[at].merge != abi::Merge::sum) {
      TH_TRY(add_extremes(tally.columns[at], slots, tally.others, values));
    } else if (tally.is_top && at == 0) {
      add_scores(tally, slots, values);
    } else {
      add_sums(tally.columns[at].first, slots, tally.others, values);
    }
  }
  // All other keys share one count, to which each addition would have to wait for the last.
  const std::uint32_t others = tally.others;
  std::uint32_t listed = 0;
  for (const std::uint32_t slot : entries.subspan(repeated)) {
    of_values[listed] = slot;
    listed += slot < others ? 1 : 0;
  }
  const std::uint32_t counts = tally.columns.back().first;
  add_sums(counts, std::span(of_values).first(listed), others, std::span(kOnes).first(listed));
  sums_[counts + others] += sign_ * (entries.size() - repeated - listed);
  return {};
}

Result<> FlatSum::add(const Emitted& emitted) {
  TH_ENSURE(emitted.keys.size() == roster_.tallies().size(), "a function emits to the tallies of its own stage");
  std::span rest = emitted.measures;
  for (std::size_t at = 0; at < emitted.keys.size(); ++at) {
    const Roster::Tally& tally = roster_.tallies()[at];
    const bool scalar = roster_.form().tallies[at].scalar;
    const std::span measures = rest.first(tally.columns.size() - (scalar ? 0 : 1));
    rest = rest.subspan(measures.size());
    for (std::size_t column = 0; column < measures.size(); ++column) {
      const std::span values = measures[column].values;
      if (values.empty()) continue;
      if (tally.columns[column].merge == abi::Merge::sum)
        TH_TRY(add_magnitude(static_cast<double>(magnitude_of(values))));
      if (scalar) TH_TRY(add_scalar(tally.columns[column], values));
    }
    const std::uint32_t repeated = emitted.repeated.empty() ? 0 : emitted.repeated[at];
    if (!scalar) TH_TRY(add_keyed(tally, emitted.keys[at], repeated, emitted.texts, measures));
  }
  return {};
}

Slice FlatSum::slice() const {
  const std::span tallies = roster_.tallies();
  const std::span sums(reinterpret_cast<const std::int64_t*>(sums_.data()), sums_.size());
  Slice slice{.rows = sums_[0]};
  slice.tallies.reserve(kUsualPartialBytes + sums.size() * 4);
  TallyWriter out(tallies.size(), {&slice.tallies});
  for (std::size_t at = 0; at < tallies.size(); ++at) {
    const Roster::Tally& tally = tallies[at];
    const abi::TallyHeader header{.key_kind = tally.keys.kind(), .keep = 0};
    TallyRows keys = first_rows(tally.others);
    std::int64_t floor = 0;
    if (roster_.form().tallies[at].scalar) {
      out.tally(header, tally.columns.size(), 1, [](std::size_t /*row*/) { return std::int64_t{0}; }, {});
    } else {
      const std::span counts = sums.subspan(tally.columns.back().first);
      if (counts[tally.others] != 0) {
        const std::span buckets = sums.subspan(tally.columns[0].first + tally.others, tally.numbers.size());
        floor = std::max<std::int64_t>(extremes_of(buckets).highest, 1);
      }
      if (floor == 0) std::erase_if(keys, [counts](std::uint32_t key) { return counts[key] == 0; });
      // Only the best of a local top matter, and whoever needs a key below the floor needs them all.
      if (floor != 0 && roster_.form().abridges(at, abi::Ranking::local))
        std::erase_if(keys, [&](std::uint32_t key) { return sums[tally.columns[0].first + key] <= floor; });
      tally.keys.write(out, header, tally.columns.size() + (floor != 0 ? 1 : 0), keys);
    }
    for (const auto [merge, first] : tally.columns) {
      if (merge == abi::Merge::sum) {
        out.column(merge, keys.size(), [&](std::size_t row) { return sums[first + keys[row]]; });
        continue;
      }
      out.column(merge, keys.size(), [&](std::size_t row) {
        const std::int64_t cell = extremes_[first + keys[row]];
        if (cell != kNoExtreme) return abi::Wide{cell ^ flip_of(merge)};
        return merge == abi::Merge::min ? abi::kNoMinimum : abi::kNoMaximum;
      });
    }
    if (floor == 0) continue;
    out.column(abi::Merge::sum, keys.size(), [](std::size_t /*row*/) { return std::int64_t{0}; });
    slice.floors.resize(tallies.size());
    slice.floors[at] = floor;
  }
  return slice;
}

}  // namespace th::slices
