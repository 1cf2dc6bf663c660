#include "ingest/sources/column_changes.h"

#include "rows/block/loose_name.h"

namespace th {
namespace {

bool has_had_name(const Column& column, const std::string& name) {
  const auto is_alike = [loose = loose_name(name)](const auto& form) { return loose_name(form.name) == loose; };
  return is_alike(column) || std::ranges::any_of(*column.past, is_alike);
}

std::string describe(const ReadingChange& change) {
  if (!change.dropped.empty()) return fmt::format("to drop '{}'", change.dropped);
  if (!change.taken_name.empty()) return fmt::format("to give the name '{}' to another column", change.taken_name);
  return fmt::format("to allow nulls in '{}'", change.nullable_text);
}

// A column stays bound to its field of the source, which may still have that name too.
Result<> check_binding(const ReadingChange& change, const std::string& table, std::string_view source) {
  if (change.taken_name.empty() || change.is_added_again) return {};
  return fail(Code::conflict, "breaks_follower",
              "{} would let the follower of {} store the values of one column of {} in another. Choose another name, "
              "or first end it with --end",
              describe(change), source, table);
}

Result<> check_feed(const ReadingChange& change, const std::string& table, const SourceRecord& source) {
  if (!change.dropped.empty() && !source.options.contains(kIgnoringOption)) {
    return fail(Code::conflict, "breaks_follower",
                "{} would stop the follower of {}, whose rows may still have it. First start that again with "
                "--unknown-columns=ignore, or end it with --end",
                describe(change), source.name);
  }
  return check_binding(change, table, source.name);
}

}  // namespace

ReadingChange ReadingChange::between(const Schema& now, const Schema& next) {
  ReadingChange change{.is_added_again = true};
  for (const Column& column : next.columns) {
    const Column* const old = now.find(column.id);
    if (old != nullptr && !old->is_hole() && column.is_hole()) change.dropped = old->name;
    if (column.is_hole()) continue;
    if (old != nullptr && column.type == ColumnType::string && column.nullable && !old->nullable)
      change.nullable_text = column.name;
    if (next.names_version == now.names_version || (old != nullptr && old->name == column.name)) continue;
    for (const Column& other : now.columns) {
      if (other.id == column.id || !has_had_name(other, column.name)) continue;
      if (change.taken_from.empty() || !other.is_hole()) change.taken_name = column.name;
      change.is_added_again &= old == nullptr && other.is_hole();
      if (!other.is_hole()) change.taken_from = other.name;
    }
  }
  return change;
}

// Of rows that have a key, a file's record knows only that.
Result<> check_source_goes_on(const ReadingChange& change, const std::string& table, const SourceRecord& source) {
  if (source.feed) return check_feed(change, table, source);
  if (source.options.contains(kDeltaOption)) return check_binding(change, table, source.name);
  if (!source.numbers_rows() || !change.concerns_sources()) return {};
  return fail(
      Code::conflict, "breaks_record",
      "{0} would let the loaded file {1} give other rows than its record has, and its rows have no key by which "
      "to know them. If the table's files will not be loaded again or deleted, forget each with `tallyhost "
      "source forget {2} NAME`. Otherwise give them and the new schema to `load --replace --schema`",
      describe(change), source.name, table);
}

Result<> check_writers_go_on(const ReadingChange& change) {
  if (change.taken_from.empty()) return {};
  return fail(
      Code::conflict, "breaks_writer",
      "{} would let writers and files that still use it for '{}' fill the wrong column. Choose another name, or "
      "once none does, give --reuse-names, which is ?reuse_names=true",
      describe({.taken_name = change.taken_name}), change.taken_from);
}

Result<> check_writers_go_on(const Schema& now, const Schema& replacement) {
  for (const Column& column : replacement.columns) {
    if (column.is_hole() || now.find(column.name) != nullptr) continue;
    for (const Column& other : replacement.columns) {
      if (other.is_hole() || other.id == column.id || !has_had_name(other, column.name)) continue;
      return fail(Code::conflict, "breaks_writer",
                  "{} would let writers and files that still use it for '{}' fill the wrong column. Choose another "
                  "name, or once none does, first add that column with `tallyhost table put --reuse-names`",
                  describe({.taken_name = column.name}), other.name);
    }
  }
  return {};
}

Result<> check_unrecorded_files(const ReadingChange& change, const std::string& table) {
  if (change.dropped.empty() && change.taken_name.empty()) return {};
  return fail(Code::conflict, "breaks_record",
              "{} would hide the rows that a release before 0.7.0 loaded into {} from their files, which would then be "
              "stored twice. Give the files and the new schema to `load --replace --schema`",
              describe(change), table);
}

}  // namespace th
