#pragma once

#include <span>

#include "cli/follow/kafka_compaction.h"

namespace th::follow {

// Makes sure that a topic's offsets still mean what they did. One that is made again, or cut back by an unclean
// election, gives them to other messages, and the library tells of neither. One thread.
//
// Each lane has a *witness*: the last message that was read before the last proof. A proof reads it again, which shows
// that the messages since then have come from the same log.
class History {
 public:
  // It is saved with the positions.
  struct State {
    std::vector<std::uint64_t> witnesses;  // By lane, in 56 bits: the distance from the position, and a hash. Or 0.
    std::int64_t newest_ms = 0;            // No message that has been read has a later time.

    bool operator==(const State&) const = default;
  };

  // The consumer reads uncommitted messages too, and has no partition started.
  History(KafkaConsumer& consumer, CompactionWatch& compaction, const State& state,
          std::span<const FeedPosition> positions);

  void note(const KafkaConsumer::Message& message);
  enum class Lanes : std::uint8_t { with_news, all };
  // Code::conflict if one of them has another log. Otherwise the messages that were noted last become the witnesses.
  Result<> prove(Lanes lanes);
  void forget() { witnesses_.clear(); }
  // For lanes that have been read and have none. It trusts the log as it is now, which begins at `firsts`.
  Result<> find_missing_witnesses(std::span<const FeedPosition> positions, std::span<const std::uint64_t> firsts);
  State state(std::span<const FeedPosition> positions) const;

 private:
  using Traces = std::map<std::uint32_t, KafkaConsumer::Trace>;

  Result<> explain_absence(const Traces& absent);

  KafkaConsumer& consumer_;
  CompactionWatch& compaction_;
  Traces witnesses_;
  Traces latest_;           // Since the last proof.
  std::int64_t newest_ms_;  // As of the last proof.
  std::int64_t noted_ms_ = 0;
};

}  // namespace th::follow
