#include "query/plan/binder.h"

#include <absl/strings/match.h>

#include <set>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "ingest/formats/column_names.h"
#include "query/plan/functions.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using Form = Syntax::Kind;
using Names = std::initializer_list<std::string_view>;

constexpr std::size_t kMostItems = 256;  // Of each list of a statement.
constexpr std::size_t kMostDistinct = 16;
// Each use of an alias reads its expression again, with its lists. This many nodes and literals take about 20 ms.
constexpr std::size_t kMostVisits = 400'000;
constexpr std::size_t kVisitsOfANode = 50;

class Binder {
 public:
  Binder(const Statement& statement, const Schema& schema, std::int64_t now_us, Level level)
      : text_(statement.text),
        select_(*statement.select),
        schema_(schema),
        names_(schema),
        now_us_(now_us),
        bound_{Terms(level)} {}

  Result<Bound> run() && {
    if (select_.items.empty() ||
        std::max({select_.items.size(), select_.groups.size(), select_.sorts.size()}) > kMostItems)
      return bad_sql("SELECT takes 1 to {0} expressions, and GROUP BY and ORDER BY up to {0}", kMostItems);
    if (select_.where) bound_.where = TH_TRY(terms_.condition(TH_TRY(bind(*select_.where, of_rows("WHERE"))), "WHERE"));
    TH_TRY(bind_keys());
    TH_TRY(bind_outputs());
    GroupPlan& groups = bound_.groups;
    const Place after = of_groups(ColumnWins::if_key);
    if (select_.having)
      groups.having = TH_TRY(grouped(TH_TRY(terms_.condition(TH_TRY(bind(*select_.having, after)), "HAVING"))));
    for (const auto& [value, descending, nulls_first] : select_.sorts) {
      std::optional<std::size_t> item = TH_TRY(ordinal(value, "ORDER BY"));
      if (!item && value.kind == Form::column) item = TH_TRY(find_alias(value, select_.items.size()));
      const TermId term = item ? groups.outputs[*item].term : TH_TRY(bind_sort(value));
      groups.sorts.push_back({term, descending, nulls_first});
    }
    groups.limit = TH_TRY(count_at(select_.limit, "LIMIT")).value_or(UINT64_MAX);
    groups.offset = TH_TRY(count_at(select_.offset, "OFFSET")).value_or(0);
    if (bound_.keys.empty() && bound_.aggregates.empty()) return lists_rows();
    return std::move(bound_);
  }

 private:
  // When a name that both a column and an alias have means the column.
  enum class ColumnWins : std::uint8_t { always, if_read_by_a_key, if_key };

  // Where an expression stands.
  struct Place {
    std::string_view clause;  // Set where no aggregate may stand.
    std::size_t aliases = 0;  // How many items it may name.
    ColumnWins column_wins = ColumnWins::always;
  };

  Place of_rows(std::string_view clause) const { return {clause, select_.items.size()}; }
  Place of_groups(ColumnWins wins) const { return {.aliases = select_.items.size(), .column_wins = wins}; }

  static std::unexpected<Error> lists_rows() {
    return unsupported("a SELECT of rows, without an aggregate or GROUP BY (export gives rows),");
  }

  Result<> bind_keys() {
    if (select_.distinct && !select_.groups.empty()) return unsupported("DISTINCT together with GROUP BY");
    const std::size_t count = select_.distinct ? select_.items.size() : select_.groups.size();
    for (std::size_t at = 0; at < count; ++at) {
      const std::string_view clause = select_.distinct ? "SELECT DISTINCT" : "GROUP BY";
      const std::optional<std::size_t> item = select_.distinct ? at : TH_TRY(ordinal(select_.groups[at], clause));
      const TermId key =
          TH_TRY(item ? bind(select_.items[*item].value, {clause, *item}) : bind(select_.groups[at], of_rows(clause)));
      if (!contains(bound_.keys, key)) bound_.keys.push_back(TH_TRY(storable(key)));
      note_part_of_key(key);
    }
    return {};
  }

