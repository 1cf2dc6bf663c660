#pragma once

#include <map>
#include <memory>

#include "catalog/catalog.h"
#include "env/http.h"

namespace th {

// What an endpoint asks of its caller. The last four apply to the table or service named in the path.
enum class Need : std::uint8_t { nothing, formation_token, any_token, admin, call, write, read, deploy };

// A token is named by the start of its hash.
inline std::string token_id(const Digest& hash) { return to_hex(std::span(hash).first<8>()); }

Result<> check_formed(const Catalog& catalog);

struct Caller {
  std::shared_ptr<const Catalog> catalog;  // Owns what the other two point to.
  std::string_view name;
  const PrincipalInfo* principal = nullptr;
  Digest token{};  // Its hash.

  // With the rights that it has there, and without a principal if the token has been revoked.
  Caller as_of(std::shared_ptr<const Catalog> later) const;
  bool may(Need need, std::string_view subject) const;
  // Whether it may read every table of this artifact, and so learn how many rows a call matched.
  bool may_count_rows_of(const Digest& artifact) const;
};

// Finds the principal behind a bearer token. Tokens are compared by hash, so timing reveals nothing of them.
// Loop thread only.
class Access {
 public:
  Access(const Digest& formation_token, const Digest& monitoring_token)
      : formation_token_(formation_token), monitoring_token_(monitoring_token) {}

  Result<Caller> authorize(const std::shared_ptr<const Catalog>& catalog, const HttpRequest& request, Need need,
                           std::string_view subject);
  // Whether the request has the formation token beside its own.
  bool shows_secret(const HttpRequest& request) const;
  // Whether its own token is the monitoring token or the formation token.
  bool may_monitor(const HttpRequest& request) const;

 private:
  const Digest formation_token_;
  const Digest monitoring_token_;
  std::shared_ptr<const Catalog> indexed_;
  std::map<Digest, Caller> callers_;
};

}  // namespace th
