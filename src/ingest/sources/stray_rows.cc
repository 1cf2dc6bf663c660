#include "ingest/sources/stray_rows.h"

#include "ingest/formats/row_numbers.h"

namespace th {

bool StrayRows::takes(std::uint64_t position, std::int64_t digest) const {
  if (by_id_.size() == kMostIds && position <= by_position_.begin()->first) return false;
  const std::uint64_t id = source_id_of(digest, position);
  if (!may_be_of_a_file(id) || std::ranges::binary_search(known_ids_, id)) return false;
  const auto kept = by_id_.find(id);
  return kept == by_id_.end() || kept->second.sought.position < position;
}

void StrayRows::add(const EqualRow& row) {
  const std::uint64_t id = source_id_of(row.digest, row.sought.position);
  by_position_.erase({std::exchange(by_id_[id], row).sought.position, id});
  by_position_.emplace(row.sought.position, id);
  if (by_id_.size() > kMostIds) by_id_.erase(by_position_.extract(by_position_.begin()).value().second);
}

std::vector<EqualRow> StrayRows::rows() const {
  std::vector<EqualRow> rows;
  for (const auto& [id, row] : by_id_) rows.push_back(row);
  return rows;
}

}  // namespace th
