// Follows a table of PostgreSQL: makes a publication and a slot, copies the rows, and then hands over to PgStream.

#include <absl/strings/str_replace.h>

#include "base/codec.h"
#include "cli/follow/pg_stream.h"
#include "sandbox/time_zones.h"

namespace th::follow {
namespace {

// FeedState::note.
struct Note {
  std::string system;       // The server's identifier.
  std::uint32_t table = 0;  // Its id there.
  std::string publication;
  Lsn copied = 0;       // The moment of the first copy, once that has been read to its end.
  bool clears = false;  // The copy starts by erasing the table's rows.
  Lsn log_start = 0;    // Of the slot, when the copy ended.
};

Note note_of(const FeedState& state) { return decode<Note>(state.note).value_or(Note()); }

std::unexpected<Error> broken_off(std::string_view why) {
  return fail(Code::conflict, "source_gap",
              "{}, so changes may be missing. To delete the table's rows and copy them anew, give --copy-again once",
              why);
}

class Postgres {
 public:
  Postgres(Follower& follower, std::string table, ReadOptions reading, Client watcher)
      : follower_(follower),
        options_(follower.options()),
        table_name_(std::move(table)),
        reading_(std::move(reading)),
        slot_(fmt::format("tallyhost_{:016x}", follower.id())),
        safe_(std::move(watcher)) {}

  Result<> start_over() {
    TH_TRY(follower_.check_sole_source());
    FeedState state = follower_.state();
    state.note = encode(Note{.clears = true});
    state.copying = true;
    return follower_.save(std::move(state));
  }

  Result<> session() {
    PgConnection connection = TH_TRY(PgConnection::open(options_.place));
    const PgTable table = TH_TRY(PgTable::find(connection, table_name_));
    const auto columns = TH_TRY(table.check(connection, follower_.table().schema(), reading_));
    Note note = TH_TRY(prepare(connection, table));
    if (note.copied == 0) TH_TRY(copy(connection, table, columns, note));
    PgConnection beside = TH_TRY(PgConnection::open(options_.place, PgConnection::Use::only_sql));
    const Lsn start = std::max(follower_.state().positions.at(0).major, note.log_start);
    // The plugin takes a list of names in a literal that knows no backslashes.
    std::ignore = TH_TRY(
        connection.run(R"(START_REPLICATION SLOT {} LOGICAL {} (proto_version '1', publication_names '"{}"'))", slot_,
                       spell_lsn(start), absl::StrReplaceAll(note.publication, {{"\"", "\"\""}, {"'", "''"}})));
    fmt::print(stderr, "Following {} from {}.\n", follower_.name(), spell_lsn(start));
    // The log of a table that is dropped, swapped for another or no longer published just falls silent.
    const auto check = [&]() -> Result<> {
      if (TH_TRY(PgTable::find(beside, table_name_)).id == table.id)
        return table.check_publication(beside, note.publication);
      return fail(Code::unavailable, "postgres", "{} is another table now", table.name);
    };
    return PgStream(follower_, connection, table, reading_, safe_, note.copied).run(check);
  }

  Result<> drop_slot(PgConnection& connection) {
    TH_TRY(free_slot(connection));
    if (!TH_TRY(find_slot(connection)).empty())
      std::ignore = TH_TRY(connection.run("DROP_REPLICATION_SLOT {} WAIT", slot_));
    std::ignore = TH_TRY(connection.run("DROP PUBLICATION IF EXISTS {}", slot_));
    return {};
  }

 private:
  Result<PgConnection::Rows> find_slot(PgConnection& connection) const {
    return connection.run("SELECT confirmed_flush_lsn, wal_status FROM pg_replication_slots WHERE slot_name = '{}'",
                          slot_);
  }

  // The server may not yet know that an earlier follower has gone. That one is fenced in any case.
  Result<> free_slot(PgConnection& connection) const {
    std::ignore = TH_TRY(connection.run(
        "SELECT pg_terminate_backend(pid) FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid "
        "WHERE starts_with(slot_name, '{}') AND usename = session_user",
        slot_));
    return {};
  }

  // Makes sure that the log goes on where the table stands, and that it has all of the table's changes.
  Result<Note> prepare(PgConnection& connection, const PgTable& table) {
    const auto system = TH_TRY(connection.run("IDENTIFY_SYSTEM")).at(0);
    Note note = note_of(follower_.state());
    if (note.system.empty()) {  // No row has been copied, so what an earlier try has left may go.
      TH_TRY(drop_slot(connection));
      note = {system.at(0), table.id, options_.publication.empty() ? slot_ : options_.publication, 0, note.clears};
      const auto made =
          note.publication != slot_
              ? PgConnection::Rows()
              : connection.run("CREATE PUBLICATION {} FOR TABLE ONLY {} WITH (publish_via_partition_root)", slot_,
                               table.name);
      if (!made)
        return fail(made.error().code, "postgres", "{}; or name a publication of the table with --publication",
                    made.error().detail);
    } else {
      TH_TRY(check_unbroken(connection, table, note, system.at(0), parse_lsn(system.at(2))));
      TH_TRY(free_slot(connection));
    }
    TH_TRY(table.check_publication(connection, note.publication));
    return note;
  }

