// Erases stored results, and takes what was deleted off every disk.

#include "api/backup_protocol.h"
#include "api/endpoints.h"
#include "api/found_table.h"
#include "archive/archiver.h"
#include "base/contains.h"
#include "cluster/membership/changer.h"
#include "cluster/routing/ask_all.h"
#include "cluster/routing/proposer.h"
#include "ingest/read/table_reader.h"
#include "partition/partition.h"
#include "rows/column/history.h"
#include "shard/sums/keeper_protocol.h"

namespace th {
namespace {

constexpr Duration kAskTimeout = 5s;
constexpr Duration kPurgeTimeout =
    6h;  // A node may have to rewrite all its blocks. One that falls silent fails sooner.
constexpr Duration kWatchInterval = 1s;
constexpr Duration kDropPoll = 50ms;
constexpr unsigned kMostPasses = 3;  // The second finds done the copies that the first has caused.

// While it stays the same, a node has taken in no files from another.
struct CopyStamp {
  std::uint64_t run = 0;  // Random, and new for each process.
  std::uint64_t restores = 0;
  bool operator==(const CopyStamp&) const = default;
};

struct PurgeFiles {
  static constexpr MessageKind kKind{811, Lane::calls};
  using Reply = CopyStamp;        // From before it began.
  std::vector<LogIndex> through;  // By GroupId.
};

struct AskCopyStamp {
  static constexpr MessageKind kKind{819, Lane::calls};
  using Reply = CopyStamp;
};

struct HeldTables {
  std::vector<TableId> unlisted;            // By the catalog of the node that answers.
  std::vector<TableId> successors;          // Swapped in, which that catalog has yet to learn. See RecallSwap.
  Since<4, std::vector<FoundTable>> found;  // The unlisted.
};

// To a partition's leader, from level 3 on.
struct AskHeldTables {
  static constexpr MessageKind kKind{818, Lane::calls};
  using Reply = HeldTables;
  GroupId group;
};

HeldTables held_tables(const Catalog& catalog, const PartitionVersion& stored) {
  HeldTables held;
  std::vector<FoundTable> found;
  for (const auto& [id, version] : stored.table_versions()) {
    if (catalog.find_table(id).second != nullptr) continue;
    held.unlisted.push_back(id);
    found.push_back(found_in(stored, id, version));
  }
  held.found.set(catalog.level, std::move(found));
  for (const auto& [name, table] : catalog.tables) {
    if (const TableId next = stored.successor_of(table.id, table.first_generation())) held.successors.push_back(next);
  }
  return held;
}

std::unexpected<Error> leaderless(GroupId group) {
  return fail(Code::unavailable, "no_leader", "no leader answered for group {}", group);
}

// A node on a new disk would take its replicas from peers that have not been purged yet.
Result<> check_has_replicas(const ApiParts& parts) {
  const Catalog& catalog = *parts.cluster.catalog();
  const std::vector<GroupId> held = parts.replicas.groups();
  const std::set<GroupId> sorted(held.begin(), held.end());
  for (GroupId group; group.value < catalog.placement.size(); group = group.next()) {
    if (contains(catalog.placement[group.value], parts.env.self) && !sorted.contains(group))
      return fail(Code::unavailable, "no_copy", "it has yet to get its copy of group {}", group);
  }
  return {};
}

// One purge. It learns from each group's leader how far the log is committed, which covers every acknowledged delete,
// and has every node purge its files through there. It succeeds if, once all are done, none has taken a copy meanwhile.
// A full node catches up only by copies, so another pass keeps to the same entries: it would lack later ones again.
class Purge : public std::enable_shared_from_this<Purge> {
 public:
  Purge(ApiParts& parts, std::string table, Done<Unheard> done)
      : parts_(parts), table_(std::move(table)), done_(std::move(done)) {}

  void start(const ClusterReport& report) {
    catalog_ = parts_.cluster.catalog();
    if (const Result<> possible = check(report); !possible) return done_(std::unexpected(possible.error()));
    for (const GroupReport& group : report.groups) leaders_.push_back(group.hint.leader);
    if (catalog_->is_standby()) return fence();  // Its primary has seen to the tables.
    catalog_->level < kStagingLevel ? void_stage() : find_forgotten_tables();
  }

 private:
  // A stage that the catalog has forgotten may have the erased rows. A forgotten table is listed again.
  void find_forgotten_tables() {
    unanswered_ = catalog_->partitions;
    for (PartitionId id; id.value < catalog_->partitions; id = id.next()) {
      const GroupId group = group_of(id);
      parts_.bus.ask(leaders_[group.value], AskHeldTables{group}, kAskTimeout,
                     [self = shared_from_this(), group](const Result<HeldTables>& held) { self->take(group, held); });
    }
  }

