#include "ingest/ingest.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"
#include "ingest/sources/feed_protocol.h"
#include "ingest/write/stage_guard.h"

namespace th {
namespace {

constexpr Duration kPacePoll = 2ms;
// A larger body would hold up the calls that share Pool::request.
constexpr std::size_t kSmallBodyBytes = 64_KiB;
constexpr std::size_t kJobOverheadBytes = 16_KiB;
// A share is what one write has for one partition. The loop looks after each until it is answered, and with several
// times as many it has no time left for heartbeats, so that none is answered at all.
constexpr std::size_t kMostOpenShares = 24'000;
// A client retries after a second, and must then send its body again.
constexpr Duration kReservationTime = 3s;
constexpr Duration kSwapPollGap = 5ms;
constexpr Duration kFencePatience = 10s;  // A fence takes two rounds through all partitions.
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

std::unexpected<Error> partition_is_behind() {
  return fail(Code::unavailable, "overloaded", "a partition of this write has yet to store earlier ones");
}

}  // namespace

struct Ingest::Job {
  Write write;
  Done<WriteOutcome> done;
  Instant start;
  Instant deadline;
  std::size_t held_bytes = 0;
  bool large = false;
  bool finished = false;
  std::optional<Instant> lapse;      // If it gave way: until when what it has sent can still enter a log.
  std::optional<Instant> fence_due;  // Until when a delete waits for the beginning of a stage.
  std::shared_ptr<const Catalog> catalog;
  bool confirmed = false;          // The catalog's leader has vouched for the node's copy since the write arrived.
  std::optional<TableInfo> noted;  // What the body is read by, if not by the catalog's table. See KeyNote.
  bool note_seen = false;
  bool admitted = false;
  std::size_t promised_shares = 0;
  Result<std::vector<Proposal>> proposals;
  Result<WriteOutcome> named;
  std::optional<Error> refusal;    // Of the table. Then the job only looks for the answer to an earlier try.
  std::optional<Error> cut_short;  // Why it was looked up again after some partitions may have stored their shares.

