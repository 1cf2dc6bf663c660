#pragma once

#include "cli/follow/kafka_consumer.h"
#include "partition/source_record.h"

namespace th::follow {

// Judges offsets that a partition has no message for. Transactions leave such gaps, and so does compaction. One thread.
//
// All that is unread was written after the time up to which the table is current. Compaction drops no message before
// min.compaction.lag.ms, and a key's last one only if it is a delete and older than delete.retention.ms. So the lag
// says what a gap can hide.
class Gaps {
 public:
  // Takes those of the topic out of the settings, or else asks the brokers for them.
  static Result<Gaps> open(KafkaSettings& settings, std::string topic);
  // Every loss passes until the table is current up to this moment.
  void forgive_until_now();

  Result<bool> is_compacted();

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
  struct Compaction {
    Duration spares_all{};
    Duration spares_deletes{};
  };

  Result<> adopt(KafkaSettings of_topic);

  KafkaSettings settings_;
  std::string topic_;
  std::int64_t forgiven_us_ = 0;
  std::optional<Compaction> compaction_;
  std::int64_t next_question_us_ = 0;
  bool has_warned_ = false;
};

std::int64_t wall_time_us();

}  // namespace th::follow
