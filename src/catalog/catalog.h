#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/level.h"
#include "rows/column/schema.h"

namespace th {

enum class NodeRole : std::uint8_t { data, gateway };  // A gateway holds results and coordinates, but has no rows.

enum class NodeState : std::uint8_t {
  active,
  absent,    // Silent for a while. Its replicas wait for it.
  draining,  // Its replicas are moving away, on the operator's word.
  removed,   // Drained. It can only come back with an empty disk.
  dead,      // Silent for too long, or declared lost. Its replicas are made again elsewhere.
};

std::string_view to_string(NodeState state);
constexpr bool expected_up(NodeState state) { return state == NodeState::active || state == NodeState::draining; }
constexpr bool dismissed(NodeState state) { return state == NodeState::removed || state == NodeState::dead; }

// What a node's disk still takes.
enum class NodeRoom : std::uint8_t { ample, no_rows, no_results };

// What a node says of itself.
struct NodeProfile {
  std::string address;  // For peers: "host:port".
  std::string url;      // For clients.
  std::string zone;
  NodeRole role = NodeRole::data;
  Release release;  // It has no name before 0.7.0.
  bool operator==(const NodeProfile&) const = default;
};

struct NodeInfo {
  Incarnation incarnation;
  NodeProfile profile;
  NodeState state = NodeState::active;
  std::vector<Incarnation> former;  // The latest few.
  std::uint64_t dismissed_at = 0;   // The version that last made it dead or removed.
  // The version that last gave its id to another disk or address. Both are cleared once no lease can be as old.
  std::uint64_t replaced_at = 0;
  std::int64_t silent_us = 0;  // For at least this long, the catalog's leaders have had no answer from it.
  NodeRoom room = NodeRoom::ample;

  // A draining node keeps that state when it falls silent.
  bool up() const { return state == NodeState::active || (state == NodeState::draining && silent_us == 0); }
  bool has_room(GroupKind kind) const {
    return kind == GroupKind::catalog ||
           room < (kind == GroupKind::partition ? NodeRoom::no_rows : NodeRoom::no_results);
  }
};

struct TableInfo {
  TableId id;
  std::uint64_t version = 0;
  Schema schema;
  bool keeps_sources = false;       // Since it was made. Otherwise it may hold files of which there is no SourceRecord.
  Since<2, bool> marks_plain_rows;  // Likewise. See Contents::UserTable::has_plain_rows.
  Since<3, TableId> first_id;       // None until a swap. See first_generation().
  Since<3, std::string> mirror;     // The source that alone may insert and update, if any.
  Since<3, std::uint64_t> checked_losses;  // Catalog::losses() when its sources' records last matched its rows.

  // Each swap gives a table a new id. The keys of writes and the deleted versions are kept under this one.
  TableId first_generation() const { return *first_id ? *first_id : id; }
};

// A hidden table that is being filled, to take the place of the one with its name. See catalog/staging.h.
struct StagedTable {
  TableInfo table;  // As it will be after the swap.
  TableId replaces;
  std::uint64_t replaces_version = 0;
  std::uint64_t holder = 0;     // Tells the request that began it.
  std::uint64_t renewals = 0;   // The lease ends when this has stood still for Limits::stage_lease.
  Since<4, PrincipalId> owner;  // Who began it. No other writer may end it.

  bool operator==(const StagedTable& other) const { return table.id == other.table.id && renewals == other.renewals; }
};

// From here on, the partitions take no writes for the table from a node whose catalog is older.
struct TableFence {
  TableId table;
  std::uint64_t catalog_version = 0;

  bool operator==(const TableFence&) const = default;
};

// A create, alter or drop that is on its way to the partitions. One whose name has a '#' names no table at its end.
struct TableJob {
  TableInfo table;
  bool drop = false;
  Since<3, TableFence> fence;
  Since<4, TableId> salvages;  // See queue_salvage().
};

// One version of a table, whatever swaps it goes through.
struct TableMoment {
  TableId first_generation;
  std::uint64_t version = 0;
  // Of the columns that it had then, those that a new schema has left out. No later column answers to these names.
  Since<4, std::vector<std::string>> lost_names;

  bool operator==(const TableMoment&) const = default;
};

struct ServiceVersion {
  std::uint32_t number = 0;
  Digest artifact{};                // SHA-256 of the .wasm.
  Digest native{};                  // SHA-256 of what the cluster compiled from it.
  std::vector<std::string> tables;  // All that it may read.
  std::string deployed_by;
  std::int64_t deployed_us = 0;
  // Those of its tables whose columns had been changed by its deploy. See schema_seen_by().
  Since<3, std::map<std::string, TableMoment>> seen_tables;
};

// Tells a version from all others, also from those of other services with the same .wasm.
struct VersionMark {
  static VersionMark of(const ServiceVersion& version) {
    return {version.artifact, version.number, version.deployed_us};
  }
  auto operator<=>(const VersionMark&) const = default;

