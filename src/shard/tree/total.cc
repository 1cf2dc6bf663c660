#include "shard/tree/total.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/ensure.h"
#include "base/limits.h"

namespace th::slices {
namespace {

// Up to this much goes without a lease, like a worker's other small buffers.
constexpr std::uint64_t kUnleasedBytes = 4_MiB;
// Each may make a cell of a sparse measure. These take a megabyte.
constexpr std::size_t kMostUncheckedIndexes = 16384;
// A tally whose floor would be higher lists all its keys, so that a thousand floors still add up in 64 bits.
constexpr std::int64_t kHighestFloor = std::int64_t{1} << 52;

constexpr auto kOnes = [] {
  std::array<std::int64_t, Emitted::kMostRows> ones{};
  ones.fill(1);
  return ones;
}();
constexpr auto kEachEntry = [] {
  std::array<std::uint16_t, Emitted::kMostRows> entries{};
  std::iota(entries.begin(), entries.end(), 0);
  return entries;
}();

std::vector<abi::TallyView>& scratch_views() {
  thread_local std::vector<abi::TallyView> views;
  return views;
}

// The `count` keys that are likeliest to lead in a longer window: by their score, or by what their entries would
// usually come to, since one large refund should not hide a busy key.
TallyRows likeliest(std::span<const std::int64_t> scores, std::span<const std::int64_t> counts, std::size_t count) {
  constexpr std::size_t kSamples = 256;
  constexpr int kClassShift = 21;  // Leaves the exponent of a float and two more bits.
  const std::size_t stride = scores.size() / kSamples + 1;
  float gains = 0;
  float entries = 1;
  for (std::size_t key = 0; key < scores.size(); key += stride) {
    gains += std::max(static_cast<float>(scores[key]), 0.0F);
    entries += std::max(static_cast<float>(counts[key]), 0.0F);
  }

  // Floats that are not negative sort as their bits do.
  const auto merits = std::make_unique_for_overwrite<std::uint32_t[]>(scores.size());
  std::array<std::uint32_t, 1 << (31 - kClassShift)> classes{};
  for (std::size_t key = 0; key < scores.size(); ++key) {
    const auto by_score = std::bit_cast<std::int32_t>(static_cast<float>(scores[key]));
    const auto by_count = std::bit_cast<std::int32_t>(static_cast<float>(counts[key]) * (gains / entries));
    merits[key] = static_cast<std::uint32_t>(std::max({by_score, by_count, 0}));
    ++classes[merits[key] >> kClassShift];
  }
  std::size_t lowest = classes.size();
  std::size_t candidates = 0;
  while (candidates < count && lowest > 0) candidates += classes[--lowest];

  TallyRows keys(candidates + 1);
  for (std::uint32_t key = 0, found = 0; key < scores.size(); ++key) {
    keys[found] = key;
    found += merits[key] >> kClassShift >= lowest ? 1 : 0;
  }
  keys.pop_back();
  if (candidates > count + count / 8) {
    std::ranges::nth_element(keys, keys.begin() + std::ptrdiff_t(count), std::greater(),
                             [&](auto key) { return merits[key]; });
    keys.resize(count);
  }
  return keys;
}

}  // namespace

Total::Total(const Form& form, const abi::Budget& budget) : form_(form), budget_(budget) {
  tallies_.reserve(form.tallies.size());
  for (const abi::TallyLayout& layout : form.tallies) tallies_.push_back({FlatTally(layout)});
}

bool Total::is_whole() const {
  return std::ranges::all_of(tallies_, [](const Tally& tally) { return tally.floor == 0; });
}

std::span<const std::int64_t> Total::counts_of(std::size_t tally) const {
  return tallies_[tally].flat.cells(form_.tallies[tally].columns.size() - 1).lows();
}

Result<> Total::add(const Emitted& emitted) {
  TH_ENSURE(emitted.keys.size() == tallies_.size(), "a function emits to the tallies of its own stage");
  const auto text_of = [&](std::int64_t code) { return emitted.texts[code]; };
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    form_.tallies[at].key_kind == abi::KeyKind::integer
        ? tallies_[at].flat.enter(emitted.keys[at])
        : tallies_[at].flat.enter(CodedTexts{emitted.keys[at], emitted.texts.size(), text_of});
  }
  // Before the new keys get their cells, of which a wide tally has a thousand each.
  TH_TRY(check_caps());
  const EmittedValues* values = emitted.measures.data();
  for (std::size_t at = 0, indexes = 0; at < tallies_.size(); ++at) {
    const abi::TallyLayout& layout = form_.tallies[at];
    const std::size_t measures = layout.columns.size() - (layout.scalar ? 0 : 1);
    for (std::size_t measure = 0; measure < measures; ++measure, ++values) {
      tallies_[at].flat.add(measure, values->values, values->entries, values->indexes);
      if ((indexes += values->indexes.size()) <= kMostUncheckedIndexes) continue;
      indexes = 0;
      TH_TRY(check_caps());
    }
    if (layout.scalar) continue;
    const auto entries = std::span(kEachEntry)
                             .first(emitted.keys[at].size())
                             .subspan(emitted.repeated.empty() ? 0 : emitted.repeated[at]);
    tallies_[at].flat.add(measures, std::span(kOnes).first(entries.size()), entries, {});
  }
  return {};
}

