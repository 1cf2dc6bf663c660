// Judges what has happened to a table of PostgreSQL between two readings of its catalog.

#include <absl/strings/str_split.h>

#include "base/contains.h"
#include "base/hash.h"
#include "cli/follow/pg_catalog.h"

namespace th::follow {
namespace {

constexpr std::size_t kMostBlanks = 32;
constexpr std::size_t kMostNames = 32;

using Leaves = std::span<const PgCatalog::Leaf>;

std::uint32_t hash_of(std::string_view text) { return static_cast<std::uint32_t>(checksum(text)); }

std::uint64_t hash_of(Leaves leaves, auto field) {
  std::uint64_t hash = 0;
  for (const PgCatalog::Leaf& leaf : leaves) hash = checksum(fmt::format("{} {}", leaf.id, leaf.*field), hash);
  return hash;
}

// Of so many, which are the oldest.
PgFingerprint::Labels sum_up(const PgLabels& labels, std::uint32_t most = UINT32_MAX) {
  PgFingerprint::Labels sum;
  for (const auto& [name, label] : labels.by_name) {
    if (label.rank >= most) continue;
    ++sum.count;
    sum.names_hash += hash_of(fmt::format("{} {}", label.rank, name));
    sum.versions_hash += hash_of(fmt::format("{} {}", label.rank, label.version));
  }
  return sum;
}

// It is empty if a stored row may have a label under a name that is no longer its own. PostgreSQL renumbers labels to
// make room between two, which writes the same rows as two labels that swap names and swap back.
std::optional<PgFingerprint::Labels> labels_after(const PgFingerprint::Labels& before, const PgLabels& labels,
                                                  bool can_look_up, Lsn written) {
  const PgFingerprint::Labels old = sum_up(labels, before.count);
  const bool are_rewritten = old.versions_hash != before.versions_hash;
  if (old.names_hash != before.names_hash || (are_rewritten && !can_look_up)) return std::nullopt;
  PgFingerprint::Labels now = sum_up(labels);
  now.doubted_to = are_rewritten || now.count > before.count + 1 ? written : before.doubted_to;
  if (!are_rewritten) now.steady = before.doubted_to == 0 ? before.count : before.steady;
  return now;
}

// Whether a partition with a new file has surely only been through VACUUM FULL, CLUSTER or SET TABLESPACE. Those keep
// the xmin of each row, while no row is older than a TRUNCATE or a rewrite.
Result<bool> has_old_rows(PgConnection& connection, const PgCatalog::Leaf& leaf, const PgFingerprint& before) {
  if (!leaf.shows_versions) return false;
  return connection.has_row("{} AND age(xmin) > age('{}'::xid)", leaf.rows, before.horizon);
}

// Whether it was empty when it got its new file. It may have been truncated before, as statistics can be late or reset.
Result<bool> has_stayed_empty(PgConnection& connection, const PgCatalog::Leaf& leaf, const PgFingerprint& before) {
  return connection.has_row(
      "pg_class WHERE oid = {} AND reltuples = 0 AND pg_relation_size(oid) = 0 AND "
      "pg_stat_get_tuples_inserted(oid) = pg_stat_get_tuples_deleted(oid) AND "
      "current_setting('server_version_num')::int >= 140000 AND current_setting('track_counts')::bool AND "
      "greatest(pg_postmaster_start_time(), pg_stat_get_last_vacuum_time(oid), pg_stat_get_last_autovacuum_time(oid), "
      "pg_stat_get_last_analyze_time(oid), pg_stat_get_last_autoanalyze_time(oid)) < to_timestamp({} / 1e6)",
      leaf.id, before.time_us);
}

Result<bool> have_kept_their_values(PgConnection& connection, Leaves leaves, const PgFingerprint& before) {
  for (const PgCatalog::Leaf& leaf : leaves)
    if (!TH_TRY(has_old_rows(connection, leaf, before)) && !TH_TRY(has_stayed_empty(connection, leaf, before)))
      return false;
  return true;
}

Result<bool> has_pages(PgConnection& connection, const PgCatalog::Leaf& leaf) {
  return connection.has_row("pg_relation_size({}) size WHERE size > 0", leaf.id);
}

// A rewrite fills the new file before it enters that in the catalog. After a TRUNCATE, later commands fill it. A lock
// leaves a row the number of its command, but an unfinished update does not, so of the rows with an xmax only the first
// is asked.
Result<bool> may_have_been_filled_first(PgConnection& connection, const PgCatalog::Leaf& leaf) {
  if (!leaf.shows_versions) return has_pages(connection, leaf);
  return connection.has_row(
      "{0} AND xmin = '{1}' AND (xmax = '0' OR ctid = (SELECT min(ctid) FROM {0} AND xmin = '{1}')) AND "
      "cmin::text::int8 <= (SELECT min(cmin::text::int8) FROM pg_class WHERE xmin = '{1}' AND xmax = '0' AND oid = "
      "ANY({2}::oid || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = {2})))",
      leaf.rows, leaf.version, leaf.id);
}

}  // namespace

bool PgFingerprint::Layout::has_name(std::string_view name) const { return contains(last_names, hash_of(name)); }

PgFingerprint::Layout PgCatalog::layout() const {
  PgFingerprint::Layout now{written, last_column};
  for (const std::string& name : std::span(names).last(std::min(names.size(), kMostNames)))
    now.last_names.push_back(hash_of(name));
  return now;
}

PgFingerprint PgCatalog::fingerprint() const {
  PgFingerprint taken{.time_us = time_us,
                      .horizon = snapshot.horizon,
                      .publication_hash = checksum(publication_versions),
                      .key = keys.empty() ? 0 : keys.front(),
                      .last_column = last_column,
                      .last_leaf = leaves.empty() ? 0 : leaves.back().id,
                      .leaves_hash = hash_of(leaves, &Leaf::links),
                      .files_hash = hash_of(leaves, &Leaf::file),
                      .toasts_hash = hash_of(leaves, &Leaf::toast),
                      .layout = layout()};
  for (std::uint32_t position = 0; position < places.size(); ++position) {
    const std::optional<std::size_t> place = places[position];
    if (!place) continue;
    const Attribute& theirs = attributes[*place];
    taken.columns[position] = {theirs.number, theirs.version, sum_up(theirs.values), written, hash_of(theirs.spelling),
                               theirs.place,  written,        theirs.place};
  }
  return taken;
}

Result<PgFingerprint> PgCatalog::fingerprint_after(const PgFingerprint& before, PgConnection& connection) const {
  PgFingerprint after = fingerprint();
  after.layout = before.layout;
  after.doubts = before.doubts;
  after.truncated_by = std::min(before.truncated_by, written);  // A crash takes the unflushed end off the log.
  after.truncated_in = before.truncated_in;
  if (after.publication_hash != before.publication_hash)
    return broken_off("the publication of {} has been changed", table.name);
  TH_TRY(compare_columns(before, after, connection));
  if (!contains(keys, before.key)) return broken_off("{} has lost its unique index", table.name);
  while (after.blanks.size() > kMostBlanks) after.blanks.erase(after.blanks.begin());
  if (table.partitioned || !stays_logged) TH_TRY(compare_partitions(before, after, connection));
  return after;
}

Result<std::map<std::uint32_t, PgFingerprint::Blank>> PgCatalog::find_blanks(PgConnection& connection) const {
  std::vector<const Attribute*> others;
  std::vector<std::string> counts;
  for (std::size_t place = 0; place < attributes.size(); ++place) {
    if (contains(places, place) || !attributes[place].is_readable) continue;
    others.push_back(&attributes[place]);
    counts.push_back(fmt::format("count({})", attributes[place].spelled));
  }
  std::map<std::uint32_t, PgFingerprint::Blank> blanks;
  if (others.empty()) return blanks;
  const auto counted = TH_TRY(connection.run("SELECT {} FROM {}", fmt::join(counts, ", "), table.name)).at(0);
  for (std::size_t at = others.size(); at-- > 0 && blanks.size() < kMostBlanks;)
    if (counted.at(at) == "0") blanks[others[at]->number] = {others[at]->version};
  return blanks;
}

// It is only a guess unless their hash is the fingerprint's. An old table may be a new partition.
std::vector<PgCatalog::Leaf> PgCatalog::leaves_known_to(const PgFingerprint& before) const {
  std::vector known(leaves.begin(), std::ranges::upper_bound(leaves, before.last_leaf, {}, &Leaf::id));
  if (hash_of(known, &Leaf::links) == before.leaves_hash) return known;
  std::erase_if(known, [&before](const Leaf& leaf) {
    const std::vector<std::string> links = absl::StrSplit(leaf.links, ' ', absl::SkipEmpty());
    return std::ranges::any_of(links, [&](const auto& link) { return !precedes(parse_id(link), before.horizon); });
  });
  return known;
}

// To give a column other values, ALTER TABLE must both update its row of the catalog and write a new file. It then also
// makes a new table for the long values, unlike TRUNCATE.
Result<> PgCatalog::compare_columns(const PgFingerprint& before, PgFingerprint& after, PgConnection& connection) const {
  const std::vector<Leaf> known = leaves_known_to(before);
  const bool has_new_files = hash_of(known, &Leaf::file) != before.files_hash;
  const bool keeps_toasts = hash_of(known, &Leaf::toast) == before.toasts_hash &&
                            std::ranges::all_of(known, [](const Leaf& leaf) { return leaf.toast != 0; });
  for (const auto& [position, old] : before.columns) {
    const auto theirs = std::ranges::find(attributes, old.number, &Attribute::number);
    const auto [now, lacks_name] = after.columns.emplace(position, old);
    if (lacks_name && theirs == attributes.end()) continue;
    if (lacks_name) {
      return fail(Code::conflict, kUnfitSource,
                  "a followed column of {} has been renamed to {}. Give it its name back, or give --copy-again once",
                  table.name, theirs->spelled);
    }
    if (now->second.number != old.number)
      return broken_off("another column of {} has taken the name of a followed one", table.name);
    if (has_new_files && !keeps_toasts && theirs->version != old.version &&
        !TH_TRY(have_kept_their_values(connection, leaves, before)))
      return broken_off("the column {} of {} has been altered, and its rows written anew", theirs->spelled, table.name);
    const auto labels = labels_after(old.labels, theirs->values, !theirs->is_key && !before.trusts_labels, written);
    if (!labels) return label_renamed(theirs->spelled, table);
    now->second.labels = *labels;
    now->second.named = theirs->version == old.version ? old.named : written;
    if (now->second.spelling_hash != old.spelling_hash)
      return broken_off("the column {} of {} has another type", theirs->spelled, table.name);
    now->second.since = old.since;
    now->second.earlier_place = old.earlier_place;
    if (now->second.place == old.place) now->second.placed = old.placed;
  }
  for (const Attribute& theirs : attributes) {
    const auto old = before.blanks.find(theirs.number);
    // A column that was altered may have been renamed, and then the log has its earlier values under another name.
    const bool is_followed = contains(places, static_cast<std::size_t>(&theirs - attributes.data()));
    if (old != before.blanks.end() && (old->second.version == theirs.version || (!has_new_files && !is_followed)))
      after.blanks[theirs.number] = {theirs.version, old->second.filled};
    if (theirs.number > before.last_column && !theirs.fills_old_rows && !has_new_files)
      after.blanks[theirs.number] = {theirs.version};
  }
  for (auto& [position, now] : after.columns) {
    if (!before.columns.contains(position)) now.named = written;
    if (after.blanks.erase(now.number) > 0 || before.columns.contains(position)) continue;
    const Attribute& theirs = *std::ranges::find(attributes, now.number, &Attribute::number);
    TH_TRY(lock_rows(connection));
    if (TH_TRY(connection.has_row("{} WHERE num_nonnulls({}) > 0", table.name, theirs.spelled)))
      return broken_off("the column {} of {} has values that were never copied", theirs.spelled, table.name);
  }
  return {};
}

Result<> PgCatalog::compare_partitions(const PgFingerprint& before, PgFingerprint& after,
                                       PgConnection& connection) const {
  const std::vector<Leaf> known = leaves_known_to(before);
  if (hash_of(known, &Leaf::links) != before.leaves_hash)
    return broken_off("a partition of {} has been dropped, detached or attached", table.name);
  const auto is_new = [&known](const Leaf& leaf) { return !std::ranges::binary_search(known, leaf.id, {}, &Leaf::id); };
  for (const Leaf& leaf : leaves) {
    if (!is_new(leaf) || !leaf.was_attached) continue;
    // No count would show that its rows were updated while it stood alone.
    if (TH_TRY(connection.has_row("{}", leaf.rows)))
      return broken_off("{} has been attached to {}, and has rows", leaf.name, table.name);
    if (TH_TRY(has_pages(connection, leaf))) ++after.doubts.gains;
  }
  // SET LOGGED looks like any rewrite. That makes a new table for the long values, unlike TRUNCATE and VACUUM FULL.
  const bool has_new_toasts = hash_of(known, &Leaf::toast) != before.toasts_hash;
  const bool has_new_files = hash_of(known, &Leaf::file) != before.files_hash;
  std::optional<std::uint32_t> together;  // The version of all that may have been written anew.
  for (const Leaf& leaf : leaves) {
    // A table's first file has its id.
    const bool may_have_new_file =
        (has_new_files || is_new(leaf)) && leaf.file != leaf.id && !precedes(leaf.version, before.horizon);
    if (!may_have_new_file || TH_TRY(has_old_rows(connection, leaf, before))) continue;
    const bool keeps_toast = leaf.toast != 0 && !has_new_toasts && !is_new(leaf);
    if (table.partitioned || !keeps_toast) ++after.doubts.losses;
    if (keeps_toast || TH_TRY(has_stayed_empty(connection, leaf, before))) continue;
    if (std::exchange(together, leaf.version).value_or(leaf.version) != leaf.version ||
        !std::ranges::all_of(known, [&leaf](const Leaf& other) { return other.version == leaf.version; }) ||
        TH_TRY(may_have_been_filled_first(connection, leaf)))
      return broken_off("the partition {} has been truncated or written anew", leaf.name);
    after.truncated_in = leaf.version;
    after.truncated_by = written;
  }
  return {};
}

}  // namespace th::follow
