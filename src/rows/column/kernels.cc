#include "rows/column/kernels.h"

#include <array>
#include <utility>

#include "rows/column/unpack_avx2.h"

// Highway compiles the part of this file in HWY_NAMESPACE once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rows/column/kernels.cc"
#include <hwy/foreach_target.h>
// The order of these two matters.
#include <hwy/highway.h>

// The last vector of a run covers rows that a writer may be appending to a memory table. Those lanes are ignored.
#define TH_READS_SLACK __attribute__((no_sanitize("thread")))

HWY_BEFORE_NAMESPACE();
namespace th::rows::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

template <class T>
using Tag = hn::CappedTag<T, kVectorSlackBytes / sizeof(T)>;

template <class D, class In>
HWY_INLINE auto load_widened(D lanes, const In* in) {
  if constexpr (sizeof(In) == sizeof(hn::TFromD<D>)) {
    return hn::LoadU(lanes, in);
  } else if constexpr (sizeof(hn::TFromD<D>) == 8 && sizeof(In) < 4) {
    return hn::PromoteTo(lanes, load_widened(hn::Rebind<std::uint32_t, D>(), in));
  } else {
    return hn::PromoteTo(lanes, hn::LoadU(hn::Rebind<In, D>(), in));
  }
}

template <class D, class Out>
HWY_INLINE void store_narrowed(hn::Vec<D> values, D lanes, Out* out) {
  if constexpr (sizeof(Out) == sizeof(hn::TFromD<D>)) {
    hn::StoreU(values, lanes, out);
  } else {
    const hn::Rebind<Out, D> narrow;
    hn::StoreU(hn::TruncateTo(narrow, values), narrow, out);
  }
}

// Calls `use(row, bits)` for each `step` rows of a run, with their bits of the mask. It passes over empty words.
template <class Use>
HWY_INLINE void for_each_step(std::uint32_t rows, const std::uint64_t* mask, std::uint32_t step, Use use) {
  const std::uint64_t lane_bits = (std::uint64_t{1} << step) - 1;
  for (std::uint32_t first = 0; first < rows; first += 64) {
    const std::uint64_t set = mask[first / 64];
    if (set == 0) continue;
    if (rows - first >= 64) [[likely]] {
      for (std::uint32_t at = 0; at < 64; at += step) use(first + at, (set >> at) & lane_bits);
    } else {
      for (std::uint32_t at = 0; at < rows - first; at += step) use(first + at, (set >> at) & lane_bits);
    }
  }
}

template <class In, class Out>
TH_READS_SLACK void copy_as(const In* in, std::int64_t base, std::uint32_t rows, const std::uint64_t* mask, Out* out) {
  using Lane = std::conditional_t<sizeof(Out) == 8, std::uint64_t, std::uint32_t>;
  const Tag<Lane> lanes;
  const auto step = static_cast<std::uint32_t>(hn::Lanes(lanes));
  const auto bases = hn::Set(lanes, static_cast<Lane>(base));
  if (mask == nullptr) {
    for (std::size_t at = 0; at < rows; at += step)
      store_narrowed(hn::Add(load_widened(lanes, in + at), bases), lanes, out + at);
    return;
  }
  // Values are compressed before they are widened, when twice as many fit a vector.
  constexpr bool kWidensLast = HWY_TARGET == HWY_AVX2 && sizeof(In) < 8 && sizeof(Out) == 8;
  const Tag<std::conditional_t<kWidensLast, std::uint32_t, Lane>> stored;
  for_each_step(rows, mask, hn::Lanes(stored), [&](std::uint32_t row, std::uint64_t bits) HWY_ATTR TH_READS_SLACK {
    const auto chosen = hn::CompressBits(load_widened(stored, in + row), reinterpret_cast<const std::uint8_t*>(&bits));
    if constexpr (kWidensLast) {
      avx2::store_widened(chosen.raw, base, out);
    } else {
      store_narrowed(hn::Add(chosen, bases), lanes, out);
    }
    out += std::popcount(bits);
  });
}

