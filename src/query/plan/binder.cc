#include "query/plan/binder.h"

#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include "base/contains.h"
#include "ingest/formats/bad_input.h"
#include "query/plan/dependent.h"
#include "query/plan/derived.h"
#include "query/plan/flow.h"
#include "query/plan/functions.h"
#include "query/plan/grouping_sets.h"
#include "query/plan/headings.h"
#include "query/plan/latest_rows.h"
#include "query/plan/series.h"
#include "query/plan/sources.h"
#include "query/plan/subqueries.h"
#include "query/plan/windows.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

using Form = Syntax::Kind;

constexpr std::size_t kMostItems = 256;  // Of each list of a statement.
constexpr int kDepthOfASelect = 4;

// Not within subqueries.
template <class Test>
bool has_part(const Syntax& value, Test test) {
  const auto within = [&](const Syntax& part) { return has_part(part, test); };
  return test(value) || std::ranges::any_of(value.args, within) ||
         (value.over && (std::ranges::any_of(value.over->partitions, within) ||
                         std::ranges::any_of(value.over->sorts, within, &SortClause::value)));
}

template <class Test>
bool has_part(const Select& select, Test test) {
  const auto within = [&](const Syntax& part) { return has_part(part, test); };
  return std::ranges::any_of(select.items, within, &Select::Item::value) ||
         std::ranges::any_of(select.sorts, within, &SortClause::value) ||
         std::ranges::any_of(select.distinct_on, within);
}

bool is_aggregate_call(const Syntax& value) {
  return value.kind == Form::function && !value.over && is_aggregate(value.name);
}
bool is_window_call(const Syntax& value) { return value.over != nullptr; }
bool is_list_call(const Syntax& value) { return is_aggregate_call(value) && is_list_aggregate(value.name); }

// Without an order of its own, it goes by that of the rows.
bool shows_order_in_window(const Syntax& value) {
  const std::initializer_list<std::string_view> of_peers{"rank", "dense_rank", "percent_rank", "cume_dist"};
  return value.over && value.over->sorts.empty() && !contains(of_peers, value.name) &&
         (value.over->by_rows || !is_aggregate(value.name));
}

bool shows_order(const Select& select) {
  return has_part(select, is_list_call) || has_part(select, shows_order_in_window) ||
         (!select.distinct_on.empty() && select.sorts.empty());
}

bool has_lookup_on(Context& context, const Block& block, Owners owners) {
  bool has_one = false;
  for (const std::vector<TermId>& used : {block.where, block.having, block.last_terms()}) {
    context.walk(used, [&](TermId id) {
      return !(has_one |= context.lookups.contains(id) && (context.owners_of(id) & owners).any());
    });
  }
  return has_one;
}

class SelectBinder final : ExpressionBinder, AggregatedRows {
 public:
  SelectBinder(Context& context, const Select& select, Outside* outside, bool is_nested)
      : ExpressionBinder(context),
        select_(select),
        outside_(outside),
        scope_(context.terms, outside),
        is_nested_(is_nested) {}

  Result<Block> run() && {
    if (context_.depth >= kMostDepth) return bad_sql("its selects are nested too deeply");
    context_.depth += kDepthOfASelect;
    first_ = context_.next_owner();
    has_groups_ =
        !select_.groups.empty() || !select_.sets.empty() || select_.having || has_part(select_, is_aggregate_call);
    has_part(select_, [this](const Syntax& part) {
      if (part.kind == Form::function && is_series(part.name)) series_.push_back(&part);
      return false;
    });
    TH_TRY(bind_sources(context_, *this, select_.from, {has_groups_ || !series_.empty(), shows_order(select_)}, block_,
                        scope_));
    if (select_.is_bracket) {
      block_.outputs = TH_TRY(scope_.all_names());
      block_.sorts.clear();
    } else {
      TH_TRY(bind_clauses());
    }
    context_.depth -= kDepthOfASelect;
    return std::move(block_);
  }

 private:
  // One column of the result: an expression, or one that * stands for.
  struct Item {
    const Syntax* value = nullptr;
    std::string alias;
    Block::Output column;
  };

