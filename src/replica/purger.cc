#include "replica/purger.h"

#include "base/limits.h"
#include "base/log.h"
#include "replica/cleared_ranges.h"
#include "replica/set_aside.h"

namespace th::replica {
namespace {

constexpr Duration kPoll = 10ms;
constexpr Duration kPatienceForReader = 5s;
constexpr Duration kBetweenCopies = 5s;
constexpr Duration kPatience = 30s;  // For one wait. A retry finds done whatever was done meanwhile.

// Each cut checkpoints every group that was written to, which must not become a node's main work.
Duration between_cuts(const Limits& limits) { return std::max<Duration>(limits.scrub_interval, 10s); }

std::unexpected<Error> interrupted(GroupId group) {
  return fail(Code::unavailable, "no_copy", "group {} is being copied or repaired here", group);
}

// Of what was written up to that entry.
bool holds_nothing(const Replica& replica, LogIndex through) {
  const bool has_given_up = replica.health == Health::damaged && replica.base.given_up;
  return replica.health == Health::leaving || (has_given_up && replica.base.position.index >= through);
}

bool has_caught_up(const Replica& replica, LogIndex through) {
  return holds_nothing(replica, through) || (replica.health == Health::ready && replica.applied >= through);
}

Result<> remove_leftovers(Env& env) {
  TH_TRY(forget_cleared_ranges(env.key_values));
  // A purge begins only when every group has a majority.
  return remove_set_aside(env.disk, TH_TRY(list_set_aside(env.disk)));
}

}  // namespace

struct Purger::Shedding {
  std::shared_ptr<Replica> replica;
  std::uint64_t restores = 0;
  Fn<Result<bool>()> job;
  Done<> done;
  bool begun = false;
};

struct Purger::Purge {
  std::vector<LogIndex> through;
  Done<> done;
  std::vector<std::shared_ptr<Replica>> unshed;
  std::deque<std::pair<std::shared_ptr<Replica>, std::uint64_t>> shed;  // With its `restores` at the time.

