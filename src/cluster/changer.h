#pragma once

#include "catalog/commands.h"
#include "cluster/refresher.h"
#include "cluster/sweeper.h"

namespace th::cluster {

// Cluster::change(), on the node that was asked: commit, wait for a table's job, then sweep. Loop thread only.
class Changer {
 public:
  Changer(Context context, Proposer& proposer, Refresher& refresher, Sweeper& sweeper);

  void change(CatalogChange change, Done<> done);

 private:
  struct Job {
    CatalogChange change;
    Instant deadline;
    Done<> done;
  };
  using JobPtr = std::unique_ptr<Job>;

  void spread_loss(JobPtr job);
  void commit(JobPtr job);
  void await_effect(JobPtr job);
  Duration time_left(const Job& job) const { return std::max(job.deadline - context_.env.loop.now(), Duration(0)); }

  Context context_;
  Proposer& proposer_;
  Refresher& refresher_;
  Sweeper& sweeper_;
};

// Commits one command to the catalog's group, and gives its outcome.
void submit_command(Proposer& proposer, const CatalogCommand& command, Duration timeout, Done<> done);

}  // namespace th::cluster