  Digest artifact{};
  std::uint32_t number = 0;
  std::int64_t deployed_us = 0;
};

struct ServiceInfo {
  std::vector<ServiceVersion> versions;  // The latest few, oldest first. The last is live.
  std::uint64_t changed_at = 0;          // The version of the catalog that made it so.
};

// Names of services or tables; "*" stands for all.
struct Rights {
  bool admin = false;
  std::vector<std::string> call;
  std::vector<std::string> write;
  std::vector<std::string> read;  // Debug reads, and granting the table to a service.
  std::vector<std::string> deploy;

  bool operator==(const Rights&) const = default;
};

struct TokenInfo {
  Digest hash{};  // SHA-256 of the token.
  std::int64_t created_us = 0;
  // Of the cluster's first token, which derives from this and the nodes' secret. A principal gets one such token.
  Since<4, Digest> salt;
};

struct PrincipalInfo {
  PrincipalId id;  // Never reused.
  Rights rights;
  std::vector<TokenInfo> tokens;
  std::uint64_t narrowed_at = 0;  // The version that last took a right away.
  std::optional<std::uint32_t> other_ordinal;
  bool stands_in = false;  // A restore made this admin, and nobody has put a principal of its name since.

  // What the digests of its keyed writes rest on. It is a hash of its name, so a principal that is made again after a
  // rescue or a restore doubles no rows. Releases before 0.7.0 numbered principals in the order of their making.
  std::uint32_t ordinal() const { return other_ordinal.value_or(id.value); }
  // What an admin has that a restore made. Counting never reaches it.
  std::uint32_t stand_in_ordinal() const { return ~id.value; }
};

// How a recent change ended, so that a repeat of it gets the same answer.
struct ChangeOutcome {
  std::uint64_t id = 0;
  std::uint64_t version = 0;
  Result<> outcome;
};

// A client's Idempotency-Key on a change.
struct ChangeKey {
  std::array<std::uint8_t, 16> id{};
  std::uint64_t fingerprint = 0;  // Of the request. The same id with another fingerprint is Code::key_reused.
};

// How the change under a key ended, for good.
struct KeyedChange {
  ChangeKey key;
  std::uint64_t version = 0;
  Result<> outcome;
  Bytes made;             // The encoded ServiceVersion of a deploy or rollback, or the TokenInfo of a new token.
  PrincipalId principal;  // Whose key it is.
  std::optional<std::vector<NodeId>> unheard;  // Of the first answer. See NoteUnheard.
};

// A change that takes two entries, and has had its first. See RequestChange.
struct Intent {
  std::string table;    // Takes no writes meanwhile. Or:
  std::string service;  // Is not called meanwhile without a fresh catalog.
};

// The longest that any node may trust its copy of the tokens. It is the least `token_lease` among the nodes.
struct LeaseTerm {
  std::int64_t us = 45'000'000;  // For catalogs of format 3 or earlier, the default of those releases.
  // A longer term, which copies from before the version `shortened_at` still go by. Zero once all such leases are over.
  std::int64_t earlier_us = 0;
  std::uint64_t shortened_at = 0;
};

// Names one version of one history of the catalog.
struct Stamp {
  std::uint64_t version = 0;
  std::uint64_t hash = 0;  // Zero before the lineage has begun.
};

// A restore that has begun and not finished.
struct Restoring {
  std::string backup;
  std::map<std::string, ServiceInfo> services;  // Compiled so far.
  // The latest runs of the command that began after the last declare-lost. Groups may have lost the steps of others.
  std::vector<std::uint32_t> runs;
};

inline constexpr Level kStandbyLevel = 3;

// How far a standby has come in its primary's archive.
struct StandbyCursor {
  Epoch base;                  // That it was last filled from.
  std::uint64_t opens_at = 0;  // The first segment before which that base and its logs are a cut.
  std::uint64_t segment = 0;   // The next.
  Epoch writer;                // Of the one before.
  LogIndex catalog_index;
  Term newest_term;  // Of all the primary's call ids.
  std::int64_t time_us = 0;
  Since<4, Epoch> span;  // The base of the one that it has last read.
};

// A cluster that follows another's archive. See catalog/standby.h.
struct Standby {
  enum class Stage : std::uint8_t {
    none,
    empty,        // A fill is due.
    filling,      // From the cursor's base.
    catching_up,  // The groups have that base, each of another moment.
    following,
    asked,   // To become the primary, at level 3.
    ending,  // It takes no more of the archive.
    promoted,
  };

