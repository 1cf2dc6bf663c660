// Transcripts. What PostgreSQL answers alike is compared with it in tests/postgres/.
//
//   > Qselect 1|   a message of the client, in which | is a zero byte and ^ a one. ">>" is the first, of version 3.0
//   ? ...          the request that the session makes, which is answered at once, unless the line ends with "..."
//   ! reason       the refusal of such an open request
//   < ...          a message of the session. Those with settings are left out unless the transcript has one
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "pgwire/test_node.h"

namespace th::pgwire {
namespace {

Bytes raw(std::string text) {
  std::ranges::replace(text, '|', '\0');
  std::ranges::replace(text, '^', '\1');
  return text;
}

std::string spell(char letter, Reader body) {
  std::string text(1, letter);
  if (letter == 'T' || letter == 'D' || letter == 't') {
    for (body.bytes(2); body.has_more();) {
      if (letter == 'T') text += fmt::format(" {}", body.text()), body.bytes(6);
      const auto number = body.number<std::int32_t>();
      if (letter == 'T') body.bytes(8);
      text += letter != 'D' ? fmt::format(":{}", number) : fmt::format(" {}", number < 0 ? "null" : body.bytes(number));
    }
  } else if (letter == 'E') {
    const std::string_view severity = body.text().substr(1);
    body.text();
    text += fmt::format(" {} {}", severity, body.text().substr(1));
  } else if (letter == 'R' || letter == 'K' || letter == 'v') {
    while (body.has_more() && text.size() < 9) text += fmt::format(" {}", body.number<std::uint32_t>());
  } else {
    while (body.has_more()) text += fmt::format(" {}", letter == 'Z' ? body.bytes(1) : body.text());
  }
  return text;
}

// A statement that ends with "level_N" is described at that level, with other digits than its answer has.
Result<Bytes> answer_at_its_level(const Request& request, const Inquiry& inquiry) {
  if (!inquiry.sql.contains(" level_")) return answer_request(request);
  Reply reply = TH_TRY(Reply::from_body(TH_TRY(answer_request(request))));
  reply.description.fields[0].modifier = inquiry.only_describes ? 7 : 6;
  reply.description.now_us = {};
  if (inquiry.only_describes && inquiry.sql.ends_with('4')) reply.description.now_us.set(kPinningLevel, 1);
  return std::move(reply).into_body();
}

class Player {
 public:
  Player(std::string transcript, std::size_t bytes_at_once, Session::Options options)
      : transcript_(std::move(transcript)), bytes_at_once_(bytes_at_once), session_(std::move(options)) {}

  std::string play() {
    for (const std::string& line : std::vector<std::string>(absl::StrSplit(transcript_, '\n', absl::SkipEmpty()))) {
      if (!line.starts_with('>') && !line.starts_with('!')) continue;
      played_ += line + '\n';
      if (line.starts_with('!'))
        session_.answer(fail(line == "! unknown_token" ? Code::unauthenticated : Code::failed, line.substr(2), "no"));
      if (line.starts_with(">>")) unsent_ += first_message(3 << 16, raw(line.substr(3)));
      if (line.starts_with("> ")) {
        const Message message(unsent_, line[2]);
        unsent_ += raw(line.substr(3));
      }
      run();
    }
    return played_;
  }

 private:
  void run() {
    do {
      input_ += unsent_.substr(0, bytes_at_once_);
      unsent_.erase(0, bytes_at_once_);
      do {
        input_.erase(0, session_.feed(input_));
        note_output();
      } while (serve() || session_.has_yielded());
    } while (!unsent_.empty());
  }

  void note_output() {
    for (const Bytes& piece : session_.take_output()) {
      for (Reader messages(piece); messages.has_more();) {
        const char letter = messages.number<char>();
        const std::string text = spell(letter, Reader(messages.bytes(messages.number<std::uint32_t>() - 4)));
        if (letter != 'S' || transcript_.contains("< S")) played_ += fmt::format("< {}\n", text);
      }
    }
  }

