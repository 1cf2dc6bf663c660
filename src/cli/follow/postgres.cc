// Follows a table of PostgreSQL. Each step connects, and does one of three things: it copies the table, it has a
// restarted server prove its history, or it streams the log until a verdict ends that.

#include <absl/time/clock.h>

#include "cli/follow/pg_copy.h"
#include "cli/follow/pg_history.h"
#include "cli/follow/pg_sources.h"
#include "cli/follow/pg_stream.h"
#include "cli/printing.h"

namespace th::follow {
namespace {

constexpr std::size_t kRoomForKeyForms = 1_KiB;  // By which a note may grow while the log is read.

Result<bool> is_whole(const Follower& follower) {
  if (!follower.has_mirror()) return true;
  const std::optional<PgMirror> mirror = TH_TRY(TH_TRY(PgNote::of(follower.state())).read_feed()).mirror;
  return !mirror || mirror->is_whole_at(follower.state().positions.at(0).major);
}

void tell_of_namesakes(const Schema& schema, const PgLook& look, const PgColumns& columns) {
  for (std::size_t at = 0; const std::optional<PgLook::Column>& theirs : columns.theirs) {
    const std::string& name = schema.columns[at++].name;
    if (!theirs || theirs->name == name || std::ranges::count(look.columns, name, &PgLook::Column::name) == 0) continue;
    fmt::print(stderr,
               "The column {0} goes on following {1}, and not the {0} there. To match by names anew, run this command "
               "with --end, and then with --copy-again.\n",
               name, printable(theirs->name));
  }
}

class Postgres {
 public:
  Postgres(Follower& follower, const ReadOptions& reading, std::uint32_t table, std::uint64_t feed, Client watcher)
      : follower_(follower),
        options_(follower.options()),
        reading_(reading),
        table_(table),
        feed_id_(feed),
        safe_(std::move(watcher)) {}

  Result<> run() {
    while (!is_stopping()) {
      const Result<> outcome = step();
      if (outcome || outcome.error().reason == "stopped") continue;
      if (outcome.error().reason != kNeedsCopy) return outcome;
      doubt_ = {feed_.slot(), outcome.error().detail};
    }
    return {};
  }

  // Stores the rest of all transactions that an earlier follower may have stored in part. It never copies.
  Result<> complete() {
    while (!is_stopping() && !TH_TRY(is_whole(follower_))) TH_TRY(step());
    if (is_stopping()) return fail(Code::unavailable, "stopped", "the command was stopped");
    return {};
  }

 private:
  // Why the rows of this slot's copy must be copied anew.
  struct Doubt {
    std::string slot;
    std::string cause;
  };

  Result<> step() {
    note_ = TH_TRY(PgNote::of(follower_.state()));
    feed_ = TH_TRY(note_.read_feed());
    feed_.id = feed_id_;
    if (!follower_.has_mirror()) feed_.mirror.reset();
    PgConnection connection = TH_TRY(PgConnection::open(options_.place));
    Result<PgTable> found = PgTable::find(connection, options_.from_or_table(), table_);
    // The log outlasts its table.
    if (!found && found.error().reason == kUnfitSource && !follower_.owes_copy() && !TH_TRY(is_whole(follower_)))
      found = PgTable{note_.table, options_.from_or_table()};
    const PgTable table = TH_TRY(std::move(found));
    table_ = table.id;
    const auto server = TH_TRY(connection.run("IDENTIFY_SYSTEM")).at(0);
    const PgSession session{connection, TH_TRY(PgSlots::claim(follower_, connection, feed_.id)), table, server.at(0),
                            reading_};
    if (!feed_.mirror || follower_.owes_copy()) return copy(session, /*is_asked_for=*/true);
    return go_on(session, *feed_.mirror, parse_lsn(server.at(2)));
  }

