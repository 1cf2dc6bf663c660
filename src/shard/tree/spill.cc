#include "shard/tree/spill.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "partial/column_loops.h"

// Highway compiles the part of this file in HWY_NAMESPACE once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "shard/tree/spill.cc"
#include <hwy/foreach_target.h>
// The order of these two matters.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace th::slices::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Copies the rows whose mark is odd, and returns how many they are. That is a coin toss, so nothing branches on it.
HWY_INLINE std::size_t copy_odd(Spill::Rows rows, const std::int64_t* marks, Spill::Room out) {
  const hn::ScalableTag<std::int64_t> lanes;
  std::size_t count = 0;
  std::size_t row = 0;
  for (; row + hn::Lanes(lanes) <= rows.keys.size(); row += hn::Lanes(lanes)) {
    const auto odd = hn::TestBit(hn::LoadU(lanes, marks + row), hn::Set(lanes, 1));
    hn::StoreU(hn::Compress(hn::LoadU(lanes, &rows.keys[row]), odd), lanes, out.keys + count);
    hn::StoreU(hn::Compress(hn::LoadU(lanes, &rows.values[row]), odd), lanes, out.values + count);
    count += hn::CountTrue(lanes, odd);
  }
  for (; row < rows.keys.size(); ++row) {
    out.keys[count] = rows.keys[row];
    out.values[count] = rows.values[row];
    count += marks[row] & 1;
  }
  return count;
}

// Finds each row's cell and what it adds there. Returns how many rows are spilt.
std::size_t place_rows(Spill::Rows rows, const std::int64_t* __restrict owners, int shift,
                       std::int64_t* __restrict cells, std::int64_t* __restrict addends, Spill::Room spilt) {
  const std::int64_t* const keys = rows.keys.data();
  const std::int64_t* const values = rows.values.data();
  for (std::size_t row = 0, size = rows.keys.size(); row < size; ++row) {
    const auto slot = static_cast<std::int64_t>(Spill::hash_of(keys[row]) >> shift);
    const bool is_spilt = owners[slot] != keys[row];
    cells[row] = 2 * slot + (is_spilt ? 1 : 0);
    addends[row] = std::max(values[row], is_spilt ? 0 : INT64_MIN);
  }
  return copy_odd(rows, cells, spilt);
}

std::size_t pick_rows(Spill::Rows rows, const std::uint64_t* __restrict chosen, int shift, Spill::Room picked) {
  std::array<std::int64_t, Emitted::kMostRows> marks;  // NOLINT(*-member-init): filled as far as it is read
  const std::int64_t* const keys = rows.keys.data();
  for (std::size_t row = 0, size = rows.keys.size(); row < size; ++row) {
    const std::uint64_t bit = Spill::hash_of(keys[row]) >> shift;
    marks[row] = static_cast<std::int64_t>(chosen[bit / 64] >> (bit % 64));
  }
  return copy_odd(rows, marks.data(), picked);
}

// Floats that are not negative sort as their bits do.
float find_bar(std::span<const std::int64_t> whole_merits, std::uint32_t count) {
  const auto storage = std::make_unique_for_overwrite<float[]>(whole_merits.size());
  const std::span merits(storage.get(), whole_merits.size());
  for (std::size_t at = 0; at < merits.size(); ++at) merits[at] = static_cast<float>(whole_merits[at]);
  std::int32_t bar = std::bit_cast<std::int32_t>(0x1p62F);
  for (std::int32_t step = 1 << 28; step >= 1 << 18; step /= 2) {
    const auto lower = std::bit_cast<float>(bar - step);
    std::uint32_t above = 0;
    for (const float merit : merits) above += merit > lower ? 1 : 0;
    if (above <= count) bar -= step;
  }
  return std::bit_cast<float>(bar);
}

}  // namespace th::slices::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace th::slices {
namespace {

HWY_EXPORT(place_rows);
HWY_EXPORT(pick_rows);
HWY_EXPORT(find_bar);

// No sum overflows within these two, and the spilt rows take at most 32 MiB.
constexpr std::int64_t kMostValue = std::int64_t{1} << 40;
constexpr std::uint64_t kMostRows = std::uint64_t{1} << 21;
// The gains in a slot then stay below the total of the 100th key.
constexpr double kRowsOfASlot = 40;
constexpr double kFewestSlots = 128;
constexpr double kMostSlots = 8192;
// What is worked out for this many rows stays in the CPU's first cache, beside the slots.
constexpr std::size_t kRowsAtOnce = 256;

using Column = std::array<std::int64_t, Emitted::kMostRows>;

}  // namespace

std::int64_t bar_for(std::span<const std::int64_t> merits, std::uint32_t count) {
  return static_cast<std::int64_t>(HWY_DYNAMIC_DISPATCH(find_bar)(merits, count));
}

Spill::Spill(double rows)
    : owners_(std::bit_ceil(static_cast<std::size_t>(std::clamp(rows / kRowsOfASlot, kFewestSlots, kMostSlots)))),
      shift_(std::countl_zero(owners_.size()) + 1),
      cells_(2 * owners_.size()),
      chosen_((owners_.size() << kFinerBits) / 64) {}

