#pragma once

#include <map>
#include <set>

#include "base/level.h"
#include "query/plan/facts.h"
#include "query/plan/placeholders.h"
#include "query/run/arrays.h"
#include "query/run/calls.h"
#include "query/run/constant.h"

namespace th::query {

std::unexpected<Error> mismatch(std::string_view what, Type a, Type b);
std::unexpected<Error> months_only_as_constants();
std::unexpected<Error> infinity_only_as_a_bound();
// Of an Op::within that has only one end: the range of all other values.
std::optional<Term> complement_of(const Term& test);

// The terms of one query, made by SQL's rules for types. Equal terms have one id, which is how an expression is found
// in GROUP BY. Those of constants are computed at once, but for quotients and those that fail. A comparison with a
// constant becomes a range of the other side's own integers, so `price > 1.005` is `price` from 101 up, and a scan can
// apply it. No term is made of the parts of its arguments, as one may be the key of a group, which has no parts. One
// thread.
class Terms {
 public:
  // Of a list, those that do not have its subject's type. Each is looked up among all terms.
  static constexpr std::size_t kMostOddItems = 100;

  // Any number of so many digits fits a row's cell.
  static constexpr int kMostCellDigits = 18;

  // What a quoted constant is read as where any number may stand.
  static constexpr Type kAnyNumber{Kind::exact, 3};

  // `zone` is the session's.
  Terms(Level level, absl::TimeZone zone, std::int64_t now_us, Type type_for_dates);

  // Until the next is made.
  const Term& operator[](TermId id) const { return terms_[id]; }
  Type type(TermId id) const { return terms_[id].type; }
  const Facts& facts(TermId id) const { return facts_[id]; }
  std::span<const Term> all() const { return terms_; }
  std::optional<Constant> constant_at(TermId id) const;
  // See Constant.
  bool is_unknown(TermId id) const { return terms_[id].op == Op::constant && !terms_[id].list.empty(); }
  bool is_infinite(TermId id) const;
  // Those that were made after so many. Nothing may name them any more.
  void forget_after(std::size_t count);

  // An input or an aggregate that is an interval has values of these terms. See interval_days.h.
  void note_origin(const Term& input, TermId origin);
  std::span<const TermId> origins_of(const Term& input) const;
  // Of groups, above which it has no parts.
  void note_key(TermId id) { keys_.insert(id); }
  bool is_key(TermId id) const { return keys_.contains(id); }

  Result<TermId> add(Term term);
  Result<TermId> constant(Constant constant);
  Result<TermId> integer(Int128 value) { return constant({Type(), value}); }
  Result<TermId> null() { return constant({}); }

  Level level() const { return level_; }
  // Converts the arguments to the function's types. `rest` has its parameters, and its type where that varies.
  Result<TermId> call(Function function, std::vector<TermId> args, std::string_view what, Term rest = {});
  // The same cells, which are neither floats nor texts, as another such type.
  Result<TermId> retype(TermId id, Type type);
  // These two give any other term than a float as it is. The first tells both zeros apart where it is a key.
  Result<TermId> cell_if_float(TermId id);
  Result<TermId> with_one_zero(TermId id);
  // As a quotient, a float can become exact: by the digits that it prints.
  Result<TermId> as_quotient_if_float(TermId id);
  // Whether values of the type leave their expression as texts, which keep their exact value. See packing_step.h.
  bool is_packed(Type type) const { return type.kind == Kind::quotient && level_ >= kPinningLevel; }
  // That text. Any other value stays as it is.
  Result<TermId> packed(TermId id);
  Result<TermId> unpacked(TermId id);
  // The same value. If it is a quotient, it leaves its hosts as that text, and not as what it is made of.
  Result<TermId> whole(TermId id) { return is_packed(type(id)) ? unpacked(TH_TRY(packed(id))) : id; }

  // Instants and local times are two types, which the session's zone converts. In UTC they have equal cells.
  bool has_zone() const { return !transitions_.empty(); }
  const Transitions& transitions() const { return transitions_; }
  // What a function that takes either makes of a date: an instant for PostgreSQL's clients, and else a local time.
  Type type_for_dates() const { return type_for_dates_; }
  // A time or a date with the cell that the session's clock shows. In UTC it keeps its type.
  Result<TermId> local(TermId id, std::string_view what);
  // Outside UTC, an error while hosts of the release before may have to read a time or an interval from this text.
  Result<> check_hosts_know_zones(TermId id, std::string_view what) const;

