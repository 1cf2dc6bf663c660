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

void replace_stand_in(ApiParts& parts, const std::string& token, Done<std::string> done) {
  const AddToken add{kAdmin, {sha256(token), parts.env.loop.wall_us()}};
  parts.cluster.change(add, [&parts, token, done = std::move(done)](Result<Unheard> added) mutable {
    if (!added) return done(std::unexpected(std::move(added).error()));
    parts.cluster.change(RevokeToken{kAdmin, kStandIn}, [token, done = std::move(done)](Result<Unheard> gone) mutable {
      // A rival formation may have removed it first.
      gone || gone.error().code == Code::not_found ? done(token) : done(std::unexpected(std::move(gone).error()));
    });
  });
}

// The catalog is fresh.
void issue(ApiParts& parts, Done<std::string> done) {
  const Catalog& catalog = *parts.cluster.catalog();
  const std::string token = to_hex(sha256(fmt::format("{} {}", to_hex(parts.formation_token), catalog.cluster)));
  if (admin_has(catalog, kStandIn)) return replace_stand_in(parts, token, std::move(done));
  if (!admin_has(catalog, sha256(token)))
    return done(fail(Code::conflict, "token_revoked", "the cluster is formed, and its first token has been revoked"));
  if (is_in_use(catalog))
    return done(
        fail(Code::conflict, "in_use", "the cluster is formed and in use, so its first token is not given again"));
  done(token);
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
