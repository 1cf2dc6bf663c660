#pragma once

// What a function has emitted for many rows, as the few emits that add up to the same: one entry for each key, and one
// value for each cell. The bytes never leave the process.

#include <absl/container/inlined_vector.h>

#include "partial/flat_tally.h"
#include "sandbox/columns.h"

namespace th {

class EmitRecorder {
 public:
  // The layouts outlive it, as they do an EmitPlayer.
  explicit EmitRecorder(std::span<const abi::TallyLayout> layouts) : layouts_(layouts) {}

  void add(const Emitted& emitted);
  // Appends the emits. False if they are too many to be worth keeping, or a sum has passed 64 bits.
  bool write(Bytes& out) const;

 private:
  std::span<const abi::TallyLayout> layouts_;
  std::vector<FlatTally> tallies_;  // Empty until something is added.
  bool too_large_ = false;
};

// Joins recorded emits into batches, since a sink takes as long for a batch as for some hundred values.
class EmitPlayer {
 public:
  explicit EmitPlayer(std::span<const abi::TallyLayout> layouts);

  Result<> add(std::string_view recorded, EmitSink& sink);
  Result<> flush(EmitSink& sink);

 private:
  template <class T>
  using Column = absl::InlinedVector<T, 48>;
  struct Measure {
    Column<std::int64_t> values;
    Column<std::uint16_t> entries;
    std::vector<std::int32_t> indexes;
  };

  std::int64_t code_of(std::string_view text);

  std::span<const abi::TallyLayout> layouts_;
  absl::InlinedVector<Column<std::int64_t>, 3> keys_;
  absl::InlinedVector<Measure, 4> measures_;
  Column<std::uint32_t> bounds_{0};
  absl::InlinedVector<char, 128> text_;
  std::size_t longest_ = 0;  // No column has more elements.
};

}  // namespace th
