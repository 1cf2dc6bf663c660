#pragma once

#include "ingest/sources/sources.h"

namespace th {

// Only such an id can be a file's. A body's is a hash.
inline bool may_be_of_a_file(std::uint64_t id) { return id % 2 == 1; }

// Gathers from a scan the last row of each id that may be a file's and is not known. Half of all bodies have such an
// id, so it keeps only those that reach furthest. One thread.
class StrayRows {
 public:
  static constexpr std::size_t kMostIds = 1024;

  // The ids are sorted, and outlive it.
  explicit StrayRows(std::span<const std::uint64_t> known_ids) : known_ids_(known_ids) {}

  bool takes(std::uint64_t position, std::int64_t digest) const;
  // For a row that it takes.
  void add(const EqualRow& row);
  std::vector<EqualRow> rows() const;

 private:
  std::span<const std::uint64_t> known_ids_;
  std::map<std::uint64_t, EqualRow> by_id_;
  std::set<std::pair<std::uint64_t, std::uint64_t>> by_position_;  // With the id.
};

}  // namespace th
