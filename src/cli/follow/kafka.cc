// Follows a topic. Each of its partitions is a lane, in which a message's changes have its offset and the numbers 1
// and 2.

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>

#include <deque>

#include "base/codec.h"
#include "base/hash.h"
#include "cli/follow/change_sink.h"
#include "cli/follow/json_events.h"
#include "cli/follow/kafka_consumer.h"
#include "cli/follow/kafka_gaps.h"
#include "cli/follow/kafka_order.h"
#include "ingest/write/partition_key.h"
#include "os/disk/local_files.h"
#include "sandbox/time_zones.h"

namespace th::follow {
namespace {

using Edge = KafkaConsumer::Edge;

constexpr Duration kIdleWait = 10ms;
constexpr std::size_t kMostSightings = 1000;

// FeedState::note.
struct Note {
  std::string cluster;
  bool envelopes = false;
  std::map<std::uint32_t, std::uint32_t> deleted;  // By lane, mark_of() the last message's key if that was a delete.
  RowOrder::State order;
};
constexpr std::size_t kMostSavedMarks = 32;  // They share 4,096 bytes with the positions.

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

std::int64_t now_us() { return absl::ToUnixMicros(absl::Now()); }

Result<Sighting> sight(KafkaConsumer& watcher) {
  const std::int64_t time_us = now_us();
  return Sighting{time_us, TH_TRY(watcher.offsets(Edge::end))};
}

// Gives every partition a position that the topic still has, or fails.
Result<> find_start(Follower& follower, KafkaConsumer& watcher, bool skips_lost) {
  const std::vector<std::uint64_t> firsts = TH_TRY(watcher.offsets(Edge::first));
  const std::vector<std::uint64_t> ends = TH_TRY(watcher.offsets(Edge::end));
  const std::string cluster = TH_TRY(watcher.cluster_id());
  if (firsts.size() > kMostLanes)
    return fail(Code::too_large, "kafka", "the topic has {} partitions, and a source may have {}", firsts.size(),
                kMostLanes);
  FeedState state = follower.state();
  const bool is_new = state.note.empty();
  if (is_new) state.note = encode(Note{cluster});
  if (decode<Note>(state.note).value_or(Note()).cluster != cluster) {
    return fail(Code::conflict, "source_gap",
                "{} was followed in another cluster of Kafka, whose offsets mean nothing here. To read this topic from "
                "its start, give it a name of its own with --source",
                follower.name());
  }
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
  return follower.save(std::move(state));
}

class Session {
 public:
  Session(Follower& follower, KafkaConsumer& consumer, KafkaConsumer& watcher, Gaps& gaps, const ReadOptions& options)
      : consumer_(consumer),
        watcher_(watcher),
        gaps_(gaps),
        id_(follower.id()),
        numbering_(numbering_columns(follower.table().schema())),
        note_(decode<Note>(follower.state().note).value_or(Note())),
        events_(follower.table().schema(), options, follower.options().replica_identity, note_.envelopes),
        order_(note_.order, static_cast<std::uint32_t>(follower.state().positions.size()), now_us()),
        sink_(follower, /*by_version=*/true, spell_position) {}

  // If a crash has left a batch open, it reads and stores only that, and the next session goes on.
  Result<> run() { return sink_.finish(read()); }

 private:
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
    if (message.offset > next && !numbering_)
      TH_TRY(gaps_.check({lane, next, message.offset}, sink_.state().current_us, now_us()));
    if (!message.is_end) TH_TRY(take(message));
    sink_.reach(lane, {message.offset + (message.is_end ? 0 : 1), 0});
    return {};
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
    if (events_.has_seen_envelopes() && !std::exchange(note_.envelopes, true)) save_note();
    if (!changes && changes.error().code == Code::conflict)
      return fail(Code::conflict, changes.error().reason, "{}: {}", spell_position(lane, position),
                  changes.error().detail);
    if (const Result<> ordered = changes ? check_order(message, *changes) : Result<>(); !ordered)
      return sink_.reject(lane, position, ordered.error(), std::string(message.value.value_or(message.key)));
    if (!changes) {
      std::string& cause = changes.error().detail;
      if (cause.starts_with("line 1, ") || cause.starts_with("line 1: ")) cause.erase(0, cause.find(' ', 5) + 1);
      TH_TRY(sink_.reject(lane, position, changes.error(), std::string(message.value.value_or(message.key))));
      changes = events_.salvage();
    }
    for (auto& [kind, row, kept] : *changes) {
      if (kind == RowChange::Kind::clear) return sink_.truncate(lane, position);
      if (kind == RowChange::Kind::erase && message.value) note_deleted(lane, mark_of(message.key));
      if (numbering_ && row[numbering_->row] == Value())
        row[numbering_->row] = static_cast<std::int64_t>(message.offset + 1);
      if (numbering_ && row[numbering_->digest] == Value())
        row[numbering_->digest] = digest_of(static_cast<std::uint64_t>(digest_of(id_, lane)), message.offset + 1);
      TH_TRY(sink_.add({kind, lane, position, std::move(kept)}, row));
      ++position.minor;
    }
    return {};
  }

