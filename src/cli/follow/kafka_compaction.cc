#include "cli/follow/kafka_compaction.h"

#include <absl/strings/numbers.h>
#include <absl/time/clock.h>

namespace th::follow {
namespace {

// A topic's settings can change. A question takes a connection of its own, since fetches would hold it up.
constexpr Duration kQuestionInterval = 60s;

constexpr const char* kPolicy = "cleanup.policy";
constexpr const char* kLeastAge = "min.compaction.lag.ms";
constexpr const char* kRetentionOfDeletes = "delete.retention.ms";

Result<std::int64_t> read_span(KafkaSettings& settings, const char* name) {
  std::uint64_t count = 0;
  if (!absl::SimpleAtoi(settings[name], &count))
    return fail(Code::bad_request, "kafka", "{} is '{}', and no whole number", name, settings[name]);
  return static_cast<std::int64_t>(std::min<std::uint64_t>(count, Duration::max() / 1ms) * 1000);
}

}  // namespace

std::int64_t wall_time_us() { return absl::ToUnixMicros(absl::Now()); }

Result<CompactionWatch> CompactionWatch::open(KafkaSettings& settings, std::string topic) {
  CompactionWatch watch;
  KafkaSettings stated;
  for (const char* const name : {kPolicy, kLeastAge, kRetentionOfDeletes}) stated.insert(settings.extract(name));
  if (!stated.empty()) {
    TH_TRY(watch.adopt(std::move(stated)));
    watch.next_question_us_ = INT64_MAX;
  }
  watch.settings_ = settings;
  watch.topic_ = std::move(topic);
  return watch;
}

Result<> CompactionWatch::adopt(KafkaSettings of_topic) {
  of_topic.merge(KafkaSettings{{kPolicy, "compact"}, {kLeastAge, "0"}});
  std::optional<Compaction> told;
  if (of_topic[kPolicy].contains("compact"))
    told = Compaction{TH_TRY(read_span(of_topic, kLeastAge)), TH_TRY(read_span(of_topic, kRetentionOfDeletes))};
  if (std::exchange(present_, told) != told || present_since_us_ == 0) present_since_us_ = wall_time_us();
  take_in(told);
  return {};
}

void CompactionWatch::take_in(const std::optional<Compaction>& other) {
  if (!other) return;
  const Compaction own = compaction_.value_or(*other);
  compaction_ = {std::min(own.spares_all_us, other->spares_all_us),
                 std::min(own.spares_deletes_us, other->spares_deletes_us)};
}

void CompactionWatch::note_current(std::int64_t time_us) {
  if (present_since_us_ != 0 && time_us > present_since_us_) compaction_ = present_;
}

void CompactionWatch::look() {
  if (asking_ && asking_->has_settings()) {
    if (const Result<KafkaSettings> told = std::exchange(asking_, nullptr)->settings_of_topic())
      std::ignore = adopt(*told);
  }
  if (wall_time_us() < std::max(next_watch_us_, next_question_us_)) return;
  asking_ = KafkaConsumer::open(settings_, topic_, KafkaConsumer::Sees::all).value_or(nullptr);
  if (asking_) asking_->ask_for_settings();
  next_watch_us_ = wall_time_us() + kQuestionInterval.count();
}

Result<std::optional<Compaction>> CompactionWatch::ask() {
  if (wall_time_us() < next_question_us_) return compaction_;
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
  return compaction_;
}

}  // namespace th::follow
