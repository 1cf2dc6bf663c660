#pragma once

// The bytes of a series, and where they lie. See docs/internals/formats/sums.md.

#include <absl/container/node_hash_map.h>

#include "rows/block/block.h"
#include "rows/block/misses.h"
#include "rows/block/part_hints.h"
#include "rows/column/packed.h"
#include "shard/sums/cells.h"
#include "shard/sums/large_sums.h"
#include "shard/sums/sums_file.h"
#include "shard/sums/top_cells.h"
#include "shard/sums/top_extract.h"

namespace th::sums {

// The reason of the error for a file of sums that cannot be read.
inline constexpr const char* kDamagedSums = "damaged_sums";

// Where a series lies in its file. Stored in the index.
struct SeriesPlace {
  std::uint64_t seed = 0;  // Of its checksums.
  std::uint64_t legend_sum = 0;
  std::uint32_t members = 0;
  std::uint32_t first_offset = 0;  // These three are of all records but the last.
  std::uint32_t stride_bytes = 0;
  std::uint32_t record_bytes = 0;
  std::uint32_t last_offset = 0;  // The last record is followed by the legend and the peaks.
  std::uint32_t last_bytes = 0;
  std::uint32_t legend_bytes = 0;
  std::uint32_t peaks_bytes = 0;
  std::uint8_t sum_width = 1;
  std::uint8_t peak_width = 1;
  std::uint8_t step_shift = 0;      // In a block, a step has 2 ^ this rows. Zero above the blocks.
  std::uint32_t extract_bytes = 0;  // Of a TopExtract after the peaks, if there is one.
  bool is_large = false;            // See LargeSums. Its members are steps of 2 ^ step_shift blocks.
};

struct Series {
  bool is_usable() const { return file && !file->is_damaged(); }

  std::uint64_t family = 0;
  std::shared_ptr<const SumsFile> file;  // Null if the function failed on these rows, or its tallies are too large.
  SeriesPlace place;                     // Without a file, `is_large` may say that it is the latter.
};

// What some rows come to.
struct Totals {
  explicit Totals(const TopLayout* layout) {
    if (layout != nullptr) tops.emplace(*layout);
  }
  Result<> add(const Totals& more);

  std::int64_t rows = 0;
  SumCells sums;
  PeakCells peaks;
  std::optional<TopCells> tops;
  std::optional<TopExtract> extract;  // Of a step, if one is wanted.
};

// The records of one series, as they come.
struct Records {
  // Of a function that has nothing but tops.
  void add(std::int64_t rows, const TopCells& prefix, bool is_last);

  Bytes bytes;  // Without padding or checksums.
  std::vector<std::uint32_t> ends;
};

// Lays out the series of one file. One thread.
class SeriesWriter {
 public:
  // With `fine`, no record rounds its tops. The last one never does.
  Result<> add(std::uint64_t seed, const Cells& cells, std::span<const Totals> members, const TopLayout* tops,
               bool fine);
  // Of a block, with an extract for each step.
  void add_tops(std::uint64_t seed, Records records, std::span<const TopExtract> extracts);
  // A record and a count of rows for each member. See LargeSums.
  void add_large(std::uint64_t seed, std::string_view legend, std::span<const Bytes> records,
                 std::span<const std::int64_t> rows);
  // The places are in the order of the successful calls of add().
  Result<Bytes> finish(std::vector<SeriesPlace>& places) &&;

 private:
  struct Added {
    SeriesPlace place;
    Bytes records;  // All but the last, without padding or checksums.
    std::vector<std::uint32_t> ends;
    Bytes tail;
  };

  std::vector<Added> added_;
  // Only their room lasts from one series to the next.
  SumCells total_;
  SumCells any_;
  PeakCells peaks_;
  Bytes legend_bytes_;
  Totals prefix_{nullptr};
};

// Each member's own peaks.
class PeakTable {
 public:
  PeakTable(abi::Ints values, std::span<const std::uint32_t> cells) : values_(values), cells_(cells) {}

  // `peaks` has all cells.
  void raise(rows::Run members, PeakCells& peaks) const;
  bool beats(std::uint32_t member, const PeakCells& peaks) const;

 private:
  abi::Ints values_;
  std::span<const std::uint32_t> cells_;
};

// Reads series into the cells of one order or one making, and checks all that it reads. A failed read marks its file as
// damaged, and gives Code::corrupt. One thread.
class SeriesReader {
 public:
  // All outlive it. Without `misses` it waits for the disk. With them, what is missed adds nothing.
  SeriesReader(Cells& cells, rows::OpenFiles& files, rows::Misses* misses)
      : cells_(cells), files_(files), misses_(misses) {}

  // Adds or subtracts the record `end` less the record `begin`, and returns its rows. `tops` may be null.
  // If the series' block is given, the row cache keeps the records that orders keep wanting.
  Result<std::int64_t> add(const Series& series, rows::Run members, int sign, SumCells& sums, TopCells* tops,
                           const rows::Block* block = nullptr);
  // Two steps that have the CPU fetch those records, with PartHints::prefetch() between them.
  static void foresee(const Series& series, rows::Run members, const rows::Block* block, rows::PartHints& hints);
  static void prefetch(const Series& series, rows::Run members, const rows::Block* block);
  // The same for a large series. All calls have the same sums.
  Result<std::int64_t> add(const Series& series, rows::Run members, LargeSums& sums);
  // The table lies in `buffer`. It is empty after a miss.
  Result<PeakTable> peaks(const Series& series, Bytes& buffer);
  // Nothing after a miss. It lasts until the next read.
  using Piece = std::optional<std::string_view>;
  Result<Piece> extract(const Series& series);

 private:
  Result<std::int64_t> add_prefix(const Series& series, std::uint32_t members, int sign, SumCells& sums, TopCells* tops,
                                  const rows::Block* block);
  Result<Piece> record_of(const Series& series, std::uint32_t members, const rows::Block* block = nullptr);
  Result<Piece> read_legend(const Series& series);
  Result<const Legend*> legend_of(const Series& series);
  Result<Piece> read_sealed(const Series& series, std::uint64_t offset, std::uint32_t size_bytes, std::uint32_t number,
                            Bytes& buffer);
  Result<Piece> read(const Series& series, std::uint64_t offset, std::uint32_t size_bytes, Bytes& buffer);
  static std::unexpected<Error> damaged(const Series& series);

  Cells& cells_;
  rows::OpenFiles& files_;
  rows::Misses* const misses_;
  absl::node_hash_map<std::uint64_t, Legend> legends_;  // By checksum.
  std::optional<std::uint64_t> large_legend_;           // The checksum of the last one.
  Bytes buffer_;
  std::shared_ptr<const Bytes> cached_;  // The latest record from the row cache.
};

}  // namespace th::sums
