// Follows a topic. Each of its partitions is a lane, in which a message's changes have its offset and the numbers 1
// and 2.

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <deque>

#include "base/codec.h"
#include "base/hash.h"
#include "cli/follow/change_sink.h"
#include "cli/follow/json_events.h"
#include "cli/follow/kafka_consumer.h"
#include "cli/follow/kafka_gaps.h"
#include "cli/follow/kafka_history.h"
#include "cli/follow/kafka_missing_rows.h"
#include "cli/follow/kafka_order.h"
#include "cli/follow/kafka_readings.h"
#include "cli/follow/kafka_rejects.h"
#include "cli/follow/kafka_transactions.h"
#include "cli/follow/kafka_versions.h"
#include "cli/follow/stored_values.h"
#include "ingest/formats/bad_input.h"
#include "ingest/write/partition_key.h"
#include "os/disk/local_files.h"

namespace th::follow {
namespace {

using Edge = KafkaConsumer::Edge;
using Sees = KafkaConsumer::Sees;

constexpr Duration kIdleWait = 10ms;
constexpr std::size_t kMostSightings = 1000;
constexpr Duration kWholeProofInterval = 5s;
// Each commit leaves a gap, and compaction spares the segment that is being written. So gaps that a running follower
// meets within this lag are taken for those of transactions.
constexpr Duration kLiveLag = 5s;
constexpr Duration kWaitForDelete = 2s;  // See MissingRows.

// FeedState::note.
struct Note {
  std::string cluster;
  bool envelopes = false;
  std::map<std::uint32_t, std::uint32_t> deleted;  // By lane, mark_of() the last message's key if that was a delete.
  RowOrder::State order;
  Since<2, History::State> history;
  Since<2, bool> may_lack_changes;  // Compaction may have dropped messages whose successors are still unread.
  Since<2, RejectedKeys> rejected;
  Since<2, MissingRows::State> missing;  // Unless a file of rejects tells of them.
  Since<2, std::optional<Gaps::Compaction>> compaction;
  Since<2, bool> began_over_rows;  // See Topic.
};
constexpr std::size_t kMostMarksAtFirstLevel = 32;  // There they share 4,096 bytes with the positions.

Note note_of(const FeedState& state) { return decode<Note>(state.note).value_or(Note()); }

History::State history_of(const FeedState& state) { return *note_of(state).history; }

Bytes encode_note(Note note, Level level, History::State history) {
  note.history.set(level, std::move(history));
  if (level == kFirstLevel)
    note.deleted.erase(std::ranges::next(note.deleted.begin(), kMostMarksAtFirstLevel, note.deleted.end()),
                       note.deleted.end());
  return encode(note);
}

std::uint32_t mark_of(std::string_view key) { return static_cast<std::uint32_t>(checksum(key)) | 1U; }

std::string spell_position(std::uint32_t lane, FeedPosition position) {
  return fmt::format("offset {} of partition {}", position.major, lane);
}

Result<KafkaSettings> read_settings(const std::string& path) {
  KafkaSettings settings;
  const std::string text = path.empty() ? "" : TH_TRY(read_local_file(path));
  for (int number = 0; absl::string_view line : absl::StrSplit(text, '\n')) {
    ++number;
    line = absl::StripAsciiWhitespace(line);
    if (line.empty() || line.front() == '#') continue;
    const std::size_t sign = line.find('=');
    if (sign == absl::string_view::npos)
      return fail(Code::bad_request, "kafka", "line {} of {} is not NAME=VALUE", number, path);
    settings[std::string(absl::StripAsciiWhitespace(line.substr(0, sign)))] =
        std::string(absl::StripAsciiWhitespace(line.substr(sign + 1)));
  }
  return settings;
}

// Where the topic's partitions ended at one time. The time of a message is its producer's to choose, and says nothing
// of an idle topic, so the lag is that of the last sighting that has been reached.
struct Sighting {
  std::int64_t time_us = 0;
  std::vector<std::uint64_t> ends;
};

Result<Sighting> sight(KafkaConsumer& watcher) {
  const std::int64_t time_us = wall_time_us();
  return Sighting{time_us, TH_TRY(watcher.offsets(Edge::end))};
}

std::unexpected<Error> lacks_row() {
  return fail(Code::conflict, "row_missing",
              "the table lacks a row that came with a placeholder for a long value, as it does when its key changes. "
              "Have the connector send whole rows, and that one again. To go on without it, give --skip-lost once");
}

// What outlasts the sessions.
struct Topic {
  Gaps gaps;
  std::unique_ptr<KafkaConsumer> watcher;
  std::unique_ptr<KafkaConsumer> prover;  // For History and Transactions.
  bool has_caught_up = false;
  // The table had rows when this reading began. Until that has caught up, they may be those of later messages.
  bool began_over_rows = false;
  Readings earlier_readings;
  HighestVersions versions;
  std::function<Result<std::unique_ptr<KafkaConsumer>>()> open_consumer;  // Of committed messages.
};

Result<bool> may_have_rows(Follower& follower) {
  const Schema& schema = follower.table().schema();
  return may_hold_values(follower, static_cast<std::uint32_t>(position_of(schema, schema.partition_by)));
}

// A rescue may have lost a source's record with some of its changes. Only a topic that has all messages makes that
// good.
Result<> check_new_source(Follower& follower, Topic& topic, std::span<const std::uint64_t> firsts,
                          std::span<const std::uint64_t> ends) {
  if (follower.table().rescues() == 0 || !TH_TRY(may_have_rows(follower))) return {};
  const bool may_be_compacted = topic.gaps.is_compacted().value_or(true);
  for (std::uint32_t lane = 0; lane < std::min(firsts.size(), ends.size()); ++lane) {
    std::string dropped = fmt::format("the offsets before {}", firsts[lane]);
    if (firsts[lane] == 0) {
      if (!may_be_compacted || ends[lane] == 0) continue;
      const std::uint64_t missing = TH_TRY(topic.prover->unbroken_stretch(lane, 0, ends[lane])).end;
      if (missing >= ends[lane]) continue;
      dropped = fmt::format("offset {}", missing);
    }
    return fail(Code::conflict, "source_gap",
                "nodes have been declared lost, so the table may lack changes that it had from this topic, and "
                "partition {} has dropped {}. If the source is new, or to go on without them, give --skip-lost once",
                lane, dropped);
  }
  return {};
}

// Gives every partition a position that the topic still has, or fails.
Result<> find_start(Follower& follower, Topic& topic, bool skips_lost) {
  KafkaConsumer& watcher = *topic.watcher;
  const std::vector<std::uint64_t> firsts = TH_TRY(watcher.offsets(Edge::first));
  const std::vector<std::uint64_t> ends = TH_TRY(watcher.offsets(Edge::end));
  const std::string cluster = TH_TRY(watcher.cluster_id());
  if (firsts.size() > kMostLanes)
    return fail(Code::too_large, "kafka", "the topic has {} partitions, and a source may have {}", firsts.size(),
                kMostLanes);
  FeedState state = follower.state();
  const bool is_new = state.note.empty();
  if (is_new && !skips_lost) TH_TRY(check_new_source(follower, topic, firsts, ends));
  if (is_new) state.note = encode(Note{cluster});
  if (note_of(state).cluster != cluster) {
    return fail(Code::conflict, "source_gap",
                "{} was followed in another cluster of Kafka, whose offsets mean nothing here. To read this topic from "
                "its start, give it a name of its own with --source",
                follower.name());
  }
  topic.gaps.take_in(*note_of(state).compaction);
  History history(*topic.prover, topic.gaps, *note_of(state).history, state.positions);
  state.positions.resize(std::max(firsts.size(), state.positions.size()));
  for (std::uint32_t lane = 0; FeedPosition & position : state.positions) {
    if (lane >= std::min(firsts.size(), ends.size()) || position.major > ends[lane]) {
      return fail(
          Code::conflict, "source_gap",
          "the topic ends before {}, so it has been made again or has lost messages. To read it from its start, "
          "run this command once with --end",
          spell_position(lane, position));
    }
    if (position.major < firsts[lane] && !is_new) {
      const std::string lost = fmt::format("partition {} has dropped the offsets {} to {} before they were read", lane,
                                           position.major, firsts[lane] - 1);
      if (!skips_lost)
        return fail(Code::conflict, "source_gap", "{}. To go on without them, give --skip-lost once", lost);
      fmt::print(stderr, "Going on though {}.\n", lost);
    }
    position = std::max(position, {firsts[lane++], 0});
  }
  Note note = note_of(state);
  note.compaction.set(follower.table().level(), topic.gaps.compaction(state));
  if (skips_lost) note.missing = {};
  if (is_new && follower.table().schema().version_by) topic.began_over_rows = TH_TRY(may_have_rows(follower));
  if (*note.began_over_rows && state.copying) topic.began_over_rows = true;
  note.began_over_rows.set(follower.table().level(), topic.began_over_rows);
  const Result<> proof = history.prove(History::Lanes::all);
  if (!proof && (!skips_lost || proof.error().code != Code::conflict)) return proof;
  if (!proof) fmt::print(stderr, "Going on though the topic has other messages than those that were read.\n");
  History trusted(*topic.prover, topic.gaps, proof ? history.state(state.positions) : History::State(),
                  state.positions);
  if (state.changes > 0) TH_TRY(trusted.find_missing_witnesses(state.positions, firsts));
  state.note = encode_note(note, follower.table().level(), trusted.state(state.positions));
  return follower.save(std::move(state));
}

class Session {
 public:
  Session(Follower& follower, KafkaConsumer& consumer, Topic& topic, const ReadOptions& options)
      : follower_(follower),
        consumer_(consumer),
        topic_(topic),
        gaps_(topic.gaps),
        options_(options),
        id_(options_.old_feed ? follower.id() : hash_of_source_name(follower.name())),
        numbering_(numbering_columns(follower.table().schema())),
        note_(note_of(follower.state())),
        rejected_(*note_.rejected),
        missing_(*note_.missing, wall_time_us()),
        history_(*topic.prover, gaps_, *note_.history, follower.state().positions),
        events_(follower.table().schema(), options, follower.options().replica_identity, note_.envelopes),
        order_(note_.order, static_cast<std::uint32_t>(follower.state().positions.size()), wall_time_us()),
        sink_(follower, /*by_version=*/true, spell_position) {
    if (*note_.may_lack_changes) last_gap_us_ = wall_time_us();
    sink_.before_sending([this] { return prove_and_note(); });
  }

