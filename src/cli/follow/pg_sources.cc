#include "cli/follow/pg_sources.h"

#include "base/codec.h"
#include "cli/follow/pg_note.h"
#include "cli/follow/pg_slot.h"
#include "cli/follow/stored_values.h"
#include "cli/printing.h"
#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

// An entry in the mark of an ended database, whose name need not show what it was.
constexpr const char* kOfDatabase = "database";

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
    if (TH_TRY(connection.has_row("pg_replication_slots WHERE slot_name = '{}' AND database <> current_database()",
                                  PgSlot::name_of(record.ticket.id))))
      continue;
    const auto proof = decode<PgNote::Proof>(*note->proof);
    sources.push_back({record.name, note->table == 0 && proof ? proof->table : note->table});
  }
  return sources;
}

std::string new_name(const PgTable& table) { return fmt::format("postgres:{}/{}", table.database, table.name); }

// The sources that --end may mean.
Result<std::vector<Source>> find_to_end(const Options& options, PgConnection& connection) {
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

}  // namespace

Result<std::string> name_source(const Options& options, PgConnection& connection, const PgTable& table) {
  const std::vector<Source> sources = TH_TRY(list_sources(options, connection));
  std::string name = options.source_or(new_name(table));
  const auto same = std::ranges::find(sources, table.id, &Source::table);
  if (same == sources.end() || std::ranges::count(sources, name, &Source::name) > 0) return name;
  if (options.source_or(same->name) == same->name) return same->name;
  return fail(Code::conflict, "bad_source", "{} is followed already as {}; leave out --source", table.name,
              printable(same->name));
}

Result<> end_source(const Options& options, PgConnection& connection) {
  const std::vector<Source> found = TH_TRY(find_to_end(options, connection));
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
  Follower follower = TH_TRY(Follower::open(options, found[0].name));
  TH_TRY(follower.take_over());
  TH_TRY(TH_TRY(PgSlot::claim(follower, connection)).drop());
  if (follower.state().note.empty()) return follower.forget();
  return follower.forget(/*leaves_mark=*/true, {{kOfDatabase, "true"}});
}

Result<std::vector<std::string>> find_ended_marks(Follower& follower) {
  const bool is_new = follower.state().note.empty();
  std::vector<std::string> marks;
  for (const SourceRecord& record : TH_TRY(follower.table().use(follower.client(), ListSources()))) {
    const bool is_mark = record.name.starts_with(ended_mark("postgres:")) || record.options.contains(kOfDatabase) ||
                         is_forgotten_mark(record);
    if (record.name == ended_mark(follower.name()) || (is_new && is_mark)) marks.push_back(record.name);
  }
  return marks;
}

Result<> check_none_ended(Follower& follower) {
  const std::vector<std::string> marks = TH_TRY(find_ended_marks(follower));
  if (marks.empty()) return {};
  return fail(Code::conflict, kSourceGap,
              "the table has the rows of an ended source, which may have been deleted there since. To delete them and "
              "copy anew, give --copy-again once. To keep them, run: tallyhost source forget {} {}",
              follower.table().name(), load::shell_word(marks.front()));
}

Result<> check_none_lost(Follower& follower) {
  if (follower.table().rescues() == 0 || follower.options().skip_lost) return {};
  const Schema& schema = follower.table().schema();
  if (!TH_TRY(may_hold_values(follower, static_cast<std::uint32_t>(position_of(schema, schema.partition_by)))))
    return {};
  return fail(Code::conflict, kSourceGap,
              "nodes have been declared lost, so the table may have rows of this source without its record. To delete "
              "them and copy anew, give --copy-again once, and drop the source's old replication slot. If the source "
              "is new, give --skip-lost once");
}

Result<> remove_ended_marks(Follower& follower, std::span<const std::string> marks) {
  if (marks.empty()) return {};
  for (const SourceRecord& mark : TH_TRY(follower.table().find_sources(follower.client(), marks))) {
    const SourceChange change{.expected = mark};
    TH_TRY(follower.table().change_sources(follower.client(), {&change, 1}));
  }
  return {};
}

}  // namespace th::follow
