#pragma once

// Unpacks narrow frames with shuffles of bytes. AVX2 moves lanes between its halves slowly, and these never do. Only
// the AVX2 kernels may call them. See journal/scan-kernels.md.

#include <immintrin.h>

#include <array>

#include "rows/column/kernels.h"

#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
namespace th::rows::avx2 {

// A value and its shift of up to 7 then fit a lane.
inline constexpr std::uint32_t kMostBits = 25;

// Takes four values from each half of a vector into its lanes.
struct alignas(32) Picker {
  constexpr Picker() = default;
  // The first bit of those of each half.
  constexpr Picker(std::uint32_t bits, std::array<std::uint32_t, 2> firsts) {
    for (std::uint32_t lane = 0; lane < 8; ++lane) {
      const std::uint32_t start = firsts[lane / 4] + lane % 4 * bits;
      bytes[lane] = start / 8 * 0x01010101 + 0x03020100;
      shifts[lane] = start % 8;
    }
  }

  std::array<std::uint32_t, 8> bytes{};
  std::array<std::uint32_t, 8> shifts{};
};

// Eight values take `bits` bytes.
struct Pickers {
  Picker low;    // The first four of eight, in either half.
  Picker high;   // Their last four.
  Picker split;  // All eight, if the upper half starts bits / 2 bytes after the lower.
};

inline constexpr auto kPickers = [] {
  std::array<Pickers, kMostBits + 1> all;
  for (std::uint32_t bits = 0; bits <= kMostBits; ++bits)
    all[bits] = {{bits, {0, 0}}, {bits, {4 * bits, 4 * bits}}, {bits, {0, bits % 2 * 4}}};
  return all;
}();

// NOLINTBEGIN(portability-simd-intrinsics)
class Unpacker {
 public:
  explicit Unpacker(const Frame& frame)
      : pickers_(kPickers[frame.bits]), mask_(_mm256_set1_epi32(static_cast<int>(frame.most_offset()))) {}

  // In 32 bits.
  __m256i eight(const char* at, std::size_t bits) const { return pick(load(at, at + bits / 2), pickers_.split); }
  // In 16 bits: eight from each of these places.
  __m256i sixteen(const char* lower, const char* upper) const {
    const __m256i both = load(lower, upper);
    return _mm256_packus_epi32(pick(both, pickers_.low), pick(both, pickers_.high));
  }

 private:
  static __m256i load(const char* lower, const char* upper) {
    return _mm256_loadu2_m128i(reinterpret_cast<const __m128i*>(upper), reinterpret_cast<const __m128i*>(lower));
  }
  static __m256i load(const std::array<std::uint32_t, 8>& lanes) {
    return _mm256_load_si256(reinterpret_cast<const __m256i*>(lanes.data()));
  }
  __m256i pick(__m256i from, const Picker& picker) const {
    const __m256i lanes = _mm256_shuffle_epi8(from, load(picker.bytes));
    return _mm256_and_si256(_mm256_srlv_epi32(lanes, load(picker.shifts)), mask_);
  }

  const Pickers pickers_;
  const __m256i mask_;
};

// Writes eight values of 32 bits in 64.
inline void store_widened(__m256i offsets, std::uint64_t base, std::uint64_t* out) {
  const __m256i bases = _mm256_set1_epi64x(static_cast<std::int64_t>(base));
  auto* const to = reinterpret_cast<__m256i*>(out);
  _mm256_storeu_si256(to, _mm256_add_epi64(bases, _mm256_cvtepu32_epi64(_mm256_castsi256_si128(offsets))));
  _mm256_storeu_si256(to + 1, _mm256_add_epi64(bases, _mm256_cvtepu32_epi64(_mm256_extracti128_si256(offsets, 1))));
}

// Writes each offset plus `rise`. The frame has at most kMostBits, and no more than `Out`.
template <class Out>
[[gnu::always_inline]] inline void unpack(const Frame frame, std::uint64_t rise, Out* out) {
  constexpr std::size_t kStep = std::max<std::size_t>(32 / sizeof(Out), 8);
  const Unpacker unpacker(frame);
  const std::size_t bits = frame.bits;
  const char* in = frame.packed;
#pragma GCC unroll 4
  for (std::size_t at = 0; at < frame.count; at += kStep, in += kStep / 8 * bits) {
    auto* const to = reinterpret_cast<__m256i*>(out + at);
    if constexpr (sizeof(Out) == 1) {
      const __m256i even = unpacker.sixteen(in, in + 2 * bits);
      const __m256i odd = unpacker.sixteen(in + bits, in + 3 * bits);
      _mm256_storeu_si256(to,
                          _mm256_add_epi8(_mm256_packus_epi16(even, odd), _mm256_set1_epi8(static_cast<char>(rise))));
    } else if constexpr (sizeof(Out) == 2) {
      const __m256i rises = _mm256_set1_epi16(static_cast<std::int16_t>(rise));
      _mm256_storeu_si256(to, _mm256_add_epi16(unpacker.sixteen(in, in + bits), rises));
    } else if constexpr (sizeof(Out) == 4) {
      _mm256_storeu_si256(to, _mm256_add_epi32(unpacker.eight(in, bits), _mm256_set1_epi32(static_cast<int>(rise))));
    } else {
      store_widened(unpacker.eight(in, bits), rise, out + at);
    }
  }
}
// NOLINTEND(portability-simd-intrinsics)

}  // namespace th::rows::avx2
#pragma clang attribute pop
