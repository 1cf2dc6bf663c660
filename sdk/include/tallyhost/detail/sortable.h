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

#include "tallyhost/detail/key_room.h"
#include "tallyhost/fields.h"
#include "tallyhost/instant.h"
#include "tallyhost/values.h"

namespace tallyhost::detail {

using InstantParts = std::pair<Time, std::chrono::nanoseconds>;

// Gives `out`, a std::string or a KeyRoom, so many more bytes to fill.
template <class Out>
[[gnu::always_inline]] inline char* extend(Out& out, std::size_t size_bytes) {
  out.resize(out.size() + size_bytes);
  return out.data() + out.size() - size_bytes;
}

[[gnu::always_inline]] inline bool has_zero(const char* bytes, std::size_t size) {
  std::uint64_t found = 0;
  if (size < sizeof found) {
    for (std::size_t at = 0; at < size; ++at) found |= bytes[at] == 0 ? 1 : 0;
    return found != 0;
  }
  for (std::size_t at = 0; at < size; at += sizeof found) {
    std::uint64_t word = 0;
    std::memcpy(&word, bytes + std::min(at, size - sizeof word), sizeof word);
    found |= (word - 0x0101010101010101) & ~word;
  }
  return (found & 0x8080808080808080) != 0;
}

// Puts 01 after each 00 of the last `size` bytes.
template <class Out>
[[gnu::noinline]] void escape_zeros(Out& out, std::size_t size) {
  auto zeros = static_cast<std::size_t>(std::count(extend(out, 0) - size, extend(out, 0), '\0'));
  for (char* from = extend(out, zeros); zeros != 0;) {
    --from;
    if (*from == 0) from[zeros--] = 1;
    from[zeros] = *from;
  }
}

template <class Out, class Given>
[[gnu::always_inline]] inline void put_text(Out& out, const Given& text) {
  const std::size_t begin = out.size();
  if constexpr (std::is_same_v<Given, Text>) {
    TextAccess::copy(text, extend(out, text.size()));
  } else {
    const std::string_view view = text;
    view.copy(extend(out, view.size()), view.size());
  }
  if (has_zero(out.data() + begin, out.size() - begin)) [[unlikely]] {
    escape_zeros(out, out.size() - begin);
  }
  std::memset(extend(out, 2), 0, 2);
}

// Writes `value` as a T, which may be the owning form of its type, as std::string is of Text.
template <class T, class Out, class Given>
void put_sortable(Out& out, const Given& value, bool with_keys = true) {
  if constexpr (Optional<T>) {
    if constexpr (std::is_same_v<Given, std::nullopt_t>) {
      *extend(out, 1) = 0;
    } else if constexpr (Optional<Given>) {
      value ? put_sortable<T>(out, *value, with_keys) : put_sortable<T>(out, std::nullopt);
    } else {
      *extend(out, 1) = 1;
      put_sortable<typename T::value_type>(out, value, with_keys);
    }
  } else if constexpr (std::is_same_v<T, Instant>) {
    const Instant instant = value;
    put_sortable<InstantParts>(out, InstantParts(instant.floor(), instant - instant.floor()));
  } else if constexpr (Ordered<T>) {
    const std::uint64_t bits = __builtin_bswap64(static_cast<std::uint64_t>(to_ordered(widen<T>(value)) ^ INT64_MIN));
    std::memcpy(extend(out, sizeof bits), &bits, sizeof bits);
  } else if constexpr (OwnedString<T>) {
    put_text(out, value);
  } else if constexpr (AnyKeys<T>) {
    *extend(out, 1) = static_cast<char>(with_keys);
    if (with_keys) put_sortable<typename T::List>(out, value.list());
  } else if constexpr (Vector<T>) {
    for (const auto& element : value) {
      *extend(out, 1) = 1;
      put_sortable<typename T::value_type>(out, element, with_keys);
    }
    *extend(out, 1) = 0;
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

// The same for a tally's key. Its parts are inlined, since a turn reads cells fastest from its own function.
template <class Key, class Out, class Given>
[[gnu::always_inline]] inline void put_key(Out& out, const Given& key) {
  if constexpr (Tuple<Key> && std::is_same_v<Out, KeyRoom>) {
    static_assert(std::tuple_size_v<Key> == std::tuple_size_v<Given>, "this key has another number of parts");
    [&]<std::size_t... I>(std::index_sequence<I...>) __attribute__((always_inline)) {
      [[clang::always_inline]] (put_sortable<std::tuple_element_t<I, Key>>(out, std::get<I>(key)), ...);
    }(std::make_index_sequence<std::tuple_size_v<Key>>{});
  } else {
    put_sortable<Key>(out, key);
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
  } else if constexpr (OwnedString<T>) {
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
