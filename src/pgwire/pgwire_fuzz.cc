#include "base/check.h"
#include "pgwire/parameters.h"
#include "pgwire/test_node.h"

namespace th::pgwire {
namespace {

using namespace std::string_view_literals;

// All that a session says after a log-in consists of whole messages.
void check_framing(std::string_view output) {
  for (Reader messages(output); messages.has_more();) {
    messages.bytes(1);
    messages.bytes(messages.number<std::uint32_t>() - sizeof(std::uint32_t));
    TH_CHECK(messages.is_sound());
  }
}

Bytes converse(std::string_view input) {
  Session session({.most_message_bytes = 4_KiB, .fits = [](std::uint64_t size_bytes) { return size_bytes < 16_KiB; }});
  Bytes output;
  for (bool has_more = true; has_more;) {
    input.remove_prefix(session.feed(input));
    has_more = session.has_yielded() || session.waits();
    for (const Bytes& piece : session.take_output()) output += piece;
    if (const std::optional<Request> request = session.take_request()) session.answer(answer_request(*request));
  }
  return output;
}

// The first byte of a line is a message's letter, and in the rest a bar stands for a zero. So sizes are right.
Bytes framed(std::string_view lines) {
  Bytes messages;
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, lines.find('\n', 1));
    lines.remove_prefix(std::min(line.size() + 1, lines.size()));
    const Message message(messages, line[0]);
    std::ranges::replace_copy(line.substr(1), std::back_inserter(messages), '|', '\0');
  }
  return messages;
}

// Each byte picks a message that is well formed, so that long orders of them are tried.
Bytes picked(std::string_view picks) {
  static const auto* const kMessages =
      new std::vector<Bytes>{framed("S"),
                             framed("P|select a, b, e from t where g < $1|||"),
                             framed("Ps|select * from t|||"),
                             framed("P|fetch 2 p|||"),
                             framed("P|declare p cursor with hold for select $1::int|||"),
                             framed("P||||"),
                             framed("P|copy t to stdout|||"),
                             framed("P|rollback|||"),
                             framed("P|close all|||"),
                             framed("P|discard all|||"),
                             framed("P|show all|||"),
                             framed("B||||||||"),
                             framed("B|||||\1|||\0017||"),
                             framed("Bp|s||||||\1|\1"),
                             framed("Bp|||||||\1|\1"),
                             framed("B|s|||||||"),
                             framed("DS|"),
                             framed("DSs|"),
                             framed("DP|"),
                             framed("DPp|"),
                             framed("E|||||"),
                             framed("E||||\1"),
                             framed("Ep||||\2"),
                             framed("CSs|"),
                             framed("CPp|"),
                             framed("Qbegin|"),
                             framed("Qcommit|"),
                             framed("Qsavepoint a; set a.b = 1|"),
                             framed("Qrollback to a|"),
                             framed("Qmove 1 p|"),
                             framed("Qfetch absolute 3 p|"),
                             framed("Qdeclare p binary cursor for table t|")};
  Bytes messages;
  for (const char pick : picks.substr(0, 32))
    messages += (*kMessages)[static_cast<std::uint8_t>(pick) % kMessages->size()];
  return messages;
}

void fuzz(std::string_view bytes) {
  converse(bytes);
  converse(first_message(3 << 16, fmt::format("user{0}a{0}options{0}{1}", '\0', bytes)));
  const Bytes log_in = first_message(3 << 16, "user\0ann\0"sv) + framed("psecret|");
  for (const Bytes& messages : {Bytes(bytes), framed(bytes), picked(bytes)}) check_framing(converse(log_in + messages));
  for (const std::string_view start : {"", "set ", "set time zone ", "begin ", "fetch ", "copy t to stdout "})
    std::ignore = read_command(fmt::format("{}{}", start, bytes));
  for (const std::string_view name : {"timezone", "datestyle", "statement_timeout"})
    std::ignore = check_setting(std::string(name), std::string(bytes), "ann");
  for (const query::PgType& type : query::kPgTypes) {
    for (const bool is_binary : {false, true}) {
      std::ignore = read_parameter(bytes, type.oid, is_binary);
      std::ignore = read_parameter(bytes, type.array, is_binary);
    }
  }
}

}  // namespace
}  // namespace th::pgwire

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {  // NOLINT(readability-identifier-naming)
  th::pgwire::fuzz({data, size});
  return 0;
}