  Result<> bind_clauses() {
    TH_TRY(list_items());
    TH_TRY(bind_series());
    if (select_.where) block_.add_condition(TH_TRY(bind_condition(*select_.where, of_rows("WHERE"), "WHERE")));
    TH_TRY(bind_keys());
    TH_TRY(bind_outputs());
    TH_TRY(bind_having());
    TH_TRY(bind_sorts());
    TH_TRY(bind_distinct_on());
    block_.limit = TH_TRY(count_at(select_.limit, "LIMIT")).value_or(UINT64_MAX);
    block_.offset = TH_TRY(count_at(select_.offset, "OFFSET")).value_or(0);
    if (select_.keeps_ties) TH_TRY(keep_ties());
    if (block_.has_windows && !is_nested_) move_windows_to_hosts(context_, block_, owner_);
    if (block_.limit == UINT64_MAX || !block_.sorts.empty() || block_.is_grouped || !select_.distinct_on.empty() ||
        block_.distinct || has_part(select_, shows_order_in_window))
      return {};
    return take_latest_rows(context_, block_,
                            /*stands_alone=*/outside_ == nullptr || (!outside_->is_used() && !binding()));
  }

  Result<> keep_ties() {
    if (block_.distinct || !block_.qualify.empty() || block_.offset != 0)
      return unsupported("WITH TIES after DISTINCT or with OFFSET");
    std::vector<TermId> partitions;
    if (const std::optional<TermId> number = binding()) partitions.push_back(*number);
    const TermId rank = TH_TRY(row_number_term(context_, owner_, partitions, block_.sorts, WindowFunction::rank));
    block_.qualify.push_back(TH_TRY(terms_.within(rank, 1, std::exchange(block_.limit, UINT64_MAX))));
    block_.has_windows = true;
    return {};
  }

  bool sees_sets(Place place) const { return sets_ && place.clause.empty(); }
  Place of_rows(std::string_view clause) const { return {clause, items_.size()}; }
  Place of_groups(ColumnWins wins) const { return {.aliases = items_.size(), .column_wins = wins}; }

  Result<> list_items() {
    for (const auto& [value, alias] : select_.items) {
      if (value.kind != Form::star) {
        items_.push_back({&value, alias});
        continue;
      }
      for (Block::Output& column : TH_TRY(scope_.all_columns(value.owner)))
        items_.push_back({.column = std::move(column)});
      if (items_.size() > kMostItems) break;
    }
    if ((items_.empty() && !is_nested_) ||
        std::max({items_.size(), select_.groups.size(), select_.sorts.size()}) > kMostItems)
      return bad_sql("SELECT takes 1 to {0} expressions, and GROUP BY and ORDER BY up to {0}", kMostItems);
    return {};
  }

  // They run side by side, as far as the longest.
  Result<> bind_series() {
    if (series_.empty()) return {};
    if (has_groups_ || has_part(select_, is_window_call))
      return unsupported(fmt::format("{} beside groups or windows (put it in FROM)", series_[0]->name));
    std::vector<TermId> sizes;
    for (const Syntax* const call : series_)
      sizes.push_back(TH_TRY(series_size(terms_, call->name, TH_TRY(bind_all(call->args, {call->name})))));
    block_.sources.push_back(TH_TRY(series_source(context_, TH_TRY(call_function(terms_, "greatest", sizes, 0)))));
    ordinal_ = TH_TRY(terms_.add(block_.sources.back().columns[0]));
    return {};
  }

  Result<TermId> bind_series_call(const Syntax& call) override {
    if (!ordinal_ || !contains(series_, &call))
      return bad_sql("{} can only stand in FROM or among the columns", call.name);
    const std::vector<TermId> args = TH_TRY(bind_all(call.args, {call.name}));
    const TermId value = TH_TRY(series_value(terms_, call.name, args, *ordinal_));
    if (series_.size() == 1) return value;
    const TermId is_within = TH_TRY(terms_.compare("<=", *ordinal_, TH_TRY(series_size(terms_, call.name, args))));
    return terms_.choose(is_within, value, TH_TRY(terms_.null()));
  }

