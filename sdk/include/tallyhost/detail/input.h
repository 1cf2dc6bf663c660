#pragma once

// What every kind of input has: its table, its columns, and its entry in the manifest.

#include <array>
#include <cstdint>
#include <iterator>
#include <string>
#include <string_view>

#include "tallyhost/detail/description.h"

namespace tallyhost::detail {

template <auto Column>
using TypeOf = typename decltype(Column)::Type;

template <class T>
concept AnyInput = requires { T::kInputKind; };

template <InputKind Kind, auto... Columns>
struct InputOf {
  static_assert(sizeof...(Columns) > 0, "read at least one column");
  static constexpr std::string_view kTable = std::array{Columns.kTable...}[0];
  static_assert(((Columns.kTable == kTable) && ...), "the columns of one input belong to one table");

  static constexpr InputKind kInputKind = Kind;
  static constexpr bool kReadsKey = (Columns.kPartition || ...);
  template <class Key>
  static constexpr bool kReadsKeyOfType = ((Columns.kPartition && std::is_same_v<TypeOf<Columns>, Key>) || ...);

  static void describe(Description& out) { out.add_input(Kind, {{&Columns.entry(), Columns.kPartition}...}); }
};

// For partition(): whether a value of that input's partition column belongs to the current partition.
inline bool owns_key(std::uint32_t input, std::int64_t key) { return host::owns_int_key(input, key) != 0; }
inline bool owns_key(std::uint32_t input, std::string_view key) {
  return host::owns_text_key(input, key.data(), static_cast<std::uint32_t>(key.size())) != 0;
}

// A range whose iterator is the range itself. `Self` has done(), current(), advance(), and a position() that each
// advance() changes. An iterator that another has left behind ends the call, as in a loop inside a loop.
template <class Self>
class OnePass {
 public:
  struct Iterator {
    Self* self;
    std::uint64_t position;

    [[gnu::always_inline]] void check() const {
      if (position != self->position()) fail("these rows can be read only once, and another loop has passed them");
    }
    [[gnu::always_inline]] auto operator*() const {
      check();
      return self->current();
    }
    [[gnu::always_inline]] void operator++() {
      check();
      self->advance();
      position = self->position();
    }
    [[gnu::always_inline]] bool operator==(std::default_sentinel_t /*end*/) const {
      check();
      return self->done();
    }
  };
  Iterator begin() { return {static_cast<Self*>(this), static_cast<Self*>(this)->position()}; }
  std::default_sentinel_t end() const { return {}; }
};

}  // namespace tallyhost::detail
