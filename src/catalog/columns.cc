#include "catalog/columns.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/contains.h"
#include "catalog/commands.h"
#include "catalog/staging.h"
#include "rows/block/loose_name.h"
#include "rows/column/history.h"

namespace th {
namespace {

constexpr std::string_view kNewSchema = "`load --replace --schema` or `follow --copy-again --schema`";

template <class... Args>
std::unexpected<Error> differs(const std::string& table, fmt::format_string<Args...> why, Args&&... args) {
  return fail(Code::conflict, "schema_differs", "table {} exists with another schema: {}", table,
              fmt::format(why, std::forward<Args>(args)...));
}

Result<Column*> column_named(Schema& schema, const std::string& table, const std::string& name) {
  if (const Column* const column = schema.find(name)) return &schema.columns[column - schema.columns.data()];
  return fail(Code::not_found, "unknown_column", "table {} has no column '{:.128}'{}", table, name,
              fate_of(schema, name));
}

ColumnId last_id(const Schema& schema) {
  return std::max(std::ranges::max(schema.columns, {}, &Column::id).id, schema.heritage->last_id);
}

void remember(Column& column, std::uint64_t version) {
  std::vector<FormerColumn> past = *column.past;
  past.push_back(former_of(column, version));
  column.past.set(kColumnsLevel, std::move(past));
}

// Gives `schema` all of `wanted` but its columns, which it has under the same names.
void take_roles(Schema& schema, const Schema& wanted) {
  const auto own = [&](ColumnId id) { return id ? schema.find(wanted.find(id)->name)->id : id; };
  schema.partition_by = own(wanted.partition_by);
  schema.order_by = own(wanted.order_by);
  schema.version_by = own(wanted.version_by);
  schema.primary_key = wanted.primary_key;
  schema.indexes = wanted.indexes;
  for (auto* ids : {&schema.primary_key, &schema.indexes}) std::ranges::transform(*ids, ids->begin(), own);
  schema.retention_s = wanted.retention_s;
}

// Whether rows that are written with this name have meant another column, or could have.
bool was_of_another(const Schema& schema, ColumnId id, const std::string& name) {
  const std::string loose = loose_name(name);
  const auto is_alike = [&](const auto& form) { return loose_name(form.name) == loose; };
  return std::ranges::any_of(schema.columns, [&](const Column& other) {
    return other.id != id && std::ranges::any_of(*other.past, is_alike);
  });
}

// The rows of a table without a key are numbered in the columns of these names.
Result<> check_not_numbering(const Schema& schema, const Column& column, const std::string& name) {
  if (!contains(schema.primary_key, column.id) || (name != "_row" && name != "_digest")) return {};
  return fail(Code::conflict, "key_column",
              "a column of the primary key that is named {} numbers the table's rows, so none can take that name, give "
              "it up or be widened under it; give a new schema to {}",
              name, kNewSchema);
}

Result<> widen(Schema& schema, Column& column, const Column& wanted, const TableInfo& table, const std::string& name) {
  if (wanted.name != column.name) {
    if (schema.find(wanted.name) != nullptr) {
      return differs(name, "column {} cannot be moved, nor left out; to remove it, use `table drop-column`",
                     column.name);
    }
    return differs(name, "it has the column {} in the place of {}{}; to change a name, use `table rename-column`",
                   column.name, wanted.name, fate_of(schema, wanted.name));
  }
  if (former_of(wanted, 0) == former_of(column, 0) && wanted.scale == column.scale) return {};
  if (!holds_values_of(wanted, former_of(column, 0), column.scale)) {
    return differs(name,
                   "column {} cannot be changed so; an int32 can become an int64, a decimal can gain digits before "
                   "its point, and nulls can be allowed. For more, give the schema to {}",
                   column.name, kNewSchema);
  }
  TH_TRY(check_not_numbering(schema, column, column.name));
  remember(column, table.version);
  column = {column.id, column.name, wanted.type, wanted.precision, column.scale, wanted.nullable, column.past};
  return {};
}

std::optional<std::string_view> role_of(const Schema& schema, ColumnId id) {
  if (id == schema.partition_by) return "partition_by";
  if (id == schema.order_by) return "order_by";
  if (contains(schema.primary_key, id)) return "primary_key";
  if (id == schema.version_by) return "version_by";
  return contains(schema.indexes, id) ? std::optional("indexes") : std::nullopt;
}

template <class Change>
Result<> alter(Catalog& catalog, const Change& change, std::uint64_t checked) {
  const std::string& name = change.name;
  if (!catalog.tables.contains(name)) {
    const auto job = catalog.table_jobs.find(name);
    if (job != catalog.table_jobs.end() && !job->second.drop) return table_busy(name);
    return fail(Code::not_found, "unknown_table", "there is no table {}", name);
  }
  TableInfo table = catalog.coming_table(name);
  Result<Schema> next = schema_after(table, change);
  if (next == table.schema) return {};
  if (catalog.table_jobs.contains(name)) return table_busy(name);
  if (changes_columns(table.schema, TH_TRY(next))) {
    TH_TRY(check_staging_level(catalog.level));
    TH_TRY(check_readers_mark(catalog, name, checked));
    std::size_t changes = 0;
    for (const Column& column : next->columns) changes += column.past->size();
    if (changes > kMaxColumnChanges) {
      return fail(Code::conflict, "too_many", "a table takes at most {} changes of columns; export {} into a new one",
                  kMaxColumnChanges, name);
    }
  }
  ++table.version;
  if (next->version_by && next->version_by != table.schema.version_by)
    next->heritage.set(catalog.level, &Heritage::versioned_since, table.version);
  table.schema = *std::move(next);
  catalog.table_jobs[name] = {.table = std::move(table)};
  return {};
}

template <class Find>
std::uint64_t mark_of_tables(const std::vector<std::string>& tables, Find find) {
  std::uint64_t mark = 0;
  for (const std::string& name : tables) {
    const TableInfo* const table = find(name);
    if (const std::uint64_t last = table != nullptr ? last_change(table->schema) : 0; last != 0)
      mark += checksum(name, last);
  }
  return mark;
}

const Column& key_column(const Schema& schema) { return *schema.find(schema.partition_by); }

// Whether a partition key stays in its partition. A narrower integer has another id, but the same value.
bool places_alike(const Column& old, const Column& heir) {
  const bool is_narrower = old.type == ColumnType::int64 && heir.type == ColumnType::int32 && old.name == heir.name;
  return old.id == heir.id || is_narrower;
}

// The hashed_key() of `now` in the columns of a new schema, if its deleted versions mean the same under that.
std::optional<std::vector<Heritage::KeyPart>> inherited_key(const Schema& now, const Schema& next) {
  if (!now.version_by || next.version_by != now.version_by || next.primary_key.size() != now.primary_key.size())
    return std::nullopt;
  const auto is_number = [](const Column& column) {
    return contains(std::array{ColumnType::int32, ColumnType::int64, ColumnType::decimal}, column.type);
  };
  std::vector<Heritage::KeyPart> key = hashed_key(now);
  for (Heritage::KeyPart& part : key) {
    const Column& old = *now.find(part.id);
    const Column* const heir = next.find(old.name);
    if (heir == nullptr || !contains(next.primary_key, heir->id)) return std::nullopt;
    if (heir->type != old.type && !(is_number(*heir) && is_number(old))) return std::nullopt;
    part.id = heir->id;
  }
  return key;
}

template <class Visit>
void for_each_reader(Catalog& catalog, const std::string& table, Visit visit) {
  for (auto& [name, service] : catalog.services) {
    for (ServiceVersion& version : service.versions) {
      if (contains(version.tables, table)) visit(version);
    }
  }
}

// Forgets what is noted for versions that are no longer listed.
void keep_former_keys(Catalog& catalog) {
  decltype(catalog.former_keys) listed;
  for (const auto& [name, service] : catalog.services) {
    for (const ServiceVersion& version : service.versions) listed.insert(catalog.former_keys.extract(version.artifact));
  }
  catalog.former_keys = std::move(listed);
}

void keep_orders_of_listed_versions(Catalog& catalog, decltype(Catalog::former_orders)::Wrapped orders) {
  decltype(orders) listed;
  for (const auto& [name, service] : catalog.services) {
    for (const ServiceVersion& version : service.versions) listed.insert(orders.extract(VersionMark::of(version)));
  }
  catalog.former_orders.set(catalog.level, std::move(listed));
}

// Zero, which stands for the table's beginning, if the version has no note of it.
TableMoment moment_seen_by(const ServiceVersion& version, const std::string& name, const TableInfo& table) {
  const auto seen = version.seen_tables->find(name);
  const bool is_same = seen != version.seen_tables->end() && seen->second.first_generation == table.first_generation();
  return is_same ? seen->second : TableMoment{table.first_generation()};
}

}  // namespace

Result<Schema> schema_after(const TableInfo& table, const DefineTable& define) {
  const std::string& name = define.name;
  Schema next = table.schema;
  auto wanted = define.schema.columns.begin();
  for (Column& column : next.columns) {
    if (column.is_hole()) continue;
    if (wanted == define.schema.columns.end())
      return differs(name, "columns cannot be removed so; for {}, use `table drop-column`", column.name);
    TH_TRY(widen(next, column, *wanted++, table, name));
  }
  for (Column column : std::span(wanted, define.schema.columns.end())) {
    if (!column.nullable) return differs(name, "the new column {} must be nullable", column.name);
    column.id = last_id(next).next();
    if (was_of_another(next, column.id, column.name)) next.names_version.set(kColumnsLevel, table.version + 1);
    next.columns.push_back(std::move(column));
  }
  if (next.columns.size() > kMaxColumns) {
    return differs(name, "with those that were dropped, it would have over {} columns; give the schema to {}",
                   kMaxColumns, kNewSchema);
  }
  take_roles(next, define.schema);
  if (!extends(next, table.schema))
    return differs(name, "partition_by, order_by and primary_key cannot be changed, but by {}", kNewSchema);
  return next;
}

Result<Schema> schema_after(const TableInfo& table, const RenameColumn& rename) {
  Schema next = table.schema;
  const Column* const holder = next.find(rename.new_name);
  const Column* const named = next.find(rename.column);
  if (holder != nullptr && holder == (named != nullptr ? named : former_owner(next, rename.column))) return next;
  Column& column = *TH_TRY(column_named(next, rename.name, rename.column));
  if (holder != nullptr)
    return fail(Code::conflict, "column_exists", "table {} already has a column '{}'", rename.name, rename.new_name);
  if (rename.new_name.empty()) return fail(Code::bad_request, "bad_schema", "a column needs a name");
  TH_TRY(check_not_numbering(next, column, column.name));
  TH_TRY(check_not_numbering(next, column, rename.new_name));
  const auto is_twin = [&](const Column& other) {
    return other.id != column.id && !other.is_hole() && loose_name(other.name) == loose_name(rename.new_name);
  };
  if (was_of_another(next, column.id, rename.new_name) || std::ranges::any_of(next.columns, is_twin))
    next.names_version.set(kColumnsLevel, table.version + 1);
  remember(column, table.version);
  column.name = rename.new_name;
  TH_TRY(validate(next));
  return next;
}

Result<Schema> schema_after(const TableInfo& table, const DropColumn& drop) {
  Schema next = table.schema;
  if (const Column* const gone = former_owner(next, drop.column);
      gone != nullptr && gone->is_hole() && next.find(drop.column) == nullptr)
    return next;
  Column& column = *TH_TRY(column_named(next, drop.name, drop.column));
  if (const auto role = role_of(next, column.id)) {
    const bool can_leave = role == "version_by" || role == "indexes";
    return fail(Code::conflict, "key_column", "column '{}' is in the {} of table {}; {}", column.name, *role, drop.name,
                can_leave ? "first take it out of there with `table put`"
                          : fmt::format("give a schema without it to {}", kNewSchema));
  }
  remember(column, table.version);
  column.name.clear();
  column.nullable = true;
  return next;
}

Schema schema_of_stage(const TableInfo& table, const Schema& wanted, Level level, std::uint64_t new_era) {
  const bool has_heritage = level >= kPinningLevel;
  const Schema& now = table.schema;
  if (schema_after(table, DefineTable{.schema = wanted}) == now) return now;
  const auto key_of = [](const Schema& schema) {
    std::vector<std::string> names;
    for (const Column& column : schema.columns) {
      if (contains(schema.primary_key, column.id)) names.push_back(column.name);
    }
    return names;
  };
  Schema next;
  ColumnId fresh = last_id(now).next();
  for (Column column : wanted.columns) {
    Column old = now.find(column.name) != nullptr ? *now.find(column.name) : Column();
    const bool is_wider = old.type == ColumnType::int32 && column.type == ColumnType::int64;
    const bool is_alike = old.id && (old.type == column.type || is_wider) && old.scale == column.scale;
    if (is_alike && is_wider) remember(old, table.version);
    std::vector<FormerColumn> past = *old.past;
    for (FormerColumn& former : past) {
      if (!is_alike) former.type = column.type;
      if (!is_alike && has_heritage) former.precision = column.precision;
    }
    column.past.set(kColumnsLevel, std::move(past));
    // Before level 4, another id was the only way to forget the versions of deleted rows.
    const bool parts_versions = !has_heritage && column.id == wanted.version_by && key_of(wanted) != key_of(now);
    column.id = is_alike && !parts_versions ? old.id : std::exchange(fresh, fresh.next());
    next.columns.push_back(std::move(column));
  }
  take_roles(next, wanted);
  next.first_version.set(kColumnsLevel, table.version + 1);
  Heritage heritage{.era = new_era, .last_id = last_id(now)};
  if (auto key = inherited_key(now, next); key && places_alike(key_column(now), key_column(next))) {
    heritage.era = now.heritage->era;
    heritage.versioned_since = now.heritage->versioned_since;
    heritage.key = *std::move(key);
  }
  next.heritage.set(level, std::move(heritage));
  return next;
}

bool forgets_deleted(const Schema& now, const Schema& next) {
  return now.version_by && now.heritage->era != next.heritage->era;
}

bool strands_deleted(const Schema& now, const Schema& next) {
  return inherited_key(now, next) && key_column(now).name != key_column(next).name;
}

bool changes_columns(const Schema& now, const Schema& next) {
  return last_change(next) != last_change(now) || next.names_version != now.names_version;
}

std::uint64_t readers_mark(const Catalog& catalog, const std::string& name) {
  const TableInfo& table = catalog.tables.at(name);
  Bytes all = encode(TableMoment{table.id, table.version});
  for (const auto& [service, info] : catalog.services) {
    if (!info.versions.empty() && contains(info.versions.back().tables, name))
      all += encode(VersionMark::of(info.versions.back()));
  }
  return checksum(all) | 1U;
}

std::uint64_t columns_mark(const Catalog& catalog, const std::vector<std::string>& tables) {
  return mark_of_tables(tables, [&](const std::string& name) { return catalog.find_table(name); });
}

Result<> check_readers_mark(const Catalog& catalog, const std::string& name, std::uint64_t checked) {
  if (checked == readers_mark(catalog, name)) return {};
  return fail(Code::unavailable, "overtaken", "table {} or a service that reads it has just been changed", name);
}

Result<> check_columns_mark(const Catalog& catalog, const std::vector<std::string>& tables, std::uint64_t checked) {
  const auto coming = [&](const std::string& name) {
    return catalog.tables.contains(name) ? &catalog.coming_table(name) : nullptr;
  };
  if (checked == mark_of_tables(tables, coming)) return {};
  return fail(Code::unavailable, "overtaken", "a column of the service's tables was changed while this deploy ran");
}

void note_seen_tables(const Catalog& catalog, ServiceVersion& version) {
  std::map<std::string, TableMoment> seen;
  for (const std::string& name : version.tables) {
    const TableInfo& table = catalog.tables.at(name);
    if (last_change(table.schema) != 0) seen[name] = {table.first_generation(), table.version};
  }
  version.seen_tables.set(catalog.level, std::move(seen));
}

const Schema& schema_seen_by(const ServiceVersion& version, const std::string& name, const TableInfo& table,
                             Schema& scratch) {
  const TableMoment then = moment_seen_by(version, name, table);
  const auto has_changed = [&](const Column& column) { return has_changed_since(column, then.version); };
  if (then.lost_names->empty() && std::ranges::none_of(table.schema.columns, has_changed)) return table.schema;
  scratch = as_of(table.schema, then.version);
  for (std::size_t at = 0; Column & column : scratch.columns) {
    const Column& now = table.schema.columns[at++];
    column.nullable = now.nullable;
    if (now.is_hole()) column = now;
    if (contains(*then.lost_names, column.name)) column.name.clear();
  }
  return scratch;
}

Schema schema_for_queries(const Catalog& catalog, const std::string& name) {
  Schema schema = present_columns(catalog.tables.at(name).schema);
  if (!catalog.table_jobs.contains(name)) return schema;
  for (Column& column : schema.columns) {
    const Column* const coming = catalog.coming_table(name).schema.find(column.id);
    column.nullable = column.nullable || (coming != nullptr && coming->nullable);
  }
  return schema;
}

bool predates_schema(const ServiceVersion& version, const std::string& name, const TableInfo& table) {
  return moment_seen_by(version, name, table).version < *table.schema.first_version;
}

// A new schema matches columns by their present names, and keeps no holes.
ServiceVersion carried_over(ServiceVersion version, const std::string& name, const TableInfo& now,
                            const TableInfo& next) {
  if (next.schema.first_version == now.schema.first_version) return version;
  TableMoment then = moment_seen_by(version, name, now);
  std::vector<std::string> lost = *then.lost_names;
  const Schema seen = as_of(now.schema, then.version);
  for (std::size_t at = 0; const Column& column : seen.columns) {
    const bool stays = next.schema.find(now.schema.columns[at++].name) != nullptr;
    if (!stays && !column.name.empty() && !contains(lost, column.name)) lost.push_back(column.name);
  }
  if (lost.empty()) return version;
  then.lost_names.set(kPinningLevel, std::move(lost));
  std::map<std::string, TableMoment> moments = *version.seen_tables;
  moments[name] = std::move(then);
  version.seen_tables.set(kColumnsLevel, std::move(moments));
  return version;
}

abi::KeyType key_type(const Column& key) {
  return {key.type == ColumnType::int32 ? ColumnType::int64 : key.type,
          key.type == ColumnType::decimal ? key.scale : std::uint8_t{0}};
}

bool keeps_key(const Column& key, const Column& next_key) {
  return key.name == next_key.name && key_type(key) == key_type(next_key);
}

bool keeps_order(const RowOrder& order, const Schema& next) {
  return std::ranges::mismatch(order, row_order(next)).in1 == order.end();
}

// A service that names no column for its keys means the one that partitioned the table when it was deployed. Nor can it
// say in which order it needs a key's rows.
void note_former_table(Catalog& catalog, const std::string& name, const Schema& schema) {
  auto orders = *catalog.former_orders;
  for_each_reader(catalog, name, [&](const ServiceVersion& version) {
    catalog.former_keys[version.artifact].emplace(name, key_column(schema));
    orders[VersionMark::of(version)].emplace(name, row_order(schema));
  });
  keep_former_keys(catalog);
  keep_orders_of_listed_versions(catalog, std::move(orders));
}

void note_new_schema(Catalog& catalog, const std::string& name, const TableInfo& now, const TableInfo& next) {
  if (catalog.level < kPinningLevel) {
    if (next.schema.partition_by != now.schema.partition_by || row_order(next.schema) != row_order(now.schema))
      note_former_table(catalog, name, now.schema);
    return;
  }
  auto orders = *catalog.former_orders;
  for_each_reader(catalog, name, [&](ServiceVersion& version) {
    std::array<Schema, 2> scratch;
    const Schema& before = schema_seen_by(version, name, now, scratch[0]);
    version = carried_over(version, name, now, next);
    const Schema& after = schema_seen_by(version, name, next, scratch[1]);
    if (!keeps_key(key_column(before), key_column(after)))
      catalog.former_keys[version.artifact].emplace(name, key_column(before));
    if (!keeps_order(row_order(before), after)) orders[VersionMark::of(version)].emplace(name, row_order(before));
  });
  keep_former_keys(catalog);
  keep_orders_of_listed_versions(catalog, std::move(orders));
}

Result<> check_former_key(const Catalog& catalog, const ServiceVersion& version, const std::string& name,
                          const Schema& seen) {
  const auto tables = catalog.former_keys.find(version.artifact);
  if (tables == catalog.former_keys.end() || !tables->second.contains(name)) return {};
  const Column& former = tables->second.at(name);
  if (keeps_key(former, key_column(seen))) return {};
  return fail(Code::conflict, "schema_mismatch",
              "the service's keys are of '{}' as it was at the deploy, and the table has since been made with another "
              "partition column or type; declare the PartitionColumn, and build the service again",
              former.name);
}

Result<> check_former_order(const Catalog& catalog, const ServiceVersion& version, const std::string& name,
                            const Schema& seen) {
  const auto tables = catalog.former_orders->find(VersionMark::of(version));
  if (tables == catalog.former_orders->end() || !tables->second.contains(name)) return {};
  const RowOrder& former = tables->second.at(name);
  if (keeps_order(former, seen)) return {};
  return fail(Code::conflict, "schema_mismatch",
              "a key's rows were ordered by ({}) at the service's deploy, and the table has since been made with the "
              "order ({}); deploy the service again if that suits it",
              fmt::join(former, ", "), fmt::join(row_order(seen), ", "));
}

void inherit_former_orders(Catalog& catalog, const ServiceVersion& earlier, const ServiceVersion& heir) {
  auto orders = *catalog.former_orders;
  if (const auto found = orders.find(VersionMark::of(earlier)); found != orders.end())
    orders[VersionMark::of(heir)] = found->second;
  keep_orders_of_listed_versions(catalog, std::move(orders));
}

Result<> alter_table(Catalog& catalog, const DefineTable& define) { return alter(catalog, define, *define.checked); }

Result<> run(Catalog& catalog, const RenameColumn& rename) { return alter(catalog, rename, rename.checked); }

Result<> run(Catalog& catalog, const DropColumn& drop) { return alter(catalog, drop, drop.checked); }

}  // namespace th
