#pragma once

#include "base/result.h"

namespace th::follow {

// In a table with a version_by, makes sure that a delete without a version has an order with all other changes of its
// row. All that is said of it also holds for an update that leaves out a long value. It keeps nothing for each row. One
// thread.
//
// Two changes have an order if they lie in one partition, as those of a row do while one rule places every message by
// its key. They also have one if the first was read before the second was written. So say that a topic gains a
// partition, and producers begin to place keys otherwise. Until the table is current up to the time when that was seen,
// a delete without a version is a bad record. Likewise, such a message is one until the table is current up to the last
// such delete.
class RowOrder {
 public:
  // What explains where the latest messages lie.
  struct Placement {
    std::uint32_t partitions = 0;
    std::uint32_t spelling = 0;     // See JsonEvents::spelling_of().
    std::uint8_t partitioners = 0;  // A bit for each that fits.

    bool operator==(const Placement&) const = default;
  };
  // It is saved with the positions.
  struct State {
    Placement placement;
    bool has_new_placement = false;  // Since the time up to which the table is current, like the next.
    bool has_needed_order = false;

    bool operator==(const State&) const = default;
  };
  struct Message {
    std::uint32_t partition = 0;
    std::string_view key;
    std::uint32_t spelling = 0;
    bool needs_order = false;
  };

  RowOrder(State state, std::uint32_t partitions, std::int64_t now_us)
      : state_(state), partitions_(partitions), new_placement_us_(now_us), needed_order_us_(now_us) {}

  const State& state() const { return state_; }
  // An error is a bad record, and changes nothing.
  Result<> admit(const Message& message, std::int64_t now_us);
  // Every message that the topic had at this time has been read.
  void note_current(std::int64_t time_us);

 private:
  State state_;
  const std::uint32_t partitions_;
  std::int64_t new_placement_us_;
  std::int64_t needed_order_us_;
};

}  // namespace th::follow
