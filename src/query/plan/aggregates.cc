#include "query/plan/aggregates.h"

#include "base/contains.h"
#include "query/plan/array_terms.h"
#include "query/plan/builtins.h"
#include "query/plan/functions.h"
#include "query/plan/interval_days.h"
#include "query/run/folds.h"
#include "query/run/fractions.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using Args = std::span<const TermId>;
using Names = std::initializer_list<std::string_view>;

constexpr std::array<std::string_view, 9> kPlain{"count",    "sum",   "avg",     "min",      "max",
                                                 "bool_and", "every", "bool_or", "any_value"};
constexpr std::array<std::string_view, 6> kSpreads{"variance", "var_samp",    "var_pop",
                                                   "stddev",   "stddev_samp", "stddev_pop"};
constexpr std::array<std::string_view, 7> kOfPairs{"regr_count", "regr_r2",    "corr",          "covar_pop",
                                                   "covar_samp", "regr_slope", "regr_intercept"};
constexpr std::array<std::string_view, 5> kPercentiles{"median", "percentile_cont", "quantile_cont", "percentile_disc",
                                                       "quantile_disc"};

// That of a percentile.
struct Share {
  TermId term = 0;
  std::int64_t over = 0;
  std::int64_t under = 1;
};

class AggregateBinder {
 public:
  AggregateBinder(Terms& terms, const Syntax& call, AggregatedRows& rows) : terms_(terms), call_(call), rows_(rows) {}

  Result<TermId> bind(Args args, OfNone sum_of_none) {
    const Args sorts = args.last(call_.sorts.size());
    args = args.first(args.size() - sorts.size());
    if (call_.filtered) filter_ = args.back();
    args = args.first(args.size() - (call_.filtered ? 1 : 0));
    if (is_list_aggregate(call_.name)) return list(args, sorts);
    if (contains(kOfPairs, call_.name))
      return args.size() == 2 && !call_.distinct ? of_pairs(args)
                                                 : bad_sql("{} takes two values, and no DISTINCT", call_.name);
    const std::size_t wanted = contains(kPercentiles, call_.name) && call_.name != "median" ? 2 : 1;
    if (args.size() != wanted && (!args.empty() || call_.name != "count"))
      return bad_sql("{} takes {}", call_.name, wanted == 1 ? "one argument" : "a value and a fraction");
    if (call_.distinct && !contains(kPlain, call_.name)) return unsupported("DISTINCT in " + call_.name);
    value_ = args.empty() ? TH_TRY(terms_.integer(1)) : TH_TRY(storable(terms_, args[0]));
    // The aggregate of exact dividends is exact, and cheaper than that of their quotients.
    const bool scales = is({"sum", "avg", "min", "max"}) || contains(kPercentiles, call_.name);
    if (!scales || rows_.have_key(value_) || !terms_.is_scaled_down(value_)) return of_value(args, sum_of_none);
    const TermId divisor = terms_[value_].args[1];
    value_ = terms_[value_].args[0];
    return terms_.arithmetic('/', TH_TRY(of_value(args, sum_of_none)), divisor);
  }

 private:
  Result<TermId> of_value(Args args, OfNone sum_of_none) {
    if (is({"count"})) return count();
    if (!is({"any_value"})) TH_TRY(check_order(terms_, value_));
    if (is({"mode"}) && !call_.descending) return aggregate({Fold::mode, TH_TRY(filtered(value_))});
    if (is({"mode"})) return unsupported("mode in descending order");
    if (is({"bool_and", "every", "bool_or"})) value_ = TH_TRY(terms_.condition(value_, call_.name));
    if (is({"min", "bool_and", "every", "any_value"})) return aggregate({Fold::min, TH_TRY(filtered(value_))});
    if (is({"max", "bool_or"})) return aggregate({Fold::max, TH_TRY(filtered(value_))});
    if (is({"percentile_disc", "quantile_disc"})) return discrete(args[1]);
    return of_numbers(args, sum_of_none);
  }

  bool is(Names names) const { return contains(names, call_.name); }

  Result<TermId> filtered(TermId id) { return filter_ ? terms_.choose(*filter_, id, TH_TRY(terms_.null())) : id; }

  Result<TermId> count() {
    TermId counted = call_.distinct || terms_[value_].nullable ? value_ : TH_TRY(terms_.integer(1));
    if (!call_.distinct && terms_.type(counted).is_float()) counted = TH_TRY(terms_.only_float(counted));
    return aggregate({Fold::count, TH_TRY(filtered(counted)), call_.distinct});
  }

