#pragma once

#include <memory>

#include "call/calls.h"
#include "deploy/deployer.h"
#include "env/http.h"
#include "ingest/formats/read_options.h"

namespace th {

namespace archive {
class Archiver;
class StandbyKeeper;
}  // namespace archive
struct Endpoint;
struct Exchange;

struct ApiOptions {
  // The hash of the token that may form the cluster, derived from the secret that the nodes share.
  Digest formation_token{};
  Digest monitoring_token{};  // Likewise, of the one that opens only the state and the metrics.
  ZoneFinder* find_zone = nullptr;
};

// The HTTP interface: finds a request's endpoint, authorises it and hands it over. Loop thread only.
class Api final : public HttpHandler {
 public:
  Api(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, Calls& calls, Deployer& deployer,
      archive::Archiver& archiver, archive::StandbyKeeper& standby, ApiOptions options);
  ~Api() override;

  void screen(HttpRequest head, Fn<void(Screened)> done) override;
  void handle(HttpRequest request, Fn<void(HttpResponse)> respond) override;
  std::map<std::string, RecentCalls> recent_calls() const;
  // Takes what was deleted off every disk.
  void purge(Done<Unheard> done);
  // Large writes give way to calls that wait on the hosts.
  void note_host_queue(Duration wait);

 private:
  // What a request has learnt of this node's copy of the catalog.
  enum class Copy : std::uint8_t {
    unchecked,
    unconfirmed,  // The catalog's leader did not answer.
    consulted,    // Nor did it, but other nodes vouch for the copy.
    fresh,
  };

  // Makes the refusal of a request that has not reached its handler, and audits it.
  HttpResponse turn_away(const HttpRequest& request, const Error& error);
  void screen(HttpRequest head, Copy copy, Fn<void(Screened)> done);
  void dispatch(Exchange exchange, Copy copy);
  // Takes the exchange for a wait, and gives what to call at its end. If the deadline comes first, that refuses it.
  template <class Outcome>
  Fn<void(Outcome)> await(Exchange exchange, Fn<void(Exchange, Outcome)> then);
  void retry_when_fresh(Exchange exchange, Duration timeout);
  void retry_if_fresh_or_not(Exchange exchange);
  void retry_without_lease(Exchange exchange, const Endpoint& endpoint, Copy copy);

  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace th
