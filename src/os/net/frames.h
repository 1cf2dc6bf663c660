#pragma once

#include <bit>
#include <cstring>
#include <optional>
#include <utility>
#include <vector>

#include "base/types.h"

// Between nodes, bytes travel in frames: a little-endian 32-bit word, then as many bytes as its low 31 bits say.
namespace th::frames {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::size_t kHeaderBytes = 4;
// Set in a frame that is for the transport itself.
inline constexpr std::uint32_t kControlBit = 1U << 31;

struct Header {
  bool control = false;
  std::size_t body_bytes = 0;
  std::size_t frame_bytes() const { return kHeaderBytes + body_bytes; }
};

inline std::optional<Header> read_header(std::string_view bytes) {
  if (bytes.size() < kHeaderBytes) return std::nullopt;
  std::uint32_t word = 0;
  std::memcpy(&word, bytes.data(), kHeaderBytes);
  return Header{(word & kControlBit) != 0, word & ~kControlBit};
}

// Frames waiting to be written. Small ones are packed together, and large ones are not copied.
class Outbox {
 public:
  void add(Bytes body, bool control = false) {
    const std::uint32_t word = static_cast<std::uint32_t>(body.size()) | (control ? kControlBit : 0);
    size_bytes_ += kHeaderBytes + body.size();
    if (pieces_.empty() || pieces_.back().size() >= kPackBytes) pieces_.emplace_back();
    pieces_.back().append(reinterpret_cast<const char*>(&word), kHeaderBytes);
    if (body.size() < kPackBytes) {
      pieces_.back() += body;
    } else {
      pieces_.push_back(std::move(body));
    }
  }

  std::uint64_t size_bytes() const { return size_bytes_; }

  std::vector<Bytes> take() {
    size_bytes_ = 0;
    return std::exchange(pieces_, {});
  }

 private:
  static constexpr std::size_t kPackBytes = 16_KiB;

  std::vector<Bytes> pieces_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace th::frames
