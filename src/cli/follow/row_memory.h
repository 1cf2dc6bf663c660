#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>

// What the follower of a mirror keeps in memory of the rows of its topic, to notice changes that are out of order. Rows
// go by the hashes of their keys. One thread.
namespace th::follow {

// Finds a row that has changes in two partitions. Of very many rows it watches a sample, which is enough for a topic
// that has gained partitions, since that moves most of them.
class RowLanes {
 public:
  explicit RowLanes(std::size_t most_rows = 500'000) : most_rows_(most_rows) {}

  // Gives the lane of the row's earlier change, if that is another.
  std::optional<std::uint32_t> note(std::uint64_t row, std::uint32_t lane);

 private:
  std::size_t most_rows_;
  std::uint64_t greatest_row_ = UINT64_MAX;  // That it watches.
  absl::flat_hash_map<std::uint64_t, std::uint32_t> lanes_;
};

// An event of a database's log.
struct LoggedEvent {
  std::uint64_t lsn = 0;
  std::uint64_t hash = 0;  // With that and its rows.
};

// A connector that restarts sends its latest events again. A lower place in the log does not show that by itself, as
// the database may have been restored or replaced. So the very event must have been seen, and a later one of its row
// too.
class Replays {
 public:
  static constexpr std::size_t kRecentEvents = 250'000;

  explicit Replays(std::size_t recent_events = kRecentEvents) : recent_events_(recent_events) {}

  // Otherwise it notes the event.
  bool is_overtaken(std::uint64_t row, LoggedEvent event);
  // As the latest that the row has got.
  void note(std::uint64_t row, LoggedEvent event);

 private:
  struct Seen {
    absl::flat_hash_map<std::uint64_t, std::uint64_t> lsns;  // By row.
    absl::flat_hash_set<std::uint64_t> events;
  };

  std::size_t recent_events_;
  Seen newer_;
  Seen older_;
};

}  // namespace th::follow