  Result<> go_on(const PgSession& session, PgMirror& mirror, Lsn log_end) {
    // A wrong URL is mended by the right one.
    if (note_.system != session.system) return broken_off("{} was followed on another server", follower_.name());
    if (mirror.has_gone_back) return gone_back();
    const std::string started = TH_TRY(session.connection.run("SELECT pg_postmaster_start_time()")).at(0).at(0);
    const PgLogRange log{TH_TRY(session.slots.start_of(mirror.slot)), log_end, started != mirror.server_start};
    const Result<> verdict = judge_log(log, position(), std::max(position(), mirror.witness.least_log_end()));
    // A URL with several hosts leads to a standby while the primary restarts.
    if (!verdict && TH_TRY(session.connection.has_row("pg_is_in_recovery() standby WHERE standby")))
      return fail(Code::unavailable, "postgres",
                  "the server that answers is a standby, which lacks the slot or its log");
    if (!verdict && verdict.error().reason != kNeedsCopy) return keep_going_back(mirror, verdict);
    if (log.has_restarted) {
      TH_TRY(keep_going_back(mirror, prove_history(session.connection, mirror, log.start.value_or(0))));
      mirror.server_start = started;
      return save_feed();
    }
    if (doubt_.slot == mirror.slot) return copy(session, /*is_asked_for=*/false);
    TH_TRY(verdict);
    if (mirror.keys.lack_zone(reading_)) return needs_copy("its keys were read without a time zone");
    return stream(session, mirror);
  }

  Lsn position() const { return follower_.state().positions.at(0).major; }

  Result<> save_feed() {
    FeedState state = follower_.state();
    state.note = PgNote::encode(note_.system, note_.table, feed_);
    return follower_.save(std::move(state));
  }

  // A restored server's log grows again, and its slot may be released. Then nothing would show what it has lost.
  Result<> keep_going_back(PgMirror& mirror, const Result<>& outcome) {
    if (outcome || outcome.error().detail != gone_back().error().detail) return outcome;
    mirror.has_gone_back = true;
    TH_TRY(save_feed());
    return outcome;
  }

  Result<> prove_history(PgConnection& connection, const PgMirror& mirror, Lsn slot_start) const {
    PgHistory history(mirror.catalog.table, mirror.witness, position(), slot_start);
    return read_log_again(
        connection, mirror, history.start(), [&](const pg::Message& message) { return history.take(message); },
        [](std::string_view cause) {
          return broken_off("PostgreSQL has been restarted, and cannot give its log again ({})", cause);
        });
  }

  Result<> copy(const PgSession& session, bool is_asked_for) {
    const std::string cause = std::exchange(doubt_.cause, "");
    fmt::print(stderr, "Copying {}{}.\n", follower_.name(), cause.empty() ? "" : " anew, as " + printable(cause));
    if (const Duration wait = feed_.copies.take(absl::ToUnixMicros(absl::Now())); wait > 0s) {
      fmt::print(stderr, "There have been many copies of late, so this one begins in {} s.\n", wait / 1s);
      pause_for(wait);
    }
    if (!feed_.mirror) note_ = {session.system, session.table.id};
    TH_TRY(save_feed());
    safe_.forget();
    return copy_table(follower_, session, feed_, is_asked_for);
  }

  // A verdict may end the following for good. So a batch that an earlier follower may have stored in some partitions is
  // completed first, if that can be done.
  Result<> stream(const PgSession& session, PgMirror& mirror) {
    TH_TRY(session.slots.drop_others(mirror.slot, session.table.id));
    const auto watch_to = [&](PgWatch::Aim aim) {
      return PgWatch::open(options_.place, session.table, follower_.table().schema(), mirror, aim);
    };
    Result<PgWatch> watch = watch_to(PgWatch::Aim::follow);
    if (watch) return stream(session, mirror, *watch);
    if (!watch.error().retryable() && !mirror.is_whole_at(position())) {
      Result<PgWatch> completing = watch_to(PgWatch::Aim::complete);
      const Result<> completed =
          completing ? stream(session, mirror, *completing) : std::unexpected(completing.error());
      if (!completed && completed.error().retryable()) return completed;
    }
    return std::unexpected(std::move(watch).error());
  }

