#pragma once

#include <postgresql/libpq-fe.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"

namespace th::follow {

using Lsn = std::uint64_t;  // A place in PostgreSQL's log.
std::string spell_lsn(Lsn lsn);
// Zero for anything else than an LSN.
Lsn parse_lsn(const std::string& text);
// The same for the id of an object or a transaction.
std::uint32_t parse_id(const std::string& text);

// The reason of an error that is about a value.
inline constexpr const char* kBadPgData = "postgres_data";

// And that of a wait for a lock that was given up.
inline constexpr const char* kPgLocked = "postgres_locked";

// A connection for logical replication, which also takes SQL. Values come as text, spelled the same on any server.
// An error is Code::unavailable if it may pass. One thread.
class PgConnection {
 public:
  using Rows = std::vector<std::vector<std::string>>;  // A null is empty.

  enum class Use : std::uint8_t { replication, only_sql };
  static Result<PgConnection> open(const std::string& url, Use use = Use::replication);

  // After COPY or START_REPLICATION, it gives no rows, and receive() has the data.
  template <class... Arguments>
  Result<Rows> run(fmt::format_string<Arguments...> statement, Arguments&&... arguments) {
    return execute(fmt::format(statement, std::forward<Arguments>(arguments)...));
  }
  // It takes what follows FROM in a query.
  template <class... Arguments>
  Result<bool> has_row(fmt::format_string<Arguments...> from, Arguments&&... arguments) {
    return !TH_TRY(run("SELECT FROM {} LIMIT 1", fmt::format(from, std::forward<Arguments>(arguments)...))).empty();
  }
  Result<std::string> literal(std::string_view text);

  struct Received {
    std::optional<std::string_view> message;  // It lasts until the next call.
    bool ended = false;
  };
  // Waits up to `timeout` if no message has arrived.
  Result<Received> receive(Duration timeout);
  // Waits for the next line of COPY, if there is one more.
  Result<std::optional<std::string_view>> next_line();
  Result<> send(std::string_view message);

 private:
  explicit PgConnection(PGconn* connection) : connection_(connection, PQfinish) {}
  Result<Rows> execute(const std::string& statement);
  Result<Rows> await_result();
  Result<> await_input(Duration timeout);
  std::unexpected<Error> failure(const PGresult* result = nullptr) const;

  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
  std::unique_ptr<char, decltype(&PQfreemem)> message_{nullptr, PQfreemem};
};

}  // namespace th::follow
