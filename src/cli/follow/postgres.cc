// Follows a table of PostgreSQL: makes a publication and a slot, copies the rows, and then hands over to PgStream.

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_replace.h>

#include "base/codec.h"
#include "cli/follow/pg_slot.h"
#include "cli/follow/pg_sources.h"
#include "cli/follow/pg_stream.h"

namespace th::follow {
namespace {

Result<std::string> read_server_start(PgConnection& connection) {
  return TH_TRY(connection.run("SELECT pg_postmaster_start_time()")).at(0).at(0);
}

class Postgres {
 public:
  Postgres(Follower& follower, std::string table, const ReadOptions& reading, Client watcher)
      : follower_(follower),
        options_(follower.options()),
        table_name_(std::move(table)),
        reading_(reading),
        inherited_(follower.state().sent),
        notebook_(follower),
        safe_(std::move(watcher)) {}

  Result<> start_over() {
    const std::vector<std::string> ended = TH_TRY(find_ended_marks(follower_));
    TH_TRY(follower_.check_sole_source(ended));
    FeedState state = follower_.state();
    state.note = encode(PgNote{.clears = true});
    state.copying = true;
    TH_TRY(follower_.save(std::move(state)));
    return remove_ended_marks(follower_, ended);
  }

  Result<> session() {
    TH_TRY(notebook_.read());
    PgConnection connection = TH_TRY(PgConnection::open(options_.place));
    const PgTable table = TH_TRY(PgTable::find(connection, table_name_));
    const auto system = TH_TRY(connection.run("IDENTIFY_SYSTEM")).at(0);
    TH_TRY(check_same_table(table, system.at(0)));
    const PgSlot slot = TH_TRY(PgSlot::claim(follower_, connection));
    const bool is_new = note_.system.empty();
    const Result<> unbroken = is_new ? Result<>() : check_unbroken(slot, parse_lsn(system.at(2)));
    // A URL with several hosts leads to a standby while the primary restarts.
    if (!unbroken && TH_TRY(connection.has_row("pg_is_in_recovery() standby WHERE standby")))
      return fail(Code::unavailable, "postgres",
                  "the server that answers is a standby, which lacks the slot or its log");
    TH_TRY(notebook_.keep_break(unbroken));
    std::ignore = TH_TRY(table.check(connection, follower_.table().schema(), reading_, PgTable::Stage::resuming));
    if (is_new) {  // No row has been copied, so what an earlier try has left may go.
      TH_TRY(slot.drop());
      note_ = {system.at(0), table.id, options_.publication.empty() ? slot.name() : options_.publication, 0,
               note_.clears};
      proof_.table_version = follower_.table().version();
      if (options_.publication.empty()) TH_TRY(slot.publish(table));
      TH_TRY(table.check_publication(connection, note_.publication));
    }
    return notebook_.keep_break(follow(connection, table, slot));
  }

 private:
  Lsn position() const { return std::max(follower_.state().positions.at(0).major, note_.log_start); }

  // A wrong URL or --from is no break, as the right one mends it.
  Result<> check_same_table(const PgTable& table, const std::string& system) const {
    if (!note_.system.empty() && note_.system != system) {
      return fail(
          Code::conflict, kSourceGap,
          "{} was followed on another server. If this one has other rows for the table, name it with --source. "
          "If it takes that one's place, give --copy-again once, which deletes the table's rows and copies them anew",
          follower_.name());
    }
    if (note_.table == 0 || note_.table == table.id) return {};
    return broken_off("{} has been dropped and made again", table.name);
  }

  // Makes sure that the log goes on where the table stands. PgStream then proves that it is the same log.
  Result<> check_unbroken(const PgSlot& slot, Lsn end) const {
    const std::optional<Lsn> start = TH_TRY(slot.start());
    if (!start) return broken_off("PostgreSQL has lost the slot {}", slot.name());
    const Lsn watched_from = std::max(note_.log_start, proof_.witness.time_us == 0 ? proof_.witness.commit : 0);
    // The stream waits for each of these, and the log of an idle server never grows. The last two may be ahead of the
    // position, as they are saved before it.
    const Lsn known_end = std::max({position(), note_.copied, proof_.witness.least_log_end()});
    if (known_end > end || *start < watched_from) return gone_back();
    if (position() != 0 && *start > position())
      return broken_off("the table stands at {}, and PostgreSQL's log starts at {}", spell_lsn(position()),
                        spell_lsn(*start));
    if (note_.table != 0) return {};
    if (proof_.broken.empty()) return broken_off("an earlier follower has found a gap in the log");
    return fail(Code::conflict, kSourceGap, "{}", proof_.broken);
  }

