#include "ingest/write/write.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/codec.h"
#include "base/contains.h"
#include "base/hash.h"
#include "base/memory_account.h"
#include "ingest/formats/bad_input.h"
#include "ingest/write/piece_options.h"
#include "replica/shipper.h"
#include "rows/column/row_batch.h"

namespace th {
namespace {

Result<OnConflict> parse_on_conflict(std::string_view rule) {
  if (rule == "reject") return OnConflict::reject;
  if (rule == "skip") return OnConflict::skip;
  if (rule == "replace") return OnConflict::replace;
  return fail(Code::bad_request, "bad_option", "on_conflict takes reject, skip, replace, update or fill");
}

// The inverse of spell_record().
Result<SourcePlace> parse_record(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '.');
  SourcePlace record;
  if (parts.size() == 3 && absl::SimpleAtoi(parts[0], &record.name_hash) &&
      absl::SimpleAtoi(parts[1], &record.ticket.id) && absl::SimpleAtoi(parts[2], &record.ticket.generation))
    return record;
  return fail(Code::bad_request, "bad_option", "the option {} is only for `tallyhost load`", kRecordOption);
}

// Each replica takes about 50 bytes a row to plan a write, however short the rows are, and must do so again at every
// start. This node does not know their memory. A piece of `load` has fewer rows.
constexpr std::uint32_t kMostRowsOfAShare = 4'500'000;

// A share is one entry, which the log, the peers' queues, the archive and a standby each copy whole. So a node of under
// 1 GiB takes less, and stands in for its replicas.
std::uint64_t most_bytes_of_a_share(const Limits& limits) {
  const std::uint64_t memory_mib =
      std::clamp<std::uint64_t>(MemoryAccount::of_process().bound_bytes() / 1_MiB, 512, 1024);
  return limits.body_bytes * memory_mib / 1024;
}

std::unexpected<Error> too_large(const char* reason, std::string_view what, std::uint64_t limit_bytes) {
  return fail(Code::too_large, reason, "{} take more than {} bytes when stored; send fewer at a time", what,
              limit_bytes);
}

void set_id(WriteId& id, const Digest& digest) { std::memcpy(id.id.data(), digest.data(), id.id.size()); }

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

// The SourceSpan of each share of a piece, or nothing for any other body.
class Spans {
 public:
  Spans(const std::optional<SourcePlace>& place, std::uint64_t position) {
    if (place) whole_ = {place->ticket.in_partitions(), position, place->after, place->after, {}, /*lasts=*/true};
  }

  // Shares are numbered in the order of their first rows.
  void add(std::size_t share, std::uint64_t position) {
    if (!whole_) return;
    if (share == shares_.size()) shares_.push_back({whole_->after});
    shares_[share].steps.push_back(static_cast<std::uint32_t>(position - shares_[share].last));
    whole_->through = shares_[share].last = position;
  }

  std::optional<SourceSpan> take(std::size_t share) {
    std::optional<SourceSpan> span = whole_;
    if (span && share < shares_.size()) span->steps = std::move(shares_[share].steps);
    return span;
  }

 private:
  struct Share {
    std::uint64_t last = 0;
    std::vector<std::uint32_t> steps;
  };

  std::optional<SourceSpan> whole_;
  std::vector<Share> shares_;
};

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
    if (const auto given = request.options.extract(kRecordOption)) write.record_ = TH_TRY(parse_record(given.mapped()));
    if (const auto given = request.options.extract(kTurnOption);
        given && !absl::SimpleAtoi(given.mapped(), &write.turn_))
      return fail(Code::bad_request, "bad_option", "the option {} is only for `tallyhost load`", kTurnOption);
    auto options = request.options;
    std::string rule = "reject";
    if (request.kind == WriteKind::insert) {
      if (auto given = options.extract("on_conflict")) rule = std::move(given.mapped());
    }
    write.fills_ = rule == "fill";
    const bool updates = rule == "update" || write.fills_;
    if (!updates) write.on_conflict_ = TH_TRY(parse_on_conflict(rule));
    write.options_ = TH_TRY(parse_read_options(options, find_zone));
    if ((write.record() || write.turn_ != 0) && !request.sender.losses) return command_is_too_old();
    write.options_.partial_rows = updates;
    write.options_.keys_suffice = request.kind == WriteKind::delete_rows;
    write.format_ = TH_TRY(format_of(request.content_type, request.body));
  }
  write.request_ = std::move(request);
  return write;
}

