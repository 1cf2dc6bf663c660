#pragma once

#include <memory>

#include "pgwire/command.h"
#include "pgwire/holdings.h"
#include "pgwire/settings.h"

namespace th::pgwire {

struct Statement {
  Command command;
  std::vector<std::uint32_t> parameter_types;  // Zero until it has been declared or inferred.
  std::optional<std::vector<Field>> fields;    // As the client was last told.
  Holdings::Part memory;
  Holdings::Part memory_of_fields;
  bool has_fixed_digits = false;  // Before kPinningLevel, those of a numeric field may go by the parameters' values.

  Result<> keep_fields(std::vector<Field> told, Holdings& holdings);
};

// The whole answer of a statement, which leaves in one piece or in several.
class Rows {
 public:
  static Result<Rows> keep(Reply reply, Holdings& holdings);

  const std::vector<Field>& fields() const { return reply_.description.fields; }
  std::uint64_t taken() const { return taken_; }
  std::uint64_t left() const { return reply_.description.rows - taken_; }
  // The messages of the next rows, of which there are that many.
  Bytes take(std::uint64_t count);
  // Passes over some rows, and gives the next. If there is no room for those, it has not moved.
  Result<Rows> split(std::uint64_t skipped, std::uint64_t count, Holdings& holdings);

 private:
  std::size_t after_rows(std::size_t start, std::uint64_t count) const;

  Reply reply_;
  Holdings::Part memory_;
  Holdings::Part memory_of_fields_;
  std::uint64_t taken_ = 0;
  std::size_t taken_bytes_ = 0;
};

// A statement with its parameters, or a cursor. Its query runs when the first row or description is wanted.
struct Portal {
  enum class Life : std::uint8_t { transaction, past_a_commit, session };

  std::shared_ptr<Statement> statement;
  std::vector<query::Parameter> parameters;
  Formats formats;
  // These two are as at its Bind or DECLARE.
  Settings settings;
  Since<kPinningLevel, std::int64_t> now_us;
  Life life = Life::transaction;
  bool is_cursor = false;  // DECLARE has described it. It runs at the first FETCH, which names the format.
  bool has_run = false;
  // The whole answer has met this cap. The portal may then have only the first rows, and gives this after them.
  std::optional<Error> too_large;
  std::optional<Rows> rows;
  std::shared_ptr<const Statement> fetched_from;  // If it is a FETCH, the query whose rows those are.
  Holdings::Part memory;

  // How many of so many rows there are. It has its rows.
  Result<std::uint64_t> next_rows(std::uint64_t wanted) const;
};

}  // namespace th::pgwire
