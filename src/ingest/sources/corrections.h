#pragma once

#include "base/metrics.h"
#include "ingest/sources/correction_protocol.h"
#include "ingest/sources/sources.h"

namespace th {

// Replaces the rows of an edited file. It first finds the old rows in all partitions of a request, which changes
// nothing that a call can see. Each partition then gets one entry that erases its old rows and stores its new ones, so
// it never has both versions or neither. Loop thread only.
class Corrections {
 public:
  Corrections(Env& env, Cluster& cluster, Sources& sources, prometheus::Counter& written_rows)
      : env_(env), cluster_(cluster), sources_(sources), written_rows_(written_rows) {}

  // The body is an encoded CorrectionRequest.
  void apply(TableId table, Bytes body, Instant deadline, Done<Corrected> done);

 private:
  struct Job;
  using JobPtr = std::shared_ptr<Job>;

  void fence(const JobPtr& job);
  void find_old_rows(const JobPtr& job);
  void commit(const JobPtr& job);
  void finish(const JobPtr& job, Result<Corrected> outcome);

  Env& env_;
  Cluster& cluster_;
  Sources& sources_;
  prometheus::Counter& written_rows_;
  std::size_t running_ = 0;
};

}  // namespace th
