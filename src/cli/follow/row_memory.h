#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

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
  std::uint64_t hash = 0;  // Of its rows and its place in the log.
  std::int64_t commit_ms = 0;
  std::uint32_t transaction = 0;  // Zero if that is not known.
  std::uint32_t lane = 0;
};

// A connector that restarts sends its latest events again, in their order. A lower place in the log does not show that
// by itself, as the database may have been restored or replaced. So the very event must have been seen, and its row
// must surely have that one or a later one.
//
// Say that a row has had A, then B, and that only B is remembered. In a replay A looks new, and B must then be applied
// again. So the order of arrival counts only while no event of the topic is missing.
class Replays {
 public:
  static constexpr std::size_t kRecentEvents = 250'000;
  static constexpr std::size_t kMostEvents = 3'500'000;  // Up to 350 MB.

  explicit Replays(std::size_t recent_events = kRecentEvents) : recent_events_(recent_events) {}

  // For a topic that has events before those that it is given.
  void begin_late() { has_forgotten_ = true; }
  // Takes the offset of every message.
  void pass(std::uint32_t lane, std::uint64_t offset);
  // Whether the event lies before all that it has of its lane, and so may repeat one that the topic still has.
  bool may_have_forgotten(LoggedEvent event) const;
  bool is_repeat(std::uint64_t row, LoggedEvent event) const;
  // Takes every change that the row may have got.
  void note(std::uint64_t row, std::optional<LoggedEvent> event, bool erases);
  void forget_rows();

 private:
  struct Latest {
    bool surely_follows(LoggedEvent event) const;

    std::uint64_t lsn = 0;
    std::int64_t commit_ms = 0;
    std::uint32_t transaction = 0;
    std::uint16_t short_hash = 0;
    bool erases = false;
    bool was_new = false;  // The topic had never had it.
  };
  struct Seen {
    absl::flat_hash_map<std::uint64_t, Latest> rows;
    absl::flat_hash_set<std::uint64_t> events;
    std::map<std::uint32_t, std::uint64_t> least_lsns;  // By lane.
  };

  const Latest* find(std::uint64_t row) const;
  bool has_seen(LoggedEvent event) const;

  std::size_t recent_events_;
  bool has_forgotten_ = false;
  bool has_gaps_ = false;
  std::vector<std::uint64_t> next_offsets_;
  Seen newer_;
  Seen older_;
};

}  // namespace th::follow
