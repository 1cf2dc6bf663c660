#include "query/sql/select_reader.h"

#include <absl/strings/match.h>

#include <ranges>

#include "ingest/formats/bad_input.h"
#include "query/sql/expression_reader.h"
#include "query/sql/grouping_reader.h"
#include "query/sql/refusal.h"

namespace th::query::parse_tree {
namespace {

using Shared = std::shared_ptr<const Select>;

// The bits of a window's frameOptions. Those of its end are twice those of its start.
constexpr unsigned kFrameIsWritten = 0x1;
constexpr unsigned kFrameOfRows = 0x4;
constexpr unsigned kFrameOfGroups = 0x8;
constexpr unsigned kUnboundedPreceding = 0x20;
constexpr unsigned kUnboundedFollowing = 0x80;
constexpr unsigned kOffsetPreceding = 0x800;
constexpr unsigned kFirstExclusion = 0x8000;

Select all_of(std::vector<Shared> branches) {
  return {.items = {{{Syntax::Kind::star}}}, .from = {{.selects = std::move(branches)}}};
}

// The tables as one, which keeps their names.
From bracket(std::vector<From> tables) {
  Select select{.is_bracket = true, .items = {{{Syntax::Kind::star}}}, .from = std::move(tables)};
  return {.selects = {std::make_shared<const Select>(std::move(select))}};
}

From as_one(std::vector<From> tables) { return tables.size() == 1 ? std::move(tables[0]) : bracket(std::move(tables)); }

class SelectReader final : public ExpressionReader {
 public:
  Result<Statement::Parsed> run(const Tree& node) && {
    const bool is_explained = node.contains("ExplainStmt");
    if (is_explained && node.at("ExplainStmt").contains("options")) return unsupported("EXPLAIN with options");
    Shared select = TH_TRY(read_subquery(is_explained ? node.at("ExplainStmt").at("query") : node));
    return Statement::Parsed{std::move(select), std::move(tables_), is_explained};
  }

 private:
  Result<Shared> read_subquery(const Tree& node) override {
    if (!node.contains("SelectStmt")) return unsupported("a statement other than SELECT");
    return read_nested(node.at("SelectStmt"));
  }

  Result<Shared> read_nested(const Tree& node) {
    if (depth_ == kMostDepth) return bad_sql("selects and their expressions may be {} deep", kMostDepth);
    ++depth_;
    const std::size_t outer_named = std::exchange(first_own_named_, named_.size());
    const auto windows = std::exchange(windows_, list_at(node, "windowClause"));
    Select select = TH_TRY(read_select(node));
    windows_ = windows;
    named_.resize(std::exchange(first_own_named_, outer_named));
    --depth_;
    return std::make_shared<const Select>(std::move(select));
  }

  Result<Select> read_select(const Tree& node) {
    TH_TRY(allow_only(node, {"distinctClause", "targetList", "fromClause", "whereClause", "groupClause", "havingClause",
                             "windowClause", "sortClause", "limitOffset", "limitCount", "limitOption", "withClause",
                             "valuesLists", "op", "all", "larg", "rarg"}));
    if (node.contains("withClause")) TH_TRY(read_with(node.at("withClause")));
    Select select = TH_TRY(node.contains("larg")          ? read_union(node)
                           : node.contains("valuesLists") ? read_values(node)
                                                          : read_clauses(node));
    select.sorts = TH_TRY(read_sorts(node, "sortClause"));
    // The grammar makes up the 1 of FETCH FIRST ROW ONLY.
    select.limit = node.contains("/limitCount/A_Const/ival"_json_pointer) ? Syntax{Syntax::Kind::word, "1"}
                                                                          : TH_TRY(read_if_there(node, "limitCount"));
    select.keeps_ties = node.at("limitOption") == "LIMIT_OPTION_WITH_TIES";
    select.offset = TH_TRY(read_if_there(node, "limitOffset"));
    return select;
  }

  Result<Select> read_clauses(const Tree& node) {
    Select select{.distinct = node.contains("distinctClause")};
    if (select.distinct && !node.at("distinctClause").at(0).empty())
      select = {.distinct_on = TH_TRY(read_all(node, "distinctClause"))};
    for (const Tree& item : list_at(node, "fromClause"))
      std::ranges::move(TH_TRY(read_joins(item)), std::back_inserter(select.from));
    for (const Tree& target : list_at(node, "targetList")) {
      const Tree& item = target.at("ResTarget");
      Syntax value = TH_TRY(read(item.at("val")));
      select.items.push_back({std::move(value), item.value("name", "")});
    }
    TH_TRY(read_groups(*this, list_at(node, "groupClause"), select));
    select.where = TH_TRY(read_if_there(node, "whereClause"));
    select.having = TH_TRY(read_if_there(node, "havingClause"));
    return select;
  }

