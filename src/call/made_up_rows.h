#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sandbox/program.h"

namespace th {

// So many texts may be so long. All others are no longer than a literal.
inline constexpr std::size_t kMostLongTexts = 16;
inline constexpr std::size_t kMostTextBytes = 256;

// What all cells of a row hold, by their types. A time or text that is not given follows from the number.
struct Constant {
  std::int64_t number = 0;
  std::optional<std::int64_t> time_us;
  std::optional<std::string> text;
};

// Rows that follow from their numbers alone, and are dealt to some tables in turn. Each has a partition key of its own,
// in its column's type. Its other cells are mostly keys of other rows, so that a join by any columns finds matches.
class MadeUpRows {
 public:
  using Columns = std::map<std::string, std::vector<std::string>>;
  // Each constant is in some row of each table that has a match in the others.
  MadeUpRows(std::uint32_t tables, std::span<const Constant> constants, Columns columns);

  // Those that are read of a table, but for its partition column.
  const std::vector<std::string>& columns(const std::string& table) const { return columns_.at(table); }
  std::uint32_t count() const { return turns_ * tables_; }
  std::uint32_t key(std::uint32_t row) const;
  // `column` is a place in columns().
  Constant cell(std::uint32_t row, std::uint32_t column) const;

 private:
  std::uint32_t tables_;
  std::span<const Constant> constants_;
  Columns columns_;
  std::uint32_t turns_;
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
