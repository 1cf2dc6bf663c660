#pragma once

#include "api/backup_protocol.h"
#include "cli/client.h"
#include "env/object_store.h"
#include "partition/manifest.h"

namespace th::backup {

// Copies one partition from its leader into a backup's folder. After a failure of the cluster it takes another
// snapshot, and keeps the files that this has too.
class GroupCopy {
 public:
  GroupCopy(Client& client, ObjectStore& store, ClusterId cluster, std::uint64_t backup, GroupId group);

  // The state that a partition holds for the backup, without its dead rows.
  Result<Checkpoint> copy_held(LogIndex held_at);

 private:
  struct Copied {
    std::uint64_t source_sum = 0;
    std::optional<rows::BlockSummary> rewritten;
  };

  std::string target() const { return "/v1/backup/snapshots/" + snapshot_.id; }
  Result<> open();
  Result<Checkpoint> copy_hold(LogIndex held_at);
  Result<> keep_only(const std::vector<CheckpointFile>& files);
  Result<> copy(const CheckpointFile& described);
  Result<> copy_live_rows(BlockRecord& block, const std::shared_ptr<const rows::Shape>& shape);
  Result<Bytes> read(const CheckpointFile& described);

  Client& client_;
  ObjectStore& store_;
  const ClusterId cluster_;
  const std::uint64_t backup_;
  const GroupId group_;
  const std::string folder_;
  OpenedSnapshot snapshot_;
  std::size_t file_ = 0;                  // The one of the snapshot that was fetched last.
  std::map<std::string, Copied> copied_;  // The whole files in the folder.
  bool advanced_ = false;
};

}  // namespace th::backup
