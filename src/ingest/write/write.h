#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "base/limits.h"
#include "catalog/catalog.h"
#include "cluster/routing/proposer.h"
#include "ingest/formats/read_rows.h"
#include "ingest/write/admission.h"
#include "ingest/write/key_claim.h"
#include "ingest/write/old_shares.h"
#include "ingest/write/partition_key.h"
#include "partition/commands.h"
#include "rows/column/row_set.h"

namespace th {

enum class WriteKind : std::uint8_t {
  insert,
  delete_rows,  // The body's rows need only their primary key.
  delete_key,   // Every row of the partition key in the option `key`.
};

struct WriteRequest {
  std::string table;
  std::string content_type;
  std::map<std::string, std::string> options;  // The decoded query: on_conflict and the options of the format.
  Bytes body;
  PrincipalId principal;
  std::optional<std::string> idempotency_key;
  std::optional<Duration> deadline;
  WriteKind kind = WriteKind::insert;
  std::optional<Instant> arrived;                     // The deadline counts from then. Nothing means now.
  std::shared_ptr<const std::atomic<bool>> given_up;  // As in Proposer::submit().
  std::uint32_t principal_ordinal = 0;                // See PrincipalInfo.
  std::optional<TableId> table_id;  // If set, no other table of that name takes the rows. It may be a stage.
  Sender sender;
};

// One request as commands for the partitions, and their outcomes as one answer. It does no I/O. One thread at a time.
class Write {
 public:
  // Checks the options. `unkeyed` is random, and names the write if it has no Idempotency-Key.
  static Result<Write> open(WriteRequest request, WriteId unkeyed, ZoneFinder* find_zone = nullptr);

  const WriteRequest& request() const { return request_; }
  bool ignores_unknown_columns() const { return options_.ignore_unknown_columns; }

  // Reads the body: one command for each partition that it touches. The table outlives the later calls. A row can be
  // 16 times larger than its text, so rows that outgrow the limits are Code::too_large, and are not kept meanwhile.
  Result<std::vector<Proposal>> split(const TableInfo& table, std::uint32_t partitions, const Limits& limits = {});
  // For a piece of a file. Its source's record must vouch for it before split(), and gives the position.
  const std::optional<SourcePlace>& record() const { return options_.place ? options_.place : record_; }
  void note_record(const SourceRecord& record);
  bool fills() const { return fills_; }

  // A body that a release before 0.7.0 took keeps the numbers that it got then. Its key's note shows that, or else its
  // claim, which this asks for. After split().
  std::optional<Proposal> ask_for_old_claim() const;
  // These two are true if the body must be split again.
  Result<bool> follow_old_claim(const Result<Bytes>& outcome);
  bool follow(const KeyNote& note);
  // For a body that has passed before under its key. Later splits lack the doubts that came after release 0.3.0.
  void trust_body() { trusted_ = true; }
  // Forgets all that the partitions have said of it, as the table is another.
  void start_over();
  // For a repeat that was not stored whole in this generation of its table, which a swap has since replaced. It
  // becomes another write, under a key that every later repeat derives in the same way.
  void start_over_after(TableId generation) {
    start_over();
    replaced_generation_ = generation;
  }
  // Names the catalog in which the table was found open, and whether that has been current since the request came. See
  // RaiseTableFloor and WriteRows::unconfirmed_version.
  void go_by(const Catalog& catalog, bool is_confirmed = false);
  // Whether the delete that has been split acts on the table's stage too. Otherwise that must be abandoned first.
  bool erases_from_stage() const;
  // Names a dropped table that had this name. Releases before 0.3.0 kept a key only under its table's id.
  void note_former_table(TableId table) { former_table_ = table; }
  // A keyed write commits these first, in partitions that do not depend on its rows. So another request with the same
  // key is refused whole, whichever partitions it touches. After split(), even if that failed. With `only_look` they
  // leave the key unused.
  std::vector<Proposal> claims(bool only_look) const;
  // What the key's first use was read by, if that is known. Code::key_reused if this is no repeat of it.
  Result<std::optional<KeyNote>> claimed(const std::vector<Result<Bytes>>& outcomes) const;
  // Keys that earlier releases stored have a weaker fingerprint, which the next split() then uses. True only once.
  bool try_old_fingerprint() { return !std::exchange(old_fingerprint_, true); }

  // Such a key has no note, so a new column or a new reading may now send its rows to other partitions.
  bool may_have_moved() const;
  // Then these ask every partition what it stored under the key, and change nothing.
  std::vector<Proposal> recalls() const;
  // The first answer, or nothing if rows are left to store. It refuses those if a new column may have moved them.
  Result<std::optional<WriteOutcome>> recalled(const std::vector<Result<Bytes>>& outcomes) const;