  // A later try of the copy stores rows of commits that have no witness until the log has been read up to its moment.
  // So long, only a server that has kept running has surely not lost them.
  Result<> check_later_try(PgConnection& connection) const {
    const bool is_witnessed = note_.copied != 0 && position() >= note_.copied;
    if (proof_.server_start.empty() || is_witnessed || proof_.server_start == TH_TRY(read_server_start(connection)))
      return {};
    return broken_off("PostgreSQL has been restarted or restored during a second try of the copy");
  }

  // A row that was read ahead has values from commits for which there is no witness yet.
  Result<> note_restart(PgConnection& connection) {
    const std::string earlier = std::exchange(proof_.reading_server, TH_TRY(read_server_start(connection)));
    if (position() < proof_.read_ahead_to && !earlier.empty() && earlier != proof_.reading_server)
      proof_.must_read_again = true;
    return {};
  }

  // The values that have been passed over do not come again. The last batch of an earlier follower may be stored too.
  void forget_filled_blanks() {
    if (!proof_.fingerprint) return;
    const FeedPosition passed = std::max(follower_.state().positions.at(0), inherited_[0]);
    std::erase_if(proof_.fingerprint->blanks, [passed](const auto& blank) {
      return blank.second.filled != 0 && FeedPosition{blank.second.filled, 0} < passed;
    });
  }

  // Any definition of the table that no follower has seen may have had one.
  void note_retention() {
    const load::RemoteTable& table = follower_.table();
    if (table.schema().retention_s > 0 || table.version() > proof_.table_version + 1) proof_.has_had_retention = true;
    proof_.table_version = table.version();
  }

  Result<> follow(PgConnection& connection, const PgTable& table, const PgSlot& slot) {
    TH_TRY(check_later_try(connection));
    if (notebook_.suspects_twins)
      return broken_off(
          "a follower was cut short while it checked whether two texts in the key of {} are one value here",
          table.name);
    forget_filled_blanks();
    note_retention();
    types_ = TH_TRY(PgTypes::read(connection, table.id, follower_.table().schema()));
    PgEncoding encoding(options_.place, TH_TRY(connection.run("SHOW server_encoding")).at(0).at(0));
    if (note_.copied == 0) TH_TRY(copy(connection, table, slot, encoding));
    TH_TRY(note_restart(connection));
    PgWatch watch(TH_TRY(PgConnection::open(options_.place, PgConnection::Use::only_sql)), table,
                  follower_.table().schema(), reading_, notebook_);
    TH_TRY(watch.look());
    TH_TRY(learn_zone(connection, watch.catalog(), encoding));
    if (!proof_.keys.covers_stored_keys) TH_TRY(learn_keys(connection, watch.catalog(), encoding));
    if (proof_.witness.commit == 0) TH_TRY(slot.keep_start());
    const Lsn start = std::max(TH_TRY(slot.start()).value_or(0), std::min(position(), proof_.witness.commit));
    const auto publication =
        TH_TRY(connection.run("{}; SELECT {}", PgEncoding::kRaw, TH_TRY(connection.literal(note_.publication))));
    // The plugin takes a list of names in a literal that knows no backslashes.
    std::ignore = TH_TRY(connection.run(
        R"(START_REPLICATION SLOT {} LOGICAL {} (proto_version '1', publication_names '"{}"'))", slot.name(),
        spell_lsn(start), absl::StrReplaceAll(publication.at(0).at(0), {{"\"", "\"\""}, {"'", "''"}})));
    return PgStream(follower_, connection, table, reading_, encoding, types_, safe_, notebook_, watch, start).run();
  }

