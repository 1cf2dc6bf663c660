#pragma once

#include <deque>
#include <memory>

#include "base/metrics.h"
#include "cluster/cluster.h"
#include "ingest/source_check.h"
#include "ingest/write.h"

namespace th {

// Parses writes off the loop, and has each partition commit its share. Loop thread only.
//
// This node's catalog may be behind, so whatever an old schema could explain is tried once more on a fresh one.
class Ingest {
 public:
  Ingest(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, ZoneFinder* find_zone);

  // Gives the totals over the partitions. A conflict is Code::conflict, whose detail names the rows and says what was
  // stored.
  void write(WriteRequest request, Done<WriteOutcome> done);
  // Inserted or replaced through this node since it started.
  std::uint64_t written_rows() const { return static_cast<std::uint64_t>(written_rows_.Value()); }

 private:
  struct Job;
  using JobPtr = std::shared_ptr<Job>;

  // The steps, in order.
  // Counts the job at this size, which is that of its body or of its rows when stored, unless it holds more already.
  Result<> hold(Job& job, std::size_t size_bytes);
  void look_up(const JobPtr& job);
  void parse(const JobPtr& job);
  void check_source(const JobPtr& job);
  void claim(const JobPtr& job);
  void commit(const JobPtr& job);
  void commit_in_turn(const JobPtr& job, PartitionId last);
  void check_rival(const JobPtr& job, std::vector<Result<Bytes>> outcomes);
  void conclude(const JobPtr& job, const std::vector<Result<Bytes>>& outcomes);
  void finish(const JobPtr& job, Result<WriteOutcome> outcome);

  void note_tables();
  void doubt_catalog(const JobPtr& job, Error error);
  void work_on(const JobPtr& job, Task work, Task then);
  Pool large_pool() const;
  void start_large();

  Env& env_;
  Cluster& cluster_;
  ZoneFinder* find_zone_;
  SourceCheck sources_;
  prometheus::Counter& written_rows_;
  std::map<TableId, Instant> known_since_;  // Of the tables that were made while this node ran.
  std::shared_ptr<const Catalog> noted_;
  std::uint64_t held_bytes_ = 0;
  std::deque<Task> large_waiting_;
  unsigned large_running_ = 0;
};

inline std::unexpected<Error> waited_too_long(Duration wait) {
  return fail(Code::deadline, "waited", "the request may have waited {} ms on this node, so nothing was done",
              wait / 1ms);
}

inline std::unexpected<Error> no_such_table(std::string_view name) {
  return fail(Code::not_found, "unknown_table", "there is no table {}", name);
}

}  // namespace th