  Result<TermId> bind_item(std::size_t item, Place place) {
    place.aliases = item;
    place.path = nullptr;  // Others use it too.
    place.column_wins = ColumnWins::always;
    if (items_[item].value != nullptr) return bind(*items_[item].value, place);
    const TermId column = items_[item].column.term;
    if (finds_meaning_) return stand_in(column, items_[item].column.name);
    return sees_sets(place) ? sets_->find(TH_TRY(name_item(item))).value_or(column) : column;
  }

  // Equal for expressions that are written alike, once their names are resolved.
  Result<std::string> spell(const Syntax& value, std::size_t aliases) {
    TH_TRY(context_.visit(1));
    if (value.select || value.over || !value.sorts.empty()) return fmt::format("{}", fmt::ptr(&value));
    if (value.kind == Form::column) {
      const std::optional<std::size_t> alias = TH_TRY(find_alias(value, aliases));
      const Scope::Found found = TH_TRY(scope_.find(value));
      if (found.column != nullptr && !(alias && found.is_loose))
        return spell_column(TH_TRY(scope_.term_of(found)), found.column->name);
      if (alias) return spell_item(*alias);
    }
    if (context_.depth >= kMostDepth) return bad_sql("with its aliases written out, it is nested too deeply");
    const int depth = context_.depth++;
    std::string text =
        fmt::format("({} {:?} {:?} {}", std::to_underlying(value.kind), value.name, value.owner,
                    fmt::join({value.distinct, value.filtered, value.descending, value.is_of_all, value.is_array}, ""));
    for (const Literal& literal : context_.text.literals_of(value.number)) {
      TH_TRY(context_.visit(1 + literal.text.size() / 64));
      text += fmt::format("{}{:?}", literal.is_text, literal.text);
    }
    for (const Syntax& arg : value.args) text += TH_TRY(spell(arg, aliases));
    context_.depth = depth;
    return text + ')';
  }

  Result<std::string> spell_item(std::size_t item) {
    const auto& [value, alias, column] = items_[item];
    return value != nullptr ? spell(*value, item) : spell_column(column.term, column.name);
  }

  Result<GroupingSets::Name> name_key(const Syntax& value, std::size_t aliases) {
    GroupingSets::Name name{TH_TRY(spell(value, aliases))};
    if (has_part(value, is_aggregate_call)) return name;
    finds_meaning_ = true;
    if (const Result<TermId> meaning = bind(value, {"GROUP BY", aliases})) name.meaning = *meaning;
    finds_meaning_ = false;
    return name;
  }

  Result<GroupingSets::Name> name_item(std::size_t item) {
    const auto& [value, alias, column] = items_[item];
    if (value != nullptr) return name_key(*value, item);
    return GroupingSets::Name{TH_TRY(spell_item(item)), TH_TRY(stand_in(column.term, column.name))};
  }

  Result<TermId> stand_in(TermId column, std::string_view name) {
    if (terms_.facts(column).is_fixed) return column;
    const std::string spelling = spell_column(column, name);
    if (const auto found = stand_ins_.find(spelling); found != stand_ins_.end()) return found->second;
    Context::Input input = context_.input_of(column);
    input.bits = context_.bits_of(column);
    const TermId id = TH_TRY(context_.add_input({Op::input, terms_.type(column), /*nullable=*/true}, input));
    terms_.note_origin(terms_[id], column);
    return stand_ins_[spelling] = id;
  }

  Result<TermId> bind_condition(const Syntax& value, Place place, std::string_view clause) {
    return terms_.condition(TH_TRY(bind(value, place)), clause);
  }