template <class Out>
HWY_INLINE void copy_to(const Packed& values, Run run, const std::uint64_t* mask, Out* out) {
  const auto from = [&]<class In>(In /*type*/) {
    if constexpr (sizeof(In) <= sizeof(Out)) copy_as(values.as<In>() + run.begin, values.base, run.size(), mask, out);
  };
  switch (values.width) {
    case 1:
      return from(std::uint8_t{});
    case 2:
      return from(std::uint16_t{});
    case 4:
      return from(std::uint32_t{});
    case 8:
      return from(std::uint64_t{});
    default:
      std::fill_n(out, mask != nullptr ? count_mask(run.size(), mask) : run.size(), static_cast<Out>(values.base));
  }
}

void copy(const Packed& values, Run run, const std::uint64_t* mask, std::uint8_t out_width, std::byte* out) {
  switch (out_width) {
    case 1:
      return copy_to(values, run, mask, reinterpret_cast<std::uint8_t*>(out));
    case 2:
      return copy_to(values, run, mask, reinterpret_cast<std::uint16_t*>(out));
    case 4:
      return copy_to(values, run, mask, reinterpret_cast<std::uint32_t*>(out));
    default:
      return copy_to(values, run, mask, reinterpret_cast<std::uint64_t*>(out));
  }
}

template <class In>
HWY_INLINE void gather_as(const Packed& values, std::span<const std::uint32_t> rows, std::uint64_t* out) {
  const Tag<std::uint64_t> wide;
  const hn::Rebind<In, decltype(wide)> lanes;
  const hn::RebindToSigned<decltype(lanes)> places;
  const auto bases = hn::Set(wide, static_cast<std::uint64_t>(values.base));
  std::size_t at = 0;
  for (; at + hn::Lanes(wide) <= rows.size(); at += hn::Lanes(wide)) {
    const auto some = hn::GatherIndex(lanes, values.as<In>(), hn::BitCast(places, load_widened(lanes, &rows[at])));
    if constexpr (sizeof(In) == 8) {
      hn::StoreU(hn::Add(some, bases), wide, out + at);
    } else {
      hn::StoreU(hn::Add(hn::PromoteTo(wide, some), bases), wide, out + at);
    }
  }
  for (; at < rows.size(); ++at) out[at] = static_cast<std::uint64_t>(values[rows[at]]);
}

// Of values that are 4 or 8 bytes wide.
void gather(const Packed& values, std::span<const std::uint32_t> rows, std::uint64_t* out) {
  values.width == 4 ? gather_as<std::uint32_t>(values, rows, out) : gather_as<std::uint64_t>(values, rows, out);
}

std::uint32_t count(std::uint32_t rows, const std::uint64_t* mask) {
  std::uint32_t set = 0;
  for (std::uint32_t word = 0; word < mask_words(rows); ++word) set += std::popcount(mask[word]);
  return set;
}

// It writes four rows of a word without asking how many it has, which no processor could predict.
HWY_INLINE void list_few(Run run, const std::uint64_t* mask, std::uint32_t* out) {
  for (std::uint32_t first = run.begin; first < run.end; first += 64) {
    std::uint64_t set = *mask++;
    std::uint32_t* next = std::exchange(out, out + std::popcount(set));
    do {
      for (int each = 0; each < 4; ++each, set &= set - 1) *next++ = first + std::countr_zero(set);
    } while (set != 0);
  }
}

void list(Run run, const std::uint64_t* mask, std::uint32_t* out) {
  constexpr std::uint32_t kFewOneIn = 24;
  if (count(run.size(), mask) * kFewOneIn <= run.size()) return list_few(run, mask, out);
  const Tag<std::uint32_t> lanes;
  const auto step = static_cast<std::uint32_t>(hn::Lanes(lanes));
  const std::uint64_t lane_bits = (std::uint64_t{1} << step) - 1;
  auto rows = hn::Iota(lanes, run.begin);
  for (std::uint32_t word = 0; word < mask_words(run.size()); ++word) {
    const std::uint64_t set = mask[word];
    for (std::uint32_t at = 0; at < 64; at += step, rows = hn::Add(rows, hn::Set(lanes, step))) {
      const std::uint64_t bits = (set >> at) & lane_bits;
      hn::StoreU(hn::Compress(rows, hn::LoadMaskBits(lanes, reinterpret_cast<const std::uint8_t*>(&bits))), lanes, out);
      out += std::popcount(bits);
    }
  }
}