  Result<> stream(const PgSession& session, PgMirror& mirror, PgWatch& watch) {
    const Schema& schema = follower_.table().schema();
    PgEncoding encoding(options_.place, session.connection);
    const PgColumns columns = PgColumns::match(schema, watch.last(), mirror.catalog.numbers);
    if (!watch.only_completes()) {
      tell_of_namesakes(schema, watch.last(), columns);
      mirror.past.set(follower_.table().level(), PgPastColumns::of(columns));
      if (session.note_of(feed_).size() > FeedState::kMostNoteBytes - kRoomForKeyForms) mirror.past = {};
    }
    PgRows rows(schema, columns, reading_, encoding, mirror.keys);
    TH_TRY(start_replication(session.connection, mirror.slot, mirror.publication, position()));
    if (!watch.only_completes()) fmt::print(stderr, "Following {} from {}.\n", follower_.name(), spell_lsn(position()));
    const auto note = [&] { return session.note_of(feed_); };
    return PgStream(follower_, session.connection, mirror, watch, rows, encoding, safe_, note).run();
  }

  Follower& follower_;
  const Options& options_;
  const ReadOptions& reading_;
  std::uint32_t table_;
  const std::uint64_t feed_id_;
  SafePosition safe_;
  PgNote note_;  // As the record had it at the start of the step.
  PgFeed feed_;
  Doubt doubt_;
};

// Refuses a start that the user has asked for before it has changed anything.
Result<> check_start(Follower& follower, PgConnection& connection, const PgTable& table, const ReadOptions& reading) {
  if (follower.has_mirror() && !follower.options().copy_again) {
    const PgNote note = TH_TRY(PgNote::of(follower.state()));
    if (TH_TRY(note.read_feed()).mirror) return {};
    return broken_off("{} has no record of a copy", follower.name());
  }
  const PgLook look = TH_TRY(TH_TRY(PgCatalog::open(connection, table, "")).look());
  const std::string system = TH_TRY(connection.run("IDENTIFY_SYSTEM")).at(0).at(0);
  const PgNumbers bound = TH_TRY(bound_numbers(follower, system, look.table));
  TH_TRY(table.check_start(connection, look, follower.table().schema(), reading, bound));
  return follower.check_may_copy();
}

Result<> complete_transactions(Follower& follower, std::uint64_t feed) {
  if (TH_TRY(is_whole(follower))) return {};
  if (follower.is_closed()) return fail(Code::conflict, kSourceClosed, "nodes have been declared lost");
  const ReadOptions reading = TH_TRY(follower.choose_reading());
  const std::uint32_t table = TH_TRY(PgNote::of(follower.state())).table;
  return Postgres(follower, reading, table, feed, TH_TRY(Client::open(follower.options().client))).complete();
}

// For a follower that cannot go on. It fails only if another try may do better.
Result<> hide_cut_batch(Follower& follower) {
  if (is_whole(follower).value_or(true)) return {};
  const Result<bool> is_hidden = follower.hide_cut_batch();
  if (is_hidden.value_or(false)) {
    fmt::print(stderr, "Table {} has a part of a transaction, so calls get 503 until it has the rest or a new copy.\n",
               follower.table().name());
  }
  return !is_hidden && is_hidden.error().retryable() ? std::unexpected(is_hidden.error()) : Result<>();
}

Result<> end_source(const Options& options, PgConnection& connection) {
  Follower follower = TH_TRY(Follower::open(options, TH_TRY(find_source_to_end(options, connection))));
  const std::uint64_t feed = TH_TRY(feed_id_of(follower));
  if (!follower.is_closed()) TH_TRY(follower.fence_predecessors());
  const Result<> completed = complete_transactions(follower, feed);
  if (!completed && completed.error().retryable()) return completed;
  if (!completed) TH_TRY(hide_cut_batch(follower));
  if (!completed && follower.has_mirror() && !follower.state().sent.empty()) {
    const std::string& detail = completed.error().detail;
    const std::string cause = printable(detail.substr(0, detail.find(kMayHoldMore)));
    return fail(Code::conflict, "half_stored",
                "table {0} has a part of a transaction, and cannot get the rest ({1}). Mend that, or follow with "
                "--copy-again first. To serve that part as it is, run: tallyhost source forget {0} {2}",
                options.table, cause, load::shell_word(follower.name()));
  }
  TH_TRY(TH_TRY(PgSlots::claim(follower, connection, feed)).drop_all(TH_TRY(PgNote::of(follower.state())).table));
  return follower.end();
}

// The signal has come between two sessions, and calls are refused until the transaction is whole.
Result<> finish(Follower& follower, std::uint64_t feed) {
  put_off_stopping();
  follower.begin_finishing();
  return follower.keep_trying([&]() -> Result<> {
    const Result<> completed = complete_transactions(follower, feed);
    if (completed || completed.error().reason == kTableAltered) return completed;
    return fail(Code::conflict, "half_stored", "table {} keeps a part of a transaction until a follower runs again: {}",
                follower.table().name(), completed.error().detail);
  });
}

// For a table that PostgreSQL no longer has. It fails only if another try may do better.
Result<> complete_dropped(const Options& options, PgConnection& connection) {
  const Result<> completed = [&]() -> Result<> {
    Follower follower = TH_TRY(Follower::open(options, TH_TRY(find_source_to_end(options, connection))));
    if (follower.is_closed() || TH_TRY(is_whole(follower))) return {};
    const PgNote note = TH_TRY(PgNote::of(follower.state()));
    const std::string slot = TH_TRY(connection.literal(TH_TRY(note.read_feed()).slot()));
    // A wrong URL must not stop a follower that runs.
    if (TH_TRY(connection.has_row("pg_class WHERE oid = {}", note.table))) return {};
    if (!TH_TRY(
            connection.has_row("pg_replication_slots WHERE database = current_database() AND slot_name = {}", slot)) &&
        !TH_TRY(follower.find_cut_batch()))
      return {};
    TH_TRY(follower.fence_predecessors());
    follower.begin_finishing();
    const Result<> whole = complete_transactions(follower, TH_TRY(feed_id_of(follower)));
    return whole || whole.error().retryable() ? whole : hide_cut_batch(follower);
  }();
  return !completed && completed.error().retryable() ? completed : Result<>();
}

Result<> start(const Options& options) {
  std::optional connection = TH_TRY(PgConnection::open(options.place));
  if (options.end) return end_source(options, *connection);
  if (options.skip_lost) return fail(Code::bad_request, "usage", "--skip-lost is for Kafka; give --copy-again");
  Result<PgSource> found = find_source(options, *connection);
  if (!found && found.error().reason == kUnfitSource && !options.copy_again)
    TH_TRY(complete_dropped(options, *connection));
  const PgSource source = TH_TRY(std::move(found));
  Follower follower = TH_TRY(Follower::open(options, source.name));
  const ReadOptions reading = TH_TRY(follower.choose_reading());
  TH_TRY(check_start(follower, *connection, source.table, reading));
  connection.reset();
  TH_TRY(follower.take_over());
  follower.begin_with_a_copy();
  const std::uint64_t feed = TH_TRY(feed_id_of(follower));
  Postgres postgres(follower, reading, source.table.id, feed, TH_TRY(Client::open(options.client)));
  if (const Result<> ended = follower.keep_trying([&postgres] { return postgres.run(); }); !ended) {
    TH_TRY(hide_cut_batch(follower));
    return ended;
  }
  return follower.state().sent.empty() || follower.owes_copy() ? Result<>() : finish(follower, feed);
}

Result<bool> is_mirror(const Options& options) {
  Client client = TH_TRY(Client::open(options.client));
  return !TH_TRY(load::RemoteTable::open(client, options.table)).mirror().empty();
}

}  // namespace

// At a first start, a server that does not answer is more likely a wrong URL than a restart.
Result<> follow_postgres(const Options& options) {
  for (std::string told; !is_stopping(); pause_for(kReportInterval)) {
    Result<> outcome = start(options);
    if (outcome || !outcome.error().retryable() || options.end || !is_mirror(options).value_or(false)) return outcome;
    if (std::exchange(told, outcome.error().detail) != outcome.error().detail)
      fmt::print(stderr, "Trying again: {}\n", printable(told));
  }
  return {};
}

}  // namespace th::follow
