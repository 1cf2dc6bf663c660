#include "cluster/membership/changer.h"

#include <fmt/ranges.h>

#include "base/contains.h"
#include "base/limits.h"
#include "base/planted.h"
#include "catalog/staging.h"
#include "cluster/membership/rescue_memory.h"
#include "cluster/routing/drift.h"
#include "partition/commands.h"
#include "results/commands.h"

namespace th::cluster {
namespace {

constexpr Duration kPollGap = 20ms;
constexpr Duration kLossGap = 200ms;
constexpr Duration kLeastTimeToEnd = 1s;

const std::string* table_of(const CatalogChange& change) {
  if (const auto* define = std::get_if<DefineTable>(&change)) return &define->name;
  if (const auto* remove = std::get_if<RemoveTable>(&change)) return &remove->name;
  if (const auto* rename = std::get_if<RenameColumn>(&change)) return &rename->name;
  if (const auto* drop = std::get_if<DropColumn>(&change)) return &drop->name;
  return nullptr;
}

// Those changes, and the others that cannot end until every partition has had their job.
const std::string* table_with_job(const CatalogChange& change) {
  if (const auto* begin = std::get_if<BeginStage>(&change)) return &begin->name;
  if (const auto* swap = std::get_if<SwapStage>(&change)) return &swap->name;
  if (const auto* set = std::get_if<SetMirror>(&change); set != nullptr && !set->ends) return &set->name;
  return table_of(change);
}

bool awaits_job(const Catalog& catalog, const CatalogChange& change) {
  const std::string* table = table_with_job(change);
  if (table == nullptr) return false;
  std::string job = *table;
  if (const StagedTable* stage = catalog.stage_of(*table);
      stage != nullptr && std::holds_alternative<BeginStage>(change))
    job = job_of(stage->table.id);
  if (std::holds_alternative<SwapStage>(change)) job = job_of_swap(*table);
  if (const auto* set = std::get_if<SetMirror>(&change)) job = job_of(set->table);
  return catalog.table_jobs.contains(job);
}

// Whether the change would start a job for a table that exists.
bool changes_a_table(const Catalog& catalog, const CatalogChange& change) {
  const std::string* table = table_with_job(change);
  if (table == nullptr || !catalog.tables.contains(*table)) return false;
  Catalog trial = catalog;
  return apply_change(trial, change) && trial.table_jobs.size() > catalog.table_jobs.size();
}

// The catalog's refusal would be final, and be remembered under the request's key.
bool awaits_absent_nodes(const Catalog& catalog, const CatalogChange& change) {
  const auto* drain = std::get_if<DrainNode>(&change);
  return drain != nullptr && !check_nodes_left(catalog, *drain, {NodeState::active}) &&
         check_nodes_left(catalog, *drain, {NodeState::active, NodeState::absent});
}

bool affects_calls(const CatalogChange& change) {
  return table_of(change) != nullptr || std::holds_alternative<ActivateService>(change) ||
         std::holds_alternative<RemoveService>(change);
}

bool affects_rights(const CatalogChange& change) {
  return std::holds_alternative<PutPrincipal>(change) || std::holds_alternative<RemovePrincipal>(change) ||
         std::holds_alternative<RevokeToken>(change);
}

// A version that holds all that the change, or an earlier try of it, took away. Zero if it took nothing.
std::uint64_t narrowed_at(const Catalog& catalog, const CatalogChange& change, const std::optional<ChangeKey>& key) {
  std::uint64_t latest = catalog.narrowed_at;
  if (const auto* put = std::get_if<PutPrincipal>(&change); put != nullptr && catalog.principals.contains(put->name))
    latest = catalog.principals.at(put->name).narrowed_at;
  const KeyedChange* first = key ? catalog.find(*key) : nullptr;
  return first != nullptr ? std::min(first->version, latest) : latest;
}

Incarnation running_on(NodeId node, const Sweeper::Beats& beats) {
  const auto beat = std::ranges::find(beats, node, [](const Beat& one) { return one.member.node; });
  return beat != beats.end() ? beat->member.incarnation : Incarnation();
}

void note_forgotten(DeclareLost& declared, const Sweeper::Beats& beats) {
  for (const Beat& beat : beats) {
    for (const Member disk : beat.forgotten) {
      if (disk.node == declared.node && !contains(declared.forgotten, disk.incarnation))
        declared.forgotten.push_back(disk.incarnation);
    }
  }
}

std::size_t count_failures(const std::vector<Result<Bytes>>& outcomes) {
  return std::ranges::count_if(outcomes, [](const Result<Bytes>& one) { return !one; });
}

}  // namespace

void submit_command(Proposer& proposer, const CatalogCommand& command, Instant deadline, Done<> done,
                    std::shared_ptr<const std::atomic<bool>> given_up) {
  proposer.submit(
      {{kCatalogGroup, encode(command)}}, deadline,
      [done = std::move(done)](const std::vector<Result<Bytes>>& outcomes) mutable {
        done([&]() -> Result<> { return TH_TRY(decode<Result<>>(TH_TRY(outcomes[0]))); }());
      },
      std::move(given_up));
}

Changer::Changer(Context context, Proposer& proposer, Refresher& refresher, Sweeper& sweeper, const Lease& lease)
    : context_(context), proposer_(proposer), refresher_(refresher), sweeper_(sweeper), lease_(lease) {}

void Changer::change(CatalogChange change, ChangeOrigin origin, Done<Unheard> done) {
  const Instant deadline =
      origin.arrived.value_or(context_.env.loop.now()) + context_.env.limits.catalog_change_deadline;
  const bool repeated = origin.key && context_.catalog->find(*origin.key) != nullptr;
  auto job = std::make_unique<Job>(std::move(change), std::move(origin), deadline, std::move(done));
  if (!repeated) {
    auto claim = room_.claim(*context_.catalog, job->change, context_.env.limits.message_bytes);
    if (!claim) return job->done(std::unexpected(claim.error()));
    job->claim = *std::move(claim);
  }
  if (std::holds_alternative<AcceptTime>(job->change) && !repeated) return check_clocks(std::move(job));
  // An announcement that cannot reach every partition would close the table for nothing. An alteration would leave the
  // other partitions ahead of the nodes, which refuses some writes, and could not be taken back.
  if (!repeated && changes_a_table(*context_.catalog, job->change)) return ask_definitions(std::move(job));
  if (!repeated && awaits_absent_nodes(*context_.catalog, job->change)) {
    return job->done(fail(Code::unavailable, "nodes_absent",
                          "that would leave too few data nodes while some are absent; start those, or add a node"));
  }
  auto* declared = std::get_if<DeclareLost>(&job->change);
  if (declared == nullptr || repeated || context_.catalog->find(declared->node) == nullptr)
    return commit(std::move(job));
  const NodeId node = declared->node;
  declared->on_record = context_.catalog->find(node)->incarnation;
  std::vector<NodeId> named = job->origin.lost_with;
  std::erase_if(named, [&](NodeId id) { return id == node || context_.catalog->find(id) == nullptr; });
  named.push_back(node);
  declared->command = named;
  sweeper_.seek(named, [this, node, job = std::move(job)](const Sweeper::Beats& beats) mutable {
    std::get<DeclareLost>(job->change).running = running_on(node, beats);
    spread_loss(std::move(job), beats);
  });
}

// A time that lies ahead would let the clocks jump there later, and take the rows with them.
void Changer::check_clocks(JobPtr job) {
  sweeper_.sweep(
      {}, context_.catalog->current_nodes(), [this, job = std::move(job)](const Sweeper::Beats& beats) mutable {
        std::int64_t latest_us = context_.env.loop.wall_us();
        for (const Beat& beat : beats) latest_us = std::max(latest_us, beat.wall_us);
        const Duration ahead(std::get<AcceptTime>(job->change).time_us - latest_us);
        if (ahead <= kMostSkew) return commit(std::move(job));
        job->done(fail(Code::conflict, "time_ahead", "that time is {} s ahead of every node's clock", ahead / 1s));
      });
}

// The catalog's own replicas may be waiting for the lost node, so the word cannot wait to be committed.
void Changer::spread_loss(JobPtr job, const Sweeper::Beats& beats) {
  const Catalog& catalog = *context_.catalog;
  const auto& declared = std::get<DeclareLost>(job->change);
  if (time_left(*job) == 0ms || catalog.find(declared.node)->incarnation != declared.on_record)
    return commit(std::move(job));
  auto lost = lost_members(catalog, declared);
  // Under a key the catalog must remember the refusal, or a late repeat could find the node stopped.
  if (!lost) return job->origin.key ? commit(std::move(job)) : job->done(std::unexpected(lost.error()));
  for (const NodeId other : job->origin.lost_with) {
    const auto more = lost_members(catalog, {.node = other, .running = running_on(other, beats)});
    if (!more && catalog.find(other) == nullptr) {
      return job->done(fail(Code::not_found, "unknown_node",
                            "there is no node {} in this node's catalog. If this disk is from before that node joined, "
                            "start that node on an empty folder, and leave it out of the command",
                            other));
    }
    if (!more) return job->done(std::unexpected(more.error()));
    if (other != declared.node) lost->insert(lost->end(), more->begin(), more->end());
  }
  job->repeater.emplace(context_.env.loop);
  const bool is_news = !std::ranges::all_of(*lost, [&](Member disk) { return contains(catalog.lost, disk); });
  const Census census = take_census(catalog, declared.command);
  News news{.lost = *lost};
  if (is_news && job->origin.author) {
    const EndTokens ending{*job->origin.author, *catalog.token_endings};
    news.terms.set(context_.env.level, {census, job->origin.keeps_tokens ? std::nullopt : std::optional(ending)});
  }
  repeat_loss(*job, news);
  sweeper_.sweep(
      news, catalog.current_nodes(), [this, census, job = std::move(job)](const Sweeper::Beats& told) mutable {
        auto& loss = std::get<DeclareLost>(job->change);
        note_forgotten(loss, told);
        loss.ends_tokens.set(context_.env.level, !job->origin.keeps_tokens && may_forget_revocations(census, told));
        loss.is_rescue.set(context_.env.level, may_lose_writes(*context_.catalog, census, told));
        commit(std::move(job));
      });
}

void Changer::repeat_loss(Job& job, News news) {
  job.repeater->start(kLossGap, [this, &job, news = std::move(news)] {
    if (time_left(job) == 0ms || (job.origin.given_up && *job.origin.given_up)) return;
    sweeper_.sweep(news, context_.catalog->current_nodes(), [](const Sweeper::Beats& /*told*/) {});
    repeat_loss(job, news);
  });
}

// So the change is judged against every definition that a partition has, also one that the catalog has forgotten.
void Changer::ask_definitions(JobPtr job) {
  const TableInfo& table = context_.catalog->coming_table(*table_with_job(job->change));
  const AskDefinition ask{table.id, table.version};
  tell_partitions(std::move(job), encode(PartitionCommand(ask)), [this, ask](JobPtr job, const auto& outcomes) {
    RecallTable recall{ask.table, ask.known_version};
    for (const Result<Bytes>& outcome : outcomes) {
      const auto later = decode<std::optional<PutTable>>(*outcome).value_or(std::nullopt);
      if (later && later->version > recall.version) recall = {ask.table, later->version, later->schema};
    }
    if (recall.version == ask.known_version) return commit(std::move(job));
    const Instant deadline = job->deadline;
    submit_command(proposer_, recall, deadline, [this, job = std::move(job)](const Result<>& recalled) mutable {
      recalled ? commit(std::move(job)) : job->done(std::unexpected(recalled.error()));
    });
  });
}

void Changer::commit(JobPtr job) {
  const RequestChange request{.id = context_.env.loop.random() | 1U,
                              .seen_version = context_.catalog->version,
                              .change = job->change,
                              .key = job->origin.key,
                              .author = job->origin.author,
                              .guarded = true,
                              .intent = job->intent,
                              .wall_us = context_.env.loop.wall_us(),
                              .notes_old_tables = true,
                              .draws_ids = true};
  const Instant deadline = job->deadline;
  auto given_up = job->origin.given_up;
  auto go_on = [this, id = request.id, job = std::move(job)](Result<> outcome) mutable {
    job->outcome = outcome;
    if (job->repeater && (outcome || outcome.error().reason != "forming")) job->repeater->cancel();
    if (!outcome && outcome.error().reason == kAnnounced) {
      job->intent = id;
      return announce(std::move(job));
    }
    // Only the catalog's leader needs to know of it.
    if (outcome && std::holds_alternative<RenewStage>(job->change)) return job->done(Unheard());
    // "Not found" may answer the repeat of a removal that was cut short, and so is as good as an acknowledgement.
    const bool removes = affects_calls(job->change) || affects_rights(job->change);
    if (outcome || (outcome.error().code == Code::not_found && removes)) {
      return await_effect(std::move(job));
    }
    if (outcome.error().reason != "forming" || time_left(*job) == 0ms)
      return job->done(std::unexpected(outcome.error()));
    context_.env.loop.start_timer(kPollGap, [this, job = std::move(job)]() mutable { commit(std::move(job)); });
  };
  submit_command(proposer_, request, deadline, std::move(go_on), std::move(given_up));
}

// A node that has not heard may still take writes or coordinate calls, so the partitions or the result groups must
// know.
void Changer::announce(JobPtr job) {
  const Duration timeout = time_left(*job);
  refresher_.refresh(timeout, [this, job = std::move(job)](Result<> refreshed) mutable {
    if (!refreshed) return job->done(std::unexpected(refreshed.error()));
    sweeper_.spread(
        context_.catalog->current_nodes(), [this, job = std::move(job)](const Unheard& /*unheard*/) mutable {
          if (table_of(job->change) != nullptr) return raise_table_floors(std::move(job), context_.catalog->version);
          const Duration left = time_left(*job);
          raise_floors(context_.catalog->version, left, [this, job = std::move(job)](std::size_t missed) mutable {
            if (missed == 0) return commit(std::move(job));
            job->done(fail(Code::unavailable, "not_everywhere",
                           "the change was not made, as {} of {} result groups did not answer; send it again", missed,
                           kResultGroups));
          });
        });
  });
}

void Changer::raise_table_floors(JobPtr job, std::uint64_t version) {
  const Catalog& catalog = *context_.catalog;
  const auto table = catalog.tables.find(*table_of(job->change));
  // Another drop has come first. A later table of the name is closed from its start, for as long as the intent lasts.
  if (table == catalog.tables.end()) return commit(std::move(job));
  const Bytes command = encode(PartitionCommand(RaiseTableFloor{table->second.id, version}));
  tell_partitions(std::move(job), command, [this](JobPtr job, const auto& /*outcomes*/) { commit(std::move(job)); });
}

void Changer::tell_partitions(JobPtr job, const Bytes& command,
                              Fn<void(JobPtr, const std::vector<Result<Bytes>>&)> next) {
  std::vector<Proposal> proposals;
  for (PartitionId id; id.value < context_.catalog->partitions; id = id.next())
    proposals.push_back({group_of(id), command, /*from_reserve=*/true});
  const Instant deadline = job->deadline;
  proposer_.submit(std::move(proposals), deadline,
                   [job = std::move(job), next = std::move(next)](const auto& outcomes) mutable {
                     const std::size_t missed = count_failures(outcomes);
                     if (missed == 0) return next(std::move(job), outcomes);
                     job->done(fail(Code::unavailable, "not_everywhere",
                                    "the change was not made, as {} of {} partitions did not answer; send it again",
                                    missed, outcomes.size()));
                   });
}

void Changer::await_effect(JobPtr job) {
  const Duration timeout = time_left(*job);
  refresher_.refresh(timeout, [this, job = std::move(job)](Result<> refreshed) mutable {
    if (awaits_job(*context_.catalog, job->change)) {
      if (time_left(*job) == 0ms) {
        return job->done(fail(Code::unavailable, "no_leader",
                              "the change of table {} is recorded, and will end once every partition has a leader",
                              *table_with_job(job->change)));
      }
      context_.env.loop.start_timer(kPollGap, [this, job = std::move(job)]() mutable { await_effect(std::move(job)); });
      return;
    }
    if (!refreshed) return job->done(std::unexpected(refreshed.error()));
    if (affects_rights(job->change)) return outlast_leases(std::move(job));
    // A delete waits for this one. A node that still knows the stage asks again before it refuses a write.
    if (std::holds_alternative<AbandonStage>(job->change)) return end(std::move(job), {});
    // A node that the catalog's leader has given up on may still serve the others.
    sweeper_.spread(context_.catalog->current_nodes(),
                    [this, version = context_.catalog->version, job = std::move(job)](Unheard unheard) mutable {
                      if (!affects_calls(job->change)) return end(std::move(job), std::move(unheard));
                      await_floors(std::move(job), version, std::move(unheard));
                    });
  });
}

// Most nodes must have heard in any case, so that Lease::consult() finds one of them.
void Changer::outlast_leases(JobPtr job) {
  const std::uint64_t version = narrowed_at(*context_.catalog, job->change, job->origin.key);
  const std::vector<NodeId> holders = lease_.holders();
  sweeper_.spread(holders, [this, version, asked = holders.size(), job = std::move(job)](Unheard unheard) mutable {
    const Duration left = lease_.left_before(version);
    const bool most_heard = 2 * unheard.size() < asked;
    for (const NodeId id : left > 0us ? lease_.lately_replaced() : std::vector<NodeId>()) {
      if (!contains(unheard, id)) unheard.push_back(id);
    }
    if (version == 0 || unheard.empty() || (left == 0us && most_heard)) return end(std::move(job), std::move(unheard));
    job->done(fail(Code::unavailable, "not_everywhere",
                   "the change is recorded, but the nodes [{}], or machines that they have just replaced, have not "
                   "heard of it, and may use the earlier rights for "
                   "up to {} s more; send it again",
                   fmt::join(unheard, ", "), std::chrono::ceil<std::chrono::seconds>(left).count()));
  });
}

void Changer::await_floors(JobPtr job, std::uint64_t version, Unheard unheard) {
  const Duration timeout = std::max(time_left(*job), kLeastTimeToEnd);
  raise_floors(
      version, timeout, [this, job = std::move(job), unheard = std::move(unheard)](std::size_t missed) mutable {
        if (missed == 0) return end(std::move(job), std::move(unheard));
        job->done(fail(Code::unavailable, "not_everywhere",
                       "the change is recorded, but {} of {} result groups did not confirm it, so some calls may "
                       "not see it yet; send it again",
                       missed, kResultGroups));
      });
}

void Changer::end(JobPtr job, Unheard unheard) {
  if (!job->outcome) return job->done(std::unexpected(job->outcome.error()));
  if (!job->origin.key) return job->done(std::move(unheard));
  if (const Unheard* first = first_unheard(*job)) return job->done(*first);
  const NoteUnheard note{*job->origin.key, unheard};
  const Instant deadline = std::max(job->deadline, context_.env.loop.now() + kLeastTimeToEnd);
  auto answer = [this, job = std::move(job), unheard = std::move(unheard)](Result<> refreshed) {
    if (const Unheard* first = first_unheard(*job)) return job->done(*first);
    // The key has been forgotten since, so no repeat can get another list.
    if (refreshed && context_.catalog->find(*job->origin.key) == nullptr) return job->done(unheard);
    job->done(fail(Code::unavailable, "no_leader", "the change is recorded, but its answer is not; send it again"));
  };
  submit_command(proposer_, note, deadline, [this, answer = std::move(answer)](const Result<>& /*noted*/) mutable {
    refresher_.refresh(kLeastTimeToEnd, std::move(answer));
  });
}

const Unheard* Changer::first_unheard(const Job& job) const {
  const KeyedChange* change = context_.catalog->find(*job.origin.key);
  return change != nullptr && change->unheard ? &*change->unheard : nullptr;
}

void Changer::raise_floors(std::uint64_t version, Duration timeout, Fn<void(std::size_t missed)> done) {
  const Bytes command = encode(ResultCommand(RaiseFloor{planted(PlantedFault::no_floor) ? 0 : version}));
  std::vector<Proposal> proposals;
  for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal)
    proposals.push_back({result_group(ordinal), command, /*from_reserve=*/true});
  proposer_.submit(std::move(proposals), timeout,
                   [done = std::move(done)](const auto& outcomes) mutable { done(count_failures(outcomes)); });
}

}  // namespace th::cluster
