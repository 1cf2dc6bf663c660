#pragma once

#include "cli/follow/kafka_consumer.h"

namespace th::follow {

// Judges offsets that a partition has no message for. Transactions leave such gaps, and so does compaction. One thread.
//
// Compaction drops a delete no sooner than delete.retention.ms after it was written, and all that is unread was written
// after the time up to which the table is current. So a gap hides no delete unless the lag is as long as that setting.
class Gaps {
 public:
  // Takes kRetentionOfDeletes out of the settings, and asks the brokers for it if they lack it. Every gap passes until
  // the table is current up to `forgiven_us`.
  static Result<Gaps> open(KafkaSettings& settings, std::string topic, std::int64_t forgiven_us);

  struct Gap {
    std::uint32_t partition = 0;
    std::uint64_t first = 0;
    std::uint64_t end = 0;
  };
  // Code::conflict if it may have had a delete.
  Result<> check(Gap gap, std::int64_t current_us, std::int64_t now_us);

 private:
  Result<> ask_brokers();

  KafkaSettings settings_;
  std::string topic_;
  std::int64_t forgiven_us_ = 0;
  std::optional<Duration> retention_;  // Nothing if the topic is not compacted.
  std::int64_t next_question_us_ = 0;
  bool has_warned_ = false;
};

}  // namespace th::follow
