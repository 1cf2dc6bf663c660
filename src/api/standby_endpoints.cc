// Makes a cluster a standby, and promotes it.

#include "api/endpoints.h"
#include "api/json.h"
#include "archive/standby/keeper.h"

namespace th {

Result<> begin_standby(ApiParts& parts, Exchange& exchange) {
  const std::string place = TH_TRY(place_in(exchange, "source"));
  if (parts.env.level < kStandbyLevel)
    return fail(Code::conflict, kOtherLevel, "a standby needs level {}; run: tallyhost upgrade finish", kStandbyLevel);
  ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  parts.standby.begin(place, std::move(origin), exchange.answer<Unheard>(render_unheard));
  return {};
}

Result<> promote_standby(ApiParts& parts, Exchange& exchange) {
  const Json body =
      TH_TRY(parse_object(exchange.request.body.empty() ? "{}" : exchange.request.body, {"without_archive"}));
  const Json without = body.value("without_archive", Json(false));
  if (!without.is_boolean()) return fail(Code::bad_request, "bad_body", "without_archive must be true or false");
  if (parts.env.level < kStandbyLevel) return fail(Code::conflict, "no_standby", "this cluster is no standby");
  ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  origin.given_up = exchange.request.given_up;
  parts.standby.promote(!without.get<bool>(), std::move(origin), exchange.answer<Unheard>(render_unheard));
  return {};
}

}  // namespace th
