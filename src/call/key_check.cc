#include "call/key_check.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>

#include "catalog/columns.h"
#include "rows/column/scan_spec.h"

namespace th {
namespace {

template <class... Args>
std::unexpected<Error> bad_keys(fmt::format_string<Args...> cause, Args&&... args) {
  return fail(Code::failed, "bad_plan", cause, std::forward<Args>(args)...);
}

const Column& key_of(const Schema& schema) { return *schema.find(schema.partition_by); }

// Those of `claims` that are about this table must be true of it.
Result<> check_claims(std::span<const abi::KeyColumn> claims, const std::string& table, const Schema& schema) {
  for (const abi::KeyColumn& claim : claims) {
    if (claim.table != table) continue;
    TH_TRY(check_partition_columns(schema, {.assumed_partition_columns = {claim.column.name}}));
    TH_TRY(check_column(schema, claim.column));
  }
  return {};
}

// All that the service says anywhere about the table's partition column, whether or not this stage reads it.
Result<> check_declarations(const abi::Manifest& manifest, const abi::Plan& plan, const std::string& table,
                            const Schema& schema) {
  TH_TRY(check_claims(manifest.partition_columns, table, schema));
  TH_TRY(check_claims(plan.key_columns, table, schema));
  for (const abi::TableUse& declared : manifest.tables) {
    for (const abi::ColumnUse& use : declared.columns) {
      if (declared.name == table && use.name == key_of(schema).name) TH_TRY(check_column(schema, use));
    }
  }
  for (const abi::Stage& stage : manifest.stages) {
    for (const abi::Input& input : stage.inputs) {
      if (input.table == table) TH_TRY(check_partition_columns(schema, input));
    }
  }
  return {};
}

// Two tables that each call their key `id` mostly number different things. A service of an earlier SDK is not held to
// that, since it would lose right answers.
bool is_own_id(const abi::Manifest& manifest, const Column& key) {
  constexpr std::uint32_t kFirstRevision = 2;
  return manifest.sdk_revision >= kFirstRevision && absl::EqualsIgnoreCase(key.name, "id");
}

Result<> check_type(const abi::Plan& plan, const std::string& table, const Column& key) {
  const bool strings = std::holds_alternative<std::vector<std::string>>(*plan.keys);
  if (strings == (key.type == ColumnType::string) && (!plan.key_type || *plan.key_type == key_type(key))) {
    return {};
  }
  return bad_keys("the plan's keys are not of the type of {}.{}", table, key.name);
}

}  // namespace

Result<> check_keys(const abi::Manifest& manifest, const ServiceVersion& version, const abi::Plan& plan,
                    const Catalog& catalog) {
  if (!plan.keys) return {};
  const abi::Input* first = nullptr;
  const abi::Stage& stage = manifest.stages[plan.stage];
  const auto is_named = [&](const abi::Input& input) {
    return std::ranges::count(plan.key_columns, input.table, &abi::KeyColumn::table) != 0;
  };
  const auto schema_of = [&](const abi::Input& input, Schema& scratch) -> const Schema& {
    return schema_seen_by(version, input.table, catalog.tables.at(input.table), scratch);
  };
  std::array<Schema, 2> scratch;
  for (const abi::Input& input : stage.inputs) {
    const Schema& schema = schema_of(input, scratch[0]);
    const Column& key = key_of(schema);
    if (const Result<> same = check_declarations(manifest, plan, input.table, schema); !same) {
      return bad_keys("table {}: {}", input.table, same.error().detail);
    }
    TH_TRY(check_type(plan, input.table, key));
    if (std::ranges::count(manifest.partition_columns, input.table, &abi::KeyColumn::table) == 0) {
      if (const Result<> same = check_former_key(catalog, version, input.table, schema); !same)
        return bad_keys("table {}: {}", input.table, same.error().detail);
    }
    if (input.looked_up) continue;
    // The groups of a `key` function say that their columns hold the same keys.
    if (stage.shape == abi::Shape::key && (plan.key_columns.empty() || std::ranges::any_of(stage.inputs, is_named)))
      continue;
    if (!plan.key_columns.empty()) {
      if (is_named(input)) continue;
      return bad_keys("the plan's keys would also select by {}.{}, which keys() does not name", input.table, key.name);
    }
    if (first == nullptr) first = &input;
    // A guest that gives no type cannot name columns either, so other names alone prove nothing against it.
    const Column& other = key_of(schema_of(*first, scratch[1]));
    const bool named_alike = other.name == key.name && (first->table == input.table || !is_own_id(manifest, key));
    if (key_type(other) != key_type(key) || (plan.key_type && !named_alike)) {
      return bad_keys(
          "the plan's keys would select by both {}.{} and {}.{}. If those hold the same keys, name both columns after "
          "the list in keys(); otherwise select with in() on one of them",
          first->table, other.name, input.table, key.name);
    }
  }
  return {};
}

}  // namespace th
