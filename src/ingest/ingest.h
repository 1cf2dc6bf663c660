#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "cluster/cluster.h"
#include "partition/commands.h"

namespace th {

struct WriteRequest {
  std::string table;
  std::string content_type;
  std::map<std::string, std::string> options;  // The decoded query: on_conflict and the options of the format.
  Bytes body;
  PrincipalId principal;
  std::optional<std::string> idempotency_key;
  std::optional<Duration> deadline;
};

// Parses bodies of rows off the loop, and has each partition commit its share. Loop thread only.
class Ingest {
 public:
  Ingest(Env& env, Bus& bus, Cluster& cluster);

  // Gives the totals over the partitions. A conflict is Code::conflict, whose detail names the rows and says what was
  // stored.
  void write(WriteRequest request, Done<WriteOutcome> done);

 private:
  struct Job;
  using JobPtr = std::shared_ptr<Job>;

  void look_up(const JobPtr& job);
  void parse_next();
  void parse(const JobPtr& job, Pool pool);
  void on_outcomes(const JobPtr& job, std::vector<Result<Bytes>> outcomes);
  void finish(const JobPtr& job, Result<WriteOutcome> outcome);

  Env& env_;
  Cluster& cluster_;
  std::uint64_t held_bytes_ = 0;
  std::deque<JobPtr> large_;  // Waiting to be parsed.
  unsigned parsing_large_ = 0;
};

}  // namespace th
