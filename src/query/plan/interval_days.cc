#include "query/plan/interval_days.h"

#include <set>

#include "query/plan/functions.h"
#include "query/run/calendar.h"

namespace th::query {
namespace {

constexpr Type kInterval{Kind::interval};

// The `high` of the Op::multiply that makes an interval of a number.
constexpr std::int64_t kHasNoDays = 0;
constexpr std::int64_t kHasWholeDays = 1;
constexpr std::int64_t kHasOnlyDays = 2;
constexpr std::int64_t kHasUnknownDays = 3;
constexpr std::int64_t kDaysAreTerm = 4;  // Plus its id.

// How the days of a term's values follow from their lengths.
struct Rule {
  bool has_hours = false;  // Some values have no days,
  bool has_days = false;   // and some as many as fit.
  bool has_rests = false;  // Those may leave hours over.
  bool is_known = true;
  std::map<Int128, std::int64_t> constants;  // Their days, by their lengths.

  bool holds() const {
    // A computed value may be as long as a constant.
    const auto differs = [this](const auto& each) {
      const bool may_meet = has_hours || has_rests || (has_days && each.first % kDayUs == 0);
      return may_meet && each.second != usual_days(each.first);
    };
    return is_known && !(has_hours && has_days) && std::ranges::none_of(constants, differs);
  }
  std::int64_t usual_days(Int128 length_us) const {
    return has_days ? static_cast<std::int64_t>(length_us / kDayUs) : 0;
  }
  bool gives_no_days() const {
    return is_known && !has_days && std::ranges::all_of(constants, [](const auto& each) { return each.second == 0; });
  }
};

// The terms of which it has one's value.
std::span<const TermId> choices_of(const Terms& terms, const Term& term) {
  if (term.op == Op::input || term.op == Op::aggregate) return terms.origins_of(term);
  if (term.op == Op::choose || term.op == Op::coalesce) return std::span(term.args).last(2);
  return {};
}

Rule rule_of(const Terms& terms, std::vector<TermId> unread) {
  Rule rule;
  std::set<TermId> seen;
  while (!unread.empty()) {
    const TermId id = unread.back();
    unread.pop_back();
    const Term& term = terms[id];
    if (!seen.insert(id).second || term.op == Op::null) continue;
    if (const std::span<const TermId> choices = choices_of(terms, term); !choices.empty()) {
      unread.insert(unread.end(), choices.begin(), choices.end());
    } else if (term.op == Op::constant) {
      rule.is_known &= rule.constants.emplace(term.low.value(), term.high.carry).first->second == term.high.carry;
    } else if (term.op == Op::call || term.op == Op::input || term.high.low >= kHasUnknownDays) {
      rule.is_known = false;
    } else if (term.op == Op::multiply && term.high.low == kHasNoDays) {
      rule.has_hours = true;
    } else {
      rule.has_days = true;
      rule.has_rests |= term.op != Op::multiply || term.high.low != kHasOnlyDays;
    }
  }
  return rule;
}

Result<TermId> by_rule(Terms& terms, TermId interval, const Rule& rule) {
  TermId days = TH_TRY(rule.has_days ? whole_days_of(terms, interval) : terms.integer(0));
  for (const auto [length_us, own] : rule.constants) {
    if (own == rule.usual_days(length_us)) continue;
    days = TH_TRY(terms.choose(TH_TRY(terms.within(interval, length_us, length_us)), TH_TRY(terms.integer(own)), days));
  }
  return days;
}

Result<TermId> marked(Terms& terms, TermId length_us, std::int64_t mark) {
  const TermId one = TH_TRY(terms.integer(1));
  return terms.add({.op = Op::multiply, .type = kInterval, .args = {length_us, one}, .high = {mark}});
}

Result<TermId> with_days(Terms& terms, TermId interval, Int128 days) {
  Constant constant = terms.constant_at(interval).value_or(Constant());
  constant.days = static_cast<std::int64_t>(days);
  return terms.constant(std::move(constant));
}

// The days of choices, whose branches may share their parts.
using Found = std::map<TermId, TermId>;

Result<std::optional<TermId>> find_days(Terms& terms, TermId interval, Found& found) {
  if (const auto known = found.find(interval); known != found.end()) return known->second;
  if (const std::optional<Constant> constant = terms.constant_at(interval)) return terms.integer(constant->days);
  if (const Rule rule = rule_of(terms, {interval}); rule.holds()) return by_rule(terms, interval, rule);
  if (terms.is_key(interval)) return std::nullopt;
  const Term term = terms[interval];
  if (term.op == Op::multiply && term.high.low >= kDaysAreTerm)
    return static_cast<TermId>(term.high.low - kDaysAreTerm);
  if (is_call(term, Function::from_text) && terms.level() >= kPinningLevel)
    return terms.call(Function::from_text, term.args, "+", {.high = {1}});
  if (term.op != Op::choose && term.op != Op::coalesce) return std::nullopt;
  const TermId first = term.args[term.args.size() - 2];
  const std::optional<TermId> of_first = TH_TRY(find_days(terms, first, found));
  const std::optional<TermId> of_second = of_first ? TH_TRY(find_days(terms, term.args.back(), found)) : std::nullopt;
  if (!of_first || !of_second) return std::nullopt;
  const TermId takes_first = term.op == Op::choose ? term.args[0] : TH_TRY(terms.negate(TH_TRY(terms.is_null(first))));
  const TermId days = TH_TRY(terms.choose(takes_first, *of_first, *of_second));
  return found[interval] = days;
}

}  // namespace

Result<TermId> as_interval_like(Terms& terms, TermId length_us, TermId like, bool is_multiple) {
  if (!terms.has_zone() || rule_of(terms, {like}).gives_no_days()) return marked(terms, length_us, kHasNoDays);
  const TermId interval = TH_TRY(marked(terms, length_us, is_multiple ? kHasOnlyDays : kHasWholeDays));
  const std::optional<Constant> constant = terms.constant_at(interval);
  return constant ? with_days(terms, interval, constant->value.value_or(0) / kDayUs) : interval;
}

Result<TermId> as_interval(Terms& terms, TermId length_us, std::optional<TermId> days) {
  if (!days) return marked(terms, length_us, kHasUnknownDays);
  if (terms.type(*days) != Type()) {
    const TermId exact = TH_TRY(terms.as_quotient_if_float(*days));
    days = TH_TRY(terms.to_exact(TH_TRY(call_function(terms, "trunc", {&exact, 1}, 0)), 0));
  }
  const std::optional<Constant> count = terms.constant_at(*days);
  if (count && count->value.value_or(0) == 0) return marked(terms, length_us, kHasNoDays);
  const TermId interval = TH_TRY(marked(terms, length_us, kDaysAreTerm + *days));
  return count && terms.constant_at(interval) ? with_days(terms, interval, count->value.value_or(0)) : interval;
}

Result<TermId> whole_days_of(Terms& terms, TermId interval) {
  return terms.call(Function::whole_quotient, {interval, TH_TRY(terms.integer(kDayUs))}, "+");
}

Result<std::optional<TermId>> days_of(Terms& terms, TermId interval) {
  if (!terms.has_zone()) return terms.integer(0);
  Found found;
  return find_days(terms, interval, found);
}

bool lengths_tell_days(const Terms& terms, std::vector<TermId> intervals) {
  return !terms.has_zone() || rule_of(terms, std::move(intervals)).holds();
}

bool has_unknown_days(const Term& term) {
  return term.op == Op::multiply && term.type == kInterval && term.high.low == kHasUnknownDays;
}

std::int64_t days_of_value(const Terms& terms, TermId interval, Int128 length_us) {
  const Rule rule = rule_of(terms, {interval});
  const auto found = rule.constants.find(length_us);
  return found != rule.constants.end() ? found->second : rule.usual_days(length_us);
}

bool has_days_and_hours(const Terms& terms, TermId interval) {
  const Rule rule = rule_of(terms, {interval});
  const auto is_mixed = [](const auto& each) { return each.first != Int128{each.second} * kDayUs; };
  return terms.has_zone() && !rule.gives_no_days() &&
         (!rule.is_known || rule.has_hours || rule.has_rests || std::ranges::any_of(rule.constants, is_mixed));
}

}  // namespace th::query