// A value is outside if, less the range's start and wrapping around, it is above the spread.
template <class T>
TH_READS_SLACK void test_as(const Packed& values, Run run, Range range, std::uint64_t flip, std::uint64_t* mask) {
  const Tag<T> lanes;
  const auto step = static_cast<std::uint32_t>(hn::Lanes(lanes));
  const auto start = hn::Set(lanes, static_cast<T>(Range{values.base, range.min}.spread()));
  const auto spread = hn::Set(lanes, static_cast<T>(range.spread()));
  const T* in = values.as<T>() + run.begin;
  for (std::uint32_t word = 0; word < mask_words(run.size()); ++word, in += 64) {
    const std::uint32_t present = std::min(64U, run.size() - word * 64);
    std::uint64_t outside = 0;
    for (std::uint32_t at = 0; at < 64; at += step) {
      if (at >= present) break;
      std::uint64_t bits = 0;
      hn::StoreMaskBits(lanes, hn::Gt(hn::Sub(hn::LoadU(lanes, in + at), start), spread),
                        reinterpret_cast<std::uint8_t*>(&bits));
      outside |= bits << at;
    }
    mask[word] &= outside ^ flip;
  }
}

void test(const Packed& values, Run run, Range range, std::uint64_t flip, std::uint64_t* mask) {
  switch (values.width) {
    case 1:
      return test_as<std::uint8_t>(values, run, range, flip, mask);
    case 2:
      return test_as<std::uint16_t>(values, run, range, flip, mask);
    case 4:
      return test_as<std::uint32_t>(values, run, range, flip, mask);
    default:
      return test_as<std::uint64_t>(values, run, range, flip, mask);
  }
}

// Eight values fill whole bytes, so each group of eight, or of a vector's lanes if there are more, has the same shifts.
// A lane takes the two words of the group's bytes that its value may lie in.
template <class Out>
HWY_INLINE void unpack_as(std::span<const Frame> frames, std::int64_t base, Out* out) {
  using Lane = std::conditional_t<sizeof(Out) == 8, std::uint64_t, std::uint32_t>;
  constexpr Tag<Lane> lanes;
  constexpr std::uint32_t kStep = hn::MaxLanes(lanes);
  for (const Frame frame : frames) {
    const auto rise = static_cast<Lane>(Range{base, frame.base}.spread());
#if HWY_TARGET == HWY_AVX2
    if (frame.bits <= avx2::kMostBits) [[likely]] {
      avx2::unpack(frame, rise, std::exchange(out, out + frame.count));
      continue;
    }
#endif
    if constexpr (kStep >= 8 && !HWY_HAVE_SCALABLE) {
      constexpr int kLaneBits = sizeof(Lane) * 8;
      const hn::Rebind<std::uint32_t, Tag<Lane>> small;
      const auto starts = [&](auto tag) {
        const auto narrow = hn::Mul(hn::Iota(small, 0), hn::Set(small, frame.bits));
        if constexpr (sizeof(Lane) == 8) {
          return hn::PromoteTo(tag, narrow);
        } else {
          return narrow;
        }
      }(lanes);
      const auto words = hn::ShiftRight<std::countr_zero(unsigned{kLaneBits})>(starts);
      const auto low_words = hn::IndicesFromVec(lanes, words);
      const auto high_words =
          hn::IndicesFromVec(lanes, hn::And(hn::Add(words, hn::Set(lanes, 1)), hn::Set(lanes, kStep - 1)));
      const auto down = hn::And(starts, hn::Set(lanes, kLaneBits - 1));
      const auto up = hn::Sub(hn::Set(lanes, kLaneBits - 1), down);
      const auto mask = hn::Set(lanes, static_cast<Lane>(frame.most_offset()));
      const char* in = frame.packed;
      for (std::uint32_t at = 0; at < frame.count; at += kStep, in += kStep / 8 * frame.bits) {
        const auto bytes = hn::BitCast(
            lanes, hn::LoadU(hn::Repartition<std::uint8_t, Tag<Lane>>(), reinterpret_cast<const std::uint8_t*>(in)));
        const auto low = hn::TableLookupLanes(bytes, low_words) >> down;
        const auto high = hn::ShiftLeft<1>(hn::TableLookupLanes(bytes, high_words)) << up;
        store_narrowed(hn::Add(hn::And(hn::Or(low, high), mask), hn::Set(lanes, rise)), lanes, out + at);
      }
    } else {
      Frame group{frame.packed, static_cast<std::int64_t>(rise), frame.bits};
      for (std::uint32_t done = 0; done < frame.count; done += 8, group.packed += frame.bits) {
        for (std::uint32_t at = 0; at < 8; ++at) out[done + at] = static_cast<Out>(group[at]);
      }
    }
    out += frame.count;
  }
}

