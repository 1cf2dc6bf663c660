#include "os/http/http_server.h"

#include <gmock/gmock.h>

#include "os/http/http_client.h"
#include "os/loop/test_support.h"
#include "os/net/certificates.h"
#include "os/net/test_socket.h"

namespace th {
namespace {

using test::RawSocket;
using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

// Answers with the target and the body. It refuses /private unread, and keeps /hold waiting.
class Echo final : public HttpHandler {
 public:
  void screen(HttpRequest head, Fn<void(Screened)> done) override {
    if (head.target == "/private") return done(std::unexpected(HttpResponse{.status = 401, .body = "who are you?"}));
    done(UINT64_MAX);
  }

  void handle(HttpRequest request, Fn<void(HttpResponse)> respond) override {
    if (request.target == "/hold") return held.push_back(std::move(respond));
    HttpResponse response{.headers = request.headers, .body = "[" + request.target + request.body + "]"};
    if (request.target == "/split") response.headers = {{"X-Text", "a\r\nSet-Cookie: b"}, {"X-Fine", "c"}};
    if (request.target == "/large") response.body = Bytes(64_MiB, 'x');
    if (request.target == "/refuse") response = {.status = 503, .body = request.crowds_node ? "crowded" : "roomy"};
    respond(std::move(response));
  }

