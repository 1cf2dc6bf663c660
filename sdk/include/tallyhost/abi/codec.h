#pragma once

// The one binary encoding of plain structs: between nodes, on disk, and between the runtime and guests.
//
// Integers are varints (zigzag when signed), sequences start with their length, and a struct starts with its number
// of fields. A reader leaves missing trailing fields at their defaults and refuses extra ones. So a format evolves by
// appending fields and variant alternatives, never by reordering or removing them.

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

namespace tallyhost::abi {
namespace shape {

template <class T, template <class...> class Template>
inline constexpr bool is = false;
template <class... Args, template <class...> class Template>
inline constexpr bool is<Template<Args...>, Template> = true;

template <class T>
inline constexpr bool byte_array = false;
template <std::size_t N>
inline constexpr bool byte_array<std::array<std::uint8_t, N>> = true;

template <class T>
concept Text = std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>;
template <class T>
concept Map = requires { typename T::mapped_type; };
template <class T>
concept Expected = requires { typename T::unexpected_type; };
// A distinct type around one `value`, encoded as that value alone.
template <class T>
concept Wrapper = requires { typename T::Wrapped; };

// How many fields are written. The last ones may ask to be left out, so that an older reader can take the rest.
template <class T>
std::size_t written_fields(const T& value) {
  std::size_t count = 0;
  boost::pfr::for_each_field(value, [&count](const auto& field, std::size_t index) {
    if constexpr (requires { field.is_left_out(); }) {
      if (field.is_left_out()) return;
    }
    count = index + 1;
  });
  return count;
}

// In a native program, the name of this symbol describes each struct and variant that the program decodes.
template <class T, class... Fields>
#ifndef __wasm__
[[gnu::used]]
#endif
inline constexpr char kFieldsOf = 0;

template <class T, std::size_t... I>
constexpr char name_fields(std::index_sequence<I...> /*all*/) {
  return kFieldsOf<T, boost::pfr::tuple_element_t<I, T>...>;
}

template <class T>
concept Count = std::is_unsigned_v<T> || (Wrapper<T> && std::is_unsigned_v<decltype(T::value)>);
template <class T, std::size_t... I>
constexpr bool has_only_counts(std::index_sequence<I...> /*fields*/) {
  return (Count<boost::pfr::tuple_element_t<I, T>> && ...);
}
// A count or an id, or a struct of a few. Long lists are mostly of these.
template <class T>
concept Small = Count<T> || (std::is_class_v<T> && std::is_aggregate_v<T> && std::is_trivially_copyable_v<T> &&
                             !std::is_empty_v<T> && !Wrapper<T> && !byte_array<T> && sizeof(T) <= 32 &&
                             has_only_counts<T>(std::make_index_sequence<boost::pfr::tuple_size_v<T>>()));

}  // namespace shape

inline constexpr std::size_t kMostVarintBytes = 10;

inline constexpr std::uint64_t kContinuationBits = 0x8080808080808080;

// Returns the end of what it wrote. There is room for kMostVarintBytes.
inline char* put_varint(char* out, std::uint64_t value) {
  // Random ids fill all eight of their first bytes, which are then made at once.
  if (value >> 56 != 0) {
    std::uint64_t word = (value & 0x000000000fffffff) | (value & 0x00fffffff0000000) << 4;
    word = (word & 0x00003fff00003fff) | (word & 0x0fffc0000fffc000) << 2;
    word = (word & 0x007f007f007f007f) | (word & 0x3f803f803f803f80) << 1 | kContinuationBits;
    std::memcpy(out, &word, sizeof word);
    out[8] = static_cast<char>(value >> 56);
    out[9] = 1;
    return out + 9 + (value >> 63);
  }
  for (; value >= 0x80; value >>= 7) *out++ = static_cast<char>(value | 0x80);
  *out++ = static_cast<char>(value);
  return out;
}

inline std::uint64_t zigzag(std::int64_t value) {
  return (static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63);
}

// Appends values to a string that the caller owns.
class Writer {
 public:
  explicit Writer(std::string& out) : out_(out) {}