Result<> Total::add(const Slice& slice) {
  std::vector<abi::TallyView>& views = scratch_views();
  TH_TRY(read_slice(slice, form_, views));
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    Tally& tally = tallies_[at];
    const std::span<const std::uint32_t> keys = tally.flat.locate(views[at]);
    tally.flat.add_located(views[at]);
    const std::int64_t floor = slice.floor(at);
    if (floor == 0) continue;
    if (__builtin_add_overflow(tally.floor, floor, &tally.floor)) return out_of_range();
    tally.listed_by.resize(tally.flat.size());
    views[at].columns.back().values.visit([&, listed_by = tally.listed_by.data()](auto doubt) {
      for (std::size_t row = 0; row < keys.size(); ++row)
        listed_by[keys[row]] += floor - static_cast<std::int64_t>(doubt(row));
    });
  }
  rows_ += slice.rows;
  return check_caps();
}

Result<bool> Total::subtract(const Slice& slice) {
  TH_ENSURE(!slice.abridged() && slice.rows <= rows_, "a slice has the rows that are taken from it");
  std::vector<abi::TallyView>& views = scratch_views();
  TH_TRY(read_slice(slice, form_, views));
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    Tally& tally = tallies_[at];
    const std::span<const std::uint32_t> keys = tally.flat.locate(views[at]);
    if (!tally.flat.subtract_located(views[at])) {
      TH_PROBE("slices.cannot_subtract");
      return false;
    }
    const auto had_them = [&](std::uint32_t key) { return counts_of(at)[key] >= 0 || tally.doubt(key) != 0; };
    TH_ENSURE(form_.tallies[at].scalar || std::ranges::all_of(keys, had_them),
              "a key has the entries that are taken from it");
  }
  TH_PROBE("slices.subtracted");
  rows_ -= slice.rows;
  return true;
}

Result<> Total::check_caps() {
  Footprint least;
  std::uint64_t size_bytes = 0;
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    size_bytes += tallies_[at].flat.size_bytes();
    if (form_.tallies[at].ranking == abi::Ranking::local) continue;
    const Footprint own = tallies_[at].flat.least_footprint();
    least = {least.keys + own.keys, least.bytes + own.bytes};
  }
  TH_TRY(least.check(budget_));
  if (size_bytes > budget_.memory_bytes)
    return fail(Code::budget, "memory", "a slice needs more than the cap on memory");
  return size_bytes > kUnleasedBytes ? lease_.grow_to(size_bytes) : Result<>();
}

// Only a key with an entry is surely of this partition: a slice may list any other as absent.
void Total::end_partition(std::uint32_t partition) {
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    if (!form_.abridges(at, abi::Ranking::local)) continue;
    Tally& tally = tallies_[at];
    const std::span<const std::int64_t> counts = counts_of(at);
    auto next = static_cast<std::uint32_t>(tally.homes.size());
    tally.homes.resize(counts.size(), kUnknown);
    tally.doubts_at_home.resize(counts.size());
    const auto settles = [&](std::uint32_t key) {
      if (counts[key] <= 0) return false;
      tally.homes[key] = partition;
      tally.doubts_at_home[key] = tally.doubt(key);
      return true;
    };
    std::erase_if(tally.homeless, settles);
    for (; next < counts.size(); ++next) {
      if (!settles(next)) tally.homeless.push_back(next);
    }
    tally.listed_by.resize(counts.size());
    for (const std::uint32_t key : tally.homeless) tally.listed_by[key] = 0;
    tally.highest_floor = std::max(tally.highest_floor, std::exchange(tally.floor, 0));
  }
}

