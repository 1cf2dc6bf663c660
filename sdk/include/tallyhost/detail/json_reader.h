#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "tallyhost/values.h"

namespace tallyhost::detail {

inline std::optional<std::uint32_t> parse_hex(std::string_view digits, std::size_t count) {
  if (digits.size() < count) return std::nullopt;
  std::uint32_t value = 0;
  for (const char digit : digits.substr(0, count)) {
    const std::size_t place = std::string_view("0123456789abcdefABCDEF").find(digit);
    if (place == std::string_view::npos) return std::nullopt;
    value = value * 16 + static_cast<std::uint32_t>(place < 16 ? place : place - 6);
  }
  return value;
}

// The tokens of JSON, pulled by a caller who knows what should come next. Each reader skips white space first.
class JsonReader {
 public:
  explicit JsonReader(std::string_view text) : begin_(text.data()), at_(begin_), end_(begin_ + text.size()) {}

  std::size_t position() const { return static_cast<std::size_t>(at_ - begin_); }
  bool at_end() {
    while (at_ != end_ && (*at_ == ' ' || *at_ == '\n' || *at_ == '\r' || *at_ == '\t')) ++at_;
    return at_ == end_;
  }

  bool take(char token) { return !at_end() && take_here(token); }
  bool take(std::string_view token) {
    if (at_end() || !rest().starts_with(token)) return false;
    at_ += token.size();
    return true;
  }

  // Exact over the whole range. Refuses a fraction or an exponent.
  std::optional<std::int64_t> integer() {
    const bool negative = take('-');
    const char* const first = at_;
    std::uint64_t value = 0;
    while (at_ - first < 16 && take_eight_digits(value)) {
    }
    for (; at_digit(); ++at_) value = value * 10 + static_cast<std::uint64_t>(*at_ - '0');
    const auto digits = at_ - first;
    if (digits == 0 || digits > 19 || (*first == '0' && digits > 1)) return std::nullopt;
    if (at_ != end_ && (*at_ == '.' || *at_ == 'e' || *at_ == 'E')) return std::nullopt;
    if (value > std::uint64_t{INT64_MAX} + (negative ? 1 : 0)) return std::nullopt;
    return static_cast<std::int64_t>(negative ? 0 - value : value);
  }

  // The text of any number.
  std::optional<std::string_view> number() {
    if (at_end()) return std::nullopt;
    const char* const first = at_;
    take_here('-');
    if (!take_here('0') && !take_digits()) return std::nullopt;
    if (take_here('.') && !take_digits()) return std::nullopt;
    if (take_here('e') || take_here('E')) {
      if (!take_here('+')) take_here('-');
      if (!take_digits()) return std::nullopt;
    }
    return std::string_view(first, at_);
  }

  [[gnu::noinline]] std::optional<std::string> string() {
    if (!take('"')) return std::nullopt;
    std::string out;
    while (!take_here('"')) {
      if (at_ == end_ || static_cast<std::uint8_t>(*at_) < 0x20) return std::nullopt;
      if (!take_here('\\')) {
        out += *at_++;
      } else if (!unescape(out)) {
        return std::nullopt;
      }
    }
    return out;
  }

 private:
  std::string_view rest() const { return {at_, end_}; }
  bool at_digit() const { return at_ != end_ && *at_ >= '0' && *at_ <= '9'; }
  bool take_here(char token) {
    if (at_ == end_ || *at_ != token) return false;
    ++at_;
    return true;
  }
  bool take_digits() {
    const char* const first = at_;
    while (at_digit()) ++at_;
    return at_ != first;
  }

  // Long ids are most of a large request, so their digits are read a word at a time.
  bool take_eight_digits(std::uint64_t& value) {
    constexpr std::uint64_t kEachByte = 0x0101010101010101;
    if (end_ - at_ < 8) return false;
    std::uint64_t word = 0;
    std::memcpy(&word, at_, 8);
    word ^= '0' * kEachByte;
    if (((word | (word + 6 * kEachByte)) & (0xf0 * kEachByte)) != 0) return false;
    word = (word * 10 + (word >> 8)) & 0x00ff00ff00ff00ff;
    word = (word * 100 + (word >> 16)) & 0x0000ffff0000ffff;
    value = value * 100'000'000 + ((word * 10'000 + (word >> 32)) & 0xffffffff);
    at_ += 8;
    return true;
  }

  std::optional<std::uint32_t> code_unit() {
    const std::optional<std::uint32_t> unit = take_here('u') ? parse_hex(rest(), 4) : std::nullopt;
    if (unit) at_ += 4;
    return unit;
  }

  bool unescape(std::string& out) {
    const std::size_t simple = at_ == end_ ? std::string_view::npos : std::string_view("\"\\/bfnrt").find(*at_);
    if (simple != std::string_view::npos) {
      out += "\"\\/\b\f\n\r\t"[simple];
      ++at_;
      return true;
    }
    std::optional<std::uint32_t> point = code_unit();
    if (!point || (*point >> 10) == 0x37) return false;
    if ((*point >> 10) == 0x36) {
      const std::optional<std::uint32_t> low = take_here('\\') ? code_unit() : std::nullopt;
      if (!low || (*low >> 10) != 0x37) return false;
      point = 0x10000 + ((*point & 0x3ff) << 10 | (*low & 0x3ff));
    }
    const int trailing = (*point >= 0x80 ? 1 : 0) + (*point >= 0x800 ? 1 : 0) + (*point >= 0x10000 ? 1 : 0);
    out += static_cast<char>(trailing == 0 ? *point : (0xff80U >> trailing) | (*point >> (6 * trailing)));
    for (int i = trailing - 1; i >= 0; --i) out += static_cast<char>(0x80 | ((*point >> (6 * i)) & 0x3f));
    return true;
  }

  const char* begin_;
  const char* at_;
  const char* end_;
};

}  // namespace tallyhost::detail
