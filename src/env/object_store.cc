#include "env/object_store.h"

namespace th {

std::string folder_of(const std::string& name) { return name.substr(0, name.contains('/') ? name.rfind('/') : 0); }

Fn<Result<Bytes>()> ObjectStore::get_in_order(std::vector<std::string> names) {
  return [this, names = std::move(names), at = 0UZ]() mutable { return get(names.at(at++)); };
}

Result<> FolderStore::put(const std::string& name, std::string_view bytes) {
  if (Result<> written = write_file(files_, name, bytes); written || written.error().code != Code::not_found)
    return written;
  TH_TRY(files_.make_folder(folder_of(name)));
  return write_file(files_, name, bytes);
}

Result<std::vector<std::string>> FolderStore::list(const std::string& folder) {
  std::vector<std::string> names = TH_TRY(files_.list(folder));
  std::erase_if(names, [](const std::string& name) { return name.ends_with(".draft") || name == "lost+found"; });
  return names;
}

Result<> FolderStore::remove(const std::string& name) {
  TH_TRY(files_.remove(name));
  return files_.sync_folder(folder_of(name));
}

// Drafts that lie deeper go with their folders.
Result<> FolderStore::remove_unfinished(const std::string& folder, const Choice& is_old) {
  for (const std::string& name : TH_TRY(files_.list(folder))) {
    if (name.ends_with(".draft") && is_old(name.substr(0, name.rfind('.'))))
      TH_TRY(remove(fmt::format("{}/{}", folder, name)));
  }
  return {};
}

}  // namespace th
