#pragma once

#include <map>
#include <optional>

#include "base/limits.h"
#include "catalog/catalog.h"
#include "cluster/proposer.h"
#include "ingest/key_claim.h"
#include "ingest/key_lookup.h"
#include "ingest/old_shares.h"
#include "ingest/ownership.h"
#include "ingest/read_rows.h"
#include "partition/commands.h"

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
  std::int64_t clocks_us = 0;  // See Cluster::clocks_us(). Unlike the catalog's time, it counts a stop of the cluster.
  std::optional<TableId> table_id;  // If set, no other table of that name takes the rows.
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
  // Of the rows that split() numbered by their content.
  Lineage& lineage() { return lineage_; }
  // Whether those have yet to be checked against other files'.
  bool needs_check() const;
  // The same for a table with a key, whose rows are looked up only to count them or if they once had other keys.
  KeyLookup& keys() { return keys_; }
  bool needs_lookup() const { return !numbering_columns(table_->schema) && (only_looks() || keys_.has_other_keys()); }
  // Whether it is to store nothing, and be answered with counts() after the check or the lookup.
  bool only_looks() const { return options_.look == Look::rows || options_.look == Look::checks; }
  WriteOutcome counts() const { return lineage_.empty() ? keys_.counts() : lineage_.counts(); }
  bool rejects_conflicts() const { return on_conflict_ == OnConflict::reject; }
  const WriteId& id() const { return id_; }
  // Takes the check's result. A deletion leaves another file's rows out from the next split() on.
  Result<> note_finding(Result<SourceFinding> finding);
  // Goes by what the key's first use found. True if that differs, so that the body must be split again.
  bool follow(const KeyNote& note);
  // For a body that has passed before under its key. Later splits lack the doubts that came after release 0.3.0.
  void trust_body() { trusted_ = true; }
  // Later splits number the rows as the last one did, although the table has gained columns.
  void keep_numbering() { numbered_columns_ = known_columns(); }
  void forget_finding() {
    found_.reset();
    leaves_all_ = false;
    swap_.reset();
    refusal_.reset();
  }
  void forget_checks() {
    forget_finding();
    noted_.reset();
    trusted_ = false;
    numbered_columns_ = 0;
  }
  // Names the catalog in which the table was found open. See RaiseTableFloor.
  void go_by(const Catalog& catalog) {
    catalog_version_ = catalog.version;
    today_us_ = catalog.holds_expiry() ? std::max(catalog.time_us, request_.clocks_us) : 0;
  }
  // Names a dropped table that had this name. Releases before 0.3.0 kept a key only under its table's id.
  void note_former_table(TableId table) { former_table_ = table; }
  // Whether the first of split()'s commands changes its file's claim, and so must commit before the others are sent.
  bool swaps_claim() const { return swap_.has_value(); }
  // Adds that change to the command. If the claim has changed since the check, its outcome is kSourceChanged.
  Result<> add_swap(Proposal& first) const;
  // The check's refusal of a write that goes on in case it is a repeat. It holds if the swap fails.
  const std::optional<Error>& refusal() const { return refusal_; }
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

  // Adds up the outcomes of split()'s commands. For a deletion of numbered rows, `skipped` counts those that were left
  // to another file, and `missing` those that were not found.
  Result<WriteOutcome> total(const std::vector<Result<Bytes>>& outcomes);
  // For a total with conflicts. Reads the body again, to name the rows.
  Error explain(const WriteOutcome& total) const;

 private:
  Write() = default;
  void derive_id();
  SourceVerdict verdict() const { return noted_.value_or(found_.value_or(SourceVerdict())); }
  std::uint64_t old_fingerprint() const;
  WriteId key_in(TableId table) const;
  bool destroys() const {
    return request_.kind != WriteKind::insert || is_update() || on_conflict_ == OnConflict::replace;
  }
  std::uint32_t known_columns() const { return static_cast<std::uint32_t>(table_->schema.columns.size()); }
  Result<> read(const ReadOptions& options, RowSink sink) const;
  Result<> read_keys(ReadOptions options, RowSink sink) const;
  Result<std::vector<Proposal>> split_rows(const Limits& limits);
  Result<> check_growth() const;
  void seek_old_readings();
  void seek_keys();
  Result<std::vector<Proposal>> split_key(const Limits& limits);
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

  const TableInfo* table_ = nullptr;
  TableId former_table_;
  std::uint32_t partitions_ = 0;
  std::uint64_t catalog_version_ = 0;
  std::int64_t today_us_ = 0;
  std::uint32_t numbered_columns_ = 0;  // Zero for all.
  Lineage lineage_;
  KeyLookup keys_;
  std::optional<SourceVerdict> found_;  // By this try,
  std::optional<SourceVerdict> noted_;  // and by the first under its key.
  bool leaves_all_ = false;             // See SourceFinding.
  std::optional<SourceSwap> swap_;
  std::optional<Error> refusal_;
  std::uint64_t shared_rows_ = 0;
  bool by_content_ = false;              // Some row got its numbers from the rows up to it.
  std::optional<OldShares> old_shares_;  // Of a repeat under an old key, if a new column may have moved its rows.
  std::uint64_t rows_ = 0;               // In split()'s commands.
  std::vector<PartitionId> targets_;
  std::map<PartitionId, std::vector<std::uint32_t>> conflicts_;
};

Result<WriteOutcome> decode_outcome(const Result<Bytes>& outcome);

// One value of a table's partition column.
struct PartitionKey {
  PartitionId partition;
  abi::Values values;
};
Result<PartitionKey> parse_partition_key(const Schema& schema, std::string_view text, std::uint32_t partitions);

}  // namespace th
