#include "query/run/explain.h"

#include <fmt/ranges.h>

namespace th::query {
namespace {

using Lines = std::vector<std::string>;

std::string counted(std::size_t count, std::string_view what) {
  return fmt::format("{} {}{}", count, what, count == 1 ? "" : "s");
}

// What a node does. Nothing hides it.
struct Title {
  std::string operator()(const StagePlan& stage) const {
    Lines parts;
    Lines filtered;
    for (const abi::Filter& filter : stage.plan.filters[0]) filtered.push_back(filter.column);
    filtered.erase(std::ranges::unique(filtered).begin(), filtered.end());
    if (stage.plan.keys) parts.emplace_back("only the partitions of its keys");
    if (!filtered.empty()) parts.push_back(fmt::format("filters on {}", fmt::join(filtered, " and ")));
    if (stage.rows.where) parts.emplace_back("a condition for each row");
    if (!stage.rows.by_partition->steps.empty()) parts.emplace_back("windows or joins within each partition");
    const std::size_t keys = stage.rows.tallies[0].keys.size();
    parts.push_back(stage.lists_rows ? "rows" : keys == 0 ? "one group" : "groups by " + counted(keys, "key"));
    if (stage.rows.tallies.size() > 1) parts.emplace_back("their distinct values");
    if (!stage.plan.ranks.empty() || std::ranges::count(stage.plan.orderings, 0U, &abi::Ordering::tally) != 0)
      parts.emplace_back("only those that may be needed");
    parts.emplace_back(stage.rows.by_partition->is_set ? "never reused" : "reusable");
    return fmt::format("Hosts of {}: {}", stage.rows.table, fmt::join(parts, ", "));
  }
  std::string operator()(const Relation& /*rows*/) const { return "Rows in memory"; }
  std::string operator()(const HostRows& /*rows*/) const { return "Rows on the hosts"; }
  std::string operator()(const ComputePlan& plan) const { return plan.where ? "Filter" : ""; }
  std::string operator()(const SortPlan& plan) const {
    const std::string limit = plan.limit != UINT64_MAX ? fmt::format(", keep {}", plan.limit) : "";
    return (plan.keys.empty() ? "In any order" : "Sort by " + counted(plan.keys.size(), "key")) + limit;
  }
  std::string operator()(const GroupPlan& plan) const { return "Group by " + counted(plan.keys.size(), "key"); }
  std::string operator()(const DistinctPlan& /*plan*/) const { return "Distinct"; }
  std::string operator()(const JoinPlan& plan) const {
    constexpr std::array kKinds{"Join", "Left join", "Look up", "Look up", "Full join"};
    return fmt::format("{} by {}{}", kKinds.at(std::to_underlying(plan.kind)), counted(plan.left_keys.size(), "key"),
                       plan.condition ? ", and pair by pair" : "");
  }
  std::string operator()(const WindowPlan& /*plan*/) const { return "Window"; }
  std::string operator()(const RepeatPlan& plan) const { return plan.numbers ? "Series" : ""; }
  std::string operator()(const AppendPlan& /*plan*/) const { return "Append"; }
  std::string operator()(const RecursePlan& /*plan*/) const { return "Append until no row is added"; }
  std::string operator()(const LastStep& /*plan*/) const { return "The rows that were last added"; }
};

void add_lines(const Tree& tree, std::size_t depth, Lines& lines) {
  const std::string title = std::visit(Title(), tree->plan);
  if (!title.empty()) lines.push_back(std::string(2 * depth++, ' ') + title);
  for (const Tree& input : tree->inputs) add_lines(input, depth, lines);
}

}  // namespace

Heading explanation_heading() { return {"QUERY PLAN"}; }

Result<Answer> explain(std::span<const Tree> trees, Work& work) {
  Lines lines;
  for (const Tree& tree : trees) {
    TH_TRY(work.hold(tree->size * 1_KiB));
    if (trees.size() > 1) lines.emplace_back(&tree == &trees.back() ? "Last, with what those gave" : "First");
    add_lines(tree, trees.size() > 1 ? 1 : 0, lines);
  }
  ColumnBuilder column = TH_TRY(ColumnBuilder::make({Kind::text}, lines.size(), work));
  for (const std::string& line : lines) TH_TRY(column.append_text(line));
  Answer answer{{explanation_heading()}, {static_cast<Row>(lines.size())}};
  answer.rows.add(std::move(column).finish());
  return answer;
}

}  // namespace th::query
