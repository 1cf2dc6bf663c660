// How Write meets the repeat of a request that an earlier release took.

#include "ingest/write/write.h"

#include "base/codec.h"
#include "base/hash.h"

namespace th {

std::uint64_t Write::old_fingerprint() const {
  return checksum(request_.body, checksum(encode(request_.options), std::to_underlying(request_.kind)));
}

Result<> Write::seek_old_claim() {
  const Schema& schema = table_->schema;
  ReadOptions as_before = options_;
  as_before.old_columns = known_columns();
  OldRun run = OldRun::start(options_.source);
  OldClaim claim;
  RowSink see = [&](const ReadRow& row) {
    run.append(schema, row.as_read);
    if (run.rows > 1) return;
    claim = {partition_of_key(row.values[position_of(schema, schema.partition_by)], partitions_),
             source_key(schema, row.values)};
  };
  TH_TRY(read_rows(schema, format_, as_before, request_.body, see));
  claim.end = run.mark();
  old_claim_ = claim;
  return {};
}

std::optional<Proposal> Write::ask_for_old_claim() const {
  if (!old_claim_) return std::nullopt;
  return Proposal{group_of(old_claim_->partition), encode(PartitionCommand(AskSource{table_->id, old_claim_->key}))};
}

Result<bool> Write::follow_old_claim(const Result<Bytes>& outcome) {
  const auto claim = TH_TRY(TH_TRY(decode<Result<std::optional<SourceClaim>>>(TH_TRY(outcome))));
  old_claim_seen_ = true;
  if (!claim || !old_claim_) return false;
  const bool same = claim->end == old_claim_->end;
  // The rows before a later base may be another file's too.
  if (request_.kind != WriteKind::insert && (!same || claim->base.rows > 1)) return false;
  if (!same) {
    return fail(Code::conflict, "same_start",
                "it has the first row of {} rows that an earlier release stored, and a body no longer counts as grown "
                "from another. Send only the new rows, or if all of these are others, set source=NAME",
                claim->end.rows);
  }
  options_.old_columns = known_columns();
  return true;
}

bool Write::follow(const KeyNote& note) {
  if (note.former) {
    former_total_ = note.former->total;
    for (const auto& [partitions, applied] : note.former->layouts)
      formerly_applied_.emplace_back(partitions, rows::RowSet()).second.add_stretches(applied, partitions);
  }
  if (!note.source || note.columns > known_columns()) return note.former.has_value();
  options_.old_columns = note.columns;
  passed_through_ = note.source->last_shared_row;
  return true;
}

bool Write::may_have_moved() const {
  const Schema& schema = table_->schema;
  return old_fingerprint_ && numbered_rows_ > 0 && schema.find(schema.partition_by)->name == kDigestColumn;
}

std::vector<Proposal> Write::recalls() const {
  std::vector<Proposal> recalls;
  for (PartitionId partition; partition.value < partitions_; ++partition.value)
    recalls.push_back({group_of(partition), encode(PartitionCommand(ClaimKey{id_, table_->id}))});
  return recalls;
}

Result<std::optional<WriteOutcome>> Write::recalled(const std::vector<Result<Bytes>>& outcomes) const {
  const Bytes unknown = encode(Result<Bytes>());
  const bool deleting = request_.kind != WriteKind::insert;
  WriteOutcome total;
  OldShares::Remembered remembered;
  for (PartitionId partition; partition.value < outcomes.size(); ++partition.value) {
    const Result<Bytes>& outcome = outcomes[partition.value];
    if (outcome && *outcome == unknown) continue;
    const WriteOutcome first = TH_TRY(decode_outcome(outcome));
    add(total, first);
    remembered.emplace(partition, first);
  }
  if (deleting ? remembered.empty() : total == WriteOutcome()) return std::nullopt;
  if (rows_counted(total) == rows_) return total;
  if (!old_shares_ || old_shares_->finish_first_use(remembered, deleting)) return std::nullopt;
  if (deleting) {
    return fail(Code::key_reused, "stored_in_part",
                "an earlier release deleted {} of these rows under this key, and the table may have gained a column "
                "since. Delete any that are left by their _row and _digest",
                total.deleted);
  }
  return fail(
      Code::key_reused, "stored_in_part",
      "an earlier release stored a part of this body under this key, and the table may have gained a column since. "
      "Delete its stored rows by their _row and _digest, and send it under a new key");
}

}  // namespace th
