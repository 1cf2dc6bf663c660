#pragma once

#include "partition/commands.h"
#include "partition/partition.h"
#include "replica/replicas.h"

namespace th {

// A few bytes delete a partition key, and DeletedVersions then keeps a hash for each of its rows. Once that entry is
// committed, a replica without room for them cannot go on. So its leader weighs it first, against every replica's disk.
class DeletionRoom {
 public:
  // Nothing unless the command is such a delete, in a table with enough rows to matter. Quick.
  static std::optional<DeletionRoom> needed_by(std::string_view command, const Replicas& replicas, GroupId group);

  // Zero if the key has so few rows that the reserve has room for them. It blocks, as does the next.
  Result<std::uint64_t> count_rows() const;
  // Of this node's disk, beyond its reserve.
  static Result<std::uint64_t> spare_bytes(Env& env);
  // Code::disk_full if the versions of these rows would take from that node's reserve.
  static Result<> check(std::uint64_t rows, NodeId node, std::uint64_t spare_bytes);

 private:
  std::shared_ptr<const PartitionVersion> version_;
  std::vector<TableId> tables_;  // With the stage.
  abi::Values keys_;
};

}  // namespace th
