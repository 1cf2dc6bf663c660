#include "query/plan/ranking.h"

#include "base/contains.h"
#include "query/plan/filters.h"

namespace th::query {
namespace {

class Finder {
 public:
  Finder(const Terms& terms, Scan& scan) : scan_(scan), terms_(terms) {}

  std::optional<abi::Ordering> run() {
    if (scan_.keys.empty()) return std::nullopt;
    bool has_all_conditions = true;
    for (const TermId condition : conjuncts_of(terms_, scan_.having)) has_all_conditions &= add_condition(condition);
    const bool is_limited = scan_.is_limited();
    if (has_all_conditions && is_limited && !scan_.sorts.empty() && set_score(scan_.sorts[0]) &&
        put_tie_breakers_first()) {
      ordering_.keep = std::max(static_cast<std::uint32_t>(scan_.limit), 1U);
      return ordering_;
    }
    if (ordering_.conditions.empty()) return std::nullopt;
    const std::uint32_t any = ordering_.conditions[0].column;
    return abi::Ordering{.first = any, .second = any, .conditions = ordering_.conditions};
  }

 private:
  // The aggregate, if the term is one that hosts keep as one integer for each group.
  std::optional<std::uint32_t> column_of(TermId id) const {
    const auto found = std::ranges::find(scan_.aggregates, id, &Scan::Aggregated::result);
    if (found == scan_.aggregates.end() || found->needs_values(terms_) ||
        (found->fold == Fold::sum && terms_.type(id).is_float()))
      return std::nullopt;
    return static_cast<std::uint32_t>(found - scan_.aggregates.begin());
  }

  bool add_condition(TermId id) {
    constexpr std::size_t kMostConditions = 16;
    const Term& test = terms_[id];
    const std::optional<std::uint32_t> column = test.op == Op::within ? column_of(test.args[0]) : std::nullopt;
    const bool has_low = test.low.value() > -kUnbounded;
    const bool has_high = test.high.value() < kUnbounded;
    if (!column || (has_low && test.low.carry != 0) || (has_high && test.high.carry != 0) || (!has_low && !has_high) ||
        ordering_.conditions.size() >= kMostConditions)
      return false;
    if (has_low) ordering_.conditions.push_back({*column, abi::Compare::ge, test.low.low});
    if (has_high) ordering_.conditions.push_back({*column, abi::Compare::le, test.high.low});
    return true;
  }

  // Without the exact factors that keep its order, as in 100.0 * x or x / 100.
  TermId unscaled(TermId id) const {
    const Term& term = terms_[id];
    if (terms_.is_scaled_down(id)) return unscaled(term.args[0]);
    for (std::size_t side = 0; side < 2 && term.op == Op::multiply && term.type.kind == Kind::exact; ++side) {
      if (const Term& factor = terms_[term.args[side]]; factor.op == Op::constant && factor.low.value() > 0)
        return unscaled(term.args[1 - side]);
    }
    return id;
  }

  // Of values that may be null: a fraction if its divisor, a count, is at least 1, and else null.
  bool is_average(const Term& term) const {
    if (term.op != Op::choose) return false;
    const Term& test = terms_[term.args[0]];
    const Term& fraction = terms_[term.args[1]];
    if (test.op != Op::within || fraction.op != Op::divide || terms_[term.args[2]].op != Op::null) return false;
    const std::optional<std::uint32_t> divisor = column_of(fraction.args[1]);
    return divisor && scan_.aggregates[*divisor].fold == Fold::count && test.args[0] == fraction.args[1] &&
           test.low.value() == 1 && test.high.value() >= kUnbounded;
  }

  bool set_score(SortTerm sort) {
    // Hosts put a group without a score last.
    if (sort.nulls_first && terms_[sort.term].nullable) return false;
    ordering_.ascending = !sort.descending;
    if (const Term& cast = terms_[sort.term];
        cast.op == Op::to_real && terms_.type(cast.args[0]).is_float() && !column_of(sort.term))
      sort.term = cast.args[0];
    if (const std::optional<std::uint32_t> column = column_of(unscaled(sort.term))) {
      ordering_.first = ordering_.second = *column;
      return true;
    }
    const Term& term = terms_[sort.term];
    if (term.op == Op::subtract) return set_formula(abi::Formula::difference, term.args[0], term.args[1]);
    if (is_average(term))
      return set_formula(abi::Formula::ratio, terms_[term.args[1]].args[0], terms_[term.args[1]].args[1]);
    if (term.op != Op::divide) return false;
    // Every group has a row, so none is divided by zero.
    const auto operand = [&](TermId id) { return unscaled(terms_[id].op == Op::to_real ? terms_[id].args[0] : id); };
    const std::optional<std::uint32_t> divisor = column_of(operand(term.args[1]));
    return divisor && scan_.aggregates[*divisor].fold == Fold::count &&
           !terms_[scan_.aggregates[*divisor].term].nullable &&
           (terms_.type(term.args[0]).kind == Kind::exact || terms_.type(operand(term.args[0])) == Type()) &&
           set_formula(abi::Formula::ratio, operand(term.args[0]), operand(term.args[1]));
  }

  bool set_formula(abi::Formula formula, TermId a, TermId b) {
    const std::optional<std::uint32_t> first = column_of(a);
    const std::optional<std::uint32_t> second = column_of(b);
    if (!first || !second || std::max(scan_.aggregates[*first].fold, scan_.aggregates[*second].fold) > Fold::sum)
      return false;
    std::tie(ordering_.formula, ordering_.first, ordering_.second) = std::tuple(formula, *first, *second);
    return true;
  }

  // Hosts give a tie to the smaller key, so the rest of ORDER BY must say just that.
  bool put_tie_breakers_first() {
    std::vector<TermId> keys;
    for (const SortTerm& sort : std::span(scan_.sorts).subspan(1)) {
      if (!contains(scan_.keys, sort.term) || sort.descending || (sort.nulls_first && terms_[sort.term].nullable))
        return false;
      if (!contains(keys, sort.term)) keys.push_back(sort.term);
    }
    for (const TermId key : scan_.keys) {
      if (!contains(keys, key)) keys.push_back(key);
    }
    scan_.keys = std::move(keys);
    return true;
  }

  Scan& scan_;
  const Terms& terms_;
  abi::Ordering ordering_;
};

}  // namespace

std::optional<abi::Ordering> find_ordering(const Terms& terms, Scan& scan) { return Finder(terms, scan).run(); }

}  // namespace th::query
