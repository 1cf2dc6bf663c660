#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "tallyhost/column.h"
#include "tallyhost/json.h"

namespace tallyhost {
namespace detail {

// A stage with its arguments, ready to go into a plan.
struct StageCall {
  std::uint32_t stage = 0;
  std::vector<std::string_view> tables;  // Of its inputs.
  std::string args;
  std::string state;
};

template <class Stage>
StageCall call_stage(const typename Stage::Args& args);

}  // namespace detail

// Which rows a stage runs on.
class Plan {
 public:
  explicit Plan(Filter filter) : filter_(std::move(filter)) {}

  // Reads only the rows of these partition keys, and visits only their partitions.
  template <class Key>
  Plan keys(const std::vector<Key>& list) && {
    keys_ = detail::to_values<Key>(list);
    return std::move(*this);
  }
  template <class Key, std::size_t Most>
  Plan keys(const Keys<Key, Most>& given) && {
    return given.list() ? std::move(*this).keys(*given.list()) : std::move(*this);
  }

  // Runs another stage than the route's own. A reducer's plan must name one.
  template <class Stage>
  Plan run(const typename Stage::Args& args) && {
    call_ = detail::call_stage<Stage>(args);
    return std::move(*this);
  }

  bool has_stage() const { return call_.has_value(); }

  abi::Plan finish() && {
    if (!call_) fail("this plan names no stage: add .run<Stage>(args)");
    abi::Plan plan{call_->stage, std::move(keys_), {}, std::move(call_->args), std::move(call_->state)};
    plan.filters.resize(call_->tables.size());
    for (const auto& [table, condition] : filter_.conditions) {
      if (std::ranges::count(call_->tables, table) == 0) {
        fail("the plan filters on " + std::string(table) + '.' + condition.column +
             ", but its stage has no such input");
      }
      for (std::size_t input = 0; input < plan.filters.size(); ++input) {
        if (call_->tables[input] == table) plan.filters[input].push_back(condition);
      }
    }
    return plan;
  }

 private:
  Filter filter_;
  std::optional<abi::Values> keys_;
  std::optional<detail::StageCall> call_;
};

// The rows that pass every filter. A filter applies to each input that reads its table.
template <class... Filters>
Plan scan(const Filters&... filters) {
  return Plan((Filter{} && ... && filters));
}

// What a handler or reducer returns: the answer, or rows to read first.
using Decision = std::variant<Response, Plan>;

}  // namespace tallyhost
