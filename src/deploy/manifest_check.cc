#include "deploy/manifest_check.h"

#include <algorithm>
#include <array>
#include <set>

#include "rows/scan_spec.h"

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

Result<> check_budget(const abi::Route& route, const abi::Budget& ceiling) {
  for (const auto& [name, cap] : kCaps) {
    if (route.budget.*cap <= ceiling.*cap) continue;
    return fail(Code::bad_request, "over_ceiling", "the route {} {} asks for {} = {}, and the cluster allows {}",
                route.method, route.path, name, route.budget.*cap, ceiling.*cap);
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

}  // namespace

Result<std::vector<std::string>> check_manifest(const abi::Manifest& manifest, const Catalog& catalog,
                                                const std::vector<std::string>& grantable_tables,
                                                const abi::Budget& ceiling) {
  std::set<std::string> names;
  for (const abi::TableUse& use : manifest.tables) {
    if (std::ranges::none_of(grantable_tables, [&](const auto& name) { return name == "*" || name == use.name; })) {
      return fail(Code::forbidden, "table_not_granted", "the service reads the table {}, which you may not read",
                  use.name);
    }
    const Schema& schema = TH_TRY(table_named(catalog, use.name))->schema;
    for (const abi::ColumnUse& column : use.columns) {
      if (const auto fits = check_column(schema, column); !fits) return mismatch(use.name, fits.error());
    }
    names.insert(use.name);
  }
  for (const abi::Stage& stage : manifest.stages) {
    for (const abi::Input& input : stage.inputs) {
      const TableInfo* table = TH_TRY(table_named(catalog, input.table));
      if (const auto scan = bind_scan(table->id, table->schema, input, {}); !scan)
        return mismatch(input.table, scan.error());
    }
  }
  for (const abi::Route& route : manifest.routes) TH_TRY(check_budget(route, ceiling));
  return std::vector<std::string>(names.begin(), names.end());
}

}  // namespace th::deploy
