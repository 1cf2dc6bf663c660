#include "cli/backup_holds.h"

#include <condition_variable>

#include "base/hash.h"
#include "cli/backup_folder.h"
#include "os/secret.h"

namespace th::backup {
namespace {

// It outlasts the minute for which a backup bears failures.
constexpr std::chrono::seconds kLease = 90s;
constexpr Duration kRenewalInterval = 10s;
constexpr Duration kTakeTimeout = 2 * kRequestTimeout;
// Without a limit, a table that is replaced all the time would stop every backup. The pauses come to about a second.
constexpr unsigned kMostReplacements = 6;

// A restore finishes an alteration that is under way.
std::uint64_t coming_version(const Catalog& catalog, const std::string& name) {
  const auto job = catalog.table_jobs.find(name);
  return (job != catalog.table_jobs.end() ? job->second.table : catalog.tables.at(name)).version;
}

std::optional<std::string> find_changed_table(const Catalog& before, const Catalog& after) {
  for (const auto& [name, table] : before.tables) {
    const auto found = after.tables.find(name);
    if (found == after.tables.end() || found->second.id != table.id ||
        coming_version(after, name) != coming_version(before, name))
      return name;
  }
  for (const auto& [name, table] : after.tables) {
    if (!before.tables.contains(name) && coming_version(after, name) > 1) return name;
  }
  return std::nullopt;
}

// A write to the earlier table of such a name would go into the later one when it is sent again. Nothing tells the name
// of a table that came and went between the two catalogs.
std::optional<std::string> find_replaced_table(const Catalog& before, const Catalog& after) {
  std::map<TableId, std::string> made;
  for (const auto& [name, table] : after.tables) made.emplace(table.id, name);
  for (const auto& [name, job] : after.table_jobs) made.emplace(job.table.id, name);
  bool one_has_gone = false;
  for (std::size_t at = before.drawn_tables.size(); at < after.drawn_tables.size(); ++at) {
    const auto table = made.find(after.drawn_tables[at]);
    if (table == made.end()) {
      one_has_gone = true;
    } else if (one_has_gone || before.tables.contains(table->second) || before.table_jobs.contains(table->second)) {
      return table->second;
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_narrowed_principal(const Catalog& before, const Catalog& after) {
  for (const auto& [name, principal] : before.principals) {
    const auto found = after.principals.find(name);
    if (found == after.principals.end() || found->second.id != principal.id) return name;
  }
  for (const auto& [name, principal] : after.principals) {
    if (principal.narrowed_at > before.version) return name;
  }
  return std::nullopt;
}

}  // namespace

Result<Catalog> ask_catalog(Client& client) {
  return decode_sealed<Catalog>("catalog",
                                client.send({.method = "POST", .target = "/v1/backup/catalog"}, kRequestTimeout));
}

Holds::~Holds() {
  renewer_ = {};
  release_all();
}

std::string Holds::target() const { return fmt::format("/v1/backup/holds/{}", start_.backup); }

Result<Holds::Start> Holds::take() {
  TH_TRY(persist([this] { return attempt(); }));
  renewer_ = std::jthread([this](const std::stop_token& stop) { renew_until(stop); });
  return start_;
}

// Partitions do not take their holds at one instant. If rows move to another table and their first is dropped in that
// time, the holds may have them in neither. And a write after a hold may have met an earlier definition of its table
// than is saved, or have had a right that is not. So holds count only if no table was dropped or altered, and no right
// taken away, while they were taken.
Result<> Holds::attempt() {
  if (!before_) TH_TRY(begin_anew());
  const HttpRequest request{.method = "POST", .target = fmt::format("{}?lease_s={}", target(), kLease.count())};
  HeldCluster held = TH_TRY(decode_sealed<HeldCluster>("holds", client_.send(request, kTakeTimeout)));
  if (!before_) {
    before_ = std::move(held.before);
    // A start that is too late would lose writes, so both clocks must have reached it.
    start_.began_us = std::min(start_.began_us, held.asked_us);
  }
  if (held.after.cluster != before_->cluster)
    return fail(Code::conflict, "other_cluster", "the URLs name two clusters");
  std::optional<std::string> changed = find_changed_table(*before_, held.after);
  if (!changed && replacements_ < kMostReplacements) {
    changed = find_replaced_table(earlier_, held.after);
    if (changed) ++replacements_;
  }
  if (changed) {
    before_.reset();
    return fail(Code::unavailable, "tables_changed", "tables are changed without a moment's pause, last {}", *changed);
  }
  if (const auto narrowed = find_narrowed_principal(*before_, held.after)) {
    before_.reset();
    return fail(Code::unavailable, "rights_changed", "rights are taken away without a moment's pause, last from {}",
                *narrowed);
  }
  start_.held_at.resize(held.held_at.size());
  Result<> outcome;
  for (GroupId group = group_of(PartitionId(0)); group.value < held.held_at.size(); group = group.next()) {
    if (held.held_at[group.value]) start_.held_at[group.value] = held.held_at[group.value];
    if (!start_.held_at[group.value])
      outcome = fail(Code::unavailable, "no_leader", "no leader answered for group {}", group);
  }
  start_.catalog = std::move(held.after);
  return outcome;
}

Result<> Holds::begin_anew() {
  release_all();
  // This also finds a node that answers, so the search for one does not lie between the start and the holds.
  earlier_ = TH_TRY(ask_catalog(client_));
  start_ = {checksum(make_secret()) | 1, std::chrono::system_clock::now().time_since_epoch() / 1us};
  return {};
}

// Holds that are not released, or not renewed, end with their lease.
void Holds::release_all() {
  if (start_.backup != 0) std::ignore = client_.send({.method = "DELETE", .target = target()}, kRequestTimeout);
}

void Holds::release(Client& client, PartitionId partition) const {
  std::ignore =
      client.send({.method = "DELETE", .target = fmt::format("{}?partition={}", target(), partition)}, kRequestTimeout);
}

void Holds::renew_until(const std::stop_token& stop) {
  const HttpRequest request{.method = "PUT", .target = fmt::format("{}?lease_s={}", target(), kLease.count())};
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  for (Duration pause = kRenewalInterval; !stopped.wait_for(lock, stop, pause, [&] { return stop.stop_requested(); });)
    pause = client_.send(request, kRequestTimeout) ? kRenewalInterval : kRenewalInterval / 10;
}

}  // namespace th::backup
