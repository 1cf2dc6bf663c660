#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace th {

// Numbers distinct integers 0, 1, 2... in order of first appearance. A slot is found by the key itself while the keys
// lie close together, and otherwise by a hash that differs from process to process, so that a guest cannot choose keys
// that collide.
//
// A slot holds only a number, and keys are compared by number. Busy keys appear early, so they keep their own slots and
// share a few cache lines. A batch is first looked up by vectors, which store nothing. Only what that misses is probed.
class IntegerIndex {
 public:
  // How a key finds its first slot.
  struct Layout {
    std::uint64_t base = 0;  // The key of slot 0, or the hash's seed.
    std::uint64_t slots = 0;
    int shift = 0;  // Of the hash, or zero without one.
  };

  std::uint32_t size() const { return size_; }
  std::int64_t key(std::size_t number) const { return keys_[number + 1]; }

  std::uint32_t insert(std::int64_t key);
  void insert(std::span<const std::int64_t> keys, std::uint32_t* numbers);
  std::optional<std::uint32_t> find(std::int64_t key) const;
  // Keeps the table, unless it is far larger than the last use needed.
  void clear();

 private:
  std::size_t slot_of(std::int64_t key) const;
  bool has_room(std::span<const std::int64_t> keys, std::span<const std::uint32_t> missed) const;
  void make_room(std::span<const std::int64_t> coming, std::size_t new_keys);
  void enter(const std::int64_t* keys, std::span<const std::uint32_t> missed, std::uint32_t* numbers);

  Layout layout_;
  std::vector<std::uint32_t> slots_;  // An *entry*: a number plus one, or zero.
  std::vector<std::int64_t> keys_;    // By entry, with room for more.
  std::uint32_t size_ = 0;
};

}  // namespace th
