#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace th {

// Numbers distinct strings 0, 1, 2... in order of first appearance, and holds them back to back. Its hash is a secret
// of the process, so nobody can choose keys that collide. One thread, unless it is const.
class TextIndex {
 public:
  std::uint32_t size() const { return static_cast<std::uint32_t>(ends_.size()); }
  std::string_view key(std::size_t number) const {
    const std::uint32_t begin = number == 0 ? 0 : ends_[number - 1];
    return {bytes_.data() + begin, ends_[number] - begin};
  }
  // All keys back to back, and where each ends.
  std::string_view bytes() const { return bytes_; }
  std::int64_t end(std::size_t number) const { return ends_[number]; }
  std::span<const std::uint32_t> ends() const { return ends_; }

  struct Room {
    std::size_t keys;
    std::size_t bytes;
  };
  // Within that, bytes() and ends() do not move.
  void reserve(Room room) {
    ends_.reserve(room.keys);
    bytes_.reserve(room.bytes);
  }

  std::uint32_t insert(std::string_view key);
  // Sets numbers[i] to the number of key(i). In a large table, the misses of the CPU's cache then overlap.
  void insert(absl::FunctionRef<std::string_view(std::size_t)> key, std::span<std::uint32_t> numbers);
  // For keys that are known to be new, back to back. They are not hashed before the next insert() or find(), so until
  // then it is for one thread even if it is const.
  void append(std::string_view keys, std::span<const std::uint32_t> ends);
  std::optional<std::uint32_t> find(std::string_view key) const;
  // As insert(), but a key that is not here gets kAbsent.
  static constexpr std::uint32_t kAbsent = UINT32_MAX;
  void find(absl::FunctionRef<std::string_view(std::size_t)> key, std::span<std::uint32_t> numbers) const;

 private:
  struct Batch;

  std::uint32_t mask() const { return static_cast<std::uint32_t>(slots_.size() - 1); }
  std::uint32_t& slot_for(std::string_view text, std::uint32_t hash) const;
  std::uint32_t insert(std::string_view key, std::uint32_t hash);
  void look_up(Batch& batch, std::span<std::uint32_t> numbers) const;
  void make_room(std::size_t more_keys) const;

  // A power of two of them, at most half in use. Within mask() a slot has a number plus one, or 0 if it is free. Its
  // other bits are those of the key's hash. So the slots of 130,000 keys fit a core's second cache.
  mutable std::vector<std::uint32_t> slots_;
  mutable std::vector<std::uint32_t> hashes_;  // By number, but for the keys that have only been appended.
  std::vector<std::uint32_t> ends_;
  std::string bytes_;
};

}  // namespace th