  // The start of an item of Fold::list. Without ORDER BY, distinct values ascend.
  Result<std::vector<TermId>> sort_key(TermId value, Args sorts) {
    if (call_.distinct && std::ranges::any_of(sorts, [&](TermId id) { return id != value; }))
      return bad_sql("with DISTINCT, {} can only be ordered by its value", call_.name);
    const std::vector<SortClause> ways = call_.sorts.empty() ? std::vector<SortClause>(1) : call_.sorts;
    std::vector<TermId> parts;
    for (std::size_t at = 0; const TermId id : call_.distinct ? Args(&value, 1) : sorts) {
      const SortClause& way = ways[std::min(at++, ways.size() - 1)];
      TH_TRY(check_order(terms_, id));
      const TermId key = TH_TRY(
          terms_.call(Function::sort_key, {TH_TRY(terms_.packed(id))}, call_.name, {.high = {way.descending ? 1 : 0}}));
      parts.push_back(TH_TRY(terms_.coalesce(key, TH_TRY(text_constant(terms_, way.nulls_first ? "!" : "~")))));
    }
    parts.push_back(TH_TRY(text_constant(terms_, " ")));
    return parts;
  }

  // The aggregate `array` stands for ARRAY(SELECT ...).
  Result<TermId> list(Args args, Args sorts) {
    const bool is_string = is({"string_agg"});
    if (args.size() != (is_string ? 2 : 1))
      return bad_sql("{} takes {}", call_.name, is_string ? "a value and a separator" : "one argument");
    std::vector<TermId> parts = TH_TRY(sort_key(args[0], sorts));
    parts.push_back(TH_TRY(is_string ? to_text(terms_, args[0]) : element_term(terms_, args[0])));
    const Type type = is_string ? kText : array_of(terms_.type(args[0]));
    const Aggregate items{.fold = Fold::list,
                          .term = TH_TRY(filtered(TH_TRY(concatenated(terms_, parts)))),
                          .distinct = call_.distinct,
                          .separator = is_string ? TH_TRY(text_at(terms_, args[1], "a separator")) : ","};
    const TermId result = TH_TRY(rows_.add(items, {Op::aggregate, type, /*nullable=*/true}));
    return is({"array"}) ? terms_.coalesce(result, TH_TRY(text_constant(terms_, "{}"))) : result;
  }

  // Null in a group with fewer values.
  Result<TermId> if_counted(Int128 least, TermId result) {
    return terms_.choose(TH_TRY(terms_.within(TH_TRY(count()), least, kUnbounded)), result, TH_TRY(terms_.null()));
  }

  // Intervals count as their microseconds, and so do the times of a percentile.
  Result<TermId> of_numbers(Args args, OfNone sum_of_none) {
    const bool interpolates = contains(kPercentiles, call_.name);
    const Type type = terms_.type(value_);
    const bool is_time =
        !contains(kSpreads, call_.name) && (type.kind == Kind::interval || (interpolates && type.is_time()));
    const TermId given = value_;
    value_ = TH_TRY(is_time ? terms_.retype(value_, Type()) : terms_.number(value_, call_.name));
    const TermId result = TH_TRY(interpolates         ? continuous(args)
                                 : is({"sum", "avg"}) ? total(is_time ? OfNone::null : sum_of_none)
                                                      : spread());
    if (!is_time) return result;
    const TermId time_us = TH_TRY(terms_.to_exact(result, 0));
    if (type.kind == Kind::interval) return interval_of(time_us, given);
    return terms_.retype(time_us, type.kind == Kind::date ? kLocalTime : type);
  }

  // The days of a sum are the sum of the days, and its hours stay hours.
  Result<TermId> interval_of(TermId length_us, TermId given) {
    if (!has_days_and_hours(terms_, given)) return as_interval_like(terms_, length_us, given, is({"sum"}));
    const std::optional<TermId> days = TH_TRY(days_of(terms_, given));
    if (!days || call_.distinct || !is({"sum", "avg"})) return as_interval(terms_, length_us, std::nullopt);
    value_ = TH_TRY(terms_.choose(TH_TRY(terms_.is_null(given)), TH_TRY(terms_.null()), *days));
    return as_interval(terms_, length_us, TH_TRY(total(OfNone::null)));
  }

  Result<TermId> total(OfNone sum_of_none) {
    if (call_.distinct && terms_.type(value_).is_float()) return unsupported("a sum of distinct floats");
    const TermId term = TH_TRY(filtered(value_));
    const TermId sum = TH_TRY(sum_of(term, call_.distinct));
    const TermId value = is({"sum"}) ? sum : TH_TRY(terms_.unguarded_arithmetic('/', sum, TH_TRY(count())));
    return sum_of_none == OfNone::zero || !may_lack_values(term) ? value : if_counted(1, value);
  }