WriteId Write::key_in(TableId table) const {
  WriteId id = unkeyed_;
  id.keyed = true;
  set_id(id, sha256(fmt::format("{} {} {}", request_.principal, table, request_.idempotency_key.value_or(""))));
  return id;
}

Since<4, std::uint64_t> Write::unconfirmed_version() const {
  Since<4, std::uint64_t> version;
  if (!is_confirmed_) version.set(level_, table_->version);
  return version;
}

void Write::derive_id() {
  id_ = unkeyed_;
  // A partition that stored its share in a table that has since been dropped must not pass over it in the next one.
  if (!request_.idempotency_key) {
    id_ = salted(id_, table_->id.value);
    return;
  }
  const std::string& key = *request_.idempotency_key;
  const Bytes options = encode(request_.options);
  const std::uint64_t fingerprint =
      strong_hash(fmt::format("{} {} {}", std::to_underlying(request_.kind), to_hex(sha256(request_.body)), options));
  id_.keyed = true;
  name_claim_ = id_;
  set_id(name_claim_, sha256(fmt::format("name {} {} {} {}", request_.principal, request_.table, fingerprint, key)));

  id_ = key_in(home_of_key());
  if (replaced_generation_) set_id(id_, sha256(encode(id_.id) + encode(replaced_generation_)));
  id_.fingerprint = old_fingerprint_ ? old_fingerprint() : fingerprint;
  key_claim_ = claim_of(id_);
  // Partitions forget a key at different times, so only the claim may refuse its next use.
  if (!old_fingerprint_) id_ = salted(id_, fingerprint);
}

Result<std::vector<Proposal>> Write::split(const TableInfo& table, std::uint32_t partitions, const Limits& limits) {
  table_ = &table;
  partitions_ = partitions;
  targets_.clear();
  derive_id();
  options_.twins_are_unknown = trusted_;
  if (!request_.options.contains("space_rows")) options_.space_rows = trusted_ ? SpaceRows::skip : SpaceRows::reject;
  if (old_fingerprint_) read_as_before(options_);
  if (options_.keys_suffice && trusted_) options_.keep_totals = true;
  if (request_.kind == WriteKind::delete_key) return split_key(limits);
  if (numbering_columns(table.schema)) choose_numbers();
  std::vector<Proposal> proposals = TH_TRY(split_rows(limits));
  old_claim_.reset();
  if (numbered_rows_ > 0 && !table.keeps_sources && is_known_by_content() && !old_claim_seen_ &&
      options_.old_columns == 0)
    TH_TRY(seek_old_claim());
  return proposals;
}

bool Write::is_known_by_content() const {
  return !options_.place && (request_.kind != WriteKind::insert || !request_.idempotency_key || options_.source);
}

// The content counts as bytes, so a body keeps its numbers under any options and any later schema.
void Write::choose_numbers() {
  if (old_fingerprint_) options_.old_columns = known_columns();
  if (options_.place) {
    options_.source_id = options_.place->ticket.id;
  } else if (is_known_by_content()) {
    options_.source_id =
        strong_hash(encode(sha256(request_.body)) + encode(options_.folders) + options_.source.value_or(""));
  } else {
    options_.source_id = strong_hash(
        fmt::format("{} {} {}", request_.principal_ordinal, id_.fingerprint, request_.idempotency_key.value_or("")));
  }
}

Result<> Write::read(RowSink sink) const { return read_rows(table_->schema, format_, options_, request_.body, sink); }

// Rows that have been erased since must not even reach a log again.
void Write::note_record(const SourceRecord& record) {
  if (request_.kind == WriteKind::insert && options_.place) passed_through_ = record.position;
}

void Write::go_by(const Catalog& catalog, bool is_confirmed) {
  is_confirmed_ = is_confirmed;
  catalog_version_ = catalog.version;
  level_ = catalog.level;
  const StagedTable* stage = catalog.stage_of(request_.table);
  stage_ = stage != nullptr ? std::optional(stage->table) : std::nullopt;
}

