#pragma once

#include <optional>

#include "base/level.h"
#include "pgwire/messages.h"
#include "query/postgres/session.h"
#include "query/sql/literals.h"

// A statement as a call. It enters the node as a request to /v1/query, so rights, admission, metrics and the audit log
// need no case for it. Its coordinator writes the rows as the client wants them, and the node passes those bytes on.
namespace th::pgwire {

// Names the user whose token the request must have. No request over HTTP can have a header with a colon.
inline constexpr std::string_view kUserHeader = ":postgres-user";
inline constexpr std::string_view kOfStandby = "standby";  // The body that a standby gives to a log-in.
// With it, the query of the body does not run. It is only refused unless the user may still read its tables.
inline constexpr std::string_view kCheckHeader = ":postgres-check";
// As the call's path, it says that the body is an Inquiry.
inline constexpr std::string_view kPath = "/postgres";

struct CopyFormat {
  enum class Kind : std::uint8_t { text, csv, binary };

  Kind kind = Kind::text;
  bool has_header = false;
  std::uint8_t delimiter = '\t';
  std::uint8_t quote = '"';
  std::string null;
};

// The body of the call. A request without one only checks the token.
struct Inquiry {
  std::string sql;
  query::Session session;
  std::vector<std::uint32_t> parameter_types;  // Zero if unknown.
  bool only_describes = false;

  std::vector<query::Parameter> parameters;
  Formats formats;
  std::vector<std::uint32_t> promised_types;  // Of the columns, if the client will not be told again.
  std::optional<CopyFormat> copy;
  std::uint64_t most_rows = UINT64_MAX;
  Since<kPinningLevel, std::int64_t> now_us;  // For a cursor, that of its Description.
};

struct Description {
  std::vector<Field> fields;
  std::vector<std::uint32_t> parameter_types;
  std::uint64_t rows = 0;
  Since<kPinningLevel, std::int64_t> now_us;  // When it was only described.
};

// The body of its result is the messages, the description, and that one's size in four bytes. So neither end copies
// the rows.
struct Reply {
  Description description;
  Bytes messages;  // A DataRow for each row, or the CopyData of all.

  Bytes into_body() &&;
  static Result<Reply> from_body(Bytes body);
};

}  // namespace th::pgwire
