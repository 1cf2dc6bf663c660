#pragma once

#include "cluster/enrolment.h"
#include "cluster/refresher.h"

namespace th::cluster {

// Keeps this node's disk and profile on record in the catalog, and looks for a newer catalog when no sweep has come
// for a while. Loop thread only.
class Joiner {
 public:
  Joiner(Context context, NodeProfile profile, Enrolment& enrolment, Proposer& proposer, Refresher& refresher);

  // Whether the copy of the catalog knows this node as it is.
  bool joined() const;
  void note_sweep() { swept_ = true; }

 private:
  void check();
  void refresh();
  void search();
  void join();
  void rest();

  Context context_;
  NodeProfile profile_;
  Enrolment& enrolment_;
  Proposer& proposer_;
  Refresher& refresher_;
  bool busy_ = false;
  bool swept_ = false;
  Timer timer_;
};

}  // namespace th::cluster
