#pragma once

// Integers are stored in frames of 128, each with a base and a width (docs/internals/formats/blocks.md).

#include "base/codec.h"
#include "rows/column/column.h"
#include "rows/column/kernels.h"

namespace th::rows {

inline constexpr std::uint32_t kFrameRows = 128;

// Some frames that follow each other.
struct Frames {
  std::string_view bytes;
  std::int64_t base = 0;  // Of the frame before them, from which the first counts.
};

void put_frames(std::span<const std::int64_t> values, Bytes& out);
// One frame of any length but zero, whose values can be read at random. Slack must follow the reader's bytes.
void put_frame(std::span<const std::int64_t> values, Bytes& out);
bool get_frame(abi::Reader& reader, std::uint32_t count, Frame& frame);

// These read `count` values, are safe on any bytes, and fail for unsound ones. `base` is as in Frames.
bool get_frames(abi::Reader& reader, std::uint32_t count, std::vector<std::int64_t>& values,
                OnlyRows only = std::nullopt, std::int64_t base = 0);
// Leaves the base of the last frame.
bool skip_frames(abi::Reader& reader, std::uint32_t count, std::int64_t& base);
// Stores them at the width that the frames' heads call for. Every value of the result is in `allowed`, which is
// Range::all() or spans at most 32 bits.
std::optional<Packed> unpack_narrow(const Frames& frames, std::uint32_t count, Range allowed, Buffer& storage);

}  // namespace th::rows