  // If a crash has left a batch open, it reads and stores only that, and the next session goes on.
  Result<> run() { return sink_.finish(read()); }

 private:
  // What to do with a message's change.
  enum class Step : std::uint8_t {
    store,
    erase_first,  // Without a version, so whatever is stored.
    pass_over,
  };

  Result<> read() {
    for (const FeedPosition position : sink_.state().positions) TH_TRY(consumer_.start_next(position.major));
    const bool resumes = sink_.is_resuming();
    for (bool idle = false; !is_stopping() && sink_.is_resuming() == resumes;) {
      const auto message = TH_TRY(consumer_.receive(idle ? kIdleWait : 0us));
      idle = !message;
      if (message && sink_.is_resuming(message->partition) == resumes) TH_TRY(pass(*message));
      TH_TRY(watch());
      TH_TRY(sink_.send_if_due(idle));
    }
    return {};
  }

  Result<> pass(const KafkaConsumer::Message& message) {
    const std::uint32_t lane = message.partition;
    const std::uint64_t next = sink_.state().positions.at(lane).major;
    const Gaps::Gap gap{lane, next, message.offset, message.time_ms};
    if (message.offset > next && TH_TRY(gaps_.may_hide_changes(gap, sink_.state()))) {
      const bool is_live = topic_.has_caught_up && Duration(wall_time_us() - sink_.state().current_us) < kLiveLag;
      // A replaced message lies before its successor, and matters only to rows that are stored.
      const bool has_stored = sink_.state().changes > 0 || history_.has_witnesses();
      if (!is_live && !message.is_end && has_stored && (last_gap_us_ || !TH_TRY(transactions_.fill(gap))))
        last_gap_us_ = wall_time_us();
    }
    if (!message.is_end) history_.note(message);
    if (!message.is_end) TH_TRY(take(message));
    sink_.reach(lane, {message.offset + (message.is_end ? 0 : 1), 0});
    return {};
  }

