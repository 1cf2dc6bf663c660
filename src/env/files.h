#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace th {

// An open file. It stays readable after it is removed. Calls block and are safe from any thread.
class File {
 public:
  virtual ~File() = default;
  virtual Result<std::uint64_t> size() const = 0;
  // Fills `out`, or fails with Code::corrupt if the file ends first.
  virtual Result<> read(std::uint64_t offset, std::span<char> out) const = 0;
  // Never waits for the disk, but may start it. False unless it filled `out`; read() then gives the bytes or the cause.
  virtual bool read_cached(std::uint64_t /*offset*/, std::span<char> /*out*/) const { return false; }
  virtual Result<> write(std::uint64_t offset, std::string_view bytes) = 0;
  virtual Result<> truncate(std::uint64_t size_bytes) = 0;
  // Makes the content durable, though not the name. After a failure, what was unsynced may be lost for good.
  virtual Result<> sync() = 0;

  // Hints for the operating system's cache. The first starts to read these bytes, and does not wait. The second frees
  // the file's pages. It starts to write those that have changed, and a later call frees them.
  virtual void will_read(std::uint64_t /*offset*/, std::uint64_t /*size_bytes*/) const {}
  virtual void forget_pages() const {}
};

// A folder tree; paths are relative to it. Calls block, so once a node has booted they belong on a pool.
// Errors are Code::not_found, disk_full or io. A new, renamed or removed name is durable after sync_folder().
class FileSystem {
 public:
  enum class Mode : std::uint8_t { read, update, create };  // `create` empties an existing file.

  virtual ~FileSystem() = default;
  virtual Result<std::shared_ptr<File>> open(const std::string& path, Mode mode) = 0;
  // Makes the folder and its parents, durably.
  virtual Result<> make_folder(const std::string& path) = 0;
  // Sorted names; none for a missing folder.
  virtual Result<std::vector<std::string>> list(const std::string& folder) = 0;
  virtual Result<> rename(const std::string& from, const std::string& to) = 0;
  // Removes a file or a whole folder. A missing one is a success.
  virtual Result<> remove(const std::string& path) = 0;
  virtual Result<> sync_folder(const std::string& folder) = 0;
  virtual Result<std::uint64_t> free_bytes() = 0;
  // Whether a read of one of its files has been waiting for longer than this. It never blocks.
  virtual bool read_delay_exceeds(std::chrono::microseconds /*limit*/) const { return false; }
};

Result<Bytes> read_file(FileSystem& files, const std::string& path);
// Replaces the file atomically and durably. One writer a path at a time.
Result<> write_file(FileSystem& files, const std::string& path, std::string_view bytes);

// The same, with a format version and a checksum around the content. Reading fails with Code::corrupt for damage, and
// with Code::failed for a version above `version`.
Result<Bytes> read_sealed(FileSystem& files, const std::string& path, std::uint32_t version);
Result<> write_sealed(FileSystem& files, const std::string& path, std::uint32_t version, std::string_view bytes);

}  // namespace th