  Result<> bind_outputs() {
    std::set<std::string> names;
    for (std::size_t at = 0; const auto& [value, alias] : select_.items) {
      const TermId term = TH_TRY(grouped(TH_TRY(bind(value, {.aliases = at++}))));
      std::string name = alias.empty() ? name_for(value).value_or(fmt::format("column{}", at)) : alias;
      if (!names.insert(name).second) return bad_sql("two columns are named {}; name one with AS", quoted_text(name));
      bound_.groups.outputs.push_back({std::move(name), term});
    }
    return {};
  }

  // An expression that repeats a key means that key, even if the key's alias hides its column. The aliases are tried
  // only if the groups have no value for the columns.
  Result<TermId> bind_sort(const Syntax& value) {
    const auto bind_at = [&](Place place) -> Result<TermId> { return grouped(TH_TRY(bind(value, place))); };
    if (select_.distinct) return bind_at(of_groups(ColumnWins::always));
    const Result<TermId> of_columns = bind_at(of_groups(ColumnWins::if_read_by_a_key));
    return of_columns ? of_columns : bind_at(of_groups(ColumnWins::if_key));
  }

  // Such as amount, sum(amount) and count(*).
  std::optional<std::string> name_for(const Syntax& value) const {
    if (value.kind == Form::column) {
      const std::optional<std::size_t> position = names_.find(value.name);
      return position ? schema_.columns[*position].name : value.name;
    }
    if (value.kind != Form::function || value.filtered || value.args.size() > 1) return std::nullopt;
    const std::optional<std::string> inner =
        value.args.empty() ? value.name == "count" ? "*" : "" : name_for(value.args[0]);
    if (!inner) return std::nullopt;
    return fmt::format("{}({}{})", value.name, value.distinct ? "DISTINCT " : "", *inner);
  }

  Result<std::optional<std::size_t>> ordinal(const Syntax& value, std::string_view clause) {
    const Syntax* bare = &value;
    while (bare->kind == Form::sign && bare->args.size() == 1) bare = bare->args.data();
    if (bare->kind != Form::literal) return std::nullopt;
    const Result<std::int64_t> number =
        whole_number(terms_, TH_TRY(bind(value, {})), std::ssize(select_.items), clause);
    if (bare == &value && number.value_or(0) > 0) return *number - 1;
    return bad_sql("a constant in {} must be the number of a column, from 1 to {}, without a sign", clause,
                   select_.items.size());
  }

  Result<std::optional<std::uint64_t>> count_at(const std::optional<Syntax>& value, std::string_view clause) {
    if (!value) return std::nullopt;
    const TermId count = TH_TRY(bind(*value, {clause}));
    if (terms_[count].op == Op::null) return std::nullopt;
    return TH_TRY(whole_number(terms_, count, INT64_MAX, clause));
  }

  Result<TermId> storable(TermId id) const {
    if (terms_.type(id).kind == Kind::interval) return unsupported("an interval that is not added to a time");
    return id;
  }

  Result<TermId> grouped(TermId id) {
    if (contains(bound_.keys, id) || grouped_.contains(id)) return id;
    const Term& term = terms_[id];
    if (term.op == Op::input && bound_.keys.empty() && bound_.aggregates.empty() && select_.items.size() == 1)
      return lists_rows();
    if (term.op == Op::input) {
      return bad_sql("the column {} must be in GROUP BY or in an aggregate, since a query lists no rows",
                     schema_.columns[term.low.low].name);
    }
    for (const TermId arg : term.args) std::ignore = TH_TRY(grouped(arg));
    grouped_.insert(id);
    return storable(id);
  }

  Result<> visit(std::size_t cost) {
    return (visits_ += cost) <= kMostVisits ? Result<>()
                                            : bad_sql("it is too long, with its lists and aliases written out");
  }

