#include "sandbox/guest_messages.h"

#include <algorithm>
#include <set>

#include "sandbox/guest_log.h"
#include "tallyhost/abi/codec.h"
#include "tallyhost/abi/shapes.h"

namespace th {
namespace {

constexpr std::size_t kMaxRoutes = 256;
constexpr std::size_t kMaxStages = 256;
constexpr std::size_t kMaxInputs = abi::kKeyInput;
constexpr std::size_t kMaxTables = 64;
constexpr std::size_t kMaxColumns = 1024;
constexpr std::size_t kMaxFilters = 256;
constexpr std::size_t kMaxNameBytes = 255;
// What the lists of a decoded plan may take, since one byte of an empty string decodes to 32. It is room for five times
// the default `plan_keys` as strings, and twenty times as integers.
constexpr std::uint64_t kMaxPlanListBytes = 16_MiB;

bool is_plain_text(std::string_view text) {
  return text.size() <= kMaxNameBytes && std::ranges::all_of(text, [](char c) { return c >= ' ' && c <= '~'; });
}

bool is_name(std::string_view text) { return !text.empty() && is_plain_text(text); }

template <class... Args>
std::unexpected<Error> bad_manifest(fmt::format_string<Args...> cause, Args&&... args) {
  return fail(Code::bad_request, "bad_manifest", "the service's manifest is refused: {}",
              printable_guest_text(fmt::format(cause, std::forward<Args>(args)...)));
}

Result<> check_count(std::size_t count, std::size_t most, std::string_view what) {
  if (count > most) return bad_manifest("it has {} {}, and the limit is {}", count, what, most);
  return {};
}

Result<> check_routes(const std::vector<abi::Route>& routes) {
  if (routes.empty()) return bad_manifest("it has no routes");
  TH_TRY(check_count(routes.size(), kMaxRoutes, "routes"));
  std::set<std::pair<std::string_view, std::string_view>> seen;
  for (const abi::Route& route : routes) {
    const bool is_method =
        is_name(route.method) && std::ranges::all_of(route.method, [](char c) { return c >= 'A' && c <= 'Z'; });
    if (!is_method || !is_name(route.path) || route.path[0] != '/' ||
        route.path.find_first_of(" ?#") != std::string::npos) {
      return bad_manifest(R"(the route "{} {}" is not of the form "POST /path")", route.method, route.path);
    }
    if (!seen.emplace(route.method, route.path).second) {
      return bad_manifest(R"(the route "{} {}" appears twice)", route.method, route.path);
    }
  }
  return {};
}

Result<> check_columns(const std::vector<abi::ColumnUse>& columns, std::string_view table) {
  TH_TRY(check_count(columns.size(), kMaxColumns, "columns of one table"));
  for (const abi::ColumnUse& column : columns) {
    if (!is_name(column.name) || column.type > abi::ColumnType::decimal) {
      return bad_manifest(R"(the column "{}" of {} has a bad name or type)", column.name, table);
    }
  }
  return {};
}

Result<> check_tables(const std::vector<abi::TableUse>& tables) {
  TH_TRY(check_count(tables.size(), kMaxTables, "tables"));
  for (const abi::TableUse& table : tables) {
    if (!is_name(table.name)) return bad_manifest(R"("{}" is not a table's name)", table.name);
    TH_TRY(check_columns(table.columns, table.name));
  }
  return {};
}

bool is_layout(const abi::TallyLayout& tally) {
  const bool merges =
      std::ranges::all_of(tally.columns, [](abi::ColumnHeader each) { return each.merge <= abi::Merge::max; });
  if (!merges || tally.columns.size() > abi::kMaxTallyColumns || tally.key_kind > abi::KeyKind::bytes) return false;
  if (tally.scalar) return tally.key_kind == abi::KeyKind::integer && tally.ranking == abi::Ranking::none;
  if (tally.ranking == abi::Ranking::none) return true;
  if (tally.ranking > abi::Ranking::spanning || tally.columns.empty() || tally.columns[0].sparse) return false;
  return tally.ranking == abi::Ranking::local || tally.columns[0].merge == abi::Merge::sum;
}

abi::KeyType key_type_of(const abi::ColumnUse& column) {
  return {column.type == abi::ColumnType::int32 ? abi::ColumnType::int64 : column.type, column.scale};
}

Result<> check_key_inputs(const abi::Stage& stage) {
  for (const abi::Input& input : stage.inputs) {
    const auto& assumed = input.assumed_partition_columns;
    if (!input.grouped || (stage.inputs.size() > 1 && !input.keys_ascend) || input.columns.empty() ||
        std::ranges::find(assumed, input.columns[0].name) == assumed.end()) {
      return bad_manifest(R"(the stage "{}" does not read "{}" in groups by its partition column)", stage.name,
                          input.table);
    }
    if (key_type_of(input.columns[0]) != key_type_of(stage.inputs[0].columns[0])) {
      return bad_manifest(R"(the stage "{}" joins "{}" and "{}", whose partition columns differ in type)", stage.name,
                          stage.inputs[0].table, input.table);
    }
  }
  return {};
}

Result<> check_shape(const abi::Stage& stage) {
  if (stage.shape == abi::Shape::partition && stage.functions.empty()) return {};
  const bool by_key = stage.shape == abi::Shape::key;
  if ((!by_key && stage.shape != abi::Shape::row) || stage.functions.size() != (by_key ? 1 : stage.inputs.size())) {
    return bad_manifest(R"(the functions of the stage "{}" do not fit its shape)", stage.name);
  }
  TH_TRY(check_count(stage.tallies.size(), abi::kMaxTallies, "members of one partial"));
  std::size_t measures = 0;
  for (const abi::TallyLayout& tally : stage.tallies) {
    if (!is_layout(tally))
      return bad_manifest(R"(the tally "{}" of the stage "{}" is malformed)", tally.name, stage.name);
    measures += tally.columns.size();
  }
  TH_TRY(check_count(measures, abi::kMaxMeasures, "measures in one partial"));
  return by_key ? check_key_inputs(stage) : Result<>();
}

Result<> check_stage(const abi::Stage& stage, const std::vector<abi::TableUse>& tables) {
  if (stage.inputs.empty()) return bad_manifest(R"(the stage "{}" has no inputs)", stage.name);
  TH_TRY(check_count(stage.inputs.size(), kMaxInputs, "inputs in one stage"));
  for (const abi::Input& input : stage.inputs) {
    if (std::ranges::find(tables, input.table, &abi::TableUse::name) == tables.end()) {
      return bad_manifest(R"(the stage "{}" reads "{}", which is not among its tables)", stage.name, input.table);
    }
    TH_TRY(check_columns(input.columns, input.table));
    if (!std::ranges::all_of(input.assumed_partition_columns, is_name)) {
      return bad_manifest(R"(the stage "{}" assumes a partition column with a bad name)", stage.name);
    }
  }
  return check_shape(stage);
}

std::unexpected<Error> bad_decision(std::string_view what) {
  return fail(Code::failed, "function_trapped", "the function returned {}", what);
}

bool is_plan(std::string_view decision) { return abi::Reader(decision).varint() == abi::Decision(abi::Plan()).index(); }

bool is_well_formed(const abi::KeyColumn& key) {
  return is_name(key.table) && is_name(key.column.name) && key.column.type <= abi::ColumnType::decimal;
}

Result<> check(const abi::Response& response, const abi::Manifest& /*manifest*/) {
  if (response.status < 200 || response.status > 599) return bad_decision("a status outside 200 to 599");
  const bool bodiless = response.status == 204 || response.status == 205 || response.status == 304;
  if (bodiless && !response.body.empty()) return bad_decision("a body with a status that cannot have one");
  if (!is_plain_text(response.content_type)) return bad_decision("a content type that is not short, printable ASCII");
  return {};
}

Result<> check_filters(const abi::Window& by_input, const abi::Stage& stage) {
  if (by_input.size() != stage.inputs.size()) return bad_decision("a plan without one list of filters for each input");
  for (const auto& filters : by_input) {
    if (filters.size() > kMaxFilters) return bad_decision(fmt::format("more than {} filters on an input", kMaxFilters));
    for (const abi::Filter& filter : filters) {
      if (!is_name(filter.column) || filter.compare > abi::Compare::not_null) return bad_decision("a malformed filter");
    }
  }
  return {};
}

Result<> check(const abi::Plan& plan, const abi::Manifest& manifest) {
  if (plan.stage >= manifest.stages.size()) return bad_decision("a plan for a stage that its manifest lacks");
  TH_TRY(check_filters(plan.filters, manifest.stages[plan.stage]));
  if (plan.windows.size() > abi::kMaxWindows)
    return bad_decision(fmt::format("more than {} windows", abi::kMaxWindows));
  for (const abi::Window& window : plan.windows) TH_TRY(check_filters(window, manifest.stages[plan.stage]));
  if ((plan.key_type && plan.key_type->type > abi::ColumnType::decimal) || plan.key_columns.size() > kMaxTables ||
      !std::ranges::all_of(plan.key_columns, is_well_formed)) {
    return bad_decision("keys of a malformed type or column");
  }
  const auto is_rank = [](abi::Rank rank) { return rank.keep != 0; };
  if (!plan.ranks.empty() &&
      (plan.ranks.size() != manifest.stages[plan.stage].tallies.size() || !std::ranges::all_of(plan.ranks, is_rank))) {
    return bad_decision("a plan whose ranks do not fit its stage's tallies");
  }
  const auto can_refer = [&](abi::Reference each) {
    return each.tally < manifest.stages[plan.stage].tallies.size() && each.stage < manifest.stages.size() &&
           (plan.ranks.empty() || plan.ranks[each.tally] == abi::Rank()) &&
           manifest.stages[each.stage].inputs.size() == 1;
  };
  if (!std::ranges::all_of(plan.references, can_refer) ||
      std::ranges::adjacent_find(plan.references, std::greater_equal(), &abi::Reference::tally) !=
          plan.references.end()) {
    return bad_decision("a plan whose references do not fit its stages");
  }
  // Hosts check the rest of each against its tally.
  const auto is_long = [](const abi::Ordering& each) {
    return std::max(each.conditions.size(), each.group.size()) > kMaxFilters;
  };
  if (std::ranges::any_of(plan.orderings, is_long)) {
    return bad_decision(fmt::format("a ranking with more than {} conditions or parts of a group", kMaxFilters));
  }
  if (std::ranges::count(plan.orderings, 0U, &abi::Ordering::keep) != 0)
    return bad_decision("a ranking that keeps no key");
  if (std::ranges::adjacent_find(plan.orderings, std::greater_equal(), &abi::Ordering::tally) != plan.orderings.end()) {
    return bad_decision("a plan whose orderings are not in the order of their tallies");
  }
  return {};
}

}  // namespace

Result<abi::Manifest> read_manifest(std::string_view bytes) {
  abi::Reader head(bytes);
  head.varint();
  if (const auto version = head.get<std::uint32_t>(); head.ok() && (version == 0 || version > abi::kVersion)) {
    return bad_manifest("it is for guest ABI {}, and this release runs 1 to {}", version, abi::kVersion);
  }
  auto manifest = abi::decode<abi::Manifest>(bytes);
  if (!manifest) return bad_manifest("it cannot be decoded");
  TH_TRY(check_routes(manifest->routes));
  TH_TRY(check_tables(manifest->tables));
  TH_TRY(check_count(manifest->partition_columns.size(), kMaxColumns, "partition columns"));
  if (!std::ranges::all_of(manifest->partition_columns, is_well_formed)) {
    return bad_manifest("a partition column has a bad name or type");
  }
  TH_TRY(check_count(manifest->stages.size(), kMaxStages, "stages"));
  for (const abi::Stage& stage : manifest->stages) TH_TRY(check_stage(stage, manifest->tables));
  return *std::move(manifest);
}

Result<abi::Decision> read_decision(std::string_view bytes, const abi::Manifest& manifest) {
  auto decision = abi::decode<abi::Decision>(bytes, kMaxPlanListBytes);
  if (!decision && is_plan(bytes) && bytes.size() * sizeof(std::string) > kMaxPlanListBytes) {
    return fail(Code::budget, "plan_bytes", "the plan's keys and filters take more than {} bytes", kMaxPlanListBytes);
  }
  if (!decision) return bad_decision("neither a response nor a plan");
  TH_TRY(std::visit([&](const auto& choice) { return check(choice, manifest); }, *decision));
  return *std::move(decision);
}

}  // namespace th
