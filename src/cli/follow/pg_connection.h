#pragma once

#include <postgresql/libpq-fe.h>

#include <chrono>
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
// That of a statement that has given up waiting for a lock.
inline constexpr const char* kPgLocked = "postgres_locked";

// For two connections of one session that have reached different runs of the server.
inline std::unexpected<Error> server_restarted() {
  return fail(Code::unavailable, "postgres", "PostgreSQL has just been restarted, or the URL leads to two servers");
}

// A connection for logical replication, which also takes SQL. Values come as text, spelled the same on any server.
// An error is Code::unavailable if it may pass. One thread.
//
// A relay can keep a connection open that leads nowhere. Silence alone proves nothing, as a statement may wait for a
// lock for hours. So during a silence, the server is asked over a new connection what has become of this one.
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
  std::string server_encoding() const { return PQparameterStatus(connection_.get(), "server_encoding"); }
  // Of the server's process.
  std::uint32_t pid() const { return backend_.value_or(Backend()).pid; }
  int server_version() const { return PQserverVersion(connection_.get()); }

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

  struct Backend {
    std::uint32_t pid = 0;
    std::string seen_at;  // By the server's clock. A later process may get the same id.
    bool on_standby = false;
  };
  enum class Fate : std::uint8_t {
    unknown,
    busy,
    waits_for_us,
    gone,
  };

  Fate ask_for_fate() const;
  void note_progress();
  Result<> check_silence();
  bool has_input(Duration timeout) const;
  Result<Rows> execute(const std::string& statement);
  Result<Rows> await_result();
  Result<> await_input(Duration timeout);
  std::unexpected<Error> failure(const PGresult* result = nullptr) const;

  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
  std::unique_ptr<char, decltype(&PQfreemem)> message_{nullptr, PQfreemem};
  std::string url_;
  std::optional<Backend> backend_;  // Once open() has ended.
  bool is_streaming_ = false;       // Its reader then keeps asking for replies.
  std::chrono::steady_clock::time_point next_check_;
  int stalled_checks_ = 0;  // In a row, at which each side waited for the other.
};

}  // namespace th::follow
