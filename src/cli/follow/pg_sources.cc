#include "cli/follow/pg_sources.h"

#include "base/hash.h"
#include "cli/follow/pg_note.h"
#include "cli/printing.h"

namespace th::follow {
namespace {

struct Source {
  std::string name;
  std::uint32_t table = 0;  // Zero if that is not known.
};

// The table's feeds that may be of this database. One that was made from it as a template has the same ids.
Result<std::vector<Source>> list_sources(const Options& options, PgConnection& connection) {
  Client client = TH_TRY(Client::open(options.client));
  const load::RemoteTable table = TH_TRY(load::RemoteTable::open(client, options.table));
  const std::string system = TH_TRY(connection.run("IDENTIFY_SYSTEM")).at(0).at(0);
  std::vector<Source> sources;
  for (const SourceRecord& record : TH_TRY(table.use(client, ListSources()))) {
    if (!record.feed) continue;
    const Result<PgNote> note = PgNote::of(*record.feed);
    if (!note || (!note->system.empty() && note->system != system)) continue;
    if (TH_TRY(connection.has_row(
            "pg_replication_slots WHERE starts_with(slot_name, '{}') AND database <> current_database()",
            slot_prefix_of(TH_TRY(feed_id_of(*record.feed, record.ticket.id))))))
      continue;
    sources.push_back({record.name, note->table});
  }
  return sources;
}

std::string new_name(const PgTable& table) { return fmt::format("postgres:{}/{}", table.database, table.name); }

// The sources that the command may mean, also if their table has been renamed or dropped.
Result<std::vector<Source>> find_meant(const Options& options, PgConnection& connection) {
  std::vector<Source> sources = TH_TRY(list_sources(options, connection));
  const std::string& from = options.from_or_table();
  const Result<PgTable> table = PgTable::find(connection, from);
  if (!table && table.error().reason != kUnfitSource) return std::unexpected(table.error());
  const std::string given = options.source_or("");
  const std::string quoted =
      TH_TRY(connection.run("SELECT quote_ident({})", TH_TRY(connection.literal(from)))).at(0).at(0);
  std::erase_if(sources, [&](const Source& source) {
    if (!given.empty()) return source.name != given;
    if (table) return source.table != table->id && source.name != new_name(*table);
    return !source.name.starts_with("postgres:") ||
           (!source.name.ends_with("/" + from) && !source.name.ends_with("." + quoted));
  });
  return sources;
}

// A source whose slot has outlasted its record, as after a rescue, or after the table here was made again.
Result<std::vector<Source>> find_unrecorded(const Options& options, PgConnection& connection) {
  const Result<PgTable> table = PgTable::find(connection, options.from_or_table());
  if (!table) return {};
  const Follower follower = TH_TRY(Follower::open(options, options.source_or(new_name(*table))));
  const bool has_slot = TH_TRY(connection.has_row("pg_replication_slots WHERE starts_with(slot_name, '{}')",
                                                  slot_prefix_of(TH_TRY(feed_id_of(follower)))));
  if (!has_slot || !follower.state().note.empty()) return {};
  return std::vector<Source>{{follower.name()}};
}

}  // namespace

Result<std::uint64_t> feed_id_of(const Follower& follower) {
  return follower.state().note.empty() ? new_feed_id(follower) : feed_id_of(follower.state(), follower.id());
}

std::uint64_t new_feed_id(const Follower& follower) {
  const Options& options = follower.options();
  return checksum(fmt::format("{} {}", options.table, follower.name()), *options.client.cluster);
}

Result<PgSource> find_source(const Options& options, PgConnection& connection) {
  const std::vector<Source> meant = TH_TRY(find_meant(options, connection));
  const std::uint32_t known = meant.size() == 1 ? meant.front().table : 0;
  const PgTable table = TH_TRY(PgTable::find(connection, options.from_or_table(), known));
  const std::vector<Source> sources = TH_TRY(list_sources(options, connection));
  const std::string name = options.source_or(new_name(table));
  const auto same = std::ranges::find(sources, table.id, &Source::table);
  if (same == sources.end() || std::ranges::count(sources, name, &Source::name) > 0) return PgSource{name, table};
  if (options.source_or(same->name) == same->name) return PgSource{same->name, table};
  return fail(Code::conflict, "bad_source", "{} is followed already as {}; leave out --source", table.name,
              printable(same->name));
}

Result<std::string> find_source_to_end(const Options& options, PgConnection& connection) {
  std::vector<Source> found = TH_TRY(find_meant(options, connection));
  if (found.empty()) found = TH_TRY(find_unrecorded(options, connection));
  if (found.size() > 1) {
    return fail(Code::conflict, "bad_source", "that may mean {} or {}; name one with --source",
                printable(found[0].name), printable(found[1].name));
  }
  if (found.empty()) {
    const auto idle = TH_TRY(connection.run(
        "SELECT coalesce(string_agg(slot_name, ', '), 'none') FROM pg_replication_slots WHERE NOT active AND "
        "starts_with(slot_name, 'tallyhost_') AND database = current_database()"));
    return fail(Code::not_found, "bad_source",
                "table {0} has no such source in this database; see `tallyhost source list {0}`. If the table or the "
                "source was dropped here, drop its slot with pg_drop_replication_slot, and the publication of the same "
                "name. Slots without a running follower: {1}",
                options.table, idle.at(0).at(0));
  }
  return found[0].name;
}

}  // namespace th::follow