  // A message gives the same key whenever it is read, also after --end. Old releases went by the record's random id.
  std::int64_t digest_for(const KafkaConsumer::Message& message) const {
    const std::uint64_t content = options_.old_feed ? 0 : KafkaConsumer::trace_of(message).hash;
    return digest_of(static_cast<std::uint64_t>(digest_of(id_ + content, message.partition)), message.offset + 1);
  }

  Result<> take(const KafkaConsumer::Message& message) {
    const std::uint32_t lane = message.partition;
    FeedPosition position{message.offset, 1};
    if (sink_.has_passed(lane, position)) return {};
    // A tombstone has no version, so after a delete that was sent twice it would erase a later row.
    // Its key may also lack a part of the primary key.
    const std::uint32_t deleted = note_deleted(lane, 0);
    if (!message.value && deleted == mark_of(message.key)) return {};
    Result<std::span<JsonEvents::Change>> changes = events_.read(message.key, message.value);
    note_.envelopes = events_.has_seen_envelopes();
    if (!changes && changes.error().code == Code::conflict)
      return fail(Code::conflict, changes.error().reason, "{}: {}", spell_position(lane, position),
                  changes.error().detail);
    if (const Result<> ordered = changes ? check_order(message, *changes) : Result<>(); !ordered)
      return reject(message, ordered.error());
    if (changes && !changes->empty() && TH_TRY(rests_on_a_reject(message, changes->back())))
      return reject(message, bad_value("it leaves out a long value that a rejected message may have changed").error());
    if (changes && !changes->empty()) watch_for_missing_row(message, changes->back());
    const Step step = changes && !changes->empty() ? TH_TRY(date_tombstone(message, changes->back())) : Step::store;
    if (step == Step::pass_over) return {};
    if (changes && !changes->empty() &&
        (TH_TRY(needs_erasure_first(message, changes->back())) || step == Step::erase_first)) {
      std::vector<Value> key = changes->back().row;
      key.at(position_of(sink_.schema(), sink_.schema().version_by)) = Value();
      TH_TRY(sink_.add({RowChange::Kind::erase, lane, position}, key));
      ++position.minor;
    }
    if (!changes) {
      std::string& cause = changes.error().detail;
      if (cause.starts_with("line 1, ") || cause.starts_with("line 1: ")) cause.erase(0, cause.find(' ', 5) + 1);
      TH_TRY(reject(message, changes.error(), TH_TRY(is_stale_bad_record())));
      changes = events_.salvage();
    }
    for (auto& [kind, row, kept] : *changes) {
      if (kind == RowChange::Kind::clear) return sink_.truncate(lane, position);
      if (kind == RowChange::Kind::erase && message.value) note_deleted(lane, mark_of(message.key));
      if (numbering_ && row[numbering_->row] == Value())
        row[numbering_->row] = static_cast<std::int64_t>(message.offset + 1);
      if (numbering_ && row[numbering_->digest] == Value()) row[numbering_->digest] = digest_for(message);
      TH_TRY(sink_.add({kind, lane, position, std::move(kept)}, row));
      ++position.minor;
    }
    return {};
  }

