#include "os/disk/posix_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/disk_waits.h"
#include "env/disk_faults.h"
#include "os/disk/first_reads.h"

namespace th {
namespace {

namespace fs = std::filesystem;

// A free inode stands for this much room, so the default reserve keeps 256 of them and `status` warns at 1,280.
constexpr std::uint64_t kBytesForAnInode = 1_MiB;
constexpr int kMostRemovals = 100;
// Linux cuts each hint to the disk's read-ahead or its largest request, which on many disks is no more than this.
constexpr std::uint64_t kReadAheadBytes = 128_KiB;

// Like the page cache, it is shared by all folders.
FirstReads& first_reads() {
  static FirstReads reads;
  return reads;
}

class PosixFile final : public File {
 public:
  PosixFile(Descriptor descriptor, std::string path, std::shared_ptr<ReadsUnderWay> reads)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), reads_(std::move(reads)) {}

  Result<std::uint64_t> size() const override {
    struct stat status{};
    if (fstat(descriptor_.get(), &status) != 0) return system_failure("measure", path_, errno);
    return status.st_size;
  }

  Result<> read(std::uint64_t offset, std::span<char> out) const override {
    if (DiskWaitListener::any()) {
      if (copy_cached(offset, out)) return {};
      if (tells_cached_) DiskWaitListener::tell_all();
    }
    const auto timed = reads_->begin_read();
    while (!out.empty()) {
      ssize_t count = 0;
      const bool bad = stays_refused([&] {
        count = TEMP_FAILURE_RETRY(pread(descriptor_.get(), out.data(), out.size(), static_cast<off_t>(offset)));
        return count < 0 && errno == EIO;
      });
      if (bad) return fail(Code::corrupt, kBadSector, "cannot read {} at byte {}: Input/output error", path_, offset);
      if (count < 0) return system_failure("read", path_, errno);
      if (count == 0) return fail(Code::corrupt, "short_file", "{} ends before byte {}", path_, offset + out.size());
      out = out.subspan(count);
      offset += count;
    }
    return {};
  }

  bool read_cached(std::uint64_t offset, std::span<char> out) const override {
    const auto [begin, end] = first_reads().mark(path_hash_, offset, offset + out.size());
    will_read(begin, end - begin);
    if (copy_cached(offset, out)) return true;
    // A tmpfs or an overlay does not tell what is cached. To call that a miss would make every read one.
    if (!tells_cached_) return read(offset, out).has_value();
    first_reads().note_miss();
    return false;
  }

  Result<> write(std::uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
      if (count < 0) return system_failure("write", path_, errno);
      bytes.remove_prefix(count);
      offset += count;
    }
    return {};
  }

  Result<> truncate(std::uint64_t size_bytes) override {
    if (TEMP_FAILURE_RETRY(ftruncate(descriptor_.get(), static_cast<off_t>(size_bytes))) == 0) return {};
    return system_failure("truncate", path_, errno);
  }

  // Never Code::disk_full, which invites a retry: Linux marks the pages clean after a failed sync, so a second one
  // would report success for data that is gone.
  Result<> sync() override {
    if (fdatasync(descriptor_.get()) == 0) return {};
    auto failure = system_failure("sync", path_, errno);
    failure.error().code = Code::io;
    return failure;
  }

  void will_read(std::uint64_t offset, std::uint64_t size_bytes) const override {
    for (std::uint64_t done = 0; done < size_bytes; done += kReadAheadBytes) {
      posix_fadvise(descriptor_.get(), static_cast<off_t>(offset + done),
                    static_cast<off_t>(std::min(size_bytes - done, kReadAheadBytes)), POSIX_FADV_WILLNEED);
    }
  }

  void forget_pages() const override { posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED); }

 private:
  bool copy_cached(std::uint64_t offset, std::span<char> out) const {
    if (!tells_cached_) return false;
    const iovec whole{out.data(), out.size()};
    const ssize_t count = preadv2(descriptor_.get(), &whole, 1, static_cast<off_t>(offset), RWF_NOWAIT);
    if (count < 0 && errno == EOPNOTSUPP) tells_cached_ = false;
    return count == std::ssize(out);
  }

  Descriptor descriptor_;
  std::string path_;
  std::uint64_t path_hash_ = std::hash<std::string>()(path_);
  std::shared_ptr<ReadsUnderWay> reads_;
  mutable std::atomic<bool> tells_cached_ = true;
};

