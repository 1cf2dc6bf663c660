#include "ingest/ingest.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/limits.h"

namespace th {
namespace {

// A larger body would hold up the calls that share Pool::request.
constexpr std::size_t kSmallBodyBytes = 64_KiB;
constexpr std::size_t kJobOverheadBytes = 16_KiB;
constexpr Duration kRefreshPatience = 2s;
// A node that has missed a new table fetches it well within this time.
constexpr Duration kLongestCatchUp = 1s;

void count(Metrics& metrics, const Result<WriteOutcome>& outcome, Duration took) {
  metrics
      .counter("writes_total", "Writes by how they ended",
               {{"outcome", outcome                       ? "stored"
                            : outcome.error().retryable() ? "unavailable"
                                                          : "refused"}})
      .Increment();
  if (!outcome) return;
  metrics.latency("write_seconds", "Time to a durable write").Observe(std::chrono::duration<double>(took).count());
}

}  // namespace

struct Ingest::Job {
  Write write;
  Done<WriteOutcome> done;
  Instant start;
  Instant deadline;
  std::size_t held_bytes = 0;
  std::shared_ptr<const Catalog> catalog;
  bool refreshed = false;
  Result<std::vector<Proposal>> proposals;
  Error conflict;
  bool undoing = false;  // It takes its rows back, and is then refused with `conflict`.
};

Ingest::Ingest(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, ZoneFinder* find_zone)
    : env_(env),
      cluster_(cluster),
      find_zone_(find_zone),
      sources_(env, bus, replicas, cluster),
      written_rows_(env.metrics.counter("written_rows_total", "Rows that writes inserted, replaced or updated")),
      noted_(cluster.catalog()) {
  cluster.on_catalog([this] { note_tables(); });
}

void Ingest::note_tables() {
  const std::shared_ptr<const Catalog> before = std::exchange(noted_, cluster_.catalog());
  std::map<TableId, Instant> known_since;
  for (const auto& [name, table] : noted_->tables) {
    const auto earlier = before->tables.find(name);
    if (earlier == before->tables.end() || earlier->second.id != table.id) known_since_[table.id] = env_.loop.now();
    known_since.insert(known_since_.extract(table.id));
  }
  known_since_ = std::move(known_since);
}

void Ingest::write(WriteRequest request, Done<WriteOutcome> done) {
  const Instant now = env_.loop.now();
  const Instant start = request.arrived.value_or(now);
  const Instant deadline = start + std::min(request.deadline.value_or(Duration::max()), env_.limits.write_deadline);
  WriteId id{.resend_us = (deadline - start).count()};
  const std::array random{env_.loop.random(), env_.loop.random()};
  std::memcpy(id.id.data(), random.data(), id.id.size());
  Result<Write> write = Write::open(std::move(request), id, find_zone_);
  if (write && now >= deadline) write = waited_too_long(now - start);
  if (!write) {
    count(env_.metrics, std::unexpected(write.error()), {});
    return done(std::unexpected(std::move(write).error()));
  }
  const auto job = std::make_shared<Job>(Job{*std::move(write), std::move(done), start, deadline});
  if (const Result<> held = hold(*job, job->write.request().body.size()); !held)
    return finish(job, std::unexpected(held.error()));
  if (!job->write.ignores_unknown_columns()) return look_up(job);
  // An old schema would leave out a new column without a word.
  job->refreshed = true;
  cluster_.refresh(deadline - now,
                   [this, job](Result<> fresh) { fresh ? look_up(job) : finish(job, std::unexpected(fresh.error())); });
}

Result<> Ingest::hold(Job& job, std::size_t size_bytes) {
  const std::size_t wanted = size_bytes + kJobOverheadBytes;
  if (wanted <= job.held_bytes) return {};
  const std::size_t others = held_bytes_ - job.held_bytes;
  // Large bodies leave a quarter of the room to small ones.
  const std::uint64_t room = env_.limits.write_bodies_bytes / 4 * (size_bytes > kSmallBodyBytes ? 3 : 4);
  if (others > 0 && others + wanted > room)
    return fail(Code::unavailable, "overloaded", "this node is still storing {} bytes of earlier writes", others);
  job.held_bytes = wanted;
  held_bytes_ = others + wanted;
  return {};
}

void Ingest::look_up(const JobPtr& job) {
  job->catalog = cluster_.catalog();
  const std::string& name = job->write.request().table;
  const auto table = job->catalog->tables.find(name);
  if (table == job->catalog->tables.end()) return doubt_catalog(job, no_such_table(name).error());
  if (job->catalog->is_closing(name)) {
    return finish(job, fail(Code::unavailable, "table_closing",
                            "table {} is about to be dropped or to get a shorter retention", name));
  }
  // A key is no guard here, as it is scoped to the table that the write was meant for.
  if (const auto known = known_since_.find(table->second.id);
      known != known_since_.end() && known->second > job->start + kLongestCatchUp) {
    return finish(job, fail(Code::unavailable, "newer_table",
                            "table {} may have been created after this write arrived; nothing was stored in it", name));
  }
  parse(job);
}

void Ingest::parse(const JobPtr& job) {
  const auto split = [job, &limits = env_.limits] {
    job->proposals =
        job->write.split(job->catalog->tables.at(job->write.request().table), job->catalog->partitions, limits);
  };
  work_on(job, split, [this, job] {
    if (!job->proposals) return doubt_catalog(job, job->proposals.error());
    std::size_t stored_bytes = job->write.lineage().size_bytes();
    for (const Proposal& one : *job->proposals) stored_bytes += one.command.size();
    if (const Result<> held = hold(*job, stored_bytes); !held) return finish(job, std::unexpected(held.error()));
    job->write.lineage().empty() ? claim(job) : check_source(job);
  });
}

void Ingest::check_source(const JobPtr& job) {
  const WriteRequest& request = job->write.request();
  sources_.find_shared(job->catalog->tables.at(request.table).id, job->catalog->partitions, job->write.lineage(),
                       request.kind != WriteKind::insert, job->deadline, [this, job](Result<std::uint64_t> shared) {
                         if (!shared) return doubt_catalog(job, shared.error());
                         if (*shared == 0) return claim(job);
                         const Result<> allowed = job->write.share_rows(*shared);
                         allowed ? parse(job) : finish(job, std::unexpected(allowed.error()));
                       });
}

void Ingest::claim(const JobPtr& job) {
  if (!job->write.request().idempotency_key) return commit(job);
  cluster_.proposer().submit({job->write.claim()}, job->deadline, [this, job](auto outcomes) {
    const Result<WriteOutcome> claimed = decode_outcome(outcomes.front());
    if (!claimed && claimed.error().code == Code::key_reused && job->write.try_old_fingerprint()) return parse(job);
    claimed ? commit(job) : doubt_catalog(job, claimed.error());
  });
}

void Ingest::commit(const JobPtr& job) {
  if (job->proposals->empty()) return finish(job, job->write.total({}));
  if (const std::optional<PartitionId> last = job->write.opening_partition()) return commit_in_turn(job, *last);
  cluster_.proposer().submit(*std::move(job->proposals), job->deadline,
                             [this, job](const auto& outcomes) { conclude(job, outcomes); });
}

// See Lineage::opening_partition().
void Ingest::commit_in_turn(const JobPtr& job, PartitionId last) {
  std::vector<Proposal> others = *std::move(job->proposals);
  const auto at = std::ranges::find(others, group_of(last), &Proposal::group) - others.begin();
  std::vector<Proposal> opening;
  opening.push_back(std::move(others[static_cast<std::size_t>(at)]));
  others.erase(others.begin() + at);
  auto open = [this, job, at, opening = std::move(opening)](std::vector<Result<Bytes>> outcomes) mutable {
    const auto failed = std::ranges::find_if(outcomes, [](const Result<Bytes>& one) { return !decode_outcome(one); });
    if (failed != outcomes.end()) {
      outcomes.insert(outcomes.begin() + at, Result<Bytes>(*failed));
      return conclude(job, outcomes);
    }
    cluster_.proposer().submit(
        std::move(opening), job->deadline, [this, job, at, outcomes = std::move(outcomes)](const auto& last) mutable {
          outcomes.insert(outcomes.begin() + at, last.front());
          const Result<WriteOutcome> there = decode_outcome(last.front());
          const bool second = there && job->write.lineage().came_second(there->duplicates + there->replaced +
                                                                        there->skipped + there->stale);
          second ? check_rival(job, std::move(outcomes)) : conclude(job, outcomes);
        });
  };
  if (others.empty()) return open({});
  cluster_.proposer().submit(std::move(others), job->deadline, std::move(open));
}

// Another body has stored the same first row meanwhile. If the two part, this one takes its own rows back.
void Ingest::check_rival(const JobPtr& job, std::vector<Result<Bytes>> outcomes) {
  const TableId table = job->catalog->tables.at(job->write.request().table).id;
  sources_.find_forks(table, job->catalog->partitions, job->write.lineage().early_places(), job->deadline,
                      [this, job, outcomes = std::move(outcomes)](Result<std::uint64_t> shared) {
                        if (!shared) return finish(job, std::unexpected(shared.error()));
                        if (*shared == 0) return conclude(job, outcomes);
                        job->conflict = job->write.share_rows(*shared).error();
                        job->write.turn_into_deletion();
                        job->undoing = true;
                        parse(job);
                      });
}

void Ingest::conclude(const JobPtr& job, const std::vector<Result<Bytes>>& outcomes) {
  const Result<WriteOutcome> total = job->write.total(outcomes);
  if (!total && total.error().code == Code::not_found) return doubt_catalog(job, total.error());
  if (!total || total->conflicts == 0) return finish(job, total);
  work_on(
      job, [job, total] { job->conflict = job->write.explain(*total); },
      [this, job] { finish(job, std::unexpected(job->conflict)); });
}

void Ingest::finish(const JobPtr& job, Result<WriteOutcome> outcome) {
  held_bytes_ -= job->held_bytes;
  if (job->undoing) {
    if (!outcome) job->conflict.detail += ". Some of its rows may be stored, so first delete it with the same options";
    outcome = std::unexpected(job->conflict);
  }
  count(env_.metrics, outcome, env_.loop.now() - job->start);
  if (outcome) written_rows_.Increment(outcome->inserted + outcome->replaced + outcome->updated);
  job->done(std::move(outcome));
}

// Starts again if a fresh catalog has another table under the name. Nothing can have been stored in that one yet.
void Ingest::doubt_catalog(const JobPtr& job, Error error) {
  const std::string& name = job->write.request().table;
  if (error.code == Code::not_found) error = no_such_table(name).error();
  if ((error.code != Code::not_found && error.code != Code::bad_request) || std::exchange(job->refreshed, true)) {
    return finish(job, std::unexpected(std::move(error)));
  }
  const Duration patience = std::min(job->deadline - env_.loop.now(), kRefreshPatience);
  cluster_.refresh(patience, [this, job, &name, error = std::move(error)](Result<> fresh) {
    const auto version_in = [&name](const Catalog& catalog) {
      const auto found = catalog.tables.find(name);
      return found == catalog.tables.end() ? std::pair<TableId, std::uint64_t>()
                                           : std::pair(found->second.id, found->second.version);
    };
    if (version_in(*cluster_.catalog()) != version_in(*job->catalog)) {
      TH_PROBE("ingest.stale_catalog");
      return look_up(job);
    }
    const bool may_be_new = error.code == Code::not_found || error.reason == "unknown_column";
    finish(job, std::unexpected(!fresh && may_be_new ? fresh.error() : error));
  });
}

void Ingest::work_on(const JobPtr& job, Task work, Task then) {
  if (job->write.request().body.size() <= kSmallBodyBytes)
    return offload(env_, Pool::request, std::move(work), std::move(then));
  large_waiting_.emplace_back([this, work = std::move(work), then = std::move(then)]() mutable {
    offload(env_, large_pool(), std::move(work), [this, then = std::move(then)]() mutable {
      --large_running_;
      start_large();
      then();
    });
  });
  start_large();
}

// A gateway has no rows to scan, so those threads are free, one for each core.
Pool Ingest::large_pool() const {
  const NodeInfo* self = noted_->find(env_.self);
  return self != nullptr && self->profile.role == NodeRole::gateway ? Pool::scan : Pool::storage;
}

// Half of the storage pool stays free for flushes and compactions.
void Ingest::start_large() {
  const Pool pool = large_pool();
  const unsigned most_running = std::max(1U, env_.executor.width(pool) / (pool == Pool::storage ? 2 : 1));
  while (!large_waiting_.empty() && large_running_ < most_running) {
    ++large_running_;
    large_waiting_.front()();
    large_waiting_.pop_front();
  }
}

}  // namespace th
