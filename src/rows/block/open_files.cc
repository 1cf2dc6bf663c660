#include "rows/block/open_files.h"

#include <map>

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
  opened_.push_back({into, file, path});
  // Connections are held to half of the descriptors that the process may have, so these take at most a quarter.
  if (opened_.size() <= std::min(kMostOpen, env.limits.http_connections / 2)) return file;
  const auto oldest = opened_.front().holder.lock();
  opened_.pop_front();
  lock.unlock();
  if (oldest) oldest->set(nullptr);
  return file;
}

void OpenFiles::close_removed(FileSystem& disk) {
  std::unique_lock lock(mutex_);
  std::erase_if(opened_, [](const Opened& each) { return each.file.expired(); });
  const std::deque<Opened> all = opened_;
  lock.unlock();
  std::map<std::string, std::vector<std::string>> names;  // By folder.
  for (const Opened& each : all) {
    const std::size_t slash = each.path.rfind('/');
    const auto [folder, is_new] = names.try_emplace(each.path.substr(0, slash));
    if (is_new) folder->second = disk.list(folder->first).value_or(std::vector<std::string>());
    if (std::ranges::binary_search(folder->second, each.path.substr(slash + 1))) continue;
    if (const auto holder = each.holder.lock()) holder->set(nullptr);
  }
}

}  // namespace th::rows
