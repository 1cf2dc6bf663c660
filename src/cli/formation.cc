#include "cli/formation.h"

#include "os/secret.h"

namespace th {

std::string first_admin_token(std::string_view secret) { return to_hex(sign(secret, "tallyhost first admin token")); }

HttpRequest formation_request(std::string_view secret, std::size_t nodes, std::uint32_t partitions,
                              std::uint32_t replicas) {
  return {.method = "POST",
          .target = "/v1/cluster/init",
          .headers = {{"authorization", "Bearer " + formation_token(secret)}, {"content-type", "application/json"}},
          .body = fmt::format(R"({{"nodes": {}, "partitions": {}, "replicas": {}, "admin_token_sha256": "{}"}})", nodes,
                              partitions, replicas, to_hex(sha256(first_admin_token(secret))))};
}

}  // namespace th