  // A chain of like unions becomes one list.
  Result<Select> read_union(const Tree& node) {
    const bool is_union = node.at("op") == "SETOP_UNION";
    const auto goes_on = [&](const Tree& left) {
      return is_union && left.at("op") == "SETOP_UNION" && left.contains("all") == node.contains("all") &&
             allow_only(left, {"op", "all", "larg", "rarg", "limitOption"});
    };
    std::vector<const Tree*> links{&node};
    while (goes_on(links.back()->at("larg"))) links.push_back(&links.back()->at("larg"));
    std::vector<Shared> branches{TH_TRY(read_nested(links.back()->at("larg")))};
    for (const Tree* link : links | std::views::reverse) branches.push_back(TH_TRY(read_nested(link->at("rarg"))));
    Select select = all_of(std::move(branches));
    using enum SetOperation;
    const auto [once, all] = is_union                          ? std::pair(unite, union_all)
                             : node.at("op") == "SETOP_EXCEPT" ? std::pair(except, except_all)
                                                               : std::pair(intersect, intersect_all);
    select.from[0].operation = node.contains("all") ? all : once;
    select.distinct = is_union && !node.contains("all");
    return select;
  }

  Result<Select> read_values(const Tree& node) {
    std::vector<Shared> branches;
    for (const Tree& list : list_at(node, "valuesLists")) {
      Select row;
      for (Syntax& value : TH_TRY(read_all(list.at("List"), "items"))) row.items.push_back({std::move(value)});
      branches.push_back(std::make_shared<const Select>(std::move(row)));
    }
    return all_of(std::move(branches));
  }

  Result<> read_with(const Tree& clause) {
    TH_TRY(allow_only(clause, {"ctes", "recursive"}));
    for (const Tree& each : list_at(clause, "ctes")) {
      const Tree& named = each.at("CommonTableExpr");
      TH_TRY(allow_only(named, {"ctename", "aliascolnames", "ctematerialized", "ctequery"}));
      From from{.is_named = true, .alias = named.at("ctename")};
      from.column_names = TH_TRY(texts_at(named, "aliascolnames"));
      const Tree& query = named.at("ctequery");
      if (clause.contains("recursive") && query.value("/SelectStmt/op"_json_pointer, "") == "SETOP_UNION" &&
          allow_only(query.at("SelectStmt"), {"op", "all", "larg", "rarg", "limitOption"})) {
        TH_TRY(read_recursion(query.at("SelectStmt"), from));
      } else {
        from.selects.push_back(TH_TRY(read_subquery(query)));
      }
      named_.push_back(std::move(from));
    }
    return {};
  }

  Result<> read_recursion(const Tree& both, From& from) {
    if (uses_.size() > kMostRecursions) return bad_sql("it is too long: it has too many recursions");
    from.recursion = uses_.size();
    uses_.push_back(0);
    const Shared start = TH_TRY(read_nested(both.at("larg")));
    named_.push_back(from);
    from.selects = {start, TH_TRY(read_nested(both.at("rarg")))};
    named_.pop_back();
    from.operation = both.contains("all") ? SetOperation::union_all : SetOperation::unite;
    if (uses_[from.recursion] > 1) return bad_sql("{} may name itself only once", quoted_text(from.alias));
    if (uses_[from.recursion] == 1) return {};
    Select plain = all_of(std::move(from.selects));
    plain.from[0].operation = std::exchange(from.operation, SetOperation::union_all);
    plain.distinct = !both.contains("all");
    from.selects = {std::make_shared<const Select>(std::move(plain))};
    from.recursion = 0;
    return {};
  }

  Result<std::vector<From>> read_joins(const Tree& item) {
    if (depth_ == kMostDepth) return bad_sql("joins in brackets may be {} deep", kMostDepth);
    ++depth_;
    std::vector<const Tree*> joins;
    const Tree* first = &item;
    while (first->contains("JoinExpr")) first = &joins.emplace_back(&first->at("JoinExpr"))->at("larg");
    std::vector<From> tables{TH_TRY(read_table(*first))};
    for (const Tree* join : joins | std::views::reverse) tables = TH_TRY(read_join(*join, std::move(tables)));
    --depth_;
    return tables;
  }

  Result<std::vector<From>> read_join(const Tree& join, std::vector<From> tables) {
    TH_TRY(allow_only(join, {"jointype", "larg", "rarg", "quals", "usingClause", "isNatural", "alias"}));
    using enum From::Join;
    const std::string kind = join.at("jointype");
    const From::Join how = kind == "JOIN_LEFT"    ? left
                           : kind == "JOIN_RIGHT" ? swapped
                           : kind == "JOIN_FULL"  ? full
                                                  : inner;
    std::vector<From> others = TH_TRY(read_joins(join.at("rarg")));
    if (how == swapped) std::swap(tables, others);
    if (how == full) tables = {bracket(std::move(tables))};
    From& other = tables.emplace_back(how == full ? bracket(std::move(others)) : as_one(std::move(others)));
    other.join = how;
    other.on = TH_TRY(read_if_there(join, "quals"));
    other.using_names = TH_TRY(texts_at(join, "usingClause"));
    other.is_natural = join.contains("isNatural");
    if (how == full) tables = {bracket(std::move(tables))};
    if (!join.contains("alias")) return tables;
    Select all{.items = {{{Syntax::Kind::star}}}, .from = std::move(tables)};
    return std::vector{TH_TRY(with_alias({.selects = {std::make_shared<const Select>(std::move(all))}}, join))};
  }

