#include "cli/follow/kafka_gaps.h"

namespace th::follow {
namespace {

// A topic's settings can change. A question takes a connection of its own, since fetches would hold it up.
constexpr Duration kQuestionInterval = 60s;

}  // namespace

Result<Gaps> Gaps::open(KafkaSettings& settings, std::string topic, std::int64_t forgiven_us) {
  Gaps gaps;
  if (const auto stated = settings.extract(kRetentionOfDeletes)) {
    gaps.retention_ = TH_TRY(parse_retention(stated.mapped()));
    gaps.next_question_us_ = INT64_MAX;
  }
  gaps.settings_ = settings;
  gaps.topic_ = std::move(topic);
  gaps.forgiven_us_ = forgiven_us;
  return gaps;
}

Result<> Gaps::ask_brokers() {
  const Result<std::optional<Duration>> told = TH_TRY(KafkaConsumer::open(settings_, topic_))->retention_of_deletes();
  if (told) {
    retention_ = *told;
    return {};
  }
  return fail(told.error().code, "kafka",
              "{}. The brokers must say for how long the topic keeps deletes, so allow DescribeConfigs on it, or else "
              "state its {} in --kafka-config",
              told.error().detail, kRetentionOfDeletes);
}

Result<> Gaps::check(Gap gap, std::int64_t current_us, std::int64_t now_us) {
  if (now_us >= next_question_us_) {
    TH_TRY(ask_brokers());
    next_question_us_ = now_us + kQuestionInterval.count();
  }
  const Duration lag(now_us - current_us);
  if (!retention_ || lag < *retention_) return {};
  const std::string lost = fmt::format(
      "partition {} lacks the offsets {} to {}, which may have had deletes: the topic keeps those for {} ms, and the "
      "lag is {} ms",
      gap.partition, gap.first, gap.end - 1, *retention_ / 1ms, lag / 1ms);
  if (current_us >= forgiven_us_) {
    return fail(Code::conflict, "source_gap",
                "{}. Raise its {}, run this command once with --end, and follow the topic into an empty table. To go "
                "on with rows that may have been deleted, give --skip-lost once",
                lost, kRetentionOfDeletes);
  }
  if (!std::exchange(has_warned_, true)) fmt::print(stderr, "Going on though {}.\n", lost);
  return {};
}

}  // namespace th::follow
