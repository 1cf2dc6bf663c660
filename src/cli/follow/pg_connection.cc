#include "cli/follow/pg_connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "base/contains.h"
#include "cli/follow/follower.h"

namespace th::follow {
namespace {

constexpr Duration kStopCheckInterval = 100ms;
constexpr Duration kSilenceCheckInterval = 10s;
constexpr int kMostStalledChecks = 3;

const char* reason_of(std::string_view state) {
  if (state == "55P03" || state == "40P01") return kPgLocked;
  return state.starts_with("22") ? kBadPgData : "postgres";
}

// By its SQLSTATE. The classes are those of connections, rollbacks, shortages and operators. The slot may be in use,
// a lock be held, or the table have been renamed since the session found it.
bool may_pass(std::string_view state) {
  return state == "55006" || state == "55P03" || state == "42P01" ||
         contains(std::array<std::string_view, 4>{"08", "40", "53", "57"}, state.substr(0, 2));
}

// libpq quotes what it cannot parse. After a bare @ or / in a password, it quotes the rest as a host, port or database.
Result<> check_url(const std::string& url) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> parsed(PQconninfoParse(url.c_str(), nullptr),
                                                                            PQconninfoFree);
  const std::size_t user_end = url.find_first_of("@/", url.find("//") + 2);
  const std::size_t stray = user_end == std::string::npos ? user_end : url.find('@', user_end + 1);
  if (parsed && stray >= url.find('?', user_end)) return {};
  return fail(Code::bad_request, "usage",
              "the URL of PostgreSQL is malformed or has an unknown setting; it is not shown, as it may have a "
              "password. In a name or a password, write % as %25, @ as %40 and / as %2F");
}

}  // namespace

std::string spell_lsn(Lsn lsn) { return fmt::format("{:X}/{:X}", lsn >> 32, lsn & UINT32_MAX); }

Lsn parse_lsn(const std::string& text) {
  const std::size_t slash = text.find('/');
  std::uint32_t high = 0;
  std::uint32_t low = 0;
  const bool fits = slash != std::string::npos && absl::SimpleHexAtoi(text.substr(0, slash), &high) &&
                    absl::SimpleHexAtoi(text.substr(slash + 1), &low);
  return fits ? Lsn{high} << 32 | low : 0;
}

std::uint32_t parse_id(const std::string& text) {
  std::uint32_t id = 0;
  return absl::SimpleAtoi(text, &id) ? id : 0;
}

Result<PgConnection> PgConnection::open(const std::string& url, Use use) {
  TH_TRY(check_url(url));
  // The URL overrides what stands before it. With these, a server that has vanished is noticed within half a minute.
  const std::array<std::pair<const char*, const char*>, 9> settings{
      {{"fallback_application_name", "tallyhost"},
       {"connect_timeout", "10"},
       {"keepalives_idle", "10"},
       {"keepalives_interval", "5"},
       {"tcp_user_timeout", "30000"},
       {"dbname", url.c_str()},
       {"replication", use == Use::replication ? "database" : "off"},
       {"client_encoding", "UTF8"},
       {nullptr, nullptr}}};
  std::vector<const char*> names;
  std::vector<const char*> values;
  for (const auto& [name, value] : settings) {
    names.push_back(name);
    values.push_back(value);
  }
  PgConnection opened(PQconnectdbParams(names.data(), values.data(), /*expand_dbname=*/1));
  if (PQstatus(opened.connection_.get()) != CONNECTION_OK) return opened.failure();
  // Without row security, a copy that a policy would cut short fails.
  const Rows backend = TH_TRY(opened.run(
      "SET DateStyle = ISO; SET TimeZone = UTC; SET IntervalStyle = iso_8601; SET extra_float_digits = 3; "
      "SET bytea_output = hex; SET row_security = off; SET statement_timeout = 0; SET client_min_messages = error; "
      "SET jit = off; SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('lock_timeout', "
      "'transaction_timeout', 'idle_in_transaction_session_timeout'); "
      "SELECT pg_backend_pid(), clock_timestamp(), pg_is_in_recovery()"));
  opened.url_ = url;
  opened.backend_ = Backend{parse_id(backend.at(0).at(0)), backend.at(0).at(1), backend.at(0).at(2) == "t"};
  return opened;
}

Result<std::string> PgConnection::literal(std::string_view text) {
  const decltype(message_) escaped(PQescapeLiteral(connection_.get(), text.data(), text.size()), PQfreemem);
  if (!escaped) return fail(Code::bad_request, "usage", "{}", failure().error().detail);
  return escaped.get();
}

Result<PgConnection::Rows> PgConnection::execute(const std::string& statement) {
  if (PQsendQuery(connection_.get(), statement.c_str()) == 0) return failure();
  note_progress();
  return await_result();
}

