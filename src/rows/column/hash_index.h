#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

namespace th::rows {

// Finds numbered things, such as rows, by a hash of them; the caller compares the things. Four bytes a slot: the
// number in the low bits, and more of the hash in the rest.
class HashIndex {
 public:
  HashIndex() : HashIndex(0) {}
  // For numbers below `capacity`, each added once.
  explicit HashIndex(std::uint32_t capacity) { reset(capacity); }

  void reset(std::uint32_t capacity) {
    mask_ = std::bit_ceil(capacity + capacity / 2 + 1) - 1;
    slots_.assign(std::size_t{mask_} + 1, 0);
  }

  template <class Matches>
  std::optional<std::uint32_t> find(std::uint64_t hash, Matches matches) const {
    const std::uint32_t slot = slots_[probe(hash, matches)];
    if (slot == 0) return std::nullopt;
    return (slot & mask_) - 1;
  }

  // The number of a match, or else `number`, which it adds.
  template <class Matches>
  std::uint32_t find_or_add(std::uint64_t hash, std::uint32_t number, Matches matches) {
    std::uint32_t& slot = slots_[probe(hash, matches)];
    if (slot == 0) slot = tag_of(hash) | (number + 1);
    return (slot & mask_) - 1;
  }

  void add(std::uint64_t hash, std::uint32_t number) {
    find_or_add(hash, number, [](std::uint32_t) { return false; });
  }

  void prefetch(std::uint64_t hash) const { __builtin_prefetch(&slots_[hash & mask_]); }
  std::size_t size_bytes() const { return slots_.size() * sizeof slots_[0]; }

 private:
  std::uint32_t tag_of(std::uint64_t hash) const { return static_cast<std::uint32_t>(hash >> 32) & ~mask_; }

  template <class Matches>
  std::uint32_t probe(std::uint64_t hash, Matches& matches) const {
    const std::uint32_t tag = tag_of(hash);
    for (std::uint32_t at = hash & mask_;; at = (at + 1) & mask_) {
      const std::uint32_t slot = slots_[at];
      if (slot == 0 || ((slot & ~mask_) == tag && matches((slot & mask_) - 1))) return at;
    }
  }

  std::uint32_t mask_ = 0;
  std::vector<std::uint32_t> slots_;
};

}  // namespace th::rows
