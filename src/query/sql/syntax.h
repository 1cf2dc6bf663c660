#pragma once

#include <memory>
#include <optional>

#include "query/sql/literals.h"

namespace th::query {

struct Over;
struct Select;
struct SortClause;

// An expression as it was written.
struct Syntax {
  enum class Kind : std::uint8_t {
    column,    // `name`, of the table `owner` if that is not empty.
    literal,   // The parameter `number`. After IN, it may stand for a list.
    word,      // `name` is true, false, null, or else a text that the reader has made up.
    function,  // `name` of `args`, which are none in count(*). If it is `filtered`, the last is its FILTER.
    cast,      // Of the first of `args` to the type `name`, whose own arguments follow. `owner` is an interval's unit.
    sign,      // The operator `name`, with one or two `args`.
    all,
    any,
    negation,
    in,          // The subject, and then the items. If `name` is "any", the one item is an array.
    quantified,  // The operator `name`, of the subject and any element of an array, or with `is_of_all` each.
    between,     // The subject, and both ends.
    like,        // The subject, the pattern, and perhaps the escape. For ILIKE, `name` ends with *.
    is_null,
    is_true,
    is_distinct,
    choice,     // Pairs of a condition and a result, and last the ELSE.
    choice_by,  // The same after a subject, with values in the place of conditions.
    star,       // All columns, or those of `owner`.
    scalar,     // The one value of `select`.
    exists,     // Whether `select` has a row.
    in_select,  // Whether `args` are a row of `select`, or else stand to some row as the operator `name` says.
    array,      // Of `args`.
    subscript,  // An array, and a place or both ends of a slice.
    field,      // `name` of a record.
  };

  Kind kind = Kind::word;
  std::string name;
  std::vector<Syntax> args;
  std::string owner;
  std::uint32_t number = 0;
  bool distinct = false;
  bool filtered = false;
  bool descending = false;  // Of WITHIN GROUP, whose value is the first of `args`.
  bool is_of_all = false;
  bool is_keyword = false;           // A function without brackets.
  bool is_array = false;             // Of a cast.
  std::vector<SortClause> sorts;     // Within an aggregate.
  std::shared_ptr<const Over> over;  // Of a window function.
  std::shared_ptr<const Select> select;
};

struct SortClause {
  Syntax value;
  bool descending = false;
  bool nulls_first = false;
};

struct Over {
  // One end of a frame. Without an offset it is the current row, unless it is unbounded.
  struct Edge {
    bool is_unbounded = false;
    bool precedes = false;
    std::optional<Syntax> offset;
  };

  std::vector<Syntax> partitions;
  std::vector<SortClause> sorts;
  bool by_rows = false;  // Or by RANGE.
  Edge start;
  Edge end;
};

inline constexpr std::uint32_t kMostRecursions = 63;

struct TableName {
  std::string schema;  // Empty for `public`.
  std::string name;
};

enum class SetOperation : std::uint8_t { union_all, unite, except, except_all, intersect, intersect_all };

// One table of FROM, and how it is joined to those before it. A name from WITH has been replaced by its SELECT.
struct From {
  // A FULL JOIN is the second of two. A RIGHT JOIN is a LEFT JOIN with its sides swapped, but for their columns.
  enum class Join : std::uint8_t { comma, inner, left, swapped, full };

  TableName table;
  std::vector<std::shared_ptr<const Select>> selects;  // In the place of a table.
  SetOperation operation = SetOperation::union_all;    // Of those.
  std::optional<Syntax> function;                      // Likewise.
  bool has_ordinality = false;
  bool is_lateral = false;
  bool is_named = false;  // By the WITH of a SELECT round this one, whose outer columns it therefore cannot name.
  // From 1, for a name from WITH RECURSIVE. Its second select has a From of this number without selects, which stands
  // for the rows of the last step.
  std::uint32_t recursion = 0;
  std::string alias;
  std::vector<std::string> column_names;
  Join join = Join::comma;
  std::optional<Syntax> on;
  std::vector<std::string> using_names;
  bool is_natural = false;
};

// A UNION or VALUES is a SELECT * from its branches, and so is a join in brackets from its tables.
struct Select {
  struct Item {
    Syntax value;
    std::string alias;
  };

  bool is_bracket = false;  // Its tables keep their names outside it.
  bool distinct = false;
  std::vector<Syntax> distinct_on;
  std::vector<Item> items;
  std::vector<From> from;
  std::optional<Syntax> where;
  std::vector<Syntax> groups;
  std::vector<std::vector<std::size_t>> sets;  // Of GROUPING SETS, ROLLUP or CUBE, as places in `groups`.
  std::optional<Syntax> having;
  std::vector<SortClause> sorts;
  std::optional<Syntax> limit;
  bool keeps_ties = false;
  std::optional<Syntax> offset;
};

struct Statement {
  struct Parsed {
    std::shared_ptr<const Select> select;
    std::vector<TableName> tables;  // All that it names, at any depth.
    bool is_explained = false;
  };

  Lifted text;
  std::shared_ptr<const Parsed> parsed;
};

// Reads one SELECT with PostgreSQL's grammar. What a Select cannot hold is refused by name, and expressions and selects
// are no more than 64 deep, but for those of WITH. Safe on any bytes, and from any thread.
Result<Statement> parse(std::string_view sql, Parameters parameters = {});

}  // namespace th::query