  // DISTINCT over plain rows is a GROUP BY, which hosts can do.
  Result<> bind_keys() {
    const bool has_windows = has_part(select_, is_window_call) || !select_.distinct_on.empty() || select_.keeps_ties;
    const bool by_items = select_.distinct && !has_groups_ && !has_windows && !block_.is_grouped;
    block_.distinct = select_.distinct && !by_items;
    if (select_.distinct || !select_.sorts.empty()) block_.sorts.clear();
    has_groups_ |= by_items;
    block_.is_grouped |= has_groups_;
    if (has_groups_ || has_windows) owner_ = TH_TRY(context_.new_owner());
    const std::string_view clause = by_items ? "SELECT DISTINCT" : "GROUP BY";
    const bool has_sets = select_.sets.size() > 1;
    std::vector<GroupingSets::Written> written;
    for (std::size_t at = 0; at < (by_items ? items_.size() : select_.groups.size()); ++at) {
      const std::optional<std::size_t> item = by_items ? at : TH_TRY(ordinal(select_.groups[at], clause));
      const TermId key = TH_TRY(item ? bind_item(*item, {clause}) : bind(select_.groups[at], of_rows(clause)));
      if (has_sets)
        written.push_back({TH_TRY(item ? name_item(*item) : name_key(select_.groups[at], items_.size())), key});
      if (!contains(block_.keys, key)) block_.keys.push_back(TH_TRY(storable(terms_, key)));
    }
    for (const TermId key : block_.keys) terms_.note_key(key);
    context_.walk(block_.keys, [this](TermId id) { return parts_of_keys_.insert(id).second; });
    if (has_sets) sets_ = TH_TRY(GroupingSets::apply(context_, block_, written, select_.sets));
    return {};
  }

  // A meaning may rest on a part that is never null for a row. If that is a key, it is null in some sets.
  Result<std::optional<TermId>> find_key(const Syntax& value, std::size_t aliases) {
    const GroupingSets::Name name = TH_TRY(name_key(value, aliases));
    const std::optional<TermId> key = sets_->find(name);
    if (!key || sets_->find({name.spelling})) return key;
    const auto is_such_a_key = [&](const Syntax& part) {
      const Result<GroupingSets::Name> own = name_key(part, aliases);
      return &part != &value && (!own || (own->meaning && !terms_[*own->meaning].nullable && sets_->find(*own)));
    };
    return has_part(value, is_such_a_key) ? std::nullopt : key;
  }

  Result<std::optional<TermId>> bind_by_sets(const Syntax& value, Place place) override {
    const bool is_grouping = value.kind == Form::function && value.name == "grouping";
    if (!sees_sets(place))
      return is_grouping ? bad_sql("GROUPING needs ROLLUP, CUBE or GROUPING SETS") : Result<std::optional<TermId>>();
    if (!is_grouping) return find_key(value, place.aliases);
    std::vector<GroupingSets::Name> keys;
    for (const Syntax& key : value.args) keys.push_back(TH_TRY(name_key(key, place.aliases)));
    return sets_->grouping(terms_, keys);
  }

  Result<> bind_outputs() {
    // All first, as an aggregate of outer columns is the cause of any column beside it that seems to lack a group.
    std::vector<TermId> bound;
    for (std::size_t at = 0; at < items_.size(); ++at) bound.push_back(TH_TRY(bind_item(at, {})));
    for (std::size_t at = 0; const Item& item : items_) {
      const TermId term = TH_TRY(storable(terms_, TH_TRY(grouped(bound[at++]))));
      if (item.value == nullptr) {
        block_.outputs.push_back({item.column.name, term, item.column.declared});
      } else if (context_.surroundings.session() != nullptr) {
        block_.outputs.push_back(
            {item.alias.empty() ? postgres_name_of(*item.value) : item.alias, term, declared_type(*item.value)});
      } else {
        block_.outputs.push_back({item.alias.empty() ? name_for(*item.value).value_or(fmt::format("column{}", at))
                                                     : context_.text.as_written(item.alias),
                                  term});
      }
    }
    return {};
  }

  Oid declared_type(const Syntax& value) {
    const Scope::Name* const column =
        value.kind == Form::column ? scope_.find(value).value_or(Scope::Found()).column : nullptr;
    return column != nullptr ? column->declared : declared_type_of(value);
  }

  Result<> bind_having() {
    if (!select_.having) return {};
    Place place = of_groups(ColumnWins::if_key);
    place.without_windows = "HAVING";
    block_.having.push_back(TH_TRY(grouped(TH_TRY(bind_condition(*select_.having, place, "HAVING")))));
    return {};
  }

  Result<> bind_sorts() {
    for (const auto& [value, descending, nulls_first] : select_.sorts) {
      block_.sorts.push_back({TH_TRY(bind_by_outputs(value, "ORDER BY")), descending, nulls_first});
      TH_TRY(check_order(terms_, block_.sorts.back().term));
      if (block_.distinct && !provides(context_, {.columns = block_.output_terms()}, block_.sorts.back().term))
        return bad_sql("after SELECT DISTINCT, ORDER BY can use only what is selected");
    }
    return {};
  }

