#include "call/bound_plan.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/path.h"
#include "call/key_check.h"
#include "catalog/columns.h"
#include "deploy/manifest_check.h"
#include "rows/column/history.h"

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

struct PlanRoom {
  std::uint64_t bytes;
  std::uint64_t keys;
};

// A query's lists may fill its body, where a value of eight bytes can take as few as two.
PlanRoom room_for_plan(const CallScope& scope, const Limits& limits) {
  const std::uint64_t listed = scope.is_query ? limits.call_body_bytes / 2 : 0;
  return {limits.plan_bytes + listed * sizeof(std::int64_t), std::max(limits.plan_keys, listed)};
}

Result<Targets> find_targets(std::optional<abi::Values> keys, std::uint32_t partition_count, std::uint64_t most_keys) {
  if (!keys) {
    Targets all;
    all.partitions.resize(partition_count);
    for (std::uint32_t i = 0; i < partition_count; ++i) all.partitions[i] = PartitionId(i);
    return all;
  }
  return std::visit(
      [&]<class Key>(std::vector<Key>& list) -> Result<Targets> {
        if (list.size() > most_keys) {
          return fail(Code::budget, "keys", "the plan lists {} keys, and the limit is {}", list.size(), most_keys);
        }
        if constexpr (std::is_same_v<Key, double>) {
          return fail(Code::failed, "bad_plan", "partition keys are integers or strings");
        } else {
          return targets_of(std::move(list), partition_count);
        }
      },
      *keys);
}

// A reference's table lies in every partition, whichever keys the plan lists.
void visit_all(Targets& targets, std::uint32_t partition_count) {
  if (!targets.keys) return;
  std::vector<std::uint32_t> ends(partition_count);
  for (std::size_t at = 0; at < targets.partitions.size(); ++at)
    ends[targets.partitions[at].value] = targets.key_ends[at];
  targets.partitions.clear();
  for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
    targets.partitions.emplace_back(partition);
    if (partition > 0) ends[partition] = std::max(ends[partition], ends[partition - 1]);
  }
  targets.key_ends = std::move(ends);
}

// The table may have been dropped and made again since the deploy checked it. A plan's filters are bare numbers, so
// their columns must still be as the service declared them. bind_scan() checks the columns that are read.
Result<> check_filters(const abi::Manifest& manifest, const std::string& table, const Schema& schema,
                       std::span<const abi::Filter> filters) {
  for (const abi::TableUse& declared : manifest.tables) {
    if (declared.name != table) continue;
    for (const abi::ColumnUse& use : declared.columns) {
      if (std::ranges::count(filters, use.name, &abi::Filter::column) != 0) TH_TRY(check_column(schema, use));
    }
  }
  return {};
}

Result<ScanSpec> bind_input(const CallScope& scope, const abi::Input& input, const std::vector<abi::Filter>& filters) {
  if (std::ranges::find(scope.version->tables, input.table) == scope.version->tables.end()) {
    return fail(Code::failed, "bad_plan", "the service was not granted the table {}", input.table);
  }
  const auto table = scope.catalog->tables.find(input.table);
  if (table == scope.catalog->tables.end()) {
    return fail(Code::failed, "table_missing", "the service reads the table {}, which does not exist", input.table);
  }
  Schema scratch;
  const Schema& schema = schema_seen_by(*scope.version, input.table, table->second, scratch);
  auto spec = [&]() -> Result<ScanSpec> {
    TH_TRY(check_filters(scope.program->manifest(), input.table, schema, filters));
    ScanSpec bound = TH_TRY(bind_scan(table->second.id, schema, input, filters));
    if (input.grouped) TH_TRY(check_former_order(*scope.catalog, *scope.version, input.table, schema));
    bound.known_change.set(kColumnsLevel, last_change(scope.catalog->coming_table(input.table).schema));
    return bound;
  }();
  if (!spec) return fail(Code::failed, "bad_plan", "table {}: {}", input.table, spec.error().detail);
  return spec;
}

Result<Job::Window> bind_window(const CallScope& scope, const abi::Plan& plan, const abi::Window& window) {
  Job::Window bound;
  for (const abi::Input& input : scope.program->manifest().stages[plan.stage].inputs) {
    if (plan.filters[bound.size()].size() + window[bound.size()].size() > kMaxFilters) {
      return fail(Code::failed, "bad_plan", "a window has more than {} filters on an input", kMaxFilters);
    }
    bound.push_back(TH_TRY(bind_input(scope, input, window[bound.size()])).filters);
  }
  return bound;
}

// See Job::latest_by. The stage's inputs have been bound.
std::optional<ColumnId> latest_by(const CallScope& scope, const abi::Plan& plan) {
  const abi::Stage& stage = scope.program->manifest().stages[plan.stage];
  if (plan.orderings.empty() || plan.orderings.size() != stage.tallies.size() || !plan.windows.empty() ||
      stage.shape != abi::Shape::row || stage.inputs.size() != 1 || plan.filters[0].size() == kMaxFilters) {
    return std::nullopt;
  }
  const std::string& table = stage.inputs[0].table;
  Schema scratch;
  const Schema& schema = schema_seen_by(*scope.version, table, scope.catalog->tables.at(table), scratch);
  const auto wants_latest = [&](const abi::Ordering& ordering) {
    const Column* const column = schema.find(ordering.cell_column);
    return column != nullptr && column->id == schema.order_by && !ordering.ascending && ordering.conditions.empty();
  };
  return std::ranges::all_of(plan.orderings, wants_latest) ? std::optional(schema.order_by) : std::nullopt;
}

