#pragma once

#include <array>
#include <variant>
#include <vector>

#include "base/level.h"
#include "partition/change_batch.h"
#include "partition/old_claim.h"
#include "partition/source_record.h"
#include "replica/restore_step.h"
#include "rows/column/row_batch.h"
#include "rows/column/schema.h"
#include "rows/table/write_outcome.h"

namespace th {

inline constexpr std::int64_t kForEver = std::int64_t{1} << 58;  // In microseconds, 9,000 years.

// Makes a write apply once: a repeat gets the first outcome. An id of all zeros is not remembered.
struct WriteId {
  std::array<std::uint8_t, 16> id{};
  // Derived from a client's Idempotency-Key, and remembered as long as results are. Otherwise it is random, guards
  // only the cluster's own resends, and is remembered for a while after they end.
  bool keyed = false;
  std::uint64_t fingerprint = 0;  // Of the request. The same key with another fingerprint is Code::key_reused.
  std::int64_t resend_us =
      0;  // How long its node may send it again. The id outlasts that, whatever the leader's limits.
};

// Only in the entries of release 0.8.0: rows of an edited file's last version, which went with their successors.
struct SupersededRows {
  Bytes primary_keys;        // As in DeleteRows,
  std::int64_t keep_us = 0;  // and so is this.

  bool operator==(const SupersededRows&) const = default;
};

// What a mirror's source does about the rows that clients have deleted there. Where versions decide, it has no say.
enum class ErasedRows : std::uint8_t {
  unknown,    // The table is no mirror.
  stay_out,   // This is a copy that nobody has asked for.
  come_back,  // The source has changed them since, or the operator wants all its rows. They count as deleted no more.
};

struct WriteRows {
  WriteId write;
  TableId table;
  OnConflict on_conflict = OnConflict::reject;
  Bytes rows;  // From RowBatchBuilder.
  // Schema::version_by as the node that checked the rows knew it. A replace that was checked without the table's is
  // refused. Absent in the entries of earlier releases, which keep their outcome.
  std::optional<ColumnId> version_by;
  // How many columns that node knew of. It may have taken the name of a later one for a loose spelling of one of these,
  // and such a write is refused. Zero in the entries of earlier releases.
  std::uint32_t known_columns = 0;
  std::uint64_t catalog_version = 0;  // In which that node saw the table open. See RaiseTableFloor.
  std::optional<SourceSwap> source;   // Only in entries of earlier releases. If it fails, no row is stored.
  std::int64_t today_us = 0;          // Likewise. See rows::Overdue.
  std::optional<SourceSpan> span;     // See TakenRows.
  Since<2, bool> has_no_source;       // See Contents::UserTable::has_plain_rows.
  Since<2, Turns> turns;              // See DrawTurn.
  Since<2, SourceTrace> trace;        // Only in the entries of release 0.8.0, like the next.
  Since<2, SupersededRows> superseded;
  Since<3, TableId> first_generation;  // Of the table. Its deleted versions are kept under that id.
  Since<3, bool> counts_ties;          // See WriteOutcome::ties.
  // Schema::names_version, by which the rows were read. After a later one, they may be in the wrong columns.
  Since<3, std::uint64_t> names_version;
  Since<4, ErasedRows> erased;
  // The version of the table by which they were read, unless that is known to have been current when the request came.
  // If a column has been changed since, the write is refused with kColumnsNewer.
  Since<4, std::uint64_t> unconfirmed_version;
  Since<4, bool> is_staged;  // Then the rows that a delete has barred stay out. See DeleteRows::stage.
};

// Changes only the columns that each row has. See rows::plan_update().
struct UpdateRows {
  WriteId write;
  TableId table;
  Bytes rows;  // From RowBatchBuilder.
  GivenColumns given;
  std::uint64_t most_bytes = 0;        // Of the changed rows when whole. It travels with them so that replicas agree.
  std::optional<ColumnId> version_by;  // As in WriteRows,
  std::uint32_t known_columns = 0;     // and so are these.
  std::uint64_t catalog_version = 0;
  std::int64_t today_us = 0;
  Since<2, bool> has_no_source;
  Since<2, Turns> turns;
  Since<3, TableId> first_generation;
  Since<3, bool> counts_ties;
  Since<3, bool> fills;  // It sets only the columns that are null in the stored row, and never its version.
  Since<3, std::uint64_t> names_version;
  Since<4, std::uint64_t> unconfirmed_version;
  Since<4, bool> fills_unless_older;  // See rows::Fill.
  Since<4, bool> is_staged;
};

struct DeleteRows {
  WriteId write;
  TableId table;
  abi::Values partition_keys;       // Every row of these goes,
  Bytes primary_keys;               // and these rows, from a RowBatchBuilder. They have a key, and perhaps a version.
  std::uint32_t known_columns = 0;  // As in WriteRows,
  std::optional<ColumnId> version_by;  // and so is this.
  std::int64_t keep_us = 0;        // How long DeletedVersions remembers it. Zero in the entries of earlier releases.
  std::optional<SourceSpan> span;  // Only its ticket counts, which fences the loads of that source.
  Since<2, Turns> turns;           // As in WriteRows,
  Since<3, TableId> first_generation;  // and so are these.
  Since<3, std::uint64_t> catalog_version;
  Since<3, std::uint64_t> names_version;
  Since<4, bool> of_mirror;  // DeletedVersions then remembers it for ever, with or without versions.
  Since<4, std::uint64_t> unconfirmed_version;
  Since<4, bool> marks_table;  // For a mirror whose rows have no key, which a copy would number anew. See AskErased.
  // The table's stage, which has its schema. The rows leave that too, and are barred from it until the swap.
  Since<4, TableId> stage;
};

// An empty list of values of the partition column.
abi::Values no_keys(const Schema& schema);

// One partition's share of a follower's batch. Its outcome is an encoded Result<ChangesOutcome>. See apply_changes().
struct ApplyChanges {
  TableId table;
  SourceTicket ticket;
  std::uint64_t era = 0;  // As in FeedState.
  ChangeBatch batch;
  // Only in the entries of earlier releases, like the five fields after `version_by`, but for CopyStep::end. It has the
  // rows that leave their key, before any partition gets its whole share, and so moves no position.
  bool leaves_only = false;
  std::uint64_t catalog_version = 0;  // As in WriteRows.
  std::int64_t keep_us = 0;           // As in DeleteRows.
  std::int64_t resend_us = kForEver;  // As in WriteId. The next follower sends it again, however late that starts.
  Since<2, std::optional<ColumnId>> version_by;  // As in WriteRows.
  Since<2, bool> asks_for_writers;               // Then it changes nothing, and fails if a row may be of no source.
  Since<2, CopyStep> copy_step;
  Since<2, bool> spares_other_rows;  // A clear fails likewise.
  Since<2, WatchStep> watch_step;
  Since<2, bool> continues_share;      // An earlier round has brought this partition's first changes of the batch.
  Since<3, TableId> first_generation;  // As in WriteRows.
  Since<3, bool> ends_in_transaction;  // See TransactionStep::goes_on.
  // Otherwise, the commit at which the whole batch ends. A partition that has nothing later serves reads again.
  Since<3, std::optional<FeedPosition>> whole_through;
  Since<4, ErasedRows> erased;
  Since<4, std::uint64_t> unconfirmed_version;  // As in WriteRows.
  Since<4, BatchMark> share_of;
  Since<4, CutStep> cut_step;
  Since<4, bool> is_staged;  // As in WriteRows.

