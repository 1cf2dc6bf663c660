#pragma once

#include <atomic>
#include <memory>
#include <variant>

#include "catalog/catalog.h"
#include "catalog/forgotten.h"

// What users can ask of the catalog.
namespace th {

// The same schema again is a success. For the others, see catalog/columns.h. Column ids count from 1 in order.
struct DefineTable {
  std::string name;
  Schema schema;
  bool keeps_sources = false;       // For a new table. False in the entries of releases before 0.7.0.
  Since<3, std::uint64_t> checked;  // The readers_mark() under which the asker found that it breaks nothing.
};
struct RemoveTable {
  std::string name;
};

// Makes this the live version and gives it the next number.
struct ActivateService {
  std::string name;
  ServiceVersion version;
  std::optional<std::uint64_t>
      unchanged_since;                          // Refused if the service was changed after this version of the catalog.
  std::vector<NodeId> stored_on;                // Refused unless these are still the catalog's replicas.
  std::optional<ServiceVersion> rolls_back_to;  // Refused unless this version is still listed.
  bool only_a_repeat = false;                   // It has no version, and asks for the answer under its key.
  Since<3, std::uint64_t> checked;  // Refused unless this is still the columns_mark() of the version's tables.
};
struct RemoveService {
  std::string name;
};

// Creates the principal or replaces its rights. No change may leave the cluster without an admin's token.
struct PutPrincipal {
  std::string name;
  Rights rights;
};
struct RemovePrincipal {
  std::string name;
};
struct AddToken {
  std::string principal;
  TokenInfo token;
};
struct RevokeToken {
  std::string principal;
  Digest hash{};
};

// Moves everything off the node, then marks it removed.
struct DrainNode {
  NodeId node;
  std::vector<NodeId> with;  // More nodes. All are drained, or none.
};
// The node's disk is gone for good. If the node runs on a new disk, this speaks of its earlier ones.
struct DeclareLost {
  NodeId node;
  Incarnation running;          // Filled in by Cluster::change(), as are the rest.
  Incarnation on_record;        // When `running` was found out. A disk that joins afterwards is not declared lost.
  std::vector<NodeId> command;  // All that the operator's command names. Empty in entries of format 4 and earlier.
  std::vector<Incarnation> forgotten;  // Disks of the node that groups list, and that the catalog has no record of.
  // The catalog may have forgotten revocations, so every token ends but the author's.
  Since<2, bool> ends_tokens;
  // Some group may go on without acknowledged writes. See may_lose_writes().
  Since<4, bool> is_rescue;
};

// Closes a new cluster to all but the restore of this backup.
struct BeginRestore {
  std::string backup;
  std::uint32_t partitions = 0;
  std::uint32_t run = 0;      // A random number for each run of the command. Zero in the entries of earlier releases.
  Level level = kFirstLevel;  // Of the backup.
};
// A service's versions come in order, and keep their numbers.
struct RestoreVersion {
  std::string backup;
  std::string service;
  ServiceVersion version;
  std::vector<NodeId> stored_on;  // As in ActivateService.
};
// Every group is filled. Opens the cluster with the tables and principals of `saved`.
struct FinishRestore {
  std::string backup;
  Catalog saved;
  Term newest_term;                // Of all the restored call ids.
  std::int64_t hold_until_us = 0;  // No longer used,
  std::int64_t now_us = 0;         // nor is this.
  std::uint32_t run = 0;           // As in BeginRestore.
  Since<2, bool> holds_expiry;     // See Catalog::held_tables.
};

// An operator's word on what time it is, which lets the expiry of rows jump there.
struct AcceptTime {
  std::int64_t time_us = 0;
};

// An empty place stops the archive.
struct SetArchive {
  std::string place;
};

// Raises the level to the newest that some node's program has, unless another's lacks it.
struct FinishUpgrade {};

// The rest need kStagingLevel. See catalog/staging.h.

// Opens an empty stage, in place of any other.
struct BeginStage {
  std::string name;
  TableId table;              // Refused unless the table still has this id,
  std::uint64_t version = 0;  // and this version.
  std::string mirror;         // What the swap makes it a mirror of. Refused if it is the mirror of another source.
  std::uint64_t holder = 0;   // A repeat with the same opens no other.
  Since<3, std::optional<Schema>> schema;  // Or else the table's.
  Since<4, bool> forgets_deleted;  // Otherwise it is refused if another partition_by alone would lose those versions.
};
struct RenewStage {
  std::string name;
  TableId stage;
};
// Gives the stage the name, and drops the table. A repeat succeeds.
struct SwapStage {
  std::string name;
  TableId stage;
  std::uint64_t checked = 0;  // As in DefineTable, if the stage has a new schema.
};
// Succeeds also if the stage is no longer open. Then it may have been swapped in.
struct AbandonStage {
  std::string name;
  TableId stage;
};
// Makes the table a mirror of the source, or ends that.
struct SetMirror {
  std::string name;
  TableId table;
  std::string source;
  bool ends = false;  // Succeeds also if the table is no mirror. It abandons that source's stage.
};
// The operator's word that the table's rows and its sources' records match.
struct ReopenTable {
  std::string name;
  TableId table;
  std::uint64_t losses = 0;  // Refused unless Catalog::losses() is still this.
};
// For a purge: the partitions drop those of these tables and stages that the catalog does not list.
struct DisownForgotten {
  std::vector<TableId> tables;
  Since<4, std::vector<FoundTable>> found;  // Of those. Forgotten tables among them are recovered instead.
};

// The rest are of catalog/standby.h.

// Makes a new cluster a standby, or gives a standby another archive of its primary.
struct BeginStandby {
  std::string place;
  std::uint64_t label = 0;
  ClusterId primary;
  std::uint32_t partitions = 0;
};

// From the leader, once every group has come as far.
struct AdvanceStandby {
  std::uint64_t turn = 0;  // Refused unless Standby::turn is still this.
  Standby::Stage stage = Standby::Stage::none;
  std::uint32_t fill = 0;
  StandbyCursor cursor;
  Bytes primary_catalog;  // Empty if it is as it was.
  bool has_all = false;
};

struct AskPromotion {
  bool awaits_primary = false;
};

// In the primary.
struct HandOver {};

// These two need kColumnsLevel. A repeat of either succeeds. See catalog/columns.h.
struct RenameColumn {
  std::string name;  // Of the table.
  std::string column;
  std::string new_name;
  std::uint64_t checked = 0;  // As in DefineTable.
};
struct DropColumn {
  std::string name;
  std::string column;
  std::uint64_t checked = 0;
};

using CatalogChange =
    std::variant<DefineTable, RemoveTable, ActivateService, RemoveService, PutPrincipal, RemovePrincipal, AddToken,
                 RevokeToken, DrainNode, DeclareLost, BeginRestore, RestoreVersion, FinishRestore, AcceptTime,
                 SetArchive, FinishUpgrade, BeginStage, RenewStage, SwapStage, AbandonStage, SetMirror, ReopenTable,
                 DisownForgotten, BeginStandby, AdvanceStandby, AskPromotion, HandOver, RenameColumn, DropColumn>;

// Who asks for a change. It is made only if the token still has the rights by which it was allowed.
struct Author {
  Digest token{};
  Rights rights;
  bool operator==(const Author&) const = default;
};

// The request that a change comes from. All is empty for one that the cluster makes itself.
struct ChangeOrigin {
  std::optional<ChangeKey> key;
  std::optional<Author> author;
  std::optional<Instant> arrived;  // On this node's clock. The deadline counts from then.
  // For DeclareLost: the other nodes that the same command declares lost, and whether its client has hung up.
  std::vector<NodeId> lost_with;
  std::shared_ptr<const std::atomic<bool>> given_up;
  bool keeps_tokens = false;  // The operator's word that no revocation was lost with those disks.
};

// The nodes that may not know of an acknowledged change yet.
using Unheard = std::vector<NodeId>;

}  // namespace th
