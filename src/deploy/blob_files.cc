#include "deploy/blob_files.h"

namespace th::deploy {
namespace {

constexpr const char* kFolder = "artifacts";

std::string path_of(std::string_view name) { return fmt::format("{}/{}", kFolder, name); }

}  // namespace

Result<Bytes> BlobFiles::read(const Digest& hash) {
  const std::string path = path_of(to_hex(hash));
  Bytes blob = TH_TRY(read_file(disk_, path));
  if (sha256(blob) != hash) return fail(Code::corrupt, "checksum", "{} is damaged", path);
  return blob;
}

Result<> BlobFiles::write(std::string_view blob) {
  const Digest hash = sha256(blob);
  const std::lock_guard lock(changing_);
  written_.insert(hash);
  // An earlier write may have ended between its rename and the folder's sync.
  if (read(hash)) return disk_.sync_folder(kFolder);
  TH_TRY(disk_.make_folder(kFolder));
  return write_file(disk_, path_of(to_hex(hash)), blob);
}

Result<std::vector<BlobFiles::Listed>> BlobFiles::list() {
  const std::lock_guard lock(changing_);
  const std::vector<std::string> names = TH_TRY(disk_.list(kFolder));
  std::vector<Listed> blobs;
  for (const std::string& name : names) {
    if (Digest hash{}; from_hex(name, hash)) {
      blobs.push_back({hash, written_.contains(hash)});
    } else {
      TH_TRY(disk_.remove(path_of(name)));
    }
  }
  written_.clear();
  return blobs;
}

Result<> BlobFiles::remove(const Digest& hash) {
  const std::lock_guard lock(changing_);
  if (written_.contains(hash)) return {};
  return disk_.remove(path_of(to_hex(hash)));
}

}  // namespace th::deploy
