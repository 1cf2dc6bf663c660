#include "client.h"

#include <fmt/format.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <deque>
#include <list>
#include <optional>
#include <regex>

#include "random.h"
#include "util.h"

namespace tallybench {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using Error = boost::system::error_code;
using Socket = asio::basic_stream_socket<tcp, asio::io_context::executor_type>;

constexpr size_t kMaxInFlight = 262'144;  // with those that wait for a connection
constexpr size_t kMaxDials = 8;           // to one node at a time, or a stall becomes a storm of TLS handshakes
// With this many connections to a node, a new one that fails means that one side has run out. Dialling on would take
// the driver's core from its calls.
constexpr size_t kManyConnections = 256;
constexpr int64_t kFullPauseUs = 100 * kMillisecondUs;
constexpr int64_t kOpenTimeoutUs = 2 * kSecondUs;
constexpr size_t kReadBytes = 4096;

struct Connection {
  explicit Connection(asio::io_context& io) : socket(io) { input.reserve(kReadBytes); }

  template <typename Use>
  void with_stream(const Use& use) {
    tls ? use(*tls) : use(socket);
  }

  Socket socket;
  std::optional<asio::ssl::stream<Socket&>> tls;
  boost::beast::flat_buffer input;
};

struct Node {
  bool secure = false;
  std::string host, authority;
  tcp::resolver::results_type addresses;
  std::vector<std::unique_ptr<Connection>> idle;
  size_t dials = 0;
  std::list<std::function<void()>> waiting;  // for an idle connection, or for their turn to dial
  int64_t shunned_until_us = 0;
  size_t exchanges = 0;  // that have a connection
  int64_t full_until_us = 0;

  bool may_dial() const { return dials < kMaxDials && (exchanges < kManyConnections || now_us() >= full_until_us); }

  // The newest first. In order, a storm that is short of connections would send nothing but calls that are already
  // late.
  void wake_waiting() {
    while (!waiting.empty() && (!idle.empty() || may_dial())) {
      const std::function<void()> resume = std::move(waiting.back());
      waiting.pop_back();
      resume();
    }
  }
};

Node resolve(asio::io_context& io, const std::string& url) {
  static const std::regex pattern(R"((https?)://((?:\[([^\]]+)\]|([^:/]+))(?::(\d+))?)/?)");
  std::smatch parts;
  if (!std::regex_match(url, parts, pattern)) throw std::runtime_error("expected http[s]://host[:port], not " + url);
  Node node{.secure = parts[1] == "https", .host = parts[3].str() + parts[4].str(), .authority = parts[2]};
  const std::string default_port = node.secure ? "443" : "80";
  node.addresses = tcp::resolver(io).resolve(node.host, parts[5].matched ? parts[5].str() : default_port);
  return node;
}

// A storm's refusals are alike, so each kind is parsed once.
const Json& parsed(const std::string& body) {
  thread_local std::array<std::pair<std::string, Json>, 2> latest;
  if (latest[0].first != body) std::swap(latest[0], latest[1]);
  if (latest[0].first != body) latest[0] = {body, Json::parse(body, nullptr, false)};
  return latest[0].second;
}

}  // namespace

struct Client::Pool {
  asio::io_context io{1};
  asio::ssl::context tls{asio::ssl::context::tls_client};
  std::string token;
  std::deque<Node> nodes;
  size_t turn = fresh_seed();
  size_t in_flight = 0;
};

