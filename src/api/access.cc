#include "api/access.h"

#include <absl/strings/match.h>

#include "base/contains.h"

namespace th {
namespace {

Result<Digest> token_hash(const HttpRequest& request) {
  constexpr std::string_view kScheme = "bearer ";
  std::string_view value = request.header("authorization").value_or("");
  if (!absl::StartsWithIgnoreCase({value.data(), value.size()}, {kScheme.data(), kScheme.size()})) {
    return fail(Code::unauthenticated, "no_token", "send the header Authorization: Bearer <token>");
  }
  value.remove_prefix(std::min(value.size(), value.find_first_not_of(' ', kScheme.size())));
  return sha256(value);
}

}  // namespace

Result<> check_formed(const Catalog& catalog) {
  if (catalog.cluster) return {};
  return fail(Code::unavailable, "not_formed", "this node has not joined a cluster yet");
}

bool Caller::may(Need need, std::string_view subject) const {
  if (principal == nullptr) return false;
  const Rights& rights = principal->rights;
  const auto listed = [&](const std::vector<std::string>& names) {
    return contains(names, "*") || contains(names, subject);
  };
  return rights.admin || need == Need::any_token || (need == Need::call && listed(rights.call)) ||
         (need == Need::write && listed(rights.write)) || (need == Need::read && listed(rights.read)) ||
         (need == Need::deploy && listed(rights.deploy));
}

Caller Caller::as_of(std::shared_ptr<const Catalog> later) const {
  const auto found = later->principals.find(std::string(name));
  if (found == later->principals.end() || std::ranges::count(found->second.tokens, token, &TokenInfo::hash) == 0)
    return {std::move(later)};
  return {std::move(later), found->first, &found->second, token};
}

bool Caller::may_count_rows_of(const Digest& artifact) const {
  if (may(Need::read, "*")) return true;
  for (const auto& [service_name, service] : catalog->services) {
    const auto version = std::ranges::find(service.versions, artifact, &ServiceVersion::artifact);
    if (version == service.versions.end()) continue;
    return std::ranges::all_of(version->tables, [&](const std::string& table) { return may(Need::read, table); });
  }
  return false;
}

bool Access::shows_secret(const HttpRequest& request) const {
  const auto token = request.header("tallyhost-secret-token");
  return token && sha256(*token) == formation_token_;
}

bool Access::may_monitor(const HttpRequest& request) const {
  const Result<Digest> hash = token_hash(request);
  return hash && (*hash == monitoring_token_ || *hash == formation_token_);
}

Result<Caller> Access::authorize(const std::shared_ptr<const Catalog>& catalog, const HttpRequest& request, Need need,
                                 std::string_view subject) {
  if (need == Need::nothing) return Caller{catalog};
  const Digest hash = TH_TRY(token_hash(request));
  if (need == Need::formation_token) {
    if (hash == formation_token_) return Caller{catalog};
    return fail(Code::unauthenticated, "not_formation_token", "this needs the token derived from the nodes' secret");
  }
  TH_TRY(check_formed(*catalog));

  if (catalog != indexed_) {
    indexed_ = catalog;
    callers_.clear();
    for (const auto& [name, principal] : catalog->principals) {
      for (const TokenInfo& token : principal.tokens)
        callers_.emplace(token.hash, Caller{catalog, name, &principal, token.hash});
    }
  }
  const auto caller = callers_.find(hash);
  if (caller == callers_.end()) return fail(Code::unauthenticated, "unknown_token", "the token is unknown or revoked");
  if (!caller->second.may(need, subject)) {
    return fail(Code::forbidden, "no_right", "{} does not have the right to do this", caller->second.name);
  }
  return caller->second;
}

}  // namespace th
