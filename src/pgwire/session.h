#pragma once

#include "pgwire/executor.h"

namespace th::pgwire {

// What a session wants of its node.
struct Request {
  std::string user;
  std::string token;
  Bytes body;                // See Inquiry.
  Duration timeout{};        // Zero for as long as a call may take.
  bool only_checks = false;  // See kCheckHeader.
};

// With this, another connection can cancel a session's statement.
struct CancelKey {
  std::uint32_t process = 0;
  std::uint32_t secret = 0;

  auto operator<=>(const CancelKey&) const = default;
};

// The server's side of one connection, from its first byte on. It touches no socket and no clock: its owner feeds it
// input, sends its output, and runs its requests, one at a time. Safe on any input. One thread.
class Session {
 public:
  struct Options {
    CancelKey key;
    std::uint64_t most_message_bytes = 1_MiB;
    std::optional<Error> refusal;  // Of a log-in, whoever asks. Cancelling still works.
    // Whether the session may keep so much memory in all.
    Fn<bool(std::uint64_t)> fits = [](std::uint64_t /*size_bytes*/) { return true; };
  };

  explicit Session(Options options) : options_(std::move(options)), executor_(output_, std::move(options_.fits)) {}

  // Works until it needs more input, has a request, or has done enough for one turn. Returns how much input it has
  // used; the rest must come again. It may have work to do without any input.
  std::size_t feed(std::string_view input);
  // Whether feed() has stopped only so that others get a turn.
  bool has_yielded() const { return has_yielded_; }
  std::vector<Bytes> take_output() { return output_.take(); }
  // The size of the message that it has seen only the start of, or zero.
  std::uint64_t awaited_bytes() const { return awaited_bytes_; }
  // Refuses that message, and passes over it.
  void refuse_awaited(const Error& error);

  std::optional<Request> take_request();
  bool waits() const { return state_ == State::checking || executor_.waits(); }
  // Only while it waits. An error may come before the request has ended, as when it is cancelled.
  void answer(Result<Bytes> body);

  // Tells the client why the connection ends.
  void end(const Error& cause);
  bool has_ended() const { return state_ == State::ended; }
  bool is_logged_in() const { return state_ == State::ready; }
  // If this connection was made to cancel, whose statement.
  const std::optional<CancelKey>& cancels() const { return cancels_; }
  std::uint64_t held_bytes() const { return executor_.held_bytes() + script_.size(); }

 private:
  enum class State : std::uint8_t { starting, awaiting_password, checking, ready, ended };

  // These give the bytes that they have used, or nothing if they need more.
  std::optional<std::size_t> step(std::string_view input);
  std::optional<std::size_t> take_first_message(std::string_view input);
  std::optional<std::size_t> take_message(std::string_view input);

  Result<> start(std::uint32_t version, Reader fields);
  Result<> take_password(char letter, Reader fields);
  void welcome();
  Result<> dispatch(char letter, Reader fields);
  Result<> take_bind(Reader& fields);
  Result<> take_describe_or_close(char letter, Reader& fields);
  void run_next_statement();
  void settle(const Result<>& outcome);
  void send_ready();
  void report_settings();

  Options options_;
  State state_ = State::starting;
  Output output_;
  Executor executor_;
  query::Session started_;  // Until the log-in.
  std::string user_;
  std::string token_;
  bool wants_check_ = false;
  std::optional<CancelKey> cancels_;
  std::optional<Settings> reported_;

  bool has_yielded_ = false;
  char letter_ = 0;  // Of the latest message.
  std::uint64_t awaited_bytes_ = 0;
  std::uint64_t skipped_bytes_ = 0;  // Still to come, of a message that has been refused.
  bool skips_to_sync_ = false;

  // Of a simple query, until its ReadyForQuery.
  bool runs_script_ = false;
  std::string script_;
  std::string_view script_left_;
};

}  // namespace th::pgwire
