#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace tallybench {

struct Target {
  std::vector<std::string> urls;
  std::string token;
  std::string ca_file;  // empty: the system's roots
};

struct Request {
  std::string method = "POST";
  std::string path;
  std::string content_type = "application/json";
  std::string headers;  // further lines, each ending in CRLF
  std::string body;
  std::string token;  // in place of the target's
};

struct Response {
  unsigned status = 0;  // 0: none came, and `body` says why
  std::string body;
  bool replayed = false;
  std::string server_timing;

  bool retryable() const;
  // "code/reason" of a refusal.
  std::string problem() const;
  std::string detail() const;
};

// An event loop with a pool of keep-alive HTTP/1.1 connections to each node, one request in flight on each.
// It belongs to one thread. Callbacks run inside run(), never inside the call that registers them.
class Client {
 public:
  static constexpr size_t kNoNode = SIZE_MAX;

  explicit Client(const Target& target);
  ~Client();

  // Opens about this many connections, spread over the nodes, and waits for them.
  void open(size_t connections);
  // The next node in turn, passing over `except` and shunned nodes while there are others.
  size_t pick(size_t except = kNoNode);
  // Keeps new requests away from a node for a second. A broken connection does this by itself.
  void shun(size_t node);
  void send(size_t node, std::shared_ptr<const Request> request, int64_t timeout_us,
            std::function<void(Response)> done);
  // Runs `action` once now_us() reaches `time_us`.
  void at(int64_t time_us, std::function<void()> action);
  // Returns when no request or timer is left.
  void run();
  // Sends a request and waits for its response.
  Response fetch(std::shared_ptr<const Request> request, int64_t timeout_us);

 private:
  struct Pool;
  class Exchange;
  std::unique_ptr<Pool> pool_;
};

}  // namespace tallybench
