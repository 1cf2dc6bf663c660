#pragma once

#include "archive/connection.h"
#include "archive/log_reading.h"

namespace th::archive {

// Copies a checkpoint of every group into the store, from any sound replica. A file that the store has whole is not
// fetched again, so bases share their blocks. It outwaits failures of the cluster. It may be destroyed once it is done
// or the connection has ended. Loop thread only.
class BaseCopy {
 public:
  // Each checkpoint will be of at least its group's entry in `least`.
  BaseCopy(Context context, std::shared_ptr<Connection> connection, Epoch era, std::vector<LogIndex> least,
           Fn<void(Base)> done);

  // Why a group cannot be copied just now. Empty while all goes well.
  std::string trouble() const;

 private:
  // A node lends four snapshots to backups at a time, and one is left for `tallyhost backup`.
  static constexpr std::size_t kLanes = 3;

  // The copy of one group.
  struct Lane {
    GroupId group;
    unsigned failures = 0;
    std::string trouble;
    std::set<std::string> stored;  // The files that the store has, or is being given.
    NodeId lender;
    std::uint64_t handle = 0;
    Checkpoint checkpoint;
    std::uint32_t file = 0;
    Bytes bytes;  // Of that file, so far.
  };

  void next_group(Lane& lane);
  void open(Lane& lane);
  void next_file(Lane& lane);
  void fetch(Lane& lane);
  void store(Lane& lane);
  void put(Lane& lane, Bytes bytes);
  void end_if_whole();
  void note_stored(Lane& lane);
  void try_again(Lane& lane, const Error& cause);
  std::string name_of_file(const Lane& lane) const;

  Context context_;
  const std::shared_ptr<Connection> connection_;
  const Epoch era_;
  const std::vector<LogIndex> least_;
  const std::uint64_t reader_;  // Names its snapshots at their lenders.
  Fn<void(Base)> done_;
  Base base_;
  std::array<Lane, kLanes> lanes_;
  std::size_t busy_lanes_ = kLanes;
  GroupId next_;
  // Of the puts that no lane waits for.
  std::size_t loose_puts_ = 0;
  std::uint64_t loose_bytes_ = 0;
};

}  // namespace th::archive
