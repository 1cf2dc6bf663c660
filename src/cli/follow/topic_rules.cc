#include "cli/follow/topic_rules.h"

#include "ingest/formats/row_numbers.h"

namespace th::follow {

Order order_of(const Schema& schema) {
  if (numbering_columns(schema)) return Order::none;
  return schema.version_by ? Order::versions : Order::offsets;
}

std::string spell_offset(std::uint32_t lane, FeedPosition position) {
  return fmt::format("offset {} of partition {}", position.major, lane);
}

Result<TopicStart> plan_start(Order order, const std::string& cluster, std::span<const FeedPosition> positions,
                              const TopicLook& look) {
  const std::size_t lanes = look.firsts.size();
  if (lanes != look.ends.size()) return fail(Code::unavailable, "kafka", "the topic's partitions are changing");
  if (lanes > kMostLanes)
    return fail(Code::too_large, "kafka", "the topic has {} partitions, and a source may have {}", lanes, kMostLanes);
  const bool is_new = positions.empty();
  if (!is_new && cluster != look.cluster) {
    return fail(Code::conflict, "other_topic",
                "the source was followed in another cluster of Kafka, whose offsets mean nothing in this topic. {}",
                kHowToReadAnew);
  }
  TopicStart start{{positions.begin(), positions.end()}};
  start.positions.resize(std::max(lanes, positions.size()));
  for (std::uint32_t lane = 0; FeedPosition & position : start.positions) {
    if (lane >= lanes || position.major > look.ends[lane]) {
      return fail(Code::conflict, "other_topic",
                  "the topic ends before {}, so it has been made again or has lost messages. {}",
                  spell_offset(lane, position), kHowToReadAnew);
    }
    if (!is_new && position.major < look.firsts[lane]) {
      start.losses.push_back(fmt::format("partition {} has dropped the offsets {} to {} before they were read", lane,
                                         position.major, look.firsts[lane] - 1));
    }
    position = std::max(position, {look.firsts[lane++], 0});
  }
  if (!is_new && lanes > positions.size() && order == Order::offsets) {
    start.losses.push_back(fmt::format(
        "the topic has grown from {} to {} partitions, so unread changes of a row may lie in two, where they have no "
        "order. A version_by would give them one",
        positions.size(), lanes));
  }
  return start;
}

std::vector<std::uint64_t> starts_of_recall(std::span<const FeedPosition> positions,
                                            std::span<const std::uint64_t> firsts, std::uint64_t messages) {
  const auto kept = [&](std::size_t lane) {
    return positions[lane].major - std::min(positions[lane].major, firsts[lane]);
  };
  std::uint64_t total = 0;
  for (std::size_t lane = 0; lane < positions.size(); ++lane) total += kept(lane);
  std::vector<std::uint64_t> starts;
  for (std::size_t lane = 0; lane < positions.size(); ++lane) {
    const std::uint64_t share =
        total <= messages ? kept(lane) : static_cast<std::uint64_t>(__uint128_t{kept(lane)} * messages / total);
    starts.push_back(positions[lane].major - share);
  }
  return starts;
}

Result<> check_gap(const Gap& gap, const std::optional<Compaction>& compaction, Duration lag, bool is_first_reading) {
  if (!compaction) return {};
  const Duration spares_deletes(compaction->spares_deletes_us);
  if (lag < spares_deletes || (lag < Duration(compaction->spares_all_us) && !is_first_reading)) return {};
  return fail(Code::conflict, kChangesLost,
              "partition {} lacks the offsets {} to {}, which may have had deletes: the topic keeps those for {} ms, "
              "and the lag is {} ms. Raise its delete.retention.ms, and copy it again: a mirror with --copy-again, and "
              "another table by following the topic into an empty one",
              gap.partition, gap.first, gap.end - 1, spares_deletes / 1ms, lag / 1ms);
}

}  // namespace th::follow
