#pragma once

#include <bitset>

#include "rows/column/column.h"
#include "rows/column/kernels.h"
#include "rows/column/row_set.h"
#include "rows/column/shape.h"
#include "tallyhost/abi/chunk.h"

namespace th::rows {

// Filters work on runs of at most this many rows.
inline constexpr std::uint32_t kMaskRows = abi::kChunkRows;
using Mask = std::array<std::uint64_t, kMaskRows / 64>;

// Clears the bits of the rows whose value is not among `sorted`, which are of the column's kind and not floats.
void keep_listed(const ColumnView& column, Run run, const abi::Values& sorted, std::uint64_t* mask);
void keep_listed(const Packed& values, Run run, std::span<const std::int64_t> sorted, std::uint64_t* mask);

// The live rows, of this many, whose bits `keep(run, mask)` leaves set.
template <class Keep>
std::vector<std::uint32_t> select_rows(std::uint32_t rows, const DeadRows& dead, Keep keep) {
  std::vector<std::uint32_t> selected;
  Mask mask;
  for (std::uint32_t begin = 0; begin < rows; begin += kMaskRows) {
    const Run run = Run{begin, rows}.first(kMaskRows);
    fill_mask(run.size(), mask.data());
    if (dead) dead->clear_from(run, mask.data());
    keep(run, mask.data());
    for_each_set(run.size(), mask.data(), [&](std::uint32_t at) { selected.push_back(begin + at); });
  }
  return selected;
}

// One filter on one column, prepared for many runs. One thread.
class Predicate {
 public:
  // The filter has passed check_filter(). The shape outlives the predicate.
  Predicate(const Shape& shape, std::uint32_t position, abi::Compare compare, const abi::Values& values);

  std::uint32_t position() const { return position_; }
  // The numbers that pass, if they form one range.
  std::optional<Range> range() const { return test_ == Test::inside ? std::optional(range_) : std::nullopt; }
  // Contains the stored number of every row that passes, given shared codes.
  Range bounds();

  // Clears the bits of the rows that fail.
  void keep(const ColumnView& column, Run run, std::uint64_t* mask);

 private:
  enum class Test : std::uint8_t { inside, outside, listed, text, null, not_null };

  void prepare_numbers(std::span<const Range> equals, Range all);
  bool passes(std::string_view text) const;
  void test_new_codes();
  bool remembers(const Lexicon* lexicon, Run run);
  void keep_texts(const ColumnView& column, Run run, std::uint64_t* mask);

  std::uint32_t position_;
  abi::Compare compare_;
  Test test_ = Test::inside;
  Range range_;
  std::vector<std::int64_t> numbers_;  // Sorted. For strings, the shared codes that pass.
  std::vector<std::string> texts_;     // Sorted.
  const SharedDictionary* dictionary_;
  std::uint32_t tested_codes_ = 0;
  std::bitset<SharedDictionary::kMaxCodes> passing_codes_;
  // Of the last lexicon that a column has had.
  std::uint64_t edition_ = 0;
  std::uint64_t lexicon_rows_ = 0;
  std::vector<std::optional<bool>> by_code_;
};

}  // namespace th::rows
