#include "query/run/join.h"

#include "query/run/apart.h"
#include "query/run/compute.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

struct Pairs {
  std::vector<Row> left;
  std::vector<Row> right;

  void add(Row one, Row other) {
    left.push_back(one);
    right.push_back(other);
  }
};

}  // namespace

// Pairs with equal keys wait in a batch for the condition.
class JoinTable::Probe {
 public:
  Probe(const JoinTable& table, const Relation& left, Work& work)
      : table_(table), plan_(*table.plan_), left_(left), right_(table.right_), work_(work) {}

  Result<Relation> run() {
    const std::vector<const Values*> left_keys = columns_at(left_, plan_.left_keys);
    for (std::size_t at = 0; at < left_keys.size(); ++at) {
      TH_TRY(check_values(*left_keys[at]));
      if (table_.has_estimates_ || has_estimates(*left_keys[at]))
        TH_TRY(check_apart({left_keys[at], &right_[plan_.right_keys[at]]}, work_));
    }
    TH_TRY(work_.hold(2 * sizeof(Row) * left_.rows));
    for (Row row = 0; row < left_.rows; ++row) {
      TH_TRY(work_.spend(left_keys.size() + 1));
      const Key key{left_keys, row};
      for (Row match = key.has_null() ? kNoRow : table_.index_.find(key); match != kNoRow && wants_more(row);
           match = table_.next_[match])
        TH_TRY(offer(row, match));
    }
    TH_TRY(test_waiting());
    pass_over_to(left_.rows);
    if (plan_.kind == JoinKind::full) add_rest_of_right();
    Relation output = TH_TRY(gather(left_, matches_.left, work_));
    std::ranges::move(TH_TRY(gather(right_, matches_.right, work_)).columns, std::back_inserter(output.columns));
    return output;
  }

 private:
  bool wants_more(Row row) const { return plan_.kind != JoinKind::first || unmatched_ <= row; }

  Result<> offer(Row row, Row match) {
    if (!plan_.condition) return accept(row, match);
    waiting_.add(row, match);
    return waiting_.left.size() == abi::kChunkRows ? test_waiting() : Result<>();
  }

  Result<> test_waiting() {
    if (!plan_.condition) return {};
    const std::uint64_t held_bytes = work_.held_bytes();
    Relation both{static_cast<Row>(waiting_.left.size()), {left_.columns.size() + right_.columns.size(), nullptr}};
    for (const Term& term : plan_.terms) {
      if (term.op != Op::input) continue;
      const auto column = static_cast<std::size_t>(term.low.low);
      both.columns[column] = std::make_shared<const Values>(
          TH_TRY(column < left_.columns.size() ? gather(left_[column], waiting_.left, work_)
                                               : gather(right_[column - left_.columns.size()], waiting_.right, work_)));
    }
    const std::vector<Row> passed = TH_TRY(rows_where(plan_.terms, *plan_.condition, both, work_));
    work_.hold_only(held_bytes);
    for (const Row pair : passed) TH_TRY(accept(waiting_.left[pair], waiting_.right[pair]));
    waiting_ = {};
    return {};
  }

  Result<> accept(Row row, Row match) {
    if (!wants_more(row)) return {};
    if (plan_.kind == JoinKind::sole && unmatched_ > row) return several_rows();
    pass_over_to(row);
    unmatched_ = row + 1;
    matches_.add(row, match);
    TH_TRY(work_.spend(1));
    return work_.hold(4 * sizeof(Row));
  }

  void pass_over_to(Row row) {
    for (; plan_.kind != JoinKind::inner && unmatched_ < row; ++unmatched_) matches_.add(unmatched_, kNoRow);
  }

  void add_rest_of_right() {
    std::vector<bool> is_matched(right_.rows);
    for (const Row match : matches_.right) {
      if (match != kNoRow) is_matched[match] = true;
    }
    for (Row row = 0; row < right_.rows; ++row) {
      if (!is_matched[row]) matches_.add(kNoRow, row);
    }
  }

  const JoinTable& table_;
  const JoinPlan& plan_;
  const Relation& left_;
  const Relation& right_;
  Work& work_;
  Pairs waiting_;
  Pairs matches_;
  Row unmatched_ = 0;  // The first row of the left after those in `matches_`.
};

Result<JoinTable> JoinTable::make(const JoinPlan& plan, Relation right, Work& work) {
  KeyIndex index = TH_TRY(KeyIndex::make(columns_at(right, plan.right_keys), right.rows, work));
  TH_TRY(work.hold(2 * sizeof(Row) * right.rows));
  JoinTable table(plan, std::move(right), std::move(index));
  for (const std::uint32_t key : plan.right_keys) table.has_estimates_ |= has_estimates(table.right_[key]);
  std::vector<Row> last(table.right_.rows);
  for (Row row = 0; row < table.right_.rows; ++row) {
    TH_TRY(work.spend(plan.right_keys.size() + 1));
    const Row first = table.index_.add(row);
    if (first != row) table.next_[last[first]] = row;
    last[first] = row;
  }
  return table;
}

Result<Relation> JoinTable::join(const Relation& left, Work& work) const { return Probe(*this, left, work).run(); }

bool is_sound(const JoinPlan& plan, std::span<const Type> left, std::span<const Type> right) {
  const auto are_alike = [&](std::uint32_t one, std::uint32_t other) {
    return one < left.size() && other < right.size() && left[one] == right[other];
  };
  std::vector<Type> both(left.begin(), left.end());
  both.insert(both.end(), right.begin(), right.end());
  return std::ranges::equal(plan.left_keys, plan.right_keys, are_alike) && are_sound(plan.terms, both) &&
         (!plan.condition || *plan.condition < plan.terms.size());
}

std::unexpected<Error> several_rows() { return bad_sql("a subquery that stands for one value has several rows"); }

}  // namespace th::query
