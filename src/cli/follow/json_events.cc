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

// Debezium's word for a long value that the database's log has left out, as it did not change.
constexpr std::string_view kUnchanged = "__debezium_unavailable_value";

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
  return is_wrapped ? parse(*this, *payload) : Result<>();
}

const JsonField* JsonEvents::Object::find(std::string_view name, JsonField::Kind kind) const {
  const auto found =
      std::ranges::find_if(fields, [&](const JsonField& field) { return field.kind == kind && field.name == name; });
  return found == fields.end() ? nullptr : &*found;
}

JsonEvents::JsonEvents(const Schema& schema, const ReadOptions& options, bool envelopes)
    : schema_(as_in_files(schema)),
      of_keys_(with_optional_values(schema)),
      numbered_(numbering_columns(schema).has_value()),
      names_(schema_),
      partial_(options),
      rows_(schema_, options),
      patches_(schema_, partial_),
      keys_(of_keys_, options),
      envelopes_(envelopes) {
  partial_.partial_rows = true;
}

Result<std::span<JsonEvents::Change>> JsonEvents::read(std::string_view key, std::optional<std::string_view> value) {
  changes_.clear();
  if (!value) {
    TH_TRY(read_tombstone(key));
    return changes_;
  }
  TH_TRY(value_.parse_unwrapped(*value));
  const JsonField* const operation = value_.find("op", Json::string);
  const auto has = [this](const char* name) { return value_.find(name, Json::nested) != nullptr; };
  const bool is_envelope = operation != nullptr && (has("before") || has("after") || has("source"));
  TH_TRY(is_envelope ? read_envelope(operation->text, key) : read_row(value_));
  return changes_;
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
  Result<> read = key_.parse_unwrapped(key);
  if (read) read = read_key(key_, erase);
  // Plain rows may be repeated singly, so there the stored version must outlast the row. Debezium sends all again from
  // some point, and the stored row may be a later one, which has to come back.
  if (read && !envelopes_ && schema_.version_by) {
    const auto at = static_cast<std::uint32_t>(position_of(schema_, schema_.version_by));
    if (changes_.back().row.at(at) == Value()) changes_.back().kept = {at};
  }
  if (read) return {};
  return bad_value("a message without a value deletes the row of its key, but there: {}", read.error().detail);
}

Result<> JsonEvents::read_envelope(std::string_view operation, std::string_view key) {
  envelopes_ = true;
  if (operation == "t") changes_.push_back({clear});
  if (operation == "t" || operation == "m") return {};
  if (operation.size() != 1 || !std::string_view("crud").contains(operation))
    return bad_value("its op is {}, which Debezium does not have", quoted_text(operation));
  const bool had_row = operation == "u" || operation == "d";
  if (had_row && numbered_) return bad_value("a table without a key takes no update or delete");
  const JsonField* const before = value_.find("before", Json::nested);
  const JsonField* const after = value_.find("after", Json::nested);
  if (had_row && before != nullptr) {
    TH_TRY(before_.parse(value_, *before));
    TH_TRY(read_key(before_, operation == "d" ? erase : leave));
  } else if (had_row) {
    TH_TRY(operation == "u" ? check_identity(key) : bad_value("its delete has no row `before`"));
  }
  if (operation == "d") return {};
  if (after == nullptr) return bad_value("it has no row `after`");
  TH_TRY(after_.parse(value_, *after));
  for (JsonField& field : after_.fields) {
    const bool may_be_before = had_row && before != nullptr && field.text == kUnchanged;
    if (const JsonField* const old = may_be_before ? before_.find(field.name, Json::string) : nullptr)
      field.text = old->text;
  }
  TH_TRY(read_row(after_));
  if (changes_.size() == 2 && same_key(schema_, changes_[0].row, changes_[1].row)) changes_.erase(changes_.begin());
  if (const Change& last = changes_.back(); last.kind == patch && (!had_row || changes_.size() == 2))
    return lacks_identity(schema_.columns[last.kept.front()].name);
  return {};
}

Result<> JsonEvents::read_row(Object& object) {
  Change& change = changes_.emplace_back();
  std::erase_if(object.fields, [&](const JsonField& field) {
    const std::optional<std::size_t> at =
        &object == &after_ && field.text == kUnchanged ? names_.find(field.name) : std::nullopt;
    if (at && !contains(change.kept, *at) && !contains(schema_.primary_key, schema_.columns[*at].id))
      change.kept.push_back(static_cast<std::uint32_t>(*at));
    return at.has_value();
  });
  if (!change.kept.empty()) change.kind = patch;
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
Result<> JsonEvents::read_key(const Object& object, RowChange::Kind kind) {
  std::vector<JsonField> fields;
  std::ranges::copy_if(object.fields, std::back_inserter(fields), [this](const JsonField& field) {
    const std::optional<std::size_t> at = names_.find(field.name);
    const ColumnId id = at ? schema_.columns[*at].id : ColumnId();
    return id && (contains(schema_.primary_key, id) || (id == schema_.version_by && field.text != "0"));
  });
  const ReadRow row = TH_TRY(keys_.read(fields, object.text, 1));
  changes_.push_back({kind, {row.values.begin(), row.values.end()}});
  return {};
}

// Debezium turns a change of a message's key into a delete and an insert. So an update has moved no row if that key
// includes the primary key.
Result<> JsonEvents::check_identity(std::string_view key) {
  if (!key_.parse_unwrapped(key)) {
    return schema_.primary_key.size() == 1 ? Result<>() : lacks_identity(schema_.find(schema_.partition_by)->name);
  }
  for (const ColumnId id : schema_.primary_key) {
    const auto names_it = [&](const JsonField& field) { return names_.find(field.name) == position_of(schema_, id); };
    if (std::ranges::none_of(key_.fields, names_it)) return lacks_identity(schema_.find(id)->name);
  }
  return {};
}

}  // namespace th::follow
