#pragma once

#include "catalog/changes.h"

// The entries of the catalog's log. Each is harmless to repeat, and its outcome is an encoded Result<>.
namespace th {

// The first entry.
struct FoundCatalog {
  Catalog genesis;
};

// A user's change, applied at most once.
//
// An entry may commit long after it was proposed, and nodes act on their copies meanwhile. So a change that erases rows
// or switches a service's code takes two. The first only records an Intent, and is refused with kAnnounced. Once that
// version is the floor of every partition or result group, and only within the deadline, the asker sends the second,
// which names it. However late that commits, no row has been acknowledged since, and no call has run on an old copy.
struct RequestChange {
  std::uint64_t id = 0;
  std::uint64_t seen_version = 0;  // A version from before the request was first sent.
  CatalogChange change;
  std::optional<ChangeKey> key;  // The id tells a node's own resends, and this the client's, through any node.
  std::optional<Author> author;
  // False in the entries of format 3 and earlier, which must still apply as they did: in one step, and with the keys of
  // all principals in one list.
  bool guarded = false;
  std::uint64_t intent = 0;       // The id of the first entry.
  std::int64_t wall_us = 0;       // On the clock of the node that asks.
  bool notes_old_tables = false;  // See Catalog::old_tables. False in the entries of earlier releases.
  bool draws_ids = false;         // With `id` as the seed. False likewise.
};
inline constexpr const char* kAnnounced = "announced";

// Records a new node, a new disk or a new profile.
struct JoinNode {
  Member member;
  NodeProfile profile;
  Incarnation replaces;  // What the joiner saw on record, so that a late copy cannot undo a later join.
};

using Moves = std::map<GroupId, std::vector<NodeId>>;

// The decisions of the catalog's leader. They apply only to the version that they were made for.
struct Govern {
  std::uint64_t seen_version = 0;
  std::map<NodeId, NodeState> states;
  std::vector<GroupId> settled;
  Moves placed;
  std::optional<std::int64_t> time_us;
  std::uint64_t lineage_seed = 0;  // Begins the lineage of a catalog that has none.
  std::map<NodeId, std::int64_t> silences_us;
  std::map<NodeId, NodeRoom> rooms;
  std::vector<NodeId> lapsed;  // No lease is as old as their dismissal or replacement.
  std::optional<LeaseTerm> lease;
  std::vector<std::uint64_t> abandoned;          // Intents.
  bool may_have_forgotten = false;               // The group may have gone on from an old disk.
  Since<3, std::vector<TableId>> lapsed_stages;  // Their leases have ended.
  Since<3, bool> doubts_time;   // The clocks have come to disagree. Only the archive reads this, from the log.
  Since<4, bool> holds_expiry;  // The group has gone on by a declaration of loss that it has not recorded.

  bool concerns_nodes() const { return !states.empty() || !settled.empty() || !placed.empty(); }
  bool changes_anything() const {
    return concerns_nodes() || time_us || lineage_seed != 0 || !silences_us.empty() || !rooms.empty() ||
           !lapsed.empty() || lease || !abandoned.empty() || may_have_forgotten || !lapsed_stages->empty() ||
           *doubts_time;
  }
};

// Takes the catalog past a copy of another history. See reconcile().
struct ReplaceCatalog {
  std::uint64_t seen_version = 0;
  Catalog catalog;
};

// Every partition has this job in its log.
struct FinishTableJob {
  std::string name;
  TableJob job;  // A salvage that has found no row comes back as a drop.
};

// Only in the logs of 0.6.0 and earlier.
struct DemoteStage {
  Digest native{};
  std::uint32_t stage = 0;
  std::string why;
};

// Which nodes have not heard of a change is known only after its commit. The first such list under a key is the one
// that every answer gives.
struct NoteUnheard {
  ChangeKey key;
  std::vector<NodeId> nodes;
};

// A partition still has this table. If it has been dropped, every partition is told so again. See TableKeeper.
struct RepeatDrop {
  TableId table;
  Since<4, FoundTable> found;  // A forgotten table is recovered instead.
};

// Only releases that counted their ids wrote this, after a rescue.
struct SkipIds {
  TableId last_table;
  PrincipalId last_principal;  // None in the entries of 0.5.0.
};

// A partition has a later definition of the table than the catalog, which has forgotten it in a rescue. Rows may have
// values in its columns, and those are known by their positions, so the catalog takes the definition back.
struct RecallTable {
  TableId table;
  std::uint64_t version = 0;
  Schema schema;
};

// See Catalog::last_purge. From level 2 on, as is the next.
struct NotePurge {
  Epoch ended;
};

// Does what DeclareLost::ends_tokens would have done, for a request that ended before its entry was committed.
struct EndTokens {
  Author author;
  std::uint32_t seen_endings = 0;  // Catalog::token_endings, so that it acts once.
  bool operator==(const EndTokens&) const = default;
};

// A partition has dropped this table for a successor, in a swap that the catalog has forgotten. The successor has the
// only copy of the rows, so the catalog makes the swap again. From level 3 on.
struct RecallSwap {
  TableId replaced;
  RecallTable successor;
};

using CatalogCommand =
    std::variant<FoundCatalog, RequestChange, JoinNode, Govern, FinishTableJob, ReplaceCatalog, DemoteStage,
                 NoteUnheard, RepeatDrop, SkipIds, RecallTable, NotePurge, EndTokens, RecallSwap>;

inline bool doubts_time(const CatalogCommand& command) {
  const auto* govern = std::get_if<Govern>(&command);
  return govern != nullptr && *govern->doubts_time;
}

// Raises the catalog's version if it changes anything, by one but for FoundCatalog and ReplaceCatalog. The same on
// every node.
Result<> apply_command(Catalog& catalog, const CatalogCommand& command);

// Leaves the catalog as it was if it fails. For `id_seed`, see catalog/ids.h.
Result<> apply_change(Catalog& catalog, const CatalogChange& change, std::uint64_t id_seed = 0);

// What the change must announce first. Nothing if it takes one entry, or will be refused.
std::optional<Intent> first_step(const Catalog& catalog, const CatalogChange& change);

std::unexpected<Error> key_forgotten();
std::unexpected<Error> table_busy(const std::string& name);

// The names of dropped tables are forgotten, so the job gets a name that no table can have.
void queue_drop_again(Catalog& catalog, TableId table);

// For a command that is about to raise the version.
void set_state(Catalog& catalog, NodeId node, NodeState state);

// Fails if the drain would leave fewer data nodes than replicas, counting those in the given states.
Result<> check_nodes_left(const Catalog& catalog, const DrainNode& drain, std::initializer_list<NodeState> counted);

// The lives of a node's disk that a declaration is about.
Result<std::vector<Member>> lost_members(const Catalog& catalog, const DeclareLost& declared);

}  // namespace th
