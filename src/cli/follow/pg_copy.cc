#include "cli/follow/pg_copy.h"

#include "cli/follow/change_sink.h"
#include "cli/follow/pg_backlog.h"
#include "cli/follow/pg_pruning.h"
#include "cli/follow/pg_publications.h"
#include "cli/follow/pg_rows.h"
#include "cli/follow/pg_watch.h"

namespace th::follow {
namespace {

std::string select_from(const PgLook& look, const PgColumns& columns) {
  std::vector<std::string> names;
  names.reserve(columns.theirs.size());
  for (const std::optional<PgLook::Column>& theirs : columns.theirs) names.push_back(theirs ? theirs->quoted : "NULL");
  return fmt::format("SELECT {} FROM {}{}", fmt::join(names, ", "), look.is_partitioned ? "" : "ONLY ", look.name);
}

// Gives the columns to copy, unless the source is unfit or the copy would erase what it has lost.
Result<PgColumns> check_source(const PgLook& look, const Schema& schema, const ReadOptions& reading,
                               const PgMirror* earlier, const PgNumbers& bound) {
  if (earlier != nullptr) {
    if (look.server_start != earlier->server_start) return server_restarted();
    if (const Result<> verdict = judge_look(earlier->catalog, look, schema);
        !verdict && verdict.error().reason != kNeedsCopy)
      return std::unexpected(verdict.error());
    if (*earlier->refused_links == hash_of_links(look)) return partition_gone(look);
  }
  PgColumns columns = PgColumns::match(schema, look, bound);
  TH_TRY(check_fit(look, schema, columns, reading));
  return columns;
}

// One try, into one stage.
class Copy {
 public:
  Copy(Follower& stage, const PgSession& session, const PgMirror* earlier, Lsn position, Lsn first_unstored)
      : stage_(stage),
        session_(session),
        connection_(session.connection),
        earlier_(earlier),
        position_(position),
        first_unstored_(first_unstored) {}

  Result<> fill(PgFeed feed, const std::string& publication, const PgNumbers& bound, bool is_first) {
    mirror_.slot = session_.slots.name_for(stage_.table().id().value);
    mirror_.publication = publication.empty() ? mirror_.slot : publication;
    if (publication.empty()) TH_TRY(create_publication(connection_, session_.table, mirror_.slot));
    const PgLook look = TH_TRY(take_snapshot());
    const PgColumns columns = TH_TRY(check_source(look, stage_.table().schema(), session_.reading, earlier_, bound));
    TH_TRY(session_.table.check_publication(connection_, mirror_.publication));
    mirror_.catalog = PgCatalogHash::of(look, stage_.table().schema(), columns);
    mirror_.server_start = look.server_start;

    FeedState state = stage_.state();
    state.positions = {FeedPosition()};
    state.copying = true;
    TH_TRY(stage_.save(std::move(state)));
    // Each key comes once, so versions only keep out the rows that were deleted here.
    const bool leaves_out_erased = earlier_ != nullptr && TH_TRY(pass_backlog(columns)) == PgChanged::some;
    if (leaves_out_erased) stage_.set_erased_rows(ErasedRows::stay_out);
    const bool by_version = earlier_ != nullptr ? leaves_out_erased : !is_first;
    ChangeSink sink(stage_, by_version, [](std::uint32_t /*lane*/, FeedPosition position) {
      return fmt::format("row {} of the copy", position.minor);
    });
    TH_TRY(copy_checked(look, columns, sink));
    TH_TRY(sink.flush());
    feed.mirror = mirror_;
    sink.reach(0, {mirror_.witness.commit, 0});
    sink.state().note = session_.note_of(feed);
    sink.state().current_us = look.time_us;
    sink.state().copying = false;
    return sink.finish({});
  }

 private:
  // Begins the transaction of the copy.
  Result<PgLook> take_snapshot() {
    const PgCatalog catalog = TH_TRY(PgCatalog::open(connection_, session_.table, mirror_.publication));
    std::ignore = TH_TRY(connection_.run("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ"));
    const auto made = TH_TRY(connection_.run("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput USE_SNAPSHOT", mirror_.slot));
    mirror_.witness = {parse_lsn(made.at(0).at(1))};
    mirror_.count.through = mirror_.witness.commit;
    return catalog.look();
  }

