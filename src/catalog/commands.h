#pragma once

#include "catalog/changes.h"

// The entries of the catalog's log. Each is harmless to repeat, and its outcome is an encoded Result<>.
namespace th {

// The first entry.
struct FoundCatalog {
  Catalog genesis;
};

// A user's change, applied at most once.
struct RequestChange {
  std::uint64_t id = 0;
  std::uint64_t seen_version = 0;  // A version from before the request was first sent.
  CatalogChange change;
  std::optional<ChangeKey> key;  // The id tells a node's own resends, and this the client's, through any node.
  std::optional<Author> author;
};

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

  bool concerns_nodes() const { return !states.empty() || !settled.empty() || !placed.empty(); }
};

// Every partition has this job in its log.
struct FinishTableJob {
  std::string name;
  TableJob job;
};

using CatalogCommand = std::variant<FoundCatalog, RequestChange, JoinNode, Govern, FinishTableJob>;

// Raises the catalog's version by one if it changes anything. The same on every node.
Result<> apply_command(Catalog& catalog, const CatalogCommand& command);

// Leaves the catalog as it was if it fails.
Result<> apply_change(Catalog& catalog, const CatalogChange& change);

// For a command that is about to raise the version.
void set_state(Catalog& catalog, NodeId node, NodeState state);

// The lives of a node's disk that a declaration is about.
Result<std::vector<Member>> lost_members(const Catalog& catalog, const DeclareLost& declared);

}  // namespace th
