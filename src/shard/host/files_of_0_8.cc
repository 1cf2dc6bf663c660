#include "shard/host/files_of_0_8.h"

#include <fmt/format.h>

namespace th {
namespace {

Result<> remove_from(FileSystem& disk, const std::string& folder, bool (*is_old)(std::string_view)) {
  std::vector<std::string> names = disk.list(folder).value_or(std::vector<std::string>());
  std::erase_if(names, std::not_fn(is_old));
  for (const std::string& name : names) TH_TRY(disk.remove(fmt::format("{}/{}", folder, name)));
  return names.empty() ? Result<>() : disk.sync_folder(folder);
}

}  // namespace

Result<> remove_caches_of_0_8(FileSystem& disk) {
  for (const std::string& group : disk.list("groups").value_or(std::vector<std::string>())) {
    TH_TRY(remove_from(disk, "groups/" + group, [](std::string_view name) {
      return name.ends_with(".slices.derived") || name.ends_with(".records.derived");
    }));
  }
  return remove_from(disk, "cluster", [](std::string_view name) { return name.starts_with("habits"); });
}

}  // namespace th
