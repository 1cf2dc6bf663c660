#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <utility>

#include "base/types.h"

namespace th {

// Which regions of files have been read lately. A disk serves a region in about the time of a page, and limits the
// number of its reads. So the first read of a region fetches all of it, and a cold cache fills several times sooner.
// A later miss means that the cache is too small, and fetches only what it needs. See journal/background-work.md.
//
// A region may share its marks with another. Safe from any thread.
class FirstReads {
  using Clock = std::chrono::steady_clock;

 public:
  static constexpr std::uint64_t kRegionBytes = 64_KiB;
  // A region that nobody reads is forgotten after one to two of these, since its pages may well have gone.
  static constexpr Duration kMemory = 5min;

  using Span = std::pair<std::uint64_t, std::uint64_t>;

  // Marks the regions of these bytes, and returns the bytes from the first to the last that was new. `file` is a hash
  // of the path.
  Span mark(std::uint64_t file, std::uint64_t begin, std::uint64_t end) {
    Span fresh;
    for (std::uint64_t at = begin / kRegionBytes * kRegionBytes; at < end; at += kRegionBytes) {
      if (is_first(file + at / kRegionBytes)) fresh = {fresh.second == 0 ? at : fresh.first, at + kRegionBytes};
    }
    return fresh;
  }

  void note_miss(Clock::time_point now = Clock::now()) {
    if (now < forget_at_.load() || now < forget_at_.exchange(now + kMemory)) return;
    for (Marks& marks : marks_) marks.earlier = marks.recent.exchange(0);
  }

 private:
  struct Marks {
    std::atomic<std::uint64_t> recent = 0;
    std::atomic<std::uint64_t> earlier = 0;
  };

  bool is_first(std::uint64_t region) {
    Marks& marks = marks_[region / 64 % marks_.size()];
    const std::uint64_t bit = std::uint64_t{1} << (region % 64);
    return (marks.recent & bit) == 0 && ((marks.recent.fetch_or(bit) | marks.earlier) & bit) == 0;
  }

  std::array<Marks, 16384> marks_;  // For 64 GiB.
  std::atomic<Clock::time_point> forget_at_ = Clock::now() + kMemory;
};

}  // namespace th