void unpack(std::span<const Frame> frames, std::int64_t base, std::uint8_t out_width, std::byte* out) {
  if (out_width == 1) unpack_as(frames, base, reinterpret_cast<std::uint8_t*>(out));
  if (out_width == 2) unpack_as(frames, base, reinterpret_cast<std::uint16_t*>(out));
  if (out_width == 4) unpack_as(frames, base, reinterpret_cast<std::uint32_t*>(out));
  if (out_width == 8) unpack_as(frames, base, reinterpret_cast<std::uint64_t*>(out));
}

// A shuffle looks into 16 entries at once.
void translate(const std::uint8_t* table, [[maybe_unused]] std::size_t entries, std::uint8_t* bytes,
               std::size_t count) {
#if HWY_TARGET == HWY_SCALAR
  for (std::size_t at = 0; at < count; ++at) bytes[at] = table[bytes[at]];
#else
  const Tag<std::uint8_t> lanes;
  for (std::size_t at = 0; at < count; at += hn::Lanes(lanes)) {
    const auto codes = hn::LoadU(lanes, bytes + at);
    const auto low = hn::And(codes, hn::Set(lanes, 15));
    const auto high = hn::Xor(codes, low);
    auto found = hn::Zero(lanes);
    for (std::uint32_t first = 0; first < entries; first += 16) {
      const auto here = hn::Eq(high, hn::Set(lanes, static_cast<std::uint8_t>(first)));
      found = hn::IfThenElse(here, hn::TableLookupBytes(hn::LoadDup128(lanes, table + first), low), found);
    }
    hn::StoreU(found, lanes, bytes + at);
  }
#endif
}

// The rest are plain loops, which the compiler does well once it may use the instruction set.
template <class T>
HWY_INLINE T highest_as(const T* offsets, std::uint32_t count) {
  T most = 0;
  for (std::uint32_t at = 0; at < count; ++at) most = std::max(most, offsets[at]);
  return most;
}

std::uint64_t highest(const Packed& values, std::uint32_t count) {
  if (values.width == 1) return highest_as(values.as<std::uint8_t>(), count);
  if (values.width == 2) return highest_as(values.as<std::uint16_t>(), count);
  if (values.width == 4) return highest_as(values.as<std::uint32_t>(), count);
  return values.width == 8 ? highest_as(values.as<std::uint64_t>(), count) : 0;
}