  Result<PgChanged> pass_backlog(const PgColumns& columns) {
    const bool has_other_file = mirror_.catalog.files_hash != earlier_->catalog.files_hash;
    return let_in_changed_rows(
        stage_, session_, {*earlier_, position_, first_unstored_, mirror_.witness.commit, has_other_file}, columns);
  }

  // Ends that transaction.
  Result<> copy_checked(const PgLook& look, const PgColumns& columns, ChangeSink& sink) {
    std::optional<PgPruningCheck> pruning;
    if (earlier_ != nullptr && may_be_pruned(earlier_->catalog, look))
      TH_TRY(pruning.emplace(session_, *earlier_, position_, look, columns.unique_columns()).check_log_is_kept());
    if (const Result<> copied = copy_watched(look, columns, sink); !copied) {
      // What has gone since the snapshot is no loss yet. The next try judges that by the rows of the table.
      const std::string& reason = copied.error().reason;
      return reason == kSourceGap || reason == kNeedsCopy ? needs_copy("it was altered while it was copied") : copied;
    }
    if (pruning) TH_TRY(pruning->count_new_parts(stage_.options().place));
    std::ignore = TH_TRY(connection_.run("COMMIT"));
    return pruning ? pruning->compare(stage_.options().place, mirror_.count) : Result<>();
  }

  // COPY goes by the present catalog, to which a table that was written anew since the snapshot looks empty. So the
  // rows count only if a look after it passes, and its name has meant this table while COPY held its lock.
  Result<> copy_watched(const PgLook& look, const PgColumns& columns, ChangeSink& sink) {
    PgWatch watch = TH_TRY(PgWatch::open(stage_.options().place, session_.table, sink.schema(), mirror_));
    TH_TRY(watch.explain(copy_rows(look, columns, sink, watch)));
    TH_TRY(watch.look());
    const auto named = TH_TRY(connection_.run("{}; SELECT {}::regclass::oid", PgEncoding::kConverted,
                                              TH_TRY(connection_.literal(look.name))));
    if (parse_id(named.at(0).at(0)) != look.table) return needs_copy("{} has been renamed", look.name);
    return {};
  }

  Result<> copy_rows(const PgLook& look, const PgColumns& columns, ChangeSink& sink, PgWatch& watch) {
    PgEncoding encoding(stage_.options().place, connection_);
    PgRows rows(sink.schema(), columns, session_.reading, encoding, mirror_.keys);
    // To hold one lock and wait a second for another could make a migration the victim of a deadlock.
    std::ignore = TH_TRY(connection_.run("SET LOCAL lock_timeout = '500ms'; {}; COPY ({}) TO STDOUT", PgEncoding::kRaw,
                                         select_from(look, columns)));
    std::string line;
    pg::Tuple tuple;
    PgRows::Row row;
    const std::vector<std::size_t> key = columns.unique_positions();
    for (FeedPosition position{kAfterBacklog};
         const std::optional<std::string_view> next = TH_TRY(connection_.next_line());) {
      ++position.minor;
      pg::parse_copy_line(line = *next, tuple);
      mirror_.count.sum.add(1, hash_key(tuple, key));
      TH_TRY(rows.arrange(tuple, std::nullopt, row));
      const Result<> read = rows.read(row);
      TH_TRY(rows.check_options());
      TH_TRY(read ? sink.add({RowChange::Kind::put, 0, position}, row.values)
                  : sink.reject(0, position, read.error(), pg::spell(tuple)));
      TH_TRY(sink.send_if_due(/*idle=*/false));
      if (watch.is_due()) TH_TRY(look_up(watch));
    }
    return {};
  }

  // One step of a migration has started this copy, and the next would hold up every query while it waits for that.
  Result<> look_up(PgWatch& watch) {
    TH_TRY(watch.look());
    if (earlier_ == nullptr || !TH_TRY(watch.is_awaited(connection_))) return {};
    return fail(Code::unavailable, "postgres",
                "the copy has made way for a statement that waits for its lock. One with --copy-again does not");
  }

