#include "call/join_trial.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/codec.h"
#include "call/made_up_rows.h"
#include "partial/settle.h"
#include "sandbox/literals.h"

namespace th {
namespace {

// A service of an earlier SDK may rely on what its rows have in common, and must keep its right answers.
constexpr std::uint32_t kFirstTriedRevision = 2;
// A right function may loop for ever on made-up rows, and its call must still have time to run. So the trial gets a
// share of the stage's CPU, and gives up on a partial that would take long to merge.
constexpr std::uint64_t kCpuShare = 10;
constexpr std::uint64_t kLeastCpuMs = 50;
constexpr std::size_t kMostPartialBytes = 2 << 20;

// Equal, but for the last digits of fractions. A service's own sums of doubles round otherwise in another order.
bool nearly_equal(std::string_view a, std::string_view b) {
  constexpr std::string_view kDigits = "0123456789";
  constexpr double kRounding = 1e-9;
  const auto take_number = [](std::string_view& text, double& value) {
    const std::string_view number(text.data(), std::from_chars(text.data(), text.data() + text.size(), value).ptr);
    text.remove_prefix(number.size());
    return number;
  };
  while (!a.empty() && !b.empty()) {
    if (kDigits.contains(a.front()) && kDigits.contains(b.front())) {
      double x = 0;
      double y = 0;
      const std::string_view first = take_number(a, x);
      const std::string_view second = take_number(b, y);
      const bool fraction = first.contains('.') || second.contains('.');
      if (first != second && !(fraction && std::abs(x - y) <= kRounding * x)) return false;
    } else {
      if (a.front() != b.front()) return false;
      a.remove_prefix(1);
      b.remove_prefix(1);
    }
  }
  return a.empty() && b.empty();
}

const Column& key_of(const CallScope& scope, const abi::Input& input) {
  const Schema& schema = scope.catalog->tables.at(input.table).schema;
  return *schema.find(schema.partition_by);
}

// Those that the function may compare cells with: its literals, and the texts within its arguments.
std::vector<std::string> strings_of(const CallScope& scope, const abi::Plan& plan) {
  constexpr std::size_t kMostArguments = 16;
  std::string args = plan.args;
  std::ranges::replace_if(args, [](unsigned char byte) { return byte < ' '; }, '\0');
  std::vector<std::string> strings = find_literals(args);
  strings.resize(std::min(strings.size(), kMostArguments));
  std::ranges::copy(scope.program->literals(), std::back_inserter(strings));
  return strings;
}

bool is_trap(const Error& error) { return error.reason == "function_trapped"; }

class Trial {
 public:
  // `tables` are those of the inputs that are not looked up.
  Trial(const CallScope& scope, const abi::Plan& plan, std::vector<std::string> tables, const Allowance& allowance)
      : scope_(scope), plan_(plan), tables_(std::move(tables)), allowance_(allowance) {
    rows_.tables = static_cast<std::uint32_t>(tables_.size());
    for (const abi::Input& input : scope.program->manifest().stages[plan.stage].inputs) {
      std::vector<std::string>& names = rows_.columns[input.table];
      for (const abi::ColumnUse& column : input.columns) {
        if (column.name == key_of(scope, input).name || std::ranges::count(names, column.name) != 0) continue;
        names.push_back(column.name);
        if (column.type == abi::ColumnType::string && rows_.literals.empty()) rows_.literals = strings_of(scope, plan);
      }
    }
  }

  Result<bool> shows_join() const {
    const std::size_t count = tables_.size();
    if (TH_TRY(
            agree(place(count, [](auto /*row*/) { return 0; }), place(count, [&](auto row) { return row % count; }))))
      return false;
    // An answer that depends on where the rows of one table lie, as a list of the partitions' sizes does, proves
    // nothing. Nor does a sum of doubles within a plan, whose rounding only some choices of rows show.
    for (const std::size_t stride : {1, 2, 3, 5, 7, 11, 13}) {
      for (std::size_t table = 0; table < count; ++table) {
        const auto split = [&, step = count * stride](std::size_t parts) {
          return place(2, [&](auto row) { return row % step == table ? row / step % parts : kNowhere; });
        };
        if (!TH_TRY(agree(split(1), split(2)))) return false;
      }
    }
    return true;
  }

 private:
  using Placement = std::vector<std::vector<std::uint32_t>>;  // The rows of each partition.
  static constexpr std::size_t kNowhere = SIZE_MAX;

  Placement place(std::size_t partitions, const auto& home_of) const {
    Placement placement(partitions);
    for (std::uint32_t row = 0; row < rows_.count(); ++row) {
      if (const auto home = static_cast<std::size_t>(home_of(row)); home != kNowhere) placement[home].push_back(row);
    }
    return placement;
  }

  Result<bool> agree(const Placement& one, const Placement& other) const {
    const Result<Bytes> first = merged(one);
    if (!first && !is_trap(first.error())) return std::unexpected(first.error());
    const Result<Bytes> second = merged(other);
    if (first && second && *first == *second) return true;
    return nearly_equal(TH_TRY(outcome(first)), TH_TRY(outcome(second)));
  }

