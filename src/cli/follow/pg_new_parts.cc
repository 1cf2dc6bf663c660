#include "cli/follow/pg_new_parts.h"

#include "base/contains.h"

namespace th::follow {
namespace {

// Each is a level of the server's recursion.
constexpr std::size_t kKeysAtOnce = 200;

}  // namespace

Result<PgNewParts> PgNewParts::count(PgConnection& copying, const std::string& url, const PgLook& look,
                                     const PgLook::Key& key, std::span<const PgLook::Part> parts) {
  PgNewParts found(TH_TRY(PgConnection::open(url, PgConnection::Use::only_sql)), url, look);
  for (const PgLook::Part& part : parts) found.parts_.insert(part.id);
  std::vector<std::string> names;
  for (const PgLook::Column& column : look.columns) {
    if (!contains(key.columns, column.number)) continue;
    found.key_.push_back(column);
    names.push_back(column.quoted);
  }
  const std::string ids = fmt::format("ANY('{{{}}}')", fmt::join(found.parts_, ","));
  const auto rows = TH_TRY(copying.run("SELECT count(*) FROM {} WHERE tableoid = {}", look.name, ids));
  found.copied_rows_ = std::stoll(rows.at(0).at(0));
  const auto bounds = TH_TRY(copying.run(
      "SELECT string_agg(coalesce(pg_get_partition_constraintdef(oid), 'true'), ' OR ') FROM pg_class WHERE oid = {}",
      ids));
  found.within_ = bounds.at(0).at(0);
  found.columns_ =
      fmt::format("SELECT 0 AS \"tallyhost sign\", {} FROM {} WHERE false", fmt::join(names, ", "), look.name);
  return found;
}

Result<> PgNewParts::take(const pg::Message& message) {
  if (const auto* const relation = std::get_if<pg::Relation>(&message)) describe(*relation);
  const auto* const truncate = std::get_if<pg::Truncate>(&message);
  if (truncate != nullptr && contains(truncate->relations, look_.table)) {
    unasked_.clear();
    logged_rows_ = 0;
  }
  // An update that moves a row to another partition is logged as a delete and an insert.
  const auto* const change = std::get_if<pg::Change>(&message);
  if (change == nullptr || change->relation != look_.table || change->is_update || !have_changed_) return {};
  return add(*change);
}

Result<std::int64_t> PgNewParts::unlogged_rows() {
  TH_TRY(ask());
  return copied_rows_ - logged_rows_;
}

// A partition is described before its first change.
void PgNewParts::describe(const pg::Relation& relation) {
  have_changed_ = have_changed_ || parts_.contains(relation.id);
  if (relation.id != look_.table) return;
  positions_.clear();
  for (const PgLook::Column& column : key_)
    positions_.push_back(std::ranges::find(relation.columns, column.name, &pg::Relation::Column::name) -
                         relation.columns.begin());
}

Result<> PgNewParts::add(const pg::Change& change) {
  const pg::Tuple row = change.after.value_or(change.before.value_or(pg::Tuple()));
  std::string select = change.after ? " UNION ALL SELECT 1" : " UNION ALL SELECT -1";
  for (const std::size_t position : positions_) {
    const bool is_there = position < row.size() && row[position].kind == pg::Field::Kind::text;
    const std::optional<std::string> text = is_there ? TH_TRY(encoding_.to_utf8(row[position].text)) : std::nullopt;
    if (!text) return fail(Code::conflict, kBadPgData, "a change lacks a readable key");
    select += ", " + TH_TRY(asking_.literal(*text));
  }
  unasked_.push_back(std::move(select));
  return unasked_.size() < kKeysAtOnce ? Result<>() : ask();
}

Result<> PgNewParts::ask() {
  const auto rows = TH_TRY(asking_.run("SELECT coalesce(sum(\"tallyhost sign\"), 0) FROM ({}{}) changes WHERE {}",
                                       columns_, fmt::join(std::exchange(unasked_, {}), ""), within_));
  logged_rows_ += std::stoll(rows.at(0).at(0));
  return {};
}

}  // namespace th::follow
