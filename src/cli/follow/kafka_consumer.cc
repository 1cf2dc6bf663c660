#include "cli/follow/kafka_consumer.h"

#include <absl/cleanup/cleanup.h>

#include <array>
#include <set>
#include <span>

#include "base/contains.h"
#include "base/hash.h"

namespace th::follow {
namespace {

constexpr int kAskTimeoutMs = 10'000;

std::string_view bytes_at(const void* start, std::size_t size) { return {static_cast<const char*>(start), size}; }

}  // namespace

Result<std::unique_ptr<KafkaConsumer>> KafkaConsumer::open(KafkaSettings settings, const std::string& topic,
                                                           Sees sees) {
  // A full queue pauses a partition for a second, so only its bytes bound it.
  settings.merge(KafkaSettings{{"client.id", "tallyhost"},
                               {"check.crcs", "true"},
                               {"fetch.wait.max.ms", "50"},
                               {"queued.min.messages", "10000000"},
                               {"reconnect.backoff.max.ms", "2000"},
                               {"log_level", settings.contains("debug") ? "7" : "0"}});
  // Any other value could pass over messages, or store those of an aborted transaction.
  for (const auto& [name, value] :
       KafkaSettings{{"auto.offset.reset", "error"},
                     {"enable.auto.commit", "false"},
                     {"topic.auto.commit.enable", "false"},
                     {"enable.partition.eof", "true"},
                     {"isolation.level", sees == Sees::all ? "read_uncommitted" : "read_committed"}})
    settings[name] = value;
  settings.erase("group.id");

  auto consumer = std::make_unique<KafkaConsumer>();
  Owned<rd_kafka_conf_t, rd_kafka_conf_destroy> config(rd_kafka_conf_new());
  std::array<char, 512> cause{};
  for (const auto& [name, value] : settings) {
    if (rd_kafka_conf_set(config.get(), name.c_str(), value.c_str(), cause.data(), cause.size()) != RD_KAFKA_CONF_OK)
      return fail(Code::bad_request, "kafka", "Kafka: {}", cause.data());
  }
  rd_kafka_conf_set_opaque(config.get(), &consumer->trouble_);
  rd_kafka_conf_set_error_cb(config.get(), [](rd_kafka_t* /*client*/, int code, const char* reason, void* trouble) {
    if (code != RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN) *static_cast<std::string*>(trouble) = reason;
  });
  consumer->client_.reset(rd_kafka_new(RD_KAFKA_CONSUMER, config.get(), cause.data(), cause.size()));
  if (!consumer->client_) return fail(Code::bad_request, "kafka", "Kafka: {}", cause.data());
  std::ignore = config.release();
  consumer->topic_.reset(rd_kafka_topic_new(consumer->client_.get(), topic.c_str(), nullptr));
  if (!consumer->topic_) return fail(Code::bad_request, "kafka", "Kafka: no topic can be named {}", topic);
  consumer->queue_.reset(rd_kafka_queue_new(consumer->client_.get()));
  return consumer;
}

KafkaConsumer::~KafkaConsumer() {
  message_.reset();
  while (started_ > 0) rd_kafka_consume_stop(topic_.get(), --started_);
}

Result<std::string> KafkaConsumer::cluster_id() {
  char* const id = rd_kafka_clusterid(client_.get(), kAskTimeoutMs);
  if (id == nullptr) return failure(RD_KAFKA_RESP_ERR__TIMED_OUT);
  std::string copy = id;
  rd_kafka_mem_free(client_.get(), id);
  return copy;
}

Result<std::uint32_t> KafkaConsumer::partitions() {
  const struct rd_kafka_metadata* described = nullptr;
  if (const auto code = rd_kafka_metadata(client_.get(), /*all_topics=*/0, topic_.get(), &described, kAskTimeoutMs))
    return failure(code);
  const Owned<const struct rd_kafka_metadata, rd_kafka_metadata_destroy> metadata(described);
  if (metadata->topic_cnt != 1) return failure(RD_KAFKA_RESP_ERR__UNKNOWN_TOPIC);
  const rd_kafka_metadata_topic_t& topic = *metadata->topics;
  if (topic.err != RD_KAFKA_RESP_ERR_NO_ERROR || topic.partition_cnt == 0) return failure(topic.err);
  return static_cast<std::uint32_t>(topic.partition_cnt);
}

Result<std::vector<std::uint64_t>> KafkaConsumer::offsets(Edge edge) {
  const auto count = static_cast<int>(TH_TRY(partitions()));
  const Owned<rd_kafka_topic_partition_list_t, rd_kafka_topic_partition_list_destroy> list(
      rd_kafka_topic_partition_list_new(count));
  for (int partition = 0; partition < count; ++partition)
    rd_kafka_topic_partition_list_add(list.get(), rd_kafka_topic_name(topic_.get()), partition)->offset =
        edge == Edge::first ? RD_KAFKA_OFFSET_BEGINNING : RD_KAFKA_OFFSET_END;
  if (const auto code = rd_kafka_offsets_for_times(client_.get(), list.get(), kAskTimeoutMs)) return failure(code);
  std::vector<std::uint64_t> found(static_cast<std::size_t>(list->cnt));
  for (const rd_kafka_topic_partition_t& one : std::span(list->elems, found.size())) {
    if (one.err != RD_KAFKA_RESP_ERR_NO_ERROR) return failure(one.err);
    if (one.offset < 0) return failure(RD_KAFKA_RESP_ERR_LEADER_NOT_AVAILABLE);
    found.at(static_cast<std::size_t>(one.partition)) = static_cast<std::uint64_t>(one.offset);
  }
  rd_kafka_poll(client_.get(), 0);
  trouble_.clear();
  return found;
}

void KafkaConsumer::ask_for_settings() {
  const Owned<rd_kafka_ConfigResource_t, rd_kafka_ConfigResource_destroy> resource(
      rd_kafka_ConfigResource_new(RD_KAFKA_RESOURCE_TOPIC, rd_kafka_topic_name(topic_.get())));
  answers_.reset(rd_kafka_queue_new(client_.get()));
  std::array asked{resource.get()};
  rd_kafka_DescribeConfigs(client_.get(), asked.data(), asked.size(), nullptr, answers_.get());
}

Result<KafkaSettings> KafkaConsumer::settings_of_topic() {
  if (!answers_) ask_for_settings();
  const auto answers = std::move(answers_);
  const Owned<rd_kafka_event_t, rd_kafka_event_destroy> answer(rd_kafka_queue_poll(answers.get(), kAskTimeoutMs));
  if (!answer) return failure(RD_KAFKA_RESP_ERR__TIMED_OUT);
  if (const auto code = rd_kafka_event_error(answer.get())) return failure(code);
  std::size_t count = 0;
  const auto* const described =
      rd_kafka_DescribeConfigs_result_resources(rd_kafka_event_DescribeConfigs_result(answer.get()), &count);
  if (count != 1) return failure(RD_KAFKA_RESP_ERR__BAD_MSG);
  if (const auto code = rd_kafka_ConfigResource_error(*described)) return failure(code);
  const auto* const entries = rd_kafka_ConfigResource_configs(*described, &count);
  KafkaSettings settings;
  for (const rd_kafka_ConfigEntry_t* const entry : std::span(entries, count)) {
    if (const char* const value = rd_kafka_ConfigEntry_value(entry)) settings[rd_kafka_ConfigEntry_name(entry)] = value;
  }
  return settings;
}

Result<> KafkaConsumer::start_next(std::uint64_t offset) {
  if (rd_kafka_consume_start_queue(topic_.get(), started_, static_cast<std::int64_t>(offset), queue_.get()) != 0)
    return failure(rd_kafka_last_error());
  ++started_;
  return {};
}

Result<std::optional<KafkaConsumer::Message>> KafkaConsumer::receive(Duration timeout) {
  message_.reset(rd_kafka_consume_queue(queue_.get(), static_cast<int>(timeout / 1ms)));
  if (!message_) {
    rd_kafka_poll(client_.get(), 0);
    return std::nullopt;
  }
  Message message{static_cast<std::uint32_t>(message_->partition), static_cast<std::uint64_t>(message_->offset),
                  message_->err == RD_KAFKA_RESP_ERR__PARTITION_EOF};
  if (message.is_end) return message;
  if (message_->err == RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET)
    return fail(Code::expired, "source_gap", "Kafka: {}", rd_kafka_message_errstr(message_.get()));
  if (message_->err != RD_KAFKA_RESP_ERR_NO_ERROR) return failure(message_->err);
  message.key = bytes_at(message_->key, message_->key_len);
  if (message_->payload != nullptr) message.value = bytes_at(message_->payload, message_->len);
  message.time_ms = rd_kafka_message_timestamp(message_.get(), nullptr);
  return message;
}

KafkaConsumer::Trace KafkaConsumer::trace_of(const Message& message) {
  const std::uint64_t content = 31 * checksum(message.key) + (message.value ? checksum(*message.value) : 0);
  return {message.offset, content + static_cast<std::uint64_t>(message.time_ms), message.time_ms};
}

Result<std::map<std::uint32_t, KafkaConsumer::Trace>> KafkaConsumer::peek(const Starts& starts) {
  const auto stop = [this](std::uint32_t partition) {
    rd_kafka_consume_stop(topic_.get(), static_cast<std::int32_t>(partition));
  };
  std::set<std::uint32_t> waiting;
  const absl::Cleanup stop_the_rest = [&] { std::ranges::for_each(waiting, stop); };
  for (const auto& [partition, start] : starts) {
    const std::int64_t offset = start ? static_cast<std::int64_t>(*start) : RD_KAFKA_OFFSET_BEGINNING;
    if (rd_kafka_consume_start_queue(topic_.get(), static_cast<std::int32_t>(partition), offset, queue_.get()) != 0)
      return failure(rd_kafka_last_error());
    waiting.insert(partition);
  }
  std::map<std::uint32_t, Trace> found;
  while (!waiting.empty()) {
    const auto message = receive(kAskTimeoutMs * 1ms);
    if (!message && message.error().code != Code::expired) return std::unexpected(message.error());
    if (!message_) return failure(RD_KAFKA_RESP_ERR__TIMED_OUT);
    const auto partition = static_cast<std::uint32_t>(message_->partition);
    if (waiting.erase(partition) == 0) continue;
    if (message && !(*message)->is_end) found[partition] = trace_of(**message);
    stop(partition);
  }
  return found;
}

std::unexpected<Error> KafkaConsumer::failure(rd_kafka_resp_err_t code) {
  rd_kafka_poll(client_.get(), 0);
  const bool is_final =
      contains(std::array{RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED, RD_KAFKA_RESP_ERR__UNSUPPORTED_FEATURE,
                          RD_KAFKA_RESP_ERR__NOT_IMPLEMENTED, RD_KAFKA_RESP_ERR__BAD_COMPRESSION},
               code);
  return fail(is_final ? Code::failed : Code::unavailable, "kafka", "Kafka's topic {}: {}{}{}",
              rd_kafka_topic_name(topic_.get()), rd_kafka_err2str(code), trouble_.empty() ? "" : "; ",
              trouble_.substr(0, trouble_.find(" (after ")));
}

}  // namespace th::follow
