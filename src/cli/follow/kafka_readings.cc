#include "cli/follow/kafka_readings.h"

#include <absl/strings/numbers.h>

namespace th::follow {
namespace {

constexpr const char* kTopic = "topic";  // Unless the source has its default name.
constexpr const char* kReadUntil = "read_until_ms";

bool is_of_topic(const SourceRecord& record, const std::string& topic) {
  if (record.options.contains(kTopic)) return record.options.at(kTopic) == topic;
  return record.name == default_source_of(topic) || record.name == ended_mark(default_source_of(topic));
}

}  // namespace

Result<Readings> Readings::before(Follower& follower, std::string topic, NewestOf newest_ms_of) {
  const load::RemoteTable& table = follower.table();
  const bool is_new = follower.state().note.empty();
  const SourceRecords records = TH_TRY(is_new ? table.all_sources(follower.client())
                                              : table.find_sources(follower.client(), {&follower.name(), 1}));
  Readings readings;
  readings.topic_ = std::move(topic);
  for (const SourceRecord& record : records) {
    if (!is_of_topic(record, readings.topic_)) continue;
    if (record.feed && record.name != follower.name()) readings.add(*record.feed, newest_ms_of);
    const auto entry = record.options.find(kReadUntil);
    if (std::int64_t until_ms = 0; entry != record.options.end() && absl::SimpleAtoi(entry->second, &until_ms))
      readings.until_ms_ = std::max(readings.until_ms_, until_ms);
  }
  return readings;
}

void Readings::add(const FeedState& feed, NewestOf newest_ms_of) {
  if (feed.has_been_whole() && feed.changes > 0)
    until_ms_ = std::max({until_ms_, feed.current_us / 1000, newest_ms_of(feed)});
}

load::Query Readings::entries(std::string_view source) const {
  load::Query entries;
  if (source != default_source_of(topic_)) entries[kTopic] = topic_;
  if (until_ms_ > 0) entries[kReadUntil] = std::to_string(until_ms_);
  return entries;
}

}  // namespace th::follow
