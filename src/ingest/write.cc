#include "ingest/write.h"

#include <algorithm>
#include <cstring>

#include "base/codec.h"
#include "base/contains.h"
#include "base/hash.h"
#include "ingest/bad_input.h"
#include "ingest/cells.h"
#include "ingest/other_readings.h"
#include "replica/shipper.h"
#include "rows/row_batch.h"

namespace th {
namespace {

constexpr std::size_t kNamedConflicts = 10;

Result<OnConflict> parse_on_conflict(std::string_view rule) {
  if (rule == "reject") return OnConflict::reject;
  if (rule == "skip") return OnConflict::skip;
  if (rule == "replace") return OnConflict::replace;
  return fail(Code::bad_request, "bad_option", "on_conflict takes reject, skip, replace or update");
}

std::size_t position_of(const Schema& schema, ColumnId column) {
  return static_cast<std::size_t>(schema.find(column) - schema.columns.data());
}

PartitionId partition_of_key(const Value& key, std::uint32_t partitions) {
  const auto* number = std::get_if<std::int64_t>(&key);
  return number != nullptr ? partition_for(*number, partitions)
                           : partition_for(std::get<std::string_view>(key), partitions);
}

std::unexpected<Error> too_large(const char* reason, std::string_view what, std::uint64_t limit_bytes) {
  return fail(Code::too_large, reason, "{} take more than {} bytes when stored; send fewer at a time", what,
              limit_bytes);
}

void set_id(WriteId& id, const Digest& digest) { std::memcpy(id.id.data(), digest.data(), id.id.size()); }

// Makes an id of its own for each salt.
void salt(WriteId& id, std::uint64_t salt) {
  auto halves = std::bit_cast<std::array<std::uint64_t, 2>>(id.id);
  halves[1] ^= salt;
  id.id = std::bit_cast<decltype(id.id)>(halves);
}

abi::Values no_keys(const Schema& schema) {
  if (schema.find(schema.partition_by)->type == ColumnType::string) return std::vector<std::string>();
  return std::vector<std::int64_t>();
}

std::string name_row(const Schema& schema, const ReadRow& row) {
  std::vector<std::string> parts;
  for (const ColumnId id : schema.primary_key) {
    const std::size_t at = position_of(schema, id);
    parts.push_back(fmt::format("{}={}", schema.columns[at].name, cell_to_json(schema.columns[at], row.values[at])));
  }
  return fmt::format("line {} ({})", row.line, fmt::join(parts, ", "));
}

// With null in the columns outside the primary key and the version. It lies in `values`.
ReadRow key_of(const Schema& schema, ReadRow row, std::vector<Value>& values) {
  values.clear();
  for (const Column& column : schema.columns) {
    const bool kept = contains(schema.primary_key, column.id) || column.id == schema.version_by;
    values.push_back(kept ? row.values[values.size()] : Value());
  }
  row.values = values;
  return row;
}

// A line such as "","" is a row only in a table that can hold it, which its key alone does not show.
bool is_blank_line(const Schema& schema, const ReadRow& row) {
  bool lacks_value = false;
  for (std::size_t at = 0; at < schema.columns.size(); ++at) {
    if (row.given[at] == 0) continue;
    if (row.values[at] != Value() && row.values[at] != Value(std::string_view())) return false;
    // A load reads an empty field as the empty text, if the column needs a value.
    const Column& column = schema.columns[at];
    lacks_value = lacks_value || (!column.nullable && column.type != ColumnType::string);
  }
  return lacks_value;
}

// The columns that keep a row of an update from being inserted.
std::string name_lacking(const Schema& schema, const ReadRow& row) {
  std::vector<std::string_view> names;
  for (std::size_t at = 0; at < schema.columns.size(); ++at) {
    if (row.given[at] == 0 && !schema.columns[at].nullable) names.push_back(schema.columns[at].name);
  }
  return fmt::to_string(fmt::join(names, ", "));
}

void add(WriteOutcome& total, const WriteOutcome& more) {
  total.inserted += more.inserted;
  total.duplicates += more.duplicates;
  total.replaced += more.replaced;
  total.updated += more.updated;
  total.stale += more.stale;
  total.skipped += more.skipped;
  total.deleted += more.deleted;
  total.conflicts += more.conflicts;
}

}  // namespace

Result<Write> Write::open(WriteRequest request, WriteId unkeyed, ZoneFinder* find_zone) {
  Write write;
  write.unkeyed_ = unkeyed;
  if (request.kind == WriteKind::delete_key) {
    if (!request.options.contains("key") || request.options.size() != 1 || !request.body.empty()) {
      return fail(Code::bad_request, "bad_option",
                  "give ?key= with one value of the partition column, and nothing else");
    }
  } else {
    auto options = request.options;
    std::string rule = "reject";
    if (request.kind == WriteKind::insert) {
      if (auto given = options.extract("on_conflict")) rule = std::move(given.mapped());
    }
    if (rule != "update") write.on_conflict_ = TH_TRY(parse_on_conflict(rule));
    write.options_ = TH_TRY(parse_read_options(options, find_zone));
    write.options_.partial_rows = rule == "update";
    if (request.kind != WriteKind::insert && write.options_.look != Look::none)
      return fail(Code::bad_request, "bad_option", "a deletion has no option look");
    write.format_ = TH_TRY(format_of(request.content_type, request.body));
  }
  write.request_ = std::move(request);
  return write;
}

std::uint64_t Write::old_fingerprint() const {
  return checksum(request_.body, checksum(encode(request_.options), std::to_underlying(request_.kind)));
}

WriteId Write::key_in(TableId table) const {
  WriteId id = unkeyed_;
  id.keyed = true;
  set_id(id, sha256(fmt::format("{} {} {}", request_.principal, table, request_.idempotency_key.value_or(""))));
  return id;
}

void Write::derive_id() {
  id_ = unkeyed_;
  // A partition that stored its share in a table that has since been dropped must not pass over it in the next one.
  if (!request_.idempotency_key) return salt(id_, table_->id.value);
  const std::string& key = *request_.idempotency_key;
  const Bytes options = encode(request_.options);
  const std::uint64_t fingerprint =
      strong_hash(fmt::format("{} {} {}", std::to_underlying(request_.kind), to_hex(sha256(request_.body)), options));
  id_.keyed = true;
  name_claim_ = id_;
  set_id(name_claim_, sha256(fmt::format("name {} {} {} {}", request_.principal, request_.table, fingerprint, key)));

  id_ = key_in(table_->id);
  id_.fingerprint = old_fingerprint_ ? old_fingerprint() : fingerprint;
  key_claim_ = claim_of(id_);
  // Partitions forget a key at different times, so only the claim may refuse its next use.
  if (!old_fingerprint_) salt(id_, fingerprint);
}

Result<std::vector<Proposal>> Write::split(const TableInfo& table, std::uint32_t partitions, const Limits& limits) {
  table_ = &table;
  partitions_ = partitions;
  targets_.clear();
  derive_id();
  options_.twins_are_unknown = trusted_;
  if (!request_.options.contains("space_rows")) options_.space_rows = trusted_ ? SpaceRows::skip : SpaceRows::reject;
  if (old_fingerprint_) read_as_before(options_);
  if (!request_.options.contains("numbered_through")) {
    const bool kept = numbered_columns_ > 0 && numbering_columns(table.schema);
    options_.numbered_through = kept ? table.schema.columns.at(numbered_columns_ - 1).name : "";
  }
  // Each keyed write is a source of its own, unless it names one or is a piece of a file.
  if (request_.kind == WriteKind::insert && request_.idempotency_key && !options_.source && !options_.piece &&
      numbering_columns(table.schema)) {
    // A key of an earlier release stands for rows that were numbered by their content.
    options_.write_hash =
        strong_hash(fmt::format("{} {} {}", request_.principal_ordinal, id_.fingerprint, *request_.idempotency_key));
    if (old_fingerprint_) options_.write_hash.reset();
  }
  return request_.kind == WriteKind::delete_key ? split_key(limits) : split_rows(limits);
}

Result<> Write::read(const ReadOptions& options, RowSink sink) const {
  const Schema& schema = table_->schema;
  if (request_.kind == WriteKind::insert) return read_rows(schema, format_, options, request_.body, sink);
  // Rows that bring no numbers get those that their load gave them only if they are read as it read them.
  const bool numbered = numbering_columns(schema).has_value();
  bool needs_numbers = false;
  bool any_row = false;
  const Result<> keys = read_keys(options, [&](const ReadRow& row) {
    any_row = true;
    needs_numbers = needs_numbers || row.numbered_after;
    if (!numbered) sink(row);
  });
  // A title can pass for a row of keys, though the file's load could tell that it is no whole row.
  if (!keys && !any_row && survey_rows(schema, format_, options, request_.body))
    return read_rows(schema, format_, options, request_.body, sink);
  TH_TRY(keys);
  if (!numbered) return {};
  return needs_numbers ? read_rows(schema, format_, options, request_.body, sink) : read_keys(options, std::move(sink));
}

Result<> Write::read_keys(ReadOptions options, RowSink sink) const {
  Schema keys_only = table_->schema;
  for (Column& column : keys_only.columns) column.nullable = !contains(keys_only.primary_key, column.id);
  // Only the keys count here, which have a value either way.
  if (!options.null_text) options.null_text = "";
  options.keep_totals = options.keep_totals || trusted_;
  RowSink unless_blank = [&](const ReadRow& row) {
    if (format_ != Format::csv || !is_blank_line(table_->schema, row)) sink(row);
  };
  return read_rows(keys_only, format_, options, request_.body, unless_blank);
}

bool Write::needs_check() const {
  return !lineage_.empty() && !found_ && !(request_.kind == WriteKind::insert && noted_ && !lineage_.opens_file());
}

// A file that moved the claim and was then refused would keep the stored file from being deleted or from growing.
Result<> Write::check_growth() const {
  const bool grows = only_looks() || lineage_.last_stored().rows < lineage_.end_of_file().rows;
  if (on_conflict_ != OnConflict::reject || !grows || lineage_.first_changed() == 0) return {};
  return fail(Code::conflict, "row_conflict",
              "its row {} is stored with other values, so nothing of it was stored. Set on_conflict=skip to keep the "
              "old values, or on_conflict=replace",
              lineage_.first_changed());
}

Result<> Write::note_finding(Result<SourceFinding> finding) {
  if (const Result<> allowed =
          finding && (finding->swap || options_.look == Look::checks) ? check_growth() : Result<>();
      !allowed)
    finding = std::unexpected(allowed.error());
  if (finding) {
    found_ = {finding->last_shared_row};
    leaves_all_ = finding->leaves_all;
    swap_ = finding->swap;
    if (swap_) swap_->lasts_with_row = true;
    return {};
  }
  if (request_.kind != WriteKind::insert) {
    found_ = {.last_shared_row = lineage_.last_row()};  // In case it goes on as a repeat.
  } else if (noted_ && !finding.error().retryable()) {
    // It is a repeat if the partition of its first row remembers it. A swap that wants nothing fails otherwise.
    found_ = noted_;
    swap_.emplace();
    refusal_ = std::move(finding).error();
    return {};
  }
  return std::unexpected(std::move(finding).error());
}

Result<> Write::add_swap(Proposal& first) const {
  PartitionCommand command = TH_TRY(decode<PartitionCommand>(first.command));
  std::get<WriteRows>(command).source = swap_;
  first.command = encode(command);
  return {};
}

bool Write::follow(const KeyNote& note) {
  noted_ = note.source;
  if (note.version != table_->version) forget_finding();
  return noted_ != found_;
}

std::optional<std::size_t> Write::needed_version() const {
  const Schema& schema = table_->schema;
  if (!schema.version_by || (!is_update() && on_conflict_ != OnConflict::replace)) return std::nullopt;
  return position_of(schema, schema.version_by);
}

Result<std::vector<Proposal>> Write::split_rows(const Limits& limits) {
  const Schema& schema = table_->schema;
  const std::size_t key = position_of(schema, schema.partition_by);
  const std::optional<std::size_t> version = needed_version();
  std::vector<RowBatchBuilder> batches;
  std::vector<GivenColumns> given;                        // Beside the batches of an update.
  std::vector<std::uint32_t> batch_numbers(partitions_);  // From 1.
  // Even on a small node, a full body of ordinary rows must fit. A large node has room for more writes, not larger
  // ones.
  const std::uint64_t most_bytes = std::clamp(limits.write_bodies_bytes, 2 * limits.body_bytes, 4 * limits.body_bytes);
  std::uint64_t total_bytes = 0;
  std::uint64_t total_rows = 0;
  Result<> fits;
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  std::vector<std::uint8_t> given_columns;
  std::vector<Value> key_values;
  lineage_ = Lineage(options_);
  shared_rows_ = 0;
  old_shares_.reset();
  if (old_fingerprint_ && numbering && key == numbering->digest && table_->version > 1)
    old_shares_.emplace(schema, partitions_);
  options_.sink_verdict = &fits;  // Reading on could take until the deadline, and so hide the refusal.
  const Result<> was_read = read(options_, [&](ReadRow row) {
    if (version && row.values[*version] == Value()) {
      fits = at_place(row.line, schema.columns[*version].name,
                      bad_value("there is no value, and a replace or update needs one for the table's version_by"));
      return;
    }
    if (options_.only_stored && !row.numbered_after) {
      fits = fail(Code::conflict, "same_start",
                  "it starts like another file, and not all of its rows are numbered by their content; set "
                  "source=NAME, with a name of its own");
      return;
    }
    by_content_ = by_content_ || row.numbered_after;
    if (row.numbered_after && !old_fingerprint_ && (!options_.piece || options_.check_source))
      lineage_.add(schema, row, partitions_, table_->version > 1);
    if (row.numbered_after && row.numbered_after->rows < verdict().last_shared_row) {
      ++shared_rows_;
      return;
    }
    // A repeat still asks its partition for the first try's count, but spares a row that has become another file's.
    const bool spared =
        row.numbered_after && found_ && (leaves_all_ || row.numbered_after->rows < found_->last_shared_row);
    const PartitionId partition = partition_of_key(row.values[key], partitions_);
    if (old_shares_) old_shares_->add(row, partition);
    if (request_.kind == WriteKind::delete_rows) row = key_of(schema, row, key_values);
    std::uint32_t& number = batch_numbers[partition.value];
    if (number == 0) {
      targets_.push_back(partition);
      batches.emplace_back(schema);
      if (is_update()) given.emplace_back();
      number = static_cast<std::uint32_t>(batches.size());
    }
    RowBatchBuilder& batch = batches[number - 1];
    const auto size_bytes = [&] { return batch.size_bytes() + (is_update() ? given[number - 1].bitmaps.size() : 0); };
    const std::size_t bytes_before = size_bytes();
    if (!spared) batch.append(row.values);
    if (is_update()) {
      given_columns.assign(row.given.begin(), row.given.end());
      if (numbering) given_columns[numbering->digest] = 0;  // So a wrong digest inserts no row.
      given[number - 1].append(given_columns);
    }
    ++total_rows;
    total_bytes += size_bytes() - bytes_before;
    if (size_bytes() > limits.body_bytes) {
      fits = too_large("partition_bytes", "the rows for one partition", limits.body_bytes);
    } else if (total_bytes > most_bytes) {
      fits = too_large("stored_bytes", "the rows", most_bytes);
    }
  });
  options_.sink_verdict = nullptr;
  TH_TRY(was_read);
  if (!lineage_.empty()) seek_old_readings();
  lineage_.search().finish();
  keys_ = {};
  if (!numbering) seek_keys();
  rows_ = total_rows;
  std::vector<Proposal> proposals;
  proposals.reserve(batches.size());
  for (std::size_t at = 0; at < batches.size(); ++at) {
    const std::uint64_t count = batches[at].rows();
    Bytes rows = std::move(batches[at]).finish();
    PartitionCommand command;
    if (is_update()) {
      // The rows that it makes whole have the limits of a replace, of which each partition gets its share.
      const std::uint64_t share = std::max<std::uint64_t>(most_bytes * count / total_rows, rows.size());
      command = UpdateRows{id_,
                           table_->id,
                           std::move(rows),
                           std::move(given[at]),
                           std::min({share, limits.body_bytes, EncodedRows::kMostBytes}),
                           schema.version_by,
                           known_columns(),
                           catalog_version_,
                           today_us_};
    } else if (request_.kind == WriteKind::insert) {
      command = WriteRows{
          id_,          table_->id, on_conflict_, std::move(rows), schema.version_by, known_columns(), catalog_version_,
          std::nullopt, today_us_};
    } else {
      command = DeleteRows{id_,
                           table_->id,
                           no_keys(schema),
                           std::move(rows),
                           known_columns(),
                           schema.version_by,
                           limits.deleted_version_retention.count()};
    }
    proposals.push_back({group_of(targets_[at]), encode(command)});
    // Its leader would refuse it when the other shares are already under way.
    if (proposals.back().command.size() > replica::most_command_bytes(limits))
      return too_large("partition_bytes", "the rows for one partition", replica::most_command_bytes(limits));
  }
  return proposals;
}

// If the body cannot be read in one of these ways, it was not loaded so.
void Write::seek_old_readings() {
  const Schema& schema = table_->schema;
  for (const OtherReading& other : other_readings(schema, format_, options_, request_.body)) {
    lineage_.begin_other_reading(other.advice);
    RowSink compare = [&](const ReadRow& row) {
      lineage_.add_other_row(schema, row, partitions_, table_->version > 1);
    };
    std::ignore = read_rows(schema, format_, other.options, request_.body, compare);
  }
}

// The sender of a file has looked for its later pieces, which must not be refused while others are being stored.
void Write::seek_keys() {
  const Schema& schema = table_->schema;
  std::vector<OtherReading> others;
  if (!trusted_ && options_.skipped_lines == 0) others = other_readings(schema, format_, options_, request_.body);
  if (others.empty() && !only_looks()) return;
  std::ignore = read(options_, [&](const ReadRow& row) { keys_.add(schema, row, partitions_); });
  for (const OtherReading& other : others)
    std::ignore = read(other.options, [&](const ReadRow& row) { keys_.add_untrimmed(schema, row, partitions_); });
  keys_.search().finish();
}

Result<std::vector<Proposal>> Write::split_key(const Limits& limits) {
  PartitionKey key = TH_TRY(parse_partition_key(table_->schema, request_.options.at("key"), partitions_));
  targets_.push_back(key.partition);
  const PartitionCommand command = DeleteRows{.write = id_,
                                              .table = table_->id,
                                              .partition_keys = std::move(key.values),
                                              .keep_us = limits.deleted_version_retention.count()};
  return std::vector<Proposal>{{group_of(key.partition), encode(command)}};
}

std::vector<Proposal> Write::claims(bool only_look) const {
  const std::optional<KeyNote> note = only_look ? std::nullopt : std::optional(note_of(*table_, found_));
  std::vector<Proposal> claims{claim_key(key_claim_, table_->id, note, partitions_)};
  // Earlier releases claimed a key with a write of no rows.
  if (old_fingerprint_)
    claims.front().command = encode(
        PartitionCommand(WriteRows{.write = key_claim_, .table = table_->id, .catalog_version = catalog_version_}));
  if (destroys() && former_table_) {
    WriteId former = claim_of(key_in(former_table_));
    former.fingerprint = old_fingerprint();
    claims.push_back(claim_key(former, table_->id, std::nullopt, partitions_));
  }
  // The first claim ends with its table. This one keeps a repeat from erasing what the next table of the name has.
  if (destroys()) claims.push_back(claim_key(name_claim_, table_->id, note, partitions_));
  return claims;
}

Result<std::optional<KeyNote>> Write::claimed(const std::vector<Result<Bytes>>& outcomes) const {
  if (destroys()) {
    const std::optional<KeyNote> first = TH_TRY(decode_claim(outcomes.back()));
    const bool old_repeat =
        former_table_ && TH_TRY(outcomes[1]) != encode(Result<Bytes>()) && decode_outcome(outcomes[1]);
    if (old_repeat || (first && first->table != table_->id)) {
      return fail(Code::key_reused, "earlier_table",
                  "this request was sent under this key to an earlier table named {}; use a new key for the new table",
                  request_.table);
    }
  }
  if (!old_fingerprint_) return decode_claim(outcomes.front());
  std::ignore = TH_TRY(decode_outcome(outcomes.front()));
  return std::nullopt;
}

bool Write::may_have_moved() const {
  const Schema& schema = table_->schema;
  return old_fingerprint_ && by_content_ && schema.find(schema.partition_by)->name == kDigestColumn;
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
                "since. To delete any "
                "that are left, use a new key and numbered_through=COLUMN, the table's last column of that time",
                total.deleted);
  }
  return fail(
      Code::key_reused, "stored_in_part",
      "an earlier release stored a part of this body under this key, and the table may have gained a column since. "
      "Send it under a "
      "new key with an empty source=, on_conflict=replace and numbered_through=COLUMN, the table's last column of that "
      "time");
}