  Result<> bind_distinct_on() {
    if (select_.distinct_on.empty()) return {};
    std::vector<TermId> keys;
    if (const std::optional<TermId> number = binding()) keys.push_back(*number);
    for (const Syntax& value : select_.distinct_on) keys.push_back(TH_TRY(bind_by_outputs(value, "DISTINCT ON")));
    std::vector<SortTerm> sorts = block_.sorts;
    std::erase_if(sorts, [&](SortTerm sort) { return contains(keys, sort.term); });
    block_.qualify.push_back(TH_TRY(terms_.within(TH_TRY(row_number_term(context_, owner_, keys, sorts)), 1, 1)));
    block_.has_windows = true;
    return {};
  }

  Result<TermId> bind_by_outputs(const Syntax& value, std::string_view clause) {
    std::optional<std::size_t> item = TH_TRY(ordinal(value, clause));
    if (!item && value.kind == Form::column) item = TH_TRY(find_alias(value, items_.size()));
    if (!item && value.kind == Form::column && scope_.find(value).value_or(Scope::Found()).column == nullptr &&
        value.owner.empty())
      item = find_output(value.name);
    return item ? block_.outputs[*item].term : storable(terms_, TH_TRY(bind_sort(value)));
  }

  // An expression that repeats a key means that key, even if the key's alias hides its column. The aliases are tried
  // only if the groups have no value for the columns.
  Result<TermId> bind_sort(const Syntax& value) {
    const auto bind_at = [&](Place place) -> Result<TermId> { return grouped(TH_TRY(bind(value, place))); };
    if (select_.distinct || !has_groups_) return bind_at(of_groups(ColumnWins::always));
    const Result<TermId> of_columns = bind_at(of_groups(ColumnWins::if_read_by_a_key));
    return of_columns ? of_columns : bind_at(of_groups(ColumnWins::if_key));
  }

  // Such as amount, sum(amount) and count(*).
  std::optional<std::string> name_for(const Syntax& value) {
    if (value.kind == Form::column || names_column(value)) {
      const Scope::Name* const column = scope_.find(value).value_or(Scope::Found()).column;
      return column != nullptr ? column->name : value.name;
    }
    if (value.kind != Form::function || value.filtered || value.over || value.args.size() > 1) return std::nullopt;
    const std::optional<std::string> inner =
        value.args.empty() ? value.name == "count" ? "*" : "" : name_for(value.args[0]);
    if (!inner) return std::nullopt;
    return fmt::format("{}({}{})", value.name, value.distinct ? "DISTINCT " : "", *inner);
  }

  Result<std::optional<std::size_t>> ordinal(const Syntax& value, std::string_view clause) {
    const Syntax* bare = &value;
    while (bare->kind == Form::sign && bare->args.size() == 1) bare = bare->args.data();
    // For PostgreSQL's clients, a parameter is only a value.
    if (bare->kind != Form::literal ||
        (context_.surroundings.session() != nullptr && context_.text.is_given(bare->number)))
      return std::nullopt;
    const Result<std::int64_t> number = whole_number(terms_, TH_TRY(bind(value, {})), std::ssize(items_), clause);
    if (bare == &value && number.value_or(0) > 0) return *number - 1;
    return bad_sql("a constant in {} must be the number of a column, from 1 to {}, without a sign", clause,
                   items_.size());
  }

  Result<std::optional<std::uint64_t>> count_at(const std::optional<Syntax>& value, std::string_view clause) {
    if (!value) return std::nullopt;
    const TermId count = TH_TRY(bind(*value, {clause}));
    if (terms_[count].op == Op::null) return std::nullopt;
    return TH_TRY(whole_number(terms_, count, INT64_MAX, clause));
  }

  Result<std::optional<std::size_t>> find_alias(const Syntax& name, std::size_t among) const {
    std::optional<std::size_t> found;
    for (std::size_t at = 0; at < among && name.owner.empty(); ++at) {
      if (!absl::EqualsIgnoreCase(items_[at].alias, name.name)) continue;
      if (found) return bad_sql("{} fits two aliases, as the case of a name does not count", quoted_text(name.name));
      found = at;
    }
    return found;
  }

