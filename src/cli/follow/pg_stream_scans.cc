// The doubts of a stream that only a reading of the whole source can settle.

#include "cli/follow/pg_stream.h"
#include "cli/follow/stored_values.h"

namespace th::follow {
namespace {

// SQL that leaves out rows which have been committed since the `first` look. It cannot tell after a rewrite.
std::string unchanged_since(const PgCatalog& first, const PgCatalog& now) {
  if (first.fingerprint().files_hash != now.fingerprint().files_hash ||
      !std::ranges::all_of(now.leaves, &PgCatalog::Leaf::shows_versions))
    return "true";
  return fmt::format("age(xmin) NOT BETWEEN 0 AND age('{}'::xid) AND xmin <> ALL('{{{}}}'::xid[])", first.snapshot.end,
                     fmt::join(first.snapshot.running, ","));
}

}  // namespace

// Replaces the rows that were read ahead. One that the source lacks by now has a delete still to come in the log. The
// rows take positions just before `reached`, at which no commit starts, and after all that may have been sent.
//
// A row whose move is still to come would be stored under both keys. So this waits for the log to reach the first look,
// and leaves rows that have changed since to those changes, which replace them whole.
Result<> PgStream::read_again(Lsn reached) {
  FeedPosition position = std::max(sink_.state().positions.at(0), FeedPosition{reached - 1, 0});
  if (const auto sent = sink_.state().sent.find(0); sent != sink_.state().sent.end())
    position = std::max(position, sent->second);
  if (position.major >= reached || reached < first_look_.flushed || is_within_copy()) return {};
  TH_TRY(watch_.look());
  PgConnection source = TH_TRY(PgConnection::open(follower_.options().place, PgConnection::Use::only_sql));
  std::ignore = TH_TRY(source.run("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ"));
  TH_TRY(watch_.catalog().lock_rows(source));
  TH_TRY(watch_.note_read_ahead());
  const std::optional<PgStaleKeys>& stale = notebook_.proof.stale;
  const auto take = [&](std::string_view line) -> Result<> {
    const std::optional<std::uint64_t> key = TH_TRY(present_rows_.key_of(line));
    // A bad row is rejected with the change that made it so.
    if (key && (!stale || stale->may_have(*key)) && present_rows_.is_good(line)) {
      ++position.minor;
      TH_TRY(present_rows_.put(line, sink_, position));
      TH_TRY(sink_.send_if_due(/*idle=*/false));
    }
    return report(/*at_once=*/false);
  };
  const auto check = [&](std::string_view line) -> Result<> {
    TH_TRY(check_replaceable(line));
    return report(/*at_once=*/false);
  };
  TH_TRY(watch_.catalog().scan(source, check));
  TH_TRY(watch_.catalog().scan(source, take, unchanged_since(first_look_, watch_.catalog())));
  TH_TRY(sink_.flush());
  notebook_.proof.must_read_again = false;
  return {};
}

// Neither the scan nor the log replaces a stored row whose present values are bad.
Result<> PgStream::check_replaceable(std::string_view line) {
  if (present_rows_.is_good(line)) return {};
  const std::optional<PgStaleKeys>& stale = notebook_.proof.stale;
  const std::optional<std::uint64_t> key = TH_TRY(present_rows_.key_of(line));
  if (!key || (stale && !stale->read_ahead.may_have(*key))) return {};
  TH_TRY(sink_.flush());
  if (!TH_TRY(may_hold_row(follower_, present_rows_.key()))) return {};
  return broken_off(
      "PostgreSQL has been restarted or restored, and a row of {} that may have been read ahead of the log cannot be "
      "read again, as it is a bad record now",
      table_.name);
}

void PgStream::note_twin(const PgRows::Row& row) {
  if (row.has_odd_key) {
    twins_.insert(PgStaleKeys::key_of(sink_.schema(), row.values));
    twins_seen_at_.reset();
  } else if (!twins_.empty()) {
    twins_.erase(PgStaleKeys::key_of(sink_.schema(), row.values));
  }
  notebook_.suspects_twins = !twins_.empty();
}

// The odd texts have gone. A row that has such a key now, and that no later change has brought, was there beside one.
Result<bool> PgStream::rule_out_twins(Lsn reached) {
  if (twins_.empty() || reached < notebook_.proof.keys.learned_at) return twins_.empty();
  if (!twins_seen_at_) {
    PgConnection source = TH_TRY(PgConnection::open(follower_.options().place, PgConnection::Use::only_sql));
    const std::set<std::uint64_t> suspects = std::exchange(twins_, {});
    const auto take = [&](std::string_view line) -> Result<> {
      if (const auto key = TH_TRY(present_rows_.key_of(line)); key && suspects.contains(*key)) twins_.insert(*key);
      return report(/*at_once=*/false);
    };
    TH_TRY(watch_.catalog().scan(source, take));
    TH_TRY(watch_.look());
    twins_seen_at_ = watch_.catalog().written;
    notebook_.suspects_twins = !twins_.empty();
  }
  if (twins_.empty() || reached < *twins_seen_at_) return twins_.empty();
  return has_twin_keys(table_);
}

}  // namespace th::follow
