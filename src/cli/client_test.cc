#include "cli/client.h"

#include <gtest/gtest.h>

#include "os/http/http_server.h"
#include "os/loop/test_support.h"

namespace th {
namespace {

// Refuses the first requests with a reason, and then takes them.
class Refuser final : public HttpHandler {
 public:
  Refuser(std::string reason, int refusals) : reason_(std::move(reason)), refusals_(refusals) {}

  void screen(HttpRequest /*head*/, Fn<void(Screened)> done) override { done(UINT64_MAX); }
  void handle(HttpRequest /*request*/, Fn<void(HttpResponse)> respond) override {
    if (refusals_-- <= 0) return respond({.body = "{}"});
    respond(
        {.status = 503, .body = fmt::format(R"({{"reason": "{}", "detail": "wait", "retryable": true}})", reason_)});
  }

 private:
  std::string reason_;
  int refusals_;
};

// The pauses between the tries add up to 3.3 s, which is beyond the patience.
Result<HttpResponse> send_through_refusals(const std::string& reason) {
  Refuser node(reason, 8);
  const Limits limits;
  Metrics metrics;
  test::LoopThread runner;
  IoThreads io(runner.loop(), 0);
  auto listener = Listener::open(runner.loop(), {"127.0.0.1", 0}).value();
  Client client = Client::open({.url = fmt::format("http://127.0.0.1:{}", listener->port()), .token = "t"}).value();
  HttpServer server(io, limits, metrics, std::move(listener), std::nullopt);
  server.start(node);
  runner.start();
  Result<HttpResponse> response = client.send_retrying({"POST", "/v1/tables/t/rows"}, 3s);
  runner.stop();
  io.stop();
  runner.loop().drop_tasks();
  return response;
}

TEST(Client, GivesUpWhenItsPatienceEnds) { EXPECT_FALSE(send_through_refusals("no_leader")); }

}  // namespace
}  // namespace th