  // Whether the stored row would have kept its place against the last message, had that been good.
  Result<bool> is_stale_bad_record() {
    if (!sink_.schema().version_by || follower_.options().rejects.empty() || rejected_.lacks_some) return false;
    // The stored row may be of a later message while a batch is open, and of an earlier life after a gap.
    if (sink_.is_resuming() || last_gap_us_) return false;
    const JsonEvents::Change change{.row = events_.key_and_version()};
    const std::int64_t* const version = version_of(change);
    if (version == nullptr) return false;
    TH_TRY(sink_.flush());
    return TH_TRY(stored_version(change)) >= *version;
  }

  Result<> reject(const KafkaConsumer::Message& message, Error cause, bool is_stale = false) {
    TH_TRY(sink_.reject(message.partition, {message.offset, 1}, std::move(cause),
                        std::string(message.value.value_or(message.key))));
    if (!is_stale) rejected_.add(mark_of_row(message).value_or(mark_of(message.key)));
    return {};
  }

  // Envelopes show their moves, so among those a patch without a row is the repeat of an update before a delete.
  void watch_for_missing_row(const KafkaConsumer::Message& message, const JsonEvents::Change& change) {
    const bool is_patch = change.kind == RowChange::Kind::patch;
    if (note_.envelopes || !follower_.options().rejects.empty() || (!is_patch && missing_.is_idle())) return;
    const bool names_row = events_.missing_from(message.key) == nullptr;
    missing_.note(
        {message.partition, message.offset, names_row ? mark_of(message.key) : MissingRows::kUnknownKey, is_patch});
  }

