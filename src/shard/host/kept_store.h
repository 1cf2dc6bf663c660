#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/memory_account.h"
#include "partial/partial.h"
#include "shard/run/protocol.h"

namespace th {

// The tallies that this host keeps for top-K rounds, until they are released, their call's deadline passes, or the
// connection to their owner breaks, which is the node that ordered them. Loop thread only.
class KeptStore {
 public:
  // The order that made some tallies. It has no partitions if this node may have more of the job than it usually would.
  struct Origin {
    std::uint64_t job = 0;  // Its checksum.
    std::vector<PartitionId> partitions;
  };
  // Tallies that are here, or that a relay can reach.
  struct Holding {
    std::uint64_t size_bytes = 0;
    Fn<void(Bytes question, Done<Bytes>)> answer;
    Task on_release;  // May be null.
    Origin origin;
    bool is_relayed = false;
  };

  KeptStore(Env& env, Bus& bus);

  // Smaller ones need no origin.
  static bool is_large(const Limits& limits, std::uint64_t size_bytes);
  Result<KeptId> keep(std::shared_ptr<const KeptTallies> tallies, Origin origin, NodeId owner, Instant deadline);
  Result<KeptId> keep(Holding holding, NodeId owner, Instant deadline);
  void release(KeptId id);
  void answer(NodeId asker, Question question, Done<Bytes> done);
  bool crowded() const;

 private:
  struct Kept {
    Holding holding;
    NodeId owner;
    Loop::TimerId expiry;
    MemoryAccount::Lease lease;
  };

  using ShuffleId = std::pair<NodeId, KeptId>;  // Its first source.
  // Of steps that each take much memory for a moment.
  struct Line {
    void start_next(Loop& loop);

    std::uint64_t running = 0;
    std::deque<Task> waiting;
  };

  std::uint64_t bytes_of_whole_job(const Holding& holding) const;
  void answer_locally(KeptId id, Bytes question, Done<Bytes> done);
  void start_slices(ShuffleId id);
  void answer_slice(NodeId asker, Question question, Done<Bytes> done);
  void fetch(NodeId host, NodeId asker, const FetchSlice& request, Duration patience, Done<Bytes> done);

  Env& env_;
  Bus& bus_;
  KeptId last_id_;  // Starts at random, so that an id from an earlier run names nothing.
  std::map<KeptId, Kept> kept_;
  std::uint64_t kept_bytes_ = 0;
  std::uint64_t relayed_bytes_ = 0;  // Of those.
  std::map<ShuffleId, Line> shuffles_;
  Line large_answers_;
  std::map<NodeId, Instant> cut_until_;  // Of hosts that failed to give a slice directly.
};

}  // namespace th
