#pragma once

#include <absl/container/inlined_vector.h>

#include "cli/follow/pg_look.h"
#include "cli/follow/pg_messages.h"

namespace th::follow {

// The rows of a table, in a fixed size. Rows that come can make up for the number of those that go, but not for their
// keys.
struct PgKeySum {
  void add(int sign, std::uint64_t key_hash) {
    rows += sign;
    keys_hash += static_cast<std::uint64_t>(sign) * key_hash;
  }
  PgKeySum operator-(const PgKeySum& other) const { return {rows - other.rows, keys_hash - other.keys_hash}; }
  bool operator==(const PgKeySum&) const = default;

  std::int64_t rows = 0;
  std::uint64_t keys_hash = 0;  // The sum of their keys' hashes.
};

// The rows that the source has by its copy and its log. It has others only if those have come or gone without a word in
// the log.
struct PgRowCount {
  PgKeySum sum;
  Lsn through = 0;  // It has the transactions whose commits start before this.
};

// Of the fields at these positions, which the row may lack.
std::uint64_t hash_key(const pg::Tuple& row, std::span<const std::size_t> positions);

// Tells which keys the log's changes add to one table, and which they remove.
class PgKeyChanges {
 public:
  struct Step {
    int sign = 0;
    std::uint64_t key_hash = 0;
    const pg::Tuple* row = nullptr;  // In the message.
  };
  using Steps = absl::InlinedVector<Step, 2>;

  PgKeyChanges(std::uint32_t table, std::vector<PgLook::Column> key) : table_(table), key_(std::move(key)) {}

  // Takes every message, in order. An update of the key removes one and adds another.
  Steps take(const pg::Message& message);
  bool empties_the_table(const pg::Message& message) const;
  // Of the key's columns in a step's row.
  std::span<const std::size_t> positions() const { return positions_; }

 private:
  std::uint32_t table_;
  std::vector<PgLook::Column> key_;
  std::vector<std::size_t> positions_;
};

// Keeps a count current. It may be given any transaction again.
class PgRowCounter {
 public:
  // The count outlives it.
  PgRowCounter(PgKeyChanges changes, PgRowCount& count) : changes_(std::move(changes)), count_(count) {}

  // Gives a position before which all commits are counted, or zero.
  Lsn take(const pg::Message& message);

 private:
  PgKeyChanges changes_;
  PgRowCount& count_;
  std::optional<Lsn> commit_;    // Of the open transaction.
  std::optional<PgKeySum> sum_;  // With that, if it has changed the table's keys.
};

}  // namespace th::follow
