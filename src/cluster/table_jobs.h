#pragma once

#include "cluster/routing/router.h"

namespace th::cluster {

// On the catalog's leader, puts each pending create, alter and drop into every partition's log, and then marks it
// finished. A new leader starts over, which is harmless. Loop thread only.
class TableJobs {
 public:
  TableJobs(Context context, Proposer& proposer);

 private:
  void start_pending();
  void deliver(const std::string& name, const TableJob& job, const std::vector<GroupId>& groups);
  void finish(const std::string& name, const TableJob& job);
  void end(const std::string& name);

  Context context_;
  Proposer& proposer_;
  std::set<std::string> running_;
};

}  // namespace th::cluster
