#include "cli/load/snapshot.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>
#include <zlib.h>

#include <csignal>
#include <ctime>

#include "base/hash.h"
#include "cli/descriptors.h"
#include "cli/load/places.h"

namespace th::load {
namespace {

constexpr std::int64_t kWritersBlockBytes = 4096;
constexpr std::time_t kLatelyS = 600;
constexpr std::time_t kJustNowS = 2;

Result<Descriptor> spool(const Descriptor& pipe) {
  Descriptor kept = TH_TRY(make_temporary_file());
  for (Bytes buffer(1_MiB, '\0');;) {
    const ssize_t size = TEMP_FAILURE_RETRY(read(pipe.get(), buffer.data(), buffer.size()));
    if (size < 0) return system_failure("read", "it", errno);
    if (size == 0) return kept;
    TH_TRY(write_fully(kept, {buffer.data(), static_cast<std::size_t>(size)},
                       "TMPDIR, where its rows wait until all are read"));
  }
}

// These refuse a lease with EAGAIN whenever their server has not delegated the file, which says nothing of writers.
bool is_on_a_server(const Descriptor& file) {
  struct statfs system{};
  if (fstatfs(file.get(), &system) != 0) return false;
  return system.f_type == NFS_SUPER_MAGIC || system.f_type == CIFS_SUPER_MAGIC || system.f_type == SMB2_SUPER_MAGIC;
}

// The kernel grants the file's owner a lease only while nobody has it open for writing. Others, and users of a
// file system without leases, get no answer.
std::optional<bool> has_writer(const Descriptor& file) {
  fcntl(file.get(), F_SETSIG, SIGURG);  // A writer that comes meanwhile sends this, which is ignored.
  if (fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0)
    return errno == EAGAIN && !is_on_a_server(file) ? std::optional(true) : std::nullopt;
  fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return false;
}

bool has_changed_lately(const struct stat& status) { return std::time(nullptr) - status.st_mtime < kLatelyS; }

}  // namespace

Result<Snapshot> Snapshot::take(const std::string& path) {
  Snapshot taken;
  taken.path_ = path;
  Descriptor file = TH_TRY(open_path(path));
  struct stat status{};
  if (fstat(file.get(), &status) != 0) return system_failure("read", "it", errno);
  if (S_ISREG(status.st_mode) && lseek(file.get(), 0, SEEK_CUR) == 0) {
    taken.may_go_on_ = has_writer(file).value_or(has_changed_lately(status));
    taken.kept_ = std::move(file);
    taken.has_path_ = path != "-";
  } else {
    taken.kept_ = TH_TRY(spool(file));
    if (fstat(taken.kept_.get(), &status) != 0) return system_failure("read", "it", errno);
  }
  taken.inode_ = status.st_ino;
  taken.modified_ns_ = absl::ToUnixNanos(absl::TimeFromTimespec(status.st_mtim));
  taken.size_bytes_ = status.st_size;
  taken.may_go_on_ = taken.may_go_on_ || std::time(nullptr) - status.st_mtime <= kJustNowS ||
                     (status.st_size % kWritersBlockBytes == 0 && has_changed_lately(status));
  // An object appears only when it is whole.
  taken.changed_lately_ = !is_s3(path) && has_changed_lately(status);
  return taken;
}

Result<Snapshot::Mark> Snapshot::mark(Bytes opening, std::size_t left_bytes) const {
  const std::int64_t byte = size_bytes_ - static_cast<std::int64_t>(left_bytes);
  return Mark{std::move(opening), byte, TH_TRY(sum_before(byte))};
}

Result<bool> Snapshot::skip_to(const Mark& mark) {
  if (mark.byte <= size_bytes_ && TH_TRY(sum_before(mark.byte)) == mark.sum) start_ = mark;
  return start_.has_value();
}

Result<std::uint64_t> Snapshot::sum_before(std::int64_t byte) const {
  Bytes bytes(static_cast<std::size_t>(std::min(byte, kWritersBlockBytes)), '\0');
  if (pread(kept_.get(), bytes.data(), bytes.size(), byte - std::ssize(bytes)) < 0)
    return system_failure("read", "it", errno);
  return checksum(bytes);
}

Result<Descriptor> Snapshot::descriptor() const {
  Descriptor file = kept_ ? Descriptor(fcntl(kept_.get(), F_DUPFD_CLOEXEC, 0)) : TH_TRY(open_path(path_));
  if (!file) return system_failure("open", "it", errno);
  return file;
}

Result<std::uint32_t> Snapshot::extend_crc(std::uint32_t crc, std::uint64_t begin, std::uint64_t end) const {
  const Descriptor file = TH_TRY(descriptor());
  std::vector<Bytef> buffer(std::min<std::uint64_t>(end - begin, 256_KiB));
  while (begin < end) {
    const ssize_t size = TEMP_FAILURE_RETRY(
        pread(file.get(), buffer.data(), std::min(buffer.size(), end - begin), static_cast<off_t>(begin)));
    if (size < 0) return system_failure("read", "it", errno);
    if (size == 0) break;
    crc = static_cast<std::uint32_t>(crc32_z(crc, buffer.data(), static_cast<std::size_t>(size)));
    begin += static_cast<std::uint64_t>(size);
  }
  return crc;
}

Result<Input> Snapshot::open_bytes(std::uint64_t begin) const {
  return open_rest(TH_TRY(descriptor()), {}, static_cast<std::int64_t>(begin), size_bytes_);
}

Result<Input> Snapshot::open(const Schema* table, ParquetOptions parquet) const {
  Descriptor file = TH_TRY(descriptor());
  if (start_) return open_rest(std::move(file), start_->opening, start_->byte, size_bytes_);
  return open_start(std::move(file), size_bytes_, path_, table, parquet);
}

}  // namespace th::load
