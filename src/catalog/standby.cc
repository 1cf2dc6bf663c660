#include "catalog/standby.h"

#include "base/codec.h"
#include "catalog/restore.h"

namespace th {
namespace {

using Stage = Standby::Stage;

// A leader that failed within a cut may have sent results of terms that it never noted.
constexpr std::uint64_t kSpareTerms = 1000;

std::unexpected<Error> no_standby() { return fail(Code::conflict, "no_standby", "this cluster is no standby"); }

Result<std::map<std::string, ServiceInfo>> with_own_natives(std::map<std::string, ServiceInfo> services,
                                                            const Standby& standby) {
  for (auto& [name, service] : services) {
    service.changed_at = 0;  // A version of the primary's catalog.
    for (ServiceVersion& version : service.versions) {
      const auto native = standby.natives.find(version.artifact);
      if (native == standby.natives.end())
        return fail(Code::unavailable, "not_compiled", "version {} of {} is not compiled yet", version.number, name);
      version.native = native->second;
    }
  }
  return services;
}

// Until the promotion, the primary's log alone changes the partitions, so its jobs are left out.
Result<> show_primary(Catalog& catalog, Standby& standby) {
  const Catalog primary = TH_TRY(primary_catalog(standby));
  catalog.services = TH_TRY(with_own_natives(primary.services, standby));
  adopt_saved(catalog, primary, standby.own_tokens, /*stands_in=*/true, standby.label | 1U);
  standby.primary_purge = *primary.last_purge;
  if (catalog.level >= kPinningLevel) catalog.held_tables.set(catalog.level, *primary.held_tables);
  const std::set<Digest> listed = primary.artifacts();
  std::erase_if(standby.natives, [&](const auto& native) { return !listed.contains(native.first); });
  catalog.restoring.reset();
  if (standby.stage == Stage::promoted) return {};
  catalog.table_jobs.clear();
  catalog.keyed_changes.clear();
  return {};
}

void end_standby(Catalog& catalog, const Standby& standby) {
  // The last seconds may have lengthened a retention.
  if (!standby.has_all) catalog.held_tables.set(catalog.level, tables_with_retention(catalog));
  const Term newest = std::max(standby.cursor.newest_term, primary_catalog(standby).value().restored_term);
  catalog.restored_term = Term(newest.value + kSpareTerms);
  catalog.restored_from = standby.place;
  catalog.standby.set(catalog.level, {.stage = Stage::promoted,
                                      .cursor = {.time_us = standby.cursor.time_us},
                                      .primary_purge = catalog.level >= kPinningLevel ? standby.primary_purge : Epoch(),
                                      .has_all = standby.has_all});
}

}  // namespace

Result<> check_primary(const Catalog& catalog) {
  if (*catalog.has_handed_over) {
    return fail(Code::unavailable, "handed_over",
                "this cluster's standby has been promoted, so send all requests to that cluster");
  }
  if (!catalog.is_standby()) return {};
  return fail(Code::conflict, kStandbyRefusal,
              "this cluster is a standby, which takes only reads, and calls without an Idempotency-Key; send this to "
              "the primary, or run: tallyhost promote");
}

Result<> check_readable(const Catalog& catalog, std::int64_t state_us, std::int64_t now_us) {
  if (!catalog.is_standby()) return check_primary(catalog);
  if (now_us - state_us <= catalog.lease.us) return {};
  return fail(Code::unavailable, "standby_behind", "this standby is {} s behind its primary; see tallyhost status",
              Duration(now_us - state_us) / 1s);
}

Result<Catalog> primary_catalog(const Standby& standby) { return decode<Catalog>(standby.primary_catalog); }

bool is_being_promoted(const Standby& standby) { return standby.stage >= Stage::asked || *standby.is_asked; }

bool owes_purge(const Catalog& catalog) { return catalog.standby->primary_purge > *catalog.last_purge; }

void demand_fill(Catalog& catalog) {
  Standby standby = *catalog.standby;
  standby.stage = Stage::empty;
  ++standby.turn;
  catalog.standby.set(catalog.level, std::move(standby));
  catalog.restoring.emplace();
}

Result<> run(Catalog& catalog, const BeginStandby& begin) {
  Standby standby = *catalog.standby;
  if (!catalog.is_standby()) {
    Catalog trial = catalog;
    TH_TRY(run(trial, BeginRestore{begin.place, begin.partitions}));
    standby = {.primary = begin.primary, .own_tokens = catalog.principals.begin()->second.tokens};
  } else if (standby.primary != begin.primary) {
    return fail(Code::conflict, "other_primary", "this is the standby of another cluster; use a new one");
  } else if (is_being_promoted(standby)) {
    return fail(Code::conflict, "promoting", "this standby is being promoted");
  }
  const bool is_known = standby.label == begin.label && catalog.is_standby();
  standby.place = begin.place;
  standby.label = begin.label;
  ++standby.turn;
  catalog.standby.set(catalog.level, std::move(standby));
  if (!is_known) demand_fill(catalog);
  return {};
}

Result<> run(Catalog& catalog, const AdvanceStandby& advance) {
  if (!catalog.is_standby()) return no_standby();
  Standby standby = *catalog.standby;
  if (advance.turn != standby.turn) return fail(Code::unavailable, "overtaken", "the standby has changed meanwhile");
  if (standby.stage == Stage::asked && catalog.level >= kPinningLevel) {
    standby.stage = Stage::following;
    standby.is_asked.set(catalog.level, true);
  }
  // A promotion that has been asked for meanwhile stays asked for.
  const bool is_asked = standby.stage == Stage::asked;
  if (is_asked && advance.stage < Stage::following)
    return fail(Code::unavailable, "promoting",
                "this standby must be filled again, which needs `tallyhost upgrade finish` during a promotion");
  standby.stage = is_asked ? std::max(advance.stage, Stage::asked) : advance.stage;
  ++standby.turn;
  standby.fill = advance.fill;
  standby.cursor = advance.cursor;
  standby.has_all = advance.has_all;
  if (!advance.primary_catalog.empty()) standby.primary_catalog = advance.primary_catalog;
  Catalog next = catalog;
  if (standby.stage < Stage::following) {
    next.restoring.emplace();
  } else if (next.restoring || !advance.primary_catalog.empty() || standby.stage == Stage::promoted) {
    TH_TRY(show_primary(next, standby));
  }
  standby.stage == Stage::promoted ? end_standby(next, standby) : next.standby.set(next.level, std::move(standby));
  catalog = std::move(next);
  return {};
}

Result<> run(Catalog& catalog, const AskPromotion& ask) {
  Standby standby = *catalog.standby;
  if (standby.stage == Stage::promoted) return {};
  if (!catalog.is_standby()) return no_standby();
  if (standby.stage < Stage::following && !*standby.is_asked)
    return fail(Code::conflict, "not_filled", "the standby is still being filled; see tallyhost status");
  if (catalog.level < kPinningLevel) standby.stage = std::max(standby.stage, Stage::asked);
  standby.is_asked.set(catalog.level, true);
  standby.awaits_primary = ask.awaits_primary;
  catalog.standby.set(catalog.level, std::move(standby));
  return {};
}

Result<> run(Catalog& catalog, const HandOver& /*hand_over*/) {
  catalog.has_handed_over.set(catalog.level, true);
  return {};
}

}  // namespace th
