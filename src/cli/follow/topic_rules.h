#pragma once

#include <span>

#include "partition/source_record.h"
#include "rows/column/schema.h"

// What a look at a topic means for its table. Each partition of the topic is a lane, in which a message's changes have
// its offset and the numbers 1 and 2.
namespace th::follow {

// What decides which of two changes of a row is the later.
enum class Order : std::uint8_t {
  offsets,   // Those of different partitions do not compare, and no other writer has any. So the table is a mirror.
  versions,  // Every change must carry one.
  none,      // The table has no key, and each message is a row.
};
Order order_of(const Schema& schema);

// A reason of Code::conflict, for a stop that --skip-lost passes and --rejects does not.
inline constexpr const char* kChangesLost = "source_gap";
inline constexpr const char* kHowToReadAnew =
    "To read it from its start, give --copy-again once, or if the table is no mirror, run this command once with --end";

std::string spell_offset(std::uint32_t lane, FeedPosition position);

struct TopicLook {
  std::string cluster;
  std::vector<std::uint64_t> firsts;  // By partition, like the next.
  std::vector<std::uint64_t> ends;
};

struct TopicStart {
  std::vector<FeedPosition> positions;  // The topic has them all.
  std::vector<std::string> losses;      // To start there takes the user's word for these.
};
// For a feed that has read so far in that cluster. A new one has no positions.
Result<TopicStart> plan_start(Order order, const std::string& cluster, std::span<const FeedPosition> positions,
                              const TopicLook& look);

// The offsets from which a session reads about so many messages again, each lane by its share of those that are read.
std::vector<std::uint64_t> starts_of_recall(std::span<const FeedPosition> positions,
                                            std::span<const std::uint64_t> firsts, std::uint64_t messages);

// A topic's min.compaction.lag.ms and delete.retention.ms.
struct Compaction {
  std::int64_t spares_all_us = 0;
  std::int64_t spares_deletes_us = 0;

  bool operator==(const Compaction&) const = default;
};

// Offsets for which a partition has no message. Transactions leave such gaps, and so does compaction.
struct Gap {
  std::uint32_t partition = 0;
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};
// kChangesLost if it may have had the last message of a key. Compaction drops that only if it is an old delete, and all
// that is unread is younger than the lag. A first reading also meets older ones, but has stored no row that they
// delete.
Result<> check_gap(const Gap& gap, const std::optional<Compaction>& compaction, Duration lag, bool is_first_reading);

}  // namespace th::follow
