// Starts and stops the archive.

#include "api/endpoints.h"
#include "api/json.h"
#include "archive/archiver.h"
#include "catalog/commands.h"

namespace th {

Result<> start_archive(ApiParts& parts, Exchange& exchange) {
  constexpr std::size_t kLongestPlace = 1024;  // It is kept in the catalog.
  const std::string place =
      TH_TRY(text_field(TH_TRY(parse_object(exchange.request.body, {"destination"})), "destination"));
  if (place.size() > kLongestPlace)
    return fail(Code::bad_request, "bad_destination", "the destination may have {} bytes", kLongestPlace);
  Catalog trial = *parts.cluster.catalog();
  TH_TRY(apply_change(trial, SetArchive{place}));  // So that a refusal leaves no folder behind.
  ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  parts.archiver.prepare(place, [&parts, place, origin = std::move(origin),
                                 done = exchange.answer<Unheard>(render_unheard)](const Result<>& prepared) mutable {
    if (!prepared) return done(std::unexpected(prepared.error()));
    parts.cluster.change(SetArchive{place}, std::move(done), std::move(origin));
  });
  return {};
}

Result<> stop_archive(ApiParts& parts, Exchange& exchange) { return change_catalog(parts, exchange, SetArchive{}); }

}  // namespace th
