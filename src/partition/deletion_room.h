#pragma once

#include "partition/commands.h"
#include "partition/partition.h"
#include "replica/replicas.h"

namespace th {

// A few bytes delete a partition key, and DeletedVersions then keeps a hash for each of its rows. Once that entry is
// committed, a replica without room for them cannot go on. So its leader weighs it first.
class DeletionRoom {
 public:
  // Nothing unless the command is such a delete, in a table with enough rows to matter. Quick.
  static std::optional<DeletionRoom> needed_by(std::string_view command, const Replicas& replicas, GroupId group);

  // Code::disk_full if the versions would take from the reserve. It blocks.
  Result<> check(Env& env) const;

 private:
  std::shared_ptr<const PartitionVersion> version_;
  TableId table_;
  abi::Values keys_;
};

}  // namespace th