constexpr std::array kCaps{&abi::Budget::rows, &abi::Budget::cpu_ms,        &abi::Budget::memory_bytes,
                           &abi::Budget::keys, &abi::Budget::partial_bytes, &abi::Budget::call_bytes};

// For each segment, 0 if it is literal, 1 for a {name} and 2 for a {...} that takes the rest.
std::vector<int> looseness(std::string_view pattern) {
  std::vector<int> segments;
  for (std::size_t at = pattern.find('/'); at != std::string_view::npos; at = pattern.find('/', at + 1)) {
    const std::string_view rest = pattern.substr(at + 1);
    segments.push_back(rest == "{...}" ? 2 : static_cast<int>(rest.starts_with('{')));
  }
  return segments;
}

// Whether `narrow` would never be reached behind `wide`, given that some path matches both.
bool is_shadowed(std::string_view narrow, std::string_view wide) {
  const std::vector<int> inner = looseness(narrow);
  const std::vector<int> outer = looseness(wide);
  for (std::size_t i = 0; i < std::min(inner.size(), outer.size()); ++i) {
    if (inner[i] > outer[i]) return false;
  }
  return inner < outer;
}

}  // namespace

Result<std::uint32_t> match_route(const abi::Manifest& manifest, std::string_view method, std::string_view path) {
  std::optional<std::uint32_t> best;
  for (std::uint32_t i = 0; i < manifest.routes.size(); ++i) {
    const abi::Route& route = manifest.routes[i];
    if (route.method != method || !match_path(route.path, path)) continue;
    if (!best || is_shadowed(route.path, manifest.routes[*best].path)) best = i;
  }
  if (best) return *best;
  if (method == "HEAD") return match_route(manifest, "GET", path);  // RFC 9110, section 9.3.2.
  std::string known;
  for (const abi::Route& route : manifest.routes) {
    known += fmt::format("{}{} {}", known.empty() ? "" : ", ", route.method, route.path);
  }
  return fail(Code::not_found, "unknown_route", "the service has no such route; it has {}", known);
}

abi::Budget grant_budget(const abi::Budget& asked, const Limits& limits) {
  abi::Budget granted;
  for (const auto cap : kCaps) {
    granted.*cap = std::min(asked.*cap == 0 ? limits.default_budget.*cap : asked.*cap, limits.budget_ceiling.*cap);
  }
  return granted;
}

abi::Budget plan_budget(const CallScope& scope, std::uint32_t stage, const Limits& limits) {
  const abi::Budget& asked = scope.program->manifest().stages[stage].budget;
  abi::Budget granted = scope.budget;
  for (const auto cap : kCaps) {
    granted.*cap = std::max(granted.*cap, std::min(asked.*cap, limits.budget_ceiling.*cap));
  }
  return granted;
}

Result<BoundPlan> bind_plan(const CallScope& scope, abi::Plan plan, const Limits& limits) {
  const abi::Manifest& manifest = scope.program->manifest();
  const abi::Stage& stage = manifest.stages[plan.stage];
  TH_TRY(deploy::check_iterable_inputs(manifest, stage));
  if (std::ranges::count(plan.ranks, 0U, &abi::Rank::keep) != 0)
    return fail(Code::failed, "bad_plan", "a top must keep at least one key");
  Job job{.native = scope.version->native,
          .flow = scope.flow,
          .stage = plan.stage,
          .args = plan.args,
          .budget = plan_budget(scope, plan.stage, limits),
          .wants_receipt = scope.wants_receipt,
          .ranks = std::move(plan.ranks),
          .partitions = scope.catalog->partitions};
  for (const abi::Input& input : stage.inputs) {
    job.inputs.push_back(TH_TRY(bind_input(scope, input, plan.filters[job.inputs.size()])));
  }
  for (const abi::Window& window : plan.windows) job.windows.push_back(TH_TRY(bind_window(scope, plan, window)));
  for (const auto [tally, reader] : plan.references) {
    job.references.push_back({tally, reader, TH_TRY(bind_input(scope, manifest.stages[reader].inputs[0], {}))});
  }
  job.latest_by = latest_by(scope, plan);
  job.orderings = std::move(plan.orderings);
  TH_TRY(check_keys(manifest, *scope.version, plan, *scope.catalog));
  BoundPlan bound{.stage = plan.stage, .job = encode(job)};
  bound.is_composite = job.is_composite();
  bound.is_ranking = !job.orderings.empty() ||
                     std::ranges::any_of(job.ranks, [](abi::Rank rank) { return rank.keep != abi::kKeepAll; });
  const PlanRoom room = room_for_plan(scope, limits);
  if (bound.job.size() > room.bytes) {
    return fail(Code::budget, "plan_bytes", "the plan's arguments and filters take {} bytes, and the limit is {}",
                bound.job.size(), room.bytes);
  }
  bound.targets = TH_TRY(find_targets(std::move(plan.keys), scope.catalog->partitions, room.keys));
  if (!plan.references.empty()) visit_all(bound.targets, scope.catalog->partitions);
  bound.state = std::move(plan.state);
  return bound;
}

}  // namespace th