  std::vector<Fn<void(HttpResponse)>> held;
};

auto problem(unsigned status, const std::string& reason) {
  return AllOf(StartsWith(fmt::format("HTTP/1.1 {} ", status)), HasSubstr("application/problem+json"),
               HasSubstr("Connection: close"), HasSubstr(R"("reason":")" + reason + '"'));
}

std::string post_head(std::string_view target, std::size_t size_bytes, std::string_view more = "") {
  return fmt::format("POST {} HTTP/1.1\r\nHost: h\r\nContent-Length: {}\r\n{}\r\n", target, size_bytes, more);
}

class Http : public testing::TestWithParam<unsigned> {
 protected:
  ~Http() override {
    runner_.stop();
    io_.stop();
    runner_.loop().drop_tasks();
    echo_.held.clear();
  }

  void start(bool tls = false) {
    auto listener = Listener::open(runner_.loop(), {"127.0.0.1", 0}).value();
    port = listener->port();
    std::optional<TlsContext> context;
    if (tls) {
      ASSERT_TRUE(make_certificates(folder.path(), {"127.0.0.1"}));
      context = TlsContext::load(folder.path(), TlsContext::Purpose::clients).value();
    }
    server_.emplace(io_, limits, metrics_, std::move(listener), context);
    server_->start(echo_);
    runner_.start();
  }

  // Sends the bytes, closes this side, and reads all that comes back.
  std::string exchange(std::string_view bytes) {
    RawSocket socket(port);
    socket.send(bytes);
    socket.finish();
    return socket.read();
  }

  bool holds(std::size_t count) {
    return test::eventually([&] { return runner_.call([&] { return echo_.held.size() == count; }); });
  }
  void release() {
    runner_.call([this] {
      for (auto& respond : std::exchange(echo_.held, {})) respond({.body = "[released]"});
    });
  }
  bool reaches(const std::string& series) {
    return test::eventually([&] { return metrics_.text().contains("tallyhost_" + series + "\n"); });
  }
  double open_connections() { return metrics_.gauge("http_connections", "").Value(); }

  Limits limits;
  test::TempFolder folder;
  std::uint16_t port = 0;

 private:
  Metrics metrics_;
  test::LoopThread runner_;
  IoThreads io_{runner_.loop(), GetParam()};
  std::optional<HttpServer> server_;
  Echo echo_;
};

INSTANTIATE_TEST_SUITE_P(IoThreads, Http, testing::Values(0, 2));

TEST_P(Http, OneConnectionCarriesRequestsOfAllSizes) {
  start();
  HttpClient client({.address = {"127.0.0.1", port}});
  for (const std::size_t size : {0_KiB, 1_KiB, 16_KiB + 1, 1_MiB, 64_MiB, 0_KiB}) {
    const auto response = client.send({"POST", "/a?b", {{"X-Name", "Value"}}, Bytes(size, 'x')}, 60s);
    ASSERT_TRUE(response) << response.error().detail;
    EXPECT_TRUE(response->body == "[/a?b" + Bytes(size, 'x') + "]");
    EXPECT_THAT(response->headers, testing::Contains(testing::Pair("x-name", "Value")));
  }
  EXPECT_TRUE(reaches("http_connections 1") && reaches("http_body_bytes 0"));
}

TEST_P(Http, TlsServesClientsThatTrustTheAuthorityForThisHost) {
  start(/*tls=*/true);
  const HttpRequest request{"POST", "/", {}, Bytes(3_MiB, 'x')};
  HttpClient trusting({true, {"127.0.0.1", port}}, folder / "ca.pem");
  for (int i = 0; i < 2; ++i) EXPECT_EQ(trusting.send(request, 60s).value().body.size(), 3_MiB + 3);
  EXPECT_EQ(HttpClient({true, {"127.0.0.1", port}}).send(request, 60s).error().reason, "tls");
  EXPECT_EQ(HttpClient({true, {"localhost", port}}, folder / "ca.pem").send(request, 60s).error().reason, "tls");
  EXPECT_THAT(exchange("GET / HTTP/1.1\r\nHost: h\r\n\r\n"), problem(400, "tls_required"));
}

TEST_P(Http, PipelinedRequestsAreAnsweredInOrderAlsoAfterTheClientHasFinished) {
  start();
  RawSocket socket(port);
  socket.send("GET /hold HTTP/1.1\r\nHost: h\r\n\r\n" + post_head("/2", 1) + "xGET /3 HTTP/1.1\r\nHost: h\r\n\r\n");
  socket.finish();
  ASSERT_TRUE(holds(1));
  release();
  EXPECT_THAT(socket.read(), testing::ContainsRegex(R"(\[released\].*\[/2x\].*\[/3\]$)"));
}

TEST_P(Http, ARequestMayArriveOneByteAtATime) {
  start();
  RawSocket socket(port);
  const std::string_view request =
      "POST /c HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n2;x=y\r\nab\r\n1\r\nc\r\n0\r\nX-Trailer: "
      "1\r\n\r\n";
  for (const char byte : request) {
    socket.send({&byte, 1});
    std::this_thread::sleep_for(100us);
  }
  EXPECT_THAT(socket.read("]"), AllOf(EndsWith("[/cabc]"), Not(HasSubstr("x-trailer")), Not(HasSubstr("chunked"))));
}

TEST_P(Http, HeadGetsTheLengthWithoutTheBodyAndHttp10IsClosed) {
  start();
  EXPECT_THAT(exchange("HEAD /abc HTTP/1.1\r\nHost: h\r\n\r\n"),
              AllOf(HasSubstr("Content-Length: 6\r\n"), EndsWith("\r\n\r\n")));
  RawSocket old(port);
  old.send("GET /old HTTP/1.0\r\n\r\n");
  EXPECT_THAT(old.read(), EndsWith("[/old]"));
}

TEST_P(Http, EmptyLinesAroundRequestsArePassedOver) {
  start();
  EXPECT_THAT(exchange(post_head("/1", 1) + "x\r\n" + post_head("/2", 1) + "y\r\n"),
              testing::ContainsRegex(R"(\[/1x\].*\[/2y\]$)"));
}

TEST_P(Http, ATargetMayBeAWholeUrl) {
  start();
  EXPECT_THAT(exchange("GET HTTP://db1:7101/a?b HTTP/1.1\r\nHost: h\r\n\r\n"), EndsWith("[/a?b]"));
  EXPECT_THAT(exchange("GET https://db1?b HTTP/1.1\r\nHost: h\r\n\r\n"), EndsWith("[/?b]"));
  EXPECT_THAT(exchange("GET /http://db1/a HTTP/1.1\r\nHost: h\r\n\r\n"), EndsWith("[/http://db1/a]"));
}

TEST_P(Http, AClientThatAsksIsToldWhetherToSendItsBody) {
  start();
  RawSocket welcome(port);
  welcome.send(post_head("/", 2, "Expect: 100-continue\r\n"));
  EXPECT_EQ(welcome.read("\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  welcome.send("hi");
  EXPECT_THAT(welcome.read("]"), EndsWith("[/hi]"));

  RawSocket refused(port);
  refused.send(post_head("/private", 2, "Expect: 100-continue\r\n"));
  EXPECT_THAT(refused.read(), StartsWith("HTTP/1.1 401"));
}

TEST_P(Http, ARefusalReachesAClientThatSendsItsWholeBodyFirst) {
  limits.slow_client_grace = 60s;
  start();
  RawSocket socket(port);
  EXPECT_TRUE(socket.send(post_head("/private", 32_MiB) + Bytes(32_MiB, 'x')));
  EXPECT_THAT(socket.read(), EndsWith("who are you?"));
}

TEST_P(Http, BadRequestsAreRefusedWithTheirCause) {
  limits.body_bytes = 100;
  limits.header_bytes = 2000;
  start();
  const std::string chunked = "POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n";
  std::string many_fields;
  for (int i = 0; i < 200; ++i) many_fields += "a: b\r\n";
  for (const auto& [bytes, status, reason] : std::initializer_list<std::tuple<std::string, unsigned, std::string>>{
           {"\x16\x03\x01 not HTTP\r\n\r\n", 400, "malformed_http"},
           {"GET / HTTP/2.0\r\n\r\n", 400, "malformed_http"},
           {"GET / HTTP/1.1\r\n\r\n", 400, "malformed_http"},
           {"GET / HTTP/1.1\r\nHost: h\r\nHost: h\r\n\r\n", 400, "malformed_http"},
           {"GET / HTTP/1.1\r\nHost: a b\r\n\r\n", 400, "malformed_http"},
           {"GET / HTTP/1.1\r\nHost: h\r\nBad Name: x\r\n\r\n", 400, "malformed_http"},
           {post_head("/", 1, "Content-Length: 2\r\n") + "xx", 400, "malformed_http"},
           {post_head("/", 1, "Transfer-Encoding: chunked\r\n") + "x", 400, "malformed_http"},
           {chunked + "Content-Length: 1\r\n\r\nx", 400, "malformed_http"},
           {"POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: gzip\r\n\r\nGET / HTTP/1.1\r\nHost: h\r\n\r\n", 400,
            "malformed_http"},
           {chunked + "\r\nzz\r\n", 400, "malformed_http"},
           {"GET /" + Bytes(2000, 'x'), 431, "header_bytes"},
           {"GET / HTTP/1.1\r\nHost: h\r\nA: " + Bytes(2000, 'x') + "\r\n\r\n", 431, "header_bytes"},
           {"GET / HTTP/1.1\r\nHost: h\r\n" + many_fields + "\r\n", 431, "header_bytes"},
           {chunked + "\r\n1;" + Bytes(3000, 'x'), 431, "header_bytes"},
           {post_head("/", 101), 413, "body_bytes"},
           {chunked + "\r\n64\r\n" + Bytes(100, 'x') + "\r\n1\r\nx", 413, "body_bytes"},
       }) {
    EXPECT_THAT(exchange(bytes), problem(status, reason)) << bytes.substr(0, 100);
  }
  EXPECT_THAT(exchange(post_head("/", 100) + Bytes(100, 'x')), StartsWith("HTTP/1.1 200"));
}

TEST_P(Http, AHeaderCannotEndItsLine) {
  start();
  EXPECT_THAT(exchange("GET /split HTTP/1.1\r\nHost: h\r\n\r\n"),
              AllOf(Not(HasSubstr("Set-Cookie")), HasSubstr("X-Fine: c\r\n")));
}

TEST_P(Http, SlowAndIdleClientsLoseTheirConnections) {
  limits.slow_client_grace = limits.http_idle_timeout = 500ms;
  start();
  RawSocket slow_head(port);
  slow_head.send("GET / HT");
  RawSocket slow_body(port);
  slow_body.send(post_head("/", 1_MiB) + "x");
  RawSocket not_reading(port);
  not_reading.send("GET /large HTTP/1.1\r\nHost: h\r\n\r\n");
  EXPECT_EQ(RawSocket(port).read(), "");
  EXPECT_THAT(slow_head.read(), problem(408, "slow_client"));
  EXPECT_THAT(slow_body.read(), problem(408, "slow_client"));
  EXPECT_TRUE(reaches("http_connections 0") && reaches("http_body_bytes 0"));
}

TEST_P(Http, ConnectionsBeyondTheLimitGetOneAnswerAndFurtherOnesAreRefusedUntilOneEnds) {
  limits.slow_client_grace = 1h;
  limits.http_connections = 1;
  start();
  {
    const RawSocket first(port);
    EXPECT_THAT(exchange("GET / HTTP/1.1\r\nHost: h\r\n\r\n"), AllOf(EndsWith("[/]"), HasSubstr("Connection: close")));
    ASSERT_TRUE(reaches("http_connections 1"));
    std::deque<RawSocket> extras;
    while (extras.size() < 16) extras.emplace_back(port);
    EXPECT_THAT(exchange("GET / HTTP/1.1\r\nHost: h\r\n\r\n"),
                AllOf(problem(503, "overloaded"), HasSubstr("Retry-After: 1")));
  }
  ASSERT_TRUE(reaches("http_connections 0"));
  EXPECT_THAT(exchange("GET / HTTP/1.1\r\nHost: h\r\n\r\n"), EndsWith("[/]"));
}

TEST_P(Http, OnACrowdedNodeANewConnectionSaysSoAndARefusedOneEnds) {
  limits.http_connections = 16;
  limits.slow_client_grace = 1h;
  start();
  const std::string refused = "GET /refuse HTTP/1.1\r\nHost: h\r\n\r\n";
  EXPECT_THAT(exchange(refused), AllOf(EndsWith("roomy"), Not(HasSubstr("Connection: close"))));
  ASSERT_TRUE(reaches("http_connections 0"));
  std::deque<RawSocket> others;
  while (others.size() < 15) others.emplace_back(port);
  RawSocket newcomer(port);
  newcomer.send(refused);
  EXPECT_THAT(newcomer.read(), AllOf(EndsWith("crowded"), HasSubstr("Connection: close")));
  EXPECT_TRUE(reaches("http_connections 15")) << "its client has not closed it";
  EXPECT_THAT(exchange("GET / HTTP/1.1\r\nHost: h\r\n\r\n"), Not(HasSubstr("Connection: close")));
}

TEST_P(Http, IdleConnectionsLeaveAnEighthOfTheSeatsFree) {
  limits.http_connections = 16;
  limits.slow_client_grace = 50ms;
  start();
  std::deque<RawSocket> idle;
  while (idle.size() < 16) idle.emplace_back(port);
  exchange("");  // The others have been accepted by now.
  EXPECT_TRUE(test::eventually([&] { return open_connections() <= 14; }));
}

TEST_P(Http, LargeBodiesShareABoundThatLeavesRoomForCalls) {
  limits.bodies_in_flight_bytes = 4_MiB;
  start();
  RawSocket(port).send(post_head("/hold", 3_MiB) + Bytes(3_MiB, 'x'));  // It counts after its client has gone.
  ASSERT_TRUE(holds(1));
  const std::string large = post_head("/", 2_MiB) + Bytes(2_MiB, 'x');
  EXPECT_THAT(exchange(large), problem(503, "overloaded"));
  EXPECT_THAT(
      exchange("POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n200000\r\n" + Bytes(2_MiB, 'x')),
      problem(503, "overloaded"));
  EXPECT_TRUE(exchange(post_head("/", 1_MiB) + Bytes(1_MiB, 'x')).starts_with("HTTP/1.1 200"));
  release();
  EXPECT_TRUE(exchange(large).starts_with("HTTP/1.1 200"));
}

TEST_P(Http, TheClientNamesItsFailuresAndReplacesAClosedConnection) {
  limits.http_idle_timeout = 300ms;
  start();
  HttpClient client({.address = {"127.0.0.1", port}});
  EXPECT_TRUE(client.send({"GET", "/"}, 60s));
  ASSERT_TRUE(reaches("http_connections 0"));
  EXPECT_TRUE(client.send({"GET", "/"}, 60s));
  EXPECT_EQ(client.send({"GET", "/hold"}, 50ms).error().reason, "timeout");

  EventLoop loop;
  const std::uint16_t closed_port = Listener::open(loop, {"127.0.0.1", 0}).value()->port();
  EXPECT_EQ(HttpClient({.address = {"127.0.0.1", closed_port}}).send({"GET", "/"}, 60s).error().reason, "unreachable");
}

}  // namespace
}  // namespace th
