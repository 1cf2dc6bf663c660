// Judges whether the columns that the log describes are those that the catalog has now.

#include "base/contains.h"
#include "cli/follow/pg_watch.h"

namespace th::follow {
namespace {

std::unexpected<Error> name_passed_on(std::string_view name, const PgTable& table) {
  return broken_off("the name {} has not always meant the same column of {}", name, table.name);
}

std::size_t last_place(const PgFingerprint::Column& column, Lsn commit) {
  if (commit < column.since) return column.number - 1;
  return commit >= column.placed ? column.place : column.earlier_place;
}

// Whether the column that is `now` in the catalog's attributes can have stood at this place. It stood further on if
// columns before it have been dropped since, and further back if they were generated. The layout is from before.
bool can_have_stood_at(const PgCatalog& catalog, std::size_t now, const pg::Relation& relation, std::size_t place,
                       const PgFingerprint::Layout& layout) {
  const std::span old(catalog.attributes.begin(), std::ranges::upper_bound(catalog.attributes, layout.last_column, {},
                                                                           &PgCatalog::Attribute::number));
  if (place == now || now >= old.size()) return place >= now;
  const std::size_t width = relation.columns.size();
  if (place < now ? width + (now - place) > old.size() : width - place < old.size() - now) return false;
  // Columns that were added meanwhile could make up for one that was dropped.
  return std::ranges::none_of(
      std::span(catalog.attributes).subspan(old.size()), [&](const PgCatalog::Attribute& added) {
        const auto neighbours = std::span(relation.columns).subspan(place, std::min(width - place, old.size() - now));
        return !layout.has_name(added.name) &&
               std::ranges::count(neighbours, added.name, &pg::Relation::Column::name) > 0;
      });
}

}  // namespace

// The log has the columns in the order of their numbers, without those that had been dropped by then.
Result<std::vector<std::uint32_t>> PgWatch::check_names(const pg::Relation& relation, Lsn commit) const {
  const auto then = match_columns(schema_, relation.columns, &pg::Relation::Column::name);
  const PgFingerprint known = notebook_.proof.fingerprint.value_or(PgFingerprint());
  const auto& followed = known.columns;
  const PgFingerprint::Layout layout = commit >= known.layout.since ? known.layout : PgFingerprint::Layout();
  std::vector<std::uint32_t> dropped;
  for (std::uint32_t position = 0; position < then.size(); ++position) {
    const std::optional<std::size_t> place = then[position];
    const std::optional<std::size_t> now = catalog_.places.at(position);
    const auto column = followed.find(position);
    const bool is_followed = column != followed.end();
    if (!place && (!is_followed || commit < column->second.since)) continue;
    if (!place && !now) {
      dropped.push_back(position);
    } else if (!place || !is_followed || *place > last_place(column->second, commit) ||
               (now && !can_have_stood_at(catalog_, *now, relation, *place, layout))) {
      return name_passed_on(schema_.columns[position].name, table_);
    }
  }
  return dropped;
}

Result<PgWatch::Misread> PgWatch::find_misread(const pg::Relation& relation, Lsn commit) {
  const auto then = match_columns(schema_, relation.columns, &pg::Relation::Column::name);
  const PgFingerprint known = notebook_.proof.fingerprint.value_or(PgFingerprint());
  const PgFingerprint::Layout& old = known.layout;
  const bool has_grown = commit < old.since || catalog_.last_column > old.last_column;
  Misread misread;
  for (std::uint32_t position = 0; position < then.size(); ++position) {
    const std::optional<std::size_t> place = then[position];
    const std::optional<std::size_t> now = catalog_.places.at(position);
    if (!now) continue;
    const PgCatalog::Attribute& theirs = catalog_.attributes[*now];
    if (place) {
      const std::uint32_t type = relation.columns[*place].type;
      if (TH_TRY(theirs.is_spelled_otherwise(connection_, types_.contains(type) ? types_[type] : pg::Type{type})))
        misread.breaks.emplace(
            *place,
            broken_off("the column {} of {} got values under another type", theirs.spelled, table_.name).error());
    }
    // Its place proves its name, unless a column before it has been dropped and a new one has made up for that.
    if (const auto column = known.columns.find(position); place && has_grown && column != known.columns.end() &&
                                                          commit < column->second.named &&
                                                          last_place(column->second, commit) > theirs.place) {
      if (theirs.is_key) return name_passed_on(schema_.columns[position].name, table_);
      misread.swapped_to[position] = column->second.named;
    }
    if (place || commit < old.since || theirs.number <= old.last_column) continue;
    // It may also have had the name of a column that has been dropped or renamed since.
    for (std::size_t at = *now; at < std::min<std::size_t>(theirs.number, relation.columns.size()); ++at) {
      const std::string& name = relation.columns[at].name;
      if (!contains(std::span(catalog_.names).first(theirs.place), name)) misread.strays.emplace(at, position);
    }
  }
  return misread;
}

}  // namespace th::follow
