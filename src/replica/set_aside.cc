#include "replica/set_aside.h"

#include <array>

#include "base/contains.h"

namespace th::replica {

Result<> mark_fork(FileSystem& disk) {
  TH_TRY(disk.open(kForkMark, FileSystem::Mode::create));
  return disk.sync_folder("");
}

Result<std::vector<std::string>> list_set_aside(FileSystem& disk) {
  constexpr std::array<std::string_view, 4> kNames{"groups.old", "log.damaged", "results.damaged", kForkMark};
  std::vector<std::string> names = TH_TRY(disk.list(""));
  std::erase_if(names, [&](const std::string& name) { return !contains(kNames, name); });
  return names;
}

Result<> remove_set_aside(FileSystem& disk, const std::vector<std::string>& names) {
  for (const std::string& name : names) TH_TRY(disk.remove(name));
  return disk.sync_folder("");
}

}  // namespace th::replica
