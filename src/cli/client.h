#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "os/http/http_client.h"

namespace th {

// Empty fields fall back to DIR/cluster.json if `dir` is given, and otherwise to the environment.
struct ClientOptions {
  std::string dir;
  std::string url;  // One or more, separated by commas.
  std::string token;
  std::string token_file;
  std::string ca;
  bool no_tls = false;  // Lets the token travel in plain text off loopback.
  // The id of the first cluster that answered. Any other refuses the clients of these options and of their copies.
  std::shared_ptr<std::atomic<std::uint64_t>> cluster = std::make_shared<std::atomic<std::uint64_t>>(0);
};

// Talks to a cluster's HTTP interface with a token. It stays with one node until that fails. One thread at a time:
// open one for each.
class Client {
 public:
  // Does not connect yet. Clients with different `first_node` start at different nodes.
  static Result<Client> open(const ClientOptions& options, std::size_t first_node = 0);

  // For another thread. It starts at the node that this one uses.
  Result<Client> another() const { return open_exactly(options_, current_); }

  // Sends the request at most once, to the first node that shows signs of life. Any status is a success.
  Result<HttpResponse> exchange(HttpRequest request, Duration timeout = 60s);
  // The same, but all except a node's own success becomes an Error.
  Result<HttpResponse> send(HttpRequest request, Duration timeout = 60s);
  // Sends again after retryable errors, or when a node has been silent for `silence`, until `patience` has passed. The
  // default outlasts a write's deadline, and each silence doubles it. All but a GET gets an Idempotency-Key if it has
  // none, so that it acts once.
  Result<HttpResponse> send_retrying(HttpRequest request, Duration patience = 60s, Duration silence = 35s);

  // For a change whose answer holds nothing but which nodes have not heard of it.
  Result<> change(HttpRequest request, Duration patience = 60s);

  // From now on, nodes that refuse connections are taken to be restarting, for as long as a request's patience lasts.
  void outlast_restarts() { outlast_restarts_ = true; }
  void move_on();
  std::size_t node_count() const { return nodes_.size(); }
  // The URL of the node in use.
  const std::string& url() const { return nodes_[current_].url; }

 private:
  struct Node {
    std::string url;
    HttpClient http;
    HttpClient probe;
    bool warned = false;
  };

  Client() = default;
  static Result<Client> open_exactly(const ClientOptions& full, std::size_t first_node);
  void authorize(HttpRequest& request) const;
  Result<HttpResponse> deliver(HttpRequest& request, Duration timeout);
  bool frozen(Duration timeout);

  std::vector<Node> nodes_;
  std::size_t current_ = 0;
  bool current_probed_ = false;
  bool outlast_restarts_ = false;
  ClientOptions options_;  // With what the folder or the environment has filled in.
};

// Refuses a success that says more than a node says of a change.
Result<> check_change(const HttpResponse& success);

// For a success that lacks what a node would have sent.
std::unexpected<Error> not_from_a_node();

// The error that a problem+json response, or any other failed one, describes.
Error to_error(const HttpResponse& response);

// Escapes users' text for one segment of a path, or one value of a query.
std::string url_escape(std::string_view text);
std::string as_query(const std::map<std::string, std::string>& options);

}  // namespace th