Result<> sync_names(const fs::path& folder) {
  const Descriptor descriptor(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor || fsync(descriptor.get()) != 0) return system_failure("sync", folder, errno);
  return {};
}

}  // namespace

std::unexpected<Error> system_failure(std::string_view verb, const fs::path& path, int number) {
  const bool shortage = number == EMFILE || number == ENFILE || number == ENOMEM;
  const auto [code, reason] = number == ENOENT                       ? std::pair(Code::not_found, "no_file")
                              : number == ENOSPC || number == EDQUOT ? std::pair(Code::disk_full, "disk_full")
                                                                     : std::pair(Code::io, shortage ? kShortage : "io");
  return fail(code, reason, "cannot {} {}: {}", verb, path.string(), std::generic_category().message(number));
}

bool stays_refused(absl::FunctionRef<bool()> is_refused) {
  for (const Duration pause : {10ms, 100ms, 400ms}) {
    if (!is_refused()) return false;
    std::this_thread::sleep_for(pause);
  }
  return is_refused();
}

Descriptor::~Descriptor() {
  if (number_ >= 0) close(number_);
}

Result<std::shared_ptr<File>> PosixFiles::open(const std::string& path, Mode mode) {
  const int access = mode == Mode::read ? O_RDONLY : mode == Mode::update ? O_RDWR : O_RDWR | O_CREAT | O_TRUNC;
  const fs::path full = at(path);
  const auto timed = reads_->begin_read();  // Of the folders and the inode.
  // Noting the time of a read would make it wait whenever the file system's journal does. Only the owner may skip that.
  int number = ::open(full.c_str(), access | O_CLOEXEC | O_NOATIME, 0600);
  if (number < 0 && errno == EPERM) number = ::open(full.c_str(), access | O_CLOEXEC, 0600);
  Descriptor descriptor(number);
  if (!descriptor) return system_failure("open", full, errno);
  // Readers ask for all that they want. Some disks read megabytes ahead of each page, which would flush the page cache.
  if (mode == Mode::read) posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_RANDOM);
  return std::make_shared<PosixFile>(std::move(descriptor), full, reads_);
}

Result<> PosixFiles::make_folder(const std::string& path) {
  fs::path folder = root_;
  for (const fs::path& name : fs::path(path)) {
    const fs::path parent = std::exchange(folder, folder / name);
    if (mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) return system_failure("create", folder, errno);
    // Also when it exists: another thread, or a run that crashed, may have made it and not synced yet.
    TH_TRY(sync_names(parent));
  }
  return {};
}

Result<std::vector<std::string>> PosixFiles::list(const std::string& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(at(folder), error); !error && entry != fs::end(entry); entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error && error.value() != ENOENT) return system_failure("list", at(folder), error.value());
  std::ranges::sort(names);
  return names;
}

Result<> PosixFiles::rename(const std::string& from, const std::string& to) {
  if (::rename(at(from).c_str(), at(to).c_str()) != 0) return system_failure("rename", at(from), errno);
  return {};
}

// remove_all() gives up when another thread removes or adds a file under it.
Result<> PosixFiles::remove(const std::string& path) {
  std::error_code error;
  for (int attempt = 0; attempt < kMostRemovals; ++attempt) {
    fs::remove_all(at(path), error);
    if (!error) return {};
    if (error.value() != ENOENT && error.value() != ENOTEMPTY) break;
    if (std::error_code absent; fs::symlink_status(at(path), absent).type() == fs::file_type::not_found) return {};
  }
  return system_failure("remove", at(path), error.value());
}

Result<> PosixFiles::sync_folder(const std::string& folder) { return sync_names(at(folder)); }

Result<std::uint64_t> PosixFiles::free_bytes() {
  struct statvfs disk{};
  if (statvfs(root_.c_str(), &disk) != 0) return system_failure("measure", root_, errno);
  const std::uint64_t size_bytes = disk.f_bavail * disk.f_frsize;
  // Some file systems have no fixed number of inodes, and report none.
  const bool short_of_inodes = disk.f_files != 0 && disk.f_favail < size_bytes / kBytesForAnInode;
  return short_of_inodes ? disk.f_favail * kBytesForAnInode : size_bytes;
}

}  // namespace th