  Result<> check_unbroken(PgConnection& connection, const PgTable& table, const Note& note, const std::string& system,
                          Lsn end) {
    if (note.system != system) {
      return fail(
          Code::conflict, "source_gap",
          "{} was followed on another server. If this one has other rows for the table, name it with --source. "
          "If it takes that one's place, give --copy-again once, which deletes the table's rows and copies them anew",
          follower_.name());
    }
    if (note.table != table.id) return broken_off(fmt::format("{} has been dropped and made again", table.name));
    const auto slot = TH_TRY(find_slot(connection));
    if (slot.empty() || slot[0].at(1) == "lost")
      return broken_off(fmt::format("PostgreSQL has lost the slot {}", slot_));
    const Lsn position = std::max(follower_.state().positions.at(0).major, note.log_start);
    if (position > end) return broken_off("PostgreSQL has gone back to an earlier state");
    if (note.copied != 0 && parse_lsn(slot[0].at(0)) > position)
      return broken_off(
          fmt::format("the table stands at {}, and PostgreSQL's log starts at {}", spell_lsn(position), slot[0].at(0)));
    return {};
  }

  // A new slot gives a snapshot of the very moment at which its log starts. A copy that was cut short takes a later
  // one from a second slot, and the first slot's log then removes the rows that have gone in between.
  Result<> copy(PgConnection& connection, const PgTable& table, const std::vector<std::string>& columns, Note& note) {
    fmt::print(stderr, "Copying {}.\n", follower_.name());
    const auto slot = TH_TRY(find_slot(connection));
    std::ignore = TH_TRY(connection.run("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ"));
    const auto made = TH_TRY(connection.run("CREATE_REPLICATION_SLOT {}{} LOGICAL pgoutput USE_SNAPSHOT", slot_,
                                            slot.empty() ? "" : "_copy TEMPORARY"));
    const Lsn moment = parse_lsn(made.at(0).at(1));
    FeedState state = follower_.state();
    ++state.era;
    state.positions = {FeedPosition()};
    state.sent.clear();
    state.copying = true;
    state.note = encode(note);
    TH_TRY(follower_.save(std::move(state)));

    ChangeSink sink(follower_, /*by_version=*/false, [](std::uint32_t /*lane*/, FeedPosition position) {
      return fmt::format("row {} of the first copy", position.minor - 1);
    });
    if (note.clears) TH_TRY(sink.add({RowChange::Kind::clear, 0, {0, 1}}));
    std::ignore = TH_TRY(connection.run("COPY (SELECT {} FROM {}{}) TO STDOUT", fmt::join(columns, ", "),
                                        table.partitioned ? "" : "ONLY ", table.name));
    TH_TRY(copy_rows(connection, sink));
    std::ignore = TH_TRY(connection.run("COMMIT"));
    if (!slot.empty()) std::ignore = TH_TRY(connection.run("DROP_REPLICATION_SLOT {}_copy", slot_));
    note.copied = moment;
    note.log_start = slot.empty() ? moment : parse_lsn(slot[0].at(0));
    sink.state().note = encode(note);
    if (slot.empty()) sink.reach(0, {moment, 0});
    return sink.finish({});
  }

  Result<> copy_rows(PgConnection& connection, ChangeSink& sink) const {
    std::vector<pg::Relation::Column> columns;
    for (const Column& column : sink.schema().columns) columns.push_back({column.name});
    PgRows rows(sink.schema(), reading_);
    rows.describe(columns);
    std::string line;
    pg::Tuple tuple;
    PgRows::Row row;
    for (FeedPosition position{0, 1}; !is_stopping();) {
      const auto [message, ended] = TH_TRY(connection.receive(kReportInterval));
      if (ended) return {};
      if (!message) continue;
      pg::parse_copy_line(line = *message, tuple);
      ++position.minor;
      const Result<> read = rows.read(tuple, std::nullopt, row);
      TH_TRY(read ? sink.add({RowChange::Kind::put, 0, position}, row.values)
                  : sink.reject(0, position, read.error(), pg::spell(tuple)));
      TH_TRY(sink.send_if_due(/*idle=*/false));
    }
    return fail(Code::unavailable, "stopped", "the command was stopped");
  }

  Follower& follower_;
  const Options& options_;
  const std::string table_name_;
  const ReadOptions reading_;
  const std::string slot_;  // Its own publication has the same name.
  SafePosition safe_;
};

}  // namespace

Result<> follow_postgres(const Options& options) {
  const ReadOptions reading = TH_TRY(parse_read_options(options.reading.file.read, find_system_zone));
  std::optional connection = TH_TRY(PgConnection::open(options.place));
  const PgTable table = TH_TRY(PgTable::find(*connection, options.from.empty() ? options.table : options.from));
  Follower follower =
      TH_TRY(Follower::open(options, options.source_or(fmt::format("postgres:{}/{}", table.database, table.name))));
  if (!options.end) std::ignore = TH_TRY(table.check(*connection, follower.table().schema(), reading));
  TH_TRY(follower.take_over());
  Postgres postgres(follower, table.name, reading, TH_TRY(Client::open(options.client)));
  if (options.end) {
    TH_TRY(postgres.drop_slot(*connection));
    return follower.forget();
  }
  connection.reset();
  if (options.copy_again) TH_TRY(postgres.start_over());
  return follower.keep_trying([&postgres] { return postgres.session(); });
}

}  // namespace th::follow
