#pragma once

#include <absl/functional/function_ref.h>

#include "cli/follow/follower.h"
#include "cli/follow/kafka_history.h"

namespace th::follow {

// How far a table's sources have read one topic. A source that begins anew needs that to tell a tombstone which the
// table has had from one which it lacks. Offsets mean nothing in a topic that has been made again, so one counts only
// while its partition has that reading's witness (see History). The options of a source's record pass both on to its
// mark, and those to the next source.
class Readings {
 public:
  using HistoryOf = absl::FunctionRef<History::State(const FeedState&)>;

  // The readings that preceded this follower's source.
  static Result<Readings> before(Follower& follower, std::string topic, HistoryOf history_of);
  // The follower's own feed replaces them, if it has caught up.
  void end_with(const FeedState& feed, HistoryOf history_of);

  // Whether the message is proved to have been read. The consumer is one for History.
  Result<bool> include(const KafkaConsumer::Message& message, KafkaConsumer& prover);
  // For the record or the mark of the source with this name.
  load::Query entries(std::string_view source) const;

 private:
  struct Lane {
    std::uint64_t end = 0;  // The messages before it have been stored.
    KafkaConsumer::Trace witness;
    std::optional<bool> is_proved;  // Nothing until the topic has been asked.
  };

  void add(const FeedState& feed, HistoryOf history_of);
  void add(std::string_view entry);
  void add(std::uint32_t number, const Lane& lane);

  std::string topic_;
  std::map<std::uint32_t, Lane> lanes_;
};

inline std::string default_source_of(std::string_view topic) { return fmt::format("kafka:{}", topic); }

}  // namespace th::follow
