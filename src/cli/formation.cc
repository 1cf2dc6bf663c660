#include "cli/formation.h"

#include "cli/json_client.h"
#include "os/net/secret.h"

namespace th {

Result<std::string> form_cluster(ClientOptions options, std::string_view secret, const Formation& formation) {
  options.token = formation_token(secret);
  Json body{{"nodes", formation.nodes}, {"partitions", formation.partitions}, {"replicas", formation.replicas}};
  const auto request = [&] {
    return HttpRequest{"POST", "/v1/cluster/init", {{"content-type", "application/json"}}, body.dump()};
  };
  const Result<Json> formed = request_json(options, request(), "token");
  if (formed || formed.error().reason != "already_formed") return TH_TRY(formed).at("token").get<std::string>();

  // Up to release 0.2.0 the first token followed from the secret alone, and counted among the cluster's settings.
  std::string token = to_hex(sign(secret, "tallyhost first admin token"));
  body["admin_token_sha256"] = to_hex(sha256(token));
  TH_TRY(request_change(options, request()));
  return token;
}

}  // namespace th