  Result<> check_order(const KafkaConsumer::Message& message, std::span<const JsonEvents::Change> changes) {
    const Schema& schema = sink_.schema();
    if (!schema.version_by || numbering_ || changes.empty() || changes.front().kind == RowChange::Kind::clear)
      return {};
    const bool lacks_version = changes.front().row.at(position_of(schema, schema.version_by)) == Value();
    const std::uint32_t spelling = sink_.state().positions.size() > 1 ? events_.spelling_of(message.key) : 0;
    TH_TRY(order_.admit({message.partition, message.key, spelling, lacks_version}, now_us()));
    if (note_.order != order_.state()) save_note();
    return {};
  }

  // Gives the lane's earlier mark. 0 is none.
  std::uint32_t note_deleted(std::uint32_t lane, std::uint32_t mark) {
    const std::uint32_t earlier = std::exchange(note_.deleted[lane], mark);
    if (mark == 0) note_.deleted.erase(lane);
    if (earlier != mark) save_note();
    return earlier;
  }

  void save_note() {
    note_.order = order_.state();
    const auto first = note_.deleted.begin();
    const auto last = std::ranges::next(first, kMostSavedMarks, note_.deleted.end());
    sink_.state().note = encode(Note{note_.cluster, note_.envelopes, {first, last}, note_.order});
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
      if (seen) sightings_.push_back(*seen);
    }
    if (!sighting_.valid()) sighting_ = std::async(std::launch::async, sight, std::ref(watcher_));
    const auto is_reached = [](std::uint64_t end, FeedPosition position) { return end <= position.major; };
    for (; !sightings_.empty() && std::ranges::equal(sightings_.front().ends, sink_.state().positions, is_reached);
         sightings_.pop_front()) {
      sink_.state().current_us = sightings_.front().time_us;
      order_.note_current(sightings_.front().time_us);
      save_note();
    }
    return {};
  }

  KafkaConsumer& consumer_;
  KafkaConsumer& watcher_;
  Gaps& gaps_;
  const std::uint64_t id_;
  const std::optional<NumberingColumns> numbering_;
  Note note_;
  JsonEvents events_;
  RowOrder order_;
  ChangeSink sink_;
  Clock::time_point next_look_;
  std::string trouble_;
  std::deque<Sighting> sightings_;
  std::future<Result<Sighting>> sighting_;
};

}  // namespace

Result<> follow_kafka(const Options& options) {
  const std::vector<std::string> parts = absl::StrSplit(options.place, '/');  // kafka:, nothing, brokers, topic
  if (parts.size() > 4 || parts.at(2).empty() || options.place.find_first_of("@?") != std::string::npos)
    return fail(Code::bad_request, "usage", "give kafka://BROKER:PORT,.../TOPIC, and any settings in --kafka-config");
  const std::string topic = parts.size() == 4 && !parts[3].empty() ? parts[3] : options.table;
  const ReadOptions reading = TH_TRY(parse_read_options(options.reading.file.read, find_system_zone));
  Follower follower = TH_TRY(Follower::open(options, options.source_or("kafka:" + topic)));
  if (options.end) return follower.forget();
  KafkaSettings settings = TH_TRY(read_settings(options.kafka_config));
  settings["metadata.broker.list"] = parts[2];
  Gaps gaps = TH_TRY(Gaps::open(settings, topic, options.skip_lost ? now_us() : 0));
  const auto watcher = TH_TRY(KafkaConsumer::open(settings, topic));
  std::ignore = TH_TRY(sight(*watcher));  // A wrong address or password is an error only now, and later an outage.
  TH_TRY(follower.take_over());
  return follower.keep_trying([&, skips_lost = options.skip_lost]() mutable -> Result<> {
    TH_TRY(find_start(follower, *watcher, skips_lost));
    skips_lost = false;
    fmt::print(stderr, "Following {}.\n", follower.name());
    Result<> outcome;
    while (outcome && !is_stopping()) {
      const auto consumer = TH_TRY(KafkaConsumer::open(settings, topic));
      outcome = Session(follower, *consumer, *watcher, gaps, reading).run();
    }
    if (!outcome && outcome.error().code == Code::expired)
      outcome.error().code = Code::unavailable;  // find_start() says more.
    return outcome;
  });
}

}  // namespace th::follow