  void varint(std::uint64_t value) {
    if (value < 0x80) return out_.push_back(static_cast<char>(value));
    std::array<char, kMostVarintBytes> bytes;
    out_.append(bytes.data(), static_cast<std::size_t>(put_varint(bytes.data(), value) - bytes.data()));
  }

  template <class T>
  void put(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      put(static_cast<std::underlying_type_t<T>>(value));
    } else if constexpr (std::is_same_v<T, double>) {
      put(std::bit_cast<std::array<std::uint8_t, 8>>(value));
    } else if constexpr (std::is_unsigned_v<T>) {
      varint(value);
    } else if constexpr (std::is_integral_v<T>) {
      varint(zigzag(value));
    } else if constexpr (shape::Wrapper<T>) {
      put(value.value);
    } else if constexpr (shape::byte_array<T>) {
      out_.append(reinterpret_cast<const char*>(value.data()), value.size());
    } else if constexpr (shape::Text<T>) {
      varint(value.size());
      out_.append(value);
    } else {
      put_composite(value);
    }
  }

 private:
  template <class T>
  static char* put_small(char* out, const T& value) {
    if constexpr (std::is_same_v<T, std::int64_t>) {
      return put_varint(out, zigzag(value));
    } else if constexpr (std::is_unsigned_v<T>) {
      return put_varint(out, value);
    } else if constexpr (shape::Wrapper<T>) {
      return put_varint(out, value.value);
    } else {
      *out++ = boost::pfr::tuple_size_v<T>;
      boost::pfr::for_each_field(value, [&out](const auto& field) { out = put_small(out, field); });
      return out;
    }
  }

  // Appending to a string costs more than encoding a key or an id.
  template <class T>
  void put_list(const std::vector<T>& values) {
    varint(values.size());
    if constexpr (shape::Small<T> || std::is_same_v<T, std::int64_t>) {
      std::array<char, 1024> bytes;
      char* end = bytes.data();
      for (const T value : values) {
        if (end > &bytes[bytes.size() - 2 * sizeof(T) - kMostVarintBytes])
          out_.append(bytes.data(), std::exchange(end, bytes.data()) - bytes.data());
        end = put_small(end, value);
      }
      out_.append(bytes.data(), end - bytes.data());
    } else {
      for (const T& element : values) put(element);
    }
  }

  template <class T>
  void put_composite(const T& value) {
    if constexpr (shape::is<T, std::vector>) {
      put_list(value);
    } else if constexpr (shape::Map<T>) {
      varint(value.size());
      for (const auto& element : value) put(element);
    } else if constexpr (shape::is<T, std::pair>) {
      put(value.first);
      put(value.second);
    } else if constexpr (shape::is<T, std::optional>) {
      put(value.has_value());
      if (value) put(*value);
    } else if constexpr (shape::Expected<T>) {
      put(value.has_value());
      if (!value) return put(value.error());
      if constexpr (!std::is_void_v<typename T::value_type>) put(*value);
    } else if constexpr (shape::is<T, std::variant>) {
      varint(value.index());
      std::visit([this](const auto& alternative) { this->put(alternative); }, value);
    } else if constexpr (std::is_empty_v<T>) {
      varint(0);
    } else {
      const std::size_t count = shape::written_fields(value);
      varint(count);
      boost::pfr::for_each_field(value, [this, count](const auto& field, std::size_t index) {
        if (index < count) this->put(field);
      });
    }
  }

  std::string& out_;
};

// Reads values from untrusted bytes. The first fault sticks: ok() turns false and later reads yield zeros.
// A std::string_view that is read points into the input.
class Reader {
 public:
  // The elements of all lists together may take up to `most_bytes` of memory.
  explicit Reader(std::string_view in, std::uint64_t most_bytes = UINT64_MAX)
      : in_(in), spare_bytes_(std::min(std::uint64_t{in.size()} * 64 + 65536, most_bytes)) {}