Result<WriteOutcome> Write::total(const std::vector<Result<Bytes>>& outcomes) {
  WriteOutcome total;
  std::optional<Error> first_error;
  std::vector<PartitionId> failed;
  conflicts_.clear();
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
  }
  if (request_.kind == WriteKind::delete_rows && numbering_columns(table_->schema)) {
    total.skipped = static_cast<std::uint32_t>(shared_rows_);
    total.missing = static_cast<std::uint32_t>(rows_ - std::min(rows_, total.deleted + total.stale));
  }
  // Rows that a keyed write stored have other numbers, and a client that reads only the count would not notice.
  if (!first_error && request_.kind == WriteKind::delete_rows && by_content_ && !options_.source && !old_fingerprint_ &&
      total.missing > 0 && total.deleted + total.skipped + total.stale == 0) {
    return fail(Code::conflict, "row_missing",
                "none of these rows is stored as it was read. If they were loaded, give the same options, such as "
                "timezone and source. If they came with an Idempotency-Key, as from the Python client, give them "
                "with their {} and {}",
                kRowColumn, kDigestColumn);
  }
  if (!first_error) return total;
  std::ranges::sort(failed);
  return fail(first_error->code, first_error->reason,
              "{} of {} partitions did not confirm their rows ({}{}): {}; send the request again", failed.size(),
              outcomes.size(), fmt::join(std::span(failed).first(std::min(failed.size(), kNamedConflicts)), ", "),
              failed.size() > kNamedConflicts ? ", ..." : "", first_error->detail);
}