  // The variance is exact until it is rounded once, so a large mean costs it no digit.
  Result<TermId> spread() {
    const int lost = call_.name.ends_with("_pop") ? 0 : 1;
    const bool is_exact = terms_.type(value_).kind == Kind::exact;
    const TermId variance = TH_TRY(is_exact ? exact_variance(lost) : float_variance(lost));
    const bool takes_root = call_.name.starts_with("stddev");
    return if_counted(1 + lost, takes_root ? TH_TRY(terms_.call(Function::sqrt, {variance}, call_.name)) : variance);
  }

  Result<TermId> exact_variance(int lost) {
    const auto times = [this](TermId a, TermId b) -> Result<TermId> {
      return terms_.arithmetic('*', TH_TRY(terms_.convert(a, {Kind::quotient}, call_.name)), b);
    };
    const TermId term = TH_TRY(filtered(value_));
    const TermId units = TH_TRY(terms_.add({.op = Op::multiply, .args = {term, term}}));
    const TermId unit = TH_TRY(terms_.integer(power_of_ten(terms_.type(term).scale)));
    const TermId sum = TH_TRY(times(TH_TRY(aggregate({Fold::sum, term})), unit));
    const TermId values = TH_TRY(count());
    const TermId squares = TH_TRY(times(TH_TRY(aggregate({Fold::sum, units})), values));
    const TermId excess = TH_TRY(terms_.arithmetic('-', squares, TH_TRY(times(sum, sum))));
    const TermId pairs = TH_TRY(times(values, TH_TRY(terms_.arithmetic('-', values, TH_TRY(terms_.integer(lost))))));
    const TermId divisor = TH_TRY(times(TH_TRY(times(pairs, unit)), unit));
    return terms_.convert(TH_TRY(terms_.arithmetic('/', excess, divisor)), {Kind::real}, call_.name);
  }

  Result<TermId> float_variance(int lost) {
    const TermId term = TH_TRY(filtered(TH_TRY(terms_.only_float(value_))));
    return covariance(term, term, lost);
  }

  // Of floats that are null in the same rows.
  Result<TermId> covariance(TermId x, TermId y, int lost) {
    const auto sum = [this](TermId id) { return aggregate({Fold::unrounded_sum, id}); };
    const std::array products{TH_TRY(sum(TH_TRY(terms_.arithmetic('*', x, y)))),
                              TH_TRY(sum(TH_TRY(terms_.call(Function::product_rest, {x, y}, call_.name))))};
    const std::array sums{TH_TRY(sum(x)), TH_TRY(text_constant(terms_, std::string(kBetweenSums))), TH_TRY(sum(y))};
    return terms_.call(Function::covariance,
                       {TH_TRY(concatenated(terms_, sums)), TH_TRY(concatenated(terms_, products)), TH_TRY(count())},
                       call_.name, {.high = {lost}});
  }

  // Of the rows that have both values, as floats.
  Result<TermId> of_pairs(Args args) {
    for (const TermId arg : args) {
      const TermId is_there = TH_TRY(terms_.negate(TH_TRY(terms_.is_null(arg))));
      filter_ = filter_ ? TH_TRY(terms_.join(Op::all, *filter_, is_there)) : is_there;
    }
    value_ = TH_TRY(terms_.integer(1));
    if (is({"regr_count"})) return count();
    const TermId y = TH_TRY(filtered(TH_TRY(terms_.only_float(TH_TRY(terms_.number(args[0], call_.name))))));
    const TermId x = TH_TRY(filtered(TH_TRY(terms_.only_float(TH_TRY(terms_.number(args[1], call_.name))))));
    const int lost = is({"covar_samp"}) ? 1 : 0;
    TermId result = TH_TRY(covariance(x, y, lost));
    if (call_.name.starts_with("covar")) return if_counted(1 + lost, result);
    TermId divisor = TH_TRY(covariance(x, x, 0));
    if (is({"regr_r2"})) return if_counted(1, TH_TRY(determination(result, divisor, TH_TRY(covariance(y, y, 0)))));
    if (is({"corr"})) {
      divisor = TH_TRY(terms_.arithmetic('*', divisor, TH_TRY(covariance(y, y, 0))));
      divisor = TH_TRY(terms_.call(Function::sqrt, {divisor}, call_.name));
    }
    result = TH_TRY(terms_.arithmetic('/', result, divisor));
    if (is({"regr_intercept"})) {
      const TermId rise = TH_TRY(terms_.arithmetic('*', result, TH_TRY(aggregate({Fold::sum, x}))));
      result = TH_TRY(terms_.arithmetic('/', TH_TRY(terms_.arithmetic('-', TH_TRY(aggregate({Fold::sum, y})), rise)),
                                        TH_TRY(count())));
    }
    return if_counted(1, TH_TRY(terms_.choose(TH_TRY(terms_.within(divisor, 0, 0)), TH_TRY(terms_.null()), result)));
  }

