#include "catalog/restore.h"

#include <algorithm>

#include "base/codec.h"
#include "base/contains.h"
#include "catalog/ids.h"
#include "catalog/staging.h"

namespace th {
namespace {

constexpr std::size_t kRunsKept = 64;

bool has_token(const Catalog& catalog, const Digest& hash) {
  return std::ranges::any_of(catalog.principals, [&](const auto& named) {
    return std::ranges::count(named.second.tokens, hash, &TokenInfo::hash) > 0;
  });
}

// So that whoever restores is not locked out. They join the backup's "admin", and with it its idempotency keys.
void keep_admin_tokens(Catalog& catalog, std::vector<TokenInfo> tokens, bool stands_in, std::uint64_t id_seed) {
  std::erase_if(tokens, [&](const TokenInfo& token) { return has_token(catalog, token.hash); });
  if (tokens.empty()) return;
  std::string name = "admin";
  for (unsigned number = 2; catalog.principals.contains(name) && !catalog.principals[name].rights.admin; ++number) {
    name = fmt::format("admin-{}", number);
  }
  PrincipalInfo& admin = catalog.principals[name];
  if (!admin.id && id_seed != 0) admin = new_principal(catalog, name, id_seed);
  if (!admin.id) {  // As earlier releases did it.
    admin = {catalog.last_principal = catalog.last_principal.next(), {.admin = true}};
    if (stands_in) {
      admin.other_ordinal = admin.stand_in_ordinal();
      admin.stands_in = true;
      ++catalog.spent_ids;
    }
  }
  admin.rights.admin = true;
  admin.tokens.insert(admin.tokens.end(), tokens.begin(), tokens.end());
}

// A repeat under such a key must not hand out a token that does not work.
void disown_tokens_left_out(Catalog& catalog) {
  for (KeyedChange& change : catalog.keyed_changes) {
    const Result<TokenInfo> token = decode<TokenInfo>(change.made);
    if (!token || has_token(catalog, token->hash)) continue;
    change.outcome = fail(Code::conflict, "token_not_restored", "this key's token was not restored; use a new key");
    change.made.clear();
  }
}

}  // namespace

std::vector<std::string> tables_with_retention(const Catalog& catalog) {
  std::set<std::string> names;
  for (const auto& [name, table] : catalog.tables) {
    if (catalog.coming_table(name).schema.retention_s > 0) names.insert(name);
  }
  for (const auto& [name, job] : catalog.table_jobs) {
    if (!job.drop && job.table.schema.retention_s > 0) names.insert(name);
  }
  return {names.begin(), names.end()};
}

Result<> check_restoring(const Catalog& catalog, std::string_view backup) {
  if (catalog.restoring && catalog.restoring->backup == backup) return {};
  return fail(Code::not_found, "no_restore", "the cluster is not being restored from backup {}", backup);
}

Result<> check_whole(const Catalog& catalog) {
  if (!catalog.restoring) return {};
  if (catalog.is_standby())
    return fail(Code::unavailable, "restoring", "this standby is being filled from its archive");
  return fail(Code::unavailable, "restoring", "the cluster is being restored from backup {}",
              catalog.restoring->backup);
}

Result<> check_keepers(const Catalog& catalog, const std::vector<NodeId>& stored_on) {
  if (stored_on.empty() || std::ranges::is_permutation(stored_on, catalog.placement[kCatalogGroup.value])) return {};
  return fail(Code::unavailable, "overtaken", "the nodes that keep the services' files changed while this deploy ran");
}

Result<> run(Catalog& catalog, const BeginRestore& begin) {
  const auto refuse = [](std::string_view why) {
    return fail(Code::conflict, "not_empty", "the cluster {}; a restore needs a new one", why);
  };
  if (check_restoring(catalog, begin.backup)) {
    std::vector<std::uint32_t>& runs = catalog.restoring->runs;
    if (!contains(runs, begin.run)) runs.push_back(begin.run);
    if (runs.size() > kRunsKept) runs.erase(runs.begin());
    return {};
  }
  if (catalog.restoring) return refuse("holds a part of backup " + catalog.restoring->backup);
  if (catalog.restored_from == begin.backup) return refuse("has already been restored from this backup");
  if (catalog.has_had_tables() || catalog.ever_deployed || catalog.principals.size() > 1 ||
      !catalog.restored_from.empty()) {
    return refuse("has or has had tables, services or further principals");
  }
  if (!catalog.archive.empty())
    return fail(Code::conflict, "archiving", "the cluster keeps an archive; stop that until the restore is done");
  if (begin.level > catalog.level) {
    return fail(Code::conflict, kOtherLevel, "the backup is of level {} and the cluster at level {}; upgrade it first",
                begin.level, catalog.level);
  }
  if (begin.partitions != catalog.partitions) {
    return fail(Code::conflict, "partitions_differ", "the backup has {} partitions and the cluster has {}",
                begin.partitions, catalog.partitions);
  }
  catalog.restoring = Restoring{.backup = begin.backup, .runs = {begin.run}};
  return {};
}

Result<> run(Catalog& catalog, const RestoreVersion& restore) {
  if (!catalog.is_standby()) TH_TRY(check_restoring(catalog, restore.backup));
  TH_TRY(check_keepers(catalog, restore.stored_on));
  if (catalog.is_standby()) {
    Standby standby = *catalog.standby;
    standby.natives[restore.version.artifact] = restore.version.native;
    catalog.standby.set(catalog.level, std::move(standby));
    return {};
  }
  std::vector<ServiceVersion>& versions = catalog.restoring->services[restore.service].versions;
  if (versions.empty() || versions.back().number < restore.version.number) versions.push_back(restore.version);
  return {};
}

Result<> run(Catalog& catalog, const FinishRestore& finish, std::uint64_t id_seed) {
  if (catalog.restored_from == finish.backup) return {};
  TH_TRY(check_restoring(catalog, finish.backup));
  // An entry of an earlier release must keep its outcome.
  const bool is_earlier = finish.run == 0;
  if (!is_earlier && !contains(catalog.restoring->runs, finish.run))
    return fail(Code::conflict, "rescued",
                "disks were declared lost meanwhile, and may have taken restored rows along");
  if (*finish.holds_expiry) catalog.held_tables.set(catalog.level, tables_with_retention(finish.saved));
  adopt_saved(catalog, finish.saved, catalog.principals.begin()->second.tokens, /*stands_in=*/!is_earlier, id_seed);
  catalog.services = std::move(catalog.restoring->services);
  catalog.restored_term = std::max(finish.newest_term, finish.saved.restored_term);
  catalog.restored_from = finish.backup;
  catalog.restoring.reset();
  return {};
}

void adopt_saved(Catalog& catalog, const Catalog& saved, std::vector<TokenInfo> tokens, bool stands_in,
                 std::uint64_t id_seed) {
  catalog.tables = saved.tables;
  catalog.table_jobs = saved.table_jobs;
  catalog.last_table = saved.last_table;
  catalog.drawn_tables = saved.drawn_tables;
  catalog.drawn_principals = saved.drawn_principals;
  catalog.old_tables = saved.old_tables;
  catalog.principals = saved.principals;
  catalog.last_principal = saved.last_principal;
  catalog.spent_ids = saved.spent_ids;
  catalog.keyed_changes = saved.keyed_changes;
  // The old cluster's versions mean nothing here. Its old results still go by whether a principal has lost a right.
  for (KeyedChange& change : catalog.keyed_changes) change.version = 0;
  for (auto& [name, principal] : catalog.principals) principal.narrowed_at = std::min(principal.narrowed_at, 1UL);
  keep_admin_tokens(catalog, std::move(tokens), stands_in, id_seed);
  disown_tokens_left_out(catalog);
  catalog.former_keys = saved.former_keys;
  catalog.former_orders.set(catalog.level, *saved.former_orders);
  catalog.restored_losses.set(catalog.level, saved.costly_losses());
  catalog.loss_chain.set(catalog.level, saved.losses());
  catalog.staged = saved.staged;
  drop_stages_if(catalog, [](const StagedTable& /*its command spoke to the old cluster*/) { return true; });
  // Every node of this cluster knows of its mirrors from the start.
  for (auto& [name, job] : catalog.table_jobs) job.fence = {};
}

}  // namespace th