  void take(GroupId group, const Result<HeldTables>& held) {
    if (held) {
      unlisted_.insert(held->unlisted.begin(), held->unlisted.end());
      for (const FoundTable& found : *held->found) {
        if (found.version >= found_[found.id].version) found_[found.id] = found;
      }
      successors_.insert(held->successors.begin(), held->successors.end());
    } else {
      failed_group_ = group;
    }
    if (--unanswered_ > 0) return;
    if (failed_group_) return done_(leaderless(*failed_group_));
    await_swaps();
  }

  // A swap that is yet to be recalled must drop the old rows everywhere, and its new ones must not be taken for a
  // stage.
  void await_swaps(unsigned polls_left = kAskTimeout / kDropPoll) {
    const Catalog& now = *parts_.cluster.catalog();
    const auto is_known = [&](TableId id) {
      const auto [name, table] = now.find_table(id);
      return table != nullptr ? now.find_table(*name) == table : contains(now.drawn_tables, id);
    };
    if (std::ranges::all_of(successors_, is_known)) return disown_forgotten_tables();
    if (polls_left == 0)
      return done_(fail(Code::unavailable, "table_pending", "the catalog has yet to hear of a swap"));
    parts_.env.loop.start_timer(kDropPoll,
                                [self = shared_from_this(), polls_left] { self->await_swaps(polls_left - 1); });
  }

  // Every node answers, so none has a later catalog that lists them.
  void disown_forgotten_tables() {
    if (!successors_.empty()) catalog_ = parts_.cluster.catalog();
    DisownForgotten disown;
    std::ranges::set_difference(unlisted_, successors_, std::back_inserter(disown.tables));
    if (disown.tables.empty()) return void_stage();
    std::vector<FoundTable> found;
    for (const auto& [id, table] : found_) found.push_back(table);
    disown.found.set(parts_.env.level, std::move(found));
    change(std::move(disown), [](Purge& purge) { purge.void_stage(); });
  }

  void change(CatalogChange change, void (*then)(Purge&)) {
    parts_.cluster.change(std::move(change), [self = shared_from_this(), then](Result<Unheard> changed) {
      if (!changed) return self->done_(std::move(changed));
      self->catalog_ = self->parts_.cluster.catalog();
      then(*self);
    });
  }

  // A stage is filled from a source, which may still have the erased rows.
  void void_stage() {
    const StagedTable* stage = catalog_->stage_of(table_);
    if (stage == nullptr) return await_drops();
    change(AbandonStage{table_, stage->table.id}, [](Purge& purge) { purge.await_drops(); });
  }

  // Those of a voided stage, a swapped-out generation or a column must be in the logs before the fences.
  void await_drops(unsigned polls_left = kAskTimeout / kDropPoll) {
    const auto is_pending = [&now = parts_.cluster.catalog()->table_jobs](const auto& job) {
      const auto still = now.find(job.first);
      return (job.second.drop || *job.second.salvages || last_change(job.second.table.schema) != 0) &&
             still != now.end() && still->second.table.id == job.second.table.id;
    };
    if (std::ranges::none_of(catalog_->table_jobs, is_pending)) return fence();
    if (polls_left == 0)
      return done_(fail(Code::unavailable, "table_pending", "a drop has yet to reach every partition"));
    parts_.env.loop.start_timer(kDropPoll,
                                [self = shared_from_this(), polls_left] { self->await_drops(polls_left - 1); });
  }

  void fence() {
    through_.resize(leaders_.size());
    unanswered_ = leaders_.size();
    for (GroupId group; group.value < leaders_.size(); group = group.next()) {
      parts_.bus.ask(leaders_[group.value], FenceGroup{group}, kAskTimeout,
                     [self = shared_from_this(), group](const Result<Fenced>& fenced) { self->take(group, fenced); });
    }
  }

  // A group that moves could bring deleted rows to a node that is already done.
  static std::unexpected<Error> moving() {
    return fail(Code::unavailable, "moving", "replicas are moving, and a purge needs them to stay where they are");
  }

  Result<> check(const ClusterReport& report) const {
    for (const NodeReport& node : report.nodes) {
      TH_TRY(archive::check_purgeable(node.archive));
      if (node.reachable || catalog_->find(node.id)->state == NodeState::removed) continue;
      return fail(Code::unavailable, "not_everywhere",
                  "node {} does not answer; start it, or drain it and destroy its disk", node.id);
    }
    for (GroupId group; group.value < report.groups.size(); group = group.next()) {
      if (!report.groups[group.value].hint.leader) return leaderless(group);
    }
    return catalog_->moving.empty() ? Result<>() : moving();
  }

