#include "catalog/room.h"

#include "base/codec.h"
#include "catalog/commands.h"

namespace th {

Result<CatalogRoom::Claim> CatalogRoom::claim(const Catalog& catalog, const CatalogChange& change,
                                              std::uint64_t message_bytes) {
  const auto* activate = std::get_if<ActivateService>(&change);
  const bool deploys = activate != nullptr && !activate->rolls_back_to;
  if (!deploys && !std::holds_alternative<DefineTable>(change) && !std::holds_alternative<PutPrincipal>(change))
    return Claim();
  Catalog trial = catalog;
  if (!apply_change(trial, change)) return Claim();
  const std::uint64_t now_bytes = encode(catalog).size();
  const std::uint64_t next_bytes = encode(trial).size();
  if (next_bytes <= now_bytes) return Claim();
  const std::uint64_t most_bytes = message_bytes / 2;
  if (next_bytes > most_bytes) {
    return fail(Code::conflict, "too_many",
                "the catalog would take {} bytes, and may have {}, which is half of message_bytes; remove tables, "
                "services or principals, shorten their rights, or raise that limit",
                next_bytes, most_bytes);
  }
  std::erase_if(claims_, [](const auto& claim) { return claim.expired(); });
  std::uint64_t coming_bytes = 0;
  for (const auto& claim : claims_) coming_bytes += *claim.lock();
  if (next_bytes + coming_bytes * catalog.current_nodes().size() > most_bytes)
    return fail(Code::unavailable, "catalog_busy", "the other changes that are under way may fill the catalog");
  Claim claim = std::make_shared<const std::uint64_t>(next_bytes - now_bytes);
  claims_.push_back(claim);
  return claim;
}

}  // namespace th
