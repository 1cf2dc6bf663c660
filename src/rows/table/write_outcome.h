#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "base/level.h"

namespace th {

// What to do with a row whose primary key is there with other values. Rows of one batch count in turn.
enum class OnConflict : std::uint8_t { reject, skip, replace };

inline constexpr std::size_t kConflictsListed = 10;

struct WriteOutcome {
  std::uint32_t inserted = 0;
  std::uint32_t duplicates = 0;
  std::uint32_t replaced = 0;
  std::uint32_t skipped = 0;
  std::uint64_t deleted = 0;
  // A conflict stores nothing of the batch. It is a row that OnConflict::reject refuses, or a row of an update that is
  // not stored and lacks a column for an insert. The first few are listed, as positions in the batch.
  std::uint32_t conflicts = 0;
  std::vector<std::uint32_t> conflicting_rows;
  std::uint32_t updated = 0;
  std::uint32_t stale = 0;    // Not applied, as their value of Schema::version_by was not above the stored one.
  std::uint32_t missing = 0;  // Rows of a deletion that a table without a key does not have. No partition counts these.
  // The stale rows that have the stored row's very version, but other values. The first few are listed like conflicts.
  Since<3, std::uint32_t> ties;
  Since<3, std::vector<std::uint32_t>> tied_rows;
  Since<3, std::vector<std::string>> tie_names;  // For the client. No partition fills it in.

  // The rows may come in any order.
  void add_tie(std::uint32_t row) {
    std::vector<std::uint32_t> listed = *tied_rows;
    listed.insert(std::ranges::upper_bound(listed, row), row);
    listed.resize(std::min(listed.size(), kConflictsListed));
    tied_rows.set(3, std::move(listed));
    ties.set(3, *ties + 1);
  }
  bool operator==(const WriteOutcome&) const = default;
};

}  // namespace th