  Follower& stage_;
  const PgSession& session_;
  PgConnection& connection_;
  const PgMirror* earlier_;
  Lsn position_;  // Of that, like the next.
  Lsn first_unstored_;
  PgMirror mirror_;
};

// Empty if each copy is to make its own.
std::string choose_publication(const Options& options, const PgMirror* earlier) {
  const bool keeps_it = options.publication.empty() && earlier != nullptr && earlier->publication != earlier->slot;
  return keeps_it ? earlier->publication : options.publication;
}

// Only that forgets deleted versions, of which a table that was tried out and emptied has one for each row. After a
// rescue, a table may be unreadable until it is replaced.
Result<bool> is_first_copy(Follower& follower) {
  const Result<bool> has_rows = follower.has_mirror() ? true : follower.table().has_rows(follower.client());
  if (!has_rows && has_rows.error().retryable()) return has_rows;
  return !has_rows.value_or(true);
}

// A command that ends here would leave a slot that holds the server's log.
Result<> drop_try(Follower& follower, const PgFeed& feed, std::uint32_t table) {
  PgConnection connection = TH_TRY(PgConnection::open(follower.options().place));
  const PgSlots slots = TH_TRY(PgSlots::claim(follower, connection, feed.id));
  return slots.drop_others(feed.slot(), table);
}

Result<> keep_refusal(Follower& follower, const PgSession& session, PgFeed feed, const PgLook& look) {
  if (feed.mirror) feed.mirror->refused_links.set(follower.table().level(), hash_of_links(look));
  FeedState state = follower.state();
  state.note = session.note_of(feed);
  return follower.save(std::move(state));
}

}  // namespace

Result<PgNumbers> bound_numbers(Follower& follower, const std::string& system, std::uint32_t table) {
  const PgNote note = TH_TRY(PgNote::of(follower.state()));
  const std::optional<PgMirror> mirror = TH_TRY(note.read_feed()).mirror;
  if (!follower.has_mirror() || !mirror || note.system != system || mirror->catalog.table != table) return {};
  if (follower.table().planned_schema().empty()) return mirror->catalog.numbers;
  // A new schema gives a column of another type another id.
  const auto stored = TH_TRY(load::RemoteTable::open(follower.client(), follower.table().name()));
  PgNumbers numbers;
  for (const auto& [id, number] : mirror->catalog.numbers) {
    const Column* const before = stored.schema().find(id);
    const Column* const after =
        before != nullptr && !before->is_hole() ? follower.table().schema().find(before->name) : nullptr;
    if (after != nullptr) numbers[after->id] = number;
  }
  return numbers;
}

Result<> copy_table(Follower& follower, const PgSession& session, const PgFeed& feed, bool is_asked_for) {
  const PgMirror* const earlier = is_asked_for || !feed.mirror ? nullptr : &*feed.mirror;
  const std::string publication = choose_publication(follower.options(), earlier);
  const PgLook look = TH_TRY(TH_TRY(PgCatalog::open(session.connection, session.table, publication)).look());
  const PgNumbers bound = TH_TRY(bound_numbers(follower, session.system, look.table));
  std::ignore = TH_TRY(check_source(look, follower.table().schema(), session.reading, earlier, bound));
  Follower stage = TH_TRY(follower.begin_copy());
  TH_TRY(session.slots.drop_others(feed.slot(), session.table.id));  // No earlier stage can be swapped in any more.
  // The old slot is only there to prove the server's history, should that restart during the copy.
  if (!TH_TRY(session.slots.has_room())) {
    if (earlier != nullptr && has_lost_partition(earlier->catalog, look)) return partition_gone(look);
    TH_TRY(session.slots.drop_slots());
  }
  const Lsn position = earlier != nullptr ? follower.state().positions.at(0).major : 0;
  const bool is_first = TH_TRY(is_first_copy(follower));
  const bool is_behind =
      earlier != nullptr && !earlier->is_whole_at(position) && TH_TRY(follower.is_behind_partitions());
  const Lsn first_unstored = is_behind ? earlier->witness.least_log_end() : position;
  const Result<> filled =
      Copy(stage, session, earlier, position, first_unstored).fill(feed, publication, bound, is_first);
  if (filled) return follower.swap(std::move(stage));
  if (!filled.error().retryable()) std::ignore = drop_try(follower, feed, session.table.id);
  if (earlier != nullptr && has_lost_partition(earlier->catalog, look) &&
      filled.error().detail == partition_gone(look).error().detail)
    TH_TRY(keep_refusal(follower, session, feed, look));
  return filled;
}

}  // namespace th::follow