  // Null if x has one value, and else 1 if y has.
  Result<TermId> determination(TermId of_both, TermId of_x, TermId of_y) {
    const TermId share = TH_TRY(terms_.arithmetic('/', TH_TRY(terms_.arithmetic('*', of_both, of_both)),
                                                  TH_TRY(terms_.arithmetic('*', of_x, of_y))));
    const TermId value = TH_TRY(terms_.choose(TH_TRY(terms_.within(of_y, 0, 0)), TH_TRY(terms_.integer(1)), share));
    return terms_.choose(TH_TRY(terms_.within(of_x, 0, 0)), TH_TRY(terms_.null()), value);
  }

  // A float stands for the simplest fraction that it is nearest to, so 2e0 / 3 for two thirds.
  Result<Share> fraction_at(TermId id) {
    id = TH_TRY(terms_.number(id, call_.name));
    const Type type = terms_.type(id);
    const Constant given = terms_.constant_at(TH_TRY(terms_.only_float(id))).value_or(Constant());
    const double number = given.value ? real_of(*given.value) : -1;
    const auto refuse = [this] {
      return bad_sql("the fraction of {} must be a constant from 0 to 1, with up to {} digits", call_.name,
                     Terms::kMostCellDigits);
    };
    if (!(number >= 0 && number <= 1) || type.scale > Terms::kMostCellDigits) return refuse();
    if (type.kind == Kind::exact) {
      const Int128 units = terms_[id].low.value();
      if (units > power_of_ten(type.scale)) return refuse();
      return Share{id, static_cast<std::int64_t>(units), static_cast<std::int64_t>(power_of_ten(type.scale))};
    }
    const auto ratio = simplest_ratio(number);
    if (!ratio) return refuse();
    const auto [over, under] = *ratio;
    const TermId exact = TH_TRY(terms_.arithmetic('/', TH_TRY(terms_.integer(over)), TH_TRY(terms_.integer(under))));
    if (terms_.constant_at(TH_TRY(terms_.compare("=", exact, id))).value_or(Constant()).value != 1) return refuse();
    constexpr int kDigits = 9;
    return Share{power_of_ten(kDigits) % under == 0 ? TH_TRY(terms_.to_exact(exact, kDigits)) : exact, over, under};
  }

  Result<TermId> picked(Pick::Rule rule, Share fraction) {
    const Type type = terms_.type(value_);
    const bool takes_float = type.is_float() && !terms_.is_packed(type);
    const TermId value = takes_float ? TH_TRY(terms_.only_float(value_)) : value_;
    return aggregate(
        {.fold = Fold::percentile, .term = TH_TRY(filtered(value)), .pick = {rule, fraction.over, fraction.under}});
  }

  Result<TermId> discrete(TermId fraction) {
    return picked(call_.descending ? Pick::Rule::reaching_from_the_top : Pick::Rule::reaching,
                  TH_TRY(fraction_at(fraction)));
  }

  Result<TermId> continuous(Args args) {
    const TermId one = TH_TRY(terms_.integer(1));
    Share fraction = TH_TRY(fraction_at(args.size() == 1 ? TH_TRY(terms_.constant({{Kind::exact, 1}, 5})) : args[1]));
    if (call_.descending)
      fraction = {TH_TRY(terms_.arithmetic('-', one, fraction.term)), fraction.under - fraction.over, fraction.under};
    const TermId below = TH_TRY(picked(Pick::Rule::below, fraction));
    const TermId gap = TH_TRY(terms_.arithmetic('-', TH_TRY(picked(Pick::Rule::above, fraction)), below));
    const TermId steps = TH_TRY(terms_.arithmetic('-', TH_TRY(count()), one));
    const TermId point = TH_TRY(terms_.arithmetic('*', fraction.term, steps));
    const TermId share = TH_TRY(terms_.arithmetic('%', point, one));
    const TermId between = TH_TRY(terms_.arithmetic('+', below, TH_TRY(terms_.arithmetic('*', gap, share))));
    return terms_.choose(TH_TRY(terms_.within(share, 0, 0)), below, between);
  }

