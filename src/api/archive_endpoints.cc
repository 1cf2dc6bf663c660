// Starts and stops the archive.

#include "api/endpoints.h"
#include "api/json.h"
#include "archive/archiver.h"
#include "catalog/commands.h"

namespace th {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kPatienceOfStop = 15s;

// Succeeds once the archive, if there is one, has all that was acknowledged before `began`.
void await_archive(ApiParts& parts, Instant began, Done<> done) {
  const Duration waited = parts.env.loop.now() - began;
  parts.cluster.report([&parts, began, waited, done = std::move(done)](const ClusterReport& report) mutable {
    const ArchiveReport archive = archive_of(report).value_or(ArchiveReport{.trouble = "no node keeps it just now"});
    if (parts.cluster.catalog()->archive.empty() || (archive.following && Duration(archive.lag_us) <= waited))
      return done({});
    if (waited > kPatienceOfStop) {
      return done(fail(Code::unavailable, "archive_behind",
                       "the archive was not stopped, as it may lack the latest writes: {}; send this again, or add the "
                       "header Tallyhost-Abandon: 1",
                       archive.trouble.empty() ? "it is catching up" : archive.trouble));
    }
    parts.env.loop.start_timer(kPollInterval, [&parts, began, done = std::move(done)]() mutable {
      await_archive(parts, began, std::move(done));
    });
  });
}

}  // namespace

Result<std::string> place_in(const Exchange& exchange, const char* field) {
  constexpr std::size_t kLongestPlace = 1024;  // It is kept in the catalog.
  std::string place = TH_TRY(text_field(TH_TRY(parse_object(exchange.request.body, {field})), field));
  if (place.size() <= kLongestPlace) return place;
  return fail(Code::bad_request, fmt::format("bad_{}", field), "the {} may have {} bytes", field, kLongestPlace);
}

Result<> start_archive(ApiParts& parts, Exchange& exchange) {
  const std::string place = TH_TRY(place_in(exchange, "destination"));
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

std::optional<ArchiveReport> archive_of(const ClusterReport& report) {
  const auto keeper =
      std::ranges::find(report.nodes, report.groups.at(kCatalogGroup.value).hint.leader, &NodeReport::id);
  return keeper == report.nodes.end() ? std::nullopt : keeper->archive;
}

Result<> stop_archive(ApiParts& parts, Exchange& exchange) {
  const auto abandon = exchange.request.header("tallyhost-abandon");
  if (abandon && abandon != "1") return fail(Code::bad_request, "bad_header", "Tallyhost-Abandon must be 1");
  ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  if (abandon || (origin.key && parts.cluster.catalog()->find(*origin.key) != nullptr)) {
    parts.archiver.stop(std::move(origin), exchange.answer<Unheard>(render_unheard));
    return {};
  }
  auto stop = [&parts, origin = std::move(origin), given_up = exchange.request.given_up,
               done = exchange.answer<Unheard>(render_unheard)](const Result<>& whole) mutable {
    if (!whole) return done(std::unexpected(whole.error()));
    if (given_up && *given_up) return done(fail(Code::unavailable, "archive_behind", "the client did not wait"));
    origin.arrived = parts.env.loop.now();
    parts.archiver.stop(std::move(origin), std::move(done));
  };
  await_archive(parts, parts.env.loop.now(), std::move(stop));
  return {};
}

}  // namespace th
