#include "cli/follow/kafka_versions.h"

#include <set>

#include "cli/follow/follower.h"

namespace th::follow {
namespace {

constexpr Duration kWait = 100ms;

}  // namespace

Result<> HighestVersions::recall(KafkaConsumer& consumer, std::span<const FeedPosition> positions,
                                 VersionOf version_of) {
  const std::vector<std::uint64_t> firsts = TH_TRY(consumer.offsets(KafkaConsumer::Edge::first));
  const std::uint64_t most_each = kMostKeys / 2 / positions.size();
  std::set<std::uint32_t> unread;
  for (std::uint32_t lane = 0; lane < std::min(firsts.size(), positions.size()); ++lane) {
    const std::uint64_t end = positions[lane].major;
    TH_TRY(consumer.start_next(std::max(firsts[lane], end - std::min(end, most_each))));
    if (firsts[lane] < end) unread.insert(lane);
  }
  while (!unread.empty()) {
    if (is_stopping()) return fail(Code::unavailable, "kafka", "the reading of earlier messages was stopped");
    const auto message = TH_TRY(consumer.receive(kWait));
    if (!message) continue;
    if (message->is_end || message->offset >= positions[message->partition].major) {
      unread.erase(message->partition);
    } else if (const std::optional<std::int64_t> version = version_of(*message)) {
      note(*message, *version);
    }
  }
  has_recalled_ = true;
  return {};
}

}  // namespace th::follow
