#include "os/disk/object_stores.h"

#include "os/disk/posix_files.h"

namespace th {
namespace {

namespace fs = std::filesystem;

struct LocalFolder {
  fs::path path;
  PosixFiles files{path};
};

class LocalStore final : LocalFolder, public FolderStore {
 public:
  explicit LocalStore(const fs::path& folder) : LocalFolder{folder}, FolderStore(files) {}

  Result<> create() override { return PosixFiles(path.parent_path()).make_folder(path.filename()); }
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> open_object_store(const std::string& place) {
  if (!place.starts_with('/') || place.contains('\0'))
    return fail(Code::bad_request, "bad_destination", "an archive needs the absolute path of a folder");
  return std::make_shared<LocalStore>((fs::path(place) / "").lexically_normal().parent_path());
}

}  // namespace th