  Result<TermId> bind(const Syntax& value, Place place) {
    constexpr int kMostDepth = 200;
    TH_TRY(visit(kVisitsOfANode));
    if (depth_ == kMostDepth) return bad_sql("with its aliases written out, an expression may be {} deep", kMostDepth);
    ++depth_;
    Result<TermId> term = value.kind == Form::column     ? bind_name(value, place)
                          : value.kind == Form::in       ? bind_in(value, place)
                          : value.kind == Form::function ? bind_function(value, place)
                                                         : bind_other(value, place);
    --depth_;
    return term;
  }

  Result<std::vector<TermId>> bind_all(std::span<const Syntax> values, Place place) {
    std::vector<TermId> terms;
    for (const Syntax& value : values) terms.push_back(TH_TRY(bind(value, place)));
    return terms;
  }

  Result<std::optional<std::size_t>> find_alias(const Syntax& name, std::size_t among) const {
    std::optional<std::size_t> found;
    for (std::size_t at = 0; at < among && name.owner.empty(); ++at) {
      if (!absl::EqualsIgnoreCase(select_.items[at].alias, name.name)) continue;
      if (found) return bad_sql("{} fits two aliases, as the case of a name does not count", quoted_text(name.name));
      found = at;
    }
    return found;
  }

  bool means_column(TermId input, ColumnWins wins) const {
    if (wins != ColumnWins::if_read_by_a_key) return wins == ColumnWins::always || contains(bound_.keys, input);
    return parts_of_keys_.contains(input);
  }

  void note_part_of_key(TermId id) {
    if (!parts_of_keys_.insert(id).second) return;
    for (const TermId arg : terms_[id].args) note_part_of_key(arg);
  }

  Result<TermId> bind_name(const Syntax& name, Place place) {
    const std::string& table = select_.table_alias.empty() ? select_.table : select_.table_alias;
    if (!name.owner.empty() && !absl::EqualsIgnoreCase(name.owner, table))
      return bad_sql("the table in FROM is not called {}", quoted_text(name.owner));
    const std::optional<std::size_t> alias = TH_TRY(find_alias(name, place.aliases));
    std::optional<std::size_t> position = names_.find(name.name);
    // The names of files may differ in their underscores too, but here that is no reason to hide an alias.
    if (position && alias && !absl::EqualsIgnoreCase(schema_.columns[*position].name, name.name)) position.reset();
    if (position) {
      const Column& column = schema_.columns[*position];
      const TermId input = TH_TRY(terms_.add({.op = Op::input,
                                              .type = type_of(column.type, column.scale),
                                              .nullable = column.nullable,
                                              .low = {static_cast<std::int64_t>(*position)}}));
      if (!alias || means_column(input, place.column_wins)) return input;
    }
    if (alias) return bind(select_.items[*alias].value, {place.clause, *alias});
    return bad_sql("the table has no column {}; text goes in single quotes", quoted_text(name.name));
  }

  Result<TermId> bind_in(const Syntax& value, Place place) {
    TermId subject = TH_TRY(bind(value.args[0], place));
    std::vector<Constant> items;
    std::vector<TermId> others;
    for (const Syntax& item : std::span(value.args).subspan(1)) {
      for (const Literal& literal : text_.literals_of(item.kind == Form::literal ? item.number : 0)) {
        TH_TRY(visit(1 + literal.text.size() / 64));
        items.push_back(TH_TRY(constant_of(literal)));
      }
      if (item.kind == Form::literal) continue;
      const TermId term = TH_TRY(bind(item, place));
      std::optional<Constant> constant = terms_.constant_at(term);
      constant ? items.push_back(*std::move(constant)) : others.push_back(term);
    }
    Kind kind = terms_.type(subject).kind;
    for (const TermId other : others) kind = kind_for_quoted(kind, terms_.type(other).kind);
    for (const Constant& item : items) kind = kind_for_quoted(kind, item.type.kind);
    for (Constant& item : items) item = TH_TRY(read_as(std::move(item), kind));
    subject = TH_TRY(terms_.reread(subject, kind));
    TermId any = TH_TRY(terms_.listed(subject, std::move(items)));
    for (const TermId other : others)
      any = TH_TRY(terms_.join(Op::any, any, TH_TRY(terms_.compare("=", subject, other))));
    return any;
  }