  // See read_as(). A placeholder becomes some value of the type, which is noted as its parameter's.
  Result<Constant> read(Constant constant, Type type) const;
  Result<TermId> reread(TermId id, Type type);
  Placeholders& placeholders() const { return placeholders_; }
  // Of values that need one type, as the arguments of `least` do: the quoted ones get it before any two meet.
  Result<std::vector<TermId>> reread_together(std::span<const TermId> ids);
  // To a type that holds every value. `what` is for the error.
  Result<TermId> convert(TermId id, Type type, std::string_view what);
  // Of an array, or of a text that spells one.
  Result<TermId> convert_elements(TermId id, Type type, std::string_view what);
  // Both, in the one type that holds them.
  Result<std::pair<TermId, TermId>> unify(TermId a, TermId b, std::string_view what);
  Result<TermId> condition(TermId id, std::string_view what) { return convert(id, {Kind::boolean}, what); }
  // A text becomes a number or a time, and NULL an integer or a time.
  Result<TermId> number(TermId id, std::string_view what);
  Result<TermId> time(TermId id, std::string_view what);

  // A division by zero is an overflow.
  Result<TermId> arithmetic(char sign, TermId a, TermId b);
  // Those that may be zero, in the order in which they were met.
  const std::vector<TermId>& divisors() const { return divisors_; }
  // Of two numbers, where the caller passes over a division by zero.
  Result<TermId> unguarded_arithmetic(char sign, TermId a, TermId b);
  // Whether it is an exact number that is divided by a positive constant.
  bool is_scaled_down(TermId id) const;
  // What ends the call where its value is used.
  Result<TermId> failure(Type type);
  // Whether it is what that rests on.
  bool is_failure(TermId id) const { return is_call(terms_[id], Function::whole_quotient) && facts_[id].is_fixed; }
  Result<TermId> opposite(TermId id);
  // A quotient becomes exact.
  Result<TermId> round(TermId id, Rounding rounding, int digits);
  Result<TermId> only_float(TermId id) { return convert(id, {Kind::real}, "an aggregate"); }
  // Of an exact number or a quotient, to the nearest.
  Result<TermId> to_exact(TermId id, int scale);
  Result<TermId> compare(std::string_view sign, TermId a, TermId b);
  // Of its cells, with both ends.
  Result<TermId> within(TermId id, Int128 low, Int128 high);
  Result<TermId> listed(TermId id, std::vector<Constant> items);
  Result<TermId> is_null(TermId id);
  Result<TermId> negate(TermId id);
  Result<TermId> join(Op op, TermId a, TermId b);
  Result<TermId> choose(TermId condition, TermId then, TermId otherwise);
  Result<TermId> coalesce(TermId first, TermId otherwise);

  // Copies a term with all that it needs to the end of `list`, and gives its place there. `copied` has the places of
  // those that are there already.
  TermId copy(TermId id, std::vector<Term>& list, std::map<TermId, TermId>& copied) const;

 private:
  Result<Term> fold(Term term) const;
  void note_neighbours(std::span<const TermId> ids) const;
  Result<TermId> unless_zero(TermId divisor, TermId dividend);
  Result<TermId> long_constant(Int128 units, Type type);
  Result<TermId> listed_quotient(TermId id, std::vector<Constant> items);
  Result<TermId> or_one_of(TermId test, TermId id, std::vector<Constant> items);
  Result<TermId> round_to(Type type, TermId id, Rounding rounding, int digits);

  Level level_;
  absl::TimeZone zone_;
  absl::Time now_;
  Transitions transitions_;
  Type type_for_dates_;
  std::vector<Term> terms_;
  std::vector<Facts> facts_;
  std::map<std::int64_t, std::vector<TermId>> origins_;  // By the number of the input.
  std::set<TermId> keys_;
  mutable Placeholders placeholders_;
  std::vector<TermId> divisors_;
};

}  // namespace th::query
