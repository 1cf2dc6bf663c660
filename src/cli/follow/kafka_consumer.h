#pragma once

#include <librdkafka/rdkafka.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"

namespace th::follow {

using KafkaSettings = std::map<std::string, std::string>;

// Reads the partitions of one topic from given offsets. It joins no group and commits nothing, since the table's record
// has the offsets. An error is Code::unavailable if it may pass. One thread at a time.
class KafkaConsumer {
 public:
  // For a consumer of committed messages, a partition ends where its first open transaction begins.
  enum class Sees : std::uint8_t { committed, all };
  static Result<std::unique_ptr<KafkaConsumer>> open(KafkaSettings settings, const std::string& topic, Sees sees);
  KafkaConsumer() = default;
  KafkaConsumer(const KafkaConsumer&) = delete;
  ~KafkaConsumer();

  // These ask the brokers. A question waits behind any fetch of the same consumer.
  Result<std::string> cluster_id();
  Result<std::uint32_t> partitions();
  enum class Edge : std::uint8_t { first, end };
  Result<std::vector<std::uint64_t>> offsets(Edge edge);  // By partition.
  Result<KafkaSettings> settings_of_topic();
  // The same without waiting: after the first, the second says whether settings_of_topic() has its answer.
  void ask_for_settings();
  bool has_settings() const { return answers_ && rd_kafka_queue_length(answers_.get()) > 0; }

  // Partitions are started in their order.
  Result<> start_next(std::uint64_t offset);

  struct Message {
    std::uint32_t partition = 0;
    std::uint64_t offset = 0;
    bool is_end = false;  // Then it is no message, but says that none lies before the offset.
    std::string_view key;
    std::optional<std::string_view> value;
    std::int64_t time_ms = 0;
  };
  // It lasts until the next call. Code::expired if the topic no longer has the offset that is to be read.
  Result<std::optional<Message>> receive(Duration timeout);

  struct Trace {
    std::uint64_t offset = 0;
    std::uint64_t hash = 0;  // Of the message's key, value and time. It is stored, so its arithmetic is fixed.
    std::int64_t time_ms = 0;
  };
  static Trace trace_of(const Message& message);
  using Starts = std::map<std::uint32_t, std::optional<std::uint64_t>>;  // By partition. Nothing is its beginning.
  // The first message from each of these on, where there is one. No partition may have been started.
  Result<std::map<std::uint32_t, Trace>> peek(const Starts& starts);

 private:
  std::unexpected<Error> failure(rd_kafka_resp_err_t code);

  template <class T, void (*Free)(T*)>
  using Owned = std::unique_ptr<T, std::integral_constant<decltype(Free), Free>>;

  std::string trouble_;  // The last that the library has reported.
  Owned<rd_kafka_t, rd_kafka_destroy> client_;
  Owned<rd_kafka_topic_t, rd_kafka_topic_destroy> topic_;
  Owned<rd_kafka_queue_t, rd_kafka_queue_destroy> queue_;
  Owned<rd_kafka_queue_t, rd_kafka_queue_destroy> answers_;  // Null unless the settings have been asked for.
  Owned<rd_kafka_message_t, rd_kafka_message_destroy> message_;
  std::int32_t started_ = 0;
};

}  // namespace th::follow
