#pragma once

#include "ingest/formats/column_names.h"
#include "query/plan/block.h"

namespace th::query {

// The columns that the expressions of one SELECT can name. The case of a name counts only where it must.
class Scope {
 public:
  // A column of a table becomes a term only once it is named.
  struct Name {
    std::string name;
    std::variant<TermId, Term> value;
    Oid declared = 0;        // See Block::Output.
    bool is_merged = false;  // USING has made it one with a column to its left.
  };
  struct Found {
    Name* column = nullptr;
    bool is_loose = false;  // It differs from the name in more than case, as by an underscore.
  };

  // `outer` is that of the SELECT in whose expression this one stands, or null.
  Scope(Terms& terms, Scope* outer) : terms_(terms), outer_(outer) {}

  // `schema` is null unless these are its columns.
  Result<> add_table(std::string alias, std::vector<Name> columns, const Schema* schema);
  std::size_t tables() const { return tables_.size(); }

  // Among the tables from `first` to `end`. The column is null if there is none.
  Result<Found> find(const Syntax& name, std::size_t first = 0, std::size_t end = SIZE_MAX);
  // For a name that is none of its own.
  Result<TermId> find_outside(const Syntax& name);
  Result<TermId> term_of(const Name& column);
  // What `*` or `owner.*` stands for.
  Result<std::vector<Block::Output>> all_columns(const std::string& owner);

 private:
  struct Named {
    std::string alias;
    std::vector<Name> columns;
    std::optional<ColumnNames> loose;
  };

  static Result<Found> find_in(Named& table, const std::string& name);
  bool has_table(const std::string& alias) const;

  Terms& terms_;
  Scope* const outer_;
  std::vector<Named> tables_;
};

}  // namespace th::query
