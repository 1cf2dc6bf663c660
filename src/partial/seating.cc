#include "partial/seating.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <bit>

#include "tallyhost/detail/key_index.h"

namespace th {
namespace {

// Each of a key's two seats takes 16 bits of its hash.
constexpr std::size_t kMostSeats = 1 << 16;
// Cuckoo hashing that has moved this many keys for one is going round in a circle.
constexpr int kMostEvictions = 64;
// Their keys, values and targets stay in the CPU's first cache.
constexpr std::size_t kBatchRows = 256;
// The seats and buckets of a top of 20.
constexpr std::size_t kUsualCells = 2048;

struct Spot {
  explicit Spot(std::int64_t key) : hash(tallyhost::detail::QuickHash{}(key)) {}

  // The counts are powers of two.
  std::size_t first(std::size_t seats) const { return (hash >> 48) & (seats - 1); }
  std::size_t second(std::size_t seats) const { return (hash >> 32) & (seats - 1); }
  std::size_t bucket(std::size_t buckets) const { return BucketBounds::bucket_of(hash, buckets); }

  std::uint64_t hash;
};

void unpack(const abi::Ints& ints, std::size_t first, std::span<std::int64_t> out) {
  ints.visit([&](auto value) {
    for (std::size_t i = 0; i < out.size(); ++i) out[i] = static_cast<std::int64_t>(value(first + i));
  });
}

bool is_one_sum(const abi::TallyView* tally) {
  return tally->header.key_kind == abi::KeyKind::integer && tally->columns.size() == 1 &&
         tally->columns[0].header == abi::ColumnHeader{abi::Merge::sum} && tally->columns[0].values.width() <= 8;
}

}  // namespace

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
  for (std::uint32_t at = 0; at < seats; ++at) {
    if (const auto number = seated[at]) {
      keys_[at] = keys[*number];
      seats_[*number] = at;
      continue;
    }
    while (Spot(keys_[at]).first(seats) == at || Spot(keys_[at]).second(seats) == at) ++keys_[at];
  }
  return true;
}

// `cells` has a sum for each seat and then for each bucket, and may wrap around. Returns a bound for the values' size.
// It takes two loops, as loads would otherwise wait for each store whose address depends on another load.
std::int64_t Seating::tally(const abi::TallyView& term, std::span<std::uint64_t> cells,
                            std::span<std::uint8_t> met) const {
  const std::int64_t* const seated = keys_.data();
  const std::size_t seats = keys_.size();
  const std::size_t buckets = cells.size() - seats;
  std::int64_t magnitudes = 0;
  std::array<std::int64_t, kBatchRows> keys;
  std::array<std::int64_t, kBatchRows> values;
  std::array<std::uint32_t, kBatchRows> targets;
  for (std::size_t first = 0; first < term.size(); first += kBatchRows) {
    const std::size_t count = std::min(kBatchRows, term.size() - first);
    unpack(term.keys, first, std::span(keys).first(count));
    unpack(term.columns[0].values, first, std::span(values).first(count));
    for (std::size_t i = 0; i < count; ++i) magnitudes |= values[i] ^ (values[i] >> 63);
    for (std::size_t i = 0; i < count; ++i) {
      const Spot spot(keys[i]);
      const std::size_t at =
          __builtin_unpredictable(seated[spot.first(seats)] == keys[i]) ? spot.first(seats) : spot.second(seats);
      targets[i] = static_cast<std::uint32_t>(
          __builtin_unpredictable(seated[at] == keys[i]) ? at : seats + spot.bucket(buckets));
    }
    for (std::size_t i = 0; i < count; ++i) {
      const auto to_bucket = static_cast<std::int64_t>(seats - 1 - targets[i]);  // If negative.
      cells[targets[i]] += static_cast<std::uint64_t>(values[i] & ~((values[i] & to_bucket) >> 63));
      met[targets[i]] = 1;
    }
  }
  return magnitudes;
}

std::optional<Seating::Sums> Seating::add_up(std::span<const abi::TallyView* const> terms,
                                             std::span<const std::uint32_t> editions, std::uint32_t edition,
                                             BucketBounds::Sum& rest) const {
  if (keys_.empty() || !std::ranges::all_of(terms, is_one_sum)) return std::nullopt;
  absl::FixedArray<std::uint64_t, kUsualCells> cells(keys_.size() + rest.buckets(), 0);
  absl::FixedArray<std::uint8_t, kUsualCells> met(cells.size(), 0);
  Int128 most = 0;
  for (const abi::TallyView* term : terms) most += (Int128{tally(*term, cells, met)} + 1) * term->size();
  if (most > INT64_MAX / 2) return std::nullopt;

  const auto buckets = std::span(cells).subspan(keys_.size());
  Sums sums;
  sums.keys.reserve(seats_.size());
  sums.values.reserve(seats_.size());
  for (std::size_t number = 0; number < seats_.size(); ++number) {
    const std::uint32_t at = seats_[number];
    const auto sum = static_cast<std::int64_t>(cells[at]);
    if (editions[number] > edition) {
      buckets[Spot(keys_[at]).bucket(buckets.size())] += std::max<std::int64_t>(sum, 0);
    } else if (met[at] != 0) {
      sums.keys.push_back(keys_[at]);
      sums.values.push_back(sum);
    }
  }
  rest.add_sums(buckets, most);
  return sums;
}

}  // namespace th
