#pragma once

#include <memory>

#include "env/files.h"
#include "wal/position.h"

namespace th::wal {

// How far a log goes, and which run of the process wrote its last segment.
struct LogEnd {
  std::uint64_t run = 0;
  WalPosition position;
};

// The record, in boot memory, of how far the log had been synced when the node last acknowledged anything. An old copy
// of the disk falls short of it, and a reboot, which may also lose writes, erases it.
class Proof {
 public:
  // `run` is the run that starts now.
  static Result<Proof> open(FileSystem& boot_memory, std::uint64_t run);

  bool vouches_for(const LogEnd& end) const;
  Result<> advance(const LogEnd& end);

 private:
  Proof(std::shared_ptr<File> file, std::uint64_t run) : file_(std::move(file)), run_(run) {}

  std::shared_ptr<File> file_;
  std::uint64_t run_;
};

}  // namespace th::wal
