#pragma once

#include "ingest/formats/column_names.h"
#include "query/plan/grouping_sets.h"

namespace th::query {

class Scope;

// What a nested SELECT sees of the one round it.
class Outside {
 public:
  // One in FROM sees the tables beside it only if it is LATERAL. Above `sets`, a column means its key.
  Outside(Context& context, Scope& scope, bool sees_tables, const GroupingSets* sets = nullptr)
      : context_(context), scope_(scope), sees_tables_(sees_tables), sets_(sets) {}

  // From now on, an outer name stands for a column of the domain.
  Result<> open_domain();
  const std::optional<Domain>& domain() const { return domain_; }
  bool is_used() const { return is_used_; }

  Result<TermId> find(const Syntax& name);
  // What stands for an outer term within.
  Result<TermId> pass_in(TermId outer);
  // As Scope::sees().
  bool sees(const Syntax& name) const;

 private:
  Context& context_;
  Scope& scope_;
  const bool sees_tables_;
  const GroupingSets* const sets_;
  bool is_used_ = false;
  std::optional<Domain> domain_;
};

// The columns that the expressions of one SELECT can name. The case of a name counts only where it must.
class Scope {
 public:
  // A column of a table becomes a term only once it is named.
  struct Name {
    std::string name;
    std::variant<TermId, Term> value;
    Oid declared = 0;             // See Block::Output.
    bool is_merged = false;       // USING has made it one with a column to its left.
    std::optional<TermId> joint;  // Of a column that it was made one with: its value without the table's name.
    bool marks_rows = false;      // It is null only where an outer join has found no row of its table.
  };
  struct Found {
    Name* column = nullptr;
    bool is_loose = false;  // It differs from the name in more than case, as by an underscore.
    std::optional<TermId> joint;
  };

  // How often its own columns and outer ones have been named.
  struct Uses {
    std::size_t own = 0;
    std::size_t outer = 0;
  };

  // `outer` may be null.
  Scope(Terms& terms, Outside* outer) : terms_(terms), outer_(outer) {}

  bool has_outside() const { return outer_ != nullptr; }

  // `schema` is null unless these are its columns.
  Result<> add_table(std::string alias, std::vector<Name> columns, const Schema* schema);
  std::size_t tables() const { return tables_.size(); }
  // No outer join leaves out the table that was last added.
  void note_table_in_every_row() { tables_.back().is_in_every_row = true; }
  // Moves the tables from `middle` on to the place `first`.
  void swap_tables(std::size_t first, std::size_t middle);
  // Those that tables from `first` to `middle` share with the tables after them.
  std::vector<std::string> common_names(std::size_t first, std::size_t middle);

  // Among the tables from `first` to `end`. The column is null if there is none.
  Result<Found> find(const Syntax& name, std::size_t first = 0, std::size_t end = SIZE_MAX);
  // Whether a column here or outside has this name, but for its case.
  bool sees(const Syntax& name, bool sees_tables = true);
  // For a name that is none of its own.
  Result<TermId> find_outside(const Syntax& name, bool sees_tables = true);
  Result<TermId> term_of(const Name& column);
  Result<TermId> term_of(const Found& found);
  Uses uses() const { return uses_; }
  // For count(owner.*): a value that is null only where an outer join has found no row.
  Result<TermId> mark_of_rows(const std::string& owner);
  // What `*` or `owner.*` stands for.
  Result<std::vector<Block::Output>> all_columns(const std::string& owner);
  // All that can be named, for a join in brackets.
  Result<std::vector<Block::Output>> all_names();

 private:
  struct Named {
    std::string alias;
    std::vector<Name> columns;
    std::optional<ColumnNames> loose;
    bool is_in_every_row = false;
  };

  static Result<Found> find_in(Named& table, const std::string& name);
  bool has_table(const std::string& alias) const;

  Terms& terms_;
  Outside* const outer_;
  std::vector<Named> tables_;
  Uses uses_;
};

}  // namespace th::query