Range extremes(const std::int64_t* values, std::size_t size) {
  Range range;
  for (std::size_t at = 0; at < size; ++at) range.include(values[at]);
  return range;
}

}  // namespace th::rows::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace th::rows {
namespace {

HWY_EXPORT(copy);
HWY_EXPORT(gather);
HWY_EXPORT(list);
HWY_EXPORT(test);
HWY_EXPORT(unpack);
HWY_EXPORT(translate);
HWY_EXPORT(count);
HWY_EXPORT(highest);
HWY_EXPORT(extremes);

// All that the width and base can express.
Range domain_of(const Packed& values) {
  if (values.width == 8) return Range::all();
  Range domain{.min = values.base};
  if (__builtin_add_overflow(values.base, (std::int64_t{1} << (8 * values.width)) - 1, &domain.max)) {
    domain.max = Range::all().max;
  }
  return domain;
}

void keep(const Packed& values, Run run, Range range, bool inside, std::uint64_t* mask) {
  const Range domain = domain_of(values);
  if (range.overlaps(domain) && !range.contains(domain)) {
    HWY_DYNAMIC_DISPATCH(test)(values, run, range & domain, inside ? ~std::uint64_t{0} : 0, mask);
  } else if (range.contains(domain) != inside) {
    std::fill_n(mask, mask_words(run.size()), 0);
  }
}

}  // namespace

void fill_mask(std::uint32_t rows, std::uint64_t* mask) {
  std::fill_n(mask, rows / 64, ~std::uint64_t{0});
  if (rows % 64 != 0) mask[rows / 64] = (std::uint64_t{1} << (rows % 64)) - 1;
}

std::uint32_t count_mask(std::uint32_t rows, const std::uint64_t* mask) {
  return HWY_DYNAMIC_DISPATCH(count)(rows, mask);
}

void keep_inside(const Packed& values, Run run, Range range, std::uint64_t* mask) {
  keep(values, run, range, true, mask);
}

void keep_outside(const Packed& values, Run run, Range range, std::uint64_t* mask) {
  keep(values, run, range, false, mask);
}

void copy_values(const Packed& values, Run run, const std::uint64_t* mask, std::uint8_t out_width, std::byte* out) {
  HWY_DYNAMIC_DISPATCH(copy)(values, run, mask, out_width, out);
}

void list_set(Run run, const std::uint64_t* mask, std::uint32_t* rows) { HWY_DYNAMIC_DISPATCH(list)(run, mask, rows); }

void copy_listed(const Packed& values, std::span<const std::uint32_t> rows, std::uint8_t out_width, std::byte* out) {
  if (values.width == 0)
    return copy_values(values, {0, static_cast<std::uint32_t>(rows.size())}, nullptr, out_width, out);
  constexpr std::size_t kLeastGathered = 32;
  if (values.width >= 4 && out_width == 8 && rows.size() >= kLeastGathered)
    return HWY_DYNAMIC_DISPATCH(gather)(values, rows, reinterpret_cast<std::uint64_t*>(out));
  with_type_of(values.width, [&]<class In>(In) {
    with_type_of(out_width, [&]<class Out>(Out) {
      std::ranges::transform(rows, reinterpret_cast<Out*>(out),
                             [in = values.as<In>(), base = static_cast<Out>(values.base)](std::uint32_t row) {
                               return static_cast<Out>(base + in[row]);
                             });
    });
  });
}

void unpack_frames(std::span<const Frame> frames, std::int64_t base, std::uint8_t out_width, std::byte* out) {
  HWY_DYNAMIC_DISPATCH(unpack)(frames, base, out_width, out);
}

void translate_bytes(std::span<const std::uint8_t> table, std::span<std::uint8_t> bytes) {
  alignas(16) std::array<std::uint8_t, 256> padded{};
  std::ranges::copy(table, padded.begin());
  HWY_DYNAMIC_DISPATCH(translate)(padded.data(), table.size(), bytes.data(), bytes.size());
}

std::uint64_t highest_offset(const Packed& values, std::uint32_t count) {
  return HWY_DYNAMIC_DISPATCH(highest)(values, count);
}

Range range_of(const std::int64_t* values, std::size_t count) { return HWY_DYNAMIC_DISPATCH(extremes)(values, count); }

}  // namespace th::rows
#endif