  Result<TermId> sum_of(TermId term, bool distinct) {
    if (terms_.type(term).kind != Kind::quotient) return aggregate({Fold::sum, term, distinct});
    const int decimals = terms_.facts(term).decimals.value_or(INT_MAX);
    if (decimals <= Terms::kMostCellDigits) return sum_in_parts(term, decimals);
    if (!terms_.is_packed(terms_.type(term))) return aggregate({Fold::sum, TH_TRY(terms_.only_float(term))});
    const TermId sum = TH_TRY(rows_.add_floats() ? sum_of_floats(term) : aggregate({Fold::quotient_sum, term}));
    return terms_.coalesce(sum, TH_TRY(terms_.integer(0)));
  }

  Result<TermId> sum_of_floats(TermId term) {
    const TermId high = TH_TRY(terms_.only_float(term));
    const TermId rest = TH_TRY(terms_.call(Function::quotient_rest, {term}, call_.name));
    const TermId most = TH_TRY(aggregate({Fold::max, TH_TRY(call_function(terms_, "abs", {&high, 1}, 0))}));
    const TermId is_odd = TH_TRY(terms_.call(Function::quotient_rest, {term}, call_.name, {.high = {1}}));
    const TermId rows = TH_TRY(terms_.arithmetic('*', TH_TRY(aggregate({Fold::max, is_odd})), TH_TRY(count())));
    const std::vector parts{TH_TRY(aggregate({Fold::unrounded_sum, high})), TH_TRY(aggregate({Fold::sum, rest})),
                            TH_TRY(terms_.arithmetic('*', most, rows))};
    return terms_.unpacked(TH_TRY(terms_.call(Function::sum_of_floats, parts, call_.name)));
  }

  // The digits before the point and those after it each fit a row's cell.
  Result<TermId> sum_in_parts(TermId term, int decimals) {
    const TermId whole = TH_TRY(terms_.round(term, Rounding::down, 0));
    const TermId rest = TH_TRY(terms_.to_exact(TH_TRY(terms_.arithmetic('-', term, whole)), decimals));
    const TermId wholes = TH_TRY(aggregate({Fold::sum, whole}));
    return terms_.arithmetic('+', wholes, TH_TRY(aggregate({Fold::sum, rest})));
  }

  bool may_lack_values(TermId term) const { return terms_[term].nullable || rows_.may_be_none(); }

  Result<TermId> aggregate(Aggregate wanted) {
    return rows_.add(wanted, {.op = Op::aggregate,
                              .type = wanted.fold == Fold::count           ? Type()
                                      : wanted.fold == Fold::unrounded_sum ? Type{Kind::text}
                                                                           : terms_.type(wanted.term),
                              .nullable = wanted.fold > Fold::sum && may_lack_values(wanted.term),
                              .high = {wanted.fold == Fold::count && !may_lack_values(wanted.term) ? 1 : 0}});
  }

  Terms& terms_;
  const Syntax& call_;
  AggregatedRows& rows_;
  TermId value_ = 0;
  std::optional<TermId> filter_;
};

}  // namespace

bool is_list_aggregate(std::string_view function) {
  return contains(Names{"string_agg", "array_agg", "array"}, function);
}

bool is_aggregate(std::string_view function) {
  return is_list_aggregate(function) || function == "mode" || contains(kOfPairs, function) ||
         contains(kPlain, function) || contains(kSpreads, function) || contains(kPercentiles, function);
}

int bits_of(Fold fold, int of_term) {
  // No scan or join gets through more rows.
  constexpr int kBitsOfACount = 48;
  if (fold == Fold::count) return kBitsOfACount;
  return fold == Fold::sum ? of_term + kBitsOfACount : of_term;
}

Result<TermId> bind_aggregate(Terms& terms, const Syntax& call, std::span<const TermId> args, AggregatedRows& rows,
                              OfNone sum_of_none) {
  return AggregateBinder(terms, call, rows).bind(args, sum_of_none);
}

Result<TermId> of_no_rows(Terms& terms, const Aggregate& aggregate, TermId result) {
  return terms.constant({terms.type(result), aggregate.fold <= Fold::sum ? std::optional<Int128>(0) : std::nullopt});
}

Result<> check_order(const Terms& terms, TermId id) {
  if (is_array(terms.type(id))) return unsupported("the order of arrays");
  return {};
}

Result<TermId> storable(const Terms& terms, TermId id) {
  if (terms.constant_at(id).value_or(Constant()).months != 0) return months_only_as_constants();
  if (terms.is_infinite(id)) return infinity_only_as_a_bound();
  return id;
}

}  // namespace th::query
