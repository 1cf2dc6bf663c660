#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/result.h"

// What PostgreSQL sends: version 1 of the protocol of its plugin pgoutput, and the text format of COPY. The parsers are
// safe on any bytes, into which their results point.
namespace th::follow::pg {

struct Field {
  // An update leaves out a value that is stored out of line, if it has not changed.
  enum class Kind : std::uint8_t { text, null, unchanged };

  Kind kind = Kind::text;
  std::string_view text;
};
using Tuple = std::vector<Field>;

// All that was committed before `sent` has been sent.
struct Keepalive {
  std::uint64_t sent = 0;
  std::int64_t time_us = 0;  // Since 1970, like the next.
  bool wants_reply = false;
};
struct Begin {
  std::uint64_t commit = 0;  // Where the transaction's commit starts in the log.
  std::int64_t time_us = 0;
  std::uint32_t transaction = 0;
};
struct Commit {
  std::uint64_t end = 0;
  std::int64_t time_us = 0;
};
// It comes before a table's first change, and again when the table has been altered.
struct Relation {
  struct Column {
    std::string name;
    bool in_identity = false;
  };
  std::uint32_t id = 0;
  std::vector<Column> columns;
};
// An insert has only `after`, and a delete only `before`. An update has `before` if it may have changed the identity.
struct Change {
  std::uint32_t relation = 0;
  bool is_update = false;
  std::optional<Tuple> before;
  std::optional<Tuple> after;
};
struct Truncate {
  std::vector<std::uint32_t> relations;
};
struct Remark {};  // Of an origin or a type.

using Message = std::variant<Keepalive, Begin, Commit, Relation, Change, Truncate, Remark>;
Result<Message> parse_message(std::string_view bytes);

// Lets the server forget its log before `released`, unless that is zero. It shuts down only once `released`, or else
// `received`, is all that it has sent.
Bytes status_update(std::uint64_t received, std::uint64_t released, bool wants_reply);

// One line of COPY. It undoes the escapes in place.
void parse_copy_line(std::string& line, Tuple& fields);
// The reverse, for people.
std::string spell(const Tuple& fields);

}  // namespace th::follow::pg