  // That of a literal, or of an exact number after a minus. It takes no term.
  std::optional<Constant> spelled_constant(const Syntax& value) {
    const bool negated = value.kind == Form::sign && value.name == "-" && value.args.size() == 1;
    const Syntax& literal = negated ? value.args[0] : value;
    if (literal.kind != Form::literal) return std::nullopt;
    Result<Constant> constant = literal_at(literal);
    if (!constant || (negated && constant->type.kind != Kind::exact)) return std::nullopt;
    if (negated) constant->value = constant->value.transform(std::negate());
    return *std::move(constant);
  }

  // In a long chain, `x = 1 or x = 2` becomes a list, and so does `x <> 1 and x <> 2`. Each comparison would take three
  // terms or four.
  Result<TermId> bind_links(Op op, std::span<const Syntax> chain, Place place) {
    if (chain.size() > Terms::kMostOddItems) return bind_as_lists(op, chain, place, Subjects::any);
    return join(op, TH_TRY(bind_all(chain, place)));
  }

  Result<TermId> bind_chain(Op op, std::span<const Syntax> chain, Place place) {
    const TermId term = TH_TRY(bind_links(op, chain, place));
    chain_lengths_.try_emplace(term, chain.size());
    if (chain.size() <= Terms::kMostOddItems || !place.clause.empty() || parts_of_keys_.contains(term) || grouped(term))
      return term;
    // The parser drops the brackets of `(a or b) or c`, so the first links together may be a key.
    std::size_t in_key = 0;
    std::vector<TermId> links;
    for (const TermId key : bound_.keys) {
      const auto length = chain_lengths_.find(key);
      if (length == chain_lengths_.end() || length->second <= in_key || length->second >= chain.size()) continue;
      if (bind_links(op, chain.first(length->second), place) != key) continue;
      in_key = length->second;
      links = {key};
    }
    // After GROUP BY x = 1, a group has a value for that comparison, but none for x.
    return bind_as_lists(op, chain.subspan(in_key), place, Subjects::of_groups, std::move(links));
  }

  enum class Subjects : std::uint8_t { any, of_groups };

  Result<TermId> bind_as_lists(Op op, std::span<const Syntax> chain, Place place, Subjects subjects,
                               std::vector<TermId> links = {}) {
    const bool any = op == Op::any;
    std::map<TermId, std::vector<std::vector<Constant>>> lists;  // By subject.
    for (const Syntax& link : chain) {
      const bool compares = link.kind == Form::sign && link.name == (any ? "=" : "<>") && link.args.size() == 2;
      const std::size_t side = compares && spelled_constant(link.args[0]) ? 0 : 1;
      std::optional<Constant> item = compares ? spelled_constant(link.args[side]) : std::nullopt;
      const TermId subject = item ? TH_TRY(bind(link.args[1 - side], place)) : 0;
      if (!item || terms_.constant_at(subject)) {
        links.push_back(TH_TRY(bind(link, place)));
        continue;
      }
      if (subjects == Subjects::of_groups && !grouped(subject)) {
        links.push_back(TH_TRY(grouped(TH_TRY(bind(link, place)))));
        continue;
      }
      auto& own = lists[subject];
      if (own.empty() || own.back().size() == Terms::kMostOddItems) own.emplace_back();
      own.back().push_back(*std::move(item));
    }
    for (auto& [subject, own] : lists) {
      for (std::vector<Constant>& items : own) {
        const TermId list = TH_TRY(terms_.listed(subject, std::move(items)));
        links.push_back(any ? list : TH_TRY(terms_.negate(list)));
      }
    }
    return join(op, links);
  }