  // All that the topic had at this time has been read. It fails if a row's delete is overdue by then.
  Result<bool> lacks_rows_at(std::int64_t time_us) {
    const std::int64_t due_us = time_us - kWaitForDelete.count();
    // One flush stores the last messages, and the next one takes in their outcome.
    for (int flushes = 0; missing_.any_before(due_us); ++flushes) {
      if (flushes == 2) return lacks_row();
      TH_TRY(sink_.flush());
    }
    return missing_.any_before(INT64_MAX);
  }

  // For the message that was read last, a mark that no other row has.
  std::optional<std::uint32_t> mark_of_row(const KafkaConsumer::Message& message) {
    if (events_.missing_from(message.key) == nullptr) return mark_of(message.key);
    return events_.primary_key().transform(mark_of);
  }

  // A whole row or a delete ends the mark of a reject, unless the stored row keeps its place by its version. Once the
  // change is stored it looks stale itself, so the end is saved first, with the position just before its message. No
  // batch that is read again therefore has a mark to end by version.
  Result<> end_reject(std::uint32_t mark, const JsonEvents::Change& change) {
    const std::int64_t* const version = version_of(change);
    if (version != nullptr) {
      if (sink_.is_resuming()) return {};
      TH_TRY(sink_.flush());
      const std::optional<std::int64_t> stored = TH_TRY(stored_version(change));
      if (stored && (change.kind == RowChange::Kind::put ? *version <= *stored : *version < *stored)) return {};
    }
    std::erase(rejected_.hashes, mark);
    return version != nullptr ? sink_.flush() : Result<>();  // Without changes, a flush saves the state.
  }

  Result<std::optional<std::int64_t>> stored_version(const JsonEvents::Change& change) {
    const Schema& schema = sink_.schema();
    const std::vector<rows::ColumnValues> stored = TH_TRY(read_stored_row(follower_, change.row));
    if (stored.empty()) return std::nullopt;
    const std::size_t at = position_of(schema, schema.version_by);
    const Value other = value_at(stored[at], schema.columns[at].type, 0);
    const auto* const number = std::get_if<std::int64_t>(&other);
    return number != nullptr ? std::optional(*number) : std::nullopt;
  }

  const std::int64_t* version_of(const JsonEvents::Change& change) const {
    const Schema& schema = sink_.schema();
    if (!schema.version_by || change.row.empty()) return nullptr;
    return std::get_if<std::int64_t>(&change.row.at(position_of(schema, schema.version_by)));
  }

  Result<bool> rests_on_a_reject(const KafkaConsumer::Message& message, const JsonEvents::Change& change) {
    if (rejected_.hashes.empty() && !rejected_.lacks_some) return false;
    const bool is_patch = change.kind == RowChange::Kind::patch;
    if (const std::optional<std::uint32_t> mark = mark_of_row(message); mark && contains(rejected_.hashes, *mark)) {
      if (!is_patch) TH_TRY(end_reject(*mark, change));
      return is_patch;
    }
    if (contains(rejected_.hashes, mark_of(message.key))) return is_patch;
    if (!is_patch || !rejected_.lacks_some) return false;
    const std::string loss =
        fmt::format("{} leaves out a long value, and too many messages were rejected to tell whether one changed it",
                    spell_position(message.partition, {message.offset}));
    rejected_.lacks_some = !gaps_.forgives(loss, sink_.state());
    if (!rejected_.lacks_some) return false;
    return fail(Code::conflict, "source_gap",
                "{}. Have the connector send those rows whole again, and give --skip-lost once", loss);
  }

  // After a gap, a message must also stand for earlier ones of its key that were never read. Fails if it cannot. One of
  // them may have been a delete without a version, after which the row may have a lower one than is stored.
  Result<bool> needs_erasure_first(const KafkaConsumer::Message& message, const JsonEvents::Change& change) {
    if (message.key.empty() || change.kind == RowChange::Kind::clear) return false;
    const bool may_be_reborn = TH_TRY(may_follow_a_dropped_delete(message, change));
    if (!last_gap_us_) return false;
    std::string lack;
    if (const Column* const missing = events_.missing_from(message.key)) {
      lack = fmt::format("its key lacks {}, so they may have been of other rows", missing->name);
    } else if (change.kind == RowChange::Kind::patch) {
      lack = fmt::format("it leaves out {}, which they may have changed", sink_.schema().columns[change.kept[0]].name);
    } else if (may_be_reborn && order_.state().has_new_placement) {
      lack = "a delete among them would have no order with the other partitions";
    } else {
      return may_be_reborn;
    }
    const std::string loss = fmt::format("compaction may have dropped unread messages with the key of {}, and {}",
                                         spell_position(message.partition, {message.offset}), lack);
    if (gaps_.forgives(loss, sink_.state())) return false;
    return fail(Code::conflict, "source_gap",
                "{}. Raise the topic's min.compaction.lag.ms above any lag, and fill an empty table from a new "
                "snapshot. To go on with rows that may be outdated, give --skip-lost once",
                loss);
  }