  Stage stage = Stage::none;
  std::string place;
  std::uint64_t label = 0;  // The id of the archive there.
  ClusterId primary;
  std::vector<TokenInfo> own_tokens;  // Of the admin that it was formed with.
  std::uint64_t turn = 0;             // Counts the changes that void what its leader had in mind.
  std::uint32_t fill = 0;
  StandbyCursor cursor;
  Bytes primary_catalog;             // Encoded, at the cursor.
  Epoch primary_purge;               // Its last_purge.
  std::map<Digest, Digest> natives;  // What this cluster has compiled from each module.
  bool awaits_primary = false;       // Whether the promotion has asked the primary to hand over,
  bool has_all = false;              // and whether that has done so.
  Since<4, bool> is_asked;           // In place of Stage::asked, so that it outlasts a fill.

  bool operator==(const Standby& other) const { return stage == other.stage && turn == other.turn; }
};

// No longer used. Formats 5 to 7 held the expiry of rows back after a restore.
struct ExpiryHold {
  std::int64_t at_us = 0;
  std::int64_t until_us = 0;
};

// The columns that order the rows of one partition key, the most significant first. A string column is "NAME as text",
// since "10" comes before "9". All other types order by value.
using RowOrder = std::vector<std::string>;
RowOrder row_order(const Schema& schema);

using Placement = std::vector<std::vector<NodeId>>;

// One version of the catalog. Every node keeps a copy, which may be a little behind.
struct Catalog {
  ClusterId cluster;  // None until the cluster is formed.
  std::uint64_t version = 0;
  std::uint32_t partitions = 0;
  std::uint32_t replicas = 0;
  std::map<NodeId, NodeInfo> nodes;
  Placement placement;                      // By GroupId: where its replicas should be, preferred leader first.
  std::map<std::string, TableInfo> tables;  // Only those that every partition knows.
  std::map<std::string, ServiceInfo> services;
  std::map<std::string, PrincipalInfo> principals;

  std::map<GroupId, std::vector<NodeId>> moving;  // Groups not yet where `placement` says, and where they were.
  std::vector<Member> lost;
  std::map<std::string, TableJob> table_jobs;
  TableId last_table;  // Of the ids that were counted, as for the next. See catalog/ids.h.
  PrincipalId last_principal;
  std::vector<ChangeOutcome> outcomes;  // Of every change after version `forgotten`, oldest first.
  std::uint64_t forgotten = 0;

  bool ever_deployed = false;
  std::optional<Restoring> restoring;
  std::string restored_from;
  Term restored_term;  // Added to the term of each new call id, which so comes after every restored one.

  std::vector<KeyedChange> keyed_changes;  // Each principal's latest few thousand, oldest first.
  std::uint64_t narrowed_at = 0;           // The version that last took a right or a token from any principal.
  std::int64_t time_us = 0;                // The time by which rows expire; see Timekeeper. Zero until it is first set.
  // For each listed .wasm, the partition column of each table that was dropped under it, as it first was.
  std::map<Digest, std::map<std::string, Column>> former_keys;

  // For each of the latest versions, this one last, a hash of all the commands up to it. The rescue from a lost
  // majority takes the catalog's group back in time, and then a number alone no longer names a version.
  std::vector<std::uint64_t> lineage;
  std::uint64_t last_edit = 0;  // The id of the latest request that changed a table, a service or a principal.
  LeaseTerm lease;
  std::map<std::uint64_t, Intent> intents;  // By the id of their request.
  std::uint64_t service_removed_at = 0;     // The version that last removed any.
  // Only for replaying DemoteStage, which raises `version` unless its stage is here already.
  std::map<Digest, std::map<std::uint32_t, std::string>> demoted;
  // The parts of `lost` that single commands have named. None lies within another. Format 4 and earlier noted none.
  std::vector<std::vector<Member>> declarations;
  std::int64_t last_edit_us = 0;  // When `last_edit` was asked for, or else just after the edit before it.
  ExpiryHold expiry_hold;
  // For moving groups, the disks that their new nodes had when they were chosen. No earlier disk has had the group.
  std::map<GroupId, std::vector<Member>> chosen;
  std::uint32_t spent_ids = 0;  // Ids of principals that took no place in the count. See PrincipalInfo::ordinal().
  TableId skipped_table;        // No new table gets an id up to this. See SkipIds.
  // The tables as they were before the first change by release 0.5.0 or later. Releases before 0.3.0 kept a write's key
  // only under its table's id, so a repeat must find that id after a drop.
  std::optional<std::map<std::string, TableId>> old_tables;
  std::vector<TableId> drawn_tables;  // The ids that were drawn, oldest first, as for the next. See catalog/ids.h.
  std::vector<PrincipalId> drawn_principals;
  // A table was made since the last rescue, so no later copy of the catalog can bring back one that it forgot.
  bool disowns_forgotten_tables = false;
  // On these, two copies differed that a release before 0.3.0 had split. They wait for the operator. See reconcile().
  std::vector<std::string> disputed_tables;
  std::vector<std::string> disputed_services;
  std::string archive;  // Where the cluster keeps one, if it does.
  Level level = kFirstLevel;
  // Tables whose rows do not expire until the operator has confirmed the retention, since a restore or a rescue may
  // have forgotten that it was lengthened.
  Since<2, std::vector<std::string>> held_tables;
  Since<2, std::uint32_t> token_endings;  // How often a rescue has ended the tokens. See DeclareLost.
  Since<2, Epoch> last_purge;             // When the nodes had purged their files. For archives that were stopped then.
  // For a version that has outlived tables, the order of one key's rows in each. A rollback inherits them.
  Since<2, std::map<VersionMark, std::map<std::string, RowOrder>>> former_orders;
  Since<2, std::vector<Member>> restored_losses;  // The costly_losses() of the cluster that this one was restored from.
  Since<3, std::map<std::string, StagedTable>> staged;  // By the name of the table that each replaces.
  Since<3, std::uint64_t> loss_chain;                   // A hash of every costly declaration. See losses().
  Since<3, Standby> standby;
  Since<3, bool> has_handed_over;  // To its standby, for good.

