#pragma once

#include "cluster/routing/router.h"

namespace th::cluster {

// On the catalog's leader, puts each pending create, alter, drop and fence into every partition's log, and then marks
// it finished. A new leader starts over, which is harmless. Loop thread only.
class TableJobs {
 public:
  TableJobs(Context context, Proposer& proposer);

 private:
  void start_pending();
  void start(const std::string& name, const TableJob& job);
  std::vector<GroupId> partitions() const;
  // Calls `then` once all these groups have the command, unless this node stops leading.
  void deliver(const std::string& name, const Bytes& command, const std::vector<GroupId>& groups, Task then);
  void finish(const std::string& name, const TableJob& job);
  void end(const std::string& name);

  Context context_;
  Proposer& proposer_;
  std::set<std::string> running_;
};

}  // namespace th::cluster
