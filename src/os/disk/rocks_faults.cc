#include "os/disk/rocks_faults.h"

#include <rocksdb/db.h>
#include <rocksdb/env.h>
#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>
#include <rocksdb/options.h>

#include <mutex>
#include <shared_mutex>

#include "env/disk_faults.h"
#include "os/disk/posix_files.h"
#include "os/disk/reads_under_way.h"

namespace th {
namespace {

// An attempt may wait for a second, in which RocksDB sleeps after a failed flush. Writes to a full disk must fail
// sooner.
constexpr std::chrono::seconds kRestWithoutRoom{2};

std::shared_mutex flushes_mutex;                         // Exclusive to resume.
std::chrono::steady_clock::time_point no_resume_before;  // Guarded by it.

// Never destroyed: RocksDB's threads may run during exit.
ReadsUnderWay& table_reads() {
  static auto* const reads = new ReadsUnderWay;
  return *reads;
}

// A status has only the text of its errno, and RocksDB wraps some errors of the disk in a corruption.
bool is_errno(const rocksdb::Status& status, int number) {
  return !status.ok() && status.ToString().contains(std::generic_category().message(number));
}

class BackgroundErrors final : public rocksdb::EventListener {
 public:
  explicit BackgroundErrors(RefusedFiles& refused) : refused_(refused) {}

  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* error) override {
    refused_.note(error->ToString());
    // A compaction that the disk refused has changed nothing. RocksDB would remember a lack of room, until there is
    // room for all of its input, and meanwhile refuse the compactions that free room. Resume() does not make it forget.
    if (reason == rocksdb::BackgroundErrorReason::kCompaction && error->IsIOError()) *error = rocksdb::Status();
    // RocksDB takes other errors of the disk for fatal, and would refuse to resume. That is safe without a log of its
    // own: a failed flush keeps its writes in memory, and Resume() replaces the table and the manifest by new files.
    if (error->IsIOError() && error->severity() > rocksdb::Status::kHardError)
      *error = rocksdb::Status(*error, rocksdb::Status::kHardError);
  }

  // After a lack of room RocksDB would resume by itself, beside flushes and resume(), which must run alone.
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* by_itself) override {
    *by_itself = false;
  }

 private:
  RefusedFiles& refused_;
};

class RereadFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  using FSRandomAccessFileOwnerWrapper::FSRandomAccessFileOwnerWrapper;

  rocksdb::IOStatus Read(std::uint64_t offset, std::size_t size_bytes, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* scratch, rocksdb::IODebugContext* debug) const override {
    const auto timed = table_reads().begin_read();
    rocksdb::IOStatus status;
    const bool bad = stays_refused([&] {
      status = target()->Read(offset, size_bytes, options, result, scratch, debug);
      return is_errno(status, EIO);
    });
    return bad ? rocksdb::IOStatus::IOError(kBadSector, status.ToString()) : status;
  }
};

class RereadFiles final : public rocksdb::FileSystemWrapper {
 public:
  RereadFiles() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "RereadFiles"; }
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* debug) override {
    const auto timed = table_reads().begin_read();
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, debug);
    if (status.ok()) *file = std::make_unique<RereadFile>(std::move(*file));
    return status;
  }
};

}  // namespace

void handle_disk_faults(rocksdb::Options& options, RefusedFiles& refused) {
  static rocksdb::Env* const kEnv = rocksdb::NewCompositeEnv(std::make_shared<RereadFiles>()).release();
  options.env = kEnv;
  options.listeners.push_back(std::make_shared<BackgroundErrors>(refused));
}

bool table_read_exceeds(std::chrono::microseconds limit) { return table_reads().any_exceeds(limit); }

// RocksDB 7.8 loses a flush that starts while it is stopped and no Resume() runs, and the next Resume() waits for that
// flush for ever. A Resume() that fails leaves such a one behind if another flush ran or was asked for beside it.
bool resume(rocksdb::DB& database) {
  const std::unique_lock alone(flushes_mutex, std::try_to_lock);
  if (!alone || std::chrono::steady_clock::now() < no_resume_before) return false;
  if (!database.PauseBackgroundWork().ok() || !database.ContinueBackgroundWork().ok()) return false;
  const rocksdb::Status status = database.Resume();
  if (status.IsNoSpace()) no_resume_before = std::chrono::steady_clock::now() + kRestWithoutRoom;
  return status.ok();
}

rocksdb::Status flush_or_resume(rocksdb::DB& database, absl::FunctionRef<rocksdb::Status()> flush) {
  const auto attempt = [&] {
    const std::shared_lock beside_no_resume(flushes_mutex);
    return flush();
  };
  const rocksdb::Status status = attempt();
  return status.IsIOError() && resume(database) ? attempt() : status;
}

bool is_damage(const rocksdb::Status& status) {
  if (!status.IsCorruption()) return status.IsPathNotFound();
  return !status.ToString().contains("IO error") || is_errno(status, ENOENT);
}

Result<> to_result(const rocksdb::Status& status) {
  if (status.ok()) return {};
  if (status.ToString().contains(kBadSector))
    return fail(Code::corrupt, kBadSector, "the result store cannot be read: {}", status.ToString());
  const bool full = status.IsNoSpace() || is_errno(status, EDQUOT);
  const bool shortage = is_errno(status, EMFILE) || is_errno(status, ENOMEM);
  return fail(is_damage(status) ? Code::corrupt
              : full            ? Code::disk_full
                                : Code::io,
              shortage ? kShortage : "result_store", "the result store failed: {}", status.ToString());
}

}  // namespace th