  // Such a delete matters only if the version does not rise. Compaction drops a key's messages from the oldest on, so
  // it has dropped none while an earlier one is still there.
  Result<bool> may_follow_a_dropped_delete(const KafkaConsumer::Message& message, const JsonEvents::Change& change) {
    if (!sink_.schema().version_by || !events_.deletes_drop_versions()) return false;
    if (last_gap_us_ && !topic_.versions.has_recalled()) TH_TRY(recall(topic_.versions, sink_.state().positions));
    const std::int64_t* const version = version_of(change);
    const auto earlier = version != nullptr ? topic_.versions.note(message, *version) : std::nullopt;
    if (!last_gap_us_ || change.kind != RowChange::Kind::put) return false;
    if (version == nullptr || !earlier || order_.state().has_new_placement) return true;
    if (*version > earlier->version) return false;
    const auto found = TH_TRY(topic_.prover->peek({{message.partition, earlier->offset}}));
    return found.empty() || found.begin()->second.offset != earlier->offset;
  }

  // Among plain rows, a tombstone keeps the stored row's version. If that may be of a later message, which has to bring
  // the row back, it keeps the highest of its key's earlier messages instead.
  //
  // A row whose version is above those of all later messages came from elsewhere. It is younger than the tombstone if
  // an earlier reading has had that, and the topic has made the row again. It then stays.
  Result<Step> date_tombstone(const KafkaConsumer::Message& message, JsonEvents::Change& change) {
    // At the first level, no note says how an earlier follower began.
    const bool may_be_behind = topic_.began_over_rows || follower_.table().level() == kFirstLevel;
    if (!may_be_behind || topic_.has_caught_up || note_.envelopes) return Step::store;
    if (const std::int64_t* const version = version_of(change)) earlier_.note(message, *version);
    if (change.kind != RowChange::Kind::erase || change.kept.empty()) return Step::store;
    const std::optional<std::int64_t> later = TH_TRY(version_after(message));
    if (!later) return Step::store;
    const std::optional<std::int64_t> stored = TH_TRY(stored_version(change));
    const bool was_read = TH_TRY(topic_.earlier_readings.include(message, *topic_.prover));
    if (stored > later && !was_read) return Step::store;
    if (!earlier_.has_recalled()) TH_TRY(recall(earlier_, start_));
    const auto earlier = earlier_.find(message);
    const bool is_reborn = was_read && later != Rebirths::kAnyVersion && (!earlier || earlier->version < later);
    if (stored > later && !is_reborn) return Step::store;
    if (!earlier) {
      if (topic_.began_over_rows || is_reborn) change.kept.clear();
      return stored > later ? Step::pass_over : Step::store;
    }
    change.row.at(change.kept.front()) = earlier->version;
    change.kept.clear();
    return is_reborn && (!stored || stored > later) ? Step::store : Step::erase_first;
  }

  Result<std::optional<std::int64_t>> version_after(const KafkaConsumer::Message& tombstone) {
    if (!rebirths_) {
      const auto consumer = TH_TRY(topic_.open_consumer());
      rebirths_ = TH_TRY(Rebirths::read(*consumer, start_, version_reader()));
    }
    return rebirths_->version_after(tombstone);
  }

  std::function<std::optional<std::int64_t>(const KafkaConsumer::Message&)> version_reader() const {
    const auto events =
        std::make_shared<JsonEvents>(sink_.schema(), options_, follower_.options().replica_identity, note_.envelopes);
    return [this, events](const KafkaConsumer::Message& message) {
      const auto changes = events->read(message.key, message.value);
      const std::int64_t* const version = changes && !changes->empty() ? version_of(changes->back()) : nullptr;
      return version != nullptr ? std::optional(*version) : std::nullopt;
    };
  }

