#include "partial/leaders.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <bit>

#include "partial/key_set.h"
#include "partial/seat_search.h"

namespace th {
namespace {

constexpr std::size_t kMostLeaders = 24576;
constexpr std::size_t kLeastBuckets = 512;
constexpr std::size_t kMostBuckets = 4096;
constexpr std::size_t kRowsInABucket = 8;
constexpr int kMostEvictions = 64;

// Calls visit(key, value) for each row.
template <class Visit>
void each_row(const abi::TallyView& tally, Visit visit) {
  const std::size_t rows = tally.size();
  tally.keys.visit([&](auto key) {
    tally.columns[0].values.visit([&](auto value) {
      for (std::size_t row = 0; row < rows; ++row)
        visit(static_cast<std::int64_t>(key(row)), static_cast<std::int64_t>(value(row)));
    });
  });
}

// It points into the numbers.
abi::TallyView view_of(std::span<const std::int64_t> keys, std::span<const std::int64_t> values) {
  const auto ints = [](std::span<const std::int64_t> numbers) {
    return abi::Ints(sizeof numbers[0], {reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes()});
  };
  return {.keys = ints(keys), .columns = {{.values = ints(values)}}};
}

// The keys with about the highest sums. Only those in the fullest buckets are added up.
std::vector<std::int64_t> likely_leaders(std::span<const abi::TallyView* const> tallies, std::size_t rows,
                                         std::size_t count) {
  const auto capped = [most = INT64_MAX / static_cast<std::int64_t>(rows)](std::int64_t value) {
    return std::clamp<std::int64_t>(value, 0, most);
  };
  std::vector<std::int64_t> weights(std::bit_ceil(std::clamp<std::size_t>(rows / 8, count + 1, 1 << 16)));
  const auto weight_of = [data = weights.data(), size = weights.size()](std::int64_t key) -> std::int64_t& {
    return data[Spot(key).first(size)];
  };
  for (const abi::TallyView* tally : tallies)
    each_row(*tally, [=](std::int64_t key, std::int64_t value) { weight_of(key) += capped(value); });
  const std::int64_t bar = weights[best_rows(view_of(weights, weights), count + 1).back()];

  std::vector<std::int64_t> keys(rows);
  std::vector<std::int64_t> values(rows);
  std::size_t found = 0;
  for (const abi::TallyView* tally : tallies) {
    each_row(*tally, [&](std::int64_t key, std::int64_t value) {
      keys[found] = key;
      values[found] = capped(value);
      found += weight_of(key) >= bar ? 1 : 0;
    });
  }
  KeySet distinct(abi::KeyKind::integer);
  const TallyRows numbers = distinct.insert(view_of(std::span(keys).first(found), {}));
  std::vector<std::int64_t> candidates(distinct.size());
  std::vector<std::int64_t> sums(distinct.size());
  for (std::size_t row = 0; row < found; ++row) {
    candidates[numbers[row]] = keys[row];
    sums[numbers[row]] += values[row];
  }
  keys.clear();
  for (const std::uint32_t row : best_rows(view_of(candidates, sums), count)) keys.push_back(candidates[row]);
  return keys;
}

}  // namespace

Leaders::Leaders(std::span<const abi::TallyView* const> tallies, std::size_t count, std::span<const std::int64_t> known,
                 std::uint32_t fineness) {
  std::size_t rows = 0;
  for (const abi::TallyView* tally : tallies) rows += tally->size();
  std::vector<std::int64_t> keys = likely_leaders(tallies, rows, std::min(count, kMostLeaders / 2));
  std::ranges::copy(known.first(std::min(known.size(), kMostLeaders / 2)), std::back_inserter(keys));
  const std::shared_ptr<Roster> roster = seat(keys);
  roster->chosen_from = rows;
  const std::size_t buckets = std::bit_ceil(std::clamp(rows / kRowsInABucket, kLeastBuckets, kMostBuckets));
  buckets_.resize(buckets * fineness);
  sums_.resize(roster->taken.size());
  roster_ = roster;
}

// Cuckoo hashing of keys that may repeat. A key that finds no place is left to the buckets.
std::shared_ptr<Leaders::Roster> Leaders::seat(std::span<const std::int64_t> keys) {
  const std::size_t places = std::bit_ceil(std::max<std::size_t>(keys.size() * 5 / 2, 4));
  std::vector<std::optional<std::int64_t>> seated(places);
  for (const std::int64_t key : keys) {
    std::optional<std::int64_t> homeless = key;
    std::size_t place = Spot(key).first(places);
    if (seated[place] == key || seated[Spot(key).second(places)] == key) continue;
    for (int evictions = 0; homeless && evictions < kMostEvictions; ++evictions) {
      std::swap(homeless, seated[place]);
      if (homeless) place ^= Spot(*homeless).first(places) ^ Spot(*homeless).second(places);
    }
  }
  auto roster = std::make_shared<Roster>();
  roster->keys.resize(places);
  for (std::uint32_t place = 0; place < places; ++place) {
    std::int64_t& key = roster->keys[place];
    if (seated[place]) {
      key = *seated[place];
      roster->taken.push_back(place);
      roster->leaders.push_back(key);
      roster->magnitudes.note({key});
    }
    while (!seated[place] && (Spot(key).first(places) == place || Spot(key).second(places) == place)) ++key;
  }
  return roster;
}

bool Leaders::add(const abi::TallyView& tally) {
  absl::FixedArray<std::uint64_t, 2 * kMostBuckets> cells(roster_->keys.size() + buckets_.size(), 0);
  most_total_ += add_by_seat(roster_->keys, tally, cells);
  added_ += tally.size();
  return most_total_ <= INT64_MAX && fold_in(cells);
}

// `cells` has a sum for each place, then for each bucket.
bool Leaders::fold_in(std::span<std::uint64_t> cells) {
  constexpr int kBucketBits = 14;
  for (std::size_t i = 0; i < sums_.size(); ++i) sums_[i] += static_cast<std::int64_t>(cells[roster_->taken[i]]);
  std::uint64_t* __restrict const exact = cells.last(buckets_.size()).data();
  std::int16_t* __restrict const buckets = buckets_.data();
  const std::size_t count = buckets_.size();
  const int old_bits = unit_bits_;
  std::uint64_t all = 0;
  for (std::size_t i = 0; i < count; ++i)
    all |= exact[i] += std::uint64_t{static_cast<std::uint16_t>(buckets[i])} << old_bits;
  if (all > INT64_MAX / 2) return false;
  const int bits = unit_bits_ = std::max<int>(std::bit_width(all), kBucketBits) - kBucketBits;
  const std::uint64_t round_up = (std::uint64_t{1} << bits) - 1;
  for (std::size_t i = 0; i < count; ++i) buckets[i] = static_cast<std::int16_t>((exact[i] + round_up) >> bits);
  std::int16_t highest = 0;
  for (std::size_t i = 0; i < count; ++i) highest = std::max(highest, buckets[i]);
  ceiling_ = std::int64_t{highest} << bits;
  return true;
}

void Leaders::write(TallyWriter& out, const abi::TallyHeader& header) const {
  const abi::TallyView all = view_of(roster_->leaders, sums_);
  // A key with a sum of zero may have had no rows. Either way the ceiling covers it.
  const auto is_zero = [this](std::uint32_t row) { return sums_[row] == 0; };
  const bool local = header.ranking == abi::Ranking::local;
  TallyRows rows = local ? best_rows(all, header.keep) : all_rows(all);
  // Such a key beats no others.
  if (local && std::ranges::any_of(rows, is_zero)) rows = all_rows(all);
  std::erase_if(rows, is_zero);
  out.tally(header, 1, rows.size(), [&](std::size_t i) { return roster_->leaders[rows[i]]; }, {}, roster_->magnitudes);
  out.column(abi::Merge::sum, rows.size(), [&](std::size_t i) { return sums_[rows[i]]; });
}

std::uint64_t Leaders::size_bytes() const {
  return sums_.size() * sizeof sums_[0] + buckets_.size() * sizeof buckets_[0];
}

std::uint64_t Leaders::roster_bytes() const {
  return (roster_->keys.size() + roster_->leaders.capacity()) * sizeof(std::int64_t) +
         roster_->taken.capacity() * sizeof(std::uint32_t);
}

}  // namespace th
