#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <set>

#include "cli/follow/change_sink.h"
#include "cli/follow/kafka_history.h"
#include "cli/follow/message_rules.h"
#include "ingest/formats/row_numbers.h"

namespace th::follow {

// FeedState::note of a topic.
struct TopicNote {
  // Only release 0.8.0 gave these a meaning. They keep their places.
  struct Placement {
    std::uint32_t partitions = 0;
    std::uint32_t spelling = 0;
    std::uint8_t partitioners = 0;
  };
  struct UnusedOrder {
    Placement placement;
    bool has_new_placement = false;
    bool has_needed_order = false;
  };
  struct UnusedRejects {
    std::vector<std::uint32_t> hashes;
    bool lacks_some = false;

    bool operator==(const UnusedRejects&) const = default;
  };

  // Changes that the partitions have left out. They do not say so twice, so a stop for them is kept here.
  struct LeftOut {
    std::uint64_t ties = 0;
    std::vector<RowChange> tied;  // Some of those.
    bool is_stale_after_gap = false;

    bool operator==(const LeftOut&) const = default;
  };

  std::string cluster;
  bool envelopes = false;
  std::map<std::uint32_t, std::uint32_t> deleted;  // By lane, a hash of the last message's key if that was a delete.
  UnusedOrder unused_order;
  Since<2, History::State> history;
  Since<2, bool> unused_gap;
  Since<2, UnusedRejects> unused_rejects;
  Since<2, std::vector<std::uint32_t>> unused_missing_rows;
  Since<2, std::optional<Compaction>> compaction;
  Since<2, bool> unused_start;
  Since<3, bool> has_only_this_topic;  // See Circumstances.
  Since<4, LeftOut> left_out;
  Since<4, std::int64_t> gap_us;  // See TopicSession.

  // Without the unused fields.
  static Result<TopicNote> of(const FeedState& state);
};

// What outlasts the sessions of one command.
struct Topic {
  // Passes a loss, and says so, from a start with --skip-lost until the table has caught up with that moment.
  Result<> forgive(const Error& loss, const FeedState& state, std::string_view place = "");
  bool forgives(const FeedState& state) const {
    return skipping_since_us && (state.copying || state.current_us < *skipping_since_us);
  }

  CompactionWatch compaction;
  std::unique_ptr<KafkaConsumer> watcher;
  std::unique_ptr<KafkaConsumer> prover;  // For History.
  Client reader;                          // The follower's own may be sending a batch.
  std::uint32_t table_partitions = 0;
  std::optional<std::int64_t> skipping_since_us;
  std::set<std::string> forgiven;
  std::size_t recalled_events = Replays::kRecentEvents;
};

// The reason of an error after which another session goes on, with a greater Topic::recalled_events.
inline constexpr const char* kRecallsMore = "recalls_more";

// Reads a topic from the follower's positions into its table or stage. One thread.
class TopicSession {
 public:
  // The consumer is a new one, of committed messages. The arguments outlive it.
  TopicSession(Follower& follower, TopicNote note, KafkaConsumer& consumer, Topic& topic, const ReadOptions& options);

  enum class Until : std::uint8_t { stopped, caught_up };
  // It also ends at a truncation, and then gives the state of a table that has been emptied there.
  Result<std::optional<FeedState>> run(Until until);

 private:
  using Message = KafkaConsumer::Message;
  // Where the topic's partitions ended at one time. The time of a message is its producer's to choose, and says nothing
  // of an idle topic, so the lag is that of the last sighting that has been reached.
  struct Sighting {
    std::int64_t time_us = 0;
    std::vector<std::uint64_t> ends;
  };

  Result<> read(Until until);
  Result<> pass(const Message& message);
  Result<> take(const Message& message);
  Circumstances circumstances_of(const Message& message) const;
  std::uint64_t hash_of_key(std::span<const Value> row) const;
  bool watches_lanes();
  Result<> recall(const Message& message);
  Result<> check_lanes(const Message& message, std::span<const JsonEvents::Change> changes);
  std::optional<LoggedEvent> logged_event(const Message& message, Meaning::Step step);
  Result<> check_recall(const Message& message, LoggedEvent event);
  void remember(std::optional<LoggedEvent> event, std::span<const JsonEvents::Change> changes);
  Result<> face(const TopicNote::LeftOut& left_out);
  Result<> add(const Message& message, std::span<JsonEvents::Change> changes);
  Result<bool> is_absent(std::span<const Value> key);
  Result<> touch(std::span<const Value> key, bool by_tombstone);
  Result<> check_partitions(std::size_t count);
  Result<> prove_and_note();
  Result<> watch();

  Follower& follower_;
  KafkaConsumer& consumer_;
  Topic& topic_;
  const ReadOptions& options_;
  ChangeSink sink_;
  const Order order_ = order_of(sink_.schema());
  const std::optional<NumberingColumns> numbering_ = numbering_columns(sink_.schema());
  // A message of a table without a key gives the same key whenever it is read. Release 0.7.0 went by a random id.
  const std::uint64_t id_ = options_.old_feed ? follower_.id() : hash_of_source_name(follower_.name());
  TopicNote note_;
  History history_;
  JsonEvents events_;
  absl::flat_hash_map<std::size_t, bool> touched_;  // See touch().
  // Of a feed that had stored nothing when the session began, the lanes that have yet to give a message.
  std::vector<bool> unopened_ = std::vector<bool>(sink_.state().positions.size(), sink_.state().changes == 0);
  // It reads messages before these again, for `replays_` and `lanes_` alone.
  const std::vector<FeedPosition> resumed_ = sink_.state().positions;
  std::set<std::uint32_t> recalling_;  // The lanes that are still at that.
  RowLanes lanes_;
  Replays replays_{topic_.recalled_events};
  // Compaction may have taken a delete from a gap then, so a stale row may be a new one. It is zero once all messages
  // of that time are stored.
  std::int64_t gap_us_ = *note_.gap_us;
  bool is_truncated_ = false;
  Clock::time_point next_whole_proof_;
  Clock::time_point next_look_;
  std::string trouble_;
  std::deque<Sighting> sightings_;
  std::vector<FeedPosition> read_before_sighting_;
  std::future<Result<Sighting>> sighting_;
};

}  // namespace th::follow
