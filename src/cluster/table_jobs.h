#pragma once

#include "cluster/routing/router.h"

namespace th::cluster {

// On the catalog's leader, puts each pending create, alter, drop and fence into every partition's log, and then marks
// it finished. A new leader starts over, which is harmless. Loop thread only.
class TableJobs {
 public:
  TableJobs(Context context, Proposer& proposer);

 private:
  struct Run {
    std::shared_ptr<std::atomic<bool>> called_off = std::make_shared<std::atomic<bool>>();
    bool has_found_rows = false;  // See queue_salvage().
  };

  void start_pending();
  void start(const std::string& name, const TableJob& job);
  std::vector<GroupId> partitions() const;
  // Calls `then` once all these groups have the command, unless this node stops leading or the run is called off.
  void deliver(const std::string& name, const Bytes& command, const std::vector<GroupId>& groups, Task then);
  void finish(const std::string& name, TableJob job);
  void end(const std::string& name);

  Context context_;
  Proposer& proposer_;
  std::map<std::string, Run> running_;
};

}  // namespace th::cluster