  LogIndex through_in(GroupId group) const { return group.value < through.size() ? through[group.value] : LogIndex(); }
};

// Nodes start together, and should not all make their checkpoints at once.
Purger::Purger(Env& env, Groups& groups, Store& store, Machines& machines, Checkpoints& checkpoints,
               SnapshotFetcher& fetcher)
    : env_(env),
      groups_(groups),
      store_(store),
      machines_(machines),
      checkpoints_(checkpoints),
      fetcher_(fetcher),
      close_at_(env.loop.now() + between_cuts(env.limits) - between_cuts(env.limits) * (env.self.value % 16) / 32) {}

void Purger::await(std::string what, Fn<bool()> condition, Done<> done, Instant give_up) {
  const Duration delay = give_up == Instant::max() ? 0us : kPoll;
  give_up = std::min(give_up, env_.loop.now() + kPatience);
  env_.loop.start_timer(delay, [this, what = std::move(what), condition = std::move(condition), done = std::move(done),
                                give_up]() mutable {
    if (condition()) return done({});
    if (env_.loop.now() >= give_up) return done(fail(Code::unavailable, "purge_waits", "it still waits for {}", what));
    await(std::move(what), std::move(condition), std::move(done), give_up);
  });
}

void Purger::shed(std::shared_ptr<Replica> replica, LogIndex through, Done<> done) {
  // A replica that gets further is overdue no more, though it may still lack some of those entries.
  auto caught_up = [this, replica, through, ask_at = env_.loop.now()]() mutable {
    if (has_caught_up(*replica, through)) return true;
    if (env_.loop.now() < ask_at) return false;
    ask_at = env_.loop.now() + kBetweenCopies;
    fetcher_.make_overdue(replica->id);
    return false;
  };
  await(fmt::format("group {} to catch up", replica->id), caught_up,
        [this, replica, through, done = std::move(done)](Result<> waited) mutable {
          if (!waited && !fetcher_.has_room_for(replica->id))
            waited.error().detail += ", for which its disk is too full; free some room there";
          if (!waited || holds_nothing(*replica, through)) return done(std::move(waited));
          step(std::make_shared<Shedding>(replica, replica->restores, replica->machine->shed(), std::move(done)));
        });
}

// Checkpoints get their turn between the steps, and take what was rewritten out of memory.
void Purger::step(const std::shared_ptr<Shedding>& shedding) {
  Replica& replica = *shedding->replica;
  const auto idle = [this, &replica, first = !std::exchange(shedding->begun, true),
                     seen = checkpoints_.finished(replica)] {
    return !replica.busy && (first || !checkpoints_.is_due(replica) || checkpoints_.finished(replica) > seen);
  };
  await(fmt::format("a checkpoint of group {}", replica.id), idle, [this, shedding, &replica](Result<> waited) {
    if (!waited || replica.health == Health::leaving) return shedding->done(std::move(waited));
    if (replica.health != Health::ready || replica.restores != shedding->restores)
      return shedding->done(interrupted(replica.id));
    replica.busy = true;
    offload(
        env_, Pool::storage, [&job = shedding->job] { return job(); },
        [this, shedding, &replica](const Result<bool>& finished) {
          replica.busy = false;
          groups_.touch(replica);
          if (!finished) return shedding->done(fail(Code::unavailable, "purge_failed", "{}", finished.error().detail));
          *finished ? await_backups(shedding) : step(shedding);
        });
  });
}

// What a backup holds from now on has been shed.
void Purger::await_backups(const std::shared_ptr<Shedding>& shedding) {
  const auto released = [replica = shedding->replica] {
    return replica->health == Health::leaving || !replica->machine->is_held();
  };
  await(fmt::format("a backup to finish with group {}", shedding->replica->id), released, [shedding](Result<> waited) {
    if (!waited) waited.error().reason = "held_by_backup";
    shedding->done(std::move(waited));
  });
}

void Purger::purge(std::vector<LogIndex> through, Done<> done) {
  const auto purge = std::make_shared<Purge>(std::move(through), std::move(done));
  for (const auto& [id, replica] : groups_.all()) {
    purge->unshed.push_back(replica);
    // Copies of results take turns, so one would wait through the futile attempts of all the others.
    if (kind_of(id) == GroupKind::results && !has_caught_up(*replica, purge->through_in(id))) fetcher_.make_overdue(id);
  }
  shed_next(purge);
}

void Purger::shed_next(const std::shared_ptr<Purge>& purge) {
  if (purge->unshed.empty()) return await_checkpoints(purge);
  const std::shared_ptr<Replica> replica = purge->unshed.back();
  purge->unshed.pop_back();
  shed(replica, purge->through_in(replica->id), [this, purge, replica](Result<> outcome) {
    if (!outcome) return purge->done(std::move(outcome));
    checkpoints_.request(*replica);
    purge->shed.emplace_back(replica, replica->restores);
    shed_next(purge);
  });
}

void Purger::await_checkpoints(const std::shared_ptr<Purge>& purge) {
  if (purge->shed.empty()) return await_copies(purge);
  Replica& replica = *purge->shed.front().first;
  // Under steady writes the next checkpoint is always due. The second to finish from now on began after now.
  auto saved = [this, &replica, seen = checkpoints_.finished(replica)]() mutable {
    if (checkpoints_.is_lending(replica)) {
      seen = checkpoints_.finished(replica);
      return false;
    }
    return (!replica.busy && !checkpoints_.is_due(replica)) || checkpoints_.finished(replica) >= seen + 2;
  };
  await(fmt::format("a checkpoint or a copy of group {}", replica.id), saved, [this, purge, &replica](Result<> waited) {
    if (!waited) return purge->done(std::move(waited));
    const bool undisturbed =
        (replica.health == Health::ready || replica.base.given_up) && replica.restores == purge->shed.front().second;
    if (!undisturbed && replica.health != Health::leaving) return purge->done(interrupted(replica.id));
    purge->shed.pop_front();
    await_checkpoints(purge);
  });
}

// A replica may catch up from the log while a copy that it no longer needs is still arriving.
void Purger::await_copies(const std::shared_ptr<Purge>& purge) {
  const auto ended = [this] { return !fetcher_.is_receiving(); };
  await("the copy of a replica to end", ended,
        [this, purge](Result<> waited) { waited ? await_reader(purge) : purge->done(std::move(waited)); });
}

// The archive would otherwise be left with a gap. One that is far behind holds up no erasure.
void Purger::await_reader(const std::shared_ptr<Purge>& purge) {
  const std::uint64_t segment = store_.close_segment();
  std::map<std::shared_ptr<Replica>, LogIndex> ends;
  for (const auto& [id, replica] : groups_.all()) ends.emplace(replica, replica->raft.log().last_index());
  auto has_read = [this, ends = std::move(ends), give_up = env_.loop.now() + kPatienceForReader] {
    return std::ranges::all_of(ends, [&](const auto& end) {
      const ReadMark& mark = end.first->archive_mark;
      return env_.loop.now() >= std::min(give_up, mark.until) || mark.after >= end.second;
    });
  };
  await("the archive", std::move(has_read),
        [this, purge, segment](const Result<>& /*waited*/) { cut_log(purge, segment); });
}

void Purger::cut_log(const std::shared_ptr<Purge>& purge, std::uint64_t segment) {
  machines_.discard_stray_results();
  store_.condemn(segment);
  const auto dropped = [this, segment] { return store_.oldest_segment() > segment && !machines_.discarding(); };
  await("its log to be cut", dropped, [this, purge](Result<> waited) {
    if (!waited) return purge->done(std::move(waited));
    // The files go with the batch that records the drop.
    store_.after_sync([this, purge] {
      // The result store may have been set aside since the checkpoints, and the groups still read from it.
      for (const auto& [id, replica] : groups_.all()) {
        if (kind_of(id) == GroupKind::results && replica->recovering && replica->health == Health::restoring)
          return purge->done(interrupted(id));
      }
      offload(env_, Pool::storage, [&env = env_] { return remove_leftovers(env); }, std::move(purge->done));
    });
  });
}

// A segment is given up one interval after it was closed, so that a follower that was away for less needs no snapshot.
// The checkpoints keep entries from being copied forward for ever. A node whose last replica has left needs no log.
void Purger::tick() {
  const bool has_replicas = !groups_.all().empty();
  if (std::exchange(had_replicas_, has_replicas) && !has_replicas) store_.condemn(store_.close_segment());
  if (env_.loop.now() < close_at_) return;
  close_at_ = env_.loop.now() + between_cuts(env_.limits);
  store_.condemn(std::exchange(closed_segment_, store_.close_segment()));
  env_.executor.post(Pool::storage, [&store = env_.key_values] {
    if (const Result<> forgotten = forget_cleared_ranges(store); !forgotten)
      log::warn("results that have left stay on the disk for now: {}", forgotten.error().detail);
  });
  for (const auto& [id, replica] : groups_.all()) {
    if (replica->health == Health::ready && replica->applied > replica->base.position.index)
      checkpoints_.request(*replica);
  }
}

}  // namespace th::replica