// A stage numbers rows without a key anew, has records of its own for its sources, and may have another schema. A
// mirror's copy also brings changes that its source has made after the delete.
bool Write::erases_from_stage() const {
  if (request_.kind == WriteKind::insert || level_ < kPinningLevel || !stage_ || stage_->id == table_->id) return false;
  const Schema& schema = stage_->schema;
  if (schema != table_->schema || record() || !stage_->mirror->empty()) return false;
  const std::optional<NumberingColumns> numbers = numbering_columns(schema);
  if (!numbers) return true;
  const std::size_t key = position_of(schema, schema.partition_by);
  return request_.kind == WriteKind::delete_key && key != numbers->row && key != numbers->digest;
}

void Write::start_over() {
  trusted_ = old_claim_seen_ = false;
  options_.old_columns = 0;
  passed_through_ = 0;
  replaced_generation_ = {};
  former_total_ = {};
  formerly_applied_.clear();
}

bool Write::was_applied(const Value& key) const {
  return std::ranges::any_of(formerly_applied_, [&](const auto& layout) {
    return layout.second.contains(partition_of_key(key, layout.first).value);
  });
}

std::optional<std::size_t> Write::needed_version() const {
  const Schema& schema = table_->schema;
  if (!schema.version_by || fills_ || (!is_update() && on_conflict_ != OnConflict::replace)) return std::nullopt;
  return position_of(schema, schema.version_by);
}

template <class Command>
PartitionCommand Write::complete(Command command) const {
  command.write = id_;
  command.table = table_->id;
  command.first_generation.set(level_, table_->first_generation());
  // A rescue may put the counter back, so the turns after it are not compared with those before.
  if (turn_ != 0) command.turns.set(level_, {{request_.sender.losses.value_or(0), turn_}});
  if (request_.kind != WriteKind::delete_key) {
    command.version_by = table_->schema.version_by;
    command.known_columns = known_columns();
    command.names_version = table_->schema.names_version;
    // The claim of a key decides for all its shares, whenever they come.
    if (!request_.idempotency_key) command.unconfirmed_version = unconfirmed_version();
  }
  if constexpr (std::is_same_v<Command, DeleteRows>) {
    command.catalog_version.set(level_, catalog_version_);
    if (erases_from_stage()) command.stage.set(level_, stage_->id);
    if (!table_->mirror->empty())
      (numbering_columns(table_->schema) ? command.marks_table : command.of_mirror).set(level_, true);
  } else {
    command.catalog_version = catalog_version_;
    command.counts_ties.set(level_, true);
    command.is_staged.set(level_, stage_ && stage_->id == table_->id);
    // Release 0.8.0 goes by it, and may have the table until the upgrade is finished.
    command.has_no_source.set(level_, level_ < kStagingLevel);
  }
  if constexpr (std::is_same_v<Command, WriteRows>)
    command.erased.set(level_, erased_rows_of(*table_, request_.sender));
  return command;
}

