#pragma once

#include <memory>

#include "pgwire/command.h"
#include "pgwire/holdings.h"

namespace th::pgwire {

struct Statement {
  Command command;
  std::vector<std::uint32_t> parameter_types;  // Zero until it has been declared or inferred.
  std::optional<std::vector<Field>> fields;    // As the client was last told.
  Holdings::Part memory;
};

// The whole answer of a statement, which leaves in one piece or in several.
class Rows {
 public:
  Rows(Reply reply, Holdings::Part memory) : reply_(std::move(reply)), memory_(std::move(memory)) {}

  const std::vector<Field>& fields() const { return reply_.description.fields; }
  std::uint64_t taken() const { return taken_; }
  std::uint64_t left() const { return reply_.description.rows - taken_; }
  // The messages of the next rows, of which there are that many.
  Bytes take(std::uint64_t count);

 private:
  Reply reply_;
  Holdings::Part memory_;
  std::uint64_t taken_ = 0;
  std::size_t taken_bytes_ = 0;
};

// A statement with its parameters, or a cursor. Its query runs when the first row or description is wanted.
struct Portal {
  enum class Life : std::uint8_t { transaction, past_a_commit, session };

  std::shared_ptr<Statement> statement;
  std::vector<query::Parameter> parameters;
  Formats formats;
  Life life = Life::transaction;
  bool is_cursor = false;  // DECLARE has described it. It runs at the first FETCH, which names the format.
  bool has_run = false;
  // The whole answer has met this cap. The portal may then have only the first rows, and gives this after them.
  std::optional<Error> too_large;
  std::optional<Rows> rows;
  Holdings::Part memory;

  // How many of so many rows there are. It has its rows.
  Result<std::uint64_t> next_rows(std::uint64_t wanted) const;
};

}  // namespace th::pgwire