// Gives the last statement's. Making a slot waits for every open transaction, so a signal ends the wait.
Result<PgConnection::Rows> PgConnection::await_result() {
  Result<Rows> rows;
  while (true) {
    while (PQisBusy(connection_.get()) != 0) {
      if (is_stopping()) return fail(Code::unavailable, "stopped", "the command was stopped");
      if (const Result<> read = await_input(kStopCheckInterval); !read)
        return rows ? std::unexpected(read.error()) : rows;
    }
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(connection_.get()), PQclear);
    const ExecStatusType status = PQresultStatus(result.get());
    is_streaming_ = status == PGRES_COPY_BOTH;
    if (!result || status == PGRES_COPY_OUT || status == PGRES_COPY_BOTH) return rows;
    if (rows && status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK) rows = failure(result.get());
    if (!rows) continue;
    rows->assign(static_cast<std::size_t>(PQntuples(result.get())), {});
    for (int number = 0; auto& row : *rows) {
      for (int field = 0; field < PQnfields(result.get()); ++field)
        row.emplace_back(PQgetvalue(result.get(), number, field));
      ++number;
    }
  }
}

PgConnection::Fate PgConnection::ask_for_fate() const {
  if (!backend_) return Fate::waits_for_us;  // Only statements that wait for nothing run without one.
  Result<PgConnection> other = open(url_, Use::only_sql);
  if (!other) other = open(url_, Use::replication);  // These have other limits, which may leave room.
  if (!other) return Fate::unknown;
  // A URL with several hosts may lead to a standby, which knows nothing of the primary's processes.
  const std::optional<Backend> asked = std::exchange(other->backend_, std::nullopt);
  if (!asked || (asked->on_standby && !backend_->on_standby)) return Fate::unknown;
  // What a process waits for is shown to the role that logged in, but not to its default role.
  const Result<Rows> found = other->run(
      "SET ROLE NONE; "
      "SELECT wait_event_type, wait_event FROM pg_stat_activity WHERE pid = {} AND (backend_start > '{}') IS NOT TRUE",
      backend_->pid, backend_->seen_at);
  if (!found) return Fate::unknown;
  if (found->empty()) return Fate::gone;
  // A wait for more of the log has the type Client too. A stream answers during it, but the making of a slot does not.
  return found->front().at(is_streaming_ ? 0 : 1).starts_with("Client") ? Fate::waits_for_us : Fate::busy;
}

void PgConnection::note_progress() {
  next_check_ = Clock::now() + kSilenceCheckInterval;
  stalled_checks_ = 0;
}

Result<> PgConnection::check_silence() {
  if (Clock::now() < next_check_) return {};
  const Fate fate = ask_for_fate();
  next_check_ = Clock::now() + kSilenceCheckInterval;
  stalled_checks_ = fate == Fate::waits_for_us ? stalled_checks_ + 1 : 0;
  if ((fate != Fate::gone && stalled_checks_ < kMostStalledChecks) || has_input(0us)) return {};
  // Later statements fail at once.
  shutdown(PQsocket(connection_.get()), SHUT_RDWR);
  return fail(Code::unavailable, "postgres", "a connection is still open, but no longer reaches PostgreSQL");
}

bool PgConnection::has_input(Duration timeout) const {
  pollfd readable{.fd = PQsocket(connection_.get()), .events = POLLIN};
  return poll(&readable, 1, static_cast<int>(timeout / 1ms)) > 0;
}

Result<> PgConnection::await_input(Duration timeout) {
  if (has_input(timeout)) note_progress();
  TH_TRY(check_silence());
  return PQconsumeInput(connection_.get()) != 0 ? Result<>() : failure();
}

Result<PgConnection::Received> PgConnection::receive(Duration timeout) {
  char* bytes = nullptr;
  int size = PQgetCopyData(connection_.get(), &bytes, /*async=*/1);
  if (size == 0) {
    TH_TRY(await_input(timeout));
    size = PQgetCopyData(connection_.get(), &bytes, /*async=*/1);
  }
  message_.reset(bytes);
  if (size != 0) note_progress();
  if (size > 0) return Received{std::string_view(bytes, static_cast<std::size_t>(size))};
  if (size == 0) return Received{};
  if (size != -1) return failure();
  std::ignore = TH_TRY(await_result());
  return Received{.ended = true};
}

Result<std::optional<std::string_view>> PgConnection::next_line() {
  while (!is_stopping())
    if (const auto [message, ended] = TH_TRY(receive(kStopCheckInterval)); message || ended) return message;
  return fail(Code::unavailable, "stopped", "the command was stopped");
}

Result<> PgConnection::send(std::string_view message) {
  const bool sent = PQputCopyData(connection_.get(), message.data(), static_cast<int>(message.size())) == 1 &&
                    PQflush(connection_.get()) == 0;
  return sent ? Result<>() : failure();
}

std::unexpected<Error> PgConnection::failure(const PGresult* result) const {
  const char* const state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  std::string text = result != nullptr ? PQresultErrorMessage(result) : PQerrorMessage(connection_.get());
  std::ranges::replace_if(text, absl::ascii_iscntrl, ' ');
  absl::RemoveExtraAsciiWhitespace(&text);
  return fail(state == nullptr || may_pass(state) ? Code::unavailable : Code::failed,
              reason_of(state == nullptr ? "" : state), "PostgreSQL: {}", text);
}

}  // namespace th::follow
