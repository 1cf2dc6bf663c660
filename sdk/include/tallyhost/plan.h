#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "tallyhost/column.h"
#include "tallyhost/detail/sortable.h"
#include "tallyhost/json.h"

namespace tallyhost {
namespace detail {

// A stage with its arguments, ready to go into a plan.
struct StageCall {
  TH_COMPILED_ONCE(StageCall)
  [[gnu::noinline]] StageCall() {}
  [[gnu::noinline]] void add_table(std::string_view table) { tables.push_back(table); }

  std::uint32_t stage = 0;
  std::vector<std::string_view> tables;  // Of its inputs.
  std::string args;
  std::string state;  // If the stage takes windows, the plan appends a byte with their number.
  std::vector<abi::Rank> ranks;
  std::vector<abi::Ordering> orderings;
  std::vector<abi::Reference> references;
  bool takes_windows = false;
  std::uint32_t least_windows = 1;
};

template <class Stage>
StageCall call_stage(const typename Stage::Args& args);

template <class Key>
constexpr abi::KeyType key_type() {
  if constexpr (AnyDecimal<Key> || column_type<Key>() != abi::ColumnType::decimal) {
    if constexpr (!std::is_same_v<Key, std::int32_t>) return {column_type<Key>(), scale_of<Key>()};
  }
  return {abi::ColumnType::int64};
}

// True until its owner is moved from.
struct Unspent {
  Unspent() = default;
  Unspent(const Unspent&) = default;
  Unspent(Unspent&& other) noexcept : value(std::exchange(other.value, false)) {}
  Unspent& operator=(Unspent other) noexcept {
    value = other.value;
    return *this;
  }
  bool value = true;
};

}  // namespace detail

// Which rows a stage runs on.
class [[nodiscard]] Plan {
 public:
  TH_COMPILED_ONCE(Plan)
  [[gnu::noinline]] explicit Plan(Filter filter) : filter_(std::move(filter)) {}

  // Reads only the rows of these partition keys, and visits only their partitions. After an earlier keys(), only the
  // keys of both lists. If the stage's tables call their partition columns differently, `columns` names them all.
  template <class Key, class... Columns>
  Plan keys(const std::vector<Key>& list, Columns... /*columns*/) && {
    static_assert((Columns::kPartition && ...), "keys are values of PartitionColumns");
    using Sent = std::conditional_t<detail::AnyTime<Key>, Time, Key>;
    select(detail::to_values<Sent>(list), detail::key_type<Sent>());
    (add_key_column(Columns::kEntry), ...);
    return std::move(*this);
  }
  template <class Key, std::size_t Most, class... Columns>
  Plan keys(const Keys<Key, Most>& given, Columns... columns) && {
    return given.list() ? std::move(*this).keys(*given.list(), columns...) : std::move(*this);
  }

  // Runs the stage once for each window, on the rows that also pass its filter, and all on one snapshot of each
  // partition. Windows may overlap. reduce() then takes a std::span<const Partial>, with one for each window.
  [[gnu::noinline]] Plan windows(std::vector<Filter> each) && {
    if (each.empty() || each.size() > abi::kMaxWindows || !windows_.empty()) {
      fail("call windows() once, with 1 to 16 filters");
    }
    windows_ = std::move(each);
    for (const Filter& window : windows_) {
      if (window.left_out != nullptr) filter_.left_out = window.left_out;
    }
    return std::move(*this);
  }

  // Runs another stage than the route's own. A reducer's plan must name one.
  template <class Stage>
  Plan run(const typename Stage::Args& args) && {
    set_call(detail::call_stage<Stage>(args));
    return std::move(*this);
  }

  bool has_stage() const { return call_.has_value(); }
  const Filter& filter() const { return filter_; }
  const std::optional<abi::Values>& selected_keys() const { return keys_; }

  abi::Plan finish() && {
    if (!unspent_.value) fail("keys() and run() use up a plan and return a new one: return that instead");
    if (!call_) fail("this plan names no stage: add .run<Stage>(args)");
    if (call_->takes_windows == windows_.empty()) {
      fail("a plan has windows() if, and only if, its stage's reduce() takes a std::span<const Partial>");
    }
    if (call_->least_windows > std::max<std::size_t>(windows_.size(), 1)) {
      fail("rank() names a window that the plan does not have");
    }
    if (call_->takes_windows) call_->state += static_cast<char>(windows_.size());
    abi::Plan plan{call_->stage,
                   std::move(keys_),
                   by_input(filter_),
                   std::move(call_->args),
                   std::move(call_->state),
                   key_type_,
                   std::move(key_columns_),
                   std::move(call_->ranks),
                   std::move(call_->orderings),
                   {},
                   std::move(call_->references)};
    for (const Filter& window : windows_) plan.windows.push_back(by_input(window));
    return plan;
  }

 private:
  [[gnu::noinline]] void set_call(detail::StageCall&& call) { call_ = std::move(call); }
  [[gnu::noinline]] void add_key_column(const detail::ColumnEntry& column) { key_columns_.push_back(column.as_key()); }

  [[gnu::noinline]] abi::Window by_input(const Filter& filter) const {
    abi::Window filters(call_->tables.size());
    for (const auto& [table, condition] : filter.conditions) {
      if (std::ranges::count(call_->tables, table) == 0) {
        fail("the plan filters on " + std::string(table) + '.' + condition.column +
             ", but its stage has no such input");
      }
      for (std::size_t input = 0; input < filters.size(); ++input) {
        if (call_->tables[input] == table) filters[input].push_back(condition);
      }
    }
    return filters;
  }

  [[gnu::noinline]] void select(abi::Values keys, abi::KeyType type) {
    if (keys_) {
      if (key_type_ != type) fail("keys() was given two lists of different types");
      std::visit(
          [this]<class List>(List& later) {
            List& earlier = std::get<List>(*keys_);
            std::ranges::partial_sort(earlier, earlier.end());  // A fraction of the code of sort().
            std::erase_if(later, [&](const auto& key) { return !std::ranges::binary_search(earlier, key); });
          },
          keys);
    }
    keys_ = std::move(keys);
    key_type_ = type;
  }

  Filter filter_;
  std::vector<Filter> windows_;
  std::optional<abi::Values> keys_;
  std::optional<abi::KeyType> key_type_;
  std::vector<abi::KeyColumn> key_columns_;
  detail::Unspent unspent_;
  std::optional<detail::StageCall> call_;
};

// The rows that pass every filter. A filter applies to each input that reads its table.
template <class... Filters>
Plan scan(const Filters&... filters) {
  return Plan((Filter{} && ... && filters));
}

// What a handler or reducer returns: the answer, or rows to read first.
using Decision = std::variant<Response, Plan>;

namespace detail {

// Ends the call if a reducer's plan has lost a filter to an empty optional. See if_given().
[[gnu::noinline]] inline Decision checked_reduction(Decision decision) {
  const Plan* const plan = std::get_if<Plan>(&decision);
  if (plan == nullptr || plan->filter().left_out == nullptr) return decision;
  const ColumnEntry& column = *plan->filter().left_out;
  fail("reduce() filters " + std::string(column.table) + '.' + std::string(column.name) +
       " by an empty optional. If that is an absent argument, write if_given(x) to pass every row. If it is a null key "
       "or a measure of no values, test it first, and use is_null() to select nulls");
}

}  // namespace detail

}  // namespace tallyhost
