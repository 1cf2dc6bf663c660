#pragma once

// Refuses a join through a Map that would miss rows. Rows of two tables meet in one partition only if they share its
// key. So a Map that is filled in the loop over one input, and used in the loop over another, must have a partition
// key in each of its keys.

#include <cstdint>
#include <optional>

#include "tallyhost/column.h"
#include "tallyhost/detail/partition_keys.h"

namespace tallyhost::detail {

[[noreturn]] inline void fail_join() {
  fail(
      "a Map joins two inputs by a key without their PartitionColumn, which misses the rows in other partitions: "
      "add that column to the key, or tally each side in the Partial and join them in reduce()");
}

// Which input the code of partition() is working on. Inputs count from 1, and 0 stands for none or unknown.
struct InputLoops {
  bool several_inputs = false;
  bool nested = false;  // Two loops have been open at once, so a key may come from either.
  std::uint32_t open = 0;
  std::uint32_t listed = 0;  // The input that filled the Map that is being iterated.
  // The inputs that had a PartitionColumn and no rows, and the type of that column in the last of them.
  std::uint32_t empty_inputs = 0;
  abi::ColumnType empty_type = abi::ColumnType::int64;
  std::int32_t unfilled_maps = 0;

  void begin(std::uint32_t input) {
    nested = nested || (open != 0 && open != input);
    open = input;
  }
  void end(std::uint32_t input) { open = open == input ? 0 : open; }
  std::uint32_t origin() const { return nested ? 0 : open != 0 ? open : listed; }
};
inline InputLoops input_loops;

// The history of one Map.
class JoinCheck {
 public:
  template <class Key, class Given>
  void use(const Given& key, bool inserted) {
    if (!input_loops.several_inputs || made_in_loop_) return;
    const std::uint32_t origin = input_loops.origin();
    if (inserted && std::exchange(state_, State::filled) == State::searched_while_empty) --input_loops.unfilled_maps;
    if (origin == 0) return;
    if (filler_ != 0 && filler_ != origin) {
      if (has_foreign_key_ || !is_partition_key(key)) fail_join();
    } else if (inserted) {
      filler_ = origin;
      has_foreign_key_ = has_foreign_key_ || !is_partition_key(key);
    } else if (state_ == State::empty && missed_its_input<Key>() && !is_partition_key(key)) {
      // Unless this loop goes on to fill it, it is the side of a join that has no rows in this partition.
      state_ = State::searched_while_empty;
      ++input_loops.unfilled_maps;
    }
  }

  void list(bool under_way) const { input_loops.listed = under_way ? filler_ : 0; }

  void clear() {
    filler_ = 0;
    has_foreign_key_ = false;
  }

 private:
  enum class State : std::uint8_t { empty, searched_while_empty, filled };

  template <class Key>
  bool missed_its_input() const {
    return input_loops.empty_inputs != empty_inputs_before_ && input_loops.empty_type == column_type<Key>();
  }

  std::uint32_t filler_ = 0;
  std::uint32_t empty_inputs_before_ = input_loops.empty_inputs;
  bool made_in_loop_ = input_loops.open != 0;  // Such as one for each account, within another Map.
  bool has_foreign_key_ = false;
  State state_ = State::empty;
};

}  // namespace tallyhost::detail
