#include "cli/follow/json_events.h"

#include "base/contains.h"
#include "base/hash.h"
#include "ingest/formats/bad_input.h"
#include "ingest/formats/json_records.h"
#include "ingest/write/partition_key.h"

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

constexpr std::array<std::string_view, 8> kFieldsOfEnvelopes{"before", "after", "source", "op",
                                                             "ts_ms",  "ts_us", "ts_ns",  "transaction"};

std::unexpected<Error> lacks_identity(std::string_view column) {
  return bad_value("the event does not say which {} the row had; give its table REPLICA IDENTITY FULL", column);
}

// Of the content of the JSON string with which the text starts, with its escapes.
std::size_t written_size(std::string_view text) {
  std::size_t end = 1;
  while (end < text.size() && text[end] != '"') end += text[end] == '\\' ? 2 : 1;
  return end - 1;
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

JsonEvents::JsonEvents(const Schema& schema, const ReadOptions& options, ReplicaIdentity identity, bool envelopes)
    : schema_(as_in_files(schema)),
      of_keys_(with_optional_values(schema)),
      identity_(identity),
      numbered_(numbering_columns(schema).has_value()),
      names_(schema_),
      zone_doubt_(options),
      partial_(options),
      rows_(schema_, options),
      patches_(schema_, partial_),
      keys_(of_keys_, options),
      new_keys_(of_keys_, options),
      envelopes_(envelopes) {
  partial_.partial_rows = true;
}

Result<std::span<JsonEvents::Change>> JsonEvents::read(std::string_view key, std::optional<std::string_view> value) {
  changes_.clear();
  has_mark_ = false;
  row_ = nullptr;
  if (!value) {
    TH_TRY(read_tombstone(key));
    return changes_;
  }
  TH_TRY(value_.parse_unwrapped(*value));
  const bool enveloped = TH_TRY(is_envelope());
  TH_TRY(enveloped ? read_envelope(value_.find("op", Json::string)->text, key) : read_plain(key));
  for (const JsonRows* reader : {&rows_, &patches_}) TH_TRY(check_marks(reader->marks(), schema_, partial_));
  return changes_;
}

std::span<JsonEvents::Change> JsonEvents::salvage() {
  if (changes_.empty() || changes_.front().kind != leave) return {};
  changes_.resize(1);
  const auto new_key = read_key(new_keys_, after_, value_.schema, Version::may_be_a_filler);
  if (new_key && same_key(schema_, changes_.front().row, *new_key)) return {};
  return changes_;
}

std::optional<std::string> JsonEvents::primary_key() {
  if (row_ == nullptr || numbered_) return std::nullopt;
  const auto row = read_key(new_keys_, *row_, value_.schema, Version::may_be_a_filler);
  if (!row) return std::nullopt;
  std::string spelled;
  for (const ColumnId id : schema_.primary_key) {
    const Value& value = row->at(position_of(schema_, id));
    if (const auto* const text = std::get_if<std::string_view>(&value))
      spelled += fmt::format("{}:{}", text->size(), *text);
    if (const auto* const number = std::get_if<std::int64_t>(&value)) spelled += fmt::format("{},", *number);
  }
  return spelled;
}

std::vector<Value> JsonEvents::key_and_version() {
  if (row_ == nullptr || numbered_) return {};
  return read_key(new_keys_, *row_, value_.schema, Version::counts).value_or(std::vector<Value>());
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

Result<> JsonEvents::interpret(std::span<JsonField> fields, ConnectSchema& described) const {
  for (JsonField& field : fields) {
    const std::optional<std::size_t> at = names_.find(field.name);
    if (!at) continue;
    TH_TRY(described.interpret(field, schema_.columns[*at], schema_, partial_));
    TH_TRY(zone_doubt_.check(schema_, schema_.columns[*at], field.text));
  }
  return {};
}

std::uint32_t JsonEvents::spelling_of(std::string_view key) {
  if (key.empty()) return 0;
  if (!key.contains('{')) return schema_.primary_key.size() == 1 ? 1 : 0;  // The bare value.
  if (!key_.parse_unwrapped(key)) return 0;
  std::uint64_t hash = checksum(key.substr(0, static_cast<std::size_t>(key_.text.data() - key.data())));
  std::size_t other_bytes = key.size();
  for (const JsonField& field : key_.fields) {
    const std::optional<std::size_t> at = names_.find(field.name);
    if (!at || !contains(schema_.primary_key, schema_.columns[*at].id)) return 0;
    hash = 31 * hash + checksum(field.name);
    other_bytes -= field.kind == Json::string ? written_size(key_.text.substr(field.offset)) : field.text.size();
  }
  return static_cast<std::uint32_t>(hash + other_bytes) << 1U | 1U;
}

// Debezium sends one after each delete, and compaction leaves only that.
Result<> JsonEvents::read_tombstone(std::string_view key) {
  if (envelopes_ && numbered_) return {};
  const Result<std::vector<Value>> row = [&]() -> Result<std::vector<Value>> {
    TH_TRY(key_.parse_unwrapped(key));
    if (envelopes_) key_.schema.count_as_of_envelope();
    return read_key(keys_, key_, key_.schema, Version::counts);
  }();
  if (!row && row.error().code == Code::conflict) return std::unexpected(row.error());
  if (!row) return bad_value("a message without a value deletes the row of its key, but there: {}", row.error().detail);
  changes_.push_back({erase, *row});
  // Plain rows may be repeated singly, so there the stored version must outlast the row. Debezium sends all again from
  // some point, and the stored row may be a later one, which has to come back.
  if (!envelopes_ && schema_.version_by) {
    const auto at = static_cast<std::uint32_t>(position_of(schema_, schema_.version_by));
    if (changes_.back().row.at(at) == Value()) changes_.back().kept = {at};
  }
  return {};
}

// A connector that flattens its envelopes may send a delete as the old row with a mark. A table with a column for that
// mark keeps such rows.
Result<> JsonEvents::read_plain(std::string_view key) {
  row_ = &value_;
  const auto mark = std::ranges::find(value_.fields, "__deleted", &JsonField::name);
  if (mark == value_.fields.end() || names_.find(mark->name)) return read_row(value_);
  has_mark_ = true;
  const bool deleted = mark->text == "true";
  value_.fields.erase(mark);
  if (!deleted) return read_row(value_);
  if (numbered_) return bad_value("a table without a key takes no delete");
  const Version version = TH_TRY(version_of_old_row(key));
  changes_.push_back({erase, TH_TRY(read_key(keys_, value_, value_.schema, version))});
  return {};
}

Result<> JsonEvents::read_envelope(std::string_view operation, std::string_view key) {
  envelopes_ = true;
  value_.schema.count_as_of_envelope();
  if (operation == "t") changes_.push_back({clear});
  if (operation == "t" || operation == "m") return {};
  if (operation.size() != 1 || !std::string_view("crud").contains(operation))
    return bad_value("its op is {}, which Debezium does not have", quoted_text(operation));
  const bool had_row = operation == "u" || operation == "d";
  if (had_row && numbered_) return bad_value("a table without a key takes no update or delete");
  const JsonField* const before = value_.find("before", Json::nested);
  const JsonField* const after = value_.find("after", Json::nested);
  if (operation == "d")
    return before != nullptr ? read_before(*before, key, erase) : bad_value("its delete has no row `before`");
  if (after == nullptr) return bad_value("it has no row `after`");
  TH_TRY(after_.parse(value_, *after));
  row_ = &after_;
  if (had_row && before != nullptr) {
    TH_TRY(read_before(*before, key, leave));
  } else if (const Column* const missing = had_row ? missing_from(key) : nullptr) {
    // Debezium turns a change of a message's key into a delete and an insert. So an update has moved no row if that key
    // includes the primary key.
    return lacks_identity(missing->name);
  }
  for (JsonField& field : after_.fields) {
    const bool may_be_before =
        had_row && before != nullptr && identity_ == ReplicaIdentity::full && contains(kUnchanged, field.text);
    if (const JsonField* const old = may_be_before ? before_.find(field.name, Json::string) : nullptr)
      field.text = old->text;
  }
  TH_TRY(read_row(after_));
  if (changes_.size() == 2 && same_key(schema_, changes_[0].row, changes_[1].row)) changes_.erase(changes_.begin());
  if (const Change& last = changes_.back(); last.kind == patch && (!had_row || changes_.size() == 2))
    return lacks_identity(schema_.columns[last.kept.front()].name);
  return {};
}

Result<JsonEvents::Version> JsonEvents::version_of_old_row(std::string_view key) {
  const bool is_whole = identity_ == ReplicaIdentity::full;
  if (const Column* const missing = is_whole ? nullptr : missing_from(key)) {
    if (identity_ == ReplicaIdentity::key) return lacks_identity(missing->name);
    return fail(
        Code::conflict, "unknown_identity",
        "the message's key lacks {}, and its `before` has the true value only if the source's table has REPLICA "
        "IDENTITY FULL. If it has, give --replica-identity=full. Otherwise give it that identity, and pass the "
        "earlier events as bad records with --replica-identity=key",
        missing->name);
  }
  return is_whole ? Version::counts : Version::may_be_a_filler;
}

Result<> JsonEvents::read_before(const JsonField& before, std::string_view key, RowChange::Kind kind) {
  const Version version = TH_TRY(version_of_old_row(key));
  TH_TRY(before_.parse(value_, before));
  Result<std::vector<Value>> row = read_key(keys_, before_, value_.schema, version);
  if (!row && kind == leave && row.error().code == Code::bad_request && missing_from(before_) == nullptr) {
    row = read_key(keys_, before_, value_.schema, Version::may_be_a_filler);
    if (!row) return {};  // A row whose old key cannot be read was never stored, so its update is like an insert.
  }
  if (row && kind == erase) TH_TRY(check_old_feeds_delete());
  changes_.push_back({kind, TH_TRY(std::move(row))});
  return {};
}

// Old releases took any version of a delete but zero for true, so their commands may rely on that without saying so.
Result<> JsonEvents::check_old_feeds_delete() {
  if (!partial_.old_feed || identity_ != ReplicaIdentity::unknown || !schema_.version_by) return {};
  const auto row = read_key(new_keys_, before_, value_.schema, Version::counts);
  const Value version = row ? row->at(position_of(schema_, schema_.version_by)) : Value();
  if (version == Value() || version == Value(std::int64_t{0})) return {};
  return fail(Code::conflict, "unknown_identity",
              "its delete has a version, which is true only if the source's table has REPLICA IDENTITY FULL. If it "
              "has, give --replica-identity=full, and otherwise --replica-identity=key");
}

Result<> JsonEvents::read_row(Object& object) {
  Change& change = changes_.emplace_back();
  std::erase_if(object.fields, [&](const JsonField& field) {
    const std::optional<std::size_t> at = contains(kUnchanged, field.text) ? names_.find(field.name) : std::nullopt;
    if (at && !contains(change.kept, *at) && !contains(schema_.primary_key, schema_.columns[*at].id))
      change.kept.push_back(static_cast<std::uint32_t>(*at));
    return at.has_value();
  });
  if (!change.kept.empty()) change.kind = patch;
  if (change.kind == patch && numbered_) return lacks_identity(schema_.columns[change.kept.front()].name);
  TH_TRY(interpret(object.fields, value_.schema));
  const ReadRow row = TH_TRY((change.kind == patch ? patches_ : rows_).read(object.fields, object.text, 1));
  change.row.assign(row.values.begin(), row.values.end());
  for (std::size_t at = 0; const Column& column : schema_.columns) {
    if (change.row[at] == Value() &&
        (column.id == schema_.version_by || (!column.nullable && !contains(change.kept, at))))
      return bad_value("column {}: there is no value, and the table needs one", column.name);
    ++at;
  }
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

const Column* JsonEvents::missing_from(std::string_view key) {
  // A key that is no object is the bare value of a single column.
  if (!key_.parse_unwrapped(key))
    return !key.empty() && schema_.primary_key.size() == 1 ? nullptr : schema_.find(schema_.partition_by);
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
