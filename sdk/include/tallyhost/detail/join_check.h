#pragma once

// Refuses a join through a Map that would miss rows. Rows of two tables meet in one partition only if they share its
// key. So a Map that is filled in the loop over one input, and used in the loop over another, must have a partition
// key in each of its keys.
//
// One partition may have rows of only one input, and so see only half of a wrong join. So each also tells the reducer
// what its loops did with each Map, and the reducer puts the halves together.

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

#include "tallyhost/column.h"
#include "tallyhost/detail/partition_keys.h"

namespace tallyhost::detail {

[[noreturn]] inline void fail_join() {
  fail(
      "a tally or a Map joins two inputs by a key without their PartitionColumn, which misses the rows in other "
      "partitions: "
      "add that column to the key, or tally each side in the Partial and join them in reduce()");
}

// Which input the code of partition() is working on. Inputs count from 1, and 0 stands for none or unknown.
struct InputLoops {
  bool several_inputs = false;
  bool all_keyed = false;  // Every input reads its PartitionColumn.
  bool nested = false;     // Two loops have been open at once, so a key may come from either.
  std::uint32_t open = 0;
  std::uint32_t listed = 0;   // The input that filled the Map that is being iterated.
  std::uint32_t keys_of = 0;  // The input that filled the Map or tally whose keys were last taken.
  std::uint32_t maps = 0;     // That were made or cleared outside of the loops.

  void begin(std::uint32_t input) {
    nested = nested || (open != 0 && open != input);
    open = input;
    keys_of = 0;
  }
  void end(std::uint32_t input) { open = open == input ? 0 : open; }
  std::uint32_t origin() const { return nested ? 0 : open != 0 ? open : listed; }
  // Outside the loops, a key that a search misses is not from the container itself, but likely from the last keys
  // taken.
  std::uint32_t origin_of_search(bool found) const { return origin() != 0 || found || nested ? origin() : keys_of; }
};
inline InputLoops input_loops;

// What the loop over one input did with one Map, in some partition. Input 0 says that the Map was cleared.
struct MapUse {
  std::uint32_t map = 0;
  std::uint8_t input = 0;
  bool inserted = false;
  bool foreign_key = false;  // Not a partition key.

  std::int64_t packed() const {
    return std::int64_t{map} << 16 | input << 8 | (inserted ? 2 : 0) | (foreign_key ? 1 : 0);
  }
  static MapUse of(std::int64_t packed) {
    return {static_cast<std::uint32_t>(packed >> 16), static_cast<std::uint8_t>(packed >> 8), (packed & 2) != 0,
            (packed & 1) != 0};
  }
};
inline IntIndex<>* map_uses = nullptr;  // Packed. Set while a stage with several inputs runs.

// `uses` are those of all partitions, in ascending order of their packed form.
inline void check_map_uses(const std::vector<MapUse>& uses) {
  // Whether a Map is cleared may depend on the rows, so that one name covers a scratch table for each input in turn.
  const auto is_scratch = [&](const MapUse& use) {
    const auto any = [&](auto test) {
      return std::ranges::any_of(uses, [&](const MapUse& each) { return each.map == use.map && test(each); });
    };
    return any([](const MapUse& each) { return each.input == 0; }) &&
           any([&](const MapUse& each) { return each.input == use.input && each.inserted; });
  };
  for (auto one = uses.begin(); one != uses.end(); ++one) {
    for (auto other = one + 1; other != uses.end() && other->map == one->map; ++other) {
      if (one->input == 0 || other->input == 0) continue;
      const bool joins = one->input != other->input && (one->inserted || other->inserted);
      if (joins && (one->foreign_key || other->foreign_key) && !(is_scratch(*one) && is_scratch(*other))) fail_join();
    }
  }
}

// Where a Map is declared.
struct Place {
  std::uint32_t line;
};

// The history of one Map.
class JoinCheck {
 public:
  explicit JoinCheck(Place place) : line_(place.line), made_in_loop_(input_loops.open != 0) { clear(); }

  template <class Given>
  void use(const Given& key, bool inserted, bool found = true) {
    if (!input_loops.several_inputs || made_in_loop_) return;
    const std::uint32_t origin = input_loops.origin_of_search(found);
    if (origin == 0) return;
    const bool joins = filler_ != 0 && filler_ != origin;
    if (!joins && !inserted && filler_ != 0) return;
    const bool foreign_key = (has_foreign_key_ && (joins || inserted)) || !is_partition_key(key);
    if (joins && foreign_key) fail_join();
    if (!joins && inserted) {
      filler_ = origin;
      has_foreign_key_ = foreign_key;
    }
    const std::int64_t packed = MapUse{name_, static_cast<std::uint8_t>(origin), inserted, foreign_key}.packed();
    if (name_ != 0 && std::exchange(last_use_, packed) != packed) map_uses->insert(packed);
  }

  void list(bool under_way) const { input_loops.listed = under_way ? filler_ : 0; }
  void give_keys() const { input_loops.keys_of = filler_; }

  // What it held is gone, so it counts as a new Map. Within a loop that depends on the rows, and it gets no name.
  void clear() {
    if (name_ != 0 && filler_ != 0 && map_uses != nullptr) map_uses->insert(MapUse{name_}.packed());
    filler_ = 0;
    has_foreign_key_ = false;
    const bool in_loop = input_loops.open != 0 || input_loops.listed != 0;
    name_ = in_loop || input_loops.maps == kMostNamed ? 0 : line_ * (kMostNamed + 1) + ++input_loops.maps;
  }

 private:
  static constexpr std::uint32_t kMostNamed = 255;

  std::uint32_t line_;
  std::uint32_t name_ = 0;  // The same in every partition: its line, and how many Maps came before it.
  std::uint32_t filler_ = 0;
  std::int64_t last_use_ = 0;
  bool made_in_loop_;  // Such as one for each account, within another Map.
  bool has_foreign_key_ = false;
};

// The history of one tally. Several inputs may add to it, so only a search can be a join.
class TallyJoinCheck {
 public:
  void fill() { fillers_ |= bit(input_loops.open); }

  void give_keys() const {
    input_loops.keys_of = std::has_single_bit(fillers_) ? static_cast<std::uint32_t>(std::countr_zero(fillers_)) : 0;
  }

  // `key_at(row)` gives each of the tally's `size` keys.
  template <class Given>
  void search(const Given& key, bool found, std::size_t size, const auto& key_at) {
    if (!input_loops.several_inputs || !input_loops.all_keyed || fillers_ == 0) return;
    const std::uint32_t origin = input_loops.origin_of_search(found);
    if (origin == 0 || (fillers_ & (bit(origin) | bit(0))) != 0) return;
    if (!is_partition_key(key)) fail_join();
    for (; checked_ < size; ++checked_) {
      if (!is_partition_key(key_at(checked_))) fail_join();
    }
  }

 private:
  static std::uint32_t bit(std::uint32_t input) { return 1U << (input % 32); }

  std::uint32_t fillers_ = 0;  // A bit for each input in whose loop it was filled, and bit 0 for anywhere else.
  std::size_t checked_ = 0;    // So many of its first keys hold a partition key.
};

}  // namespace tallyhost::detail
