#include "deploy/manifest_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "catalog/columns.h"
#include "rows/column/scan_spec.h"

namespace th::deploy {
namespace {

constexpr std::array<std::pair<std::string_view, std::uint64_t abi::Budget::*>, 6> kCaps{{
    {"rows", &abi::Budget::rows},
    {"cpu_ms", &abi::Budget::cpu_ms},
    {"memory_bytes", &abi::Budget::memory_bytes},
    {"keys", &abi::Budget::keys},
    {"partial_bytes", &abi::Budget::partial_bytes},
    {"call_bytes", &abi::Budget::call_bytes},
}};

Result<> check_budget(std::string_view asker, const abi::Budget& budget, const abi::Budget& ceiling) {
  for (const auto& [name, cap] : kCaps) {
    if (budget.*cap <= ceiling.*cap) continue;
    return fail(Code::bad_request, "over_ceiling", "the {} asks for {} = {}, and the cluster allows {}", asker, name,
                budget.*cap, ceiling.*cap);
  }
  return {};
}

// The route without the names in its braces.
std::string shape_of(const abi::Route& route) {
  std::string shape = route.method + ' ' + route.path;
  for (std::size_t at = shape.find("/{"); at != std::string::npos; at = shape.find("/{", at + 1)) {
    if (shape.substr(at) != "/{...}") shape.replace(at + 1, shape.find('/', at + 1) - at - 1, "{}");
  }
  return shape;
}

Result<> check_routes(const std::vector<abi::Route>& routes, const abi::Budget& ceiling) {
  std::map<std::string, const abi::Route*> shapes;
  for (const abi::Route& route : routes) {
    TH_TRY(check_budget(fmt::format("route {} {}", route.method, route.path), route.budget, ceiling));
    if (const auto [earlier, added] = shapes.emplace(shape_of(route), &route); !added) {
      return fail(Code::bad_request, "bad_manifest", "the routes {} {} and {} match the same requests", route.method,
                  earlier->second->path, route.path);
    }
  }
  return {};
}

Result<const TableInfo*> table_named(const Catalog& catalog, const std::string& name) {
  const auto found = catalog.tables.find(name);
  if (found != catalog.tables.end()) return &found->second;
  return fail(Code::bad_request, "unknown_table",
              "the service reads the table {}, which does not exist; create it first", name);
}

std::unexpected<Error> mismatch(const std::string& table, const Error& cause) {
  return fail(Code::bad_request, cause.reason, "the service does not fit the table {}: {}", table, cause.detail);
}

Result<> check_uses(const abi::Manifest& manifest, const std::string& table, const Schema& schema) {
  for (const abi::TableUse& use : manifest.tables) {
    if (use.name != table) continue;
    for (const abi::ColumnUse& column : use.columns) TH_TRY(check_column(schema, column));
  }
  for (const abi::Stage& stage : manifest.stages) {
    for (const abi::Input& input : stage.inputs) {
      if (input.table == table) std::ignore = TH_TRY(bind_scan({}, schema, input, {}));
    }
  }
  return {};
}

bool takes_groups(const abi::Manifest& manifest, const std::string& table) {
  return std::ranges::any_of(manifest.stages, [&](const abi::Stage& stage) {
    return std::ranges::any_of(stage.inputs, [&](const auto& input) { return input.table == table && input.grouped; });
  });
}

// What would otherwise fail its calls.
Result<> check_rollback(const abi::Manifest& manifest, const Catalog& catalog, const ServiceVersion& version,
                        const std::string& name, const TableInfo& table) {
  Schema scratch;
  const Schema& seen = schema_seen_by(version, name, table, scratch);
  TH_TRY(check_uses(manifest, name, seen));
  if (!predates_schema(version, name, table)) return {};
  if (takes_groups(manifest, name)) TH_TRY(check_former_order(catalog, version, name, seen));
  const bool names_its_key = std::ranges::count(manifest.partition_columns, name, &abi::KeyColumn::table) != 0;
  return names_its_key ? Result<>() : check_former_key(catalog, version, name, seen);
}

// A manifest before version 3 does not say which inputs are Lookups. A Lookup began with its table's partition column,
// and was searched by that of another input.
std::ptrdiff_t iterable_inputs(const abi::Manifest& manifest, const abi::Stage& stage) {
  if (manifest.abi_version >= 3) return std::ranges::count(stage.inputs, false, &abi::Input::looked_up);
  const auto lacks_key = [](const abi::Input& input) {
    return input.assumed_partition_columns.empty() || input.columns.empty();
  };
  if (std::ranges::any_of(stage.inputs, lacks_key)) return std::ssize(stage.inputs);
  return std::ranges::count_if(stage.inputs, [](const abi::Input& input) {
    return input.grouped || input.columns[0].name != input.assumed_partition_columns[0];
  });
}

}  // namespace

Result<> check_iterable_inputs(const abi::Manifest& manifest, const abi::Stage& stage) {
  if (stage.shape != abi::Shape::partition || iterable_inputs(manifest, stage) <= 1) return {};
  return fail(Code::failed, "needs_rebuild",
              "the stage {} loops over two inputs in partition(), which misses the rows that lie in other partitions: "
              "write key() to join by the partition key, or a row() for each table, and build the service again",
              stage.name);
}

Result<std::vector<std::string>> check_manifest(const abi::Manifest& manifest, const Catalog& catalog,
                                                const std::vector<std::string>& grantable_tables,
                                                const abi::Budget& ceiling, const ServiceVersion* earlier) {
  const auto check_table = [&](const std::string& name) -> Result<> {
    const TableInfo& table = *TH_TRY(table_named(catalog, name));
    const Result<> fits = earlier != nullptr ? check_rollback(manifest, catalog, *earlier, name, table)
                                             : check_uses(manifest, name, table.schema);
    return fits ? fits : mismatch(name, fits.error());
  };
  std::set<std::string> names;
  for (const abi::TableUse& use : manifest.tables) {
    if (std::ranges::none_of(grantable_tables, [&](const auto& name) { return name == "*" || name == use.name; })) {
      return fail(Code::forbidden, "table_not_granted", "the service reads the table {}, which you may not read",
                  use.name);
    }
    if (names.insert(use.name).second) TH_TRY(check_table(use.name));
  }
  for (const abi::Stage& stage : manifest.stages) {
    for (const abi::Input& input : stage.inputs) {
      if (!names.contains(input.table)) TH_TRY(check_table(input.table));
    }
    TH_TRY(check_budget("stage " + stage.name, stage.budget, ceiling));
  }
  TH_TRY(check_routes(manifest.routes, ceiling));
  return std::vector<std::string>(names.begin(), names.end());
}

Result<> check_goes_on(const abi::Manifest& manifest, const ServiceVersion& version, const std::string& name,
                       const TableInfo& now, const TableInfo& next) {
  std::array<Schema, 2> scratch;
  const Schema& before = schema_seen_by(version, name, now, scratch[0]);
  const Schema& after = schema_seen_by(carried_over(version, name, now, next), name, next, scratch[1]);
  // One that is broken already must not stand in the way of the change that mends it.
  if (!check_uses(manifest, name, before)) return {};
  TH_TRY(check_uses(manifest, name, after));
  const Column& key = *before.find(before.partition_by);
  if (!keeps_key(key, *after.find(after.partition_by)))
    return fail(Code::conflict, "schema_mismatch", "its keys are of '{}', as the table has it now", key.name);
  const RowOrder order = row_order(before);
  if (!keeps_order(order, after) && takes_groups(manifest, name))
    return fail(Code::conflict, "schema_mismatch", "it takes a key's rows in the order ({})", fmt::join(order, ", "));
  return {};
}

}  // namespace th::deploy