  // Otherwise it must leave the same state as it does in release 0.7.0.
  bool is_past_first_level() const { return version_by->has_value(); }
};

// Keeps a note under an id, for as long as a write's outcome would be kept. Its outcome is an encoded Result<Bytes>:
// the first note under that id.
struct ClaimKey {
  WriteId write;
  TableId table;                                // It must exist.
  Bytes note;                                   // An empty one is not kept, and so only asks for an earlier one.
  Since<4, std::uint64_t> unconfirmed_version;  // As in WriteRows, for a note that would be the first.
};

// Took or ended a deletion's hold on a file's first row. See old_claims.h.
struct SourceHold {
  WriteId deletion;
  bool ends = false;
};

// Its outcome is an encoded Result<std::optional<SourceClaim>>: the claim that an earlier release has left on a row.
struct AskSource {
  TableId table;
  SourceKey key;
  std::optional<SourceClaim> release;  // If this is the claim, it is erased.
  std::optional<SourceHold> hold;
};

// Reads or changes the records of a table's sources. Its outcome is an encoded Result<SourceRecords>.
struct UseSources {
  TableId table;
  SourceRequest request;
  WriteId write;  // Only for ChangeSources and TakeFeed, whose late copy could make a forgotten record again.
  Since<2, bool> long_records;  // Whether a record may take kLongRecordBytes.
  // For TakeFeed, the SourceRecord::losses of a new record. AdvanceFeed fails with kSourceClosed if that is another.
  Since<3, std::optional<std::uint64_t>> losses;
};

// Gives a turn from the table's one counter, which lies beside its records. Its outcome is an encoded
// Result<std::uint64_t>.
//
// Each piece of a load or a deletion of rows with keys names a turn, and a partition that has seen a later one refuses
// it with kOvertaken. Say that a load is killed while a piece lies on a paused node. Its repeat reaches every partition
// that has one of the file's keys, so the piece can undo nothing of it. A command that is alive draws again and resends
// under the same key, which a dead one cannot.
struct DrawTurn {
  TableId table;
  bool raises = false;      // Otherwise it gives the present turn, which commands that only add rows share.
  std::int64_t now_us = 0;  // A new turn is at least this, so a counter that has been forgotten starts high enough.
};

// Changes nothing. Its outcome is an encoded Result<bool>: whether a DeleteRows that marks the table has deleted a row.
struct AskErased {
  TableId table;
  Since<4, TableId> first_generation;  // If set, it asks instead about those `of_mirror`, in any generation.
};

// Says how far the records of some sources have come. See TakenRows.
struct SettleSources {
  struct Source {
    TableId table;
    SourceTicket ticket;
    std::uint64_t position = 0;
  };

