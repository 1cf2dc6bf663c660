#pragma once

// Values as bytes that sort like the values. This carries tally keys, list items and arguments.
//
// A number is eight big-endian bytes with the sign flipped. A string ends with 00 00, and 00 inside it is 00 01, so
// ("ab", "c") and ("a", "bc") differ. An optional starts with 00 or 01; a vector has 01 before each element and ends in
// 00.

#include <array>
#include <cstring>
#include <string>
#include <string_view>

#include "tallyhost/fields.h"
#include "tallyhost/instant.h"
#include "tallyhost/values.h"

namespace tallyhost::detail {

using InstantParts = std::pair<Time, std::chrono::nanoseconds>;

// Writes `value` as a T, which may be the owning form of its type, as std::string is of Text.
template <class T, class Given>
void put_sortable(std::string& out, const Given& value, bool with_keys = true) {
  if constexpr (Optional<T>) {
    if constexpr (std::is_same_v<Given, std::nullopt_t>) {
      out += '\0';
    } else if constexpr (Optional<Given>) {
      value ? put_sortable<T>(out, *value, with_keys) : put_sortable<T>(out, std::nullopt);
    } else {
      put_sortable<typename T::value_type>(out += '\1', value, with_keys);
    }
  } else if constexpr (std::is_same_v<T, Instant>) {
    const Instant instant = value;
    put_sortable<InstantParts>(out, InstantParts(instant.floor(), instant - instant.floor()));
  } else if constexpr (Ordered<T>) {
    const std::uint64_t bits = __builtin_bswap64(static_cast<std::uint64_t>(to_ordered(widen<T>(value)) ^ INT64_MIN));
    out.append(std::bit_cast<std::array<char, 8>>(bits).data(), 8);
  } else if constexpr (std::is_same_v<T, std::string>) {
    const std::string_view text = borrow(value);
    std::size_t at = out.size();
    out.resize(at + text.size() + static_cast<std::size_t>(std::ranges::count(text, '\0')) + 2);
    char* const bytes = out.data();
    for (const char byte : text) {
      bytes[at++] = byte;
      if (byte == '\0') bytes[at++] = '\1';
    }
  } else if constexpr (AnyKeys<T>) {
    out += static_cast<char>(with_keys);
    if (with_keys) put_sortable<typename T::List>(out, value.list());
  } else if constexpr (Vector<T>) {
    for (const auto& element : value) put_sortable<typename T::value_type>(out += '\1', element, with_keys);
    out += '\0';
  } else if constexpr (Tuple<T>) {
    static_assert(std::tuple_size_v<T> == std::tuple_size_v<Given>, "this key has another number of parts");
    [&]<std::size_t... I>(std::index_sequence<I...>) {
      (put_sortable<std::tuple_element_t<I, T>>(out, std::get<I>(value), with_keys), ...);
    }(std::make_index_sequence<std::tuple_size_v<T>>{});
  } else {
    const T& record = value;
    each_field(record, [&]<class Member>(std::string_view /*name*/, const Member& member) {
      put_sortable<Member>(out, member, with_keys);
    });
  }
}

inline char take_byte(std::string_view& in) {
  if (in.empty()) fail("a key or argument is cut short");
  const char byte = in.front();
  in.remove_prefix(1);
  return byte;
}

template <class T>
void get_sortable(std::string_view& in, T& value) {
  if constexpr (Optional<T>) {
    value.reset();
    if (take_byte(in) != 0) get_sortable(in, value.emplace());
  } else if constexpr (std::is_same_v<T, Instant>) {
    InstantParts parts;
    get_sortable(in, parts);
    value = Instant(parts.first) + parts.second;
  } else if constexpr (Ordered<T>) {
    std::uint64_t bits = 0;
    if (in.size() < sizeof bits) fail("a key or argument is cut short");
    std::memcpy(&bits, in.data(), sizeof bits);
    in.remove_prefix(sizeof bits);
    value = from_ordered<T>(static_cast<std::int64_t>(__builtin_bswap64(bits)) ^ INT64_MIN);
  } else if constexpr (std::is_same_v<T, std::string>) {
    value.clear();
    for (char byte = take_byte(in); byte != 0 || take_byte(in) != 0; byte = take_byte(in)) value += byte;
  } else if constexpr (AnyKeys<T>) {
    typename T::List list;
    const bool sent = take_byte(in) != 0;
    if (sent) get_sortable(in, list);
    value = sent ? T(std::move(list)) : T::withheld();
  } else if constexpr (Vector<T>) {
    for (value.clear(); take_byte(in) != 0;) {
      typename T::value_type element{};
      get_sortable(in, element);
      value.push_back(std::move(element));
    }
  } else if constexpr (Tuple<T>) {
    std::apply([&](auto&... parts) { (get_sortable(in, parts), ...); }, value);
  } else {
    each_field(value, [&](std::string_view /*name*/, auto& member) { get_sortable(in, member); });
  }
}

template <class T>
T from_sortable(std::string_view bytes) {
  T value{};
  get_sortable(bytes, value);
  return value;
}

}  // namespace tallyhost::detail