  Result<From> read_function_table(const Tree& node) {
    TH_TRY(allow_only(node, {"functions", "alias", "lateral", "ordinality"}));
    Syntax call = TH_TRY(read(node.at("functions").at(0).at("List").at("items").at(0)));
    // It has no arguments, so it is a table of the catalog.
    if (call.kind == Syntax::Kind::function && call.name == "pg_get_keywords" && call.args.empty())
      return with_alias(find_named({"pg_catalog", call.name}), node);
    From from{.has_ordinality = node.contains("ordinality"), .is_lateral = true, .alias = call.name};
    from.function = std::move(call);
    return with_alias(std::move(from), node);
  }

  Result<From> read_table(const Tree& item) {
    if (item.contains("RangeFunction")) return read_function_table(item.at("RangeFunction"));
    const bool is_select = item.contains("RangeSubselect");
    const Tree& node = *TH_TRY(open(item, is_select ? "RangeSubselect" : "RangeVar"));
    // Any name will do for the one database.
    TH_TRY(allow_only(
        node, {"subquery", "catalogname", "schemaname", "relname", "alias", "inh", "relpersistence", "lateral"}));
    From from = is_select ? From() : find_named({node.value("schemaname", ""), node.at("relname")});
    if (is_select) from.selects.push_back(TH_TRY(read_subquery(node.at("subquery"))));
    from.is_lateral = node.contains("lateral");
    return with_alias(std::move(from), node);
  }

  static Result<From> with_alias(From from, const Tree& node) {
    if (!node.contains("alias")) return from;
    from.alias = node.at("alias").at("aliasname");
    const std::vector<std::string> names = TH_TRY(texts_at(node.at("alias"), "colnames"));
    from.column_names.resize(std::max(from.column_names.size(), names.size()));
    std::ranges::copy(names, from.column_names.begin());
    return from;
  }

  From find_named(TableName table) {
    for (std::size_t at = named_.size(); table.schema.empty() && at-- > 0;) {
      if (!absl::EqualsIgnoreCase(named_[at].alias, table.name)) continue;
      From named = named_[at];
      named.is_named = at < first_own_named_;
      if (named.selects.empty()) ++uses_[named.recursion];
      return named;
    }
    if (table.schema == "public") table.schema.clear();
    tables_.push_back(table);
    return {.table = table, .alias = table.name};
  }

  Result<Over> read_over(const Tree& window) override {
    if (!window.contains("name")) return read_window(window, windows_);
    return read_named_window(window.at("name"), windows_);
  }

  // A window may build only on those before it.
  Result<Over> read_named_window(const std::string& name, std::span<const Tree> among) {
    for (std::size_t at = 0; at < among.size(); ++at) {
      if (const Tree& window = among[at].at("WindowDef"); window.at("name") == name) {
        const auto windows = std::exchange(windows_, {});
        Result<Over> over = read_window(window, among.first(at));
        windows_ = windows;
        return over;
      }
    }
    return bad_sql("there is no window named {}", quoted_text(name));
  }

  Result<Over> read_window(const Tree& window, std::span<const Tree> among) {
    Over over;
    if (window.contains("refname")) {
      over = TH_TRY(read_named_window(window.at("refname"), among));
      if (window.contains("partitionClause") || (window.contains("orderClause") && !over.sorts.empty()))
        return bad_sql("a window cannot change the PARTITION BY or ORDER BY of the one that it names");
    }
    if (window.contains("partitionClause")) over.partitions = TH_TRY(read_all(window, "partitionClause"));
    if (window.contains("orderClause")) over.sorts = TH_TRY(read_sorts(window, "orderClause"));
    const unsigned options = window.value("frameOptions", 0U);
    if (window.contains("refname") && (options & kFrameIsWritten) == 0) return over;
    if ((options & kFrameOfGroups) != 0) return unsupported("a frame of GROUPS");
    if (options >= kFirstExclusion) return unsupported("EXCLUDE in a frame");
    over.by_rows = (options & kFrameOfRows) != 0;
    over.start = TH_TRY(read_edge(window, options, "startOffset"));
    over.end = TH_TRY(read_edge(window, options / 2, "endOffset"));
    return over;
  }

  Result<Over::Edge> read_edge(const Tree& window, unsigned options, const char* field) {
    std::optional<Syntax> offset = TH_TRY(read_if_there(window, field));
    return Over::Edge{(options & (kUnboundedPreceding | kUnboundedFollowing)) != 0, (options & kOffsetPreceding) != 0,
                      std::move(offset)};
  }

  std::vector<From> named_;          // By WITH, in the selects that are being read.
  std::size_t first_own_named_ = 0;  // Of the innermost, as is the next.
  std::span<const Tree> windows_;
  std::vector<TableName> tables_;
  std::vector<int> uses_{0};  // By recursion: how often it has named itself.
};

}  // namespace

Result<Statement::Parsed> read_statement(const Tree& node) { return SelectReader().run(node); }

}  // namespace th::query::parse_tree
