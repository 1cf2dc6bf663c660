#pragma once

#include "catalog/commands.h"
#include "catalog/room.h"
#include "cluster/membership/lease.h"
#include "cluster/membership/sweeper.h"
#include "cluster/routing/refresher.h"

namespace th::cluster {

// Cluster::change(), on the node that was asked: commit, wait for a table's job, sweep, then raise the result groups'
// floors. The sweep comes first, so that a coordinator seldom meets a floor above its own catalog. A change
// of rights waits for the nodes' leases instead of floors. A repeat under a key takes every step again, though the
// catalog changes nothing. Some changes are announced first: see RequestChange. Loop thread only.
class Changer {
 public:
  Changer(Context context, Proposer& proposer, Refresher& refresher, Sweeper& sweeper, const Lease& lease);

  void change(CatalogChange change, ChangeOrigin origin, Done<Unheard> done);

 private:
  struct Job {
    CatalogChange change;
    ChangeOrigin origin;
    Instant deadline;
    Done<Unheard> done;
    Result<> outcome;
    std::uint64_t intent = 0;
    std::optional<Timer> repeater;  // Of a declaration of loss, which stands only while the job lasts.
    CatalogRoom::Claim claim;
  };
  using JobPtr = std::unique_ptr<Job>;

  void check_clocks(JobPtr job);
  void spread_loss(JobPtr job, const Sweeper::Beats& beats);
  void repeat_loss(Job& job, News news);
  void ask_definitions(JobPtr job);
  void commit(JobPtr job);
  void announce(JobPtr job);
  void raise_table_floors(JobPtr job, std::uint64_t version);
  // Fails the job unless every partition answers.
  void tell_partitions(JobPtr job, const Bytes& command, Fn<void(JobPtr, const std::vector<Result<Bytes>>&)> next);
  void await_effect(JobPtr job);
  void outlast_leases(JobPtr job);
  void await_floors(JobPtr job, std::uint64_t version, Unheard unheard);
  void raise_floors(std::uint64_t version, Duration timeout, Fn<void(std::size_t missed)> done);
  void end(JobPtr job, Unheard unheard);
  const Unheard* first_unheard(const Job& job) const;
  Duration time_left(const Job& job) const { return std::max(job.deadline - context_.env.loop.now(), Duration(0)); }

  Context context_;
  Proposer& proposer_;
  Refresher& refresher_;
  Sweeper& sweeper_;
  const Lease& lease_;
  CatalogRoom room_;
};

// Commits one command to the catalog's group, and gives its outcome.
void submit_command(Proposer& proposer, const CatalogCommand& command, Instant deadline, Done<> done,
                    std::shared_ptr<const std::atomic<bool>> given_up = {});

}  // namespace th::cluster
