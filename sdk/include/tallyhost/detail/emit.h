#pragma once

// How row() and key() add to a Partial that is not in their memory, since the runtime adds up (abi/shapes.h).
//
// Their `Partial&` is a *remote* reference: its address has the top bit set, so it lies beyond any guest's memory, and
// a read through it traps. A measure that finds its own address to be remote calls an import and leaves its members
// alone. The address says which measure it is:
//
//   1 0 | offset in the Partial                   a member
//   1 1 | handle | offset among the tallies' values   what `tally[key]` returns
//
// For example, with `Max<> max; Tally<int, Totals> by_day;` the measure `by_day[7].sum` has the handle of day 7's
// entry, and the offset of `sum` in a Totals. A table of Sites turns offsets into the runtime's numbers.
//
// A turn tells the optimiser what that table holds, by assume_*(). Where the service's code is inlined into the turn,
// `out.spend[m] += x` then compiles to two imports with constant numbers. Elsewhere it reads the table.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "tallyhost/abi/shapes.h"
#include "tallyhost/detail/key_index.h"
#include "tallyhost/detail/sortable.h"
#include "tallyhost/detail/turn_heap.h"

namespace tallyhost::detail {

inline constexpr std::uintptr_t kRemotePartial = ~(UINTPTR_MAX >> 1);
inline constexpr std::uintptr_t kRemoteEntries = ~(UINTPTR_MAX >> 2);

[[gnu::always_inline]] inline std::uintptr_t address_of(const void* object) {
  return reinterpret_cast<std::uintptr_t>(object);
}
[[gnu::always_inline]] inline bool is_remote(const void* object) { return (address_of(object) & kRemotePartial) != 0; }
[[gnu::always_inline]] inline bool is_entry(const void* object) {
  return (address_of(object) & kRemoteEntries) == kRemoteEntries;
}
template <class T>
[[gnu::always_inline]] inline T& remote(std::uintptr_t address) {
  return *reinterpret_cast<T*>(address);  // NOLINT(performance-no-int-to-ptr)
}

[[noreturn, gnu::noinline, gnu::cold]] inline void fail_to_read() {
  fail_in_function(
      "reads its Partial, but can only add to it. Read it in reduce(). To look back at a key's rows, use key() with "
      "variables of its own, and for all rows of a partition use partition()");
}

// Comes before every read of a measure or a tally.
[[gnu::always_inline]] inline void check_readable(const void* object) {
  if (is_remote(object)) fail_to_read();
}

// What lies at each remote address of the stage that th_prepare was given.
class Sites {
 public:
  struct Site {
    std::uint16_t tally = 0;
    std::uint16_t measure = 0;       // Of a tally, its first.
    std::uint32_t value_offset = 0;  // Of a tally: where its value lies in an entry's address.
  };

  // `values_bytes` is a power of two.
  [[gnu::noinline]] void reset(std::size_t partial_bytes, std::size_t values_bytes) {
    members_.assign(partial_bytes / kStepBytes + 1, {});
    values_.assign(values_bytes / kStepBytes, {});
    handle_shift = static_cast<std::uint32_t>(std::countr_zero(values_bytes));
    key_kinds.clear();
  }
  [[gnu::noinline]] void add_tally(abi::KeyKind kind) { key_kinds.push_back(kind); }

  Site& at(const void* object) {
    const std::size_t step = (address_of(object) & ~kRemoteEntries) / kStepBytes;
    return is_entry(object) ? values_[step & (values_.size() - 1)] : members_[step];
  }

  std::uint32_t handle_shift = 0;
  std::uint32_t key_input = 0;          // Its column 0 is the partition key of the turn.
  std::vector<abi::KeyKind> key_kinds;  // By tally.

 private:
  static constexpr std::size_t kStepBytes = 8;  // No measure is smaller.

