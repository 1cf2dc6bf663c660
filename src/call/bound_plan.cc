#include "call/bound_plan.h"

#include <algorithm>
#include <utility>

#include "base/path.h"

namespace th {
namespace {

template <class Key>
Targets targets_of(std::vector<Key> keys, std::uint32_t partition_count) {
  // A counting sort, since comparing random keys mispredicts every other branch.
  std::vector<std::uint32_t> homes;
  homes.reserve(keys.size());
  std::vector<std::uint32_t> ends(partition_count);
  for (const Key& key : keys) ++ends[homes.emplace_back(partition_for(key, partition_count).value)];
  Targets targets;
  targets.partitions.resize(keys.size() + 1);
  std::size_t used = 0;
  for (std::uint32_t partition = 0, place = 0; partition < partition_count; ++partition) {
    targets.partitions[used] = PartitionId(partition);
    used += ends[partition] != 0 ? 1 : 0;
    place += std::exchange(ends[partition], place);
  }
  targets.partitions.resize(used);
  std::vector<Key> placed(keys.size());
  for (std::size_t at = 0; at < keys.size(); ++at) placed[ends[homes[at]]++] = std::move(keys[at]);

  keys.clear();
  targets.key_ends.reserve(used);
  auto begin = placed.begin();
  for (const PartitionId partition : targets.partitions) {
    const auto end = placed.begin() + ends[partition.value];
    if (end - begin > 1) std::sort(begin, end);
    std::move(begin, std::unique(begin, end), std::back_inserter(keys));
    targets.key_ends.push_back(static_cast<std::uint32_t>(keys.size()));
    begin = end;
  }
  targets.keys = std::move(keys);
  return targets;
}

Result<Targets> find_targets(std::optional<abi::Values> keys, std::uint32_t partition_count, const Limits& limits) {
  if (!keys) {
    Targets all;
    all.partitions.resize(partition_count);
    for (std::uint32_t i = 0; i < partition_count; ++i) all.partitions[i] = PartitionId(i);
    return all;
  }
  return std::visit(
      [&]<class Key>(std::vector<Key>& list) -> Result<Targets> {
        if (list.size() > limits.plan_keys) {
          return fail(Code::budget, "keys", "the plan lists {} keys, and the limit is {}", list.size(),
                      limits.plan_keys);
        }
        if constexpr (std::is_same_v<Key, double>) {
          return fail(Code::failed, "bad_plan", "partition keys are integers or strings");
        } else {
          return targets_of(std::move(list), partition_count);
        }
      },
      *keys);
}

// The table may have been dropped and made again since the deploy checked it. A plan's filters and keys are bare
// numbers, so their columns must still be as the service declared them. bind_scan() checks the columns that are read.
Result<> check_selection(const abi::Manifest& manifest, const std::string& table, const Schema& schema,
                         std::span<const abi::Filter> filters, bool has_keys) {
  const std::string& key = schema.find(schema.partition_by)->name;
  for (const abi::TableUse& declared : manifest.tables) {
    if (declared.name != table) continue;
    for (const abi::ColumnUse& use : declared.columns) {
      const bool filtered = std::ranges::find(filters, use.name, &abi::Filter::column) != filters.end();
      if (filtered || (has_keys && use.name == key)) TH_TRY(check_column(schema, use));
    }
  }
  if (!has_keys) return {};
  // The keys are of the column that any stage takes for the partition column, whether or not this one reads it.
  for (const abi::Stage& stage : manifest.stages) {
    for (const abi::Input& input : stage.inputs) {
      if (input.table == table) TH_TRY(check_partition_columns(schema, input));
    }
  }
  return {};
}

Result<ScanSpec> bind_input(const CallScope& scope, const abi::Input& input, const abi::Plan& plan,
                            std::size_t number) {
  if (std::ranges::find(scope.version->tables, input.table) == scope.version->tables.end()) {
    return fail(Code::failed, "bad_plan", "the service was not granted the table {}", input.table);
  }
  const auto table = scope.catalog->tables.find(input.table);
  if (table == scope.catalog->tables.end()) {
    return fail(Code::failed, "table_missing", "the service reads the table {}, which does not exist", input.table);
  }
  const Schema& schema = table->second.schema;
  const Column& key = *schema.find(schema.partition_by);
  if (plan.keys && std::holds_alternative<std::vector<std::string>>(*plan.keys) != (key.type == ColumnType::string)) {
    return fail(Code::failed, "bad_plan", "the plan's keys are not of the type of {}.{}", input.table, key.name);
  }
  const std::vector<abi::Filter>& filters = plan.filters[number];
  auto spec = [&]() -> Result<ScanSpec> {
    TH_TRY(check_selection(scope.program->manifest(), input.table, schema, filters, plan.keys.has_value()));
    return bind_scan(table->second.id, schema, input, filters);
  }();
  if (!spec) return fail(Code::failed, "bad_plan", "table {}: {}", input.table, spec.error().detail);
  return spec;
}

}  // namespace

Result<std::uint32_t> match_route(const abi::Manifest& manifest, std::string_view method, std::string_view path) {
  for (std::uint32_t i = 0; i < manifest.routes.size(); ++i) {
    if (manifest.routes[i].method == method && match_path(manifest.routes[i].path, path)) return i;
  }
  if (method == "HEAD") return match_route(manifest, "GET", path);  // RFC 9110, section 9.3.2.
  std::string known;
  for (const abi::Route& route : manifest.routes) {
    known += fmt::format("{}{} {}", known.empty() ? "" : ", ", route.method, route.path);
  }
  return fail(Code::not_found, "unknown_route", "the service has no such route; it has {}", known);
}

abi::Budget grant_budget(const abi::Budget& asked, const Limits& limits) {
  using abi::Budget;
  Budget granted;
  for (const auto cap : {&Budget::rows, &Budget::cpu_ms, &Budget::memory_bytes, &Budget::keys, &Budget::partial_bytes,
                         &Budget::call_bytes}) {
    granted.*cap = std::min(asked.*cap == 0 ? limits.default_budget.*cap : asked.*cap, limits.budget_ceiling.*cap);
  }
  return granted;
}

Result<BoundPlan> bind_plan(const CallScope& scope, abi::Plan plan, const Limits& limits) {
  Job job{.native = scope.version->native,
          .flow = scope.flow,
          .stage = plan.stage,
          .args = std::move(plan.args),
          .budget = scope.budget,
          .wants_receipt = scope.wants_receipt};
  for (const abi::Input& input : scope.program->manifest().stages[plan.stage].inputs) {
    job.inputs.push_back(TH_TRY(bind_input(scope, input, plan, job.inputs.size())));
  }
  BoundPlan bound{.stage = plan.stage, .job = encode(job), .state = std::move(plan.state)};
  if (bound.job.size() > limits.plan_bytes) {
    return fail(Code::budget, "plan_bytes", "the plan's arguments and filters take {} bytes, and the limit is {}",
                bound.job.size(), limits.plan_bytes);
  }
  bound.targets = TH_TRY(find_targets(std::move(plan.keys), scope.catalog->partitions, limits));
  return bound;
}

}  // namespace th
