#pragma once

// Numbers distinct keys 0, 1, 2... in order of first appearance, so that values can live in plain arrays and no order
// depends on a hash. Guests and the runtime both use these; the runtime, whose keys are untrusted, brings a seeded
// hash.

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tallyhost::detail {

// Only the high bits are well mixed.
struct QuickHash {
  static constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;

  // One multiplication alone would bunch up keys that step by certain amounts.
  std::uint64_t operator()(std::int64_t key) const {
    const std::uint64_t bits = static_cast<std::uint64_t>(key) * kOdd;
    return (bits ^ (bits >> 27)) * 0xbf58476d1ce4e5b9;
  }
  std::uint64_t operator()(std::string_view key) const {
    std::uint64_t hash = key.size() * kOdd;
    for (; key.size() >= 8; key.remove_prefix(8)) {
      std::uint64_t word = 0;
      std::memcpy(&word, key.data(), 8);
      hash = (*this)(static_cast<std::int64_t>(std::rotl(hash, 23) ^ word));
    }
    std::uint64_t tail = 0;
    for (const char byte : key) tail = tail << 8 | static_cast<std::uint8_t>(byte);
    return (*this)(static_cast<std::int64_t>(std::rotl(hash, 23) ^ tail));
  }
};

// Small tables stay sparse, as a collision costs more than their memory.
inline std::size_t keys_that_fit(std::size_t slots) { return slots / (slots <= 65536 ? 4 : 2); }

inline std::size_t slots_for(std::size_t keys) {
  std::size_t slots = 8;
  while (keys_that_fit(slots) < keys) slots *= 2;
  return slots;
}

// Indexes by the key itself while the keys lie close together, and by open addressing otherwise.
template <class Hash = QuickHash>
class IntIndex {
 public:
  std::uint32_t size() const { return size_; }
  std::int64_t key(std::size_t row) const { return keys_[row]; }

  std::uint32_t insert(std::int64_t key) {
    if (direct_ ? offset(key) >= slots_.size() : size_ == room_) [[unlikely]] {
      rebuild(0, 1, [key](std::size_t /*i*/) { return key; });
    }
    const std::size_t slot = slot_of(key);
    if (slots_[slot] == 0) {
      keys_.push_back(key);
      slots_[slot] = ++size_;
      if (!direct_) slot_keys_[slot] = key;
    }
    return slots_[slot] - 1;
  }

  // Sets rows[i] to the row of key(i).
  template <class Key>
  void insert_all(std::size_t count, Key key, std::uint32_t* rows) {
    const std::uint32_t before = size_;
    for (std::size_t done = 0; done < count;) {
      if (direct_) {
        done = number_direct(done, count, key, rows);
      } else if (size_ + count - done <= room_) {
        done = number_hashed(done, count, key, rows);
      }
      if (done < count) [[unlikely]] {
        record_keys(done, key, rows);
        rebuild(done, count, key);
      }
    }
    if (size_ != before) record_keys(count, key, rows);
  }

  std::optional<std::uint32_t> find(std::int64_t key) const {
    if (size_ == 0 || (direct_ && offset(key) >= slots_.size())) return std::nullopt;
    const std::uint32_t entry = slots_[slot_of(key)];
    return entry == 0 ? std::nullopt : std::optional(entry - 1);
  }

  // Keeps the table, unless it is far larger than the last use needed.
  void clear() {
    if (slots_.size() > 64 * (std::size_t{size_} + 256)) {
      slots_.clear();
      direct_ = false;
      room_ = 0;
    } else if (size_ != 0) {
      std::memset(slots_.data(), 0, slots_.size() * sizeof slots_[0]);
    }
    keys_.clear();
    size_ = 0;
  }

 private:
  std::uint64_t offset(std::int64_t key) const { return static_cast<std::uint64_t>(key) - base_; }

  // The slot that holds `key`, or the empty one where it belongs.
  std::size_t slot_of(std::int64_t key) const {
    if (direct_) return static_cast<std::size_t>(offset(key));
    auto slot = static_cast<std::size_t>(Hash{}(key) >> shift_);
    while (slots_[slot] != 0 && slot_keys_[slot] != key) slot = (slot + 1) & (slots_.size() - 1);
    return slot;
  }

  // The next two loops do not branch on whether a key is new, which no processor can predict. Nor does any address that
  // they store to depend on a slot's content: with hot keys, each load would then wait for the row before it.

  // Stops at the first key outside the table and returns its position.
  template <class Key>
  std::size_t number_direct(std::size_t i, std::size_t count, Key key, std::uint32_t* rows) {
    std::uint32_t* const slots = slots_.data();
    const std::uint64_t base = base_;
    const std::uint64_t span = slots_.size();
    std::uint32_t size = size_;
    for (; i < count; ++i) {
      const std::uint64_t slot = static_cast<std::uint64_t>(key(i)) - base;
      if (slot >= span) break;
      const std::uint32_t found = slots[slot];
      size += found == 0 ? 1 : 0;
      const std::uint32_t entry = found == 0 ? size : found;
      slots[slot] = entry;
      rows[i] = entry - 1;
    }
    size_ = size;
    return i;
  }

  template <class Key>
  std::size_t number_hashed(std::size_t i, std::size_t count, Key key, std::uint32_t* rows) {
    std::uint32_t* const slots = slots_.data();
    std::int64_t* const slot_keys = slot_keys_.data();
    const std::uint64_t shift = shift_;
    const std::uint64_t sign_shift = shift | 32;  // At least 32, but not a constant.
    const std::size_t mask = slots_.size() - 1;
    std::uint32_t size = size_;
    for (; i < count; ++i) {
      const std::int64_t wanted = key(i);
      auto slot = static_cast<std::size_t>(Hash{}(wanted) >> shift);
      // Whether the slot is in use for another key, as one test: the compiler would split a plain && into two branches.
      while (((slot_keys[slot] ^ wanted) & (-std::int64_t{slots[slot]} >> sign_shift)) != 0) [[unlikely]] {
        slot = (slot + 1) & mask;
      }
      const std::uint32_t found = slots[slot];
      size += found == 0 ? 1 : 0;
      const std::uint32_t entry = found == 0 ? size : found;
      slots[slot] = entry;
      slot_keys[slot] = wanted;
      rows[i] = entry - 1;
    }
    size_ = size;
    return i;
  }

  template <class Key>
  void record_keys(std::size_t count, Key key, const std::uint32_t* rows) {
    const std::size_t known = keys_.size();
    keys_.resize(size_);
    std::int64_t* const keys = keys_.data();
    // Once new keys are rare, a branch is cheaper than a store that misses the cache.
    if ((size_ - known) * 16 < count) {
      for (std::size_t i = 0; i < count; ++i) {
        if (rows[i] >= known) [[unlikely]] {
          keys[rows[i]] = key(i);
        }
      }
      return;
    }
#pragma clang loop unroll_count(4)
    for (std::size_t i = 0; i < count; ++i) keys[rows[i]] = key(i);
  }

  // Makes room for the keys from position `first` on.
  template <class Key>
  [[gnu::noinline]] void rebuild(std::size_t first, std::size_t count, Key key) {
    std::int64_t lowest = INT64_MAX;
    std::int64_t highest = INT64_MIN;
    for (std::size_t i = 0; i < size_ + count - first; ++i) {
      const std::int64_t each = i < size_ ? keys_[i] : key(first + i - size_);
      lowest = std::min(lowest, each);
      highest = std::max(highest, each);
    }
    lay_out(size_ + count - first, static_cast<std::uint64_t>(lowest),
            static_cast<std::uint64_t>(highest) - static_cast<std::uint64_t>(lowest));
  }

  void lay_out(std::size_t keys, std::uint64_t lowest, std::uint64_t spread) {
    const std::size_t hashed = slots_for(keys);
    direct_ = spread < 3 * std::uint64_t{hashed};  // It then takes no more memory.
    // With a margin, so that keys that creep outwards cause few rebuilds.
    const auto margin = static_cast<std::size_t>(direct_ ? spread / (slots_.size() > spread / 2 ? 4 : 32) + 8 : 0);
    const std::size_t slots = direct_ ? static_cast<std::size_t>(spread) + 1 + 2 * margin : hashed;
    base_ = lowest - margin;
    shift_ = static_cast<std::uint8_t>(64 - std::countr_zero(hashed));
    room_ = keys_that_fit(hashed);
    slots_ = std::vector<std::uint32_t>();  // Freed first, for the new table to reuse.
    slot_keys_ = std::vector<std::int64_t>();
    slots_.resize(slots);
    slot_keys_.resize(direct_ ? 0 : slots);
    for (std::uint32_t row = 0; row < size_; ++row) {
      const std::size_t slot = slot_of(keys_[row]);
      slots_[slot] = row + 1;
      if (!direct_) slot_keys_[slot] = keys_[row];
    }
  }

  std::vector<std::uint32_t> slots_;     // A row plus one, or zero.
  std::vector<std::int64_t> slot_keys_;  // Hashed: the key of each slot in use.
  std::vector<std::int64_t> keys_;       // By row.
  std::uint64_t base_ = 0;               // Direct: the key of slot 0.
  std::size_t room_ = 0;                 // Hashed: the most keys that the slots take.
  std::uint32_t size_ = 0;
  std::uint8_t shift_ = 0;
  bool direct_ = false;
};

template <class Hash = QuickHash>
class BytesIndex {
 public:
  std::uint32_t size() const { return static_cast<std::uint32_t>(ends_.size()); }
  std::string_view key(std::size_t row) const {
    const std::uint32_t begin = row == 0 ? 0 : ends_[row - 1];
    return {bytes_.data() + begin, ends_[row] - begin};
  }
  // All keys back to back, and where each ends.
  std::string_view bytes() const { return bytes_; }
  std::int64_t end(std::size_t row) const { return ends_[row]; }

  std::uint32_t insert(std::string_view key) {
    if (keys_that_fit(slots_.size()) <= ends_.size()) grow();
    std::uint32_t& entry = slots_[probe(key)];
    if (entry == 0) {
      bytes_.append(key);
      ends_.push_back(static_cast<std::uint32_t>(bytes_.size()));
      entry = size();
    }
    return entry - 1;
  }

  std::optional<std::uint32_t> find(std::string_view key) const {
    const std::uint32_t entry = slots_.empty() ? 0 : slots_[probe(key)];
    return entry == 0 ? std::nullopt : std::optional(entry - 1);
  }

  void clear() {
    slots_.clear();
    ends_.clear();
    bytes_.clear();
  }

 private:
  std::size_t probe(std::string_view wanted) const {
    auto slot = static_cast<std::size_t>(std::uint64_t{Hash{}(wanted)} >> (64 - std::countr_zero(slots_.size())));
    while (slots_[slot] != 0 && key(slots_[slot] - 1) != wanted) slot = (slot + 1) & (slots_.size() - 1);
    return slot;
  }

  void grow() {
    slots_.assign(slots_for(ends_.size() + 8), 0);
    for (std::uint32_t row = 0; row < size(); ++row) slots_[probe(key(row))] = row + 1;
  }

  std::vector<std::uint32_t> slots_;  // A row plus one, or zero.
  std::vector<std::uint32_t> ends_;
  std::string bytes_;
};

}  // namespace tallyhost::detail
