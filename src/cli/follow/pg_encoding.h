#pragma once

#include <map>

#include "cli/follow/pg_connection.h"
#include "cli/follow/pg_messages.h"

namespace th::follow {

// Turns a database's bytes into UTF-8. If the server did that, one byte without such a form would end the whole log,
// even in a column that is not followed. It asks the server once for each character. One thread.
class PgEncoding {
 public:
  // After the first statement, a connection gives the database's own bytes, until the second.
  static constexpr std::string_view kRaw = "SET client_encoding = SQL_ASCII";
  static constexpr std::string_view kConverted = "SET client_encoding = UTF8";

  // It is that of the connection's database, to which the URL leads.
  PgEncoding(std::string url, const PgConnection& connection)
      : url_(std::move(url)), name_(connection.server_encoding()) {}

  bool changes(std::string_view text) const;
  // None if it has no such form.
  Result<std::optional<std::string>> to_utf8(std::string_view text);
  // One without such a form becomes empty.
  Result<> convert_names(pg::Relation& relation);

 private:
  std::size_t size_of_character(unsigned char first) const;
  Result<std::string> ask(std::string_view character);

  std::string url_;
  std::string name_;
  std::optional<PgConnection> connection_;
  std::map<std::string, std::string, std::less<>> characters_;  // One without a form is empty.
};

}  // namespace th::follow
