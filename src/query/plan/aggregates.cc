#include "query/plan/aggregates.h"

#include "base/contains.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

class AggregateBinder {
 public:
  AggregateBinder(Terms& terms, AggregatedRows& rows) : terms_(terms), rows_(rows) {}

  Result<TermId> bind(const Syntax& call, std::span<const TermId> args, OfNone sum_of_none) {
    const std::size_t given = args.size() - (call.filtered ? 1 : 0);
    if (given != 1 && (given != 0 || call.name != "count")) return bad_sql("{} takes one argument", call.name);
    const TermId one = TH_TRY(terms_.integer(1));
    TermId term = given == 0 ? one : TH_TRY(storable(terms_, args[0]));
    const bool adds = call.name == "sum" || call.name == "avg";
    if (adds) term = TH_TRY(terms_.number(term, call.name));
    if (adds && call.distinct && terms_.type(term).is_float()) return unsupported("a sum of distinct floats");
    TermId counted = call.distinct || terms_[term].nullable ? term : one;
    if (call.filtered) {
      const TermId null = TH_TRY(terms_.null());
      if (call.name != "count") term = TH_TRY(terms_.choose(args.back(), term, null));
      counted = TH_TRY(terms_.choose(args.back(), counted, null));
    }
    const auto count = [&] { return aggregate({Fold::count, counted, call.distinct}); };
    if (call.name == "count") return count();
    if (!adds) return aggregate({call.name == "min" ? Fold::min : Fold::max, term});
    const TermId sum = TH_TRY(sum_of(term, call.distinct));
    const TermId value = call.name == "sum" ? sum : TH_TRY(terms_.arithmetic('/', sum, TH_TRY(count())));
    if (sum_of_none == OfNone::zero || !may_lack_values(term)) return value;
    const TermId has_values = TH_TRY(terms_.compare(">=", TH_TRY(count()), one));
    return terms_.choose(has_values, value, TH_TRY(terms_.null()));
  }

 private:
  // Quotients add up as floats, unless they are rounded. Then their units do, which floats hold exactly, and a division
  // by zero still shows in the sum.
  Result<TermId> sum_of(TermId term, bool distinct) {
    if (terms_.type(term).kind != Kind::quotient) return aggregate({Fold::sum, term, distinct});
    const std::optional<int> decimals = terms_.facts(term).decimals;
    if (!decimals) return aggregate({Fold::sum, TH_TRY(terms_.only_float(term))});
    if (terms_.facts(term).is_finite && *decimals <= Terms::kMostCellDigits) return sum_in_parts(term, *decimals);
    const TermId unit = TH_TRY(terms_.integer(power_of_ten(*decimals)));
    const TermId units = TH_TRY(aggregate({Fold::sum, TH_TRY(terms_.arithmetic('*', term, unit))}));
    const TermId is_whole = TH_TRY(terms_.within(units, ordered(-0x1p53), ordered(0x1p53)));
    const TermId exact = TH_TRY(terms_.choose(is_whole, TH_TRY(terms_.to_exact(units, 0)), units));
    return terms_.arithmetic('/', exact, unit);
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
                              .type = wanted.fold == Fold::count ? Type() : terms_.type(wanted.term),
                              .nullable = wanted.fold > Fold::sum && may_lack_values(wanted.term),
                              .high = {wanted.fold == Fold::count && !may_lack_values(wanted.term) ? 1 : 0}});
  }

  Terms& terms_;
  AggregatedRows& rows_;
};

}  // namespace

bool is_aggregate(std::string_view function) {
  return contains(std::initializer_list<std::string_view>{"count", "sum", "avg", "min", "max"}, function);
}

int bits_of(Fold fold, int of_term) {
  // No scan or join gets through more rows.
  constexpr int kBitsOfACount = 48;
  if (fold == Fold::count) return kBitsOfACount;
  return fold == Fold::sum ? of_term + kBitsOfACount : of_term;
}

Result<TermId> bind_aggregate(Terms& terms, const Syntax& call, std::span<const TermId> args, AggregatedRows& rows,
                              OfNone sum_of_none) {
  return AggregateBinder(terms, rows).bind(call, args, sum_of_none);
}

Result<TermId> storable(const Terms& terms, TermId id) {
  if (terms.type(id).kind == Kind::interval) return unsupported("an interval that is not added to a time");
  return id;
}

}  // namespace th::query
