#pragma once

#include <atomic>
#include <initializer_list>
#include <memory>

#include "rows/column/shape.h"

namespace th::slices {

// Tells what has been asked for before from what has not, so that nothing is kept for a single use. It forgets at
// random. Safe from any thread.
class Sightings {
 public:
  // Notes the thing that these numbers name.
  bool seen_before(std::initializer_list<std::uint64_t> numbers) { return count(numbers) != 1; }
  bool seen_often(std::initializer_list<std::uint64_t> numbers, std::uint32_t times) { return count(numbers) >= times; }
  // The same, but true at every nth sight. `n` is a power of two, up to 128.
  bool is_nth(std::initializer_list<std::uint64_t> numbers, std::uint32_t n) { return count(numbers) % n == 0; }

  // The same, but it gives the number of sights, which goes back from 256 to 128. A mark is that and 24 bits of the
  // hash.
  std::uint8_t count(std::initializer_list<std::uint64_t> numbers) {
    std::uint64_t hash = 0;
    for (const std::uint64_t number : numbers) hash = rows::mix_key(hash, static_cast<std::int64_t>(number));
    std::atomic<std::uint32_t>& mark = marks_[hash % kMarks];
    const auto name = static_cast<std::uint32_t>(hash >> 40);
    const std::uint32_t last = mark.load(std::memory_order_relaxed);
    const auto sights = static_cast<std::uint8_t>(last >> 8 != name ? 1 : (last & 255) == 255 ? 128 : last + 1);
    mark.store(name << 8 | sights, std::memory_order_relaxed);
    return sights;
  }

 private:
  // At some hundreds of new things a second, a mark lasts for over a minute.
  static constexpr std::size_t kMarks = 1 << 15;

  std::unique_ptr<std::atomic<std::uint32_t>[]> marks_ = std::make_unique<std::atomic<std::uint32_t>[]>(kMarks);
};

}  // namespace th::slices
