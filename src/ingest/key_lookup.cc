#include "ingest/key_lookup.h"

#include <algorithm>

#include "ingest/bad_input.h"

namespace th {

void KeyLookup::add(const Schema& schema, const ReadRow& row, std::uint32_t partitions) {
  rows_.push_back({row.line, search_digest(schema, row.values), hashes_of(schema, row.values).check});
  search_.seek(schema, row.values, 0, rows_.back().key, partitions);
}

void KeyLookup::add_untrimmed(const Schema& schema, const ReadRow& row, std::uint32_t partitions) {
  const auto trimmed = std::ranges::lower_bound(rows_, row.line, {}, &Row::line);
  const std::uint64_t key = search_digest(schema, row.values);
  if (trimmed == rows_.end() || trimmed->line != row.line || trimmed->key == key) return;
  untrimmed_.push_back({*trimmed, key});
  search_.seek(schema, row.values, 0, key, partitions);
}

Result<> KeyLookup::verdict() const {
  for (const Untrimmed& row : untrimmed_) {
    if (!search_.has(row.key) || search_.has(row.trimmed.key)) continue;
    return at_place(row.trimmed.line, "",
                    ambiguous("the table holds its key with the spaces around it, as releases before 0.3.0 read it; "
                              "set spaces=untrimmed if that is the same row, or spaces=trim"));
  }
  return {};
}

WriteOutcome KeyLookup::counts() const {
  WriteOutcome counts;
  for (const Row& row : rows_) {
    const StoredRow* stored = search_.find(row.key);
    if (stored == nullptr) {
      ++counts.inserted;
    } else if (stored->hashes.check == row.values) {
      ++counts.duplicates;
    } else {
      ++counts.skipped;
    }
  }
  return counts;
}

}  // namespace th
