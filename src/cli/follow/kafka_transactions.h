#pragma once

#include "cli/follow/kafka_gaps.h"

namespace th::follow {

// Tells the gaps that transactions leave from those of compaction, by reading their offsets again. One thread.
class Transactions {
 public:
  // The consumer sees all messages, and has no partition started.
  explicit Transactions(KafkaConsumer& consumer) : consumer_(consumer) {}

  // Whether the log still has each offset of a gap that was just met, as a marker or an aborted message.
  Result<bool> fill(const Gaps::Gap& gap);

 private:
  KafkaConsumer& consumer_;
  std::map<std::uint32_t, KafkaConsumer::Stretch> read_ahead_;  // By partition.
};

}  // namespace th::follow
