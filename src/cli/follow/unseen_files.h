#pragma once

#include "cli/follow/folder_scan.h"
#include "cli/follow/follower.h"

// What the follower of a folder concludes about files that its scans no longer show, or never did.
namespace th::follow {

// The newest loaded file that has left the folder. No older file may follow it, as nothing shows which keys it had.
class MovedFiles {
 public:
  // Takes each scan, the first of which is compared with all records. One thread.
  Result<> see(Follower& follower, const FolderScan& scan);
  Result<> check_not_older(const load::CheckedFile& file) const;

 private:
  std::optional<std::set<std::string>> present_;
  std::string newest_;
  std::int64_t newest_ns_ = 0;
};

// Fails if a log lies between one that a link has named before and its present one, and has no record.
Result<> check_no_log_skipped(Follower& follower, const FolderScan& scan);

}  // namespace th::follow