  bool is_standby() const { return !standby->place.empty(); }
  bool has_had_tables() const { return last_table || !drawn_tables.empty(); }
  std::uint32_t last_ordinal() const { return last_principal.value - spent_ids; }
  Stamp stamp() const { return {version, lineage.empty() ? 0 : lineage.back()}; }
  // Whether this catalog is known to be that version, or to come from it.
  bool includes(Stamp stamp) const;
  // Whether an intent names the table, or the service. A table is also closing until its last generation is dropped.
  bool is_closing(std::string_view table) const;
  bool is_switching(std::string_view service) const;
  // Whether the table was dropped, or is forgotten for good. Some partitions may still have it.
  bool has_dropped(TableId table) const;

  // Notes that one command has named these disks, as far as they are in `lost`.
  void note_declaration(std::vector<Member> named);
  // The disks whose declared loss may have taken acknowledged rows, in order.
  std::vector<Member> costly_losses() const;

  // Changes with each declaration that may have taken acknowledged rows, and never returns to an earlier value. Zero
  // until the first.
  std::uint64_t losses() const;

  // The table of that name. With an id, it is the table or its stage, whichever has the id. Null if there is none.
  const TableInfo* find_table(const std::string& name, std::optional<TableId> id = std::nullopt) const;
  // The table or stage with this id, and its name. Both are null if there is none.
  std::pair<const std::string*, const TableInfo*> find_table(TableId id) const;
  // Null unless a replacement of that table is being filled.
  const StagedTable* stage_of(const std::string& name) const;
  // Every table and every stage, with its name: all that holds rows.
  std::vector<std::pair<std::string, const TableInfo*>> tables_and_stages() const;
  // Whether a rescue may have parted the table's rows from its sources' records.
  bool is_closed_to_sources(const TableInfo& table) const { return *table.checked_losses != losses(); }

  // One of `tables`, as it will be once its job has ended.
  const TableInfo& coming_table(const std::string& name) const;
  // Null if no change is remembered under the key's id.
  const KeyedChange* find(const ChangeKey& key) const;
  // Code::not_found unless the service has such a version.
  Result<const ServiceVersion*> find(const std::string& service, std::uint32_t number) const;
  // Null if there is no such node.
  const NodeInfo* find(NodeId node) const;
  // Those that have not been removed, whether or not they answer.
  std::vector<NodeId> current_nodes() const;
  // Whether this life of the node's disk is the one on record.
  bool names(Member member) const;
  // Whether it is that one, or one of the node's former ones.
  bool remembers(Member member) const;
  // Whether the node is the group's preferred leader.
  bool prefers(GroupId group, NodeId node) const;
  // The group's placement, as the voters that it should have.
  std::vector<Member> voters(GroupId group) const;
  // Every node that may hold a replica of the group.
  std::vector<NodeId> holders(GroupId group) const;
  // The earlier disks of those nodes that may have had a replica of it, oldest first.
  std::vector<Member> former_holders(GroupId group) const;
  // The .wasm and the native code of every version, also of those that a restore has brought so far.
  std::set<Digest> artifacts() const;
  // The most of a group's `width` replicas that one zone must hold, if they are spread over these nodes.
  std::size_t zone_share(const std::vector<NodeId>& among, std::size_t width) const;
};

}  // namespace th