Error Write::explain(const WriteOutcome& total) const {
  const Schema& schema = table_->schema;
  const std::size_t key = position_of(schema, schema.partition_by);
  std::vector<std::uint32_t> seen(partitions_);
  std::uint64_t unstored = 0;
  std::vector<std::string> named;
  std::string lacking;  // Of the first row that is named.
  const Result<> again = read(options_, [&](const ReadRow& row) {
    const auto conflict = conflicts_.find(partition_of_key(row.values[key], partitions_));
    if (conflict == conflicts_.end()) return;
    ++unstored;
    if (!contains(conflict->second, seen[conflict->first.value]++) || named.size() == kNamedConflicts) return;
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

Result<PartitionKey> parse_partition_key(const Schema& schema, std::string_view text, std::uint32_t partitions) {
  const Column& column = *schema.find(schema.partition_by);
  // A file may spell a number as 101,102,103, but here that is more likely three keys.
  if ((column.type == ColumnType::int64 || column.type == ColumnType::int32) && !plain_integer(column, trimmed(text))) {
    return fail(Code::bad_request, "bad_key",
                "the key is one value of {}, and {} is not a number in plain digits that fits it", column.name,
                quoted_text(text));
  }
  if (column.type == ColumnType::decimal &&
      (trimmed(text).find_first_not_of("-.0123456789") != std::string_view::npos ||
       std::ranges::count(text, '.') > 1)) {
    return fail(Code::bad_request, "bad_key", "the key is one value of {}, and {} is not a number in plain digits",
                column.name, quoted_text(text));
  }
  const ReadOptions options;
  const Result<Value> key = CellReader(options).read(column, text);
  if (!key)
    return fail(Code::bad_request, "bad_key", "the key is a value of {}, and {}", column.name, key.error().detail);
  PartitionKey parsed{partition_of_key(*key, partitions), std::vector{std::string(text)}};
  if (const auto* number = std::get_if<std::int64_t>(&*key)) parsed.values = std::vector{*number};
  return parsed;
}

}  // namespace th
