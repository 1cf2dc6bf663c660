#pragma once

#include "call/calls.h"
#include "deploy/deployer.h"
#include "env/http.h"

namespace th {

struct ApiOptions {
  // The hash of the token that may form the cluster, derived from the secret that the nodes share.
  Digest formation_token{};
};

// The HTTP interface. Loop thread only.
class Api final : public HttpHandler {
 public:
  Api(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, Calls& calls, Deployer& deployer, ApiOptions options);

  std::optional<HttpResponse> screen(const HttpRequest& head) override;
  void handle(HttpRequest request, Fn<void(HttpResponse)> respond) override;
};

}  // namespace th