  // The table or stage that the request addresses, if any.
  const TableInfo* find_in(const Catalog& some) const {
    return some.find_table(write.request().table, write.request().table_id);
  }
  const TableInfo& table() const { return noted ? *noted : *find_in(*catalog); }
};

Ingest::Ingest(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, ZoneFinder* find_zone)
    : env_(env),
      cluster_(cluster),
      find_zone_(find_zone),
      sources_(env, bus, replicas, cluster),
      written_rows_(env.metrics.counter("written_rows_total", "Rows that writes inserted, replaced or updated")),
      noted_(cluster.catalog()),
      started_(env.loop.now()) {
  cluster.on_catalog([this] { note_tables(); });
}

void Ingest::note_tables() {
  const std::shared_ptr<const Catalog> before = std::exchange(noted_, cluster_.catalog());
  std::map<TableId, Instant> known_since;
  for (const auto& [name, table] : noted_->tables) {
    const auto earlier = before->tables.find(name);
    const TableId id = table.first_generation();
    if (earlier == before->tables.end() || earlier->second.first_generation() != id) known_since_[id] = env_.loop.now();
    known_since.insert(known_since_.extract(id));
  }
  known_since_ = std::move(known_since);
}

// Such keys are from before this node's start.
TableId Ingest::former_table(const Catalog& catalog, const std::string& name) const {
  if (!catalog.old_tables || env_.loop.now() - started_ > env_.limits.result_retention) return {};
  const auto old = catalog.old_tables->find(name);
  const TableId present = catalog.tables.at(name).first_generation();
  return old != catalog.old_tables->end() && old->second != present ? old->second : TableId();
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
  if (const Result<> room = admit({}); !room) return finish(job, std::unexpected(room.error()));
  if (!job->write.ignores_unknown_columns()) return look_up(job);
  // An old schema would leave out a new column without a word.
  job->confirmed = true;
  cluster_.refresh(deadline - now,
                   [this, job](Result<> fresh) { fresh ? look_up(job) : finish(job, std::unexpected(fresh.error())); });
}

Result<> Ingest::hold(Job& job, std::size_t size_bytes) {
  const std::size_t wanted = size_bytes + kJobOverheadBytes;
  if (wanted <= job.held_bytes) return {};
  const Instant now = env_.loop.now();
  const std::size_t body_bytes = job.write.request().body.size();
  const bool gives_way = now < reserved_.until && job.held_bytes == 0 && body_bytes < reserved_.body_bytes;
  release(job);
  // Large bodies leave a quarter of the room to small ones. Neither kind can shut the other out.
  const std::uint64_t room = env_.limits.write_bodies_bytes;
  const bool large = size_bytes > kSmallBodyBytes;
  const std::uint64_t of_its_kind = large ? large_held_bytes_ : held_bytes_ - large_held_bytes_;
  const bool fits =
      large ? held_bytes_ + wanted <= room / 4 * 3 : held_bytes_ + wanted <= room || of_its_kind + wanted <= room / 4;
  if (large && gives_way && held_bytes_ + wanted + reserved_.wanted_bytes > room / 4 * 3)
    return fail(Code::unavailable, "overloaded", "this node keeps its room for a larger write that came earlier");
  if (of_its_kind > 0 && !fits) {
    if (large && wanted > room / 4 && !gives_way) reserved_ = {body_bytes, wanted, now + kReservationTime};
    return fail(Code::unavailable, "overloaded", "this node is still storing {} bytes of earlier writes", held_bytes_);
  }
  job.held_bytes = wanted;
  job.large = large;
  held_bytes_ += wanted;
  ++held_jobs_;
  if (large) large_held_bytes_ += wanted;
  return {};
}

void Ingest::release(Job& job) {
  if (job.held_bytes > 0) --held_jobs_;
  if (job.large) large_held_bytes_ -= job.held_bytes;
  held_bytes_ -= std::exchange(job.held_bytes, 0);
}

// Shares that wait for a few partitions which are down must not shut out the writes for all others.
Result<> Ingest::admit(std::span<const Proposal> proposals) const {
  const Proposer& proposer = cluster_.proposer();
  // A write ends with its slowest share. While one host is behind, the others finish theirs, so the open shares alone
  // would let in writes that can only time out, and whose work keeps that host behind.
  if (proposer.commands_of_open_batches() + promised_shares_ >= kMostOpenShares &&
      std::ranges::any_of(proposals, [&](const auto& one) { return proposer.is_overdue(one.group); })) {
    return partition_is_behind();
  }
  const std::size_t open = proposer.open_commands() + promised_shares_;
  if (open < kMostOpenShares) return {};
  const bool busy = proposals.empty()
                        ? proposer.busy_groups() >= cluster_.catalog()->partitions
                        : std::ranges::any_of(proposals, [&](const auto& one) { return proposer.is_busy(one.group); });
  if (!busy) return {};
  return fail(Code::unavailable, "overloaded", "this node is still waiting for {} parts of earlier writes", open);
}

bool Ingest::is_crowded(const Job& job) const {
  if (held_jobs_ > env_.limits.http_connections / 2) return true;
  const std::uint64_t room = env_.limits.write_bodies_bytes;
  return job.large ? large_held_bytes_ > std::max<std::uint64_t>(room / 8 * 3, job.held_bytes)
                   : held_bytes_ > room / 2 && held_bytes_ - large_held_bytes_ > room / 8;
}

Result<> Ingest::leave_room(const Job& job) const {
  const auto is_overdue = [this](const Proposal& one) { return cluster_.proposer().is_overdue(one.group); };
  if (!is_crowded(job) || std::ranges::none_of(*job.proposals, is_overdue)) return {};
  return partition_is_behind();
}

void Ingest::promise(Job& job, std::size_t shares) {
  promised_shares_ += shares;
  promised_shares_ -= std::exchange(job.promised_shares, shares);
}

void Ingest::submit(const JobPtr& job, std::vector<Proposal> proposals, Fn<void(std::vector<Result<Bytes>>)> done) {
  // It was let in before its partition was known to be down.
  const auto gives_way = [this, job](Instant lapse) {
    if (!is_crowded(*job)) return false;
    release(*job);
    job->lapse = std::max(job->lapse.value_or(lapse), lapse);
    return true;
  };
  cluster_.proposer().submit(std::move(proposals), job->deadline, std::move(done), job->write.request().given_up,
                             gives_way);
}

void Ingest::look_up(const JobPtr& job) {
  job->noted.reset();
  job->note_seen = false;
  job->refusal.reset();
  job->write.start_over();
  job->catalog = cluster_.catalog();
  job->write.go_by(*job->catalog, job->confirmed);
  const std::string& name = job->write.request().table;
  const TableInfo* const table = job->find_in(*job->catalog);
  if (table == nullptr) return finish_if_current(job, no_such_table(name));
  if (is_swapping(*job->catalog, name)) return await_table_job(job, kRefreshPatience, table_closing(name).error());
  if (job->catalog->is_closing(name)) return finish(job, table_closing(name));
  // A key is no guard here, as it is scoped to the table that the write was meant for.
  if (const auto known = known_since_.find(table->first_generation());
      known != known_since_.end() && known->second > job->start + kLongestCatchUp) {
    return finish(job, fail(Code::unavailable, "newer_table",
                            "table {} may have been created after this write arrived; nothing was stored in it", name));
  }
  job->write.note_former_table(former_table(*job->catalog, name));
  check_marks(job);
}

// A swap or a fence closes its table for some milliseconds, which no client should notice.
void Ingest::await_table_job(const JobPtr& job, Duration patience, Error refusal) {
  const Duration left = std::min(job->deadline, job->start + patience) - env_.loop.now();
  if (left <= kSwapPollGap) return finish(job, std::unexpected(std::move(refusal)));
  env_.loop.start_timer(kSwapPollGap, [this, job, left] {
    cluster_.refresh(left - kSwapPollGap, [this, job](const Result<>& /*fresh*/) { look_up(job); });
  });
}

void Ingest::check_marks(const JobPtr& job) {
  const WriteRequest& request = job->write.request();
  const Result<> allowed = [&]() -> Result<> {
    TH_TRY(check_sender(*job->catalog, request.sender));
    if (request.sender.losses && request.sender.table_version.value_or(UINT64_MAX) < *job->table().schema.names_version)
      return fail(Code::conflict, kTableAltered, "a column has just been given the name of another; run this again");
    if (request.kind != WriteKind::insert) return {};
    if (job->write.fills()) TH_TRY(check_staging_level(job->catalog->level));
    TH_TRY(check_writer(*job->catalog, request.table, job->table(), request.sender));
    if (!request.sender.losses || job->write.record()) return {};
    return check_load(*job->catalog, request.table, job->table(), nullptr);
  }();
  if (!allowed && allowed.error().retryable()) return await_table_job(job, kFencePatience, allowed.error());
  allowed ? check_source(job) : refuse_sender(job, allowed.error());
}

void Ingest::refuse_sender(const JobPtr& job, Error refusal) {
  if (!std::exchange(job->confirmed, true)) {
    const Duration patience = std::min(job->deadline - env_.loop.now(), kRefreshPatience);
    return cluster_.refresh(patience, [this, job](const Result<>& fresh) {
      fresh ? look_up(job) : finish(job, std::unexpected(fresh.error()));
    });
  }
  if (job->cut_short) return finish(job, std::unexpected(*job->cut_short));
  const WriteRequest& request = job->write.request();
  if (!request.idempotency_key || request.sender.losses || job->catalog->level < kStagingLevel)
    return finish(job, std::unexpected(std::move(refusal)));
  job->refusal = std::move(refusal);
  parse(job);
}

void Ingest::check_source(const JobPtr& job) {
  const std::optional<SourcePlace>& named = job->write.record();
  if (!named) return parse(job);
  Proposal question = use_sources(env_.level, job->table().id, job->catalog->partitions,
                                  AdvanceSource{named->name_hash, named->ticket});
  submit(job, {std::move(question)}, [this, job](const auto& outcomes) {
    const Result<SourceRecords> records = decode_sources(outcomes.front());
    if (!records) return finish_if_current(job, std::unexpected(records.error()));
    const SourceRecord& record = records->at(0);
    const WriteRequest& request = job->write.request();
    const Result<> allowed = request.kind == WriteKind::insert
                                 ? check_load(*job->catalog, request.table, job->table(), &record)
                                 : Result<>();
    if (!allowed) return refuse_sender(job, allowed.error());
    job->write.note_record(record);
    parse(job);
  });
}

void Ingest::parse(const JobPtr& job) {
  const auto split = [job, &limits = env_.limits] {
    job->proposals = job->write.split(job->table(), job->catalog->partitions, limits);
  };
  work_on(job, split, [this, job] {
    if (!job->proposals) return refuse_unless_repeated(job, job->proposals.error());
    std::size_t stored_bytes = 0;
    for (const Proposal& one : *job->proposals) stored_bytes += one.command.size();
    if (const Result<> held = hold(*job, stored_bytes); !held) return finish(job, std::unexpected(held.error()));
    if (!job->admitted && !job->proposals->empty()) {
      if (const Result<> room = admit(*job->proposals); !room) return finish(job, std::unexpected(room.error()));
      if (const Result<> left = leave_room(*job); !left) return finish(job, std::unexpected(left.error()));
      job->admitted = true;
    }
    promise(*job, job->proposals->size());
    ask_for_old_claim(job);
  });
}

void Ingest::ask_for_old_claim(const JobPtr& job) {
  std::optional<Proposal> question = job->write.ask_for_old_claim();
  if (!question) return claim(job);
  submit(job, {*std::move(question)}, [this, job](const auto& outcomes) {
    const Result<bool> is_old = job->write.follow_old_claim(outcomes.front());
    if (!is_old) return refuse_unless_repeated(job, is_old.error());
    *is_old ? parse(job) : claim(job);
  });
}

void Ingest::refuse_unless_repeated(const JobPtr& job, Error error) {
  if (job->cut_short && !error.retryable()) return finish(job, std::unexpected(*job->cut_short));
  const bool may_have_passed =
      job->table().version > 1 || error.code == Code::conflict || error.code == Code::bad_request;
  if (!job->write.request().idempotency_key || job->note_seen || !may_have_passed || error.retryable())
    return finish_if_current(job, std::unexpected(std::move(error)));
  submit(job, job->write.claims(/*only_look=*/true), [this, job, error = std::move(error)](const auto& outcomes) {
    const Result<std::optional<KeyNote>> first = job->write.claimed(outcomes);
    if (!first && first.error().retryable()) return finish(job, std::unexpected(first.error()));
    if (!first && first.error().reason == "key_reused" && job->write.try_old_fingerprint()) return parse(job);
    if (!first) return finish_if_current(job, std::unexpected(error));
    if (*first) job->write.trust_body();
    if (read_as_noted(job, *first)) return;
    *first&& error.code == Code::bad_request ? parse(job) : finish_if_current(job, std::unexpected(error));
  });
}

bool Ingest::read_as_noted(const JobPtr& job, const std::optional<KeyNote>& note) {
  if (std::exchange(job->note_seen, true) || !note) return false;
  if (!job->write.follow(*note) && note->version == job->table().version) return false;
  if (note->version > job->table().version) {
    finish(job, fail(Code::unavailable, "newer_schema", "this node has yet to hear of a change of the table"));
    return true;
  }
  if (note->version < *job->table().schema.first_version) {
    finish(job, fail(Code::key_reused, "earlier_table",
                     "this key was used before table {} was replaced with a new schema; use a new key",
                     job->write.request().table));
    return true;
  }
  if (note->version < job->table().version) job->noted = table_as_noted(job->table(), *note);
  parse(job);
  return true;
}

void Ingest::claim(const JobPtr& job) {
  if (!job->write.request().idempotency_key) return commit(job);
  submit(job, job->write.claims(/*only_look=*/job->refusal.has_value()), [this, job](const auto& outcomes) {
    const Result<std::optional<KeyNote>> first = job->write.claimed(outcomes);
    if (!first && first.error().reason == "key_reused" && job->write.try_old_fingerprint()) return parse(job);
    if (!first && first.error().reason == kColumnsNewer) return catch_up(job, first.error(), /*may_have_stored=*/false);
    if (!first) return finish_if_current(job, std::unexpected(first.error()));
    if (job->refusal && !*first) return finish(job, std::unexpected(*job->refusal));
    if (read_as_noted(job, *first)) return;
    const TableId generation = *first ? *(*first)->generation : TableId();
    if (*first && !generation && (*first)->table != job->table().id && job->proposals->size() > 1 && !job->refusal) {
      return confirm_shares(cluster_, job->write, job->table().id, **first, job->deadline, [this, job](Result<> sound) {
        sound ? commit(job) : finish_if_current(job, std::unexpected(std::move(sound).error()));
      });
    }
    if (!generation || generation == job->table().id) return job->write.may_have_moved() ? recall(job) : commit(job);
    // The swap has undone the shares that were stored, and the write was never acknowledged.
    unless_stored(job, [this, job, generation] {
      TH_PROBE("ingest.stored_anew_after_a_swap");
      job->noted.reset();
      job->note_seen = false;
      job->write.start_over_after(generation);
      parse(job);
    });
  });
}

void Ingest::unless_stored(const JobPtr& job, Task unstored) {
  if (!job->write.request().idempotency_key) return unstored();
  submit(job, job->write.repeats(), [this, job, unstored = std::move(unstored)](const auto& outcomes) mutable {
    Write::count_unstored(outcomes) == 0 ? name_rows(job, job->write.total(outcomes)) : unstored();
  });
}

void Ingest::recall(const JobPtr& job) {
  submit(job, job->write.recalls(), [this, job](const auto& outcomes) {
    const Result<std::optional<WriteOutcome>> first = job->write.recalled(outcomes);
    if (!first) return finish_if_current(job, std::unexpected(first.error()));
    *first ? finish(job, **first) : commit(job);
  });
}

void Ingest::commit(const JobPtr& job) {
  promise(*job, 0);
  if (job->proposals->empty()) return finish_if_current(job, job->write.total({}));
  if (job->refusal) {
    return submit(job, job->write.repeats(),
                  [this, job](const auto& outcomes) { name_rows(job, job->write.repeated(outcomes, *job->refusal)); });
  }
  if (auto abandon = voiding_of_stage(*job->catalog, job->write.request().table, job->table())) {
    TH_CHECK(job->write.request().kind != WriteKind::insert);
    return unless_stored(job, [this, job, abandon = *std::move(abandon)] { delete_beside_stage(job, abandon); });
  }
  send_shares(job);
}

void Ingest::send_shares(const JobPtr& job) {
  submit(job, *std::move(job->proposals), [this, job](const auto& outcomes) { conclude(job, outcomes); });
}

void Ingest::delete_beside_stage(const JobPtr& job, AbandonStage abandon) {
  if (job->write.erases_from_stage()) {
    if (!is_fencing(*job->catalog, abandon.name, job->table())) return send_shares(job);
    // Some partition may lack the stage. One that is away must not hold up the deletes of all others.
    const Instant now = env_.loop.now();
    if (!job->fence_due) job->fence_due = now + std::min(kLongestCatchUp, (job->deadline - now) / 2);
    if (now < *job->fence_due)
      return await_table_job(job, job->deadline - job->start, table_closing(abandon.name).error());
  }
  void_stage(env_, cluster_, std::move(abandon), job->deadline, [this, job](const Result<>& voided) {
    voided ? look_up(job) : finish(job, std::unexpected(voided.error()));
  });
}

void Ingest::conclude(const JobPtr& job, const std::vector<Result<Bytes>>& outcomes) {
  const Result<WriteOutcome> total = job->write.total(outcomes);
  const auto is_for_a_later_catalog = [](const Result<WriteOutcome>& one) {
    return !one && (one.error().reason == kTableClosing || one.error().reason == kColumnsNewer);
  };
  if (is_for_a_later_catalog(total))
    return catch_up(job, total.error(), !std::ranges::all_of(outcomes, is_for_a_later_catalog, decode_outcome));
  const auto is_stored = [](const Result<Bytes>& one) { return decode_outcome(one).has_value(); };
  const bool names_moved = !total && total.error().reason == kNamesMoved;
  // Neither reading of its body would now suit all its partitions.
  if (names_moved && job->noted && std::ranges::any_of(outcomes, is_stored)) {
    return finish(job, fail(Code::conflict, kNamesMoved,
                            "a column was given the name of another when this request had been stored in part; send "
                            "its rows by the present names, under a new key"));
  }
  // The first try did not reach these partitions, and they no longer take rows that are read as it was.
  if (!total && (total.error().reason == "newer_schema" || names_moved) && job->noted) {
    job->noted.reset();
    return parse(job);
  }
  name_rows(job, total);
}

void Ingest::catch_up(const JobPtr& job, Error refusal, bool may_have_stored) {
  if (may_have_stored) job->cut_short = refusal;
  const Duration patience = std::min(job->deadline - env_.loop.now(), kRefreshPatience);
  cluster_.refresh(patience, [this, job, refusal = std::move(refusal)](const Result<>& fresh) {
    // A change of columns reaches the partitions before the catalog shows it.
    const bool is_news = cluster_.catalog()->version != job->catalog->version || refusal.reason == kColumnsNewer;
    // By other names, the rows that were stored could go to other partitions as well.
    const TableInfo* const now = job->find_in(*cluster_.catalog());
    const bool reads_otherwise = job->cut_short && now != nullptr && now->id == job->table().id &&
                                 now->schema.names_version != job->table().schema.names_version;
    if (!fresh || !is_news || reads_otherwise) return finish(job, std::unexpected(refusal));
    TH_PROBE("ingest.below_floor");
    job->confirmed = true;
    look_up(job);
  });
}

void Ingest::name_rows(const JobPtr& job, const Result<WriteOutcome>& total) {
  if (!total && total.error().code == Code::not_found) return finish_if_current(job, total);
  if (!total || (total->conflicts == 0 && *total->ties == 0)) return finish(job, total);
  const auto name = [job, total] {
    job->named = total->conflicts > 0 ? std::unexpected(job->write.explain(*total)) : job->write.name_ties(*total);
  };
  work_on(job, name, [this, job] { finish(job, job->named); });
}

void Ingest::finish(const JobPtr& job, Result<WriteOutcome> outcome) {
  job->finished = true;
  if (outcome && job->write.request().body.size() >= reserved_.body_bytes) reserved_ = {};
  release(*job);
  promise(*job, 0);
  count(env_.metrics, outcome, env_.loop.now() - job->start);
  if (outcome) written_rows_.Increment(outcome->inserted + outcome->replaced + outcome->updated);
  if (!job->lapse || *job->lapse <= env_.loop.now()) return job->done(std::move(outcome));
  // Only the answer waits, so that no later write of its client can be overtaken. The body goes now.
  env_.loop.start_timer(
      *job->lapse - env_.loop.now(),
      [done = std::move(job->done), outcome = std::move(outcome)]() mutable { done(std::move(outcome)); });
}

// Gives an answer that may rest on this node's copy of the table only once that is confirmed. Starts again if a fresh
// catalog has another table under the name, or another version.
void Ingest::finish_if_current(const JobPtr& job, Result<WriteOutcome> outcome) {
  const std::string& name = job->write.request().table;
  if (!outcome && outcome.error().code == Code::not_found) {
    outcome = job->write.request().table_id ? dropped_table(name) : no_such_table(name);
    // Then a partition has dropped it since, perhaps for a swap.
    if (job->find_in(*job->catalog) != nullptr) job->confirmed = false;
  }
  const bool rests_on_copy =
      outcome || contains(std::array{Code::not_found, Code::bad_request, Code::too_large}, outcome.error().code);
  if (!rests_on_copy || job->confirmed) return finish(job, std::move(outcome));
  const Duration patience = std::min(job->deadline - env_.loop.now(), kRefreshPatience);
  cluster_.refresh(patience, [this, job, outcome = std::move(outcome)](Result<> fresh) {
    job->confirmed = fresh.has_value();
    const auto version_in = [&job](const Catalog& catalog) {
      const TableInfo* const table = job->find_in(catalog);
      return table == nullptr ? std::pair<TableId, std::uint64_t>() : std::pair(table->id, table->version);
    };
    if (version_in(*cluster_.catalog()) != version_in(*job->catalog)) {
      TH_PROBE("ingest.stale_catalog");
      return look_up(job);
    }
    const TableInfo* const listed = job->find_in(*cluster_.catalog());
    if (fresh && listed != nullptr && !outcome && outcome.error().code == Code::not_found)
      fresh = cluster_.await_recall(listed->id);
    finish(job, fresh ? outcome : std::unexpected(fresh.error()));
  });
}

void Ingest::work_on(const JobPtr& job, Task work, Task then) {
  // The threads may be busy with earlier bodies, or be blocked by a disk that hangs.
  const std::uint64_t number = ++last_work_;
  const auto timer =
      env_.loop.start_timer(std::max<Duration>(job->deadline - env_.loop.now(), 0us), [this, job, number] {
        large_waiting_.erase(number);
        finish(job, fail(Code::deadline, "waited", "this node did not get to read the body before the deadline"));
      });
  then = [this, job, timer, then = std::move(then)]() mutable {
    if (job->finished) return;
    env_.loop.cancel_timer(timer);
    then();
  };
  if (job->write.request().body.size() <= kSmallBodyBytes)
    return offload(env_, Pool::request, std::move(work), std::move(then));
  Task start = [this, work = std::move(work), then = std::move(then)]() mutable {
    offload(env_, large_pool(), std::move(work), [this, then = std::move(then)]() mutable {
      --large_running_;
      start_large();
      then();
    });
  };
  large_waiting_.emplace(number, LargeWork{job->write.request().body.size(), std::move(start)});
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
    const Instant now = env_.loop.now();
    if (!pace_.may_start(now)) return pause_.start(kPacePoll, [this] { start_large(); });
    ++large_running_;
    LargeWork next = std::move(large_waiting_.extract(large_waiting_.begin()).mapped());
    pace_.start(next.body_bytes, now);
    next.start();
  }
}

}  // namespace th
