#include "rows/block/open_files.h"

#include "base/limits.h"

namespace th::rows {
namespace {

// The blocks and key files of half a billion rows.
constexpr std::uint64_t kMostOpen = 4096;

}  // namespace

Result<std::shared_ptr<File>> OpenFiles::open(Env& env, const std::string& path,
                                              const std::shared_ptr<OpenFile>& into) {
  auto file = TH_TRY(env.disk.open(path, FileSystem::Mode::read));
  into->set(file);
  std::unique_lock lock(mutex_);
  opened_.push_back(into);
  // Connections are held to half of the descriptors that the process may have, so these take at most a quarter.
  if (opened_.size() <= std::min(kMostOpen, env.limits.http_connections / 2)) return file;
  const auto oldest = opened_.front().lock();
  opened_.pop_front();
  lock.unlock();
  if (oldest) oldest->set(nullptr);
  return file;
}

void OpenFiles::close_all() {
  std::deque<std::weak_ptr<OpenFile>> all;
  {
    const std::lock_guard lock(mutex_);
    all.swap(opened_);
  }
  for (const auto& each : all) {
    if (const auto file = each.lock()) file->set(nullptr);
  }
}

}  // namespace th::rows
