#include "cli/follow/kafka_gaps.h"

#include <absl/strings/numbers.h>
#include <absl/time/clock.h>

namespace th::follow {
namespace {

// A topic's settings can change. A question takes a connection of its own, since fetches would hold it up.
constexpr Duration kQuestionInterval = 60s;

constexpr const char* kPolicy = "cleanup.policy";
constexpr const char* kLeastAge = "min.compaction.lag.ms";
constexpr const char* kRetentionOfDeletes = "delete.retention.ms";

Result<Duration> read_span(KafkaSettings& settings, const char* name) {
  std::uint64_t count = 0;
  if (!absl::SimpleAtoi(settings[name], &count))
    return fail(Code::bad_request, "kafka", "{} is '{}', and no whole number", name, settings[name]);
  return std::min<std::uint64_t>(count, Duration::max() / 1ms) * 1ms;
}

}  // namespace

std::int64_t wall_time_us() { return absl::ToUnixMicros(absl::Now()); }

Result<Gaps> Gaps::open(KafkaSettings& settings, std::string topic) {
  Gaps gaps;
  KafkaSettings stated;
  for (const char* const name : {kPolicy, kLeastAge, kRetentionOfDeletes}) stated.insert(settings.extract(name));
  if (!stated.empty()) {
    TH_TRY(gaps.adopt(std::move(stated)));
    gaps.next_question_us_ = INT64_MAX;
  }
  gaps.settings_ = settings;
  gaps.topic_ = std::move(topic);
  return gaps;
}

void Gaps::forgive_until_now() { forgiven_us_ = wall_time_us(); }

Result<> Gaps::adopt(KafkaSettings of_topic) {
  of_topic.merge(KafkaSettings{{kPolicy, "compact"}, {kLeastAge, "0"}});
  compaction_.reset();
  if (of_topic[kPolicy].contains("compact"))
    compaction_ = Compaction{TH_TRY(read_span(of_topic, kLeastAge)), TH_TRY(read_span(of_topic, kRetentionOfDeletes))};
  return {};
}

Result<bool> Gaps::is_compacted() {
  if (wall_time_us() < next_question_us_) return compaction_.has_value();
  const Result<KafkaSettings> told =
      TH_TRY(KafkaConsumer::open(settings_, topic_, KafkaConsumer::Sees::all))->settings_of_topic();
  if (!told) {
    return fail(told.error().code, "kafka",
                "{}. The brokers must say how the topic is compacted, so allow DescribeConfigs on it, or else state "
                "its {} and {} in --kafka-config",
                told.error().detail, kPolicy, kRetentionOfDeletes);
  }
  TH_TRY(adopt(*told));
  next_question_us_ = wall_time_us() + kQuestionInterval.count();
  return compaction_.has_value();
}

Result<bool> Gaps::may_hide_changes(Gap gap, const FeedState& state) {
  if (!TH_TRY(is_compacted())) return false;
  const Duration lag(wall_time_us() - state.current_us);
  // What the topic had before the feed began is of any age. But compaction ends before the first young message, so
  // neither that nor a later one has replaced any.
  const bool is_young = gap.next_ms > wall_time_us() / 1000 - compaction_->spares_all / 1ms;
  if (lag < compaction_->spares_all && !state.copying) return false;
  if (lag < compaction_->spares_deletes) return lag >= compaction_->spares_all || !is_young;
  const std::string loss = fmt::format(
      "partition {} lacks the offsets {} to {}, which may have had deletes: the topic keeps those for {} ms, and the "
      "lag is {} ms",
      gap.partition, gap.first, gap.end - 1, compaction_->spares_deletes / 1ms, lag / 1ms);
  if (forgives(loss, state)) return true;
  return fail(Code::conflict, "source_gap",
              "{}. Raise its {}, run this command once with --end, and follow the topic into an empty table. To go "
              "on with rows that may have been deleted, give --skip-lost once",
              loss, kRetentionOfDeletes);
}

bool Gaps::forgives(std::string_view loss, const FeedState& state) {
  if (state.current_us >= forgiven_us_) return false;
  if (!std::exchange(has_warned_, true)) fmt::print(stderr, "Going on though {}.\n", loss);
  return true;
}

}  // namespace th::follow