void Total::end_partitions() {
  for (Tally& tally : tallies_) {
    if (tally.highest_floor == 0) continue;
    TH_CHECK(tally.floor == 0 && tally.homes.size() == tally.flat.size());
    tally.floor = std::exchange(tally.highest_floor, 0);
    std::ranges::transform(tally.doubts_at_home, tally.listed_by.begin(),
                           [floor = tally.floor](std::int64_t doubt) { return floor - doubt; });
    for (const std::uint32_t key : tally.homeless) tally.listed_by[key] = 0;
  }
}

Bytes Total::keys_in(std::uint32_t partition, std::string_view partial) const {
  std::vector<abi::TallyView>& views = scratch_views();
  TH_CHECK(read_tallies(partial, views) && views.size() == tallies_.size());
  return rewrite(views, [&](const abi::TallyView& view) {
    const Tally& tally = tallies_[&view - views.data()];
    const KeySet::Matches found = tally.flat.keys().find(view);
    TallyRows rows;
    for (std::size_t i = 0; i < found.rows.size(); ++i) {
      const std::uint32_t home = found.numbers[i] < tally.homes.size() ? tally.homes[found.numbers[i]] : kUnknown;
      if (home == partition || home == kUnknown) rows.push_back(found.rows[i]);
    }
    return rows;
  });
}

Slice Total::abridged(std::span<const std::string_view> also, std::size_t whole_keys) {
  return cut(also, whole_keys, 0);
}

// Adds the likeliest keys to these, puts them in order, and returns the floor for all others.
std::int64_t Total::choose_keys(std::size_t at, TallyRows& keys) const {
  const Tally& tally = tallies_[at];
  const std::span<const std::int64_t> scores = tally.flat.cells(0).lows();
  std::vector<std::uint8_t> chosen(scores.size());
  const TallyRows leaders = likeliest(scores, counts_of(at), form_.listed[at]);
  for (const std::uint32_t key : leaders) chosen[key] = 1;
  for (const std::uint32_t key : keys) chosen[key] = 1;

  keys.resize(keys.size() + leaders.size() + 1);
  std::size_t count = 0;
  std::int64_t floor = std::max<std::int64_t>(tally.floor, 1);
  for (std::uint32_t key = 0; key < scores.size(); ++key) {
    keys[count] = key;
    count += chosen[key];
    const std::int64_t upper = std::min(scores[key], kHighestFloor) + tally.doubt(key);
    floor = std::max(floor, upper & (chosen[key] - std::int64_t{1}));
  }
  keys.resize(count);
  return floor;
}

Slice Total::cut(std::span<const std::string_view> also, std::size_t whole_keys, std::size_t abridged_keys) {
  // With some slack, so that a slice is not cut again for every few new keys.
  const auto is_too_long = [&](std::size_t at) {
    const std::size_t listed = form_.listed[at];
    const Tally& tally = tallies_[at];
    return listed != 0 && tally.floor < kHighestFloor && !tally.flat.cells(0).has_carries() &&
           tally.flat.size() > std::max(listed + listed / 4, tally.floor == 0 ? whole_keys : abridged_keys);
  };
  Slice slice{.rows = rows_};
  slice.tallies.reserve(kUsualPartialBytes);
  TallyWriter out(tallies_.size(), {&slice.tallies});
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    Tally& tally = tallies_[at];
    TH_CHECK(tally.highest_floor == 0);
    TallyRows keys;
    std::int64_t floor = kHighestFloor;
    if (is_too_long(at)) {
      TH_PROBE("slices.abridged");
      std::vector<abi::TallyView>& views = scratch_views();
      for (const std::string_view partial : also) {
        if (partial.empty() || !read_tallies(partial, views) || views[at].size() / 2 > form_.listed[at]) continue;
        std::ranges::copy(tally.flat.locate(views[at]), std::back_inserter(keys));
      }
      floor = choose_keys(at, keys);
    }
    if (floor >= kHighestFloor) {
      floor = tally.floor;
      keys = first_rows(tally.flat.size());
      if (floor == 0 && !form_.tallies[at].scalar)
        std::erase_if(keys, [counts = counts_of(at)](std::uint32_t key) { return counts[key] == 0; });
    }
    tally.flat.write(out, keys, floor != 0 ? 1 : 0);
    if (floor == 0) continue;
    out.column(abi::Merge::sum, keys.size(), [&](std::size_t row) { return tally.doubt(keys[row]); });
    slice.floors.resize(tallies_.size());
    slice.floors[at] = floor;
  }
  return slice;
}

}  // namespace th::slices