  bool serve() {
    const std::optional<Request> request = session_.take_request();
    if (!request) return false;
    const Inquiry inquiry = decode<Inquiry>(request->body).value_or(Inquiry{.sql = "log in"});
    played_ += fmt::format("? {}{}",
                           request->only_checks     ? "check "
                           : inquiry.only_describes ? "describe "
                                                    : "",
                           inquiry.sql);
    if (request->timeout > 0us) played_ += fmt::format(" within {} ms", request->timeout / 1ms);
    const bool stays_open = transcript_.starts_with(played_ + " ...");
    played_ += stays_open ? " ...\n" : "\n";
    if (!stays_open) session_.answer(answer_at_its_level(*request, inquiry));
    return !stays_open;
  }

  const std::string transcript_;
  const std::size_t bytes_at_once_;
  Session session_;
  Bytes unsent_;
  Bytes input_;
  std::string played_ = "\n";
};

void expect_transcript(const std::string& transcript, const std::optional<Error>& refusal = {}) {
  for (const std::size_t bytes_at_once : {SIZE_MAX, std::size_t{1}}) {
    Session::Options options{{7, 9}, 100, refusal, [](std::uint64_t size_bytes) { return size_bytes < 2000; }};
    EXPECT_EQ(Player(transcript, bytes_at_once, std::move(options)).play(), transcript) << bytes_at_once;
  }
}

void expect_after_log_in(const std::string& transcript) {
  expect_transcript(R"(
>> user|ann|
< R 3
> psecret|
? log in within 10000 ms
< R 0
< K 7 9
< Z I)" + transcript);
}

TEST(Session, ReportsItsSettingsAndTheirChanges) {
  expect_transcript(R"(
>> user|ann|TimeZone|GMT+05:00|options|-c application_name=a\ b --statement-timeout=2s|
< R 3
> psecret|
? log in within 10000 ms
< R 0
< S application_name a b
< S client_encoding UTF8
< S DateStyle ISO, MDY
< S default_transaction_read_only on
< S in_hot_standby off
< S integer_datetimes on
< S IntervalStyle postgres
< S is_superuser off
< S server_encoding UTF8
< S server_version 15.0
< S session_authorization ann
< S standard_conforming_strings on
< S TimeZone Etc/GMT+5
< K 7 9
< Z I
> Qset time zone interval '+02:00' hour to minute; select 1::int as one|
< C SET
? select 1::int as one within 2000 ms
< T one:23
< D 1
< C SELECT 1
< S TimeZone Etc/GMT-2
< Z I
> Qset timezone to 'europe/paris'; show timezone; discard all|
< C SET
< T TimeZone:25
< D Europe/Paris
< C SHOW
< C DISCARD ALL
< S TimeZone Etc/GMT+5
< Z I
)");
}

TEST(Session, RefusesABadStart) {
  expect_transcript("\n>> database|d|\n< E FATAL 28000\n");
  expect_transcript("\n>> user|ann|client_encoding|LATIN1|\n< E FATAL 22023\n");
  expect_transcript("\n>> user|ann|replication|database|\n< E FATAL 42704\n");
  expect_transcript("\n>> user|ann|no end\n< E FATAL 08P01\n");
  expect_transcript("\n>> user|ann|\n< E FATAL 53300\n", refuse("too_many_connections", "no").error());
  expect_transcript("\n>> user|ann|_pq_.new|1|\n< v 196608 1\n< R 3\n");
}

TEST(Session, DoesNothingWithoutAToken) {
  expect_transcript("\n>> user|ann|\n< R 3\n> Qselect 1|\n< E FATAL 08P01\n> psecret|\n");
  expect_transcript(R"(
>> user|ann|
< R 3
> pguess|
? log in within 10000 ms ...
> Qshow all|
! unknown_token
< E FATAL 28P01
)");
  expect_transcript("\n>> user|ann|\n< R 3\n> psecret|\n? log in within 10000 ms ...\n! no_leader\n< E FATAL 57P03\n");
}

TEST(Session, MakesOneCallForAStatementAndOnlyChecksTheRightsForItsFurtherRows) {
  expect_after_log_in(R"(
> P|select g from t order by a limit 3|||
< 1
> B||||||||
< 2
> DP|
? select g from t order by a limit 3
< T g:23
> E||||^
? check select g from t order by a limit 3
< D -2147483648
< s
> E|||||
? check select g from t order by a limit 3
< D -1
< D null
< C SELECT 2
> S
< Z I
)");
}

TEST(Session, GoesOnAfterACancelButNotAfterARevocation) {
  expect_after_log_in(R"(
> Qselect 1; show all|
? select 1 ...
> Qselect 2|
! query_canceled
< E ERROR 57014
< Z I
? select 2 ...
> Qshow all|
! unknown_token
< E FATAL 28000
)");
}

TEST(Session, NamesATypeThatHoldsWhateverItsParametersAre) {
  expect_after_log_in(R"(
> Ps|select $1::int * 4000000000000000000 as x|||
< 1
> B|s||||^|||^1||
< 2
> DP|
? select $1::int * 4000000000000000000 as x
< T x:1700
> B|s||||^|||^7||
< 2
> E|||||
? select $1::int * 4000000000000000000 as x
< D 28000000000000000000
< C SELECT 1
> S
< Z I
)");
}

TEST(Session, TakesOtherDigitsForAChangeOnlyOnceValuesDoNotDecideThem) {
  expect_after_log_in(R"(
> Ps|select $1::int as level_3|||
< 1
> DSs|
? describe select $1::int as level_3
< t:23
< T level_3:23
> B|s||||^|||^7||
< 2
> E|||||
? select $1::int as level_3
< D 7
< C SELECT 1
> S
< Z I
)");
  expect_after_log_in(R"(
> Pt|select $1::int as level_4|||
< 1
> DSt|
? describe select $1::int as level_4
< t:23
< T level_4:23
> B|t||||^|||^7||
< 2
> E|||||
? select $1::int as level_4
< E ERROR 0A000
> S
< Z I
)");
}

TEST(Session, RefusesWhatItCannotKeepAndStaysUsable) {
  expect_after_log_in(R"(
> Qbegin isolation level serializable|
< E ERROR 0A000
< Z I
> Qset role other|
< E ERROR 42501
< Z I
> Qset datestyle = 'German'|
< E ERROR 22023
< Z I
> Qlisten news|
< E ERROR 0A000
< Z I
> F
< E ERROR 0A000
< Z I
> P|select $99999999999|||
< E ERROR 42P02
> S
< Z I
> Qbegin|
< C BEGIN
< Z T
> Qsavepoint a; savepoint b; savepoint c; savepoint d; savepoint e; savepoint f; savepoint g|
< C SAVEPOINT
< C SAVEPOINT
< C SAVEPOINT
< C SAVEPOINT
< C SAVEPOINT
< C SAVEPOINT
< E ERROR 53200
< Z E
> Qrollback; begin; savepoint a|
< C ROLLBACK
< C BEGIN
< C SAVEPOINT
< Z T
)");
}

TEST(Session, PassesOverAMessageThatIsTooLong) {
  const std::string filler(100, ' ');
  expect_after_log_in(
      fmt::format("\n> Q{0}|\n< E ERROR 54000\n< Z I\n> P|{0}|||\n< E ERROR 54000\n> B{0}\n> S\n< Z I\n", filler));
}

TEST(Session, NamesWhomItCancelsAndDeclinesEncryption) {
  Session session({});
  Bytes input;
  for (const std::uint32_t number : {8U, kGssRequest, 8U, kTlsRequest, 16U, kCancelRequest, 7U, 9U}) put(input, number);
  EXPECT_EQ(session.feed(input), input.size());
  EXPECT_EQ(session.take_output(), std::vector<Bytes>{"NN"});
  EXPECT_EQ(session.cancels(), (CancelKey{7, 9}));
  EXPECT_TRUE(session.has_ended());
}

}  // namespace
}  // namespace th::pgwire
