#include "cli/follow/pg_backlog.h"

#include <thread>

#include "base/contains.h"
#include "cli/follow/change_sink.h"
#include "cli/follow/pg_rows.h"
#include "cli/printing.h"
#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

// The log goes by names, and another column may have had that of a key.
bool has_kept_key_names(const Schema& schema, const PgColumns& columns, const PgMirror& mirror) {
  return mirror.past.is_left_out() || std::ranges::all_of(schema.primary_key, [&](ColumnId id) {
           const std::optional<PgLook::Column>& now = columns.theirs.at(position_of(schema, id));
           return now && std::ranges::any_of(mirror.past->columns, [&now](const PgPastColumns::Column& past) {
                    return past.number == now->number && past.name == now->name;
                  });
         });
}

// The server lets go of a slot a moment after its reader has hung up.
Result<> await_idle_slot(PgConnection& connection, const std::string& slot) {
  const std::string active =
      fmt::format("pg_replication_slots WHERE active AND slot_name = {}", TH_TRY(connection.literal(slot)));
  for (const auto end = Clock::now() + 10s; Clock::now() < end && TH_TRY(connection.has_row("{}", active));)
    std::this_thread::sleep_for(10ms);
  return {};
}

class BacklogReader {
 public:
  BacklogReader(ChangeSink& sink, PgEncoding& encoding, const ReadOptions& reading, const PgBacklog& backlog,
                const PgColumns& columns, bool erases)
      : sink_(sink),
        encoding_(encoding),
        backlog_(backlog),
        rows_(sink.schema(), columns, reading, encoding, keys_),
        erases_(erases && has_kept_key_names(sink.schema(), columns, backlog.mirror)) {}

  Result<PgChanged> read(const std::string& url) {
    PgConnection connection = TH_TRY(PgConnection::open(url));
    TH_TRY(read_log_again(
        connection, backlog_.mirror, backlog_.position,
        [this](const pg::Message& message) {
          return std::visit([this](const auto& one) { return this->take(one); }, message);
        },
        [](std::string_view cause) { return fail(Code::conflict, kSourceGap, "{}", cause); }));
    return changed_;
  }

 private:
  // Each is true at the end.
  Result<bool> take(const pg::Begin& begin) { return commit_.emplace(begin.commit) >= backlog_.snapshot; }
  Result<bool> take(const pg::Keepalive& keepalive) const { return !commit_ && keepalive.sent >= backlog_.snapshot; }
  static Result<bool> take(const pg::Remark& /*remark*/) { return false; }

  Result<bool> take(const pg::Commit& commit) {
    commit_.reset();
    return commit.end >= backlog_.snapshot;
  }

  Result<bool> take(const pg::Truncate& truncate) {
    if (contains(truncate.relations, table_)) changed_ = PgChanged::all;
    return changed_ == PgChanged::all;
  }

  Result<bool> take(pg::Relation relation) {
    if (relation.id != table_) return false;
    TH_TRY(encoding_.convert_names(relation));
    std::ignore = rows_.describe(relation.columns);
    return false;
  }

  Result<bool> take(const pg::Change& change) {
    if (change.relation != table_ || !erases_ || commit_ < backlog_.first_unstored) return false;
    if (change.before) TH_TRY(erase(*change.before, std::nullopt));
    if (change.after) TH_TRY(erase(*change.after, change.before));
    return false;
  }

  Result<> erase(const pg::Tuple& tuple, const std::optional<pg::Tuple>& before) {
    TH_TRY(rows_.arrange(tuple, before, row_));
    const auto is_there = [this](ColumnId id) {
      return row_.fields.at(position_of(sink_.schema(), id)).kind == pg::Field::Kind::text;
    };
    if (!std::ranges::all_of(sink_.schema().primary_key, is_there) || !rows_.read_key(row_)) return {};
    TH_TRY(sink_.add({RowChange::Kind::erase, 0, {0, ++erased_}}, row_.values));
    return sink_.send_if_due(/*idle=*/false);
  }

  ChangeSink& sink_;
  PgEncoding& encoding_;
  const PgBacklog& backlog_;
  const std::uint32_t table_ = backlog_.mirror.catalog.table;
  PgKeyForms keys_;
  PgRows rows_;
  const bool erases_;
  PgRows::Row row_;
  std::optional<Lsn> commit_;  // Of the open transaction.
  std::uint64_t erased_ = 0;
  PgChanged changed_ = PgChanged::some;
};

}  // namespace

Result<PgChanged> let_in_changed_rows(Follower& stage, const PgSession& session, const PgBacklog& backlog,
                                      const PgColumns& columns) {
  const bool erases = TH_TRY(stage.table().has_erased_rows(stage.client()));
  if (!erases && !backlog.may_truncate) return PgChanged::some;
  if (!TH_TRY(session.slots.start_of(backlog.mirror.slot))) return PgChanged::some;
  const std::string& url = stage.options().place;
  ChangeSink sink(stage, /*by_version=*/false, /*spell=*/{});
  PgEncoding encoding(url, session.connection);
  TH_TRY(await_idle_slot(session.connection, backlog.mirror.slot));
  const Result<PgChanged> changed = BacklogReader(sink, encoding, session.reading, backlog, columns, erases).read(url);
  sink.state().changes = 0;
  TH_TRY(sink.flush());
  TH_TRY(await_idle_slot(session.connection, backlog.mirror.slot));
  if (changed || is_stopping()) return changed;
  fmt::print(stderr, "Rows that were deleted here stay out, as the log cannot be read: {}\n",
             printable(changed.error().detail));
  return PgChanged::some;
}

}  // namespace th::follow
