#pragma once

#include "base/memory_account.h"
#include "partial/code_numbers.h"
#include "sandbox/columns.h"
#include "shard/tree/slice.h"

namespace th::slices {

// What a function emits for one block, kept so that many slices can be cut from it. A Total looks each key up again
// for each slice, and weighs all its keys one by one. Here a key is looked up once and has its number for the whole
// block, so adding a row to a slice is one addition to an array, and leaders are picked by vectors. One thread.
//
// The emits are recorded in *portions*. Any of those are then added to the *sum*, which can be cut after each.
class Recording final : public EmitSink {
 public:
  // Whether it can make such slices, and is quicker at that than a Total.
  static bool suits(const Form& form);

  // Both outlive it.
  Recording(const Form& form, const abi::Budget& budget);

  // It fails if a sum might pass 62 bits, which a Total allows.
  Result<> add(const Emitted& emitted) override;
  void end_portion(std::uint32_t rows);
  // The keys keep their numbers.
  void forget_portions();

  // Most functions emit once for each row, and then one run over all rows serves any number of portions. After the
  // first of these, add() fails for other functions. The second says whether it has got that many rows.
  void record_by_row() { is_by_row_ = true; }
  bool has_rows(std::size_t rows) const;
  // After forget_portions(). The rows count from `first`. Portions that lie close together should follow each other.
  void list_portion(std::span<const std::uint32_t> rows, std::size_t first);

  void add_portion(std::size_t portion);
  void clear_sum();

  // The keys that a slice has to list, by tally.
  using Roster = std::vector<TallyRows>;
  // Adds the keys of a partial, unless they are very many.
  void enrol(std::string_view partial, Roster& roster);
  Slice cut(const Roster& roster, Cut how);

 private:
  // An array that grows without being filled.
  template <class T>
  struct Tape {
    std::span<T> extend(std::size_t count);
    void copy_rows(std::span<const std::uint32_t> rows, std::size_t first);
    void rewind(bool is_by_row);
    std::span<const T> of(std::size_t portion) const {
      return {items.get() + ends[portion], items.get() + ends[portion + 1]};
    }

    std::unique_ptr<T[]> by_row;  // What it held when it was first rewound, if that was an item for each row.
    std::unique_ptr<T[]> items;
    std::size_t size = 0;
    std::size_t capacity = 0;
    std::vector<std::size_t> ends{0};
  };

  struct Measure {
    abi::Merge merge = abi::Merge::sum;
    Tape<std::int64_t> values;
    Tape<std::uint32_t> keys;  // Of the values. Empty while it is in step.
    bool is_in_step = true;    // It has had one value for each entry.
    Int128 magnitude = 0;
    std::vector<std::int64_t> cells;  // Of the sum, by key. Without a value, a minimum or maximum is at its far end.
  };

  struct Tally {
    bool scalar = false;
    KeySet keys;
    CodeNumbers codes;
    Tape<std::uint32_t> entries;
    std::vector<Measure> measures;

    // Of the sum.
    std::vector<std::uint32_t> counts;  // By key.
    TallyRows present;                  // The keys with entries, and room for a vector.
    std::size_t present_count = 0;
    // Since the last cut, only these keys have had a first measure above the bar. Some may be there twice.
    std::int64_t bar = INT64_MAX;
    TallyRows risen;
    std::vector<std::uint8_t> listed;  // By key. All zeros between cuts.
  };

  Result<> record(Tally& tally, Measure& measure, const EmittedValues& emitted, std::span<const std::uint32_t> keys,
                  std::uint32_t repeated);
  static void make_cells(Tally& tally);
  static std::int64_t append_leaders(Tally& tally, std::uint32_t count, TallyRows& keys);
  std::int64_t choose_keys(std::size_t at, const Roster& roster, Cut how, TallyRows& keys);

  const Form& form_;
  const abi::Budget& budget_;
  std::vector<Tally> tallies_;
  std::vector<std::uint32_t> portion_rows_;
  bool is_by_row_ = false;
  std::uint64_t rows_ = 0;  // Of the sum.
  std::uint64_t recorded_bytes_ = 0;
  MemoryAccount::Lease lease_;
};

}  // namespace th::slices
