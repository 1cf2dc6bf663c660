#pragma once

#include "archive/log_reading.h"

namespace th::archive {

// In the data folder. `folder adopt --original-is-gone` leaves it there, empty.
inline constexpr const char* kAdoptionMark = "adopted";

// Keeps a copy of a cluster from writing its original's archive. Loop thread only.
//
// A folder that was adopted without a release has the same bytes whether its node has moved or has been cloned. But a
// node that has moved finds the other disks of its cluster, and a clone finds only clones and new disks. So such a node
// is in doubt until it meets a disk that its folder knew and that is not in doubt, or the operator starts the archive.
// The new disks that it meets take the doubt over, as one of them may come to lead the catalog.
class Adoption {
 public:
  // Blocks while it reads the mark. The catalog must still be the one that came with the folder.
  explicit Adoption(Context context);

  bool is_in_doubt() const { return !known_disks_.empty(); }
  void end_doubt();
  // Before a node keeps the archive, as no message may have told it of a doubt yet. Says whether most of the catalog's
  // voters have answered.
  void consult(Fn<void(bool)> done);

 private:
  void ask_peers();
  void hear_of(const std::vector<Member>& known_disks);
  void set_doubt(std::vector<Member> known_disks);
  void store_mark();

  Context context_;
  std::vector<Member> known_disks_;  // To the adopted folder. The mark holds them. None without a doubt.
  bool is_storing_ = false;
  Timer timer_;
};

}  // namespace th::archive
