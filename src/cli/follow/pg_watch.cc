#include "cli/follow/pg_watch.h"

#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

// With thousands of partitions a look is slow, and then it takes this share of the time at most.
constexpr int kTimesIdle = 10;
constexpr Duration kLongestGap = 5s;
constexpr std::size_t kMostLooks = 100'000;

// For a name to pass from one label to another, both must have been written after the change that used it. The ids of
// transactions only show which began to write first.
bool seems_renamed(const PgLabels::Label& used, const pg::Begin& begin, const PgLabels& labels, const PgSnapshot& now) {
  const auto is_later = [&](const PgLabels::Label& label) {
    return precedes(begin.transaction, label.version) && now.sees(label.version);
  };
  return is_later(used) &&
         std::ranges::count_if(labels.by_name, [&](const auto& one) { return is_later(one.second); }) > 1;
}

// Repeats a transaction that begins with kYieldLocks until it has got its locks.
auto outwait_locks(PgConnection& connection, auto transaction) -> decltype(transaction()) {
  while (true) {
    auto outcome = transaction();
    if (outcome || outcome.error().reason != kPgLocked) return outcome;
    std::ignore = TH_TRY(connection.run("ROLLBACK"));
    pause_for(kReportInterval / 2);
  }
}

}  // namespace

Result<> PgWatch::look() {
  return outwait_locks(connection_, [this] { return try_look(); });
}

Result<> PgWatch::try_look() {
  const Clock::time_point began = Clock::now();
  std::ignore = TH_TRY(connection_.run("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ"));
  // The log of a table that is dropped or swapped for another just falls silent.
  if (TH_TRY(PgTable::find(connection_, table_.name)).id != table_.id)
    return fail(Code::unavailable, "postgres", "{} is another table now", table_.name);
  catalog_ = TH_TRY(PgCatalog::read(connection_, table_, schema_, options_, notebook_.note.publication));
  std::optional<PgFingerprint>& saved = notebook_.proof.fingerprint;
  if (!saved) notebook_.proof.read_ahead_to = catalog_.written;  // An earlier follower may have.
  const PgFingerprint now = saved ? TH_TRY(catalog_.fingerprint_after(*saved, connection_)) : catalog_.fingerprint();
  const Result<> published = table_.check_publication(connection_, notebook_.note.publication);
  if (!published && published.error().reason == kUnfitSource)
    return broken_off("the publication of {} no longer has all its changes", table_.name);
  TH_TRY(published);
  TH_TRY(census_.look(catalog_, connection_, now.doubts));
  std::ignore = TH_TRY(connection_.run("COMMIT"));
  saved = now;

  Look look{std::max(catalog_.flushed, now.truncated_by), catalog_.time_us};
  for (const auto& [position, column] : now.columns)
    if (!catalog_.places.at(position)) look.dropped.push_back(position);
  if (PgFingerprint::Layout layout = catalog_.layout();
      layout.last_column != now.layout.last_column || layout.last_names != now.layout.last_names)
    look.layout = std::move(layout);
  if (!look.dropped.empty() || look.layout) look.end = catalog_.written;
  if (looks_.size() == kMostLooks) looks_.pop_back();
  looks_.push_back(std::move(look));
  const auto took = std::chrono::duration_cast<Duration>(Clock::now() - began);
  due_ = began + std::clamp(kTimesIdle * took, kReportInterval / 2, took + kLongestGap);
  return {};
}

bool PgWatch::has_seen(const pg::Begin& begin) const {
  return begin.commit < catalog_.written && precedes(begin.transaction, catalog_.snapshot.horizon);
}

// The log has a commit a moment before other sessions see it.
Result<> PgWatch::await_visible(const pg::Begin& begin) {
  if (has_seen(begin) || std::exchange(visible_, begin.commit) == begin.commit) return {};
  while (
      TH_TRY(connection_.has_row("pg_locks WHERE transactionid = '{}' AND mode = 'ExclusiveLock'", begin.transaction)))
    pause_for(5ms);
  return {};
}

Result<> PgWatch::look_after(const pg::Begin& begin) {
  if (has_seen(begin)) return {};
  TH_TRY(await_visible(begin));
  return look();
}

std::optional<PgWatch::Look> PgWatch::reach(Lsn lsn) {
  std::optional<Look> reached;
  for (; !looks_.empty() && looks_.front().end <= lsn; looks_.pop_front()) reached = std::move(looks_.front());
  std::optional<PgFingerprint>& fingerprint = notebook_.proof.fingerprint;
  if (fingerprint && reached && reached->layout) fingerprint->layout = *reached->layout;
  return reached;
}

bool PgWatch::has_partition(std::uint32_t id) const {
  return std::ranges::binary_search(catalog_.leaves, id, {}, &PgCatalog::Leaf::id);
}

