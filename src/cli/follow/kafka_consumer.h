#pragma once

#include <librdkafka/rdkafka.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"

namespace th::follow {

using KafkaSettings = std::map<std::string, std::string>;

inline constexpr const char* kRetentionOfDeletes = "delete.retention.ms";
Result<Duration> parse_retention(const std::string& milliseconds);

// Reads the partitions of one topic from given offsets. It joins no group and commits nothing, since the table's record
// has the offsets. An error is Code::unavailable if it may pass. One thread at a time.
class KafkaConsumer {
 public:
  static Result<std::unique_ptr<KafkaConsumer>> open(KafkaSettings settings, const std::string& topic);
  KafkaConsumer() = default;
  KafkaConsumer(const KafkaConsumer&) = delete;
  ~KafkaConsumer();

  // These ask the brokers. A question waits behind any fetch of the same consumer.
  Result<std::string> cluster_id();
  enum class Edge : std::uint8_t { first, end };
  Result<std::vector<std::uint64_t>> offsets(Edge edge);  // By partition.
  // For how long compaction spares a delete. Nothing if the topic is not compacted.
  Result<std::optional<Duration>> retention_of_deletes();

  // Partitions are started in their order.
  Result<> start_next(std::uint64_t offset);

  struct Message {
    std::uint32_t partition = 0;
    std::uint64_t offset = 0;
    bool is_end = false;  // Then it is no message, but says that none lies before the offset.
    std::string_view key;
    std::optional<std::string_view> value;
  };
  // It lasts until the next call. Code::expired if the topic no longer has the offset that is to be read.
  Result<std::optional<Message>> receive(Duration timeout);

 private:
  std::unexpected<Error> failure(rd_kafka_resp_err_t code);

  template <class T, void (*Free)(T*)>
  using Owned = std::unique_ptr<T, std::integral_constant<decltype(Free), Free>>;

  std::string trouble_;  // The last that the library has reported.
  Owned<rd_kafka_t, rd_kafka_destroy> client_;
  Owned<rd_kafka_topic_t, rd_kafka_topic_destroy> topic_;
  Owned<rd_kafka_queue_t, rd_kafka_queue_destroy> queue_;
  Owned<rd_kafka_message_t, rd_kafka_message_destroy> message_;
  std::int32_t started_ = 0;
};

}  // namespace th::follow
