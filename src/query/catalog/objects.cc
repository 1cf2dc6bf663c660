#include "query/catalog/objects.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <set>

#include "query/catalog/layouts.h"
#include "query/sql/identifiers.h"

namespace th::query {
namespace {

// A table has so many numbers: its own, those of its indexes, and last that of its constraint.
constexpr Oid kOidsOfATable = 16;
static_assert(kMaxIndexes + 3 <= kOidsOfATable);
// So that every number fits an `integer`.
constexpr Oid kMostTables = 1 << 26;

Object::Attribute attribute_of(const Schema& schema, const Column& column) {
  using enum ColumnType;
  const Oid type = column.type == int32       ? oid::kInt4
                   : column.type == int64     ? oid::kInt8
                   : column.type == decimal   ? oid::kNumeric
                   : column.type == float64   ? oid::kFloat8
                   : column.type == boolean   ? oid::kBool
                   : column.type == timestamp ? oid::kTimestampTz
                                              : oid::kText;
  return {column.name,      type,
          column.precision, column.scale,
          !column.nullable, static_cast<std::size_t>(&column - schema.columns.data()) + 1};
}

void add_table(std::vector<Object>& all, Oid oid, const std::string& name, const Schema& schema) {
  Object& table = all.emplace_back(oid, kPublic, name);
  for (const Column& column : schema.columns) {
    if (!column.is_hole()) table.columns.push_back(attribute_of(schema, column));
  }
  auto add_index = [&, next = oid](const std::string& suffix, std::span<const ColumnId> key) mutable -> Object& {
    Object& index = all.emplace_back(Object{++next, kPublic, name + suffix, 'i', {}, oid, name});
    for (const ColumnId id : key) index.columns.push_back(attribute_of(schema, *schema.find(id)));
    return index;
  };
  add_index("_pkey", schema.primary_key).constraint = oid + kOidsOfATable - 1;
  for (const ColumnId& id : schema.indexes) add_index("_" + schema.find(id)->name + "_idx", {&id, 1});
}

}  // namespace

std::string function_of(const PgType& type, bool of_array, std::string_view verb) {
  const bool has_underscore = of_array || type.category == 'D' || type.category == 'T' || type.oid == oid::kNumeric ||
                              type.name == "json" || type.name == "uuid";
  return fmt::format("{}{}{}", of_array ? "array" : type.name, has_underscore ? "_" : "", verb);
}

const std::map<std::string, Oid>& functions_of_types() {
  static const auto* const kFunctions = [] {
    constexpr Oid kFirstFunctionOid = 9000;
    auto* const all = new std::map<std::string, Oid>;
    for (const PgType& type : kPgTypes) {
      for (const char* const verb : {"in", "out", "recv", "send"}) {
        for (const bool of_array : {false, true})
          all->emplace(function_of(type, of_array, verb), kFirstFunctionOid + all->size());
      }
    }
    return all;
  }();
  return *kFunctions;
}

bool may_read(std::string_view readable, std::string_view table) {
  return readable.contains(" * ") || readable.contains(fmt::format(" {} ", table));
}

std::string Object::column_names() const {
  std::vector<std::string> names;
  for (const Attribute& column : columns) names.push_back(quoted_identifier(column.name));
  return fmt::to_string(fmt::join(names, ", "));
}

std::string Object::definition(bool is_pretty) const {
  return fmt::format("CREATE {}INDEX {} ON {}{} USING btree ({})", constraint != 0 ? "UNIQUE " : "",
                     quoted_identifier(name), is_pretty ? "" : "public.", quoted_identifier(table_name),
                     column_names());
}

Objects::Objects(const Catalog& catalog, std::string readable, std::optional<Session> session)
    : catalog_(catalog),
      readable_(std::move(readable)),
      session_(std::move(session).value_or(Session{.database = "tallyhost"})) {}

std::span<const Object> Objects::all() const {
  std::call_once(listing_, [this] {
    for (const Layout& layout : layouts()) {
      Object& own = all_.emplace_back(layout.oid, layout.schema, layout.name, layout.oid < kFirstViewOid ? 'r' : 'v');
      for (const Layout::Field& field : layout.fields)
        own.columns.push_back({.name = field.name, .type = field.oid, .place = own.columns.size() + 1});
    }
    // Numbers stay the same while other tables come and go, as a client asks for them and then by them.
    std::set<Oid> taken;
    for (const auto& [name, table] : catalog_.tables) {
      if (!may_read(readable_, name)) continue;
      auto slot = static_cast<Oid>(XXH3_64bits(name.data(), name.size()) % kMostTables);
      while (!taken.insert(slot).second) ++slot;
      add_table(all_, kFirstTableOid + slot * kOidsOfATable, name, table.schema);
    }
  });
  return all_;
}

}  // namespace th::query
