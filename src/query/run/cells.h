#pragma once

#include <array>

#include "query/run/fractions.h"
#include "tallyhost/abi/chunk.h"

namespace th::query {

// The flags of a cell. An overflow is carried along like a null, so one that CASE or WHERE passes over is no error.
inline constexpr std::uint8_t kNull = 1;
inline constexpr std::uint8_t kOverflow = 2;
inline constexpr std::array<std::uint8_t, abi::kChunkRows> kNoFlags{};
inline constexpr std::array<Fraction, abi::kChunkRows> kNoFractions{};

// A column of up to abi::kChunkRows values. One with a flag has no meaning. A view.
template <class Number>
struct Cells {
  const Number* values = nullptr;
  const std::uint8_t* flags = kNoFlags.data();
  const Fraction* fractions = kNoFractions.data();  // The exact values of quotients, where they have any.

  bool may_have_flags() const { return flags != kNoFlags.data(); }
};

}  // namespace th::query
