#include "call/join_trial.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "base/codec.h"
#include "call/trial_values.h"
#include "partial/settle.h"
#include "sandbox/watch.h"

namespace th {
namespace {

// A service of an earlier SDK may rely on what its rows have in common, and must keep its right answers.
constexpr std::uint32_t kFirstTriedRevision = 2;
constexpr std::uint32_t kFirstRevisionTriedOnOneTable = 3;
// A right function may loop for ever on made-up rows, and its call must still have time to run. So the trial gets a
// share of the stage's CPU for each run, tries no more values once it has used as much in all, and gives up on a
// partial that would take long to merge.
constexpr std::uint64_t kCpuShare = 10;
constexpr std::uint64_t kLeastCpuMs = 50;
// The further sets of rows hold extreme values, on which loops are likelier to run long, so their runs get less.
constexpr std::uint64_t kFurtherCpuMs = 10;
constexpr std::size_t kMostPartialBytes = 2 << 20;
constexpr std::size_t kMostLaterRounds = 3;
// By side. No simple weights make these cancel out.
constexpr std::array<std::size_t, 4> kRowsLeftOut{0, 7, 3, 11};

// Which numbers may differ in their last digits. A service's own sums of doubles round otherwise in another order.
enum class Rounded : std::uint8_t {
  none,
  fractions,
  fractions_and_huge,  // A huge double has no fraction, so it is printed like an integer.
};

bool nearly_equal(std::string_view a, std::string_view b, Rounded rounded) {
  constexpr std::string_view kDigits = "0123456789";
  constexpr double kRounding = 1e-9;
  constexpr double kHugeRounding = 1e-13;  // Some hundred of the steps between doubles.
  const auto is_double = [](std::string_view digits, double value) { return digits == fmt::format("{:.0f}", value); };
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
      if (first == second) continue;
      const bool fraction = first.contains('.') || second.contains('.');
      if (!fraction && !(rounded == Rounded::fractions_and_huge && is_double(first, x) && is_double(second, y))) {
        return false;
      }
      if (std::abs(x - y) > (fraction ? kRounding : kHugeRounding) * x) return false;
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

MadeUpRows::Columns columns_of(const CallScope& scope, const abi::Stage& stage) {
  MadeUpRows::Columns columns;
  for (const abi::Input& input : stage.inputs) {
    std::vector<std::string>& names = columns[input.table];
    for (const abi::ColumnUse& column : input.columns) {
      if (column.name == key_of(scope, input).name || std::ranges::count(names, column.name) != 0) continue;
      names.push_back(column.name);
    }
  }
  return columns;
}

bool is_trap(const Error& error) { return error.reason == "function_trapped"; }

std::unexpected<Error> undecided() { return fail(Code::failed, "undecided", "made-up rows show nothing"); }

enum class Constants : std::uint8_t {
  small,    // The first set.
  modest,   // They may be negative.
  extreme,  // They may be so large that the rounding of their sums outweighs the other rows.
};

class Trial {
 public:
  // `sides` are the tables that the rows are dealt to. One table twice stands for its join with itself.
  Trial(const CallScope& scope, const abi::Plan& plan, std::vector<std::string> sides,
        std::span<const Constant> constants, Constants kind, const Allowance& allowance)
      : scope_(scope),
        plan_(plan),
        stage_(scope.program->manifest().stages[plan.stage]),
        sides_(std::move(sides)),
        constants_(constants),
        kind_(kind),
        allowance_(allowance),
        rows_(make_rows()) {}

  // Unusual numbers on both sides may cancel out in a sum, or make the packed keys of a right join equal. So a join
  // must also show with them on one side alone.
  Result<bool> shows_join() {
    if (!TH_TRY(shows_in_every_deal())) return false;
    if (std::ranges::none_of(constants_, is_unusual)) return true;
    for (unusual_side_ = 0; *unusual_side_ < sides_.size(); ++*unusual_side_) {
      if (TH_TRY(shows_in_every_deal())) return true;
    }
    return false;
  }

  // Whether a difference was put down to something else than a join.
  bool has_excused() const { return has_excused_; }

 private:
  struct Placement {
    std::vector<std::vector<std::uint32_t>> partitions;  // The rows of each.
    const abi::Input* only = nullptr;                    // If it is set, the other inputs get no rows.
  };
  using Outcome = std::optional<abi::Decision>;  // Empty for a trap.
  static constexpr std::size_t kNowhere = SIZE_MAX;

  bool is_of_one_table() const { return sides_[0] == sides_[1]; }

  MadeUpRows make_rows() const {
    return {static_cast<std::uint32_t>(sides_.size()), constants_, columns_of(scope_, stage_)};
  }

  // A join shows whichever side has the lowest keys, and whichever comes first. A tie between the sides, which the
  // order of the rows breaks within a partition and their keys between partitions, does not.
  Result<bool> shows_in_every_deal() {
    rows_ = make_rows();
    bool shows = true;
    for (std::size_t deal = 0; deal < sides_.size(); ++deal) {
      backwards_ = is_of_one_table() && deal != 0;
      if (unusual_side_) rows_.confine_unusual((*unusual_side_ + sides_.size() - deal) % sides_.size());
      if (shows) shows = TH_TRY(depends_on_meeting());
      std::ranges::rotate(sides_, sides_.begin() + 1);
    }
    return shows;
  }

  // Each side lacks some of its rows, from that with the number `first_left_out` on.
  Result<bool> differs_apart(std::size_t first_left_out, Rounded rounded = Rounded::fractions) const {
    const std::size_t count = sides_.size();
    const auto in = [&](std::size_t partitions) {
      return place(partitions, [&](std::size_t row) {
        const std::size_t lacks = kRowsLeftOut[row % count % kRowsLeftOut.size()];
        return row / count >= first_left_out && row / count - first_left_out < lacks ? kNowhere : row % partitions;
      });
    };
    return !TH_TRY(agree(in(1), in(count), rounded));
  }

  Result<bool> depends_on_meeting() {
    const std::size_t count = sides_.size();
    if (!TH_TRY(differs_apart(kNowhere))) return false;
    // With equally many rows, a fee that is added for one side's and subtracted for another's leaves only its rounding.
    // A join that shows in a few rows survives the loss of either these or those.
    if (!TH_TRY(differs_apart(0)) && !TH_TRY(differs_apart(std::ranges::max(kRowsLeftOut)))) return false;
    // The controls below give rows to one input alone, so they miss the rounding of a sum that needs two passes.
    const bool is_extreme = kind_ == Constants::extreme;
    if (is_extreme && is_of_one_table() && !TH_TRY(differs_apart(kNowhere, Rounded::fractions_and_huge))) {
      has_excused_ = true;
      return false;
    }
    // An answer that depends on where the rows of one side lie, as a list of the partitions' sizes does, proves
    // nothing. Nor does a sum of doubles within a plan, whose rounding only some choices of rows show. Nor does any
    // rounding of extreme values, which is all that is left of them if one side is subtracted from the other.
    for (const std::size_t stride : {1, 2, 3, 5, 7, 11, 13}) {
      for (const abi::Input& input : stage_.inputs) {
        const auto side = static_cast<std::size_t>(std::ranges::find(sides_, input.table) - sides_.begin());
        if (input.looked_up || side == count) continue;
        const auto split = [&, step = count * stride](std::size_t parts) {
          return place(
              2, [&](auto row) { return row % step == side ? row / step % parts : kNowhere; },
              is_of_one_table() ? &input : nullptr);
        };
        if (TH_TRY(agree(split(1), split(2), is_extreme ? Rounded::none : Rounded::fractions))) continue;
        has_excused_ = true;
        return false;
      }
    }
    return true;
  }

  Placement place(std::size_t partitions, const auto& home_of, const abi::Input* only = nullptr) const {
    Placement placement{.partitions = decltype(Placement::partitions)(partitions), .only = only};
    for (std::size_t side = 0; side < sides_.size(); ++side) {
      for (auto row = static_cast<std::uint32_t>(side); row < rows_.count(); row += sides_.size()) {
        const auto home = static_cast<std::size_t>(home_of(row));
        if (home != kNowhere) placement.partitions[home].push_back(row);
      }
    }
    return placement;
  }

  Result<bool> agree(const Placement& one, const Placement& other, Rounded rounded) const {
    const Result<Bytes> first = merged(plan_, one);
    if (!first && !is_trap(first.error())) return std::unexpected(first.error());
    const Result<Bytes> second = merged(plan_, other);
    if (first && second && *first == *second) return true;
    if (first && second && rounded == Rounded::none) return false;  // A reducer may hide the rounding, as in a ratio.
    Outcome a = TH_TRY(outcome(plan_, first));
    Outcome b = TH_TRY(outcome(plan_, second));
    // Two passes over a table may choose each partition's candidates for the next round, so only the answers tell.
    if (is_of_one_table() && (plan_of(a) != nullptr || plan_of(b) != nullptr) && spelled(a) != spelled(b)) {
      a = TH_TRY(answer_after(std::move(a), one));
      b = TH_TRY(answer_after(std::move(b), one));
    }
    return nearly_equal(spelled(a), spelled(b), rounded);
  }

  static const abi::Plan* plan_of(const Outcome& outcome) {
    return outcome ? std::get_if<abi::Plan>(&*outcome) : nullptr;
  }

  static Bytes spelled(const Outcome& outcome) {
    if (!outcome) return {};
    const auto* const response = std::get_if<abi::Response>(&*outcome);
    return response != nullptr ? fmt::format("{} {}", response->status, response->body) : encode(*outcome);
  }

  // Runs the later rounds. A right choice of candidates may rest on there being no negative or extreme values.
  Result<Outcome> answer_after(Outcome outcome, const Placement& placement) const {
    if (kind_ != Constants::small) return undecided();
    for (std::size_t round = 0; plan_of(outcome) != nullptr; ++round) {
      if (round == kMostLaterRounds) return undecided();
      const abi::Plan plan = std::get<abi::Plan>(*std::move(outcome));
      outcome = TH_TRY(this->outcome(plan, merged(plan, TH_TRY(selected_by(plan, placement)))));
    }
    if (!outcome) return undecided();
    return outcome;
  }

  // The rows that a later plan reads, if it reads only this table. All are taken to pass the first plan's filters,
  // whatever they hold, so any other condition on the same columns cannot be judged.
  Result<Placement> selected_by(const abi::Plan& later, const Placement& placement) const {
    const std::string& table = sides_[0];
    const std::vector<abi::Input>& inputs = scope_.program->manifest().stages[later.stage].inputs;
    const auto own = std::ranges::find(stage_.inputs, table, &abi::Input::table);
    const auto is_own = [&](const abi::Input& input) { return input.table == table; };
    if (inputs.empty() || !std::ranges::all_of(inputs, is_own) || (later.keys && plan_.keys)) return undecided();
    const std::vector<abi::Filter>& passed = plan_.filters[static_cast<std::size_t>(own - stage_.inputs.begin())];
    const std::string& key = key_of(scope_, *own).name;
    std::vector<abi::Filter> filters = later.filters[0];
    if (later.keys) filters.push_back({key, abi::Compare::in, *later.keys});
    Placement selected{.partitions = placement.partitions};
    for (const abi::Filter& filter : filters) {
      if (std::ranges::any_of(passed, [&](const abi::Filter& each) { return encode(each) == encode(filter); }))
        continue;
      const Column* const column = scope_.catalog->tables.at(table).schema.find(filter.column);
      const bool is_narrowed =
          std::ranges::count(passed, filter.column, &abi::Filter::column) != 0 || (plan_.keys && filter.column == key);
      const std::size_t values = std::visit([](const auto& list) { return list.size(); }, filter.values);
      if (column == nullptr || is_narrowed || values > rows_.count()) return undecided();
      for (std::vector<std::uint32_t>& rows : selected.partitions) rows_.select(rows, table, filter, column->type);
    }
    return selected;
  }

  Result<Outcome> outcome(const abi::Plan& plan, const Result<Bytes>& partial) const {
    Result<abi::Decision> decision = partial ? scope_.program->reduce(plan.stage, {plan.state, *partial}, allowance_)
                                             : std::unexpected(partial.error());
    if (!decision) return is_trap(decision.error()) ? Result<Outcome>() : std::unexpected(decision.error());
    return Outcome(*std::move(decision));
  }

  Result<Bytes> merged(const abi::Plan& plan, const Placement& placement) const {
    Partial all;
    for (const std::vector<std::uint32_t>& rows : placement.partitions) {
      MadeUpPartition source = partition_of(scope_.program->manifest().stages[plan.stage], rows, placement.only);
      Bytes partial = TH_TRY(scope_.program->run_partitions(plan.stage, plan.args, source, allowance_));
      if (partial.size() > kMostPartialBytes) return fail(Code::budget, "partial_bytes", "too large for a trial");
      TH_TRY(all.add(std::move(partial), allowance_.budget));
    }
    const Disclosure host = TH_TRY(std::move(all).disclose(1, allowance_.budget));
    return TH_TRY(settle({&host, 1}, allowance_.budget)).partial;
  }

  // A table that is only looked up has a row for every key.
  MadeUpPartition partition_of(const abi::Stage& stage, const std::vector<std::uint32_t>& rows,
                               const abi::Input* only) const {
    std::vector<MadeUpPartition::Input> inputs;
    for (const abi::Input& input : stage.inputs) {
      std::vector<std::uint32_t>& own = inputs.emplace_back(&input).rows;
      if (only != nullptr && only != &input && !input.looked_up) continue;
      const bool has_all = input.looked_up && std::ranges::count(sides_, input.table) == 0;
      std::ranges::copy_if(rows, std::back_inserter(own),
                           [&](std::uint32_t row) { return has_all || sides_[row % sides_.size()] == input.table; });
      std::ranges::sort(own, {}, [&](std::uint32_t row) { return rows_.key(row); });
      if (backwards_ && !input.grouped) std::ranges::reverse(own);
    }
    return {rows_, std::move(inputs)};
  }

  const CallScope& scope_;
  const abi::Plan& plan_;
  const abi::Stage& stage_;
  std::vector<std::string> sides_;
  std::span<const Constant> constants_;
  Constants kind_;
  Allowance allowance_;
  MadeUpRows rows_;
  std::optional<std::size_t> unusual_side_;  // Its place in the first deal.
  bool backwards_ = false;
  bool has_excused_ = false;
};

// Any rounding excuses a difference on extreme constants. It is then looked for again without the large ones.
Result<bool> shows_join(const CallScope& scope, const abi::Plan& plan, const std::vector<std::string>& sides,
                        std::span<const Constant> constants, bool further, const Allowance& allowance) {
  Trial trial(scope, plan, sides, constants, further ? Constants::extreme : Constants::small, allowance);
  if (TH_TRY(trial.shows_join())) return true;
  if (!further || !trial.has_excused()) return false;
  std::vector<Constant> modest;
  std::ranges::copy_if(constants, std::back_inserter(modest), [](const Constant& constant) {
    return constant.number >= -kLargestModest && constant.number <= kLargestModest;
  });
  return Trial(scope, plan, sides, modest, Constants::modest, allowance).shows_join();
}

// Whether the filters leave only one partition key, so that all rows meet.
bool pins_key(std::span<const abi::Filter> filters, const Column& key) {
  return std::ranges::any_of(filters, [&](const abi::Filter& filter) {
    const bool selects = filter.compare == abi::Compare::eq || filter.compare == abi::Compare::in;
    return selects && filter.column == key.name &&
           std::visit([](const auto& values) { return values.size() <= 1; }, filter.values);
  });
}

// The sides of each trial: all tables, and each that two inputs read.
std::vector<std::vector<std::string>> sides_to_try(const CallScope& scope, const abi::Plan& plan) {
  const abi::Manifest& manifest = scope.program->manifest();
  const abi::Stage& stage = manifest.stages[plan.stage];
  if (stage.inputs.size() < 2 || manifest.sdk_revision < kFirstTriedRevision) return {};
  std::vector<std::vector<std::string>> trials;
  std::vector<std::string> tables;
  bool all_pinned = true;
  for (std::size_t i = 0; i < stage.inputs.size(); ++i) {
    const abi::Input& input = stage.inputs[i];
    if (input.looked_up) continue;  // The guest checks each search.
    const Column& key = key_of(scope, input);
    if (key.type == ColumnType::boolean) return {};  // It has too few keys to make up.
    const bool pinned = pins_key(plan.filters[i], key);
    all_pinned = all_pinned && pinned;
    const std::vector twice(2, input.table);
    if (std::ranges::count(tables, input.table) == 0) {
      tables.push_back(input.table);
    } else if (!pinned && manifest.sdk_revision >= kFirstRevisionTriedOnOneTable &&
               std::ranges::count(trials, twice) == 0) {
      trials.push_back(twice);
    }
  }
  if (tables.size() > 1 && !all_pinned) trials.insert(trials.begin(), tables);
  return trials;
}

std::unexpected<Error> wrong_join(const abi::Stage& stage, const std::vector<std::string>& sides) {
  return fail(Code::failed, "wrong_join",
              "the stage {} joins two inputs wrongly: a join by a key without the partition column misses rows, and on "
              "made-up rows it gives another answer when {} lie apart. Add that column to the key, or tally "
              "each side in the Partial and join them in reduce()",
              stage.name, sides[0] == sides[1] ? "rows of " + sides[0] : sides[0] + " and " + sides[1]);
}

}  // namespace

Result<> try_joins(const CallScope& scope, const abi::Plan& plan, const abi::Budget& budget,
                   const Allowance& allowance) {
  const std::vector<std::vector<std::string>> trials = sides_to_try(scope, plan);
  if (trials.empty()) return {};
  Allowance allowed{.budget = budget, .time_left = allowance.time_left, .logs = false};
  const std::uint64_t share_ms = std::clamp(kLeastCpuMs, budget.cpu_ms / kCpuShare, budget.cpu_ms);
  const Duration enough = Watch::thread_cpu() + share_ms * 1ms;
  bool further = false;
  const abi::Stage& stage = scope.program->manifest().stages[plan.stage];
  for (const std::vector<Constant>& constants : trial_values(*scope.program, stage, plan.args)) {
    allowed.budget.cpu_ms = further ? std::min(share_ms, kFurtherCpuMs) : share_ms;
    const bool is_cut = allowance.budget.cpu_ms < std::min(scope.budget.cpu_ms, allowed.budget.cpu_ms);
    if (is_cut) allowed.budget.cpu_ms = allowance.budget.cpu_ms;
    for (const std::vector<std::string>& sides : trials) {
      const Result<bool> joins = shows_join(scope, plan, sides, constants, further, allowed);
      if (joins && *joins) return wrong_join(stage, sides);
      if (joins) continue;
      // Made-up rows may well pass a cap, which shows nothing.
      if (joins.error().retryable() || (is_cut && deserves_more(joins.error()))) return std::unexpected(joins.error());
    }
    if (Watch::thread_cpu() >= enough) break;
    further = true;
  }
  return {};
}

}  // namespace th