  std::optional<std::size_t> find_output(const std::string& name) const {
    const auto is_named = [&](const Block::Output& output) { return absl::EqualsIgnoreCase(output.name, name); };
    if (std::ranges::count_if(block_.outputs, is_named) != 1) return std::nullopt;
    return std::ranges::find_if(block_.outputs, is_named) - block_.outputs.begin();
  }

  bool means_column(TermId column, ColumnWins wins) const {
    if (wins != ColumnWins::if_read_by_a_key) return wins == ColumnWins::always || contains(block_.keys, column);
    return parts_of_keys_.contains(column);
  }

  Result<TermId> bind_name(const Syntax& name, Place place) override {
    const std::optional<std::size_t> alias = TH_TRY(find_alias(name, place.aliases));
    const Scope::Found found = TH_TRY(scope_.find(name));
    // The names of files may differ in their underscores too, but here that is no reason to hide an alias.
    if (found.column != nullptr && !(alias && found.is_loose)) {
      const TermId column = TH_TRY(scope_.term_of(found));
      if (finds_meaning_) return stand_in(column, found.column->name);
      if (!alias || means_column(column, place.column_wins)) return column;
    }
    if (alias) return bind_item(*alias, place);
    Result<TermId> outer = scope_.find_outside(name);
    const bool is_user =
        !outer && name.name == "user" && name.owner.empty() && context_.surroundings.session() != nullptr;
    return is_user ? bind({Form::function, "current_user"}, place) : outer;
  }

  // In a session, such a word is always the function, as in PostgreSQL.
  bool names_column(const Syntax& value) override {
    return value.is_keyword && context_.surroundings.session() == nullptr && scope_.sees(value);
  }

  Result<TermId> bind_aggregate_call(const Syntax& call, Place place, OfNone sum_of_none) override {
    const Path path{&call};
    const Place within{
        .clause = place.clause.empty() ? "another aggregate" : place.clause, .aliases = place.aliases, .path = &path};
    const std::size_t earlier_divisors = terms_.divisors().size();
    const Scope::Uses before = scope_.uses();
    const bool counts_rows =
        call.name == "count" && !call.distinct && !call.args.empty() && call.args[0].kind == Form::star;
    std::vector<TermId> args = TH_TRY(bind_all(std::span(call.args).subspan(counts_rows ? 1 : 0), within));
    if (counts_rows) args.insert(args.begin(), TH_TRY(scope_.mark_of_rows(call.args[0].owner)));
    if (call.name == "string_agg" && !args.empty()) args[0] = TH_TRY(to_text(terms_, args[0]));
    for (const SortClause& sort : call.sorts) args.push_back(TH_TRY(bind(sort.value, within)));
    // It would be an aggregate of that outer SELECT.
    if (scope_.uses().own == before.own && scope_.uses().outer != before.outer)
      return unsupported(fmt::format("{} of only outer columns in a subquery (write it outside)", call.name));
    if (!place.clause.empty()) return bad_sql("the aggregate {} cannot stand in {}", call.name, place.clause);
    // As in `case when $1 <> 0 then sum(x / $1) end`. Only constants can tell before the groups are made.
    const auto is_fixed = [this](TermId id) { return terms_.facts(id).is_fixed; };
    if (std::ranges::any_of(std::span(terms_.divisors()).subspan(earlier_divisors), is_fixed)) {
      if (const std::optional<TermId> guard = TH_TRY(guard_of(place, {})); guard && is_fixed(*guard))
        args[0] = TH_TRY(terms_.choose(*guard, args[0], TH_TRY(terms_.constant({terms_.type(args[0])}))));
    }
    const TermId result = TH_TRY(bind_aggregate(terms_, call, args, *this, sum_of_none));
    if (call.name != "array_agg" || !context_.input_of(args[0]).is_oid || terms_.type(args[0]) != Type()) return result;
    return terms_.call(Function::relabel, {result}, call.name, {.type = kOids});
  }