  Result<TermId> bind_function(const Syntax& call, Place place) {
    if (contains(Names{"count", "sum", "avg", "min", "max"}, call.name)) return bind_aggregate(call, place);
    if (call.name == "coalesce" && call.args.size() == 2 && call.args[0].kind == Form::function &&
        call.args[0].name == "sum" && call.args[1].kind == Form::literal) {
      // Hosts can rank by a sum that is never null.
      const Constant otherwise = TH_TRY(literal_at(call.args[1]));
      if (otherwise.type == Type() && otherwise.value == 0) return bind_aggregate(call.args[0], place, OfNone::zero);
    }
    if (call.distinct || call.filtered) return unsupported("the aggregate " + call.name);
    return call_function(terms_, call.name, TH_TRY(bind_all(call.args, place)), now_us_);
  }

  enum class OfNone : std::uint8_t { null, zero };

  Result<TermId> bind_aggregate(const Syntax& call, Place place, OfNone sum_of_none = OfNone::null) {
    if (!place.clause.empty()) return bad_sql("the aggregate {} cannot stand in {}", call.name, place.clause);
    const std::vector<TermId> args = TH_TRY(bind_all(call.args, {"another aggregate", place.aliases}));
    const std::size_t given = args.size() - (call.filtered ? 1 : 0);
    if (given != 1 && (given != 0 || call.name != "count")) return bad_sql("{} takes one argument", call.name);
    const TermId one = TH_TRY(terms_.integer(1));
    TermId term = given == 0 ? one : TH_TRY(storable(args[0]));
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
    // Hosts have minimums and maximums only of integers.
    if (!adds)
      return aggregate({call.name == "min" ? Fold::min : Fold::max, term, terms_.type(term).kind == Kind::text});
    const TermId sum = TH_TRY(sum_of(term, call.distinct));
    const TermId value = call.name == "sum" ? sum : TH_TRY(terms_.arithmetic('/', sum, TH_TRY(count())));
    if (sum_of_none == OfNone::zero || !may_lack_values(term)) return value;
    const TermId has_values = TH_TRY(terms_.compare(">=", TH_TRY(count()), one));
    return terms_.choose(has_values, value, TH_TRY(terms_.null()));
  }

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

  bool may_lack_values(TermId term) const { return terms_[term].nullable || bound_.keys.empty(); }

  Result<TermId> aggregate(Bound::Aggregate wanted) {
    std::vector<Bound::Aggregate>& all = bound_.aggregates;
    if (!contains(all, wanted)) all.push_back(wanted);
    if (std::cmp_greater(std::ranges::count(all, true, &Bound::Aggregate::distinct), kMostDistinct))
      return bad_sql("it may have {} aggregates with DISTINCT, or of strings", kMostDistinct);
    return terms_.add({.op = Op::aggregate,
                       .type = wanted.fold == Fold::count ? Type() : terms_.type(wanted.term),
                       .nullable = wanted.fold > Fold::sum && may_lack_values(wanted.term),
                       .low = {std::ranges::find(all, wanted) - all.begin()},
                       .high = {wanted.fold == Fold::count && !may_lack_values(wanted.term) ? 1 : 0}});
  }

  Result<Constant> literal_at(const Syntax& value) {
    const std::span<const Literal> literals = text_.literals_of(value.number);
    if (literals.size() != 1) return bad_sql("a list can only follow a value and IN");
    TH_TRY(visit(literals[0].text.size() / 64));
    return constant_of(literals[0]);
  }

  Result<TermId> bind_other(const Syntax& value, Place place) {
    if (value.kind == Form::literal) return terms_.constant(TH_TRY(literal_at(value)));
    if (value.kind == Form::word) return bind_word(value.name);
    if (value.kind == Form::all || value.kind == Form::any)
      return bind_chain(value.kind == Form::all ? Op::all : Op::any, value.args, place);
    const std::vector<TermId> args = TH_TRY(bind_all(value.args, place));
    switch (value.kind) {
      case Form::cast:
        return value.owner.empty() ? cast(terms_, value.name, args) : interval_of(args[0], value.owner);
      case Form::sign:
        return bind_sign(value.name, args);
      case Form::negation:
        return terms_.negate(args[0]);
      case Form::between: {
        const std::vector<TermId> read = TH_TRY(terms_.reread_together(args));
        const TermId from = TH_TRY(terms_.compare(">=", read[0], read[1]));
        return terms_.join(Op::all, from, TH_TRY(terms_.compare("<=", read[0], read[2])));
      }
      case Form::like:
        return like(terms_, args[0], args[1]);
      case Form::is_null:
        return terms_.is_null(args[0]);
      case Form::is_true:
        return is_true(TH_TRY(terms_.condition(args[0], "IS TRUE")));
      case Form::is_distinct:
        return is_distinct(args[0], args[1]);
      case Form::choice:
        return choose(std::nullopt, args);
      default:
        return choose(args[0], std::span(args).subspan(1));
    }
  }

