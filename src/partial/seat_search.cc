#include "partial/seat_search.h"

#include <algorithm>
#include <array>
#include <cstring>

// Highway compiles the part of this file in HWY_NAMESPACE once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "partial/seat_search.cc"
#include <hwy/foreach_target.h>
// The order of these two matters.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace th::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Their targets and addends stay in the CPU's first cache.
constexpr std::size_t kBatchRows = 128;

// Turns the hashes of one vector of rows into their cells.
template <class D>
HWY_INLINE void aim(D lanes, const std::int64_t* seated, std::int64_t seats, std::int64_t buckets,
                    const std::int64_t* keys, const std::int64_t* values, std::int64_t* targets,
                    std::int64_t* addends) {
  const auto key = hn::LoadU(lanes, keys);
  const auto value = hn::LoadU(lanes, values);
  const auto hash = hn::BitCast(hn::RebindToUnsigned<D>(), hn::LoadU(lanes, targets));
  const auto low = hn::BitCast(lanes, hn::ShiftRight<Spot::kSecondShift>(hash));
  const auto first = hn::And(hn::BitCast(lanes, hn::ShiftRight<Spot::kFirstShift>(hash)), hn::Set(lanes, seats - 1));
  const auto second = hn::And(low, hn::Set(lanes, seats - 1));
  const auto bucket = hn::Add(hn::And(low, hn::Set(lanes, buckets - 1)), hn::Set(lanes, seats));
  const auto at_first = hn::Eq(hn::GatherIndex(lanes, seated, first), key);
  const auto at_second = hn::Eq(hn::GatherIndex(lanes, seated, second), key);
  hn::StoreU(hn::IfThenElse(at_first, first, hn::IfThenElse(at_second, second, bucket)), lanes, targets);
  const auto positive = hn::AndNot(hn::BroadcastSignBit(value), value);
  hn::StoreU(hn::IfThenElse(hn::Or(at_first, at_second), value, positive), lanes, addends);
}

// It takes separate loops, as loads would otherwise wait for each store whose address depends on another load.
void add(std::span<const std::int64_t> seated, std::span<const std::int64_t> keys, std::span<const std::int64_t> values,
         std::span<std::uint64_t> cells) {
  alignas(64) std::array<std::int64_t, kBatchRows> targets;
  alignas(64) std::array<std::int64_t, kBatchRows> addends;
  for (std::size_t first = 0; first < keys.size(); first += kBatchRows) {
    const std::size_t count = std::min(kBatchRows, keys.size() - first);
    for (std::size_t at = 0; at < count; ++at) targets[at] = static_cast<std::int64_t>(Spot(keys[first + at]).hash);
    const auto aim_from = [&](auto lanes, std::size_t at) HWY_ATTR {
      for (; at + hn::Lanes(lanes) <= count; at += hn::Lanes(lanes)) {
        aim(lanes, seated.data(), std::ssize(seated), std::ssize(cells) - std::ssize(seated), &keys[first + at],
            &values[first + at], &targets[at], &addends[at]);
      }
      return at;
    };
    aim_from(hn::CappedTag<std::int64_t, 1>(), aim_from(hn::ScalableTag<std::int64_t>(), 0));
#pragma GCC unroll 4
    for (std::size_t at = 0; at < count; ++at) cells[targets[at]] += static_cast<std::uint64_t>(addends[at]);
  }
}

std::int64_t magnitude(std::span<const std::int64_t> values) {
  std::int64_t bits = 0;
  for (const std::int64_t value : values) bits |= value ^ (value >> 63);
  return bits;
}

}  // namespace th::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace th {
namespace {

HWY_EXPORT(add);
HWY_EXPORT(magnitude);

// They stay in the CPU's first cache.
constexpr std::size_t kUnpackedRows = 256;

void unpack(const abi::Ints& ints, std::size_t first, std::span<std::int64_t> out) {
  if (ints.width() == sizeof(std::int64_t)) {
    return void(std::memcpy(out.data(), &ints.bytes()[first * sizeof(std::int64_t)], out.size_bytes()));
  }
  ints.visit([&](auto value) {
    for (std::size_t i = 0; i < out.size(); ++i) out[i] = static_cast<std::int64_t>(value(first + i));
  });
}

}  // namespace

void add_by_seat(std::span<const std::int64_t> seated, std::span<const std::int64_t> keys,
                 std::span<const std::int64_t> values, std::span<std::uint64_t> cells) {
  HWY_DYNAMIC_DISPATCH(add)(seated, keys, values, cells);
}

Int128 magnitude_of(std::span<const std::int64_t> values) {
  return (Int128{HWY_DYNAMIC_DISPATCH(magnitude)(values)} + 1) * values.size();
}

Int128 add_by_seat(std::span<const std::int64_t> seated, const abi::TallyView& tally, std::span<std::uint64_t> cells) {
  Int128 most = 0;
  std::array<std::int64_t, kUnpackedRows> keys;
  std::array<std::int64_t, kUnpackedRows> values;
  for (std::size_t first = 0; first < tally.size(); first += kUnpackedRows) {
    const std::size_t count = std::min(kUnpackedRows, tally.size() - first);
    unpack(tally.keys, first, std::span(keys).first(count));
    unpack(tally.columns[0].values, first, std::span(values).first(count));
    most += magnitude_of(std::span(values).first(count));
    add_by_seat(seated, std::span(keys).first(count), std::span(values).first(count), cells);
  }
  return most;
}

}  // namespace th
#endif