// One request on one connection. Its pending operations keep it alive. Without a request, it only dials.
class Client::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(Pool& pool, Node& node, std::shared_ptr<const Request> request, std::function<void(Response)> done)
      : pool_(&pool), node_(&node), request_(std::move(request)), done_(std::move(done)), timer_(pool.io) {}

  void start(int64_t timeout_us) {
    ++pool_->in_flight;
    timer_.expires_after(std::chrono::microseconds(timeout_us));
    timer_.async_wait([self = shared_from_this()](Error cancelled) {
      if (!cancelled && self->done_) self->fail("timeout");
    });
    acquire();
  }

 private:
  struct Step {
    std::shared_ptr<Exchange> self;
    void (Exchange::*next)();

    void operator()(Error error, const auto&... /*results*/) const {
      if (!self->done_) return;
      // The others most likely broke as well, unless this one was only too many for the node.
      if (error && self->reused_) self->node_->idle.clear();
      error ? self->fail(error.message()) : (*self.*next)();
    }
  };
  Step then(void (Exchange::*next)()) { return {shared_from_this(), next}; }

  void acquire() {
    place_.reset();
    if (request_ && !node_->idle.empty()) {
      reused_ = true;
      connection_ = std::move(node_->idle.back());
      node_->idle.pop_back();
      write();
    } else if (node_->may_dial()) {
      ++node_->dials;
      dialling_ = true;
      connection_ = std::make_unique<Connection>(pool_->io);
      asio::async_connect(connection_->socket, node_->addresses, then(&Exchange::connected));
    } else {
      place_ = node_->waiting.emplace(node_->waiting.end(), [self = shared_from_this()] { self->acquire(); });
    }
    if (!place_) ++node_->exchanges;
  }

  void end_dial() {
    if (std::exchange(dialling_, false)) --node_->dials;
    node_->wake_waiting();
  }

  void connected() {
    Error ignored;
    std::ignore = connection_->socket.set_option(tcp::no_delay(true), ignored);
    if (!node_->secure) {
      opened();
      return;
    }
    auto& tls = connection_->tls.emplace(connection_->socket, pool_->tls);
    SSL_set_tlsext_host_name(tls.native_handle(), node_->host.c_str());
    tls.set_verify_callback(asio::ssl::host_name_verification(node_->host));
    tls.async_handshake(asio::ssl::stream_base::client, then(&Exchange::opened));
  }

  void opened() {
    end_dial();
    if (request_) {
      write();
      return;
    }
    node_->idle.push_back(std::move(connection_));
    finish({});
  }

  void write() {
    head_ = fmt::format(
        "{} {} HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n{}\r\n",
        request_->method, request_->path, node_->authority, request_->token.empty() ? pool_->token : request_->token,
        request_->content_type, request_->body.size(), request_->headers);
    const std::array<asio::const_buffer, 2> parts = {asio::buffer(head_), asio::buffer(request_->body)};
    connection_->with_stream([&](auto& stream) {
      // A server may refuse a large body early and close. The read then finds the refusal, or fails too.
      asio::async_write(stream, parts, [step = then(&Exchange::read)](Error, size_t) { step(Error()); });
    });
  }

  void read() {
    connection_->with_stream(
        [&](auto& stream) { http::async_read(stream, connection_->input, response_, then(&Exchange::received)); });
  }

  void received() {
    if (!response_.keep_alive()) note_closed();
    if (response_.keep_alive()) node_->idle.push_back(std::move(connection_));
    connection_.reset();
    node_->wake_waiting();
    finish({.status = response_.result_int(),
            .body = std::move(response_.body()),
            .replayed = response_["Idempotent-Replayed"] == "true",
            .server_timing = std::string(response_["Server-Timing"])});
  }

  void note_closed() {
    if (!reused_) node_->full_until_us = now_us() + kFullPauseUs;
  }

  void fail(std::string cause) {
    if (place_) {
      node_->waiting.erase(*place_);
      finish({.body = "none was free"});
      return;
    }
    note_closed();
    Error ignored;
    if (connection_) std::ignore = connection_->socket.close(ignored);
    node_->shunned_until_us = now_us() + kSecondUs;
    finish({.body = std::move(cause)});
    end_dial();
  }

  void finish(Response response) {
    --pool_->in_flight;
    if (!place_) --node_->exchanges;
    timer_.cancel();
    if (done_) std::exchange(done_, nullptr)(std::move(response));
  }

  Pool* pool_;
  Node* node_;
  std::shared_ptr<const Request> request_;
  std::function<void(Response)> done_;
  asio::steady_timer timer_;
  std::unique_ptr<Connection> connection_;
  std::optional<decltype(Node::waiting)::iterator> place_;
  bool dialling_ = false;
  bool reused_ = false;
  std::string head_;
  http::response<http::string_body> response_;
};

