#pragma once

#include "base/metrics.h"
#include "cluster/cluster.h"
#include "ingest/sources/feed_protocol.h"
#include "ingest/write/admission.h"

namespace th {

// Takes the batches of followers to the partitions. Loop thread only.
//
//   1. The feed's record checks the follower's ticket, and notes that the batches before this one are stored.
//   2. Each partition applies its share as one entry.
class Feeds {
 public:
  Feeds(Env& env, Cluster& cluster, prometheus::Counter& written_rows)
      : env_(env), cluster_(cluster), written_rows_(written_rows) {}

  // `body` is an encoded FeedRequest, and `version` that of the table by which its changes were read.
  void apply(TableId table, std::optional<std::uint64_t> version, const Sender& sender, Bytes body, Instant deadline,
             Done<ChangesOutcome> done);

 private:
  struct Plan;
  void commit(Plan plan, Instant deadline, Done<ChangesOutcome> done);

  Env& env_;
  Cluster& cluster_;
  prometheus::Counter& written_rows_;
  std::size_t held_bytes_ = 0;
};

// Adds what the partitions have answered. It fails with kSourceFenced only if none has failed otherwise,
// since a command that ends a feed takes that to mean that no partition will take a late batch.
Result<> add_outcomes(ChangesOutcome& total, std::span<const Result<Bytes>> outcomes);

// The feeds whose records lie in partitions that this node leads.
std::vector<FeedReport> report_feeds(const Env& env, Replicas& replicas, const Catalog& catalog);

}  // namespace th
