#pragma once

#include <absl/container/inlined_vector.h>

#include "partial/code_numbers.h"
#include "partial/flat_column.h"
#include "partial/key_set.h"
#include "partial/pair_numbers.h"

namespace th {

// One tally while the host adds it up from what a `row` or `key` function emits. Its keys are numbered in order of
// first appearance, and each measure is a FlatColumn by those numbers. A sparse measure numbers its pairs of a key and
// an index likewise. One thread.
//
// It takes one batch at a time: enter() with the key of each entry, and then add() for every measure. For example, the
// keys {7, 9, 7} and then the values {5, 1} of the entries {0, 2} leave 7 with a sum of 6, and 9 with one of 0.
class FlatTally {
 public:
  explicit FlatTally(const abi::TallyLayout& layout);

  // The keys or codes last until the batch ends. A scalar tally takes no entries.
  void enter(std::span<const std::int64_t> keys);
  // The text of a code is looked up once, however many entries have it.
  void enter(const CodedTexts& keys);
  void enter(const KeyPairs& keys, const CodedTexts& dictionary);
  // `entries` is empty for a scalar tally, and `indexes` for a dense measure.
  void add(std::size_t measure, std::span<const std::int64_t> values, std::span<const std::uint16_t> entries,
           std::span<const std::int32_t> indexes);
  // In place of add(), for a minimum or maximum: whether some cell holds the very value that it would get.
  bool holds_any(std::size_t measure, std::span<const std::int64_t> values, std::span<const std::uint16_t> entries,
                 std::span<const std::int32_t> indexes);
  // Of the keys of these entries, until the next call. `one_each` says that they are all of the batch's, in order.
  std::span<const std::uint32_t> numbers_of(std::span<const std::uint16_t> entries, bool one_each);

  // Between batches. The first takes in the keys of an encoded tally, and returns their numbers. One of the others may
  // follow, if that tally starts with these measures. See FlatColumn for what cannot be subtracted.
  std::span<const std::uint32_t> locate(const abi::TallyView& tally);
  void add_located(const abi::TallyView& tally);
  bool subtract_located(const abi::TallyView& tally);
  // Or this, for a dense sum and for numbers that locate() has returned at any time. `sign` is 1 or -1.
  void add_stored(std::size_t measure, std::span<const std::uint32_t> numbers, const abi::Ints& values, int sign);

  // Between batches. It takes the key in if it is new.
  template <class Key>
  std::uint32_t number_of(Key key) {
    return keys_.insert(key);
  }
  // Between batches, takes the values out of a measure's cells, which keep their numbers.
  void clear_values(std::size_t measure) { measures_[measure].cells.clear_values(); }

  const KeySet& keys() const { return keys_; }
  const FlatColumn& cells(std::size_t measure) const { return measures_[measure].cells; }

  enum class Latest : std::uint8_t { complete, open };
  // Between batches, forgets all but the `count` keys that rank highest. If the key of the latest entry is open to more
  // values, it stays as well.
  void keep_best(std::size_t count, Latest latest);

  // Between batches, forgets all keys but keeps its table for the next. Not for a scalar tally.
  void clear() { retain({}); }

  std::size_t size() const { return scalar_ ? 1 : keys_.size(); }
  // Less its sparse entries, which may yet cancel out. So it only grows, unless keep_best() is called.
  Footprint least_footprint() const;
  // About how much memory it takes, once every measure has had the batch's keys.
  std::uint64_t size_bytes() const;
  void write(TallyWriter& out, const abi::TallyHeader& header) const;
  // With these keys alone, which ascend, and without a name or a ranking. The caller writes the further columns.
  void write(TallyWriter& out, std::span<const std::uint32_t> numbers, std::size_t further_columns) const;
  // The same under a header, and with only its first columns.
  void write(TallyWriter& out, const abi::TallyHeader& header, std::span<const std::uint32_t> numbers,
             std::size_t columns) const;

  struct Cell {
    std::int64_t value = 0;
    std::uint32_t number = 0;  // Of its key.
    std::int32_t index = 0;    // In a sparse measure.
  };
  // Those of one measure that have a value. False if a sum has passed 64 bits.
  bool list_cells(std::size_t measure, std::vector<Cell>& cells) const;
  // What a cell of a sparse measure stands for, without its value.
  Cell sparse_cell(std::size_t measure, std::uint32_t cell) const;

 private:
  struct Measure {
    FlatColumn cells;
    std::unique_ptr<KeySet> pairs;  // Of a sparse measure: the key and index of each cell.
  };

  // Pairs ascend by the key's number, and then by the index.
  static std::int64_t pair_of(std::uint32_t number, std::int32_t index) {
    return (std::int64_t{number} << 32) + (std::int64_t{index} - INT32_MIN);
  }
  template <class Insert>
  bool enter_if_few(std::span<const std::int64_t> keys, Insert insert);
  std::span<const std::uint32_t> sparse_cells(Measure& measure, std::span<const std::uint32_t> numbers,
                                              std::span<const std::int32_t> indexes);
  void retain(std::span<const std::uint32_t> numbers);
  std::span<const std::uint32_t> cells_for(Measure& measure, const abi::ColumnView& column);
  void write_sparse(TallyWriter& out, const Measure& measure, std::span<const std::uint32_t> numbers) const;

  KeySet keys_;
  absl::InlinedVector<Measure, 2> measures_;
  CodeNumbers code_numbers_;
  CodeNumbers lexicon_numbers_;  // Apart, so that the rows in memory between two blocks do not end its edition.
  std::unique_ptr<PairNumbers> pair_numbers_;  // Null until it is needed.
  bool scalar_;
  std::uint32_t latest_ = 0;  // The number of the latest entry's key.

  // Of the current batch. With few distinct keys, entry i has the number by_code_[few_[i] - base_].
  std::span<const std::int64_t> few_;
  std::int64_t base_ = 0;
  absl::InlinedVector<std::uint32_t, FlatColumn::kMostGroups> by_code_;
  TallyRows by_entry_;  // Unless the keys are few.
  TallyRows by_value_;
};

}  // namespace th
