#include "catalog/commands.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/contains.h"
#include "catalog/generations.h"
#include "catalog/restore.h"
#include "catalog/staging.h"

namespace th {
namespace {

constexpr std::size_t kOutcomesKept = 256;
// Of one principal. Each node stores them with every version: 120 KiB, or 600 if all are deploys.
constexpr std::size_t kKeysKept = 4096;
// With this many in all, a principal's new key takes the place of its oldest, unless it has only a few.
constexpr std::size_t kManyKeys = 8 * kKeysKept;
constexpr std::size_t kFewKeys = 32;
constexpr std::size_t kMostIntents = 256;
constexpr std::size_t kFormerIncarnationsKept = 256;  // A disk that is forgotten can no longer be declared lost.

Result<> run(Catalog& catalog, const FoundCatalog& found) {
  if (!catalog.cluster) catalog = found.genesis;
  return {};
}

Result<PrincipalId> identify(const Catalog& catalog, const Author& author) {
  for (const auto& [name, principal] : catalog.principals) {
    if (principal.rights == author.rights && std::ranges::count(principal.tokens, author.token, &TokenInfo::hash) > 0)
      return principal.id;
  }
  return fail(Code::unavailable, "rights_changed", "the token or its rights changed while the request was under way");
}

std::optional<Intent> intent_of(const Catalog& catalog, const CatalogChange& change) {
  if (const auto* remove = std::get_if<RemoveTable>(&change); remove && catalog.tables.contains(remove->name))
    return Intent{.table = remove->name};
  if (const auto* define = std::get_if<DefineTable>(&change); define && catalog.tables.contains(define->name)) {
    const std::int64_t now_s = catalog.tables.at(define->name).schema.retention_s;
    const std::int64_t next_s = define->schema.retention_s;
    if (next_s > 0 && (now_s <= 0 || next_s < now_s)) return Intent{.table = define->name};
  }
  if (const auto* activate = std::get_if<ActivateService>(&change);
      activate && catalog.services.contains(activate->name))
    return Intent{.service = activate->name};
  if (const auto* remove = std::get_if<RemoveService>(&change); remove && catalog.services.contains(remove->name))
    return Intent{.service = remove->name};
  return std::nullopt;
}

// Succeeds if the change may go ahead now, if only to be refused.
Result<> take_first_step(Catalog& catalog, const RequestChange& request, bool announced) {
  std::optional<Intent> intent = request.guarded && !announced ? first_step(catalog, request.change) : std::nullopt;
  if (!intent) return {};
  if (catalog.intents.size() >= kMostIntents)
    return fail(Code::unavailable, "catalog_busy", "too many other changes are under way");
  catalog.intents[request.id] = *std::move(intent);
  return fail(Code::unavailable, kAnnounced, "the change was announced, and not made");
}

void note_old_tables(Catalog& catalog) {
  if (catalog.old_tables) return;
  auto& old_tables = catalog.old_tables.emplace();
  for (const auto& [name, table] : catalog.tables) old_tables.emplace(name, table.id);
}

void note_success(Catalog& catalog, const RequestChange& request) {
  const CatalogChange& change = request.change;
  if (const auto* activate = std::get_if<ActivateService>(&change))
    catalog.services.at(activate->name).changed_at = catalog.version + 1;
  if (std::holds_alternative<RemoveService>(change)) catalog.service_removed_at = catalog.version + 1;
  if (!std::holds_alternative<DrainNode>(change) && !std::holds_alternative<DeclareLost>(change) &&
      !std::holds_alternative<RenewStage>(change) && !std::holds_alternative<AcceptTime>(change) &&
      !std::holds_alternative<FinishUpgrade>(change)) {
    catalog.last_edit = request.id;
    if (request.wall_us != 0) catalog.last_edit_us = std::max(catalog.last_edit_us + 1, request.wall_us);
  }
}

void end_other_tokens(Catalog& catalog, const Digest& kept) {
  for (auto& [name, principal] : catalog.principals)
    std::erase_if(principal.tokens, [&](const TokenInfo& token) { return token.hash != kept; });
  for (KeyedChange& change : catalog.keyed_changes) {
    if (const Result<TokenInfo> token = decode<TokenInfo>(change.made); token && token->hash != kept)
      change.outcome = fail(Code::expired, "token_ended", "this key's token ended with a rescue; ask under a new key");
  }
  catalog.narrowed_at = catalog.version + 1;
  catalog.token_endings.set(catalog.level, *catalog.token_endings + 1);
}

// A key gives way only to later ones of its own principal.
void remember(std::vector<KeyedChange>& changes, KeyedChange change) {
  const std::size_t own = std::ranges::count(changes, change.principal, &KeyedChange::principal);
  if (own >= (changes.size() < kManyKeys ? kKeysKept : kFewKeys))
    changes.erase(std::ranges::find(changes, change.principal, &KeyedChange::principal));
  changes.push_back(std::move(change));
}

// What the answer to a change that has just been made needs.
Bytes made_by(const Catalog& catalog, const CatalogChange& change) {
  if (const auto* activate = std::get_if<ActivateService>(&change))
    return encode(catalog.services.at(activate->name).versions.back());
  if (const auto* add = std::get_if<AddToken>(&change)) return encode(add->token);
  return {};
}

// A final refusal is remembered too: a drop that found no table must not find one later.
Result<> apply_once(Catalog& catalog, const RequestChange& request) {
  const bool announced = catalog.intents.erase(request.intent) > 0;
  if (const KeyedChange* earlier = request.key ? catalog.find(*request.key) : nullptr) {
    if (earlier->key.fingerprint == request.key->fingerprint) return earlier->outcome;
    return fail(Code::key_reused, "key_reused", "this idempotency key was used for a different change");
  }
  const PrincipalId author = request.author ? TH_TRY(identify(catalog, *request.author)) : PrincipalId();
  if (request.author && !request.author->rights.admin) TH_TRY(check_stage_owner(catalog, request.change, author));
  TH_TRY(take_first_step(catalog, request, announced));
  if (request.notes_old_tables) note_old_tables(catalog);
  const auto declared_before = catalog.declarations;
  Result<> outcome = apply_change(catalog, request.change, request.draws_ids ? request.id : 0);
  // A declaration that is given again must not end the tokens that were issued since.
  const auto* declared = std::get_if<DeclareLost>(&request.change);
  if (declared != nullptr && *declared->ends_tokens && request.author && catalog.declarations != declared_before)
    end_other_tokens(catalog, request.author->token);
  if (outcome) note_stage_owner(catalog, request.change, author);
  if (outcome && request.guarded) note_success(catalog, request);
  if (!request.key || (!outcome && outcome.error().retryable())) return outcome;
  remember(catalog.keyed_changes,
           {*request.key, catalog.version + 1, outcome, outcome ? made_by(catalog, request.change) : Bytes(),
            request.guarded ? author : PrincipalId()});
  return outcome;
}

Result<> run(Catalog& catalog, const RequestChange& request) {
  const auto earlier = std::ranges::find(catalog.outcomes, request.id, &ChangeOutcome::id);
  if (earlier != catalog.outcomes.end()) {
    TH_PROBE("catalog.repeated_change");
    return earlier->outcome;
  }
  if (request.seen_version < catalog.forgotten) {
    return fail(Code::unavailable, "catalog_busy", "too many other changes overtook this one; it may have been made");
  }
  Result<> outcome = apply_once(catalog, request);
  catalog.outcomes.push_back({request.id, ++catalog.version, outcome});
  if (catalog.outcomes.size() > kOutcomesKept) {
    catalog.forgotten = catalog.outcomes.front().version;
    catalog.outcomes.erase(catalog.outcomes.begin());
  }
  return outcome;
}

void replace_incarnation(NodeInfo& node, Incarnation incarnation) {
  if (std::erase(node.former, incarnation) > 0) TH_PROBE("catalog.earlier_incarnation_returned");
  if (node.incarnation) node.former.push_back(node.incarnation);
  if (node.former.size() > kFormerIncarnationsKept) node.former.erase(node.former.begin());
  node.incarnation = incarnation;
  node.silent_us = 0;
  node.room = NodeRoom::ample;
  if (node.state != NodeState::draining) node.state = NodeState::active;
}

Result<> run(Catalog& catalog, const JoinNode& join) {
  const NodeInfo* known = catalog.find(join.member.node);
  const bool same_disk = catalog.names(join.member);
  if (same_disk && known->profile == join.profile && !contains(catalog.lost, join.member)) return {};
  if ((known != nullptr ? known->incarnation : Incarnation()) != join.replaces) {
    return fail(Code::conflict, "stale_join", "node {} has joined again since", join.member.node);
  }
  if (known != nullptr && known->profile.role != join.profile.role && known->state != NodeState::removed) {
    return fail(Code::conflict, "role_changed", "drain node {} before giving it another role", join.member.node);
  }
  TH_TRY(check_level(join.profile.release, catalog.level, "the cluster"));
  NodeInfo& node = catalog.nodes[join.member.node];
  // The process that had the id may run on, and honour its tokens. A dismissed one gets no new lease.
  if (known != nullptr && (!same_disk || known->profile.address != join.profile.address))
    node.replaced_at = dismissed(node.state) ? std::max(node.replaced_at, node.dismissed_at) : catalog.version + 1;
  // A disk that returns may have later ones among its formers.
  if (contains(node.former, join.member.incarnation)) {
    for (auto& [group, disks] : catalog.chosen)
      std::erase_if(disks, [&](Member disk) { return disk.node == join.member.node; });
  }
  if (!same_disk) replace_incarnation(node, join.member.incarnation);
  node.profile = join.profile;
  std::erase_if(catalog.lost, [&](const Member& lost) {
    return lost.node == join.member.node && !contains(node.former, lost.incarnation);
  });
  // A disk that has returned must be named anew.
  for (std::vector<Member>& named : std::exchange(catalog.declarations, {})) catalog.note_declaration(std::move(named));
  ++catalog.version;
  return {};
}

Result<> run(Catalog& catalog, const Govern& govern) {
  if (govern.seen_version != catalog.version) return fail(Code::conflict, "stale", "the catalog has changed since");
  for (const NodeId node : govern.lapsed) catalog.nodes.at(node).dismissed_at = catalog.nodes.at(node).replaced_at = 0;
  for (const auto& [node, silent_us] : govern.silences_us) catalog.nodes.at(node).silent_us = silent_us;
  for (const auto& [node, room] : govern.rooms) catalog.nodes.at(node).room = room;
  for (const std::uint64_t intent : govern.abandoned) catalog.intents.erase(intent);
  drop_stages_if(catalog, [&](const StagedTable& stage) { return contains(*govern.lapsed_stages, stage.table.id); });
  if (govern.may_have_forgotten) catalog.disowns_forgotten_tables = false;
  if (*govern.holds_expiry) catalog.held_tables.set(catalog.level, tables_with_retention(catalog));
  if (govern.lease) catalog.lease = *govern.lease;
  for (const auto& [node, state] : govern.states) set_state(catalog, node, state);
  if (govern.time_us) catalog.time_us = *govern.time_us;
  for (const GroupId group : govern.settled) {
    catalog.moving.erase(group);
    catalog.chosen.erase(group);
  }
  for (const auto& [group, nodes] : govern.placed) {
    std::vector<NodeId>& placed = catalog.placement.at(group.value);
    const std::vector<NodeId> holders = catalog.holders(group);
    for (const NodeId node : nodes) {
      if (!contains(holders, node)) catalog.chosen[group].push_back({node, catalog.nodes.at(node).incarnation});
    }
    if (!std::ranges::is_permutation(placed, nodes)) catalog.moving.insert_or_assign(group, holders);
    placed = nodes;
  }
  ++catalog.version;
  return {};
}

Result<> run(Catalog& catalog, const ReplaceCatalog& replace) {
  if (replace.seen_version != catalog.version) return fail(Code::conflict, "stale", "the catalog has changed since");
  catalog = replace.catalog;
  return {};
}

Result<> run(Catalog& catalog, const FinishTableJob& finish) {
  const auto pending = catalog.table_jobs.find(finish.name);
  if (pending == catalog.table_jobs.end()) return {};
  const TableJob& job = pending->second;
  if (job.table.id != finish.job.table.id || job.table.version != finish.job.table.version ||
      job.fence != finish.job.fence)
    return {};
  if (*job.salvages && finish.job.drop) {
    queue_drop_again(catalog, job.table.id);
  } else if (!job.drop && !finish.name.contains('#')) {
    if (*job.salvages) hold_recalled_expiry(catalog, finish.name, job.table.schema);
    catalog.tables[finish.name] = job.table;
  }
  catalog.table_jobs.erase(pending);
  ++catalog.version;
  return {};
}

Result<> run(Catalog& catalog, const DemoteStage& demote) {
  bool is_news = false;
  for (const auto& [name, service] : catalog.services) {
    for (const ServiceVersion& version : service.versions) {
      if (version.native != demote.native) continue;
      is_news |= catalog.demoted[version.artifact].try_emplace(demote.stage, demote.why).second;
    }
  }
  if (!is_news) return {};
  std::erase_if(catalog.demoted,
                [listed = catalog.artifacts()](const auto& each) { return !listed.contains(each.first); });
  ++catalog.version;
  return {};
}

Result<> run(Catalog& catalog, const NoteUnheard& note) {
  const auto change = std::ranges::find(catalog.keyed_changes, note.key.id, [](const auto& one) { return one.key.id; });
  if (change == catalog.keyed_changes.end() || change->unheard) return {};
  change->unheard = note.nodes;
  ++catalog.version;
  return {};
}

Result<> run(Catalog& catalog, const RepeatDrop& repeat) {
  const auto is_its_job = [&](const auto& each) { return each.second.table.id == repeat.table; };
  if (!catalog.has_dropped(repeat.table) || std::ranges::any_of(catalog.table_jobs, is_its_job)) return {};
  const bool is_described = !repeat.found.is_left_out();
  if (is_being_salvaged(catalog, repeat.table) || (is_described && may_be_newest(catalog, *repeat.found))) return {};
  if (is_described) recover_if_forgotten(catalog, *repeat.found);
  if (catalog.has_dropped(repeat.table) && !(is_described && queue_salvage(catalog, *repeat.found)))
    queue_drop_again(catalog, repeat.table);
  ++catalog.version;
  return {};
}

Result<> run(Catalog& catalog, const SkipIds& skip) {
  if (skip.last_table <= catalog.skipped_table && skip.last_principal <= catalog.last_principal) return {};
  catalog.skipped_table = std::max(catalog.skipped_table, skip.last_table);
  const std::uint32_t last_ordinal = catalog.last_ordinal();
  catalog.last_principal = std::max(catalog.last_principal, skip.last_principal);
  catalog.spent_ids = catalog.last_principal.value - last_ordinal;
  ++catalog.version;
  return {};
}

Result<> run(Catalog& catalog, const RecallTable& recall) {
  const auto named = std::ranges::find(catalog.tables, recall.table, [](const auto& one) { return one.second.id; });
  if (named == catalog.tables.end()) return {};
  TableInfo table = catalog.coming_table(named->first);
  if (recall.version <= table.version) return {};
  TH_TRY(validate(recall.schema));
  table.version = recall.version;
  table.schema = recall.schema;
  catalog.table_jobs[named->first] = {std::move(table)};
  hold_recalled_expiry(catalog, named->first, recall.schema);
  drop_outdated_stages(catalog);
  ++catalog.version;
  return {};
}

Result<> run(Catalog& catalog, const RecallSwap& recall) {
  const auto named = std::ranges::find(catalog.tables, recall.replaced, [](const auto& one) { return one.second.id; });
  if (named == catalog.tables.end() || is_swapping(catalog, named->first)) return {};
  const auto& [id, version, schema] = recall.successor;
  TH_TRY(validate(schema));
  swap_again(catalog, named->first, id, version, schema);
  hold_recalled_expiry(catalog, named->first, schema);
  ++catalog.version;
  return {};
}

Result<> run(Catalog& catalog, const NotePurge& note) {
  if (note.ended <= *catalog.last_purge) return {};
  catalog.last_purge.set(catalog.level, note.ended);
  ++catalog.version;
  return {};
}

Result<> run(Catalog& catalog, const EndTokens& end) {
  if (*catalog.token_endings > end.seen_endings) return {};
  std::ignore = TH_TRY(identify(catalog, end.author));
  end_other_tokens(catalog, end.author.token);
  ++catalog.version;
  return {};
}

}  // namespace

void queue_drop_again(Catalog& catalog, TableId table) {
  catalog.table_jobs.try_emplace(job_of(table), TableJob{.table = {table}, .drop = true});
}

std::optional<Intent> first_step(const Catalog& catalog, const CatalogChange& change) {
  std::optional<Intent> intent = intent_of(catalog, change);
  if (!intent) return std::nullopt;
  Catalog trial = catalog;
  return apply_change(trial, change) ? intent : std::nullopt;
}

Result<> apply_command(Catalog& catalog, const CatalogCommand& command) {
  if (!catalog.cluster && !std::holds_alternative<FoundCatalog>(command)) {
    return fail(Code::unavailable, "forming", "the cluster is still being formed");
  }
  return std::visit([&](const auto& entry) { return run(catalog, entry); }, command);
}

}  // namespace th
