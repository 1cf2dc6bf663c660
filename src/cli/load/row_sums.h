#pragma once

#include "ingest/sources/row_run.h"

namespace th::load {

// A hash of a table's rows that does not depend on their order. Where they expire, it has a part for each short stretch
// of time, so that two of them can be compared without the rows that have gone meanwhile.
class RowSums {
 public:
  // The schema has no holes.
  RowSums(const Schema& schema, std::int64_t now_us);
  RowSums without_rows() const;

  void add(std::span<const Value> row);
  // These two take one that has come from the same without_rows().
  void merge(const RowSums& other);
  bool has_rows_of(const RowSums& other, std::int64_t now_us) const;

 private:
  std::int64_t stretch_of(std::int64_t time_us) const;

  RowHasher hasher_;
  std::int64_t retention_us_;
  std::int64_t oldest_us_;
  std::size_t time_position_;
  std::map<std::int64_t, std::uint64_t> by_stretch_;
};

}  // namespace th::load
