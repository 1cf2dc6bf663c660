#pragma once

#include <optional>

#include "catalog/catalog.h"
#include "cluster/routing/proposer.h"
#include "partition/commands.h"

namespace th {

// Only in the notes of releases before 0.7.0, for a body that they numbered by its content.
struct SourceVerdict {
  std::uint64_t last_shared_row = 0;    // A deletion left the rows up to here to another file.
  std::optional<std::uint64_t> unused;  // The notes of release 0.3.0 have it.
};

// What a keyed write had done before a restore changed the number of partitions. The new ones have rows of several old
// ones, which may have applied their shares or not. So a repeat leaves out the rows of those that had.
struct FormerShares {
  struct Layout {
    std::uint32_t partitions = 0;
    std::vector<std::uint32_t> applied;  // As RowSet::stretches().
  };

  Result<WriteOutcome> total;
  std::vector<Layout> layouts;  // One for each such restore.
};

// The table as a keyed write was first read by it. It is kept with the key, and a repeat is read in the same way. Its
// rows then go to the partitions that remember them, however the table has been altered since.
struct KeyNote {
  TableId table;
  std::uint64_t version = 0;
  std::uint32_t columns = 0;
  ColumnId version_by;
  std::optional<SourceVerdict> source;
  std::optional<FormerShares> former;
  Since<4, TableId> generation;  // The id that the table had, which alone takes shares under this key.
};

// `home` is the generation of the table to which the key belongs.
KeyNote note_of(const TableInfo& table, TableId home, Level level);
// The table as it was when the note was made. The note must be of that table, and not of a later version.
TableInfo table_as_noted(TableInfo table, const KeyNote& note);

// The id under which a key is claimed. It differs from that of its rows, which the same partition may get.
WriteId claim_of(WriteId rows);
// Gives the id an own value for each salt. The same salt takes that back.
WriteId salted(WriteId id, std::uint64_t salt);
// The partition that keeps this id's claim.
GroupId home_of(const WriteId& id, std::uint32_t partitions);
// Without a note it only asks for the first one.
Proposal claim_key(const WriteId& id, TableId table, const std::optional<KeyNote>& note, std::uint32_t partitions,
                   Since<4, std::uint64_t> unconfirmed_version = {});
// The first note, if there is one.
Result<std::optional<KeyNote>> decode_claim(const Result<Bytes>& outcome);

}  // namespace th