  Result<> recall(HighestVersions& versions, std::span<const FeedPosition> positions) {
    const auto consumer = TH_TRY(topic_.open_consumer());
    return versions.recall(*consumer, positions, version_reader());
  }

  Result<> check_order(const KafkaConsumer::Message& message, std::span<const JsonEvents::Change> changes) {
    const Schema& schema = sink_.schema();
    if (!schema.version_by || numbering_ || changes.empty() || changes.front().kind == RowChange::Kind::clear)
      return {};
    const bool lacks_version = changes.front().row.at(position_of(schema, schema.version_by)) == Value();
    const bool is_patch = changes.back().kind == RowChange::Kind::patch;
    const std::uint32_t spelling = sink_.state().positions.size() > 1 ? events_.spelling_of(message.key) : 0;
    return order_.admit({message.partition, message.key, spelling, lacks_version || is_patch}, wall_time_us());
  }

  // Gives the lane's earlier mark. 0 is none.
  std::uint32_t note_deleted(std::uint32_t lane, std::uint32_t mark) {
    const std::uint32_t earlier = std::exchange(note_.deleted[lane], mark);
    if (mark == 0) note_.deleted.erase(lane);
    return earlier;
  }

  // Nothing is stored without a proof. The witnesses of a batch are saved ahead of it, as the partitions may have it
  // while the record still has the positions from before.
  Result<> prove_and_note() {
    const bool asks_all = trouble_.empty() && Clock::now() >= next_whole_proof_;
    if (asks_all) next_whole_proof_ = Clock::now() + kWholeProofInterval;
    TH_TRY(history_.prove(asks_all ? History::Lanes::all : History::Lanes::with_news));
    const Level level = follower_.table().level();
    missing_.begin_batch(sink_.unmatched(), wall_time_us());
    note_.missing.set(level, missing_.state());
    Note stored = note_of(follower_.state());
    stored.missing = note_.missing;
    follower_.set_note(encode_note(std::move(stored), level, history_.state(follower_.state().positions)));
    note_.order = order_.state();
    note_.rejected.set(level, rejected_);
    gaps_.watch_settings();
    note_.compaction.set(level, gaps_.compaction(sink_.state()));
    note_.may_lack_changes.set(level, last_gap_us_.has_value());
    sink_.state().note = encode_note(note_, level, history_.state(sink_.state().positions));
    return {};
  }

  Result<> watch() {
    if (Clock::now() < next_look_) return {};
    next_look_ = Clock::now() + kReportInterval / 4;
    if (sighting_.valid() && sighting_.wait_for(0s) == std::future_status::ready) {
      // The library goes on by itself with the brokers that answer.
      const Result<Sighting> seen = sighting_.get();
      const std::string trouble = seen ? "" : seen.error().detail;
      if (std::exchange(trouble_, trouble) != trouble && !seen) fmt::print(stderr, "Trying again: {}\n", trouble);
      if (seen && seen->ends.size() != sink_.state().positions.size())
        return fail(Code::unavailable, "kafka", "the topic now has {} partitions", seen->ends.size());
      if (sightings_.size() == kMostSightings) sightings_.pop_back();
      // An end before what had been read by then is that of another log, and proves nothing of this one.
      const auto includes = [](std::uint64_t end, FeedPosition read) { return end >= read.major; };
      if (seen && std::ranges::equal(seen->ends, read_before_sighting_, includes)) sightings_.push_back(*seen);
    }
    if (!sighting_.valid()) {
      read_before_sighting_ = sink_.state().positions;
      sighting_ = std::async(std::launch::async, sight, std::ref(*topic_.watcher));
    }
    const auto is_reached = [](std::uint64_t end, FeedPosition position) { return end <= position.major; };
    for (; !sightings_.empty() && std::ranges::equal(sightings_.front().ends, sink_.state().positions, is_reached);
         sightings_.pop_front()) {
      if (TH_TRY(lacks_rows_at(sightings_.front().time_us))) continue;
      sink_.state().current_us = sightings_.front().time_us;
      order_.note_current(sightings_.front().time_us);
      gaps_.note_current(sightings_.front().time_us);
      sink_.state().copying = false;
      topic_.has_caught_up = true;
      if (last_gap_us_ < sightings_.front().time_us) last_gap_us_.reset();
    }
    return {};
  }

