#include <algorithm>
#include <ranges>

#include "base/contains.h"
#include "catalog/columns.h"
#include "catalog/commands.h"
#include "catalog/ids.h"
#include "catalog/restore.h"
#include "catalog/staging.h"
#include "catalog/standby.h"
#include "catalog/upgrade.h"

namespace th {
namespace {

constexpr std::size_t kServiceVersionsKept = 10;
constexpr std::size_t kMostNames = 1000;  // Of tables, of services and of principals.
constexpr std::size_t kMostTokens = 32;   // Of one principal.

template <class Map>
Result<> check_room(const Map& map, const std::string& name, std::string_view what) {
  if (map.contains(name) || map.size() < kMostNames) return {};
  return fail(Code::conflict, "too_many", "a cluster holds at most {} {}", kMostNames, what);
}

Result<> run(Catalog& catalog, const DefineTable& define, std::uint64_t id_seed) {
  TH_TRY(validate(define.schema));
  if (catalog.tables.contains(define.name)) return alter_table(catalog, define);
  if (const auto job = catalog.table_jobs.find(define.name); job != catalog.table_jobs.end()) {
    if (!job->second.drop && job->second.table.schema == define.schema) return {};
    return table_busy(define.name);
  }
  TH_TRY(check_room(catalog.tables, define.name, "tables"));
  TH_TRY(check_room(catalog.table_jobs, define.name, "unfinished changes of tables"));
  TableInfo& table = catalog.table_jobs[define.name].table;
  table = {new_table_id(catalog, id_seed), 1, define.schema, define.keeps_sources};
  table.marks_plain_rows.set(catalog.level, true);
  table.checked_losses.set(catalog.level, catalog.losses());
  return {};
}

Result<> run(Catalog& catalog, const RemoveTable& remove) {
  if (const auto job = catalog.table_jobs.find(remove.name); job != catalog.table_jobs.end()) {
    if (job->second.drop) return {};
    return table_busy(remove.name);
  }
  const auto table = catalog.tables.extract(remove.name);
  if (!table) return fail(Code::not_found, "unknown_table", "there is no table {}", remove.name);
  note_former_table(catalog, remove.name, table.mapped().schema);
  catalog.table_jobs[remove.name] = {.table = {table.mapped().id, table.mapped().version + 1}, .drop = true};
  return {};
}

Result<> run(Catalog& catalog, const ActivateService& activate) {
  TH_TRY(check_room(catalog.services, activate.name, "services"));
  if (activate.only_a_repeat) return key_forgotten();
  if (const auto& wanted = activate.rolls_back_to) {
    if (TH_TRY(catalog.find(activate.name, wanted->number))->deployed_us != wanted->deployed_us)
      return fail(Code::not_found, "unknown_version", "{} was removed and deployed anew meanwhile", activate.name);
  }
  const auto service = catalog.services.find(activate.name);
  const std::uint64_t changed_at =
      service != catalog.services.end() ? service->second.changed_at : catalog.service_removed_at;
  if (activate.unchanged_since && changed_at > *activate.unchanged_since)
    return fail(Code::unavailable, "overtaken", "service {} may have been changed while this deploy ran",
                activate.name);
  TH_TRY(check_keepers(catalog, activate.stored_on));
  TH_TRY(check_columns_mark(catalog, activate.version.tables, *activate.checked));
  std::vector<ServiceVersion>& versions = catalog.services[activate.name].versions;
  catalog.ever_deployed = true;
  const std::uint32_t number = versions.empty() ? 1 : versions.back().number + 1;
  versions.emplace_back(activate.version).number = number;
  if (activate.rolls_back_to) inherit_former_orders(catalog, *activate.rolls_back_to, versions.back());
  if (versions.size() > kServiceVersionsKept) versions.erase(versions.begin());
  return {};
}

Result<> run(Catalog& catalog, const RemoveService& remove) {
  if (catalog.services.erase(remove.name) > 0) return {};
  return fail(Code::not_found, "unknown_service", "there is no service {}", remove.name);
}

Result<PrincipalInfo*> find_principal(Catalog& catalog, const std::string& name) {
  const auto found = catalog.principals.find(name);
  if (found == catalog.principals.end()) {
    return fail(Code::not_found, "unknown_principal", "there is no principal {}", name);
  }
  return &found->second;
}

// For a change that leaves `name` without admin rights or without a token.
Result<> check_other_admin(const Catalog& catalog, const std::string& name) {
  for (const auto& [other, principal] : catalog.principals) {
    if (other != name && principal.rights.admin && !principal.tokens.empty()) return {};
  }
  return fail(Code::conflict, "last_admin", "this would leave the cluster without an admin's token");
}

bool takes_away(const Rights& before, const Rights& after) {
  if (after.admin) return false;
  const auto loses = [&](std::vector<std::string> Rights::* names) {
    return !contains(after.*names, "*") &&
           !std::ranges::all_of(before.*names, [&](const std::string& name) { return contains(after.*names, name); });
  };
  return before.admin || loses(&Rights::call) || loses(&Rights::write) || loses(&Rights::read) ||
         loses(&Rights::deploy);
}

std::uint64_t note_narrowing(Catalog& catalog) { return catalog.narrowed_at = catalog.version + 1; }

Result<> run(Catalog& catalog, const PutPrincipal& put, std::uint64_t id_seed) {
  TH_TRY(check_room(catalog.principals, put.name, "principals"));
  if (!put.rights.admin) TH_TRY(check_other_admin(catalog, put.name));
  PrincipalInfo& principal = catalog.principals[put.name];
  if (!principal.id) {
    principal = new_principal(catalog, put.name, id_seed);
  } else if (std::exchange(principal.stands_in, false)) {
    // It takes a place in the count, but keeps its ordinal, on which the repeats of its writes rest.
    --catalog.spent_ids;
  }
  if (takes_away(principal.rights, put.rights)) principal.narrowed_at = note_narrowing(catalog);
  principal.rights = put.rights;
  return {};
}

Result<> run(Catalog& catalog, const RemovePrincipal& remove) {
  std::ignore = TH_TRY(find_principal(catalog, remove.name));
  TH_TRY(check_other_admin(catalog, remove.name));
  note_narrowing(catalog);
  const PrincipalId id = catalog.principals.at(remove.name).id;
  std::erase_if(catalog.keyed_changes, [id](const KeyedChange& change) { return id && change.principal == id; });
  catalog.principals.erase(remove.name);
  return {};
}

Result<> run(Catalog& catalog, const AddToken& add) {
  PrincipalInfo* principal = TH_TRY(find_principal(catalog, add.principal));
  for (const auto& [name, other] : catalog.principals) {
    if (std::ranges::find(other.tokens, add.token.hash, &TokenInfo::hash) == other.tokens.end()) continue;
    if (name == add.principal) return {};
    return fail(Code::conflict, "token_in_use", "that token belongs to another principal");
  }
  const auto is_first = [](const TokenInfo& token) { return !token.salt.is_left_out(); };
  if (is_first(add.token) && std::ranges::any_of(principal->tokens, is_first)) return {};
  if (principal->tokens.size() >= kMostTokens) {
    return fail(Code::conflict, "too_many", "a principal holds at most {} tokens", kMostTokens);
  }
  principal->tokens.push_back(add.token);
  return {};
}

Result<> run(Catalog& catalog, const RevokeToken& revoke) {
  std::vector<TokenInfo>& tokens = TH_TRY(find_principal(catalog, revoke.principal))->tokens;
  const auto token = std::ranges::find(tokens, revoke.hash, &TokenInfo::hash);
  if (token == tokens.end()) return fail(Code::not_found, "unknown_token", "{} has no such token", revoke.principal);
  if (tokens.size() == 1) TH_TRY(check_other_admin(catalog, revoke.principal));
  note_narrowing(catalog);
  tokens.erase(token);
  return {};
}

std::unexpected<Error> unknown_node(NodeId node) {
  return fail(Code::not_found, "unknown_node", "there is no node {}", node);
}

bool is_leaving(const NodeInfo& node) { return node.state == NodeState::draining || node.state == NodeState::removed; }
bool names(const DrainNode& drain, NodeId node) { return node == drain.node || contains(drain.with, node); }

Result<> run(Catalog& catalog, const DrainNode& drain) {
  if (catalog.find(drain.node) == nullptr) return unknown_node(drain.node);
  for (const NodeId other : drain.with) {
    if (catalog.find(other) == nullptr) return unknown_node(other);
  }
  TH_TRY(check_nodes_left(catalog, drain, {NodeState::active}));
  for (auto& [id, node] : catalog.nodes) {
    if (names(drain, id) && !is_leaving(node)) node.state = NodeState::draining;
  }
  return {};
}

// A partition may go on from a replica that has missed changes of tables. These jobs end only after the rescue, so that
// `status` shows until when it may lack them. TableKeeper makes up for what they miss.
void repeat_table_jobs(Catalog& catalog) {
  constexpr std::size_t kMostDrops = 256;
  salvage_before_swaps(catalog);
  for (const auto& [name, table] : catalog.tables) catalog.table_jobs.try_emplace(name, TableJob{table});
  std::set<TableId> covered;
  for (const auto& [name, job] : catalog.table_jobs) {
    if (!name.starts_with('#')) covered.insert(job.table.id);
  }
  for (const auto& [name, stage] : *catalog.staged) covered.insert(stage.table.id);
  // Only a partition can tell whether it has the last rows of an earlier generation. See queue_salvage().
  const bool spares_generations = catalog.level >= kPinningLevel;
  for (const auto& [name, table] : catalog.tables) {
    if (spares_generations) covered.insert(table.first_generation());
  }
  std::size_t drops = 0;
  const auto repeat = [&](TableId id) {
    if (spares_generations && is_stage_id(id)) return;
    if (!covered.contains(id) && drops++ < kMostDrops) queue_drop_again(catalog, id);
  };
  std::ranges::for_each(catalog.drawn_tables | std::views::reverse, repeat);
  for (TableId id = catalog.last_table; id && drops < kMostDrops; --id.value) repeat(id);
}

Result<> run(Catalog& catalog, const DeclareLost& declared) {
  const std::vector<Member> members = TH_TRY(lost_members(catalog, declared));
  NodeInfo& node = catalog.nodes.at(declared.node);
  if (declared.on_record && node.incarnation != declared.on_record && node.incarnation != declared.running) {
    return fail(Code::unavailable, "node_rejoined", "node {} has joined with another disk meanwhile", declared.node);
  }
  const Catalog before = catalog;
  for (const Member& member : members) {
    if (!contains(catalog.lost, member)) catalog.lost.push_back(member);
    if (!catalog.remembers(member)) node.former.push_back(member.incarnation);
  }
  std::vector<Member> named = catalog.lost;
  std::erase_if(named, [&](Member member) { return !contains(declared.command, member.node); });
  catalog.note_declaration(std::move(named));
  note_losses_since(before, catalog);
  const bool is_rescue = *declared.is_rescue && catalog.declarations != before.declarations;
  if (is_rescue) note_rescue(catalog);
  // The catalog may have forgotten a longer retention.
  const auto is_named = [&](NodeId keeper) { return contains(declared.command, keeper); };
  if (is_rescue && std::ranges::any_of(catalog.holders(kCatalogGroup), is_named))
    catalog.held_tables.set(catalog.level, tables_with_retention(catalog));
  if ((is_rescue || declared.command.size() > 1) && !catalog.restoring) repeat_table_jobs(catalog);
  if (catalog.restoring) catalog.restoring->runs.clear();
  if (catalog.is_standby() && catalog.losses() != before.losses()) demand_fill(catalog);
  if (!declared.running && (node.state == NodeState::active || node.state == NodeState::absent)) {
    set_state(catalog, declared.node, NodeState::dead);
  }
  return {};
}

Result<> run(Catalog& catalog, const AcceptTime& accept) {
  catalog.time_us = accept.time_us;
  return {};
}

Result<> run(Catalog& catalog, const SetArchive& set) {
  if (!catalog.archive.empty() && !set.place.empty() && set.place != catalog.archive)
    return fail(Code::conflict, "archiving", "the cluster keeps its archive in {}; stop that one first",
                catalog.archive);
  catalog.archive = set.place;
  return {};
}

void settle_dispute(Catalog& catalog, const CatalogChange& change) {
  if (const auto* define = std::get_if<DefineTable>(&change)) std::erase(catalog.disputed_tables, define->name);
  if (const auto* remove = std::get_if<RemoveTable>(&change)) std::erase(catalog.disputed_tables, remove->name);
  if (const auto* activate = std::get_if<ActivateService>(&change))
    std::erase(catalog.disputed_services, activate->name);
  if (const auto* remove = std::get_if<RemoveService>(&change)) std::erase(catalog.disputed_services, remove->name);
}

void release_expiry(Catalog& catalog, const CatalogChange& change) {
  std::vector<std::string> held = *catalog.held_tables;
  if (const auto* define = std::get_if<DefineTable>(&change)) std::erase(held, define->name);
  if (const auto* remove = std::get_if<RemoveTable>(&change)) std::erase(held, remove->name);
  if (std::holds_alternative<AcceptTime>(change)) held.clear();
  catalog.held_tables.set(catalog.level, std::move(held));
}

template <class Change, class... Listed>
constexpr bool kIsOneOf = (std::is_same_v<Change, Listed> || ...);

template <class Change>
constexpr bool kAllowedWhileRestoring =
    kIsOneOf<Change, DrainNode, DeclareLost> || requires(Change change) { change.backup; };

// All others would part a standby from its primary. One that has handed over may still end its archive.
template <class Change>
bool needs_primary(const Catalog& catalog) {
  if (kIsOneOf<Change, DrainNode, DeclareLost, FinishUpgrade, HandOver>) return false;
  return catalog.is_standby() ? !kIsOneOf<Change, BeginStandby, AdvanceStandby, AskPromotion, RestoreVersion>
                              : !kIsOneOf<Change, SetArchive>;
}

}  // namespace

std::unexpected<Error> table_busy(const std::string& name) {
  return fail(Code::unavailable, "table_busy", "an earlier change of table {} has not reached every partition", name);
}

std::unexpected<Error> key_forgotten() {
  return fail(Code::unavailable, "key_forgotten", "the key has just been forgotten; sent again, this is a new request");
}

void set_state(Catalog& catalog, NodeId node, NodeState state) {
  NodeInfo& info = catalog.nodes.at(node);
  if (dismissed(state) && !dismissed(info.state)) info.dismissed_at = catalog.version + 1;
  info.state = state;
}

Result<> check_nodes_left(const Catalog& catalog, const DrainNode& drain, std::initializer_list<NodeState> counted) {
  std::uint32_t others = 0;
  bool takes_data_node = false;
  for (const auto& [id, node] : catalog.nodes) {
    if (node.profile.role != NodeRole::data || is_leaving(node)) continue;
    takes_data_node |= names(drain, id);
    others += !names(drain, id) && contains(counted, node.state) ? 1 : 0;
  }
  if (!takes_data_node || others >= catalog.replicas) return {};
  return fail(Code::conflict, "too_few_nodes",
              "that would leave {} active data nodes for {} replicas, so none was drained; add a node first", others,
              catalog.replicas);
}

Result<std::vector<Member>> lost_members(const Catalog& catalog, const DeclareLost& declared) {
  const NodeInfo* node = catalog.find(declared.node);
  if (node == nullptr) return unknown_node(declared.node);
  std::vector<Member> members{{declared.node, node->incarnation}};
  for (const Incarnation former : node->former) members.push_back({declared.node, former});
  for (const Incarnation forgotten : declared.forgotten) members.push_back({declared.node, forgotten});
  std::erase(members, Member{declared.node, declared.running});
  if (members.empty()) {
    return fail(Code::conflict, "node_running", "node {} is running on its disk; drain it instead", declared.node);
  }
  return members;
}

Result<> apply_change(Catalog& catalog, const CatalogChange& change, std::uint64_t id_seed) {
  const auto apply = [&]<class Change>(const Change& asked) -> Result<> {
    if (needs_primary<Change>(catalog)) TH_TRY(check_primary(catalog));
    if (!kAllowedWhileRestoring<Change> && !catalog.is_standby()) TH_TRY(check_whole(catalog));
    if constexpr (requires { run(catalog, asked, id_seed); }) {
      return run(catalog, asked, id_seed);
    } else {
      return run(catalog, asked);
    }
  };
  TH_TRY(std::visit(apply, change));
  settle_dispute(catalog, change);
  release_expiry(catalog, change);
  drop_outdated_stages(catalog);
  return {};
}

}  // namespace th
