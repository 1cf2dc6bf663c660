#pragma once

#include <memory>

#include "cluster/cluster.h"
#include "ingest/read/leader_reads.h"
#include "ingest/write/write.h"

namespace th {

struct KeyRows {
  PartitionId partition;
  LeaderHint leader;  // Who read them, or if there is no `json`, whom to ask instead.
  LogIndex index;
  std::string json;   // An array of objects, in the table's order.
  bool more = false;  // The limit left rows out.

  bool served() const { return !json.empty(); }
};

struct ReadKey {
  static constexpr MessageKind kKind{600, Lane::bulk};
  using Reply = KeyRows;
  TableId table;
  PartitionKey key;
  std::uint32_t limit = 0;

  PartitionId partition() const { return key.partition; }
  bool is_large() const { return limit > 10'000; }
};

// Reads the rows of one partition key, for debugging. The partition's leader reads them behind a fence, so they hold
// every write and column that was acknowledged before, whatever this node's catalog says. Loop thread only.
class KeyReader {
 public:
  KeyReader(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster);

  // `dropped` is a table of that name which a partition has just said to be gone.
  void read(std::string table, std::string key, std::uint32_t limit, Duration timeout, ReadLine::GivenUp given_up,
            Done<KeyRows> done, TableId dropped = {});

 private:
  Env& env_;
  Cluster& cluster_;
  LeaderReads<ReadKey> reads_;
};

}  // namespace th
