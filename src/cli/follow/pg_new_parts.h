#pragma once

#include <absl/container/flat_hash_map.h>

#include "cli/follow/pg_encoding.h"
#include "cli/follow/pg_row_count.h"

namespace th::follow {

// Tells the rows of a table's new partitions from the others, since an attached one brings rows of which the log has no
// word. The log gives all changes as the table's, so the server is asked within whose bounds their keys lie. One
// thread.
class PgNewParts {
 public:
  // `copying` is within the copy's transaction. Each unique key of a partitioned table has all the columns by which it
  // is partitioned.
  static Result<PgNewParts> count(PgConnection& copying, const std::string& url, const PgLook& look,
                                  const std::vector<PgLook::Column>& key, std::span<const PgLook::Part> parts);

  // Takes the log from before the first change of a new partition up to the copy. Then comes finish().
  Result<> take(const pg::Message& message);
  Result<> finish() { return ask(); }

  // What they have in the copy, less what the log has put there.
  PgKeySum brought() const { return copied_ - logged_; }
  // How many of the rows that the log has put there they lack, at least.
  std::int64_t lacked_rows() const;

 private:
  struct Unasked {
    int sign = 0;
    std::uint64_t key_hash = 0;
  };

  PgNewParts(PgConnection asking, const std::string& url, PgKeyChanges changes)
      : asking_(std::move(asking)), encoding_(url, asking_), changes_(std::move(changes)) {}

  Result<> read_copy(PgConnection& copying, const std::string& select, std::size_t key_columns);
  Result<> add(const PgKeyChanges::Step& step);
  Result<> ask();

  PgConnection asking_;
  PgEncoding encoding_;
  PgKeyChanges changes_;
  std::string columns_;  // A SELECT of no rows, which gives the log's texts their types and collations.
  std::string typed_;    // Those columns with their domains, which a UNION drops and a hash asks for.
  std::string part_of_;  // An expression on those: the id of a new partition, or zero.
  std::map<std::uint32_t, std::int64_t> copied_rows_;  // By partition.
  PgKeySum copied_;
  // Sorted, for each that has been truncated or written anew. Other rows may have made up for the number of its own.
  std::map<std::uint32_t, std::vector<std::uint64_t>> copied_keys_;

  bool have_changed_ = false;  // Until then, rows within their bounds may have been in a default partition.
  std::vector<Unasked> unasked_;
  std::string selects_;  // For each of those, a SELECT of its number and its key.
  PgKeySum logged_;
  absl::flat_hash_map<std::uint64_t, std::uint32_t> put_;  // The partitions of the keys that the log has left there.
};

}  // namespace th::follow