Result<std::vector<Proposal>> Write::split_rows(const Limits& limits) {
  const Schema& schema = table_->schema;
  const std::size_t key = position_of(schema, schema.partition_by);
  const std::optional<std::size_t> version = needed_version();
  std::vector<RowBatchBuilder> batches;
  std::vector<GivenColumns> given;  // Beside the batches of an update.
  Spans spans(options_.place, passed_through_);
  std::vector<std::uint32_t> batch_numbers(partitions_);  // From 1.
  // Even on a small node, a full body of ordinary rows must fit. A large node has room for more writes, not larger
  // ones.
  const std::uint64_t most_bytes = std::clamp(limits.write_bodies_bytes, 2 * limits.body_bytes, 4 * limits.body_bytes);
  const std::uint64_t share_bytes = most_bytes_of_a_share(limits);
  std::uint64_t total_bytes = 0;
  std::uint64_t total_rows = 0;
  std::uint64_t former_rows = 0;
  Result<> fits;
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  std::vector<std::uint8_t> given_columns;
  std::vector<Value> key_values;
  passed_rows_ = 0;
  numbered_rows_ = 0;
  old_shares_.reset();
  if (old_fingerprint_ && numbering && key == numbering->digest && table_->version > 1)
    old_shares_.emplace(schema, partitions_, OldRun::start(options_.source));
  options_.sink_verdict = &fits;  // Reading on could take until the deadline, and so hide the refusal.
  const Result<> was_read = read([&](ReadRow row) {
    if (version && row.values[*version] == Value()) {
      fits = at_place(row.line, schema.columns[*version].name,
                      bad_value("there is no value, and a replace or update needs one for the table's version_by"));
      return;
    }
    numbered_rows_ += row.numbered ? 1 : 0;
    if (passes_over(row)) {
      ++passed_rows_;
      return;
    }
    if (was_applied(row.values[key])) {
      ++former_rows;
      return;
    }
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
    batch.append(row.values);
    if (request_.kind == WriteKind::insert) spans.add(number - 1, row.position);
    if (is_update()) {
      given_columns.assign(row.given.begin(), row.given.end());
      if (numbering) given_columns[numbering->digest] = 0;  // So a wrong digest inserts no row.
      given[number - 1].append(given_columns);
    }
    ++total_rows;
    total_bytes += size_bytes() - bytes_before;
    if (size_bytes() > share_bytes) {
      fits = too_large("partition_bytes", "the rows for one partition", share_bytes);
    } else if (batch.rows() > kMostRowsOfAShare) {
      fits = fail(Code::too_large, "partition_bytes", "over {} rows are for one partition; send fewer at a time",
                  kMostRowsOfAShare);
    } else if (total_bytes > most_bytes) {
      fits = too_large("stored_bytes", "the rows", most_bytes);
    }
  });
  options_.sink_verdict = nullptr;
  TH_TRY(was_read);
  rows_ = total_rows + former_rows;
  std::vector<Proposal> proposals;
  proposals.reserve(batches.size());
  for (std::size_t at = 0; at < batches.size(); ++at) {
    const std::uint64_t count = batches[at].rows();
    Bytes rows = std::move(batches[at]).finish();
    PartitionCommand command;
    if (is_update()) {
      // The rows that it makes whole have the limits of a replace, of which each partition gets its share.
      const std::uint64_t share = std::max<std::uint64_t>(most_bytes * count / total_rows, rows.size());
      UpdateRows update{.rows = std::move(rows),
                        .given = std::move(given[at]),
                        .most_bytes = std::min({share, limits.body_bytes, EncodedRows::kMostBytes})};
      update.fills.set(level_, fills_);
      TH_CHECK(*update.fills == fills_);
      update.fills_unless_older.set(level_, fills_);
      command = complete(std::move(update));
    } else if (request_.kind == WriteKind::insert) {
      command = complete(WriteRows{.on_conflict = on_conflict_, .rows = std::move(rows), .span = spans.take(at)});
    } else {
      command = complete(
          DeleteRows{.partition_keys = no_keys(schema),
                     .primary_keys = std::move(rows),
                     .keep_us = options_.place ? 0 : limits.deleted_version_retention.count(),  // A source goes whole.
                     .span = spans.take(at)});
    }
    proposals.push_back({group_of(targets_[at]), encode(command)});
    // Its leader would refuse it when the other shares are already under way.
    if (proposals.back().command.size() > replica::most_command_bytes(limits))
      return too_large("partition_bytes", "the rows for one partition", replica::most_command_bytes(limits));
  }
  return proposals;
}

Result<std::vector<Proposal>> Write::split_key(const Limits& limits) {
  PartitionKey key = TH_TRY(parse_partition_key(table_->schema, request_.options.at("key"), partitions_));
  if (!formerly_applied_.empty()) return {};  // It had one share.
  targets_.push_back(key.partition);
  const PartitionCommand command = complete(
      DeleteRows{.partition_keys = std::move(key.values), .keep_us = limits.deleted_version_retention.count()});
  return std::vector<Proposal>{{group_of(key.partition), encode(command)}};
}

std::vector<Proposal> Write::claims(bool only_look) const {
  const std::optional<KeyNote> note = only_look ? std::nullopt : std::optional(note_of(*table_, home_of_key(), level_));
  std::vector<Proposal> claims{claim_key(key_claim_, table_->id, note, partitions_, unconfirmed_version())};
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
    if (old_repeat || (first && first->table != home_of_key())) {
      return fail(Code::key_reused, "earlier_table",
                  "this request was sent under this key to an earlier table named {}; use a new key for the new table",
                  request_.table);
    }
  }
  if (!old_fingerprint_) return decode_claim(outcomes.front());
  std::ignore = TH_TRY(decode_outcome(outcomes.front()));
  return std::nullopt;
}

}  // namespace th
