#pragma once

#include "cli/follow/kafka_consumer.h"
#include "partition/source_record.h"

namespace th::follow {

// Judges offsets that a partition has no message for. Transactions leave such gaps, and so does compaction. One thread.
//
// All that is unread was written after the time up to which the table is current. Compaction drops no message before
// min.compaction.lag.ms, and a key's last one only if it is a delete and older than delete.retention.ms. So the lag
// says what a gap can hide, by the lowest settings that the topic is known to have had since that time.
class Gaps {
 public:
  // Takes those of the topic out of the settings, or else asks the brokers for them.
  static Result<Gaps> open(KafkaSettings& settings, std::string topic);
  // Every loss passes until the table is current up to this moment.
  void forgive_until_now();

  Result<bool> is_compacted();

  struct Compaction {
    std::int64_t spares_all_us = 0;
    std::int64_t spares_deletes_us = 0;

    bool operator==(const Compaction&) const = default;
  };
  // What unread messages may have met. It is saved with the positions, and the next follower takes it in.
  // Nothing while its losses are forgiven.
  std::optional<Compaction> compaction(const FeedState& state) const {
    return state.current_us < forgiven_us_ ? std::nullopt : compaction_;
  }
  void take_in(const std::optional<Compaction>& other);
  // Every message that the topic had at this time has been read.
  void note_current(std::int64_t time_us);
  // Asks for the settings if that is due, so that a later change is known as one. It never waits or fails.
  void watch_settings();

  struct Gap {
    std::uint32_t partition = 0;
    std::uint64_t first = 0;
    std::uint64_t end = 0;
    std::int64_t next_ms = 0;  // The time of the message at its end, or 0.
  };
  // Whether it may have had messages that later ones of their keys replace. Code::conflict if it may have had the last.
  Result<bool> may_hide_changes(Gap gap, const FeedState& state);
  // Whether the user has chosen to go on after such a loss. It says so the first time.
  bool forgives(std::string_view loss, const FeedState& state);

 private:
  Result<> adopt(KafkaSettings of_topic);

  KafkaSettings settings_;
  std::unique_ptr<KafkaConsumer> asking_;  // For watch_settings().
  std::string topic_;
  std::int64_t forgiven_us_ = 0;
  std::optional<Compaction> compaction_;
  std::optional<Compaction> present_;
  std::int64_t present_since_us_ = 0;
  std::int64_t next_watch_us_ = 0;
  std::int64_t next_question_us_ = 0;
  bool has_warned_ = false;
};

std::int64_t wall_time_us();

}  // namespace th::follow
