#include "catalog/reconcile.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/codec.h"
#include "base/contains.h"
#include "catalog/restore.h"
#include "catalog/staging.h"

namespace th {
namespace {

// If the copy has forgotten the ids of that time, the edits' times decide. They only grow along a history, so a copy
// that comes from the group's last edit is recognised whatever the clocks said.
bool has_every_edit(const Catalog& copy, const Catalog& group) {
  if (group.last_edit == 0 || group.last_edit == copy.last_edit ||
      std::ranges::count(copy.outcomes, group.last_edit, &ChangeOutcome::id) > 0)
    return true;
  const auto edit = std::ranges::find(group.outcomes, group.last_edit, &ChangeOutcome::id);
  const std::uint64_t version = edit != group.outcomes.end() ? edit->version : group.forgotten;
  return copy.forgotten != 0 && version <= copy.forgotten && copy.last_edit_us >= group.last_edit_us;
}

bool has_outcome_unknown_to(const Catalog& group, const Catalog& copy) {
  return std::ranges::any_of(group.outcomes, [&](const ChangeOutcome& one) {
    return one.outcome && one.version > copy.forgotten &&
           std::ranges::count(copy.outcomes, one.id, &ChangeOutcome::id) == 0;
  });
}

std::set<Digest> tokens_of(const Catalog& catalog) {
  std::set<Digest> hashes;
  for (const auto& [name, principal] : catalog.principals) {
    for (const TokenInfo& token : principal.tokens) hashes.insert(token.hash);
  }
  return hashes;
}

// Before catalogs had a lineage, a copy that was ahead of its rescued group skipped the group's next versions, and then
// applied the later ones as if nothing had happened.
bool is_split(const Catalog& copy, const Catalog& group) {
  if (copy.version != group.version || copy.stamp().hash != group.stamp().hash) return false;
  const auto same_disk = [](const auto& one, const auto& other) {
    return one.second.incarnation == other.second.incarnation;
  };
  return has_outcome_unknown_to(group, copy) || tokens_of(copy) != tokens_of(group) ||
         !std::ranges::equal(copy.nodes, group.nodes, same_disk);
}

Rights common_rights(const Rights& one, const Rights& other) {
  if (one.admin || other.admin) return one.admin ? other : one;
  Rights common;
  for (const auto names : {&Rights::call, &Rights::write, &Rights::read, &Rights::deploy}) {
    const auto is_shared = [&](const std::string& name) {
      return contains(other.*names, "*") || contains(other.*names, name);
    };
    common.*names = contains(one.*names, "*") ? other.*names : one.*names;
    std::erase_if(common.*names, std::not_fn(is_shared));
  }
  return common;
}

// A token or a right that the group lacks was either taken away there, or given in the versions that it missed. Nothing
// tells which, so it goes, unless no admin would be left.
void keep_only_access_of(Catalog& merged, const Catalog& group) {
  const std::set<Digest> known = tokens_of(group);
  const auto narrow_all = [&](auto narrow) {
    auto principals = merged.principals;
    bool has_admin = false;
    for (auto& [name, principal] : principals) {
      narrow(name, principal);
      has_admin |= principal.rights.admin && !principal.tokens.empty();
    }
    if (has_admin) merged.principals = std::move(principals);
  };
  narrow_all([&](const std::string& /*name*/, PrincipalInfo& principal) {
    std::erase_if(principal.tokens, [&](const TokenInfo& token) { return !known.contains(token.hash); });
  });
  narrow_all([&](const std::string& name, PrincipalInfo& principal) {
    const auto other = group.principals.find(name);
    if (other == group.principals.end()) return;
    const Rights common = common_rights(principal.rights, other->second.rights);
    if (std::exchange(principal.rights, common) != common) principal.narrowed_at = merged.version;
  });
}

template <class Item>
void add_missing(std::vector<Item>& items, const std::vector<Item>& more) {
  std::set<Item> known(items.begin(), items.end());
  std::ranges::copy_if(more, std::back_inserter(items), [&](const Item& item) { return known.insert(item).second; });
}

template <class Named>
std::vector<std::string> differences(const Named& one, const Named& other) {
  std::vector<std::string> names;
  for (const auto& [name, value] : one) {
    if (!other.contains(name) || encode(value) != encode(other.at(name))) names.push_back(name);
  }
  for (const auto& [name, value] : other) {
    if (!one.contains(name)) names.push_back(name);
  }
  return names;
}

// Nothing tells which side changed a table or a service, and unlike a right it has no side that is safe.
void dispute_differences(Catalog& merged, const Catalog& group, const Catalog& copy) {
  add_missing(merged.disputed_tables, differences(group.tables, copy.tables));
  add_missing(merged.disputed_services, differences(group.services, copy.services));
  for (const Catalog* side : {&group, &copy}) merged.services.insert(side->services.begin(), side->services.end());
  std::erase_if(merged.disputed_tables, [&](const std::string& name) { return !merged.tables.contains(name); });
}

// A table that only the copy lists would lose its rows. If the group has another of its name, it gets a second name.
void keep_tables_of(Catalog& mended, const Catalog& copy) {
  for (const auto& [name, table] : copy.tables) {
    if (std::ranges::any_of(mended.tables, [&](const auto& known) { return known.second.id == table.id; })) continue;
    std::erase_if(mended.table_jobs, [&](const auto& job) { return job.second.table.id == table.id; });
    const bool is_taken = mended.tables.contains(name) || mended.table_jobs.contains(name);
    const std::string kept = is_taken ? fmt::format("split_{}", table.id) : name;
    mended.tables[kept] = table;
    add_missing(mended.disputed_tables, {kept});
  }
  mended.last_table = std::max(mended.last_table, copy.last_table);
}

// The partitions may have gone back in time as well, so they are told again of every table that differs.
void take_tables(Catalog& merged, const Catalog& group, const Catalog& copy) {
  merged.tables = copy.tables;
  merged.table_jobs = copy.table_jobs;
  add_missing(merged.drawn_tables, copy.drawn_tables);
  merged.staged = copy.staged;
  forget_stages(merged);
  for (const auto& [name, table] : copy.tables) {
    const auto known = group.tables.find(name);
    if (known == group.tables.end() || known->second.id != table.id || known->second.version != table.version)
      merged.table_jobs.try_emplace(name, TableJob{table});
  }
  for (const auto& [name, table] : group.tables) {
    if (!copy.tables.contains(name))
      merged.table_jobs.try_emplace(name, TableJob{.table = {table.id, table.version + 1}, .drop = true});
  }
}

// The nodes, and the disks of nodes, that came after the two parted.
void take_newcomers(Catalog& merged, const Catalog& copy) {
  for (const auto& [id, node] : copy.nodes) {
    const NodeInfo* known = merged.find(id);
    if (known != nullptr && (!contains(node.former, known->incarnation) || contains(known->former, node.incarnation)))
      continue;
    NodeInfo& taken = merged.nodes[id] = node;
    if (taken.state == NodeState::removed && contains(merged.holders(kCatalogGroup), id))
      taken.state = NodeState::draining;
    for (const Member& lost : copy.lost) {
      if (lost.node == id && !contains(merged.lost, lost)) merged.lost.push_back(lost);
    }
  }
}

// The disks that were declared lost after the two parted. The catalog's own group may have gone on from one of them.
void take_losses(Catalog& merged, const Catalog& copy) {
  for (const Member& lost : copy.lost) {
    const bool present = merged.names(lost);
    if (present && contains(merged.holders(kCatalogGroup), lost.node)) continue;
    if (!contains(merged.lost, lost)) merged.lost.push_back(lost);
    const NodeInfo& later = copy.nodes.at(lost.node);
    NodeInfo& known = merged.nodes.at(lost.node);
    if (present && later.incarnation == lost.incarnation && later.state == NodeState::dead && !dismissed(known.state))
      known = later;
  }
  for (const std::vector<Member>& named : copy.declarations) merged.note_declaration(named);
}

// The other groups have not gone back in time with the catalog's. To name a replica that they have left would let it
// rescue a group that is alive elsewhere. Each that differs counts as moving, until its leader says that it is there.
void take_placement(Catalog& merged, const Catalog& copy) {
  const auto removed = [&](NodeId id) { return merged.nodes.at(id).state == NodeState::removed; };
  for (GroupId group; group.value < copy.placement.size(); group = group.next()) {
    const std::vector<NodeId> holders = copy.holders(group);
    const bool same = std::ranges::is_permutation(copy.placement[group.value], merged.placement.at(group.value)) &&
                      std::ranges::is_permutation(holders, merged.holders(group));
    if (group == kCatalogGroup || same || std::ranges::any_of(holders, removed)) continue;
    merged.placement[group.value] = copy.placement[group.value];
    const auto move = copy.moving.find(group);
    merged.moving[group] = move != copy.moving.end() ? move->second : holders;
  }
}

// A node that was drained stays removed, or is drained again if some group is still said to be on it.
void take_drains(Catalog& merged, const Catalog& copy) {
  std::set<NodeId> holders;
  for (GroupId group; group.value < merged.placement.size(); group = group.next()) {
    for (const NodeId id : merged.holders(group)) holders.insert(id);
  }
  for (const auto& [id, node] : copy.nodes) {
    NodeInfo& known = merged.nodes.at(id);
    if (known.incarnation != node.incarnation || dismissed(known.state)) continue;
    if (node.state == NodeState::removed && !holders.contains(id)) {
      known = node;
    } else if (node.state == NodeState::removed || node.state == NodeState::draining) {
      known.state = NodeState::draining;
    }
  }
}

}  // namespace

bool is_early_fork(const Catalog& copy, const Catalog& grown) {
  if (copy.placement.empty() || grown.placement.empty()) return false;
  // Both disks of a pair hold all that it commits, so it can have missed a node only by a rescue, or on an old disk.
  const std::size_t holders = copy.holders(kCatalogGroup).size();
  const bool is_small_pair = holders == 2 && copy.lost.empty() && grown.holders(kCatalogGroup).size() > holders;
  if (holders != 1 && !is_small_pair) return false;
  return std::ranges::any_of(grown.holders(kCatalogGroup), [&](NodeId id) { return copy.find(id) == nullptr; });
}

bool overshadows(const Catalog& copy, const Catalog& group) {
  if (copy.cluster != group.cluster || copy.version < group.version) return false;
  return !group.includes(copy.stamp()) || is_split(copy, group);
}

Catalog reconcile(const Catalog& group, const Catalog& copy, std::uint64_t seed) {
  Catalog merged = group;
  merged.version = std::max(group.version, copy.version) + 1;
  merged.lineage = {seed | 1U};
  merged.intents.clear();
  merged.last_table = std::max(group.last_table, copy.last_table);
  add_missing(merged.drawn_tables, copy.drawn_tables);
  merged.skipped_table = std::max(group.skipped_table, copy.skipped_table);
  merged.last_principal = std::max(group.last_principal, copy.last_principal);
  merged.spent_ids = merged.last_principal.value - std::max(group.last_ordinal(), copy.last_ordinal());
  add_missing(merged.drawn_principals, copy.drawn_principals);
  merged.narrowed_at = merged.version;
  merged.chosen.clear();
  merged.level = std::max(group.level, copy.level);
  merged.token_endings.set(merged.level, std::max(*group.token_endings, *copy.token_endings));
  merged.last_purge.set(merged.level, std::max(*group.last_purge, *copy.last_purge));
  forget_stages(merged);
  if (is_early_fork(copy, group)) return merged;

  take_newcomers(merged, copy);
  take_losses(merged, copy);
  note_losses_since(group, merged);
  take_placement(merged, copy);
  take_drains(merged, copy);
  // Only one of the two may know of a rescue that named few disks.
  const bool is_rescued = merged.level >= kPinningLevel && copy.losses() != group.losses();
  if (is_rescued) note_rescue(merged);
  if (!has_every_edit(copy, group)) return merged;

  take_tables(merged, group, copy);
  merged.old_tables = copy.old_tables;
  merged.held_tables.set(merged.level, is_rescued ? tables_with_retention(merged) : *copy.held_tables);
  merged.services = copy.services;
  merged.service_removed_at = copy.service_removed_at;
  merged.ever_deployed = copy.ever_deployed;
  merged.former_keys = copy.former_keys;
  merged.former_orders = copy.former_orders;
  merged.principals = copy.principals;
  if (*group.token_endings > *copy.token_endings) keep_only_access_of(merged, group);
  merged.disputed_tables = copy.disputed_tables;
  merged.disputed_services = copy.disputed_services;
  // Releases without a lineage did not note their last edit either.
  if (is_split(copy, group) || (copy.lineage.empty() && has_outcome_unknown_to(group, copy))) {
    keep_only_access_of(merged, group);
    dispute_differences(merged, group, copy);
  }
  merged.keyed_changes = copy.keyed_changes;
  merged.last_edit = copy.last_edit;
  merged.last_edit_us = copy.last_edit_us;
  merged.restoring = copy.restoring;
  merged.restored_from = copy.restored_from;
  merged.restored_term = copy.restored_term;
  merged.restored_losses = copy.restored_losses;
  merged.archive = copy.archive;
  merged.standby = copy.standby;
  merged.has_handed_over = copy.has_handed_over;
  return merged;
}

std::optional<Catalog> mend_split(const Catalog& group, const Catalog& copy, std::uint64_t seed) {
  if (!is_split(copy, group)) return std::nullopt;
  Catalog mended = reconcile(group, group, seed);
  keep_only_access_of(mended, copy);
  keep_tables_of(mended, copy);
  dispute_differences(mended, group, copy);
  return mended;
}

}  // namespace th
