#include "shard/tree/total.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/ensure.h"
#include "base/limits.h"
#include "partial/column_loops.h"
#include "rows/column/kernels.h"
#include "shard/run/adder.h"
#include "shard/tree/shortlist.h"
#include "shard/tree/whole_sum.h"

namespace th::slices {
namespace {

// Up to this much goes without a lease, like a worker's other small buffers.
constexpr std::uint64_t kUnleasedBytes = 4_MiB;
// Each may make a cell of a sparse measure. These take a megabyte.
constexpr std::size_t kMostUncheckedIndexes = 16384;
// A Spill hands over no further leaders than those that would raise a floor by this share.
constexpr std::int64_t kFloorOverASpiltSum = 8;
// Fewer slices have mostly the same keys.
constexpr std::size_t kSlicesForAShortlist = 4;
// Merits that differ by less than one part in 500 may count as equal.
constexpr std::int32_t kFinestMerit = 1 << 14;

template <std::int64_t kValue>
constexpr auto kAll = [] {
  std::array<std::int64_t, Emitted::kMostRows> all{};
  all.fill(kValue);
  return all;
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

// How likely a key is to lead in a longer window: by its score, or by what its entries would usually come to, since one
// large refund should not hide a busy key.
class Merit {
 public:
  Merit(std::span<const std::int64_t> scores, std::span<const std::int64_t> counts) : scores_(scores), counts_(counts) {
    constexpr std::size_t kSamples = 128;
    double entries = 1;
    for (std::size_t key = 0; key < scores.size(); key += scores.size() / kSamples + 1) {
      usual_gain_ += std::max(static_cast<double>(scores[key]), 0.0);
      entries += std::max(static_cast<double>(counts[key]), 0.0);
    }
    usual_gain_ /= entries;
  }

  double operator()(std::size_t key) const {
    return std::max(static_cast<double>(scores_[key]), static_cast<double>(counts_[key]) * usual_gain_);
  }

  // About twice `count` keys, and a score that no other key is above.
  std::pair<TallyRows, std::int64_t> candidates(std::size_t count) const {
    // The bar is this sample from the top, so that it leaves too few keys in one case of 100.
    constexpr std::size_t kSamplesAbove = 16;
    const std::size_t stride = std::max<std::size_t>(2 * count / kSamplesAbove, 1);
    if (scores_.size() <= 3 * count) return {first_rows(scores_.size()), 0};
    std::vector<double> samples;
    samples.reserve(scores_.size() / stride + 1);
    for (std::size_t key = 0; key < scores_.size(); key += stride) samples.push_back((*this)(key));
    const auto last = samples.begin() + std::ptrdiff_t(2 * count / stride);
    std::ranges::partial_sort(samples, last + 1, std::greater());
    const auto whole = [](double value) {
      return static_cast<std::int64_t>(std::clamp<double>(value, 0, kHighestFloor));
    };
    const std::int64_t most_score = whole(*last);
    const std::int64_t most_count = whole(*last / usual_gain_);
    TallyRows keys;
    keys.reserve(3 * count);
    for (std::uint32_t key = 0; key < scores_.size(); ++key) {
      if (scores_[key] > most_score || counts_[key] > most_count) [[unlikely]]
        keys.push_back(std::uint32_t{key});
    }
    return {std::move(keys), most_score};
  }

 private:
  std::span<const std::int64_t> scores_;
  std::span<const std::int64_t> counts_;
  double usual_gain_ = 1;
};

}  // namespace

// Under a threshold, most slices have the same minimum.
void Total::Tally::count_holders(const abi::TallyView& added) {
  holders.resize(added.columns.size());
  for (std::size_t at = 0; at < holders.size(); ++at) {
    if (added.columns[at].header.sparse) continue;
    const abi::Wide best = flat.cells(at)[0];
    if (holders[at].value != best) holders[at] = {best};
    holders[at].rows += added.columns[at].values.wide(0) == best ? 1 : 0;
  }
}

bool Total::Tally::keeps_a_holder(std::size_t column, std::span<const std::int64_t> removed) {
  return column < holders.size() && holders[column].rows > 0 && holders[column].value == flat.cells(column)[0] &&
         (holders[column].rows -= std::ranges::count(removed, holders[column].value.low)) > 0;
}

Total::Total(const Form& form, const abi::Budget& budget) : form_(form), budget_(budget) {
  tallies_.reserve(form.tallies.size());
  for (const abi::TallyLayout& layout : form.tallies) tallies_.push_back({FlatTally(layout)});
}

void Total::clear() {
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    Tally& tally = tallies_[at];
    TH_CHECK(!tally.spill && tally.homes.empty());
    form_.tallies[at].scalar ? void(tally.flat = FlatTally(form_.tallies[at])) : tally.flat.clear();
    tally.floor = 0;
    tally.listed_by.clear();
  }
  rows_ = 0;
}

bool Total::is_whole() const {
  return std::ranges::all_of(tallies_, [](const Tally& tally) { return tally.floor == 0; });
}

std::span<const std::int64_t> Total::counts_of(std::size_t tally) const {
  return tallies_[tally].flat.cells(form_.tallies[tally].columns.size() - 1).lows();
}

void Total::negate_sums(std::span<EmittedValues> measures) {
  std::size_t count = 0;
  for (const EmittedValues& measure : measures) count += measure.values.size();
  negated_.resize(std::max(negated_.size(), count));
  std::int64_t* out = negated_.data();
  for (auto measure = measures.begin(); const abi::TallyLayout& layout : form_.tallies) {
    for (const abi::ColumnHeader column : std::span(layout.columns).first(layout.columns.size() - !layout.scalar)) {
      std::span<const std::int64_t>& values = measure++->values;
      if (column.merge != abi::Merge::sum || values.empty()) continue;
      is_spoilt_ = is_spoilt_ || extremes_of(values).lowest == INT64_MIN;
      std::ranges::transform(values, out, [](std::uint64_t value) { return static_cast<std::int64_t>(-value); });
      values = {std::exchange(out, out + values.size()), values.size()};
    }
  }
}

Result<> Total::add(const Emitted& emitted) {
  TH_ENSURE(emitted.keys.size() == tallies_.size(), "a function emits to the tallies of its own stage");
  absl::InlinedVector<EmittedValues, 8> all_values(emitted.measures.begin(), emitted.measures.end());
  if (removes_) negate_sums({all_values.data(), all_values.size()});
  absl::InlinedVector<std::span<const std::uint16_t>, 8> new_entries;
  for (std::size_t at = 0, measure = 0; at < tallies_.size(); ++at) {
    const abi::TallyLayout& layout = form_.tallies[at];
    Tally& tally = tallies_[at];
    std::span<const std::int64_t> keys = emitted.keys[at];
    const std::uint32_t repeated = emitted.repeated.empty() ? 0 : emitted.repeated[at];
    if (repeated == 0 && keys.size() >= spills_.least_batch && form_.listed[at] != 0 &&
        spill(at, keys, emitted.texts, all_values[measure])) {
      keys = {};
      all_values[measure] = {};
    }
    if (!enter_pairs(tally.flat, emitted, at)) enter_keys(tally.flat, keys, emitted.texts);
    new_entries.push_back(std::span(kEachEntry).first(keys.size()).subspan(repeated));
    measure += layout.columns.size() - (layout.scalar ? 0 : 1);
  }
  // Before the new keys get their cells, of which a wide tally has a thousand each.
  TH_TRY(check_caps());
  const EmittedValues* values = all_values.data();
  for (std::size_t at = 0, indexes = 0; at < tallies_.size(); ++at) {
    const abi::TallyLayout& layout = form_.tallies[at];
    const std::size_t measures = layout.columns.size() - (layout.scalar ? 0 : 1);
    for (std::size_t measure = 0; measure < measures; ++measure, ++values) {
      if (removes_ && layout.columns[measure].merge != abi::Merge::sum) {
        is_spoilt_ |= tallies_[at].flat.holds_any(measure, values->values, values->entries, values->indexes) &&
                      !tallies_[at].keeps_a_holder(measure, values->values);
      } else {
        tallies_[at].flat.add(measure, values->values, values->entries, values->indexes);
      }
      if ((indexes += values->indexes.size()) <= kMostUncheckedIndexes) continue;
      indexes = 0;
      TH_TRY(check_caps());
    }
    const auto counts = std::span(removes_ ? kAll<-1> : kAll<1>).first(new_entries[at].size());
    if (!layout.scalar) tallies_[at].flat.add(measures, counts, new_entries[at], {});
  }
  return {};
}

Result<> Total::add(const Slice& slice) {
  if (WholeSum::is_dense(slice)) return add(WholeSum::spelled(slice));
  std::vector<abi::TallyView>& views = scratch_views();
  TH_TRY(read_slice(slice, form_, views));
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    Tally& tally = tallies_[at];
    const std::span<const std::uint32_t> keys = tally.flat.locate(views[at]);
    tally.flat.add_located(views[at]);
    if (form_.tallies[at].scalar) tally.count_holders(views[at]);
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

// 85 for the usual top of 20, whose forecast names up to 76 keys.
std::uint32_t Total::leaders_of(std::size_t tally) const { return form_.listed[tally] / 3; }

Result<> Total::add(std::span<const Slice* const> slices) {
  // They lie anywhere in memory, so each is fetched while the one before it is read.
  const auto fetch_after = [slices](std::size_t at) {
    constexpr std::size_t kFetchedBytes = 6_KiB;
    const std::string_view next = at + 1 < slices.size() ? slices[at + 1]->tallies : std::string_view();
    rows::prefetch(next.data(), std::min(next.size(), kFetchedBytes));
  };
  std::size_t size_bytes = 0;
  for (const Slice* slice : slices) size_bytes += slice->tallies.size();
  if (!shortlists() || slices.size() < kSlicesForAShortlist) {
    for (std::size_t at = 0; at < slices.size(); ++at) fetch_after(at), TH_TRY(add(*slices[at]));
    return {};
  }

  TH_PROBE("slices.shortlisted");
  Shortlist shortlist(size_bytes);
  std::vector<abi::TallyView>& views = scratch_views();
  absl::InlinedVector<const Slice*, 64> weighed;
  for (std::size_t at = 0; at < slices.size(); ++at) {
    fetch_after(at);
    TH_TRY(read_slice(*slices[at], form_, views));
    const auto is_plain = [](const auto& column) { return !column.header.sparse && column.values.width() <= 8; };
    if (Shortlist::takes(*slices[at]) && std::ranges::all_of(views[0].columns, is_plain)) {
      shortlist.weigh(views[0], weighed.emplace_back(slices[at])->floor(0));
    } else {
      TH_TRY(add(*slices[at]));
    }
  }
  Tally& tally = tallies_[0];
  const KeySet& keys = tally.flat.keys();
  // The earlier keys are of other partitions.
  const auto first_key = static_cast<std::uint32_t>(tally.homes.size());
  for (std::uint32_t key = first_key; key < keys.size(); ++key)
    shortlist.weigh(keys, key, tally.flat.cells(0).lows()[key]);
  if (tally.spill) {
    for (const Spill::Leader leader : tally.spill->leaders(leaders_of(0))) shortlist.weigh(leader);
  }
  std::int64_t bound = shortlist.choose(leaders_of(0));
  for (const Slice* slice : weighed) {
    TH_TRY(read_tallies(slice->tallies, views));
    if (__builtin_add_overflow(tally.floor, slice->floor(0), &tally.floor)) return out_of_range();
    const std::span<const std::uint32_t> rows = shortlist.pick(views[0].size());
    if (rows.size() < views[0].size()) bound = std::max<std::int64_t>(bound, 1);
    for (std::size_t first = 0; first < rows.size(); first += Emitted::kMostRows)
      add_rows(views[0], slice->floor(0),
               rows.subspan(first, std::min<std::size_t>(rows.size() - first, Emitted::kMostRows)));
    rows_ += slice->rows;
    TH_TRY(check_caps());
  }
  if (__builtin_add_overflow(tally.floor, bound, &tally.floor)) return out_of_range();
  tally.listed_by.resize(keys.size());
  for (std::uint32_t key = 0; key < keys.size(); ++key)
    tally.listed_by[key] += shortlist.is_chosen(keys, key) ? bound : 0;
  return {};
}

// Of a slice with only this tally.
void Total::add_rows(const abi::TallyView& view, std::int64_t floor, std::span<const std::uint32_t> rows) {
  Tally& tally = tallies_[0];
  using Column = std::array<std::int64_t, Emitted::kMostRows>;
  Column keys;    // NOLINT(*-member-init): filled as far as it is read
  Column values;  // NOLINT(*-member-init): likewise
  const auto gather = [rows](const abi::Ints& all, Column& some) {
    all.visit([&](auto value) {
      std::ranges::transform(rows, some.begin(), [value](auto row) { return static_cast<std::int64_t>(value(row)); });
    });
    return std::span<const std::int64_t>(some).first(rows.size());
  };
  if (view.header.key_kind == abi::KeyKind::integer) {
    tally.flat.enter(gather(view.keys, keys));
  } else {
    std::iota(keys.begin(), keys.begin() + std::ssize(rows), 0);
    const auto text_of = [&](std::int64_t code) { return view.bytes_key(rows[code]); };
    tally.flat.enter(CodedTexts{std::span(keys).first(rows.size()), static_cast<std::uint32_t>(rows.size()), text_of});
  }
  const auto entries = std::span(kEachEntry).first(rows.size());
  for (std::size_t at = 0; at < form_.tallies[0].columns.size(); ++at)
    tally.flat.add(at, gather(view.columns[at].values, values), entries, {});
  const std::span<const std::uint32_t> numbers = tally.flat.numbers_of(entries, true);
  if (floor == 0) return;
  tally.listed_by.resize(tally.flat.size());
  std::int64_t* const listed_by = tally.listed_by.data();
  const std::span doubts = gather(view.columns.back().values, values);
  for (std::size_t at = 0; at < numbers.size(); ++at) listed_by[numbers[at]] += floor - doubts[at];
}

Result<bool> Total::end_removing() {
  removes_ = false;
  if (is_spoilt_) {
    TH_PROBE("slices.cannot_subtract");
    return false;
  }
  TH_PROBE("slices.subtracted");
  TH_ENSURE(rows_ <= INT64_MAX, "a slice has the rows that are taken from it");
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    const bool is_exact = !form_.tallies[at].scalar && tallies_[at].floor == 0 && tallies_[at].homes.empty();
    TH_ENSURE(!is_exact || counts_of(at).empty() || extremes_of(counts_of(at)).lowest >= 0,
              "a key has the entries that are taken from it");
  }
  return true;
}

// False if the batch is to be tallied.
bool Total::spill(std::size_t at, std::span<const std::int64_t> keys, const EmittedTexts& texts,
                  const EmittedValues& sums) {
  Tally& tally = tallies_[at];
  const abi::TallyLayout& layout = form_.tallies[at];
  if ((tally.floor == 0 && needs_all_keys_) || layout.columns.size() != 2 || sums.values.size() != keys.size() ||
      !count_up(sums.entries))
    return false;
  if (layout.key_kind != abi::KeyKind::integer) {
    if (!tally.spill) tally.tokens = std::make_unique<TextTokens>();
    keys = tally.tokens->of(keys, texts);
    if (keys.empty()) return false;
  }
  TH_PROBE("slices.spilt");
  if (!tally.spill) tally.spill = std::make_unique<Spill>(spills_.rows);
  return tally.spill->add({keys, sums.values}, removes_ ? -1 : 1);
}

// The rows of a spill are like a slice that lists the keys that were exact before, and its own leaders.
Result<> Total::end_spills() {
  spills_ = {};
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    Tally& tally = tallies_[at];
    const std::unique_ptr<Spill> spill = std::move(tally.spill);
    if (!spill) continue;
    const KeySet& keys = tally.flat.keys();
    for (std::uint32_t key = 0; key < keys.size(); ++key) {
      if (tally.doubt(key) == 0) spill->choose(TextTokens::like(keys, key));
    }
    for (const Spill::Leader leader : spill->leaders(leaders_of(at))) {
      if (leader.sum > tally.floor / kFloorOverASpiltSum) spill->choose(leader);
    }
    const std::int64_t bound = spill->hand_over([&](Spill::Rows rows, std::span<const std::int64_t> counts) {
      const auto entries = std::span(kEachEntry).first(counts.size());
      tally.tokens ? tally.tokens->enter(rows.keys, tally.flat) : tally.flat.enter(rows.keys);
      tally.flat.add(0, rows.values, entries, {});
      tally.flat.add(1, counts, entries, {});
    });
    if (__builtin_add_overflow(tally.floor, bound, &tally.floor)) return out_of_range();
    tally.listed_by.resize(keys.size());
    for (std::uint32_t key = 0; key < keys.size(); ++key)
      tally.listed_by[key] += spill->is_chosen(TextTokens::like(keys, key)) ? bound : 0;
  }
  return check_caps();
}

