#pragma once

#include "cli/follow/kafka_consumer.h"
#include "cli/follow/topic_rules.h"

namespace th::follow {

// Keeps track of how a topic is compacted. One thread.
class CompactionWatch {
 public:
  // Takes the topic's settings out of these, or else asks the brokers for them.
  static Result<CompactionWatch> open(KafkaSettings& settings, std::string topic);

  // The lowest settings that unread messages are known to have met, if any. They are saved with the positions, and the
  // next follower takes them in.
  const std::optional<Compaction>& known() const { return compaction_; }
  void take_in(const std::optional<Compaction>& other);
  // The same, after it has asked the brokers if that is due.
  Result<std::optional<Compaction>> ask();
  // Asks if that is due, so that a later change is known as one. It never waits or fails.
  void look();
  // Every message that the topic had at this time has been read.
  void note_current(std::int64_t time_us);

 private:
  Result<> adopt(KafkaSettings of_topic);

  KafkaSettings settings_;
  std::unique_ptr<KafkaConsumer> asking_;  // For look().
  std::string topic_;
  std::optional<Compaction> compaction_;
  std::optional<Compaction> present_;
  std::int64_t present_since_us_ = 0;
  std::int64_t next_watch_us_ = 0;
  std::int64_t next_question_us_ = 0;
};

std::int64_t wall_time_us();

}  // namespace th::follow
