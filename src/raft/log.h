#pragma once

#include <deque>
#include <memory>

#include "base/types.h"
#include "raft/types.h"

namespace th::raft {

// Where the owner stored an entry. Raft never reads it.
struct Place {
  std::uint64_t segment = 0;
  std::uint64_t offset = 0;
  auto operator<=>(const Place&) const = default;
};

struct Entry {
  Term term;
  bool is_membership = false;
  std::uint32_t size_bytes = 0;
  std::shared_ptr<const Bytes> payload;  // Null once evicted.
  Place place;

  static Entry of(Term term, bool is_membership, Bytes bytes);
};

// The entries of one group after a base that is committed. Payloads can be evicted, oldest first, and the rest stays.
class Log {
 public:
  // What an entry counts for beside its payload, so that limits in bytes also bound tiny entries.
  static constexpr std::uint64_t kEntryOverheadBytes = 256;

  explicit Log(Position base = {}, Configuration configuration = {});

  Position base() const { return base_; }
  Position last() const { return last_; }
  LogIndex last_index() const { return last_.index; }

  // For an index from the base to the last.
  Position position(LogIndex index) const;
  bool contains(Position wanted) const;
  // The last index up to `bound.index` whose term is at most `bound.term`, or the base.
  LogIndex last_within(Position bound) const;
  // The weight of the entries after `after` up to `through`. Both are clamped to the log.
  std::uint64_t weight(LogIndex after, LogIndex through) const { return weight_at(through) - weight_at(after); }

  const Entry& at(LogIndex index) const { return slots_[offset_of(index)].entry; }
  void set_place(LogIndex index, Place place) { slots_[offset_of(index)].entry.place = place; }

  const Configuration& configuration() const { return configurations_.back(); }
  const Configuration& configuration_at(LogIndex index) const;

  // A membership entry has its payload, and it decodes.
  void append(Entry entry);
  void truncate_from(LogIndex index);
  void compact_through(LogIndex index);

  // Evicts payloads up to `through`, stopping at the first entry not stored before `synced`, or once no more than
  // `kept_bytes` are left.
  void evict(LogIndex through, Place synced, std::uint64_t kept_bytes = 0);
  // Puts back an evicted payload, if the entry is still there.
  void refill(Position position, std::shared_ptr<const Bytes> payload);
  // Whether all the entries from this one on have their payload.
  bool cached_from(LogIndex index) const;
  std::uint64_t cached_bytes() const { return cached_bytes_; }

 private:
  struct Slot {
    Entry entry;
    std::uint64_t weight_so_far = 0;
  };

  std::size_t offset_of(LogIndex index) const;
  std::uint64_t weight_at(LogIndex index) const;
  void drop_payload(Entry& entry);

  Position base_;
  std::uint64_t base_weight_ = 0;
  // Of the last slot. A busy node has many logs, and reaching a slot misses the cache.
  Position last_;
  std::uint64_t last_weight_ = 0;
  std::deque<Slot> slots_;
  std::vector<Configuration> configurations_;  // The one in force at the base, then those in the log.
  LogIndex evicted_through_;                   // No payload up to here is cached.
  LogIndex cached_after_;                      // Every payload after this one is.
  std::uint64_t cached_bytes_ = 0;
};

}  // namespace th::raft