  Result<> scan_keys(PgConnection& connection, const PgCatalog& catalog, PgEncoding& encoding, PgKeySpellings& keys,
                     const std::function<void(std::uint64_t)>& take) {
    PgCopiedRows rows(follower_.table().schema(), reading_, encoding, types_, keys);
    rows.treat_odd_keys(PgRows::OddKeys::learn);
    return catalog.scan(connection, [&](std::string_view line) -> Result<> {
      if (const std::optional<std::uint64_t> key = TH_TRY(rows.key_of(line))) take(*key);
      return {};
    });
  }

  Result<> learn_zone(PgConnection& connection, const PgCatalog& catalog, PgEncoding& encoding) {
    if (!reading_.timezone || proof_.keys.knows_zone) return {};
    PgKeySpellings present;
    if (!proof_.keys.offset_rules.empty())
      TH_TRY(scan_keys(connection, catalog, encoding, present, [](std::uint64_t /*key*/) {}));
    proof_.keys.add_zone(present);
    return {};
  }

  // Where no proof tells how the stored keys were spelled, the source's rows do.
  Result<> learn_keys(PgConnection& connection, const PgCatalog& catalog, PgEncoding& encoding) {
    const Schema& schema = follower_.table().schema();
    bool converts = false;
    for (std::size_t at = 0; at < schema.columns.size(); ++at) converts = converts || types_.converts_key(schema, at);
    if (!converts) return {};
    const auto scan = [&](auto take) { return scan_keys(connection, catalog, encoding, proof_.keys, take); };
    TH_TRY(scan([](std::uint64_t /*key*/) {}));
    absl::flat_hash_set<std::uint64_t> keys;
    bool has_twins = false;
    if (proof_.keys.is_mixed()) TH_TRY(scan([&](std::uint64_t key) { has_twins |= !keys.insert(key).second; }));
    if (has_twins) return has_twin_keys(catalog.table);
    proof_.keys.covers_stored_keys = true;
    proof_.keys.learned_at = catalog.written;
    return {};
  }

  // A new slot gives a snapshot of the very moment at which its log starts. A copy that was cut short takes a later
  // one from a second slot, and the first slot's log then removes the rows that have gone in between.
  Result<> copy(PgConnection& connection, const PgTable& table, const PgSlot& slot, PgEncoding& encoding) {
    fmt::print(stderr, "Copying {}.\n", follower_.name());
    const std::optional<Lsn> earlier = TH_TRY(slot.start());
    // Rows may have gone without a trace in the log, and to empty the table again could erase what others have written.
    if (earlier && note_.clears && !proof_.fingerprint)
      return broken_off("a new copy was cut short before `upgrade finish`");
    std::ignore = TH_TRY(connection.run("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ"));
    const auto made = TH_TRY(connection.run("CREATE_REPLICATION_SLOT {}{} LOGICAL pgoutput USE_SNAPSHOT", slot.name(),
                                            earlier ? "_copy TEMPORARY" : ""));
    const Lsn moment = parse_lsn(made.at(0).at(1));
    const PgCatalog catalog =
        TH_TRY(PgCatalog::read(connection, table, follower_.table().schema(), reading_, note_.publication));
    TH_TRY(catalog.lock_rows(connection));
    std::optional<PgFingerprint>& fingerprint = proof_.fingerprint;
    fingerprint = fingerprint ? TH_TRY(catalog.fingerprint_after(*fingerprint, connection)) : catalog.fingerprint();
    fingerprint->trusts_labels = true;  // COPY spells them by the present catalog.
    fingerprint->blanks = TH_TRY(catalog.find_blanks(connection));
    if (!earlier || !proof_.rows) {
      proof_.rows = TH_TRY(catalog.count_rows(connection));
      proof_.counted_to = moment;
    }
    if (earlier) {
      proof_.server_start = TH_TRY(read_server_start(connection));
    } else {
      proof_.keys = {.covers_stored_keys = true};
      proof_.stale.emplace();
    }
    TH_TRY(learn_zone(connection, catalog, encoding));
    note_.log_start = earlier.value_or(moment);
    proof_.witness = {note_.log_start};
    FeedState state = follower_.state();
    state.era = follower_.table().next_era(state);
    state.positions = {FeedPosition()};
    state.sent.clear();
    state.copying = true;
    state.note = notebook_.encoded();
    TH_TRY(follower_.save(std::move(state)));

    ChangeSink sink(follower_, /*by_version=*/false, [](std::uint32_t /*lane*/, FeedPosition position) {
      return fmt::format("row {} of the first copy", position.minor - 1);
    });
    sink.note_ahead([this] { return notebook_.encoded(); });
    if (note_.clears && !has_emptied_) {
      TH_TRY(follower_.prepare_clear());  // Any time may have passed since start_over().
      TH_TRY(sink.add({RowChange::Kind::clear, 0, {0, 1}}));
      // A later try is like that of a first copy, and leaves what others have written meanwhile.
      note_.clears = follower_.table().level() == kFirstLevel;
      TH_TRY(sink.flush());
      has_emptied_ = true;
    }
    if (const Result<> copied = copy_rows(connection, catalog, encoding, sink); !copied) return sink.abandon(copied);
    TH_TRY(sink.flush());
    sink.note_ahead({});  // The copy has ended only once its last rows are stored.
    note_.copied = moment;
    sink.state().note = notebook_.encoded();
    if (!earlier) sink.reach(0, {moment, 0});
    TH_TRY(sink.finish({}));
    if (earlier) std::ignore = TH_TRY(connection.run("DROP_REPLICATION_SLOT {}_copy", slot.name()));
    return {};
  }