  std::vector<Site> members_;
  std::vector<Site> values_;
};
[[clang::no_destroy]] constinit inline Sites sites;

// The sites do not change while turns run, so these depend on their arguments alone. That is what lets an assumption
// about one call stand for all others.
[[gnu::const, gnu::noinline]] inline std::uint32_t tally_at(const void* object) { return sites.at(object).tally; }
[[gnu::const, gnu::noinline]] inline std::uint32_t measure_at(const void* object) { return sites.at(object).measure; }
[[gnu::const, gnu::noinline]] inline std::uint32_t value_offset_at(const void* tally) {
  return sites.at(tally).value_offset;
}
[[gnu::const, gnu::noinline]] inline std::uint32_t handle_shift() { return sites.handle_shift; }
[[gnu::const, gnu::noinline]] inline std::uint32_t key_input() { return sites.key_input; }

[[gnu::always_inline]] inline void assume_equal(std::uint32_t looked_up, std::uint32_t known) {
  __builtin_assume(looked_up == known);
}

// The handle of an entry is its slot, while the runtime has slots that last. After that it is kLatestSlot plus the
// number of its key here, so that the entry can be made again when an older reference is used.
struct LateKeys {
  IntIndex<> integers;
  BytesIndex<> texts;
  std::pair<std::uint32_t, std::uint32_t> latest;  // The tally and the handle of the entry in kLatestSlot.

  static LateKeys& of_turn() {
    LateKeys*& keys = TurnHeap::current()->late_keys;
    if (keys == nullptr) keys = new LateKeys;
    return *keys;
  }