  // As in PostgreSQL, a table's primary key in GROUP BY stands for all its columns.
  bool is_determined(TermId column) const {
    const Context::Input input = context_.input_of(column);
    const auto source = std::ranges::find(block_.sources, input.owner, &Source::owner);
    const auto is_key = [&](ColumnId id) {
      return std::ranges::any_of(block_.keys, [&](TermId key) {
        const Context::Input own = context_.input_of(key);
        return own.owner == input.owner && own.stored != nullptr && own.stored->id == id;
      });
    };
    return !sets_ && !select_.groups.empty() && input.stored != nullptr && source != block_.sources.end() &&
           !source->table.schema->primary_key.empty() && std::ranges::all_of(source->table.schema->primary_key, is_key);
  }

  Result<TermId> bind_window_call(const Syntax& call, Place place) override {
    if (const std::string_view clause = place.clause.empty() ? place.without_windows : place.clause; !clause.empty())
      return bad_sql("the window function {} cannot stand in {}", call.name, clause);
    block_.has_windows = true;
    place.without_windows = "another window function";
    const Path path{&call};
    place.path = &path;
    return bind_window(context_, *this, call, place, owner_);
  }

  // One that is named again, as by GROUP BY 1, is the same term.
  Result<TermId> bind_subquery(const Syntax& value, Place place) override {
    if (finds_meaning_) return unsupported("a subquery in a key that is written in two ways");
    const std::vector<TermId> subjects = TH_TRY(bind_all(value.args, place));
    const std::tuple key(&value, subjects, place.column_wins, sees_sets(place));
    if (const auto found = subqueries_.find(key); found != subqueries_.end()) return found->second;
    const TermId term = TH_TRY(plan_subquery(value, subjects, place));
    return subqueries_[key] = term;
  }

  // One that may divide by zero has no rows where its value is not used. A guard may force a domain on it, so it gets
  // one only if it has a domain anyway, or its join divides, or a stage has met an overflow.
  Result<TermId> plan_subquery(const Syntax& value, std::span<const TermId> subjects, Place place) {
    Owner first = context_.next_owner();
    const std::size_t earlier_divisors = terms_.divisors().size();
    Outside outside(context_, scope_, /*sees_tables=*/true, sees_sets(place) ? &*sets_ : nullptr);
    std::optional<TermId> guard;
    const auto bind_block = [&]() -> Result<Block> {
      Block block = TH_TRY(SelectBinder(context_, *value.select, &outside, /*is_nested=*/true).run());
      if (guard) block.where.push_back(TH_TRY(outside.pass_in(*guard)));
      return block;
    };
    Block block = TH_TRY(bind_block());
    std::vector<TermId> divisors(terms_.divisors().begin() + std::ptrdiff_t(earlier_divisors), terms_.divisors().end());
    if (outside.is_used() && may_fail(context_, subjects)) std::ranges::copy(subjects, std::back_inserter(divisors));
    Owners of_divisors;  // Outer ones.
    for (const TermId divisor : divisors) of_divisors |= context_.owners_of(divisor) & ~(~Owners() << first);
    if (!divisors.empty()) guard = TH_TRY(guard_of(place, of_divisors));
    // Its own subqueries could be joined to the outer rows, past the guard.
    if (!guard || !has_lookup_on(context_, block, of_divisors)) {
      const bool join_divides = of_divisors.any() && (value.kind != Form::scalar || may_fail(context_, block.where) ||
                                                      may_fail(context_, block.having));
      if (guard && (join_divides || terms_.facts(*guard).is_fixed || context_.surroundings.remedies().splits)) {
        first = context_.next_owner();  // The guard may have subqueries of its own.
        block = TH_TRY(bind_block());
      }
      if (const auto term = TH_TRY(subquery_term(context_, value, subjects, std::move(block), first))) return *term;
    }
    TH_TRY(outside.open_domain());
    block = TH_TRY(bind_block());
    return dependent_term(context_, value, subjects, std::move(block), outside.domain().value_or(Domain()));
  }

  std::optional<TermId> binding() const override {
    return outside_ != nullptr ? outside_->domain().transform([](const Domain& own) { return own.number; })
                               : std::nullopt;
  }