  bool ok() const { return ok_; }
  std::string_view rest() const { return in_; }

  std::uint64_t varint() {
    if (in_.empty() || static_cast<std::uint8_t>(in_.front()) >= 0x80) return long_varint();
    const auto value = static_cast<std::uint8_t>(in_.front());
    in_.remove_prefix(1);
    return value;
  }

  std::string_view bytes(std::uint64_t size) {
    if (!require(size <= in_.size())) return {};
    const std::string_view taken = in_.substr(0, size);
    in_.remove_prefix(size);
    return taken;
  }

  template <class T>
  T get() {
    T value{};
    get(value);
    return value;
  }

  template <class T>
  void get(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(get<std::underlying_type_t<T>>());
    } else if constexpr (std::is_same_v<T, double>) {
      value = std::bit_cast<double>(get<std::array<std::uint8_t, 8>>());
    } else if constexpr (std::is_unsigned_v<T>) {
      narrow(varint(), value);
    } else if constexpr (std::is_integral_v<T>) {
      const std::uint64_t raw = varint();
      narrow(static_cast<std::int64_t>((raw >> 1) ^ (0 - (raw & 1))), value);
    } else if constexpr (shape::Wrapper<T>) {
      get(value.value);
    } else if constexpr (shape::byte_array<T>) {
      const std::string_view raw = bytes(value.size());
      if (ok_) std::memcpy(value.data(), raw.data(), value.size());
    } else if constexpr (shape::Text<T>) {
      value = bytes(varint());
    } else {
      get_composite(value);
    }
  }

 private:
  bool require(bool condition) {
    if (!condition) {
      ok_ = false;
      in_ = {};
    }
    return ok_;
  }

  [[gnu::noinline]] std::uint64_t long_varint() {
    const std::string_view in = in_;
    std::uint64_t value = 0;
    if (in.size() >= kMostVarintBytes) std::memcpy(&value, in.data(), sizeof value);
    if ((value & kContinuationBits) == kContinuationBits) {
      // Whether a random id takes nine bytes or ten is a coin toss, so nothing branches on it.
      const std::uint64_t ninth = static_cast<std::uint8_t>(in[8]);
      const std::uint64_t tenth = static_cast<std::uint8_t>(in[9]) * (ninth >> 7);
      value = (value & 0x007f007f007f007f) | (value & 0x7f007f007f007f00) >> 1;
      value = (value & 0x00003fff00003fff) | (value & 0x3fff00003fff0000) >> 2;
      value = (value & 0x000000000fffffff) | (value & 0x0fffffff00000000) >> 4;
      in_.remove_prefix(9 + (ninth >> 7));
      return require(tenth < 0x80) ? value | (ninth & 0x7f) << 56 | tenth << 63 : 0;
    }
    value = 0;
    for (std::size_t size = 0; size < kMostVarintBytes && size < in.size(); ++size) {
      const auto byte = static_cast<std::uint8_t>(in[size]);
      value |= std::uint64_t{byte & 0x7fU} << (7 * size);
      if (byte >= 0x80) continue;
      in_.remove_prefix(size + 1);
      return value;
    }
    require(false);
    return 0;
  }

  template <class Wide, class T>
  void narrow(Wide wide, T& value) {
    value = static_cast<T>(wide);
    require(static_cast<Wide>(value) == wide);
  }

  // A length that the input can back, so that a few bytes cannot ask for gigabytes.
  std::size_t length(std::size_t element_bytes) {
    const std::uint64_t count = varint();
    if (!require(count <= in_.size() && count * element_bytes <= spare_bytes_)) return 0;
    spare_bytes_ -= count * element_bytes;
    return static_cast<std::size_t>(count);
  }

  // Takes numbers of up to two bytes, without a branch. There are two bytes for each. False for any other encoding.
  template <class T>
  static bool get_small(const std::uint8_t*& in, T& value) {
    if constexpr (std::is_unsigned_v<T>) {
      const unsigned more = in[0] >> 7;
      const unsigned high = in[1] & (0 - more);
      const unsigned number = (in[0] & 0x7fU) | high << 7;
      in += 1 + more;
      value = static_cast<T>(number);
      return high < 0x80 && value == number;
    } else if constexpr (shape::Wrapper<T>) {
      return get_small(in, value.value);
    } else {
      bool fits = *in++ == boost::pfr::tuple_size_v<T>;
      boost::pfr::for_each_field(value, [&](auto& field) { fits &= get_small(in, field); });
      return fits;
    }
  }

  // Returns how many it has read.
  template <class T>
  std::size_t get_while_small(std::vector<T>& values) {
    const auto* const begin = reinterpret_cast<const std::uint8_t*>(in_.data());
    const auto* const end = begin + in_.size();
    const std::uint8_t* in = begin;
    std::size_t count = 0;
    for (T& element : values) {
      const std::uint8_t* next = in;
      T value{};
      if (static_cast<std::size_t>(end - in) <= 2 * sizeof(T) || !get_small(next, value)) break;
      element = value;
      in = next;
      ++count;
    }
    in_.remove_prefix(static_cast<std::size_t>(in - begin));
    return count;
  }

  template <class T>
  void get_composite(T& value) {
    if constexpr (shape::is<T, std::vector>) {
      value.resize(length(sizeof(typename T::value_type)));
      std::size_t at = 0;
      if constexpr (shape::Small<typename T::value_type>) at = get_while_small(value);
      for (; at < value.size(); ++at) get(value[at]);
    } else if constexpr (shape::Map<T>) {
      value.clear();
      for (std::size_t left = length(sizeof(typename T::value_type)); left > 0 && ok_; --left) {
        get(value[get<typename T::key_type>()]);
      }
    } else if constexpr (shape::is<T, std::pair>) {
      get(value.first);
      get(value.second);
    } else if constexpr (shape::is<T, std::optional>) {
      value.reset();
      if (get<bool>()) value = get<typename T::value_type>();
    } else if constexpr (shape::Expected<T>) {
      get_expected(value);
    } else if constexpr (shape::is<T, std::variant>) {
      static_assert(shape::kFieldsOf<T> == 0);
      get_alternative(value, varint(), std::make_index_sequence<std::variant_size_v<T>>{});
    } else if constexpr (std::is_empty_v<T>) {
      require(varint() == 0);
    } else {
      static_assert(shape::name_fields<T>(std::make_index_sequence<boost::pfr::tuple_size_v<T>>()) == 0);
      const std::uint64_t present = varint();
      if (!require(present <= boost::pfr::tuple_size_v<T>)) return;
      boost::pfr::for_each_field(value, [this, present](auto& field, std::size_t index) {
        if (index < present) this->get(field);
      });
    }
  }

  template <class T>
  void get_expected(T& value) {
    if (!get<bool>()) {
      value = typename T::unexpected_type(get<typename T::error_type>());
    } else if constexpr (std::is_void_v<typename T::value_type>) {
      value = T{};
    } else {
      value = get<typename T::value_type>();
    }
  }

  template <class T, std::size_t... I>
  void get_alternative(T& value, std::uint64_t index, std::index_sequence<I...> /*all*/) {
    require(((index == I && (value.template emplace<I>(get<std::variant_alternative_t<I, T>>()), true)) || ...));
  }

  std::string_view in_;
  std::uint64_t spare_bytes_;
  bool ok_ = true;
};

template <class T>
std::string encode(const T& value) {
  std::string out;
  Writer(out).put(value);
  return out;
}

// Empty unless `bytes` are exactly one T. Enum values are not range-checked.
template <class T>
std::optional<T> decode(std::string_view bytes, std::uint64_t most_bytes = UINT64_MAX) {
  Reader reader(bytes, most_bytes);
  T value = reader.get<T>();
  if (!reader.ok() || !reader.rest().empty()) return std::nullopt;
  return value;
}

}  // namespace tallyhost::abi
