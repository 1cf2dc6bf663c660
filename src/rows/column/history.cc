#include "rows/column/history.h"

#include <algorithm>
#include <map>
#include <span>

namespace th {
namespace {

// Each difference must be in the column's past. So the entry of an earlier release has the outcome that it had.
bool grew_from(const Column& newer, const Column& older) {
  const std::size_t known = older.past->size();
  if (newer.past->size() <= known || older.is_hole()) return newer == older;
  const FormerColumn& next = (*newer.past)[known];
  return newer.id == older.id && std::ranges::equal(std::span(*newer.past).first(known), *older.past) &&
         next == former_of(older, next.until_version) && holds_values_of(newer, next, older.scale);
}

}  // namespace

FormerColumn former_of(const Column& column, std::uint64_t version) {
  return {version, column.name, column.type, column.precision, column.nullable};
}

bool holds_values_of(const Column& newer, const FormerColumn& older, std::uint8_t scale) {
  const bool is_wider = older.type == ColumnType::int32 && newer.type == ColumnType::int64;
  return (newer.type == older.type || is_wider) && newer.scale == scale && newer.precision >= older.precision &&
         (newer.nullable || !older.nullable);
}

bool extends(const Schema& newer, const Schema& older) {
  const std::size_t kept = older.columns.size();
  return newer.columns.size() >= kept &&
         std::ranges::equal(std::span(newer.columns).first(kept), older.columns, grew_from) &&
         std::ranges::all_of(std::span(newer.columns).subspan(kept), &Column::nullable) &&
         newer.partition_by == older.partition_by && newer.order_by == older.order_by &&
         newer.primary_key == older.primary_key;
}

std::uint64_t last_change(const Schema& schema) {
  std::uint64_t last = *schema.first_version;
  for (const Column& column : schema.columns) {
    if (!column.past->empty()) last = std::max(last, column.past->back().until_version + 1);
  }
  return last;
}

bool has_changed_since(const Column& column, std::uint64_t version) {
  return !column.past->empty() && column.past->back().until_version >= version;
}

Schema as_of(Schema schema, std::uint64_t version) {
  std::multimap<std::uint64_t, Column*> by_end;  // Of the form that each gets.
  for (Column& column : schema.columns) {
    std::vector<FormerColumn> past = *column.past;
    const auto then = std::ranges::lower_bound(past, version, {}, &FormerColumn::until_version);
    by_end.emplace(then == past.end() ? UINT64_MAX : then->until_version, &column);
    if (then == past.end()) continue;
    column = {column.id, then->name, then->type, then->precision, column.scale, then->nullable};
    past.erase(then, past.end());
    column.past.set(kColumnsLevel, std::move(past));
  }
  std::map<std::string, Column*> owners;
  for (const auto& [end, column] : by_end) {
    if (!owners.emplace(column->name, column).second) column->name.clear();
  }
  if (*schema.names_version > version) schema.names_version = {};
  return schema;
}

Schema present_columns(Schema schema) {
  std::erase_if(schema.columns, [](const Column& column) { return column.is_hole(); });
  for (Column& column : schema.columns) column.past = {};
  schema.names_version = schema.first_version = {};
  schema.heritage = {};
  return schema;
}

const Column* former_owner(const Schema& schema, std::string_view name) {
  const Column* owner = nullptr;
  std::uint64_t latest = 0;
  for (const Column& column : schema.columns) {
    for (const FormerColumn& former : *column.past) {
      if (former.name != name || former.until_version < latest) continue;
      owner = &column;
      latest = former.until_version;
    }
  }
  return owner;
}

std::string fate_of(const Schema& schema, std::string_view name) {
  const Column* const owner = former_owner(schema, name);
  if (owner == nullptr) return {};
  return owner->is_hole() ? " (it was dropped)" : fmt::format(" (it was renamed to '{}')", owner->name);
}

bool is_widened(const Column& column) { return !column.past->empty() && column.past->front().type != column.type; }

}  // namespace th
