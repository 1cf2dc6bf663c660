#pragma once

#include "cluster/membership/enrolment.h"
#include "cluster/routing/refresher.h"

namespace th::cluster {

// Keeps this node's disk and profile on record in the catalog, and looks for a newer catalog when no sweep has come
// for a while. It halts the node if another process rightly has its id. Loop thread only.
class Joiner {
 public:
  Joiner(Context context, NodeProfile profile, Enrolment& enrolment, Proposer& proposer, Refresher& refresher);

  // Whether the copy of the catalog knows this node as it is.
  bool joined() const;
  void note_sweep() { swept_ = true; }

 private:
  void check();
  void unless_twin(Task next);
  void stop_if_twin_at(const std::string& address, Task otherwise);
  void watch_own_address();
  void refresh();
  void search();
  void unless_ousted(Task next);
  void join(Incarnation replaces);
  void rest();

  Context context_;
  NodeProfile profile_;
  Enrolment& enrolment_;
  Proposer& proposer_;
  Refresher& refresher_;
  bool busy_ = false;
  bool swept_ = false;
  Timer timer_;
  Timer watch_timer_;
};

}  // namespace th::cluster
