#pragma once

#include "shard/run/block_rows.h"

namespace th::slices {

// Lists of filters, its *links*, of which each passes all the rows of the one before, as `amount >= 800`,
// `amount >= 500` and no filter do. A row's *band* is the first link that passes it. A table tells that in one step, so
// two hundred thresholds cost a row what two do. Immutable.
class Chain {
 public:
  using Filters = std::vector<BoundFilter>;

  // Puts each list into one chain. All their columns are in the shape, and they outlive the chains.
  static std::vector<Chain> of(std::span<const Filters* const> lists, const rows::Shape& shape);

  // Places among those lists.
  std::span<const std::uint32_t> links() const { return links_; }

  // The live rows that some link passes, by their run, then by their band, and then ascending.
  struct Sorted {
    std::span<const std::uint32_t> of(std::size_t run, rows::Run bands) const {
      return {rows.data() + starts[run * band_count + bands.begin], rows.data() + starts[run * band_count + bands.end]};
    }

    std::size_t band_count = 0;
    std::vector<std::uint32_t> rows;
    std::vector<std::uint32_t> starts;
  };
  // The runs follow each other, and have all of the block's rows.
  Result<Sorted> sort(BlockRows& block, std::span<const rows::Run> runs) const;

 private:
  // The band that the value of one column calls for.
  class Scale {
   public:
    // By link: what it passes, unless it does not filter the column.
    Scale(ColumnId column, std::span<const std::optional<rows::Range>> ranges);

    ColumnId column() const { return column_; }
    void raise(const rows::ColumnView& view, std::span<const std::uint32_t> rows, std::uint16_t* bands) const;

   private:
    ColumnId column_;
    std::uint16_t band_of_null_ = 0;
    // The values are cut into *steps*, in each of which the band is the same.
    std::vector<std::int64_t> lasts_;
    std::vector<std::uint16_t> bands_;
    // Those in `tabled_` are also cut evenly into buckets. This is the step in which each begins.
    std::vector<std::uint16_t> steps_;
    rows::Range tabled_;
    int bucket_bits_ = 0;
  };

  std::vector<std::uint32_t> links_;
  std::vector<const Filters*> filters_;  // By link.
  std::vector<Scale> scales_;            // Of the columns in which the links differ.
};

}  // namespace th::slices
