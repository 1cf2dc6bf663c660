#pragma once

#include <span>

#include "rows/column/schema.h"

namespace th::follow {

// The keys whose stored row may not be the one that the log's next change of it meets. A note has no room to list them,
// so they are Bloom filters, and after some hundreds of keys others count as stale too.
struct PgStaleKeys {
  struct Filter {
    void add(std::uint64_t key);
    bool may_have(std::uint64_t key) const;

    Bytes bits;  // Empty until the first key.
  };

  // What stands for the row's primary key, in every process.
  static std::uint64_t key_of(const Schema& schema, std::span<const Value> row);
  bool may_have(std::uint64_t key) const { return rejected.may_have(key) || read_ahead.may_have(key); }

  Filter rejected;
  Filter read_ahead;  // Since the log last caught up with what was read from the source.
};

}  // namespace th::follow
