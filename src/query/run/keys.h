#pragma once

#include <algorithm>
#include <bit>
#include <cstring>

#include "query/run/term.h"

// The keys of groups as bytes that sort as ORDER BY does, with nulls last, since rankings break ties by those bytes.
//
// A sole text is its own key, so that a chunk's strings are looked up once each. In a composite key, a term that may
// be null starts with 00 or is only ff. A number is eight big-endian bytes with the sign flipped. A text has 1 added
// to each byte, and ends with 00. No text has the byte ff, as they are all UTF-8.
namespace th::query {

inline constexpr std::string_view kNullKey = "\xff";

inline void append_key_number(std::string& key, std::int64_t number) {
  const auto bytes = std::bit_cast<std::array<char, sizeof number>>(std::byteswap(number ^ INT64_MIN));
  key.append(bytes.data(), bytes.size());
}

// Eight at a time, which is right unless one wraps around. Gives the end of the output.
inline char* add_to_bytes(std::string_view bytes, std::int64_t step, char* out) {
  constexpr std::size_t kWord = sizeof(std::uint64_t);
  if (bytes.size() < kWord)
    return std::ranges::transform(bytes, out, [=](char each) { return static_cast<char>(each + step); }).out;
  const auto add_at = [=](std::size_t at) {
    std::uint64_t word = 0;
    std::memcpy(&word, &bytes[at], kWord);
    word += 0x0101010101010101U * static_cast<std::uint64_t>(step);
    std::memcpy(out + at, &word, kWord);
  };
  for (std::size_t at = 0; at + kWord < bytes.size(); at += kWord) add_at(at);
  add_at(bytes.size() - kWord);
  return out + bytes.size();
}

inline void append_key_text(std::string& key, std::string_view text) {
  const std::size_t start = key.size();
  key.resize_and_overwrite(start + text.size() + 1, [&](char* bytes, std::size_t /*room*/) {
    *add_to_bytes(text, 1, bytes + start) = '\0';
    return start + text.size() + 1;
  });
}

// The same with every bit flipped, so it ends with ff.
inline void append_descending_key_text(std::string& key, std::string_view text) {
  const std::size_t start = key.size();
  append_key_text(key, text);
  for (char& each : std::span(key).subspan(start)) each = static_cast<char>(~each);
}

// Any bytes as one abi::KeyPart::text, which ends with 00 00.
inline void append_key_part(std::string& key, std::string_view bytes) {
  for (std::size_t zero = bytes.find('\0'); zero != std::string_view::npos; zero = bytes.find('\0')) {
    key.append(bytes.substr(0, zero + 1)) += '\1';
    bytes.remove_prefix(zero + 1);
  }
  key.append(bytes).append(2, '\0');
}

// These take a part off the front of a key. One that is cut short gives some value.
inline bool take_key_null(std::string_view& key) {
  const bool is_null = key.starts_with(kNullKey);
  key.remove_prefix(key.empty() ? 0 : 1);
  return is_null;
}

inline std::int64_t take_key_number(std::string_view& key) {
  std::array<char, sizeof(std::int64_t)> bytes{};
  key.remove_prefix(key.copy(bytes.data(), bytes.size()));
  return std::byteswap(std::bit_cast<std::int64_t>(bytes)) ^ INT64_MIN;
}

inline void skip_descending_key_text(std::string_view& key) {
  key.remove_prefix(std::min(key.size(), key.find('\xff') + 1));
}

inline void take_key_text(std::string_view& key, std::string& out) {
  const std::string_view text = key.substr(0, key.find('\0'));
  const std::size_t start = out.size();
  out.resize_and_overwrite(start + text.size(), [&](char* bytes, std::size_t /*room*/) {
    return add_to_bytes(text, -1, bytes + start) - bytes;
  });
  key.remove_prefix(std::min(key.size(), text.size() + 1));
}

}  // namespace th::query
