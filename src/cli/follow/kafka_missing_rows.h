#pragma once

#include <map>
#include <set>
#include <vector>

#include "partition/change_batch.h"

namespace th::follow {

// The keys of plain rows that came with a placeholder and found no stored row. That is a loss if the row has moved to
// the key. It is none if a connector repeats an update of a deleted row, and then the delete follows. One thread.
class MissingRows {
 public:
  // Hashes of keys. It is saved with the positions.
  using State = std::vector<std::uint32_t>;
  // For rows that no later message can be shown to be of.
  static constexpr std::uint32_t kUnknownKey = 0;

  struct Message {
    std::uint32_t lane = 0;
    std::uint64_t offset = 0;
    std::uint32_t key = kUnknownKey;
    bool is_patch = false;
  };

  MissingRows(const State& state, std::int64_t now_us);

  State state() const;
  // If so, only patches need be noted.
  bool is_idle() const { return since_us_.empty() && sent_.empty() && gathered_.empty(); }
  void note(const Message& message) { gathered_.push_back(message); }
  // To call before each batch, with the patches of the last one that found no row.
  void begin_batch(std::span<const RowChange> unmatched, std::int64_t now_us);
  bool any_before(std::int64_t time_us) const;

 private:
  std::map<std::uint32_t, std::int64_t> since_us_;  // By key.
  std::vector<Message> sent_;
  std::vector<Message> gathered_;
};

}  // namespace th::follow
