#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string_view>

namespace th::rows {

// The first few distinct strings of one column, numbered alike in all of a node's partitions. Blocks and memory tables
// whose strings all fit use these codes, so that a chunk can span them with no translation. It only grows, is never
// stored, and code 0 is the empty string. Safe from any thread; reading takes no lock.
class SharedDictionary {
 public:
  static constexpr std::uint32_t kMaxCodes = 256;
  static constexpr std::uint32_t kMaxBytes = 4096;

  // Adds the string if it is new. Nothing if there is no room.
  std::optional<std::uint8_t> code_of(std::string_view text);

  std::uint32_t codes() const { return codes_.load(std::memory_order_acquire); }
  const std::uint32_t* bounds() const { return bounds_.data(); }
  const char* bytes() const { return bytes_.data(); }
  std::string_view text(std::uint32_t code) const {
    return {bytes() + bounds_[code], bounds_[code + 1] - bounds_[code]};
  }

 private:
  std::atomic<std::uint32_t> codes_ = 1;
  std::array<std::uint32_t, kMaxCodes + 1> bounds_{};
  std::array<char, kMaxBytes> bytes_{};
  std::array<std::atomic<std::uint8_t>, kMaxCodes * 4> slots_{};  // Open addressing; 0 is free.
  std::mutex adding_;
};

}  // namespace th::rows