  Result<> copy_rows(PgConnection& connection, const PgCatalog& catalog, PgEncoding& encoding, ChangeSink& sink) {
    PgCopiedRows rows(sink.schema(), reading_, encoding, types_, proof_.keys);
    std::uint64_t number = 1;
    const auto put = [&](std::string_view line) -> Result<> {
      TH_TRY(rows.put(line, sink, {0, ++number}));
      return sink.send_if_due(/*idle=*/false);
    };
    TH_TRY(catalog.scan(connection, put));
    std::ignore = TH_TRY(connection.run("COMMIT"));
    return {};
  }

  Follower& follower_;
  const Options& options_;
  const std::string table_name_;
  const ReadOptions& reading_;
  std::map<std::uint32_t, FeedPosition> inherited_;  // FeedState::sent, at the start.
  PgNotebook notebook_;
  PgNote& note_ = notebook_.note;
  PgNote::Proof& proof_ = notebook_.proof;
  SafePosition safe_;
  PgTypes types_;
  bool has_emptied_ = false;
};

}  // namespace

Result<> follow_postgres(const Options& options) {
  std::optional connection = TH_TRY(PgConnection::open(options.place));
  if (options.end) return end_source(options, *connection);
  const PgTable table = TH_TRY(PgTable::find(*connection, options.from_or_table()));
  Follower follower = TH_TRY(Follower::open(options, TH_TRY(name_source(options, *connection, table))));
  ReadOptions reading = TH_TRY(follower.choose_reading(options.copy_again));
  // Without a fingerprint, only the guess about misspellings shows a renamed column.
  const bool is_new = options.copy_again || TH_TRY(PgNote::of(follower.state())).proof->empty();
  std::ignore = TH_TRY(table.check(*connection, follower.table().schema(), reading,
                                   is_new ? PgTable::Stage::new_source : PgTable::Stage::resuming));
  if (!options.copy_again && follower.state().note.empty()) {
    TH_TRY(check_none_ended(follower));
    TH_TRY(check_none_lost(follower));
  } else if (options.skip_lost) {
    return fail(Code::bad_request, "usage", "--skip-lost is for Kafka, and for the first start of another source");
  }
  TH_TRY(follower.take_over());
  follower.begin_with_a_copy();
  Postgres postgres(follower, table.name, reading, TH_TRY(Client::open(options.client)));
  connection.reset();
  if (options.copy_again) TH_TRY(postgres.start_over());
  TH_TRY(follower.record_reading());
  return follower.keep_reading(reading, [&postgres] { return postgres.session(); });
}

}  // namespace th::follow
