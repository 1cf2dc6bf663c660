#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "env/files.h"
#include "env/key_value.h"
#include "fake/inode.h"

namespace th::fake {

// Asked before each change to a disk. False means that the process has ended, and the change must not happen.
using MayChange = std::function<bool()>;

// A data folder and its key-value store in memory. It knows which bytes, names and batches a power loss may take.
class Disk {
 public:
  using Names = std::map<std::string, std::shared_ptr<Inode>>;  // Null for a folder.
  using Pairs = std::map<Bytes, Bytes, std::less<>>;

  struct Image {
    std::map<std::string, std::optional<Bytes>> files;
    Pairs pairs;
  };

  explicit Disk(std::uint64_t seed);

  // Views for one process. They must not outlive the disk.
  std::unique_ptr<FileSystem> mount_files(MayChange may_change);
  std::unique_ptr<KeyValueStore> mount_key_values(MayChange may_change);
  // A view for the test itself.
  FileSystem& files() { return *files_; }

  // All files whose path starts with `prefix`.
  std::vector<std::string> paths(std::string_view prefix = "") const;
  std::uint64_t used_bytes() const;
  std::uint64_t free_bytes() const;
  std::uint64_t syncs() const { return syncs_; }

  void lose_power();
  // The real store keeps no log of its own, so a crash is enough for this.
  void lose_unflushed_batches();
  void flip_bit(const std::string& path, std::uint64_t offset, unsigned bit = 0);
  // Reads of one random pair fail with Code::corrupt until it is erased or replaced. False if there is no pair.
  bool damage_key_value();
  // Leaves room for this much more. None lifts the cap.
  void set_free_bytes(std::optional<std::uint64_t> bytes);
  // The next sync of a file whose path starts with `prefix` fails.
  void fail_next_sync(std::string prefix = "") { failing_sync_ = std::move(prefix); }
  void cancel_failing_sync() { failing_sync_.reset(); }

  // What a copy of the folder would hold, unsynced writes included.
  Image copy() const;
  // Both are for a disk whose process is down.
  void restore(const Image& image);
  void wipe() { restore({}); }
  // Exchanges all that the two hold, with the files that are open in it. Views stay with their Disk.
  void swap_contents(Disk& other);

 private:
  friend class DiskFile;
  friend class DiskFiles;
  friend class DiskKeyValues;

  // An atomic change of names that is not durable yet.
  struct NameChange {
    std::string folder;    // Syncing it makes the change durable.
    bool barrier = false;  // It spans folders, so earlier changes become durable with it.
    std::vector<std::string> erased;
    Names added;

    void apply_to(Names& names) const;
  };

  void change_names(NameChange change);
  void sync_names(const std::optional<std::string>& folder);
  Result<> reserve(std::uint64_t bytes) const;

  Random random_;
  Names names_;
  Names durable_names_;
  std::vector<NameChange> name_changes_;
  Pairs pairs_;
  std::vector<std::vector<KeyValueStore::Change>> undo_batches_;  // For each unflushed batch, what it replaced.
  std::set<Bytes, std::less<>> damaged_keys_;
  std::optional<std::uint64_t> capacity_bytes_;
  std::optional<std::string> failing_sync_;
  std::uint64_t syncs_ = 0;
  std::unique_ptr<FileSystem> files_;
};

// What a change gives after its process has ended.
std::unexpected<Error> process_ended();

}  // namespace th::fake