bool Response::retryable() const {
  if (status == 0) return true;
  const Json& problem = parsed(body);
  if (problem.contains("retryable")) return problem["retryable"] == true;
  return status == 429 || status > 501;
}

std::string Response::detail() const {
  const Json& problem = parsed(body);
  return problem.contains("detail") && problem["detail"].is_string() ? problem["detail"].get<std::string>() : "";
}

std::string Response::problem() const {
  if (status == 0) return "connection/" + body;
  const Json& problem = parsed(body);
  const auto field = [&](const char* name, const std::string& fallback) {
    return problem.contains(name) && problem[name].is_string() ? problem[name].get<std::string>() : fallback;
  };
  return field("code", "http") + "/" + field("reason", std::to_string(status));
}

Client::Client(const Target& target) : pool_(std::make_unique<Pool>()) {
  pool_->token = target.token;
  for (const std::string& url : target.urls) pool_->nodes.push_back(resolve(pool_->io, url));
  if (std::ranges::none_of(pool_->nodes, &Node::secure)) return;
  pool_->tls.set_verify_mode(asio::ssl::verify_peer);
  target.ca_file.empty() ? pool_->tls.set_default_verify_paths() : pool_->tls.load_verify_file(target.ca_file);
}

Client::~Client() = default;

void Client::open(size_t connections) {
  const size_t each = 1 + (connections / pool_->nodes.size());
  for (size_t opened = 0; opened < each; opened += kMaxDials) {
    for (size_t node = 0; node < pool_->nodes.size(); ++node) {
      if (pool_->nodes[node].idle.size() < opened) continue;  // it does not answer
      for (size_t i = opened; i < std::min(each, opened + kMaxDials); ++i) {
        send(node, nullptr, kOpenTimeoutUs, [](const Response&) {});
      }
    }
    run();
  }
}

size_t Client::pick(size_t except) {
  const size_t count = pool_->nodes.size();
  const int64_t time_us = now_us();
  for (size_t tried = 0; tried < count; ++tried) {
    const size_t node = ++pool_->turn % count;
    if (node != except && pool_->nodes[node].shunned_until_us <= time_us) return node;
  }
  const size_t node = ++pool_->turn % count;
  return node == except ? (node + 1) % count : node;
}

void Client::shun(size_t node) { pool_->nodes[node].shunned_until_us = now_us() + kSecondUs; }

void Client::send(size_t node, std::shared_ptr<const Request> request, int64_t timeout_us,
                  std::function<void(Response)> done) {
  if (pool_->in_flight >= kMaxInFlight) {
    asio::post(pool_->io, [done = std::move(done)] { done({.body = "too many requests in flight"}); });
    return;
  }
  std::make_shared<Exchange>(*pool_, pool_->nodes[node], std::move(request), std::move(done))->start(timeout_us);
}

void Client::at(int64_t time_us, std::function<void()> action) {
  const auto timer = std::make_shared<asio::steady_timer>(
      pool_->io, std::chrono::steady_clock::time_point(std::chrono::microseconds(time_us)));
  timer->async_wait([timer, action = std::move(action)](Error) { action(); });
}

void Client::run() {
  pool_->io.restart();
  pool_->io.run();
}

Response Client::fetch(std::shared_ptr<const Request> request, int64_t timeout_us) {
  Response result;
  send(pick(), std::move(request), timeout_us, [&](Response response) { result = std::move(response); });
  run();
  return result;
}

}  // namespace tallybench