bool Spill::add(Rows rows, int count) {
  const std::size_t size = rows.keys.size();
  TH_CHECK(size == rows.values.size() && size <= Emitted::kMostRows);
  const auto [lowest, highest] = extremes_of(rows.values);
  if (lowest < -kMostValue || highest > kMostValue || rows_ > kMostRows) return false;
  if (std::exchange(rows_, rows_ + size) == 0) {
    for (const std::int64_t key : rows.keys.first(std::min(size, 2 * owners_.size())) | std::views::reverse)
      owners_[hash_of(key) >> shift_] = key;
  }
  if (spilt_.empty() || spilt_.back()->count != count || spilt_.back()->size + size > Page::kRows) {
    Page& page = *spilt_.emplace_back(std::make_unique_for_overwrite<Page>());
    page.size = 0;
    page.count = count;
  }
  Page& page = *spilt_.back();
  std::array<std::int64_t, kRowsAtOnce> places;   // NOLINT(*-member-init): filled as far as it is read
  std::array<std::int64_t, kRowsAtOnce> addends;  // NOLINT(*-member-init): likewise
  Cell* const cells = cells_.data();
  for (std::size_t first = 0; first < size; first += kRowsAtOnce) {
    const std::size_t some = std::min(size - first, kRowsAtOnce);
    page.size += HWY_DYNAMIC_DISPATCH(place_rows)({rows.keys.subspan(first, some), rows.values.subspan(first, some)},
                                                  owners_.data(), shift_, places.data(), addends.data(),
                                                  {&page.keys[page.size], &page.values[page.size]});
    for (std::size_t row = 0; row < some; ++row) {
      using Pair [[gnu::vector_size(sizeof(Cell))]] = std::int64_t;
      Cell& cell = cells[places[row]];
      cell = std::bit_cast<Cell>(std::bit_cast<Pair>(cell) + Pair{addends[row], count});
    }
  }
  return true;
}

// One large refund should not hide a busy key, so a cell also has the merit of what its entries usually gain.
std::span<const Spill::Leader> Spill::leaders(std::uint32_t count) {
  if (!leaders_.empty()) return leaders_;
  Cell all{.count = 1};
  for (const Cell& cell : cells_) all = {all.sum + std::abs(cell.sum), all.count + std::abs(cell.count)};
  const std::int64_t usual_gain = std::min(all.sum / all.count, kMostValue) + 1;
  std::vector<std::int64_t> merits(cells_.size());
  std::ranges::transform(cells_, merits.begin(),
                         [usual_gain](const Cell& cell) { return std::max(cell.sum, cell.count * usual_gain); });
  const std::int64_t bar = bar_for(merits, count);
  for (std::uint64_t cell = 0; cell < merits.size(); ++cell) {
    if (merits[cell] <= bar) continue;
    const std::uint64_t first = cell % 2 == 0 ? hash_of(owners_[cell / 2]) : cell / 2 << shift_;
    leaders_.push_back({first, first + (cell % 2 << shift_) - cell % 2, merits[cell]});
  }
  return leaders_;
}

void Spill::choose(Leader leader) {
  static_assert(kFinerBits == 5);
  const std::uint64_t first = leader.first_hash >> (shift_ - kFinerBits);
  chosen_[first / 64] |= std::uint64_t{leader.first_hash == leader.last_hash ? 1 : UINT32_MAX} << (first % 64);
}

std::int64_t Spill::hand_over(Taker take) const {
  Column keys;    // NOLINT(*-member-init): filled as far as it is read
  Column values;  // NOLINT(*-member-init): likewise
  Column counts;  // NOLINT(*-member-init): likewise
  std::size_t size = 0;
  const auto make_room = [&](std::size_t more) {
    if (size + more <= keys.size()) return;
    take({std::span(keys).first(size), std::span(values).first(size)}, std::span(counts).first(size));
    size = 0;
  };
  std::int64_t bound = 0;
  for (std::size_t slot = 0; slot < owners_.size(); ++slot) {
    if (static_cast<std::uint32_t>(chosen_[slot / 2] >> (slot % 2 * 32)) != UINT32_MAX)
      bound = std::max(bound, cells_[2 * slot + 1].sum);
    const auto [sum, count] = cells_[2 * slot];
    if ((sum | count) == 0) continue;
    make_room(1);
    std::tie(keys[size], values[size], counts[size]) = std::tuple(owners_[slot], sum, count);
    const bool is_handed_over = is_chosen(owners_[slot]);
    size += is_handed_over ? 1 : 0;
    bound = std::max(bound, is_handed_over ? 0 : std::max<std::int64_t>(sum, 1));
  }
  for (const auto& page : spilt_) {
    for (std::size_t first = 0; first < page->size; first += kRowsAtOnce) {
      const std::size_t some = std::min(page->size - first, kRowsAtOnce);
      make_room(some);
      const std::size_t picked =
          HWY_DYNAMIC_DISPATCH(pick_rows)({{&page->keys[first], some}, {&page->values[first], some}}, chosen_.data(),
                                          shift_ - kFinerBits, {&keys[size], &values[size]});
      std::fill_n(&counts[size], picked, page->count);
      size += picked;
      if (picked < some) bound = std::max<std::int64_t>(bound, 1);
    }
  }
  make_room(keys.size());
  return bound;
}

}  // namespace th::slices
#endif
