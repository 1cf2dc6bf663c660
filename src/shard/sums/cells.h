#pragma once

#include <absl/container/btree_map.h>

#include "partial/flat_tally.h"
#include "sandbox/columns.h"

namespace th::sums {

__extension__ using UInt128 = unsigned __int128;

// Both are by the numbers that one Cells gives, and may end early. Sums wrap, so that no input can overflow them.
using SumCells = std::vector<UInt128>;
// A maximum, or the complement of a minimum, so that higher is always better.
using PeakCells = std::vector<Int128>;
inline constexpr Int128 kNoPeak = Int128{INT64_MIN} - 1;

void add_to(SumCells& sums, const SumCells& more);
void raise_to(PeakCells& peaks, const PeakCells& others);

// The cells that a series stores, in the order of its records.
struct Legend {
  std::vector<std::uint32_t> sums;
  std::vector<std::uint32_t> peaks;
};

// Numbers the cells of a stage's whole tallies as they appear in rows or in legends, so that adding up is adding
// arrays. `Tally<string, {Sum, Max}>` gives each key two sums, of which one counts its entries, and one peak. One
// thread.
class Cells {
 public:
  // More cost about as much to read as the rows of a block.
  static constexpr std::size_t kMostStored = 32768;

  // The stage outlives it. It passes over the tallies for which `is_top` is true.
  Cells(const abi::Stage& stage, absl::FunctionRef<bool(std::uint32_t)> is_top);

  std::uint32_t sums() const { return sums_; }
  std::uint32_t peaks() const { return peaks_; }
  std::size_t size() const { return std::size_t{sums_} + peaks_; }
  bool takes_rows() const { return !tallies_.empty(); }
  bool has_peaks() const { return has_peaks_; }

  // Holds what it is given until drain(), which adds or subtracts the sums and raises the peaks.
  Result<> add(const Emitted& emitted);
  void drain(int sign, SumCells& sums, PeakCells& peaks);

  // Of the keys that have entries, and their sparse cells that have a value. Equal cells give equal bytes, whatever
  // their numbers. The legend lasts until the next call.
  const Legend& write_legend(const SumCells& sums, const PeakCells& peaks, Bytes& out) const;
  // The bytes are untrusted.
  Result<Legend> read_legend(std::string_view bytes);

  // As an Adder would finish it, with no keys in the tops.
  Result<Bytes> partial(const SumCells& sums, const PeakCells& peaks, std::span<const abi::Rank> ranks,
                        bool counted = false) const;

 private:
  using KeyAndIndex = std::pair<std::uint32_t, std::int32_t>;

  struct Measure {
    bool is_sum() const { return header.merge == abi::Merge::sum; }

    abi::ColumnHeader header;
    absl::InlinedVector<std::uint32_t, 16> by_flat_cell;  // A dense measure's flat cells are the numbers of the keys.
    absl::btree_map<KeyAndIndex, std::uint32_t> sparse;
  };

  struct Tally {
    const abi::TallyLayout* layout;
    std::uint32_t position;
    std::uint32_t first_measure;  // In an Emitted.
    FlatTally flat;
    std::vector<Measure> measures;  // The last one counts entries, unless the tally is scalar.
  };

  std::uint32_t new_cell(const Measure& measure) { return measure.is_sum() ? sums_++ : peaks_++; }
  std::uint32_t sparse_cell(Measure& measure, KeyAndIndex which);
  void number_new_cells(Tally& tally);
  Result<> read_key(Tally& tally, abi::Reader& in, Legend& legend);
  static void list_present_keys(const Tally& tally, const SumCells& sums, TallyRows& keys);
  static void write_tally(TallyWriter& out, const Tally& tally, const abi::TallyHeader& header, std::size_t columns,
                          const SumCells& sums, const PeakCells& peaks);

  const abi::Stage& stage_;
  std::vector<Tally> tallies_;
  std::uint32_t sums_ = 0;
  std::uint32_t peaks_ = 0;
  bool has_peaks_ = false;
  // Only their room lasts from one legend to the next.
  mutable Legend written_;
  mutable TallyRows written_keys_;
};

}  // namespace th::sums