  Result<TermId> bind_word(const std::string& word) {
    if (word == "null") return terms_.null();
    if (word == "true" || word == "false") return terms_.constant({{Kind::boolean}, word == "true" ? 1 : 0});
    return terms_.constant({{Kind::text}, 0, word});
  }

  Result<TermId> bind_sign(const std::string& sign, std::span<const TermId> args) {
    if (args.size() == 1 && sign == "+") return terms_.number(args[0], sign);
    if (args.size() == 1 && sign == "-") return terms_.opposite(args[0]);
    if (args.size() == 2 && contains(Names{"+", "-", "*", "/", "%"}, sign))
      return terms_.arithmetic(sign[0], args[0], args[1]);
    if (args.size() == 2 && contains(Names{"=", "<>", "<", "<=", ">", ">="}, sign))
      return terms_.compare(sign, args[0], args[1]);
    return unsupported("the operator " + sign);
  }

  // As in INTERVAL '7' DAY.
  Result<TermId> interval_of(TermId count, const std::string& unit) {
    const std::int64_t number =
        TH_TRY(whole_number(terms_, TH_TRY(terms_.number(count, "INTERVAL")), INT32_MAX, "an interval"));
    return terms_.constant(TH_TRY(read_as({{Kind::text}, 0, fmt::format("{} {}", number, unit)}, Kind::interval)));
  }

  Result<TermId> join(Op op, std::span<const TermId> args) {
    TermId joined = args[0];
    for (const TermId arg : args.subspan(1)) joined = TH_TRY(terms_.join(op, joined, arg));
    return joined;
  }

  Result<TermId> is_true(TermId condition) { return terms_.coalesce(condition, TH_TRY(bind_word("false"))); }

  Result<TermId> is_distinct(TermId a, TermId b) {
    const TermId a_is_null = TH_TRY(terms_.is_null(a));
    const TermId one_is_null = TH_TRY(terms_.compare("<>", a_is_null, TH_TRY(terms_.is_null(b))));
    return terms_.coalesce(TH_TRY(terms_.compare("<>", a, b)), one_is_null);
  }

  Result<TermId> choose(std::optional<TermId> subject, std::span<const TermId> args) {
    std::vector<TermId> results;
    for (std::size_t at = 1; at < args.size(); at += 2) results.push_back(args[at]);
    results.push_back(args.back());
    results = TH_TRY(terms_.reread_together(results));
    TermId result = results.back();
    for (std::size_t end = args.size() - 1; end > 0; end -= 2) {
      const TermId condition = subject ? TH_TRY(terms_.compare("=", *subject, args[end - 2])) : args[end - 2];
      result = TH_TRY(terms_.choose(condition, results[end / 2 - 1], result));
    }
    return result;
  }

  const Lifted& text_;
  const Select& select_;
  const Schema& schema_;
  const ColumnNames names_;
  const std::int64_t now_us_;
  Bound bound_;
  Terms& terms_ = bound_.terms;
  std::set<TermId> grouped_;
  std::set<TermId> parts_of_keys_;
  std::map<TermId, std::size_t> chain_lengths_;  // As written, of each AND and OR.
  std::size_t visits_ = 0;
  int depth_ = 0;
};

}  // namespace

Result<Bound> bind(const Statement& statement, const Schema& schema, std::int64_t now_us, Level level) {
  return Binder(statement, schema, now_us, level).run();
}

}  // namespace th::query
