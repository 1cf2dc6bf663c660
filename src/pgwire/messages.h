#pragma once

#include <bit>
#include <cstring>
#include <span>
#include <vector>

#include "base/result.h"

// The bytes of PostgreSQL's protocol, version 3.0. A message is a letter, its size in four bytes, which count, and its
// body. A connection's first message has no letter. Numbers are big-endian, and a string ends with a zero.
namespace th::pgwire {

inline constexpr std::size_t kHeadBytes = 5;

// What a first message has in the place of a version.
inline constexpr std::uint32_t kCancelRequest = 80877102;
inline constexpr std::uint32_t kTlsRequest = 80877103;
inline constexpr std::uint32_t kGssRequest = 80877104;
inline constexpr std::size_t kEncryptionRequestBytes = 8;

// A first message is far shorter than 16 MiB, and neither HTTP nor TLS starts with a zero.
inline bool opens_a_session(std::string_view first_bytes) { return first_bytes.starts_with('\0'); }

// A column, as RowDescription has it.
struct Field {
  std::string name;
  std::uint32_t type = 0;
  std::int16_t size_bytes = -1;
  std::int32_t modifier = -1;

  bool operator==(const Field&) const = default;
};

// Which of some values are binary: none, all, or each as listed.
struct Formats {
  std::vector<std::uint8_t> binary;

  bool fit(std::size_t values) const { return binary.size() <= 1 || binary.size() == values; }
  bool is_binary(std::size_t at) const { return !binary.empty() && binary[std::min(at, binary.size() - 1)] != 0; }
};

// Takes a body apart. The first fault sticks, and later reads give zeros.
class Reader {
 public:
  explicit Reader(std::string_view body) : rest_(body) {}

  template <std::integral T>
  T number() {
    T value = 0;
    const std::string_view raw = bytes(sizeof value);
    if (!raw.empty()) std::memcpy(&value, raw.data(), sizeof value);
    return std::byteswap(value);
  }
  std::string_view bytes(std::size_t count);
  std::string_view text();

  bool has_more() const { return !rest_.empty(); }
  bool is_sound() const { return is_sound_; }
  // Whether all was there, and nothing is left.
  Result<> finish() const;

 private:
  std::string_view rest_;
  bool is_sound_ = true;
};

template <std::integral T>
void put(Bytes& out, T number) {
  const T swapped = std::byteswap(number);
  out.append(reinterpret_cast<const char*>(&swapped), sizeof swapped);
}

// Fills the four bytes at `at` in.
inline void patch_size(Bytes& out, std::size_t at, std::size_t size_bytes) {
  const std::uint32_t swapped = std::byteswap(static_cast<std::uint32_t>(size_bytes));
  std::memcpy(&out[at], &swapped, sizeof swapped);
}

// Appends one message, which is whole once this is destroyed.
class Message {
 public:
  Message(Bytes& out, char letter) : out_(out), start_(out.size() + 1) { put((out += letter), std::int32_t{0}); }
  Message(const Message&) = delete;
  ~Message() { patch_size(out_, start_, out_.size() - start_); }

  template <std::integral T>
  Message& number(T value) {
    put(out_, value);
    return *this;
  }
  // It ends at its first zero, if it has one.
  Message& text(std::string_view text);
  // After its size.
  Message& value(std::string_view bytes);

 private:
  Bytes& out_;
  const std::size_t start_;
};

void put_row_description(Bytes& out, std::span<const Field> fields, const Formats& formats);

enum class Severity : std::uint8_t { warning, error, fatal };
void put_error(Bytes& out, Severity severity, const Error& error);

}  // namespace th::pgwire
