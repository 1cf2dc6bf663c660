#include "cli/follow/json_events.h"

#include <absl/strings/numbers.h>

#include "base/check.h"
#include "base/contains.h"
#include "base/hash.h"
#include "cli/follow/feed_options.h"
#include "cli/follow/topic_rules.h"
#include "ingest/formats/bad_input.h"
#include "ingest/formats/json_records.h"
#include "ingest/write/partition_key.h"
#include "rows/column/history.h"

namespace th::follow {
namespace {

using enum RowChange::Kind;
using Json = JsonField::Kind;

// Debezium's word for a long value that the database's log has left out, as it did not change: for a text, for bytes
// in Base64 and in hexadecimal, and for an hstore.
constexpr std::array<std::string_view, 4> kUnchanged{
    "__debezium_unavailable_value",
    "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==", "5f5f646562657a69756d5f756e617661696c61626c655f76616c7565",
    R"({"__debezium_unavailable_value":"__debezium_unavailable_value"})"};

constexpr std::string_view kDeletedMark = "__deleted";

constexpr std::array<std::string_view, 8> kFieldsOfEnvelopes{"before", "after", "source", "op",
                                                             "ts_ms",  "ts_us", "ts_ns",  "transaction"};

std::unexpected<Error> lacks_old_row(std::string_view what) {
  return fail(Code::conflict, kChangesLost,
              "{}. Give the source's table REPLICA IDENTITY FULL, and this command --replica-identity=full", what);
}

}  // namespace

Result<> JsonEvents::Object::parse(std::string_view json, bool alone) {
  JsonRecords records(json);
  if (!TH_TRY(records.next()) || json.substr(0, json.find('{')).contains('[')) return bad_value("it is no JSON object");
  text = records.object();
  if (alone && TH_TRY(records.next())) return bad_value("it has more than one JSON object");
  const std::span<const JsonField> parsed = TH_TRY(parser.parse(text, 1));
  fields.assign(parsed.begin(), parsed.end());
  return {};
}

Result<> JsonEvents::Object::parse(const Object& outer, const JsonField& field) {
  return parse(outer.text.substr(field.offset), /*alone=*/false);
}

Result<> JsonEvents::Object::parse_unwrapped(std::string_view json) {
  TH_TRY(parse(json, /*alone=*/true));
  const JsonField* const payload = find("payload", Json::nested);
  const bool is_wrapped =
      payload != nullptr && fields.size() == 2 && std::ranges::count(fields, "schema", &JsonField::name) == 1;
  const JsonField* const described = is_wrapped ? find("schema", Json::nested) : nullptr;
  JsonRecords records(described != nullptr ? text.substr(described->offset) : "");
  schema.reset(records.next().value_or(false) ? records.object() : "");
  return is_wrapped ? parse(*this, *payload) : Result<>();
}

const JsonField* JsonEvents::Object::find(std::string_view name, JsonField::Kind kind) const {
  const auto found =
      std::ranges::find_if(fields, [&](const JsonField& field) { return field.kind == kind && field.name == name; });
  return found == fields.end() ? nullptr : &*found;
}

JsonEvents::JsonEvents(const Schema& schema, const ReadOptions& options, bool full_identity, bool envelopes)
    : schema_(as_in_files(schema)),
      of_keys_(with_optional_values(schema)),
      options_(options),
      full_identity_(full_identity),
      numbered_(numbering_columns(schema).has_value()),
      names_(schema_),
      first_schema_(as_of(schema_, options.first_table_version)),
      rows_(schema_, options),
      old_keys_(of_keys_, options),
      new_keys_(of_keys_, options),
      message_keys_(of_keys_, options),
      envelopes_(envelopes) {}

Result<JsonEvents::Shape> JsonEvents::read(std::string_view key, std::optional<std::string_view> value) {
  changes_.clear();
  row_ = nullptr;
  key_text_ = key;
  if (!value) {
    TH_TRY(read_tombstone());
    return Shape::tombstone;
  }
  TH_TRY(value_.parse_unwrapped(*value));
  if (TH_TRY(is_envelope())) {
    envelopes_ = true;
    const std::string_view operation = value_.find("op", Json::string)->text;
    if (operation == "t") return Shape::truncation;
    if (operation != "m") TH_TRY(read_envelope(operation));
  } else {
    TH_TRY(read_plain());
  }
  TH_TRY(check_marks(rows_.marks(), schema_, options_));
  return Shape::changes;
}

void JsonEvents::salvage(bool removes_row) {
  if (numbered_) return;
  TH_CHECK(changes_.empty() || (changes_.size() == 1 && changes_.front().kind == erase));
  const auto key = row_ != nullptr && missing_from(*row_) == nullptr
                       ? read_key(new_keys_, *row_, value_.schema, Version::may_be_a_filler)
                       : read_message_key(Version::may_be_a_filler);
  if (!key) return;
  if (!changes_.empty() && same_key(schema_, changes_.front().row, *key)) changes_.clear();
  if (removes_row) changes_.push_back({erase, *key});
}

bool JsonEvents::is_keyed_by_its_row() {
  if (changes_.empty()) return true;
  if (numbered_ || missing_from_key() != nullptr) return false;
  const auto key = read_message_key(Version::may_be_a_filler);
  if (key) return std::ranges::all_of(changes_, [&](const Change& one) { return same_key(schema_, one.row, *key); });
  const auto is_bare_key = [this](const JsonField& field) {
    return names_.find(field.name) == position_of(schema_, schema_.partition_by) &&
           (key_text_ == field.text || key_text_ == fmt::format("\"{}\"", field.text));
  };
  return changes_.size() == 1 && schema_.primary_key.size() == 1 &&
         std::ranges::any_of((row_ != nullptr ? *row_ : before_).fields, is_bare_key);
}

// A row may have an `op` and a nested `source` too, which --unknown-columns=ignore leaves out.
Result<bool> JsonEvents::is_envelope() const {
  const auto has = [this](const char* name) { return value_.find(name, Json::nested) != nullptr; };
  if (value_.find("op", Json::string) == nullptr || !(has("before") || has("after") || has("source"))) return false;
  std::size_t key_columns = 0;
  for (const JsonField& field : value_.fields) {
    const std::optional<std::size_t> at = field.kind == Json::nested ? std::nullopt : names_.find(field.name);
    if (at && !contains(kFieldsOfEnvelopes, field.name)) return false;
    key_columns += at && contains(schema_.primary_key, schema_.columns[*at].id) ? 1 : 0;
  }
  if (key_columns + (numbered_ ? 2 : 0) < schema_.primary_key.size()) return true;
  return bad_value("it could be a row or an envelope, since the primary key has only names of an envelope's fields");
}

// A column stays bound to the field of the name that it began with. Beside that, `_id` or its new name is unknown.
void JsonEvents::leave_out_twins(Object& object) {
  if (!options_.ignore_unknown_columns) return;
  std::erase_if(object.fields, [&, all = object.fields](const JsonField& field) {
    const std::optional<std::size_t> at = names_.find(field.name);
    if (!at) return false;
    for (const Schema* schema : {&first_schema_, &schema_}) {
      const std::string& name = schema->columns[*at].name;
      if (field.name == name) return false;
      if (std::ranges::count(all, name, &JsonField::name) > 0) return true;
    }
    return false;
  });
}

std::optional<LoggedEvent> JsonEvents::logged_event() {
  const JsonField* const source = row_ == &value_ ? nullptr : value_.find("source", Json::nested);
  if (source == nullptr || !source_.parse(value_, *source)) return std::nullopt;
  const auto number = [this](std::string_view name) -> std::optional<std::uint64_t> {
    const JsonField* const field = source_.find(name, Json::number);
    std::uint64_t value = 0;
    return field != nullptr && absl::SimpleAtoi(std::string(field->text), &value) ? std::optional(value) : std::nullopt;
  };
  const std::optional<std::uint64_t> lsn = number("lsn");
  if (!lsn) return std::nullopt;
  LoggedEvent event{.lsn = *lsn,
                    .commit_ms = static_cast<std::int64_t>(number("ts_ms").value_or(0)),
                    .transaction = static_cast<std::uint32_t>(number("txId").value_or(0))};
  event.hash = absl::HashOf(row_ != nullptr ? row_->text : key_text_, event.lsn, event.commit_ms);
  return event;
}

Result<> JsonEvents::interpret(std::span<JsonField> fields, ConnectSchema& described) const {
  for (JsonField& field : fields) {
    const std::optional<std::size_t> at = names_.find(field.name);
    if (at) TH_TRY(described.interpret(field, schema_.columns[*at], schema_, options_));
  }
  return {};
}

Result<std::vector<Value>> JsonEvents::read_message_key(Version version) {
  TH_TRY(key_.parse_unwrapped(key_text_));
  if (envelopes_) key_.schema.count_as_of_envelope();
  return read_key(message_keys_, key_, key_.schema, version);
}

// Debezium sends one after each delete, and compaction leaves only that.
Result<> JsonEvents::read_tombstone() {
  if (numbered_) return envelopes_ ? Result<>() : bad_value("a table without a key takes no delete");
  const Result<std::vector<Value>> row = read_message_key(Version::counts);
  if (!row && row.error().code == Code::conflict) return std::unexpected(row.error());
  if (!row) return bad_value("a message without a value deletes the row of its key, but there: {}", row.error().detail);
  changes_.push_back({erase, *row});
  return {};
}

bool JsonEvents::has_column_for_marks() const {
  const std::optional<std::size_t> at = names_.find(kDeletedMark);
  return at &&
         (schema_.columns[*at].name == kDeletedMark || former_owner(schema_, kDeletedMark) == &schema_.columns[*at]);
}

// A connector that flattens its envelopes may send a delete as the old row with a mark. A table with a column for that
// mark keeps such rows.
Result<> JsonEvents::read_plain() {
  const auto mark = std::ranges::find(value_.fields, kDeletedMark, &JsonField::name);
  if (mark == value_.fields.end() || has_column_for_marks()) {
    leave_out_twins(value_);
    return read_row(value_);
  }
  const bool deleted = mark->text == "true";
  value_.fields.erase(mark);
  leave_out_twins(value_);
  if (!deleted) return read_row(value_);
  if (numbered_) return bad_value("a table without a key takes no delete");
  const Version version = TH_TRY(version_of_old_row());
  row_ = &value_;
  changes_.push_back({erase, TH_TRY(read_key(old_keys_, value_, value_.schema, version))});
  return {};
}

Result<> JsonEvents::read_envelope(std::string_view operation) {
  value_.schema.count_as_of_envelope();
  if (operation.size() != 1 || !std::string_view("crud").contains(operation))
    return bad_value("its op is {}, which Debezium does not have", quoted_text(operation));
  const bool had_row = operation == "u" || operation == "d";
  if (had_row && numbered_) return bad_value("a table without a key takes no update or delete");
  const JsonField* const before = had_row ? value_.find("before", Json::nested) : nullptr;
  const JsonField* const after = value_.find("after", Json::nested);
  if (operation == "d")
    return before != nullptr ? read_before(*before, /*is_delete=*/true) : lacks_old_row("its delete has no `before`");
  if (after == nullptr) return bad_value("it has no row `after`");
  TH_TRY(after_.parse(value_, *after));
  leave_out_twins(after_);
  row_ = &after_;
  if (before != nullptr) TH_TRY(read_before(*before, /*is_delete=*/false));
  // Debezium turns a change of a message's key into a delete and an insert. So an update has moved no row if that key
  // includes the primary key.
  if (const Column* const missing = had_row && before == nullptr ? missing_from_key() : nullptr)
    return lacks_old_row(fmt::format("the event does not say which {} the row had", missing->name));
  for (JsonField& field : after_.fields) {
    const bool may_be_before = before != nullptr && full_identity_ && contains(kUnchanged, field.text);
    if (const JsonField* const old = may_be_before ? before_.find(field.name, Json::string) : nullptr)
      field.text = old->text;
  }
  TH_TRY(read_row(after_));
  if (changes_.size() == 2 && same_key(schema_, changes_[0].row, changes_[1].row)) changes_.erase(changes_.begin());
  return {};
}

Result<JsonEvents::Version> JsonEvents::version_of_old_row() {
  if (full_identity_) return Version::counts;
  const Column* const missing = missing_from_key();
  if (missing == nullptr) return Version::may_be_a_filler;
  return lacks_old_row(
      fmt::format("the message's key lacks {}, and its old row may have a filler there", missing->name));
}

Result<> JsonEvents::read_before(const JsonField& before, bool is_delete) {
  const Version version = TH_TRY(version_of_old_row());
  TH_TRY(before_.parse(value_, before));
  leave_out_twins(before_);
  if (const Column* const missing = missing_from(before_))
    return lacks_old_row(fmt::format("the event does not say which {} the row had", missing->name));
  Result<std::vector<Value>> row = read_key(old_keys_, before_, value_.schema, version);
  if (!row && row.error().code == Code::bad_request) {
    row = read_key(old_keys_, before_, value_.schema, Version::may_be_a_filler);
    if (!row && !is_delete)
      return {};  // A row whose old key cannot be read was never stored, so this is like an insert.
  }
  changes_.push_back({erase, TH_TRY(std::move(row))});
  return {};
}

Result<> JsonEvents::read_row(Object& object) {
  row_ = &object;
  for (const JsonField& field : object.fields) {
    if (!contains(kUnchanged, field.text) || !names_.find(field.name)) continue;
    return fail(Code::conflict, kChangesLost,
                "it has a placeholder for a long value of {}. Have Debezium send whole rows, through its post "
                "processor reselect or under REPLICA IDENTITY FULL, and then a new snapshot",
                schema_.columns[*names_.find(field.name)].name);
  }
  TH_TRY(interpret(object.fields, value_.schema));
  const ReadRow row = TH_TRY(rows_.read(object.fields, object.text, 1));
  for (std::size_t at = 0; const Column& column : schema_.columns) {
    if (row.values[at++] == Value() && (column.id == schema_.version_by || !column.nullable))
      return bad_value("column {}: there is no value, and the table needs one", column.name);
  }
  changes_.push_back({put, {row.values.begin(), row.values.end()}});
  return {};
}

// The other fields may be ones that no row could hold, as Debezium fills in zeros and empty texts where the log has
// none.
Result<std::vector<Value>> JsonEvents::read_key(JsonRows& reader, const Object& object, ConnectSchema& described,
                                                Version version) {
  std::vector<JsonField> fields;
  std::ranges::copy_if(object.fields, std::back_inserter(fields), [&](const JsonField& field) {
    const std::optional<std::size_t> at = names_.find(field.name);
    const ColumnId id = at ? schema_.columns[*at].id : ColumnId();
    return id && (contains(schema_.primary_key, id) || (id == schema_.version_by && version == Version::counts));
  });
  TH_TRY(interpret(fields, described));
  const ReadRow row = TH_TRY(reader.read(fields, object.text, 1));
  return std::vector(row.values.begin(), row.values.end());
}

const Column* JsonEvents::missing_from_key() {
  // A key that is no object is the bare value of a single column.
  if (!key_.parse_unwrapped(key_text_))
    return !key_text_.empty() && schema_.primary_key.size() == 1 ? nullptr : schema_.find(schema_.partition_by);
  return missing_from(key_);
}

const Column* JsonEvents::missing_from(const Object& object) const {
  for (const ColumnId id : schema_.primary_key) {
    const auto names_it = [&](const JsonField& field) { return names_.find(field.name) == position_of(schema_, id); };
    if (std::ranges::none_of(object.fields, names_it)) return schema_.find(id);
  }
  return nullptr;
}

}  // namespace th::follow
