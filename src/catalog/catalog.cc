#include "catalog/catalog.h"

#include <algorithm>

#include "base/codec.h"
#include "base/contains.h"
#include "catalog/staging.h"

namespace th {

RowOrder row_order(const Schema& schema) {
  RowOrder order;
  const auto add = [&](ColumnId id) {
    if (!id || id == schema.partition_by) return;
    const Column& column = *schema.find(id);
    const std::string name = column.type == ColumnType::string ? column.name + " as text" : column.name;
    if (!contains(order, name)) order.push_back(name);
  };
  add(schema.order_by);
  std::ranges::for_each(schema.primary_key, add);
  return order;
}

std::string_view to_string(NodeState state) {
  switch (state) {
    case NodeState::active:
      return "active";
    case NodeState::absent:
      return "absent";
    case NodeState::draining:
      return "draining";
    case NodeState::removed:
      return "removed";
    case NodeState::dead:
      return "dead";
  }
  return "unknown";
}

bool Catalog::includes(Stamp stamp) const {
  if (stamp.version > version) return false;
  const std::uint64_t back = version - stamp.version;
  if (stamp.hash == 0) return back >= lineage.size();
  return back < lineage.size() && lineage[lineage.size() - 1 - back] == stamp.hash;
}

bool Catalog::is_closing(std::string_view table) const {
  return std::ranges::any_of(intents, [&](const auto& intent) { return intent.second.table == table; }) ||
         is_swapping(*this, table);
}

bool Catalog::has_dropped(TableId table) const {
  return !restoring && (table <= last_table || disowns_forgotten_tables || contains(drawn_tables, table)) &&
         find_table(table).second == nullptr && std::ranges::none_of(table_jobs, [&](const auto& each) {
           return each.second.table.id == table && !each.second.drop;
         });
}

bool Catalog::is_switching(std::string_view service) const {
  return std::ranges::any_of(intents, [&](const auto& intent) { return intent.second.service == service; });
}

std::vector<Member> Catalog::costly_losses() const {
  std::vector<Member> disks = *restored_losses;
  for (const std::vector<Member>& named : declarations) {
    if (2 * named.size() >= replicas) disks.insert(disks.end(), named.begin(), named.end());
  }
  std::ranges::sort(disks);
  return disks;
}

void Catalog::note_declaration(std::vector<Member> named) {
  const auto includes_all = [](const std::vector<Member>& whole, const std::vector<Member>& part) {
    return std::ranges::all_of(part, [&](Member member) { return contains(whole, member); });
  };
  std::erase_if(named, [&](Member member) { return !contains(lost, member); });
  if (named.empty() || std::ranges::any_of(declarations, [&](const auto& one) { return includes_all(one, named); }))
    return;
  std::erase_if(declarations, [&](const auto& one) { return includes_all(named, one); });
  declarations.push_back(std::move(named));
}

std::uint64_t Catalog::losses() const {
  // A standby's own declarations cost no rows, as it is filled again.
  if (*loss_chain != 0 || level >= kPinningLevel) return *loss_chain;
  const std::vector<Member> disks = costly_losses();
  return disks.empty() ? 0 : checksum(encode(disks)) | 1U;
}

const TableInfo* Catalog::find_table(const std::string& name, std::optional<TableId> id) const {
  const auto live = tables.find(name);
  if (live == tables.end()) return nullptr;
  if (!id || live->second.id == *id) return &live->second;
  const StagedTable* stage = stage_of(name);
  return stage != nullptr && stage->table.id == *id ? &stage->table : nullptr;
}

std::pair<const std::string*, const TableInfo*> Catalog::find_table(TableId id) const {
  for (const auto& [name, table] : tables) {
    if (table.id == id) return {&name, &table};
  }
  for (const auto& [name, stage] : *staged) {
    if (stage.table.id == id) return {&name, &stage.table};
  }
  return {};
}

const StagedTable* Catalog::stage_of(const std::string& name) const {
  const auto found = staged->find(name);
  return found == staged->end() ? nullptr : &found->second;
}

std::vector<std::pair<std::string, const TableInfo*>> Catalog::tables_and_stages() const {
  std::vector<std::pair<std::string, const TableInfo*>> all;
  for (const auto& [name, table] : tables) all.emplace_back(name, &table);
  for (const auto& [name, stage] : *staged) all.emplace_back(name, &stage.table);
  return all;
}

const TableInfo& Catalog::coming_table(const std::string& name) const {
  const auto job = table_jobs.find(name);
  return job != table_jobs.end() ? job->second.table : tables.at(name);
}

const KeyedChange* Catalog::find(const ChangeKey& key) const {
  const auto found = std::ranges::find(keyed_changes, key.id, [](const KeyedChange& one) { return one.key.id; });
  return found == keyed_changes.end() ? nullptr : &*found;
}

Result<const ServiceVersion*> Catalog::find(const std::string& service, std::uint32_t number) const {
  const auto named = services.find(service);
  if (named == services.end()) return fail(Code::not_found, "unknown_service", "there is no service {}", service);
  const std::vector<ServiceVersion>& versions = named->second.versions;
  const auto found = std::ranges::find(versions, number, &ServiceVersion::number);
  if (found != versions.end()) return &*found;
  return fail(Code::not_found, "unknown_version", "{} has no such earlier version; it keeps versions {} to {}", service,
              versions.front().number, versions.back().number);
}

const NodeInfo* Catalog::find(NodeId node) const {
  const auto found = nodes.find(node);
  return found == nodes.end() ? nullptr : &found->second;
}

std::vector<NodeId> Catalog::current_nodes() const {
  std::vector<NodeId> current;
  for (const auto& [id, node] : nodes) {
    if (node.state != NodeState::removed) current.push_back(id);
  }
  return current;
}

bool Catalog::names(Member member) const {
  const NodeInfo* info = find(member.node);
  return info != nullptr && info->incarnation == member.incarnation;
}

bool Catalog::remembers(Member member) const {
  const NodeInfo* info = find(member.node);
  return names(member) || (info != nullptr && contains(info->former, member.incarnation));
}

bool Catalog::prefers(GroupId group, NodeId node) const {
  return group.value < placement.size() && placement[group.value].front() == node;
}

std::vector<Member> Catalog::voters(GroupId group) const {
  std::vector<Member> members;
  for (const NodeId node : placement[group.value]) members.push_back({node, nodes.at(node).incarnation});
  return members;
}

std::vector<NodeId> Catalog::holders(GroupId group) const {
  std::vector<NodeId> all = placement[group.value];
  if (const auto move = moving.find(group); move != moving.end()) {
    for (const NodeId node : move->second) {
      if (!contains(all, node)) all.push_back(node);
    }
  }
  return all;
}

std::vector<Member> Catalog::former_holders(GroupId group) const {
  const auto newcomers = chosen.find(group);
  std::vector<Member> disks;
  for (const NodeId node : holders(group)) {
    const auto was_chosen = [&](Incarnation disk) {
      return newcomers != chosen.end() && contains(newcomers->second, Member{node, disk});
    };
    const NodeInfo& info = nodes.at(node);
    if (was_chosen(info.incarnation)) continue;
    const auto first = std::ranges::find_if(info.former, was_chosen);
    for (auto disk = first != info.former.end() ? first : info.former.begin(); disk != info.former.end(); ++disk)
      disks.push_back({node, *disk});
  }
  return disks;
}

std::set<Digest> Catalog::artifacts() const {
  std::set<Digest> listed;
  const auto list = [&](const std::map<std::string, ServiceInfo>& named) {
    for (const auto& [name, service] : named) {
      for (const ServiceVersion& one : service.versions) listed.insert({one.artifact, one.native});
    }
  };
  list(services);
  if (restoring) list(restoring->services);
  for (const auto& [artifact, native] : standby->natives) listed.insert({artifact, native});
  return listed;
}

std::size_t Catalog::zone_share(const std::vector<NodeId>& among, std::size_t width) const {
  std::map<std::string_view, std::size_t> zone_sizes;
  for (const NodeId id : among) ++zone_sizes[nodes.at(id).profile.zone];
  std::size_t share = 0;
  for (std::size_t room = 0; room < std::min(width, among.size());) {
    ++share;
    for (const auto& [zone, size] : zone_sizes) room += size >= share ? 1 : 0;
  }
  return share;
}

}  // namespace th
