#pragma once

#include "base/limits.h"
#include "base/memory_account.h"
#include "partial/flat_tally.h"
#include "sandbox/columns.h"
#include "shard/sums/top_layout.h"

namespace th::sums {

// Adds up tallies that have too many keys for Cells, from rows and from the records of *large* series. Only a stretch
// has such a series, with a record after every few blocks. See docs/internals/formats/sums.md. One thread.
//
// A `sign` is 1 or -1. After an error the sums are of no use.
class LargeSums {
 public:
  // Whether it has tallies with keys, none of them watched, and nothing but dense sums. The layout may be null.
  static bool suits(const abi::Stage& stage, const TopLayout* layout);
  // A node of such a function has no usual series with more cells. A legend costs an order about 50 ns a cell.
  static std::size_t most_usual_cells(const Limits& limits) {
    return limits.block_rows < 64 ? 64 : std::clamp(limits.block_rows / 16, 16U, 2048U);
  }

  // Both outlive it, and it suits the stage.
  LargeSums(const abi::Stage& stage, const abi::Budget& budget);

  Result<> add(const Emitted& emitted, int sign);
  // A partial of the stage, with the columns that count entries.
  Result<> add_counted(std::string_view partial, int sign);

  // Records are of the legend that was read last. The bytes of both are untrusted, and anything may follow a record.
  Result<> read_legend(std::string_view bytes);
  Result<> add_record(std::string_view bytes, int sign);

  // About what the sums so far would take in a record, and in a legend.
  std::uint64_t record_bytes() const;
  std::uint64_t legend_bytes() const;
  // The sums so far, column by column. It fails if one is beyond 64 bits.
  using Prefix = std::vector<std::vector<std::int64_t>>;
  Result<Prefix> prefix() const;
  // A legend of the keys so far, and then a record for each prefix.
  std::vector<Bytes> write(std::span<const Prefix> prefixes) const;

  // As an Adder would finish it.
  Result<Bytes> partial(std::span<const abi::Rank> ranks, bool counted) const;

 private:
  // A legend lists the keys with few entries apart from the others, so that most values are narrow.
  static constexpr std::size_t kWeights = 2;
  using Listed = std::array<TallyRows, kWeights>;

  struct Tally {
    std::size_t measures() const { return layout->columns.size(); }
    std::size_t columns() const { return measures() + (layout->scalar ? 0 : 1); }

    const abi::TallyLayout* layout;
    FlatTally flat;  // Its last column counts the entries, unless it is scalar.
    Listed listed;   // By the legend that was read last.
  };

  static Listed list_keys(const Tally& tally);
  Result<> check_size();

  const abi::Budget& budget_;
  std::vector<Tally> tallies_;
  MemoryAccount::Lease lease_;
};

}  // namespace th::sums