Result<> Total::check_caps() {
  Footprint least;
  std::uint64_t size_bytes = 0;
  for (std::size_t at = 0; at < tallies_.size(); ++at) {
    size_bytes += tallies_[at].flat.size_bytes() + (tallies_[at].spill ? tallies_[at].spill->size_bytes() : 0);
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

// Adds the likeliest keys to these, puts them in order, and returns the floor for all others.
std::int64_t Total::choose_keys(std::size_t at, std::uint32_t count, TallyRows& keys) const {
  const Tally& tally = tallies_[at];
  const std::span<const std::int64_t> scores = tally.flat.cells(0).lows();
  const Merit merit(scores, counts_of(at));
  const auto [candidates, most_score] = merit.candidates(count);
  std::vector<std::uint64_t> chosen((scores.size() + 63) / 64);
  for (const std::uint32_t key : keys) chosen[key / 64] |= std::uint64_t{1} << (key % 64);

  // Bisection has no branch to mispredict, and need not find the exact bar. Floats sort as their bits do.
  std::vector<std::int32_t> merits(candidates.size());
  std::ranges::transform(candidates, merits.begin(), [&](std::uint32_t key) {
    return std::bit_cast<std::int32_t>(static_cast<float>(merit(key)));
  });
  std::int32_t bar = INT32_MAX;
  for (std::int32_t step = 1 << 30; step >= kFinestMerit; step /= 2) {
    std::uint32_t above = 0;
    for (const std::int32_t each : merits) above += each > bar - step ? 1 : 0;
    if (above <= count) bar -= step;
  }
  std::int64_t floor = std::max<std::int64_t>(tally.floor + most_score, 1);
  for (std::size_t i = 0; i < candidates.size(); ++i) {
    const std::uint32_t key = candidates[i];
    chosen[key / 64] |= std::uint64_t{merits[i] > bar} << (key % 64);
    const auto is_chosen = static_cast<std::int64_t>(chosen[key / 64] >> (key % 64) & 1);
    floor = std::max(floor, (std::min(scores[key], kHighestFloor) + tally.doubt(key)) & (is_chosen - 1));
  }
  keys.clear();
  rows::for_each_set(static_cast<std::uint32_t>(scores.size()), chosen.data(),
                     [&](std::uint32_t key) { keys.push_back(key); });
  return floor;
}

Slice Total::cut(std::span<const std::string_view> also, Cut how, std::size_t abridged_keys) {
  // With some slack, so that a slice is not cut again for every few new keys.
  const auto is_too_long = [&](std::size_t at) {
    const std::size_t listed = how.listed(form_, at);
    const Tally& tally = tallies_[at];
    const std::size_t slack = listed / (how.forecast.empty() ? 4 : 2);
    return listed != 0 && tally.floor < kHighestFloor && !tally.flat.cells(0).has_carries() &&
           tally.flat.size() > std::max(listed + slack, tally.floor == 0 ? how.whole_keys : abridged_keys);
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
      const auto list = [&](std::string_view partial) {
        if (partial.empty() || !read_tallies(partial, views) || views[at].size() / 2 > form_.listed[at]) return;
        std::ranges::copy(tally.flat.locate(views[at]), std::back_inserter(keys));
      };
      std::ranges::for_each(also, list);
      if (!how.forecast.empty()) list(keys_of_forecast(how.forecast, form_));
      floor = choose_keys(at, how.listed(form_, at), keys);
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
