#pragma once

#include <variant>

#include "query/run/group.h"
#include "query/run/stage.h"

namespace th::query {

struct Node;
using Tree = std::shared_ptr<const Node>;

// Rows that tie keep their order.
struct SortPlan {
  std::vector<SortKey> keys;
  std::uint64_t offset = 0;
  std::uint64_t limit = UINT64_MAX;
};

// Gives each row as many times as one of its columns says, up to `most`.
struct RepeatPlan {
  std::uint32_t column = 0;
  std::uint64_t most = UINT64_MAX;
  bool numbers = false;  // It adds a column that numbers the copies of a row from 1.
};

// The rows of all its inputs, whose columns have the same types.
struct AppendPlan {};

// The rows of its first input, and then those of its second for as long as it gives any. That one runs anew on the
// rows that were last added, which a LastStep of the same number stands for.
struct RecursePlan {
  std::uint32_t number = 0;  // Below 64.
  bool distinct = false;     // A row is added only once.
};
struct LastStep {
  std::uint32_t number = 0;
};

// The rows of a table, below the nodes that its hosts run. The coordinator never has them.
struct HostRows {};

// A statement's plan is a tree. A leaf is a stage, which runs on the hosts, or a relation in memory. All other nodes
// run on the coordinator, each over the whole relations of its inputs. Immutable.
struct Node {
  std::variant<StagePlan, Relation, ComputePlan, SortPlan, GroupPlan, DistinctPlan, JoinPlan, WindowPlan, RepeatPlan,
               AppendPlan, RecursePlan, LastStep, HostRows>
      plan;
  std::vector<Tree> inputs;
  std::uint64_t size = 1;  // In nodes, of which one that is shared counts each time.
  std::uint64_t open = 0;  // A bit for each LastStep whose RecursePlan lies above. With any, it cannot run by itself.
};

template <class Plan>
Tree make_tree(Plan plan, std::vector<Tree> inputs = {}) {
  std::uint64_t size = 1;
  std::uint64_t open = 0;
  for (const Tree& input : inputs) {
    size += input->size;
    open |= input->open;
  }
  if constexpr (std::is_same_v<Plan, LastStep>) open |= std::uint64_t{1} << plan.number;
  if constexpr (std::is_same_v<Plan, RecursePlan>) open &= ~(std::uint64_t{1} << plan.number);
  return std::make_shared<const Node>(std::move(plan), std::move(inputs), size, open);
}

// The relations of the stages that have run. Equal stages run once. Cheap to copy.
class StageResults {
 public:
  const Relation* find(const StagePlan& stage) const;
  // `leaf` is a stage.
  void add(Tree leaf, Relation relation) { results_.emplace_back(std::move(leaf), std::move(relation)); }
  // The tree's first stage that has not run, or null.
  Tree first_missing(const Tree& tree) const;

 private:
  std::vector<std::pair<Tree, Relation>> results_;
};

// All of its stages have run.
Result<Relation> execute(const Tree& tree, const StageResults& stages, Work& work);

}  // namespace th::query
