#pragma once

#include "rows/index/key_cover.h"

namespace th::rows {

// The rows of one token among some consecutive rows of a key file, or of a block.
struct KeySpan {
  const KeyCover::Entry* file = nullptr;
  std::uint32_t segment = 0;  // If it is not of a file.
  std::int64_t token = 0;
  Run rows;
};

// On one node, spans with equal names have the same live rows, in any version of their table.
struct SpanName {
  std::uint64_t source = 0;  // The id of a KeyFile or of a CachedBlock.
  std::int64_t token = 0;
  std::uint64_t texts_hash = 0;  // Of the scan's keys with that token, if they are strings.
  std::uint64_t dead_hash = 0;   // These two are of DeadKeys::Among.
  std::uint64_t dead_count = 0;
  Run rows;
  bool operator==(const SpanName&) const = default;
};

// May know what the rows of a span add up to.
class SpanTaker {
 public:
  virtual ~SpanTaker() = default;
  // All of the span lies in the scan's window. If this returns true, the scan leaves it out.
  virtual Result<bool> take(const SpanName& name, const KeySpan& span) = 0;
};

}  // namespace th::rows
