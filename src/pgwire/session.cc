#include "pgwire/session.h"

#include <absl/strings/ascii.h>

#include "base/codec.h"
#include "pgwire/tokens.h"

namespace th::pgwire {
namespace {

constexpr std::uint32_t kVersion = 3 << 16;
constexpr std::uint32_t kMostBytesBeforeLogIn = 10'000;  // As in PostgreSQL.
constexpr std::uint32_t kMostSkippedBytes = 1_GiB;       // Likewise. A larger size is taken for garbage.
constexpr int kStepsOfATurn = 64;
constexpr std::uint64_t kOutputOfATurnBytes = 64_KiB;
constexpr Duration kLogInTimeout = 10s;

template <class Item, class Read>
std::vector<Item> read_list(Reader& fields, Read read) {
  std::vector<Item> items;
  for (auto count = fields.number<std::uint16_t>(); count > 0 && fields.is_sound(); --count) items.push_back(read());
  return items;
}

Result<Formats> read_formats(Reader& fields) {
  const auto codes = read_list<std::uint16_t>(fields, [&] { return fields.number<std::uint16_t>(); });
  if (std::ranges::any_of(codes, [](std::uint16_t code) { return code > 1; }))
    return refuse("invalid_parameter_value", "a format is 0 for text, or 1 for binary");
  return Formats{{codes.begin(), codes.end()}};
}

}  // namespace

std::size_t Session::feed(std::string_view input) {
  std::size_t used = 0;
  has_yielded_ = false;
  for (int steps = 0; !has_ended() && !waits(); ++steps) {
    has_yielded_ = steps == kStepsOfATurn || output_.size_bytes() >= kOutputOfATurnBytes;
    if (has_yielded_) break;
    const std::optional<std::size_t> more = step(input.substr(used));
    if (!more) {
      executor_.await_client();
      break;
    }
    used += *more;
  }
  return has_ended() ? input.size() : used;
}

std::optional<std::size_t> Session::step(std::string_view input) {
  if (runs_script_) return run_next_statement(), 0;
  if (input.empty()) return std::nullopt;
  if (skipped_bytes_ == 0) return state_ == State::starting ? take_first_message(input) : take_message(input);
  const std::size_t skipped = std::min(skipped_bytes_, input.size());
  skipped_bytes_ -= skipped;
  return skipped;
}

// ---- Logging in

std::optional<std::size_t> Session::take_first_message(std::string_view input) {
  if (input.size() < sizeof(std::uint32_t)) return std::nullopt;
  const auto size = Reader(input).number<std::uint32_t>();
  if (size < kEncryptionRequestBytes || size > kMostBytesBeforeLogIn)
    return end(refuse("protocol_violation", "invalid length of startup packet").error()), 0;
  if (input.size() < size) return std::nullopt;
  Reader fields(input.substr(sizeof size, size - sizeof size));
  const auto version = fields.number<std::uint32_t>();
  if (version == kTlsRequest || version == kGssRequest) {
    output_.bytes() += 'N';  // On a node with TLS, a client has had its answer at the door.
  } else if (version == kCancelRequest) {
    cancels_ = {fields.number<std::uint32_t>(), fields.number<std::uint32_t>()};
    state_ = State::ended;
  } else if (const Result<> started = start(version, fields); !started) {
    end(started.error());
  }
  return size;
}

Result<> Session::start(std::uint32_t version, Reader fields) {
  if (version >> 16 != kVersion >> 16)
    return refuse("feature_not_supported", "unsupported frontend protocol {}.{}", version >> 16, version & 0xffff);
  if (options_.refusal) return std::unexpected(*options_.refusal);
  Settings wishes;
  std::vector<std::string_view> extensions;
  for (std::string_view name; !(name = fields.text()).empty();) {
    const std::string_view value = fields.text();
    if (name == "user" || name == "database") {
      (name == "user" ? started_.user : started_.database) = value;
    } else if (name == "options") {
      wishes.merge(TH_TRY(read_options(value)));
    } else if (name.starts_with("_pq_.")) {
      extensions.push_back(name);
    } else if (name != "replication" || value != "false") {
      wishes[absl::AsciiStrToLower(std::string(name))] = value;
    }
  }
  TH_TRY(fields.finish());
  if (started_.user.empty()) return refuse("invalid_authorization_specification", "give a principal as the user");
  if (started_.database.empty()) started_.database = started_.user;
  TH_TRY(check_size(wishes));
  for (const auto& [name, value] : wishes) {
    if (auto checked = TH_TRY(check_setting(name, value, started_.user))) started_.settings[name] = *std::move(checked);
  }
  if (version != kVersion || !extensions.empty()) {
    Message message = output_.message('v');
    message.number(kVersion).number<std::int32_t>(extensions.size());
    for (const std::string_view name : extensions) message.text(name);
  }
  // A node has only the hashes of tokens, so it needs the token itself.
  output_.message('R').number<std::int32_t>(3);
  state_ = State::awaiting_password;
  return {};
}

Result<> Session::take_password(char letter, Reader fields) {
  if (letter != 'p') return refuse("protocol_violation", "expected a password, which is the principal's token");
  token_ = fields.text();
  TH_TRY(fields.finish());
  user_ = started_.user;
  wants_check_ = true;
  state_ = State::checking;
  return {};
}

void Session::welcome() {
  state_ = State::ready;
  started_.backend_pid = options_.key.process;
  executor_.log_in(std::move(started_));
  output_.message('R').number<std::int32_t>(0);
  report_settings();
  output_.message('K').number(options_.key.process).number(options_.key.secret);
  send_ready();
}

// ---- Messages

std::optional<std::size_t> Session::take_message(std::string_view input) {
  if (input.size() < kHeadBytes) return std::nullopt;
  letter_ = input[0];
  const auto size = Reader(input.substr(1)).number<std::uint32_t>();
  if (!std::string_view("BCDEFHPQSXcdfp").contains(letter_))
    return end(refuse("protocol_violation", "invalid frontend message type {}", std::uint8_t(letter_)).error()), 0;
  if (size < sizeof size || size > (is_logged_in() ? kMostSkippedBytes : kMostBytesBeforeLogIn))
    return end(refuse("protocol_violation", "invalid message length").error()), 0;
  awaited_bytes_ = 1 + size;
  if (letter_ == 'X') return state_ = State::ended, 0;
  if (is_logged_in() && size > options_.most_message_bytes) {
    refuse_awaited(
        refuse("program_limit_exceeded", "a message may have {} bytes", options_.most_message_bytes).error());
    return 0;
  }
  if (input.size() < awaited_bytes_) return std::nullopt;
  const Reader fields(input.substr(kHeadBytes, size - sizeof size));
  if (!is_logged_in()) {
    if (const Result<> taken = take_password(letter_, fields); !taken) end(taken.error());
  } else if (!skips_to_sync_ || letter_ == 'S') {
    settle(dispatch(letter_, fields));
  }
  return std::exchange(awaited_bytes_, 0);
}

void Session::refuse_awaited(const Error& error) {
  skipped_bytes_ = std::exchange(awaited_bytes_, 0);
  if (letter_ == 'S') return end(error);
  if (!skips_to_sync_) settle(std::unexpected(error));
}

Result<> Session::dispatch(char letter, Reader fields) {
  switch (letter) {
    case 'Q': {
      const std::string_view script = fields.text();
      TH_TRY(fields.finish());
      script_left_ = script_ = script;
      runs_script_ = true;
      return is_blank(script) ? executor_.query("") : Result<>();
    }
    case 'P': {
      const std::string name(fields.text());
      const std::string_view sql = fields.text();
      auto types = read_list<std::uint32_t>(fields, [&] { return fields.number<std::uint32_t>(); });
      TH_TRY(fields.finish());
      return executor_.parse(name, sql, std::move(types));
    }
    case 'B':
      return take_bind(fields);
    case 'C':
    case 'D':
      return take_describe_or_close(letter, fields);
    case 'E': {
      const std::string name(fields.text());
      const auto limit = fields.number<std::int32_t>();
      TH_TRY(fields.finish());
      return executor_.execute(name, std::max(limit, 0));
    }
    case 'S':
      skips_to_sync_ = false;
      send_ready();
      return {};
    case 'F':
      return refuse("feature_not_supported", "the call of a function by its number is not supported");
    case 'p':
      end(refuse("protocol_violation", "the session has its password already").error());
      return {};
    default:  // Output is flushed anyway, and PostgreSQL too passes over the data of a COPY that it has refused.
      return {};
  }
}

Result<> Session::take_bind(Reader& fields) {
  Executor::Binding binding{std::string(fields.text()), std::string(fields.text()), TH_TRY(read_formats(fields))};
  binding.values = read_list<std::optional<std::string>>(fields, [&]() -> std::optional<std::string> {
    const auto size = fields.number<std::uint32_t>();
    return size == UINT32_MAX ? std::nullopt : std::optional<std::string>(fields.bytes(size));
  });
  binding.formats = TH_TRY(read_formats(fields));
  TH_TRY(fields.finish());
  return executor_.bind(std::move(binding));
}

Result<> Session::take_describe_or_close(char letter, Reader& fields) {
  const char kind = fields.number<char>();
  const std::string name(fields.text());
  TH_TRY(fields.finish());
  if (kind != 'S' && kind != 'P') return refuse("protocol_violation", "invalid subtype {}", std::uint8_t(kind));
  if (letter == 'D') return kind == 'S' ? executor_.describe_statement(name) : executor_.describe_portal(name);
  kind == 'S' ? executor_.close_statement(name) : executor_.close_portal(name);
  output_.message('3');
  return {};
}

void Session::run_next_statement() {
  const std::optional<StatementText> statement = take_statement(script_left_);
  statement ? settle(executor_.query(statement->sql)) : send_ready();
}

void Session::settle(const Result<>& outcome) {
  if (outcome) return;
  executor_.fail();
  put_error(output_.bytes(), Severity::error, outcome.error());
  if (letter_ == 'Q' || letter_ == 'F') return send_ready();
  skips_to_sync_ = true;
}

void Session::send_ready() {
  runs_script_ = false;
  script_left_ = {};
  std::string().swap(script_);
  executor_.sync();
  report_settings();
  output_.message('Z').number(std::to_underlying(executor_.transaction().status()));
}

void Session::report_settings() {
  const Settings& settings = executor_.transaction().settings();
  if (reported_ == settings) return;
  for (const std::string_view name : reported_settings()) {
    const auto now = *show_setting(name, settings, user_);
    if (!reported_ || show_setting(name, *reported_, user_) != now)
      output_.message('S').text(now.first).text(now.second);
  }
  reported_ = settings;
}

// ---- Requests

std::optional<Request> Session::take_request() {
  if (std::exchange(wants_check_, false)) return Request{user_, token_, {}, kLogInTimeout};
  const std::optional<Inquiry> inquiry = executor_.take_inquiry();
  if (!inquiry) return std::nullopt;
  return Request{user_, token_, encode(*inquiry), statement_timeout_of(inquiry->session.settings),
                 executor_.only_checks()};
}

void Session::answer(Result<Bytes> body) {
  const bool is_unknown = !body && body.error().code == Code::unauthenticated;
  if (state_ == State::checking) {
    if (body == kOfStandby) started_.settings["in_hot_standby"] = "on";
    if (body) return welcome();
    if (!is_unknown) return end(refuse("cannot_connect_now", "{}", body.error().detail).error());
    return end(refuse("invalid_password", "password authentication failed: {}", body.error().detail).error());
  }
  if (is_unknown || (!body && body.error().reason == "handed_over")) return end(body.error());
  if (body && executor_.only_checks()) return settle(executor_.resume(Reply()));
  settle(executor_.resume(body ? Reply::from_body(*std::move(body)) : std::unexpected(std::move(body).error())));
}

void Session::end(const Error& cause) {
  if (std::exchange(state_, State::ended) == State::ended) return;
  executor_.fail();
  put_error(output_.bytes(), Severity::fatal, cause);
}

}  // namespace th::pgwire
