#include "cli/follow/kafka_readings.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace th::follow {
namespace {

constexpr const char* kTopic = "topic";  // Unless the source has its default name.
constexpr const char* kReadUntil = "read_until";
constexpr std::size_t kMostKeptLanes = 128;  // Beside more positions and their note, a record may have no room.

bool counts(const FeedState& feed) {
  return feed.has_been_whole() && feed.changes > 0 && feed.positions.size() <= kMostKeptLanes;
}

bool is_of_topic(const SourceRecord& record, const std::string& topic) {
  if (record.options.contains(kTopic)) return record.options.at(kTopic) == topic;
  return record.name == default_source_of(topic) || record.name == ended_mark(default_source_of(topic));
}

}  // namespace

Result<Readings> Readings::before(Follower& follower, std::string topic, HistoryOf history_of) {
  const load::RemoteTable& table = follower.table();
  const bool is_new = follower.state().note.empty();
  const SourceRecords records = TH_TRY(is_new ? table.all_sources(follower.client())
                                              : table.find_sources(follower.client(), {&follower.name(), 1}));
  Readings readings;
  readings.topic_ = std::move(topic);
  for (const SourceRecord& record : records) {
    if (!is_of_topic(record, readings.topic_)) continue;
    if (record.feed && record.name != follower.name()) readings.add(*record.feed, history_of);
    if (record.options.contains(kReadUntil)) readings.add(record.options.at(kReadUntil));
  }
  return readings;
}

void Readings::end_with(const FeedState& feed, HistoryOf history_of) {
  if (counts(feed)) lanes_.clear();
  add(feed, history_of);
}

void Readings::add(const FeedState& feed, HistoryOf history_of) {
  if (!counts(feed)) return;
  // A witness is saved ahead of its batch, and proves nothing of later offsets.
  for (const auto& [number, witness] : History::witnesses_of(history_of(feed), feed.positions))
    add(number, {std::min(feed.positions[number].major, witness.offset + 1), witness});
}

void Readings::add(std::string_view entry) {
  for (const absl::string_view text : absl::StrSplit(std::string(entry), ',')) {
    const std::vector<std::string> parts = absl::StrSplit(text, ':');
    std::uint32_t number = 0;
    Lane lane;
    if (parts.size() == 4 && absl::SimpleAtoi(parts[0], &number) && absl::SimpleAtoi(parts[1], &lane.end) &&
        absl::SimpleAtoi(parts[2], &lane.witness.offset) && absl::SimpleAtoi(parts[3], &lane.witness.hash))
      add(number, lane);
  }
}

void Readings::add(std::uint32_t number, const Lane& lane) {
  if (Lane& known = lanes_[number]; lane.end >= known.end) known = lane;
}

Result<bool> Readings::include(const KafkaConsumer::Message& message, KafkaConsumer& prover) {
  const std::uint32_t number = message.partition;
  if (!lanes_.contains(number) || message.offset >= lanes_.at(number).end) return false;
  Lane& lane = lanes_.at(number);
  if (lane.is_proved) return *lane.is_proved;
  const std::vector<std::uint64_t> ends = TH_TRY(prover.offsets(KafkaConsumer::Edge::end));
  KafkaConsumer::Starts starts;
  if (number < ends.size() && lane.witness.offset < ends[number]) starts[number] = lane.witness.offset;
  const History::Traces found = TH_TRY(prover.peek(starts));
  return lane.is_proved.emplace(found.contains(number) && History::is_same(found.at(number), lane.witness));
}

load::Query Readings::entries(std::string_view source) const {
  load::Query entries;
  if (source != default_source_of(topic_)) entries[kTopic] = topic_;
  for (const auto& [number, lane] : lanes_) {
    std::string& entry = entries[kReadUntil];
    if (!entry.empty()) entry += ',';
    entry += fmt::format("{}:{}:{}:{}", number, lane.end, lane.witness.offset, lane.witness.hash);
  }
  return entries;
}

}  // namespace th::follow