  Follower& follower_;
  KafkaConsumer& consumer_;
  Topic& topic_;
  Gaps& gaps_;
  const ReadOptions& options_;
  const std::uint64_t id_;
  const std::optional<NumberingColumns> numbering_;
  Note note_;
  RejectedKeys rejected_;
  MissingRows missing_;
  History history_;
  JsonEvents events_;
  RowOrder order_;
  Transactions transactions_{*topic_.prover};
  ChangeSink sink_;
  const std::vector<FeedPosition> start_ = sink_.state().positions;
  HighestVersions earlier_;  // Topic::versions may have later messages, from a session that failed.
  std::optional<Rebirths> rebirths_;
  std::optional<std::int64_t> last_gap_us_;  // When it was met, while Note::may_lack_changes holds.
  Clock::time_point next_whole_proof_ = Clock::now() + kWholeProofInterval;
  Clock::time_point next_look_;
  std::string trouble_;
  std::deque<Sighting> sightings_;
  std::vector<FeedPosition> read_before_sighting_;
  std::future<Result<Sighting>> sighting_;
};

}  // namespace

Result<> follow_kafka(const Options& options) {
  const std::vector<std::string> parts = absl::StrSplit(options.place, '/');  // kafka:, nothing, brokers, topic
  if (parts.size() > 4 || parts.at(2).empty() || options.place.find_first_of("@?") != std::string::npos)
    return fail(Code::bad_request, "usage", "give kafka://BROKER:PORT,.../TOPIC, and any settings in --kafka-config");
  const std::string topic = parts.size() == 4 && !parts[3].empty() ? parts[3] : options.table;
  Follower follower = TH_TRY(Follower::open(options, options.source_or(default_source_of(topic))));
  Readings readings = TH_TRY(Readings::before(follower, topic, history_of));
  if (options.end) {
    readings.end_with(follower.state(), history_of);
    return follower.forget(/*leaves_mark=*/true, readings.entries(follower.name()));
  }
  ReadOptions reading = TH_TRY(follower.choose_reading(/*anew=*/false));
  KafkaSettings settings = TH_TRY(read_settings(options.kafka_config));
  settings["metadata.broker.list"] = parts[2];
  Topic opened{TH_TRY(Gaps::open(settings, topic)), TH_TRY(KafkaConsumer::open(settings, topic, Sees::all))};
  opened.open_consumer = [&] { return KafkaConsumer::open(settings, topic, Sees::committed); };
  KafkaSettings for_peeks{{"fetch.wait.max.ms", "1"}, {"max.partition.fetch.bytes", "65536"}};
  for_peeks.insert(settings.begin(), settings.end());
  opened.prover = TH_TRY(KafkaConsumer::open(for_peeks, topic, Sees::all));
  opened.gaps.watch_settings();
  // A wrong address or password is an error only now, and later an outage.
  std::ignore = TH_TRY(sight(*opened.watcher));
  TH_TRY(follower.take_over());
  TH_TRY(follower.record_reading(readings.entries(follower.name())));
  opened.earlier_readings = std::move(readings);
  // A follower of the first level would never end the copy.
  if (follower.table().level() > kFirstLevel) follower.begin_with_a_copy();
  if (options.skip_lost) opened.gaps.forgive_until_now();
  Result<> ended = follower.keep_reading(reading, [&, skips_lost = options.skip_lost]() mutable -> Result<> {
    TH_TRY(find_start(follower, opened, skips_lost));
    skips_lost = false;
    fmt::print(stderr, "Following {}.\n", follower.name());
    Result<> outcome;
    while (outcome && !is_stopping()) {
      const auto consumer = TH_TRY(opened.open_consumer());
      outcome = Session(follower, *consumer, opened, reading).run();
    }
    if (!outcome && outcome.error().code == Code::expired)
      outcome.error().code = Code::unavailable;  // find_start() says more.
    return outcome;
  });
  if (!ended && ended.error().reason == "source_gap" && reading.old_feed) {
    ended.error().detail +=
        ". An earlier release began this source, so after --end its rows may get other keys and be stored twice: read "
        "it anew only into an empty table";
  }
  return ended;
}

}  // namespace th::follow