  Result<TermId> grouped(TermId id) override {
    if (!has_groups_) return id;
    std::optional<TermId> loose;
    context_.walk({&id, 1}, [&](TermId part) {
      if (contains(block_.keys, part)) return false;
      const bool is_column = terms_[part].op == Op::input && !context_.lookups.contains(part);
      const Owner owner = context_.input_of(part).owner;
      if (is_column && owner >= first_ && owner != owner_) loose = loose.value_or(part);
      return !loose && (!is_column || owner == owner_);
    });
    if (!loose) return id;
    if (is_determined(*loose)) {
      block_.keys.push_back(*loose);
      block_.carried.push_back(*loose);
      return grouped(id);
    }
    if (const TermId other = TH_TRY(by_floats_of_keys(id)); other != id) return grouped(other);
    const Column* const column = context_.input_of(*loose).origin;
    return bad_sql("{} must be in GROUP BY or in an aggregate",
                   column != nullptr ? "the column " + column->name : "a column of a subquery");
  }

  // A key has only the float of its quotient, so a key that is cast to that float stands for the quotient too.
  Result<TermId> by_floats_of_keys(TermId id) {
    std::map<TermId, TermId> replaced;
    for (const TermId key : block_.keys) {
      if (terms_[key].op != Op::to_real || terms_.type(key).kind != Kind::real) continue;
      const TermId quotient = terms_[key].args[0];
      if (terms_.type(quotient).kind != Kind::quotient) continue;
      const TermId as_float = TH_TRY(terms_.as_quotient_if_float(key));
      replaced[quotient] = as_float;
    }
    if (replaced.empty()) return id;
    for (const TermId key : block_.keys) replaced[key] = key;
    return context_.rewrite(id, replaced);
  }

  std::span<const TermId> keys() const override { return block_.keys; }
  bool is_part_of_key(TermId id) const override { return parts_of_keys_.contains(id); }
  bool have_key(TermId /*id*/) const override { return false; }
  bool add_floats() const override {
    const Remedies remedies = context_.surroundings.remedies();
    return remedies.adds_floats && !remedies.windows_groups && std::ranges::any_of(block_.sources, &Source::is_stored);
  }
  bool may_be_none() const override { return block_.keys.empty() || block_.certain; }

  Result<TermId> add(Aggregate aggregate, Term result) override {
    if (aggregate.fold > Fold::sum && aggregate.adds_up()) aggregate.distinct = false;
    const auto found = std::ranges::find(block_.aggregates, aggregate, &Block::Aggregated::aggregate);
    if (found != block_.aggregates.end()) return found->result;
    const bool picks = aggregate.fold == Fold::min || aggregate.fold == Fold::max;
    const Context::Input input{.owner = owner_,
                               .origin = picks ? context_.input_of(aggregate.term).origin : nullptr,
                               .bits = bits_of(aggregate.fold, context_.bits_of(aggregate.term))};
    const TermId id = TH_TRY(context_.add_input(std::move(result), input));
    terms_.note_origin(terms_[id], aggregate.term);
    return block_.aggregates.emplace_back(aggregate, id).result;
  }

  const Select& select_;
  const Outside* const outside_;
  Scope scope_;
  const bool is_nested_;  // In an expression.
  Block block_;
  std::vector<Item> items_;
  bool has_groups_ = false;  // Of its own, and not from a SELECT that was flattened into it.
  Owner first_ = 0;          // Those below it are round this SELECT.
  Owner owner_ = 0;          // Of its groups and windows.
  std::set<TermId> parts_of_keys_;
  std::optional<GroupingSets> sets_;
  std::vector<const Syntax*> series_;  // The calls among its columns.
  std::optional<TermId> ordinal_;      // Of their rows.
  std::map<std::tuple<const Syntax*, std::vector<TermId>, ColumnWins, bool>, TermId> subqueries_;
  bool finds_meaning_ = false;               // See GroupingSets::Name.
  std::map<std::string, TermId> stand_ins_;  // By the spelling of a column.
};

}  // namespace

Result<Block> bind_select(Context& context, const Select& select, Outside* outside) {
  return SelectBinder(context, select, outside, /*is_nested=*/false).run();
}

}  // namespace th::query
