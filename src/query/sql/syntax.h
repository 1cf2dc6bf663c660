#pragma once

#include <memory>
#include <optional>

#include "query/sql/literals.h"

namespace th::query {

// An expression as it was written.
struct Syntax {
  enum class Kind : std::uint8_t {
    column,    // `name`, of the table `owner` if that is not empty.
    literal,   // The parameter `number`. After IN, it may stand for a list.
    word,      // `name` is true, false, null, or a unit of EXTRACT.
    function,  // `name` of `args`, which are none in count(*). If it is `filtered`, the last is its FILTER.
    cast,      // Of the first of `args` to the type `name`, whose own arguments follow. `owner` is an interval's unit.
    sign,      // The operator `name`, with one or two `args`.
    all,
    any,
    negation,
    in,       // The subject, and then the items.
    between,  // The subject, and both ends.
    like,
    is_null,
    is_true,
    is_distinct,
    choice,     // Pairs of a condition and a result, and last the ELSE.
    choice_by,  // The same after a subject, with values in the place of conditions.
  };

  Kind kind = Kind::word;
  std::string name;
  std::vector<Syntax> args;
  std::string owner;
  std::uint32_t number = 0;
  bool distinct = false;
  bool filtered = false;
};

struct Select {
  struct Item {
    Syntax value;
    std::string alias;
  };
  struct Sort {
    Syntax value;
    bool descending = false;
    bool nulls_first = false;
  };

  bool distinct = false;
  std::vector<Item> items;
  std::string table;
  std::string table_alias;
  std::optional<Syntax> where;
  std::vector<Syntax> groups;
  std::optional<Syntax> having;
  std::vector<Sort> sorts;
  std::optional<Syntax> limit;
  std::optional<Syntax> offset;
};

struct Statement {
  Lifted text;
  std::shared_ptr<const Select> select;
};

// Reads one SELECT with PostgreSQL's grammar. What a Select cannot hold is refused by name, and no expression is more
// than 64 deep. Safe on any bytes, and from any thread.
Result<Statement> parse(std::string_view sql);

}  // namespace th::query
