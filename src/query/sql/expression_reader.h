#pragma once

#include "query/sql/parse_tree.h"
#include "query/sql/syntax.h"

namespace th::query::parse_tree {

// Reads the expressions of one statement. One thread.
class ExpressionReader {
 public:
  virtual ~ExpressionReader() = default;

  Result<Syntax> read(const Tree& node);
  Result<std::optional<Syntax>> read_if_there(const Tree& object, const char* field);
  Result<std::vector<Syntax>> read_all(const Tree& object, const char* field);
  Result<std::vector<SortClause>> read_sorts(const Tree& object, const char* field);

 protected:
  static constexpr int kMostDepth = 64;

  virtual Result<std::shared_ptr<const Select>> read_subquery(const Tree& node) = 0;
  virtual Result<Over> read_over(const Tree& window) = 0;

  int depth_ = 0;

 private:
  Result<Syntax> read(const std::string& type, const Tree& node);
  Result<Syntax> with(Syntax syntax, const Tree& node, std::initializer_list<const char*> fields);
  Result<Syntax> read_operation(const Tree& node);
  Result<Syntax> read_array_test(const Tree& node, const std::string& sign, bool is_of_all);
  Result<Syntax> read_row_test(const Tree& node, const std::string& kind, const std::string& sign);
  Result<Syntax> read_indirection(const Tree& node);
  Result<Syntax> read_collated(const Tree& node);
  Result<Syntax> read_function(const Tree& node);
  Result<Syntax> read_interval(const Tree& node);
  Result<Syntax> read_cast(const Tree& node);
  Result<Syntax> read_choice(const Tree& node);
  Result<Syntax> read_truth_test(const Tree& node);
  Result<Syntax> read_sublink(const Tree& node);

  std::size_t nodes_ = 0;
};

}  // namespace th::query::parse_tree
