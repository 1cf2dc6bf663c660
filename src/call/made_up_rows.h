#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sandbox/program.h"

namespace th {

// Rows that follow from their numbers alone, and are dealt to some tables in turn. The row n has the partition key n,
// in its column's type. Its other cells are mostly keys of other rows, so that a join by any columns finds matches.
struct MadeUpRows {
  std::uint32_t tables = 0;
  std::vector<std::string> literals;  // Each is in some row of each table that has a match in the others.
  // The columns that are read of each table, but for its partition column. The functions take a place in such a list.
  std::map<std::string, std::vector<std::string>> columns;

  std::uint32_t count() const;
  std::int64_t number(std::uint32_t row, std::uint32_t column) const;
  std::string text(std::uint32_t row, std::uint32_t column) const;

 private:
  std::uint32_t constants() const;
  std::optional<std::uint32_t> constant(std::uint32_t row, std::uint32_t column) const;
};

// Some of those rows, as one partition.
class MadeUpPartition final : public RowSource {
 public:
  struct Input {
    const abi::Input* reads = nullptr;
    std::vector<std::uint32_t> rows;  // Ascending.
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