  // For a write that its table refuses by now. These take the place of split()'s commands, and change nothing.
  std::vector<Proposal> repeats() const;
  // How many of them say that they have not had their share. With none, total() of these outcomes is the first answer.
  static std::size_t count_unstored(const std::vector<Result<Bytes>>& outcomes);
  // The first answer, if all of them remember theirs.
  Result<WriteOutcome> repeated(const std::vector<Result<Bytes>>& outcomes, Error refusal);

  // Adds up the outcomes of split()'s commands. For a deletion of numbered rows, `missing` counts those not found.
  Result<WriteOutcome> total(const std::vector<Result<Bytes>>& outcomes);
  // For a total with conflicts. Reads the body again, to name the rows.
  Error explain(const WriteOutcome& total) const;
  // Likewise for a total with ties, which it gives their names.
  Result<WriteOutcome> name_ties(WriteOutcome total) const;

 private:
  Write() = default;
  void derive_id();
  void choose_numbers();
  // Whether the body is a source that nothing but its bytes and the option `source` names.
  bool is_known_by_content() const;
  // Whether the row goes to no partition, as its source has got past it.
  bool passes_over(const ReadRow& row) const { return row.position <= passed_through_; }
  // Whether a partition had applied its share before a restore. See FormerShares.
  bool was_applied(const Value& key) const;
  Result<> seek_old_claim();
  std::uint64_t old_fingerprint() const;
  WriteId key_in(TableId table) const;
  Since<4, std::uint64_t> unconfirmed_version() const;
  // The table to which the key belongs. It outlasts a swap, unless the request names one generation.
  TableId home_of_key() const { return request_.table_id ? table_->id : table_->first_generation(); }
  bool destroys() const {
    return request_.kind != WriteKind::insert || is_update() || on_conflict_ == OnConflict::replace;
  }
  std::uint32_t known_columns() const { return static_cast<std::uint32_t>(table_->schema.columns.size()); }
  Result<> read(RowSink sink) const;
  Result<std::vector<Proposal>> split_rows(const Limits& limits);
  Result<std::vector<Proposal>> split_key(const Limits& limits);
  // Fills in what all three kinds of command have.
  template <class Command>
  PartitionCommand complete(Command command) const;
  // Gives `visit` each row of the body that went to a listed partition, and whether it is one of the listed there.
  using Listed = std::map<PartitionId, std::vector<std::uint32_t>>;
  Result<> visit_shares(const Listed& listed, absl::FunctionRef<void(const ReadRow&, bool)> visit) const;
  bool is_update() const { return options_.partial_rows; }
  // The position of the table's version_by, if this write must have a value of it.
  std::optional<std::size_t> needed_version() const;

  WriteRequest request_;
  WriteId id_;  // Of the rows.
  WriteId unkeyed_;
  WriteId key_claim_;
  WriteId name_claim_;
  bool old_fingerprint_ = false;
  bool trusted_ = false;
  Format format_ = Format::csv;
  ReadOptions options_;
  OnConflict on_conflict_ = OnConflict::reject;  // Unless it is an update.
  bool fills_ = false;                           // Such an update.
  std::optional<SourcePlace> record_;            // See kRecordOption.
  std::uint64_t turn_ = 0;

  const TableInfo* table_ = nullptr;
  TableId former_table_;
  TableId replaced_generation_;
  bool is_confirmed_ = false;
  std::uint32_t partitions_ = 0;
  std::uint64_t catalog_version_ = 0;
  std::optional<TableInfo> stage_;  // Of the table with the request's name.
  Level level_ = kFirstLevel;
  std::uint64_t passed_through_ = 0;  // A position.
  std::uint32_t passed_rows_ = 0;
  // The claim that the body would have got from an earlier release.
  struct OldClaim {
    PartitionId partition;
    SourceKey key;
    FileMark end;
  };
  std::optional<OldClaim> old_claim_;
  bool old_claim_seen_ = false;
  std::uint64_t numbered_rows_ = 0;      // That did not bring both of their numbers.
  std::optional<OldShares> old_shares_;  // Of a repeat under an old key, if a new column may have moved its rows.
  std::uint64_t rows_ = 0;               // In split()'s commands.
  Result<WriteOutcome> former_total_;
  std::vector<std::pair<std::uint32_t, rows::RowSet>> formerly_applied_;  // Each with its number of partitions.
  std::vector<PartitionId> targets_;
  Listed conflicts_;
  Listed ties_;
};

inline std::unexpected<Error> table_closing(std::string_view name) {
  return fail(Code::unavailable, kTableClosing, "table {} is about to be dropped or to get a shorter retention", name);
}

Result<WriteOutcome> decode_outcome(const Result<Bytes>& outcome);
void add(WriteOutcome& total, const WriteOutcome& more);

}  // namespace th
