#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sandbox/program.h"

namespace th {

inline constexpr std::int64_t kMinuteUs = 60'000'000;
inline constexpr std::int64_t kFirstMadeUpUs = 1'704'067'200'000'000;  // The start of 2024.

// So many texts may be so long. All others are no longer than a literal.
inline constexpr std::size_t kMostLongTexts = 16;
inline constexpr std::size_t kMostTextBytes = 256;

// What all cells of a row hold, by their types. A time or text that is not given follows from the number.
struct Constant {
  std::int64_t number = 0;
  std::optional<std::int64_t> time_us;
  std::optional<std::string> text;
  bool is_null = false;     // In the columns that may be, but for the one that holds a matching key.
  std::int64_t step = 0;    // The number is so much higher in the second table.
  std::int64_t gap_us = 0;  // A given time is so much later in each table than in the one before it.
};

// A tenth of the largest number in any set's random rows, so that constants up to it round no worse than those rows do.
inline constexpr std::int64_t kLargestModest = 100'000;

// Whether its number has so many bits set that it would hide the other part of a key such as `card << 32 | number`.
inline bool is_unusual(const Constant& constant) { return constant.number < 0 || constant.number > kLargestModest; }

// Rows that follow from their numbers alone, and are dealt to some tables in turn. Each has a partition key of its own,
// in its column's type. Its other cells are mostly keys of other rows, so that a join by any columns finds matches.
class MadeUpRows {
 public:
  using Columns = std::map<std::string, std::vector<std::string>>;
  // Each constant is in some row of each table that has a match in the others.
  // `columns` are those that are read of each table, but for its partition column. Any other column holds the key.
  MadeUpRows(std::uint32_t tables, std::span<const Constant> constants, Columns columns);

  // From now on only this table has unusual numbers. In their place, the others hold the key that matches its row.
  void confine_unusual(std::uint32_t table) { unusual_table_ = table; }

  std::uint32_t count() const { return turns_ * tables_; }
  std::uint32_t key(std::uint32_t row) const;
  Constant cell(std::uint32_t row, const std::string& table, const std::string& name) const;
  // Erases those of `rows` that fail the filter, whose column has this type.
  void select(std::vector<std::uint32_t>& rows, const std::string& table, const abi::Filter& filter,
              abi::ColumnType type) const;

 private:
  std::uint32_t tables_;
  std::span<const Constant> constants_;
  Columns columns_;
  std::uint32_t range_;  // The turns that hold constants.
  std::uint32_t turns_;
  std::optional<std::uint32_t> unusual_table_;
};

// Some of those rows, as one partition.
class MadeUpPartition final : public RowSource {
 public:
  struct Input {
    const abi::Input* reads = nullptr;
    std::vector<std::uint32_t> rows;  // By ascending keys, if the input is grouped.
  };

  MadeUpPartition(const MadeUpRows& all, std::vector<Input> inputs) : all_(all), inputs_(std::move(inputs)) {}

  Result<bool> next_partition() override { return !std::exchange(taken_, true); }
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override;

 private:
  const MadeUpRows& all_;
  std::vector<Input> inputs_;
  bool taken_ = false;
};

}  // namespace th