  void take(GroupId group, const Result<Fenced>& fenced) {
    if (fenced && fenced->passed) {
      through_[group.value] = fenced->index;
    } else {
      failed_group_ = group;
    }
    if (--unanswered_ > 0) return;
    if (failed_group_) return done_(leaderless(*failed_group_));
    // A removed node may be gone for good, so it gets little time. It has nothing but its log to cut.
    std::vector<NodeId> removed = cluster::ids_of(catalog_->nodes);
    std::erase_if(removed, [&](NodeId node) { return catalog_->find(node)->state != NodeState::removed; });
    cluster::ask_all(parts_.bus, removed, PurgeFiles{through_}, 2 * kAskTimeout,
                     [self = shared_from_this()](const auto& replies) { self->purge_members(replies); });
  }

  void purge_members(const cluster::Replies<PurgeFiles>& of_removed) {
    for (const auto& [node, reply] : of_removed) {
      if (!reply) unheard_.push_back(node);
    }
    begin_pass();
  }

  void begin_pass() {
    ++passes_;
    purged_.clear();
    cluster::ask_all(parts_.bus, catalog_->current_nodes(), PurgeFiles{through_}, kPurgeTimeout,
                     [self = shared_from_this()](auto replies) {
                       self->purged_ = std::move(replies);
                       self->ask_stamps();
                     });
    watch();
  }

  // A frozen process keeps its connections, so only a question with a short timeout notices it.
  void watch() {
    parts_.env.loop.start_timer(kWatchInterval, [self = shared_from_this()] {
      if (self->purged_.empty()) self->ask_stamps();
    });
  }

  void ask_stamps() {
    if (!done_) return;
    cluster::ask_all(parts_.bus, catalog_->current_nodes(), AskCopyStamp{}, 2 * kAskTimeout,
                     [self = shared_from_this(), last = !purged_.empty()](const auto& stamps) {
                       if (!self->done_) return;
                       if (last && self->needs_another_pass(stamps)) return self->begin_pass();
                       if (last) return std::exchange(self->done_, nullptr)(self->conclude(stamps));
                       const Result<> heard = all_answered(stamps);
                       heard ? self->watch() : std::exchange(self->done_, nullptr)(std::unexpected(heard.error()));
                     });
  }

  static Result<> all_answered(const std::map<NodeId, Result<CopyStamp>>& replies) {
    for (const auto& [node, reply] : replies) {
      if (reply) continue;
      const bool held = reply.error().reason == "held_by_backup";
      return fail(Code::unavailable, held ? "held_by_backup" : "not_everywhere", "node {}: {}", node,
                  reply.error().detail);
    }
    return {};
  }

  bool needs_another_pass(const cluster::Replies<AskCopyStamp>& stamps) const {
    const auto has_copied = [this](const auto& now) { return *now.second != *purged_.at(now.first); };
    return passes_ < kMostPasses && all_answered(purged_) && all_answered(stamps) &&
           std::ranges::any_of(stamps, has_copied);
  }

  Result<Unheard> conclude(const cluster::Replies<AskCopyStamp>& stamps) const {
    TH_TRY(all_answered(purged_));
    TH_TRY(all_answered(stamps));
    for (const auto& [node, stamp] : stamps) {
      if (*stamp != *purged_.at(node))
        return fail(Code::unavailable, "not_everywhere", "node {} has restarted or copied a replica meanwhile", node);
    }
    const Catalog& now = *parts_.cluster.catalog();
    const bool stayed =
        now.moving.empty() && std::ranges::equal(now.placement, catalog_->placement, std::ranges::is_permutation);
    return stayed ? Result<Unheard>(unheard_) : moving();
  }

