#include "os/disk/refused_files.h"

#include "env/disk_faults.h"
#include "os/disk/posix_files.h"

namespace th {
namespace {

Result<> read_through(FileSystem& disk, const std::string& name) {
  const auto file = TH_TRY(disk.open(name, FileSystem::Mode::read));
  const std::uint64_t size_bytes = TH_TRY(file->size());
  Bytes chunk;
  for (std::uint64_t offset = 0; offset < size_bytes; offset += chunk.size()) {
    chunk.resize(std::min(size_bytes - offset, 1_MiB));
    TH_TRY(file->read(offset, chunk));
  }
  return {};
}

}  // namespace

void RefusedFiles::note(std::string_view error) {
  const std::string prefix = (folder_ / "").string();
  const std::size_t start = error.find(prefix);
  if (start == std::string_view::npos || !error.contains(kRefusedRead)) return;
  const std::string_view rest = error.substr(start + prefix.size());
  const std::string_view name = rest.substr(0, rest.find_first_of(": "));
  if (name.empty()) return;
  const std::lock_guard lock(mutex_);
  names_.emplace(name);
  any_ = true;
}

bool RefusedFiles::reread() {
  PosixFiles disk(folder_);
  std::unique_lock lock(mutex_);
  for (const std::string& name : std::set(names_)) {
    lock.unlock();
    const Result<> read = read_through(disk, name);
    if (!read && is_refused_read(read.error())) return true;
    lock.lock();
    names_.erase(name);
    any_ = !names_.empty();
  }
  return false;
}

void RefusedFiles::clear() {
  const std::lock_guard lock(mutex_);
  names_.clear();
  any_ = false;
}

}  // namespace th