  // The reducer's decision, or nothing for a trap.
  Result<Bytes> outcome(const Result<Bytes>& partial) const {
    const Result<abi::Decision> decision =
        partial ? scope_.program->reduce(plan_.stage, {plan_.state, *partial}, allowance_)
                : std::unexpected(partial.error());
    if (!decision) return is_trap(decision.error()) ? Result<Bytes>() : std::unexpected(decision.error());
    const auto* const response = std::get_if<abi::Response>(&*decision);
    return response != nullptr ? fmt::format("{} {}", response->status, response->body) : encode(*decision);
  }

  Result<Bytes> merged(const Placement& placement) const {
    Partial all;
    for (const std::vector<std::uint32_t>& rows : placement) {
      MadeUpPartition source = partition_of(rows);
      Bytes partial = TH_TRY(scope_.program->run_partitions(plan_.stage, plan_.args, source, allowance_));
      if (partial.size() > kMostPartialBytes) return fail(Code::budget, "partial_bytes", "too large for a trial");
      TH_TRY(all.add(std::move(partial), allowance_.budget));
    }
    const Disclosure host = TH_TRY(std::move(all).disclose(1, allowance_.budget));
    return TH_TRY(settle({&host, 1}, allowance_.budget)).partial;
  }

  // A table that is only looked up has a row for every key.
  MadeUpPartition partition_of(const std::vector<std::uint32_t>& rows) const {
    std::vector<MadeUpPartition::Input> inputs;
    for (const abi::Input& input : scope_.program->manifest().stages[plan_.stage].inputs) {
      inputs.push_back({&input, {}});
      const bool has_all = std::ranges::count(tables_, input.table) == 0;
      std::ranges::copy_if(rows, std::back_inserter(inputs.back().rows),
                           [&](std::uint32_t row) { return has_all || tables_[row % tables_.size()] == input.table; });
    }
    return {rows_, std::move(inputs)};
  }

  const CallScope& scope_;
  const abi::Plan& plan_;
  std::vector<std::string> tables_;
  Allowance allowance_;
  MadeUpRows rows_;
};

// Whether the filters leave only one partition key, so that all rows meet.
bool pins_key(std::span<const abi::Filter> filters, const Column& key) {
  return std::ranges::any_of(filters, [&](const abi::Filter& filter) {
    const bool selects = filter.compare == abi::Compare::eq || filter.compare == abi::Compare::in;
    return selects && filter.column == key.name &&
           std::visit([](const auto& values) { return values.size() <= 1; }, filter.values);
  });
}

}  // namespace

Result<> try_joins(const CallScope& scope, const abi::Plan& plan, const abi::Budget& budget,
                   const Allowance& allowance) {
  const abi::Stage& stage = scope.program->manifest().stages[plan.stage];
  if (stage.inputs.size() < 2 || scope.program->manifest().sdk_revision < kFirstTriedRevision) return {};
  std::vector<std::string> tables;
  bool all_pinned = true;
  for (std::size_t i = 0; i < stage.inputs.size(); ++i) {
    const abi::Input& input = stage.inputs[i];
    if (input.looked_up) continue;  // The guest checks each search.
    const Column& key = key_of(scope, input);
    if (key.type == ColumnType::boolean) return {};  // It has too few keys to make up.
    all_pinned = all_pinned && pins_key(plan.filters[i], key);
    if (std::ranges::count(tables, input.table) == 0) tables.push_back(input.table);
  }
  if (tables.size() < 2 || all_pinned) return {};

  Allowance allowed{.budget = budget, .time_left = allowance.time_left, .logs = false};
  allowed.budget.cpu_ms = std::clamp(kLeastCpuMs, budget.cpu_ms / kCpuShare, budget.cpu_ms);
  const bool is_cut = allowance.budget.cpu_ms < std::min(scope.budget.cpu_ms, allowed.budget.cpu_ms);
  if (is_cut) allowed.budget.cpu_ms = allowance.budget.cpu_ms;
  // A join shows whichever table gets the first row. A tie between tables, which the order of the loops breaks, does
  // not.
  Result<bool> joins = true;
  for (std::size_t deal = 0; deal < tables.size() && joins.value_or(false); ++deal) {
    joins = Trial(scope, plan, tables, allowed).shows_join();
    std::ranges::rotate(tables, tables.begin() + 1);
  }
  if (!joins) {
    // Made-up rows may well pass a cap, which shows nothing.
    const bool undecided = joins.error().retryable() || (is_cut && deserves_more(joins.error()));
    return undecided ? std::unexpected(joins.error()) : Result<>();
  }
  if (!*joins) return {};
  return fail(Code::failed, "wrong_join",
              "the stage {} joins two inputs wrongly: a join by a key without the partition column misses rows, and on "
              "made-up rows it gives another answer when {} and {} lie apart. Add that column to the key, or tally "
              "each side in the Partial and join them in reduce()",
              stage.name, tables[0], tables[1]);
}

}  // namespace th
