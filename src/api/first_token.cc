#include "api/first_token.h"

#include <algorithm>

#include "base/limits.h"

namespace th {
namespace {

constexpr const char* kAdmin = "admin";
constexpr Digest kStandIn{};

bool admin_has(const Catalog& catalog, const Digest& hash) {
  const auto admin = catalog.principals.find(kAdmin);
  return admin != catalog.principals.end() && std::ranges::count(admin->second.tokens, hash, &TokenInfo::hash) > 0;
}

// Then somebody has the token, and the nodes' secret alone must not be enough to get it.
bool is_in_use(const Catalog& catalog) {
  const PrincipalInfo& admin = catalog.principals.at(kAdmin);
  return catalog.has_had_tables() || catalog.ever_deployed || !catalog.drawn_principals.empty() ||
         catalog.last_ordinal() != admin.ordinal() || admin.tokens.size() > 1;
}

// No request shows the salt, so a secret that has been changed is of no use for finding the token.
std::string derive(const ApiParts& parts, const Digest& salt) {
  const std::string seed = fmt::format("{} {}", to_hex(parts.formation_token), parts.cluster.catalog()->cluster);
  return to_hex(sha256(salt == Digest() ? seed : seed + to_hex(salt)));
}

Result<std::string> find_first_token(const ApiParts& parts) {
  const auto& principals = parts.cluster.catalog()->principals;
  const auto admin = principals.find(kAdmin);
  for (const TokenInfo& known : admin != principals.end() ? admin->second.tokens : std::vector<TokenInfo>()) {
    if (std::string token = derive(parts, *known.salt); sha256(token) == known.hash) return token;
  }
  return fail(Code::conflict, "token_revoked", "the cluster is formed, and its first token has been revoked");
}

// A rival formation may take each step first.
void replace_stand_in(ApiParts& parts, Done<std::string> done) {
  Loop& loop = parts.env.loop;
  TokenInfo token{.created_us = loop.wall_us()};
  token.salt.set(parts.cluster.catalog()->level, sha256(fmt::format("{} {}", loop.random(), loop.random())));
  token.hash = sha256(derive(parts, *token.salt));
  parts.cluster.change(AddToken{kAdmin, token}, [&parts, done = std::move(done)](Result<Unheard> added) mutable {
    if (!added) return done(std::unexpected(std::move(added).error()));
    parts.cluster.change(RevokeToken{kAdmin, kStandIn}, [&parts, done = std::move(done)](Result<Unheard> gone) mutable {
      gone || gone.error().code == Code::not_found ? done(find_first_token(parts))
                                                   : done(std::unexpected(std::move(gone).error()));
    });
  });
}

// The catalog is fresh.
void issue(ApiParts& parts, Done<std::string> done) {
  const Catalog& catalog = *parts.cluster.catalog();
  if (admin_has(catalog, kStandIn)) return replace_stand_in(parts, std::move(done));
  Result<std::string> token = find_first_token(parts);
  if (token && is_in_use(catalog))
    token = fail(Code::conflict, "in_use", "the cluster is formed and in use, so its first token is not given again");
  done(std::move(token));
}

}  // namespace

void form_with_first_token(ApiParts& parts, Formation formation, Done<std::string> done) {
  formation.admin_token = kStandIn;
  parts.cluster.form(formation, [&parts, done = std::move(done)](Result<> formed) mutable {
    if (!formed) return done(std::unexpected(std::move(formed).error()));
    parts.cluster.refresh(parts.env.limits.catalog_change_deadline,
                          [&parts, done = std::move(done)](Result<> fresh) mutable {
                            fresh ? issue(parts, std::move(done)) : done(std::unexpected(std::move(fresh).error()));
                          });
  });
}

}  // namespace th