  std::uint32_t note_latest(std::uint32_t tally, std::uint32_t number) {
    latest = {tally, abi::kLatestSlot + number};
    if (latest.second > (~kRemoteEntries >> sites.handle_shift)) {
      fail_in_function("adds to over 1 GiB of measures for one row or key", abi::Failure::keys);
    }
    return latest.second;
  }
};

[[gnu::noinline]] inline std::uint32_t late_handle(std::uint32_t tally, std::int64_t key) {
  LateKeys& keys = LateKeys::of_turn();
  return keys.note_latest(tally, keys.integers.insert(key));
}

[[gnu::noinline]] inline std::uint32_t late_handle(std::uint32_t tally, const char* key, std::uint32_t size_bytes) {
  LateKeys& keys = LateKeys::of_turn();
  return keys.note_latest(tally, keys.texts.insert({key, size_bytes}));
}

[[gnu::noinline]] inline std::uint32_t late_handle_of_cell(std::uint32_t tally, std::uint32_t input,
                                                           std::uint32_t column) {
  std::string key(host::text_size(input, column), '\0');
  host::text_copy(input, column, key.data());
  return late_handle(tally, key.data(), static_cast<std::uint32_t>(key.size()));
}

[[gnu::noinline]] inline std::uint32_t late_handle_of_pair(std::uint32_t tally, std::uint32_t cells, std::int64_t first,
                                                           std::int64_t second) {
  std::string key;
  for (const std::int64_t part : {first, second}) {
    TurnCell cell{.input = static_cast<std::uint32_t>(part >> 32), .column = static_cast<std::uint32_t>(part)};
    (cells & 1) != 0 ? put_text(key, Text(cell)) : put_sortable<std::int64_t>(key, part);
    cells >>= 1;
  }
  return late_handle(tally, key.data(), static_cast<std::uint32_t>(key.size()));
}

[[gnu::noinline]] inline void enter_again(const void* measure, std::uint32_t handle) {
  LateKeys& keys = LateKeys::of_turn();
  const std::uint32_t tally = sites.at(measure).tally;
  if (std::exchange(keys.latest, {tally, handle}) == std::pair(tally, handle)) return;
  if (sites.key_kinds[tally] == abi::KeyKind::integer) {
    host::entry_int(tally, keys.integers.key(handle - abi::kLatestSlot));
  } else {
    const std::string_view key = keys.texts.key(handle - abi::kLatestSlot);
    host::entry_bytes(tally, key.data(), static_cast<std::uint32_t>(key.size()));
  }
}

// Each of these puts a key into a remote tally, and returns the handle of its entry.
[[gnu::always_inline]] inline std::uint32_t enter(std::uint32_t tally, std::int64_t key) {
  const std::uint32_t slot = host::entry_int(tally, key);
  if (slot < abi::kLatestSlot) [[likely]] {
    return slot;
  }
  return late_handle(tally, key);
}

[[gnu::always_inline]] inline std::uint32_t enter(std::uint32_t tally, std::string_view key) {
  const auto size_bytes = static_cast<std::uint32_t>(key.size());
  const std::uint32_t slot = host::entry_bytes(tally, key.data(), size_bytes);
  if (slot < abi::kLatestSlot) [[likely]] {
    return slot;
  }
  return late_handle(tally, key.data(), size_bytes);
}

[[gnu::always_inline]] inline std::uint32_t enter_cell(std::uint32_t tally, std::uint32_t input, std::uint32_t column) {
  const std::uint32_t slot = host::entry_cell(tally, input, column);
  if (slot < abi::kLatestSlot) [[likely]] {
    return slot;
  }
  return late_handle_of_cell(tally, input, column);
}

template <class Key, class Given, std::size_t I>
concept NumberOrCellAt = Ordered<std::tuple_element_t<I, Key>> ||
                         (std::is_same_v<std::tuple_element_t<I, Key>, std::string> &&
                          std::is_same_v<std::remove_cvref_t<std::tuple_element_t<I, Given>>, Text>);

// The runtime takes such a key by its parts, and spells it only when it is new.
template <class Key, class Given>
concept PlainPair = Tuple<Key> && Tuple<Given> && std::tuple_size_v<Key> == 2 && std::tuple_size_v<Given> == 2 &&
                    NumberOrCellAt<Key, Given, 0> && NumberOrCellAt<Key, Given, 1>;

template <class Part, class Given>
[[gnu::always_inline]] inline std::int64_t part_of_pair(const Given& value) {
  if constexpr (Ordered<Part>) {
    return to_ordered(widen<Part>(value));
  } else {
    const TurnCell& cell = TextAccess::cell(value);
    return std::int64_t{cell.input} << 32 | cell.column;
  }
}

template <class Key, class Given>
[[gnu::always_inline]] inline std::uint32_t enter_pair(std::uint32_t tally, const Given& key) {
  using First = std::tuple_element_t<0, Key>;
  using Second = std::tuple_element_t<1, Key>;
  constexpr std::uint32_t kCells = (Ordered<First> ? 0 : 1) | (Ordered<Second> ? 0 : 2);
  const std::int64_t first = part_of_pair<First>(std::get<0>(key));
  const std::int64_t second = part_of_pair<Second>(std::get<1>(key));
  const std::uint32_t slot = host::entry_pair(tally, kCells, first, second);
  if (slot < abi::kLatestSlot) [[likely]] {
    return slot;
  }
  return late_handle_of_pair(tally, kCells, first, second);
}

template <class Value>
[[gnu::always_inline]] inline Value& remote_value(const void* tally, std::uint32_t handle) {
  return remote<Value>(kRemoteEntries | std::uintptr_t{handle} << handle_shift() | value_offset_at(tally));
}

[[gnu::const, gnu::noinline]] inline std::uint32_t handle_at(const void* measure) {
  return static_cast<std::uint32_t>((address_of(measure) & ~kRemoteEntries) >> sites.handle_shift);
}

[[gnu::always_inline]] inline std::uint32_t slot_of(const void* measure) {
  if (!is_entry(measure)) return abi::kNoSlot;
  const std::uint32_t handle = handle_at(measure);
  if (handle < abi::kLatestSlot) [[likely]] {
    return handle;
  }
  enter_again(measure, handle);
  return abi::kLatestSlot;
}

// These merge a value into a remote measure.
[[gnu::always_inline]] inline void emit(const void* measure, std::int64_t value) {
  host::add(measure_at(measure), slot_of(measure), value);
}
[[gnu::always_inline]] inline void emit(const void* measure, std::int32_t index, std::int64_t value) {
  host::add_sparse(measure_at(measure), slot_of(measure), index, value);
}

}  // namespace tallyhost::detail
