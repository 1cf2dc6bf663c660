#pragma once

#include <atomic>
#include <initializer_list>
#include <memory>

#include "rows/shape.h"

namespace th::slices {

// Tells what has been asked for before from what has not, so that nothing is kept for a single use. It forgets at
// random. Safe from any thread.
class Sightings {
 public:
  // Notes the thing that these numbers name.
  bool seen_before(std::initializer_list<std::uint64_t> numbers) {
    std::uint64_t hash = 0;
    for (const std::uint64_t number : numbers) hash = rows::mix_key(hash, static_cast<std::int64_t>(number));
    const auto mark = static_cast<std::uint32_t>(hash >> 32) | 1;
    return marks_[hash % kMarks].exchange(mark, std::memory_order_relaxed) == mark;
  }

 private:
  // At some hundreds of new things a second, a mark lasts for over a minute.
  static constexpr std::size_t kMarks = 1 << 15;

  std::unique_ptr<std::atomic<std::uint32_t>[]> marks_ = std::make_unique<std::atomic<std::uint32_t>[]>(kMarks);
};

}  // namespace th::slices