  std::vector<Source> sources;
  std::int64_t resend_us = 0;  // As in WriteId.
};

// Only release 0.8.0 sends it. Its outcome is an encoded Result<SourceTraces>: those with these keys.
struct AskTraces {
  TableId table;
  std::vector<std::uint64_t> keys;
};

// Creates the table or moves it to a later version. An earlier version, or a dropped table, is left alone.
struct PutTable {
  TableId table;
  std::uint64_t version = 0;
  Schema schema;
  // A replaced generation that is dropped hereby, and leaves its rows to this new table. The outcome then counts one
  // row as inserted if the new table has any. See queue_salvage().
  Since<4, TableId> salvages;
  // As in DropTable, for a partition that has missed the swap, or has been restored since. Never for a stage.
  Since<4, TableId> first_generation;
};

// Changes nothing. Its outcome is an encoded std::optional<PutTable>: the table's definition, if that is later.
struct AskDefinition {
  TableId table;
  std::uint64_t known_version = 0;
};

struct DropTable {
  TableId table;
  // If a swap has replaced the table. The partition keeps these, for a catalog that forgets the swap. See RecallSwap.
  Since<3, TableId> successor;
  Since<3, TableId> first_generation;
};

// From here on the table takes no write from a node whose catalog is older than this. That version closes the table, so
// a node that may still send rows knows how the drop, the swap or the shorter retention has ended. See RequestChange.
struct RaiseTableFloor {
  TableId table;
  std::uint64_t catalog_version = 0;
  // If that version has opened a stage for the table, which every partition has by now. The stage inherits what the
  // table's deleted versions rest on, and deletes that name no version of the catalog are refused too.
  Since<3, TableId> stage;
};

inline constexpr const char* kTableClosing = "table_closing";  // The reason of that refusal.
inline constexpr const char* kNamesMoved = "names_moved";      // See WriteRows::names_version.
inline constexpr const char* kColumnsNewer = "columns_newer";  // See WriteRows::unconfirmed_version.

// Drops the rows whose order column is below `before`, unless the table has been altered since that was worked out.
struct ExpireRows {
  TableId table;
  std::int64_t before = 0;
  std::uint64_t version = 0;  // Of the table. Zero in the entries of earlier releases, which apply to any.
};

// Moves the clock by which write ids age. WriteAger proposes it; the periods travel with it so that replicas agree.
struct AgeWrites {
  std::int64_t elapsed_us = 0;
  std::int64_t keep_keyed_us = 0;
  std::int64_t keep_unkeyed_us = 0;
};

// See Holds. Its outcome is an encoded LogIndex: that of the state which is held for the backup, or zero.
struct HoldState {
  enum class Action : std::uint8_t { take, renew, release };

  std::uint64_t backup = 0;
  Action action = Action::take;
  std::int64_t lease_us = 0;
};

// The entries of a partition's log. Each one's outcome is an encoded Result<WriteOutcome>; a dropped table gives
// Code::not_found. A RestoreStep gives a RestoreOutcome.
using PartitionCommand = std::variant<WriteRows, DeleteRows, PutTable, DropTable, ExpireRows, AgeWrites, RestoreStep,
                                      UpdateRows, ClaimKey, RaiseTableFloor, HoldState, AskSource, UseSources,
                                      AskDefinition, ApplyChanges, SettleSources, AskTraces, DrawTurn, AskErased>;

}  // namespace th