Result<std::set<std::uint32_t>> PgWatch::doubted_labels(const pg::Begin& begin, Lsn place, const pg::Tuple& row) {
  std::set<std::uint32_t> doubted;
  for (std::uint32_t position = 0; position < row.size(); ++position) {
    if (row[position].kind != pg::Field::Kind::text) continue;
    Naming naming = judge_labels(begin, place, position, row[position].text);
    if (naming != Naming::sure) {
      TH_TRY(look_after(begin));
      naming = judge_labels(begin, place, position, row[position].text);
    }
    if (naming == Naming::changed) return label_renamed(schema_.columns[position].name, table_);
    if (naming == Naming::doubtful) doubted.insert(position);
  }
  return doubted;
}

// A row cannot be looked up by a doubtful key.
PgWatch::Naming PgWatch::judge_labels(const pg::Begin& begin, Lsn place, std::uint32_t position,
                                      std::string_view value) {
  const std::optional<std::size_t> at = catalog_.places.at(position);
  std::optional<PgFingerprint>& fingerprint = notebook_.proof.fingerprint;
  if (!at || !fingerprint || !fingerprint->columns.contains(position) ||
      catalog_.attributes[*at].values.by_name.empty())
    return Naming::sure;
  const PgCatalog::Attribute& theirs = catalog_.attributes[*at];
  const PgFingerprint::Labels& known = fingerprint->columns.at(position).labels;
  Naming naming = Naming::sure;
  for (const std::string& name : theirs.values.named_in(value)) {
    const auto label = theirs.values.by_name.find(name);
    if (label == theirs.values.by_name.end()) return Naming::changed;
    const bool is_suspect = seems_renamed(label->second, begin, theirs.values, catalog_.snapshot);
    if (is_suspect && theirs.is_key) return Naming::changed;
    const bool is_unwatched = place < known.doubted_to && label->second.rank >= known.steady;
    if ((is_suspect || is_unwatched) && !theirs.is_key) naming = Naming::doubtful;
  }
  if (!has_seen(begin)) fingerprint->trusts_labels = true;
  return naming;
}

void PgWatch::note_values(const pg::Relation& relation, const pg::Tuple& row, Lsn commit) {
  std::optional<PgFingerprint>& fingerprint = notebook_.proof.fingerprint;
  if (!fingerprint) return;
  for (auto& [number, blank] : fingerprint->blanks) {
    // It stood at its present place, or further on if columns have been dropped since.
    const auto theirs = std::ranges::lower_bound(catalog_.attributes, number, {}, &PgCatalog::Attribute::number);
    for (auto at = static_cast<std::size_t>(theirs - catalog_.attributes.begin());
         blank.filled == 0 && at < std::min<std::size_t>(number, row.size()); ++at) {
      if (row[at].kind != pg::Field::Kind::null) blank.filled = commit;
      if (relation.columns[at].name == theirs->name) break;
    }
  }
}

Result<std::optional<std::string>> PgWatch::read_row(const pg::Begin& after, const pg::Tuple& key) {
  TH_TRY(await_visible(after));
  std::vector<std::string> tests;
  for (const ColumnId id : schema_.primary_key) {
    const std::size_t position = position_of(schema_, id);
    const std::string value = TH_TRY(connection_.literal(key.at(position).text));
    tests.push_back(fmt::format("{} = {}", catalog_.spell_column(position), value));
  }
  std::ignore = TH_TRY(outwait_locks(connection_, [&] {
    return connection_.run("{}; {}; COPY ({} WHERE {}) TO STDOUT", kYieldLocks, PgEncoding::kRaw, catalog_.select(),
                           fmt::join(tests, " AND "));
  }));
  std::optional<std::string> line;
  while (const std::optional<std::string_view> next = TH_TRY(connection_.next_line())) line = *next;
  TH_TRY(note_read_ahead());
  return line;
}

Result<> PgWatch::note_read_ahead() {
  if (notebook_.proof.fingerprint) notebook_.proof.fingerprint->trusts_labels = true;
  notebook_.proof.read_ahead_to =
      parse_lsn(TH_TRY(connection_.run("{}; SELECT {}", PgEncoding::kConverted, kWrittenLsn)).at(0).at(0));
  has_unflushed_rows_ = true;
  return {};
}

// An asynchronous commit is seen before it is flushed. An idle server flushes the rest of its log only for a commit, so
// it makes an empty one.
Result<> PgWatch::await_durable() {
  for (bool has_committed = false; has_unflushed_rows_;) {
    has_unflushed_rows_ = TH_TRY(connection_.has_row("(SELECT {}) log(flushed) WHERE flushed < '{}'", kFlushedLsn,
                                                     spell_lsn(notebook_.proof.read_ahead_to)));
    if (!has_unflushed_rows_) break;
    if (!std::exchange(has_committed, true)) std::ignore = TH_TRY(connection_.run("SELECT txid_current()"));
    pause_for(10ms);
  }
  return {};
}

}  // namespace th::follow
