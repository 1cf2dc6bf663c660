#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>

namespace th {

// A column of byte keys that have two parts each, and have not been spelled out. A view.
struct KeyPairs {
  struct Side {
    std::span<const std::int64_t> values;  // Numbers, or codes of texts.
    bool is_text = false;
  };

  std::size_t size() const { return sides[0].values.size(); }

  std::array<Side, 2> sides;
};

// These spell a part as tallyhost/detail/sortable.h does.
inline void append_key_part(std::string& key, std::int64_t number) {
  const auto bytes = std::bit_cast<std::array<char, sizeof number>>(std::byteswap(number ^ INT64_MIN));
  key.append(bytes.data(), bytes.size());
}

inline void append_key_part(std::string& key, std::string_view text) {
  for (std::size_t zero = text.find('\0'); zero != std::string_view::npos; zero = text.find('\0')) {
    key.append(text.substr(0, zero + 1)).push_back(1);
    text.remove_prefix(zero + 1);
  }
  key.append(text).push_back(0);
  key.push_back(0);
}

template <class TextOf>
void append_key(std::string& key, const KeyPairs& pairs, std::size_t entry, TextOf text_of) {
  for (const auto& [values, is_text] : pairs.sides)
    is_text ? append_key_part(key, text_of(values[entry])) : append_key_part(key, values[entry]);
}

}  // namespace th
