#pragma once

#include "query/postgres/types.h"
#include "query/run/relation.h"

namespace th::query {

// What a client is told of a column. Every value fits its type.
struct Heading {
  enum class Sort : std::uint8_t { int32, int64, decimal, float64, boolean, string, timestamp, date, interval, time };

  std::string name;
  Sort sort = Sort::string;
  std::uint8_t precision = 0;  // Of a decimal. Zero if its scale goes by a parameter's value.
  std::uint8_t scale = 0;
  // PostgreSQL's type. An array is a string in PostgreSQL's form, and a `timestamp` is what a local clock shows.
  Oid oid = oid::kText;
  std::string array_type;  // As type_name() spells it, if it is an array.

  // As a schema spells it.
  std::string type_name() const;
};

// The result of a statement, apart from any format. No cell has overflown.
struct Answer {
  std::vector<Heading> headings;
  Relation rows;
  bool lists_rows = false;   // It copies rows of a table, and does not only add them up.
  bool names_tables = true;  // Of users or of the catalog.
};

// An error if an answer of so many bytes passes its cap.
Result<> check_answer_size(std::uint64_t size_bytes, const abi::Budget& budget);

// {"columns": [{"name", "type"}], "rows": [{name: value}]}. A name that is taken gets a number, as in id_1.
Result<std::string> to_json(const Answer& answer, const Allowance& allowance);

}  // namespace th::query
