#include "partial/seating.h"

#include <algorithm>
#include <bit>

#include "partial/seat_search.h"

namespace th {
namespace {

// Each of a key's two seats takes 16 bits of its hash.
constexpr std::size_t kMostSeats = 1 << 16;
// Cuckoo hashing that has moved this many keys for one is going round in a circle.
constexpr int kMostEvictions = 64;
// Leaves room to add a seat's sum to a bucket.
constexpr Int128 kMostTotal = INT64_MAX / 2;

}  // namespace

bool Seating::suits(const abi::TallyView& tally) {
  return tally.header.key_kind == abi::KeyKind::integer && tally.columns.size() == 1 &&
         tally.columns[0].header == abi::ColumnHeader{abi::Merge::sum} && tally.columns[0].values.width() <= 8;
}

Seating::Seating(std::span<const std::int64_t> keys) {
  for (std::size_t seats = std::bit_ceil(keys.size() * 5 / 2 + 4); seats <= kMostSeats; seats *= 2) {
    if (seat(keys, seats) || seats > 16 * (keys.size() + 1)) return;
  }
}

bool Seating::seat(std::span<const std::int64_t> keys, std::size_t seats) {
  std::vector<std::optional<std::uint32_t>> seated(seats);
  for (std::uint32_t number = 0; number < keys.size(); ++number) {
    std::optional<std::uint32_t> homeless = number;
    std::size_t at = Spot(keys[number]).first(seats);
    for (int evictions = 0; homeless; ++evictions) {
      if (evictions == kMostEvictions) return false;
      std::swap(homeless, seated[at]);
      if (homeless) at ^= Spot(keys[*homeless]).first(seats) ^ Spot(keys[*homeless]).second(seats);
    }
  }
  keys_.resize(seats);
  seats_.resize(keys.size());
  numbers_.resize(seats);
  for (std::uint32_t at = 0; at < seats; ++at) {
    if (const auto number = seated[at]) {
      keys_[at] = keys[*number];
      seats_[*number] = at;
      numbers_[at] = *number;
      continue;
    }
    while (Spot(keys_[at]).first(seats) == at || Spot(keys_[at]).second(seats) == at) ++keys_[at];
  }
  return true;
}

std::optional<std::uint32_t> Seating::number_of(std::int64_t key) const {
  if (keys_.empty()) return std::nullopt;
  for (const std::size_t at : {Spot(key).first(keys_.size()), Spot(key).second(keys_.size())}) {
    if (keys_[at] == key) return numbers_[at];
  }
  return std::nullopt;
}

bool Seating::Cells::add(std::span<const std::int64_t> keys, std::span<const std::int64_t> values) {
  const Int128 most = most_ + magnitude_of(values);
  if (seating_.keys_.empty() || most > kMostTotal) return false;
  most_ = most;
  add_by_seat(seating_.keys_, keys, values, cells_);
  return true;
}

Seating::Sums Seating::Cells::finish(std::span<const std::uint32_t> editions, std::uint32_t edition,
                                     BucketBounds::Sum& rest) {
  const auto buckets = std::span(cells_).subspan(seating_.keys_.size());
  Sums sums;
  sums.numbers.reserve(seating_.seats_.size());
  sums.values.reserve(seating_.seats_.size());
  for (std::uint32_t number = 0; number < seating_.seats_.size(); ++number) {
    const std::int64_t key = seating_.keys_[seating_.seats_[number]];
    const auto sum = static_cast<std::int64_t>(cells_[seating_.seats_[number]]);
    if (editions[number] > edition) {
      buckets[Spot(key).bucket(buckets.size())] += std::max<std::int64_t>(sum, 0);
    } else if (sum != 0) {
      sums.numbers.push_back(number);
      sums.values.push_back(sum);
    }
  }
  rest.add_sums(buckets, most_);
  return sums;
}

std::optional<Seating::Sums> Seating::add_up(std::span<const abi::TallyView* const> terms,
                                             std::span<const std::uint32_t> editions, std::uint32_t edition,
                                             BucketBounds::Sum& rest) const {
  if (keys_.empty() || !std::ranges::all_of(terms, [](auto* term) { return suits(*term); })) return std::nullopt;
  Cells cells(*this, rest.buckets());
  for (const abi::TallyView* term : terms) cells.most_ += add_by_seat(keys_, *term, cells.cells_);
  if (cells.most_ > kMostTotal) return std::nullopt;
  return cells.finish(editions, edition, rest);
}

}  // namespace th