  ApiParts& parts_;
  const std::string table_;
  Done<Unheard> done_;
  std::shared_ptr<const Catalog> catalog_;
  std::vector<NodeId> leaders_;  // By GroupId, like the next.
  std::vector<LogIndex> through_;
  std::set<TableId> unlisted_;
  std::map<TableId, FoundTable> found_;
  std::set<TableId> successors_;
  std::size_t unanswered_ = 0;
  unsigned passes_ = 0;
  std::optional<GroupId> failed_group_;
  Unheard unheard_;
  cluster::Replies<PurgeFiles> purged_;  // Empty until all have answered.
};

// Every archive that is stopped now learns of the purge from the catalog, if it is ever started again. The note comes
// last, so that a purge that fails costs no archive its past.
void reach_archive(ApiParts& parts, Done<> done) {
  const NotePurge note{parts.bus.epochs().now()};
  const std::string place = parts.cluster.catalog()->archive;
  parts.archiver.start_over([&parts, note, place, done = std::move(done)](const Result<>& dropped) mutable {
    if (!dropped) return done(dropped);
    // Another may have been started just before the note.
    auto reach_next = [&parts, place, done = std::move(done)](const Result<>& noted) mutable {
      noted&& parts.cluster.catalog()->archive != place ? parts.archiver.start_over(std::move(done)) : done(noted);
    };
    cluster::submit_command(parts.cluster.proposer(), note, parts.env.loop.now() + kAskTimeout,
                            [&parts, then = std::move(reach_next)](const Result<>& noted) mutable {
                              noted ? parts.cluster.refresh(kAskTimeout, std::move(then)) : then(noted);
                            });
  });
}

}  // namespace

void serve_purges(ApiParts& parts) {
  const auto stamp = [&parts, run = parts.env.loop.random()] { return CopyStamp{run, parts.replicas.restores()}; };
  parts.bus.serve<AskCopyStamp>(
      [stamp](NodeId /*from*/, AskCopyStamp /*request*/, Done<CopyStamp> done) { done(stamp()); });
  parts.bus.serve<AskHeldTables>([&parts](NodeId /*from*/, AskHeldTables ask, Done<HeldTables> done) {
    auto answer = [&parts, ask, done = std::move(done)](const std::vector<Fenced>& fences) mutable {
      const auto machine = kind_of(ask.group) == GroupKind::partition ? parts.replicas.machine(ask.group) : nullptr;
      if (!fences[0].passed || !machine) return done(leaderless(ask.group));
      done(held_tables(*parts.cluster.catalog(), *std::static_pointer_cast<Partition>(machine)->version()));
    };
    parts.replicas.fence({ask.group}, kAskTimeout, std::move(answer));
  });
  parts.bus.serve<PurgeFiles>([&parts, stamp](NodeId /*from*/, PurgeFiles request, Done<CopyStamp> done) {
    if (Result<> whole = check_has_replicas(parts); !whole) return done(std::unexpected(std::move(whole).error()));
    // Sums go last, since a replica that had yet to apply a delete could write them again.
    parts.replicas.purge(
        std::move(request.through), [&parts, before = stamp(), done = std::move(done)](Result<> purged) mutable {
          parts.table_reader->unpin_all();
          if (!purged) return done(std::unexpected(std::move(purged).error()));
          parts.bus.ask(parts.env.self, sums::PurgeSums{}, kPurgeTimeout,
                        [before, done = std::move(done)](Result<bool> forgotten) mutable {
                          forgotten ? done(before) : done(std::unexpected(std::move(forgotten).error()));
                        });
        });
  });
}

// The archive's new base is copied from files that have been purged. A standby has none, and notes its primary's purge.
void purge_all(ApiParts& parts, std::string table, Done<Unheard> done) {
  auto purge_archive = [&parts, done = std::move(done)](Result<Unheard> purged) mutable {
    if (!purged || parts.cluster.catalog()->is_standby()) return done(std::move(purged));
    reach_archive(parts, [purged = std::move(purged), done = std::move(done)](const Result<>& dropped) mutable {
      done(dropped ? std::move(purged) : std::unexpected(dropped.error()));
    });
  };
  const auto purge = std::make_shared<Purge>(parts, std::move(table), std::move(purge_archive));
  parts.cluster.report([purge](const ClusterReport& report) { purge->start(report); });
}

// The tables share each node's log, so all are purged together. The name may so be that of a dropped table.
Result<> purge_table(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_name(exchange.parameters[0]));
  const std::string& archive = parts.cluster.catalog()->archive;
  if (!archive.empty() && exchange.request.header("tallyhost-keep-archive")) {
    return fail(
        Code::conflict, "ends_archive",
        "a purge drops all that the archive in {} holds so far, of every table, so no earlier time can be restored",
        archive);
  }
  purge_all(parts, exchange.parameters[0], exchange.answer<Unheard>(render_unheard));
  return {};
}

// Another principal's call looks like no call at all.
Result<> erase_call(ApiParts& parts, Exchange& exchange) {
  const std::optional<CallId> id = parse_call_id(exchange.parameters[0]);
  if (!id) return unknown_call();
  const PrincipalInfo& principal = *exchange.caller.principal;
  const EraseResult erasure{*id, principal.rights.admin ? std::nullopt : std::optional(principal.id)};
  parts.cluster.proposer().submit({{id->group, encode(ResultCommand(erasure)), /*from_reserve=*/true}}, kAskTimeout,
                                  [done = exchange.acknowledge()](const std::vector<Result<Bytes>>& outcomes) mutable {
                                    const Result<> erased = [&]() -> Result<> {
                                      return TH_TRY(decode<Result<>>(TH_TRY(outcomes[0])));
                                    }();
                                    done(!erased && erased.error().code == Code::not_found ? unknown_call() : erased);
                                  });
  return {};
}

}  // namespace th
