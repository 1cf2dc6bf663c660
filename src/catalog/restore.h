#pragma once

#include "catalog/changes.h"

// The catalog's part in a restore: it closes the cluster, and opens it with the backup's names in one change.
namespace th {

// Code::not_found unless this backup is on its way in.
Result<> check_restoring(const Catalog& catalog, std::string_view backup);
// A retryable refusal while any is.
Result<> check_whole(const Catalog& catalog);

// A retryable refusal unless the nodes that stored a version's files still keep them. An empty list passes.
Result<> check_keepers(const Catalog& catalog, const std::vector<NodeId>& stored_on);

// Takes over the tables and principals of another cluster's catalog. The tokens join its admin.
void adopt_saved(Catalog& catalog, const Catalog& saved, std::vector<TokenInfo> tokens, bool stands_in,
                 std::uint64_t id_seed);

Result<> run(Catalog& catalog, const BeginRestore& begin);
Result<> run(Catalog& catalog, const RestoreVersion& restore);
Result<> run(Catalog& catalog, const FinishRestore& finish, std::uint64_t id_seed = 0);

// Those whose expiry a restore of this catalog holds back. See Catalog::held_tables.
std::vector<std::string> tables_with_retention(const Catalog& catalog);
inline constexpr const char* kAdviceOnHeldTables =
    "A retention may have been changed in the time that is lost. Confirm or change each with `tallyhost table put`, or "
    "confirm all with `tallyhost accept-time`.";

}  // namespace th
