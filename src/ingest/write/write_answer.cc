// How Write turns the partitions' outcomes into one answer.

#include "ingest/write/write.h"

#include <algorithm>
#include "base/codec.h"
#include "base/contains.h"
#include "ingest/formats/cell_text.h"

namespace th {
namespace {

constexpr std::size_t kNamedConflicts = 10;

std::string name_row(const Schema& schema, const ReadRow& row) {
  std::vector<std::string> parts;
  for (const ColumnId id : schema.primary_key) {
    const std::size_t at = position_of(schema, id);
    parts.push_back(fmt::format("{}={}", schema.columns[at].name, cell_to_json(schema.columns[at], row.values[at])));
  }
  return fmt::format("line {} ({})", row.line, fmt::join(parts, ", "));
}

// The columns that keep a row of an update from being inserted.
std::string name_lacking(const Schema& schema, const ReadRow& row) {
  std::vector<std::string_view> names;
  for (std::size_t at = 0; at < schema.columns.size(); ++at) {
    const Column& column = schema.columns[at];
    if ((row.given[at] == 0 && !column.nullable) || (column.id == schema.version_by && row.values[at] == Value()))
      names.push_back(column.name);
  }
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

void add(WriteOutcome& total, const WriteOutcome& more) {
  total.inserted += more.inserted;
  total.duplicates += more.duplicates;
  total.replaced += more.replaced;
  total.updated += more.updated;
  total.stale += more.stale;
  total.skipped += more.skipped;
  total.deleted += more.deleted;
  total.conflicts += more.conflicts;
  total.ties.set(3, *total.ties + *more.ties);
}

Result<WriteOutcome> Write::total(const std::vector<Result<Bytes>>& outcomes) {
  WriteOutcome total = TH_TRY(Result<WriteOutcome>(former_total_));
  if (total.conflicts > 0) {
    return fail(
        Code::conflict, is_update() ? "row_missing" : "row_conflict",
        "when this request was first sent, before a restore, {} of its rows {}, and it was stored only in part. "
        "To see which, send it under a new key",
        total.conflicts, is_update() ? "had no row to update" : "had the primary key of rows with other values");
  }
  std::optional<Error> first_error;
  std::vector<PartitionId> failed;
  conflicts_.clear();
  ties_.clear();
  for (std::size_t at = 0; at < outcomes.size(); ++at) {
    Result<WriteOutcome> outcome = decode_outcome(outcomes[at]);
    if (!outcome && !outcome.error().retryable()) return outcome;
    if (!outcome) {
      if (!first_error) first_error = std::move(outcome).error();
      failed.push_back(targets_[at]);
      continue;
    }
    add(total, *outcome);
    if (outcome->conflicts > 0) conflicts_[targets_[at]] = std::move(outcome->conflicting_rows);
    if (*outcome->ties > 0) ties_[targets_[at]] = *outcome->tied_rows;
  }
  if (request_.kind == WriteKind::insert) total.duplicates += passed_rows_;
  if (request_.kind == WriteKind::delete_rows && numbering_columns(table_->schema))
    total.missing = static_cast<std::uint32_t>(rows_ - std::min(rows_, total.deleted + total.stale));
  // Rows of another source have other numbers, and a client that reads only the count would not notice.
  if (!first_error && request_.kind == WriteKind::delete_rows && numbered_rows_ > 0 && !options_.source &&
      !options_.place && options_.old_columns == 0 && total.missing == rows_) {
    return fail(
        Code::conflict, "row_missing",
        "no stored row came in this very body without an Idempotency-Key. If it had a source, give that. If the "
        "rows are from a file, run `tallyhost table delete`. Otherwise give them with their {} and {}",
        kRowColumn, kDigestColumn);
  }
  // A success could stand for a second, equal sale that is not stored.
  const bool is_nameless = numbered_rows_ > 0 && is_known_by_content() && !options_.source;
  if (!first_error && request_.kind == WriteKind::insert && is_nameless && total.conflicts == 0 &&
      total.inserted < std::min(rows_, numbered_rows_)) {
    return fail(Code::conflict, "repeated_body",
                "a body with these very bytes has come before, and its rows are stored once. If this was a retry, "
                "nothing is left to do. If these rows are others that look the same, send them with an "
                "Idempotency-Key, as every write to a table without a key should be");
  }
  if (!first_error) return total;
  std::ranges::sort(failed);
  return fail(first_error->code, first_error->reason,
              "{} of {} partitions did not confirm their rows ({}{}): {}; send the request again", failed.size(),
              outcomes.size(), fmt::join(std::span(failed).first(std::min(failed.size(), kNamedConflicts)), ", "),
              failed.size() > kNamedConflicts ? ", ..." : "", first_error->detail);
}

std::vector<Proposal> Write::repeats() const {
  std::vector<Proposal> questions;
  for (const PartitionId partition : targets_)
    questions.push_back({group_of(partition), encode(PartitionCommand(ClaimKey{id_, table_->id}))});
  return questions;
}

std::size_t Write::count_unstored(const std::vector<Result<Bytes>>& outcomes) {
  const Bytes unknown = encode(Result<Bytes>());
  return std::ranges::count_if(outcomes, [&](const auto& one) { return one && *one == unknown; });
}

Result<WriteOutcome> Write::repeated(const std::vector<Result<Bytes>>& outcomes, Error refusal) {
  const std::size_t unstored = count_unstored(outcomes);
  if (unstored == 0) return total(outcomes);
  if (unstored < outcomes.size())
    refusal.detail += ". An earlier try of this request may have stored a part of it; a repeat completes it";
  return std::unexpected(std::move(refusal));
}

Result<> Write::visit_shares(const Listed& listed, absl::FunctionRef<void(const ReadRow&, bool)> visit) const {
  const std::size_t key = position_of(table_->schema, table_->schema.partition_by);
  std::vector<std::uint32_t> seen(partitions_);
  return read([&](const ReadRow& row) {
    const auto share = listed.find(partition_of_key(row.values[key], partitions_));
    if (share == listed.end() || passes_over(row) || was_applied(row.values[key])) return;
    visit(row, contains(share->second, seen[share->first.value]++));
  });
}

Result<WriteOutcome> Write::name_ties(WriteOutcome total) const {
  std::vector<std::string> named;
  TH_TRY(visit_shares(ties_, [&](const ReadRow& row, bool is_listed) {
    if (is_listed && named.size() < kNamedConflicts) named.push_back(name_row(table_->schema, row));
  }));
  total.tie_names.set(3, std::move(named));
  return total;
}

Error Write::explain(const WriteOutcome& total) const {
  const Schema& schema = table_->schema;
  std::uint64_t unstored = 0;
  std::vector<std::string> named;
  std::string lacking;  // Of the first row that is named.
  const Result<> again = visit_shares(conflicts_, [&](const ReadRow& row, bool is_listed) {
    ++unstored;
    if (!is_listed || named.size() == kNamedConflicts) return;
    if (named.empty()) lacking = name_lacking(schema, row);
    named.push_back(name_row(schema, row));
  });
  if (!again) return again.error();
  if (is_update() && numbering_columns(schema)) {
    return {Code::conflict, "row_missing",
            fmt::format("no stored row has the numbers of {}{}, and an update adds none to this table; give {} exactly "
                        "as it is printed. Not stored: all {} sent to the same partitions. In other partitions, "
                        "updated: {}",
                        fmt::join(named, ", "), total.conflicts > named.size() ? " and more" : "", kDigestColumn,
                        unstored, total.updated)};
  }
  if (is_update()) {
    return {
        Code::conflict, "row_missing",
        fmt::format("{} no stored row to update, and too few columns to be inserted: {}{}. {} lacks {}. Not stored: "
                    "all {} sent to the same partitions. In other partitions, updated: {}, inserted: {}, already "
                    "there: {}, stale: {}",
                    total.conflicts == 1 ? "1 row has" : fmt::format("{} rows have", total.conflicts),
                    fmt::join(named, ", "), total.conflicts > named.size() ? " and more" : "",
                    total.conflicts == 1 ? "It" : "The first", lacking, unstored, total.updated, total.inserted,
                    total.duplicates, total.stale)};
  }
  return {Code::conflict, "row_conflict",
          fmt::format(
              "{} {} the primary key of a row with other values: {}{}. Not stored: all {} sent to the same partitions. "
              "In other partitions, stored: {}, already there: {}. Set on_conflict=skip to keep the old values, or "
              "on_conflict=replace",
              total.conflicts, total.conflicts == 1 ? "row has" : "rows have", fmt::join(named, ", "),
              total.conflicts > named.size() ? " and more" : "", unstored, total.inserted, total.duplicates)};
}

Result<WriteOutcome> decode_outcome(const Result<Bytes>& outcome) {
  if (!outcome) return std::unexpected(outcome.error());
  return TH_TRY(decode<Result<WriteOutcome>>(*outcome));
}

}  // namespace th
