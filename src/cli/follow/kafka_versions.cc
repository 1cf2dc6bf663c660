#include "cli/follow/kafka_versions.h"

#include <set>

#include "cli/follow/follower.h"

namespace th::follow {
namespace {

constexpr Duration kWait = 100ms;

using Message = KafkaConsumer::Message;

struct Offsets {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

Result<> visit_messages(KafkaConsumer& consumer, std::span<const Offsets> lanes,
                        absl::FunctionRef<void(const Message&)> visit) {
  const std::vector<std::uint64_t> firsts = TH_TRY(consumer.offsets(KafkaConsumer::Edge::first));
  std::set<std::uint32_t> unread;
  for (std::uint32_t lane = 0; lane < std::min(firsts.size(), lanes.size()); ++lane) {
    const std::uint64_t first = std::max(firsts[lane], lanes[lane].first);
    TH_TRY(consumer.start_next(first));
    if (first < lanes[lane].end) unread.insert(lane);
  }
  while (!unread.empty()) {
    if (is_stopping()) return fail(Code::unavailable, "kafka", "the search for versions was stopped");
    const auto message = TH_TRY(consumer.receive(kWait));
    if (!message) continue;
    if (message->is_end || message->offset >= lanes[message->partition].end) {
      unread.erase(message->partition);
    } else {
      visit(*message);
    }
  }
  return {};
}

}  // namespace

Result<> HighestVersions::recall(KafkaConsumer& consumer, std::span<const FeedPosition> positions,
                                 VersionOf version_of) {
  const std::uint64_t most_each = kMostKeys / 2 / positions.size();
  std::vector<Offsets> lanes;
  for (const FeedPosition end : positions) lanes.push_back({end.major - std::min(end.major, most_each), end.major});
  TH_TRY(visit_messages(consumer, lanes, [&](const Message& message) {
    if (const std::optional<std::int64_t> version = version_of(message)) note(message, *version);
  }));
  has_recalled_ = true;
  return {};
}

Result<Rebirths> Rebirths::read(KafkaConsumer& consumer, std::span<const FeedPosition> positions,
                                HighestVersions::VersionOf version_of) {
  const std::vector<std::uint64_t> ends = TH_TRY(consumer.offsets(KafkaConsumer::Edge::end));
  std::vector<Offsets> lanes(std::min(ends.size(), positions.size()));
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) lanes[lane] = {positions[lane].major, ends[lane]};
  Rebirths found;
  TH_TRY(visit_messages(consumer, lanes, [&](const Message& message) {
    const std::uint64_t key = HighestVersions::hash_of(message);
    if (!message.value && !found.is_full()) found.deleted_.insert(key);
    if (!message.value || !found.deleted_.contains(key)) return;
    if (const std::optional<std::int64_t> version = version_of(message)) found.later_.note(message, *version);
  }));
  return found;
}

std::optional<std::int64_t> Rebirths::version_after(const Message& tombstone) const {
  if (is_full() && !deleted_.contains(HighestVersions::hash_of(tombstone))) return kAnyVersion;
  const auto highest = later_.find(tombstone);
  return highest && highest->offset > tombstone.offset ? std::optional(highest->version) : std::nullopt;
}

}  // namespace th::follow
