#pragma once

#include "base/metrics.h"
#include "cluster/cluster.h"
#include "ingest/sources/feed_protocol.h"

namespace th {

// Takes the batches of followers to the partitions, in rounds. Loop thread only.
//
//   1. The feed's record checks the follower's ticket, and notes that the batches before this one are stored.
//   2. Each partition applies its share as one entry. If rows go to other partitions, that takes several rounds, so
//   that
//      no row is ever stored twice. See plan_rounds().
class Feeds {
 public:
  Feeds(Env& env, Cluster& cluster, prometheus::Counter& written_rows)
      : env_(env), cluster_(cluster), written_rows_(written_rows) {}

  // `body` is an encoded FeedRequest, and `version` that of the table by which its changes were read. The followers of
  // release 0.7.0 name none.
  void apply(TableId table, std::optional<std::uint64_t> version, Bytes body, Instant deadline,
             Done<ChangesOutcome> done);

 private:
  struct Rounds;
  // Runs the first of them, and then the others.
  void commit(std::shared_ptr<Rounds> rounds, Instant deadline, Done<ChangesOutcome> done);

  Env& env_;
  Cluster& cluster_;
  prometheus::Counter& written_rows_;
  std::size_t held_bytes_ = 0;
};

// Adds what the partitions of one round have answered. It fails with kSourceFenced only if none has failed otherwise,
// since a command that ends a feed takes that to mean that no partition will take a late batch.
Result<> add_outcomes(ChangesOutcome& total, std::span<const Result<Bytes>> outcomes);

// The feeds whose records lie in partitions that this node leads.
std::vector<FeedReport> report_feeds(const Env& env, Replicas& replicas, const Catalog& catalog);

}  // namespace th
