#include "os/disk/boot_memory.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

#include "os/disk/local_files.h"
#include "os/disk/posix_files.h"

namespace th {
namespace {

namespace fs = std::filesystem;

// Beside the node's files, a link to the data folder that they describe.
constexpr const char* kOwnerLink = "owner";

fs::path root() {
  const char* const chosen = std::getenv("TALLYHOST_BOOT_DIR");  // NOLINT(concurrency-mt-unsafe): never set here.
  return chosen != nullptr && *chosen != '\0' ? chosen : fmt::format("/dev/shm/tallyhost-{}", geteuid());
}

fs::path resolved(const fs::path& data_dir) {
  std::error_code ignored;
  return (fs::weakly_canonical(fs::absolute(data_dir, ignored), ignored) / "").parent_path();
}

fs::path folder_of(const fs::path& data_dir) { return root() / to_hex(sha256(data_dir.native())).substr(0, 32); }

// Anyone may create names in /dev/shm, so a folder that is already there must be checked.
Result<> make_private(const fs::path& folder) {
  struct stat status{};
  if ((mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) || lstat(folder.c_str(), &status) != 0) {
    return system_failure("create", folder, errno);
  }
  if (!S_ISDIR(status.st_mode) || status.st_uid != geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return fail(Code::io, "boot_memory", "{} must be a folder that only this user can write; see TALLYHOST_BOOT_DIR",
                folder.string());
  }
  return {};
}

// The delay spares a data folder that is away only for a moment, while it is moved or restored.
void remove_orphans() {
  const auto idle_since = fs::file_time_type::clock::now() - 10min;
  std::error_code error;
  for (fs::directory_iterator entry(root(), error); !error && entry != fs::end(entry); entry.increment(error)) {
    std::error_code ignored;
    const fs::path link = entry->path() / kOwnerLink;
    if (fs::is_symlink(link, ignored) && fs::status(link, ignored).type() == fs::file_type::not_found &&
        entry->last_write_time(ignored) < idle_since) {
      fs::remove_all(entry->path(), ignored);
    }
  }
}

// Leaves the node's mark in this folder alone.
Result<> claim(const fs::path& folder, const Digest& node) {
  const std::string mark = "node-" + to_hex(node);
  PosixFiles all(root());
  for (const std::string& name : TH_TRY(all.list(""))) {
    std::error_code ignored;
    if (name == folder.filename() || !fs::exists(root() / name / mark, ignored)) continue;
    TH_TRY(all.remove(name));
  }
  return write_private_file(folder / mark, "");
}

}  // namespace

Result<fs::path> open_boot_memory(const fs::path& data_dir, const Digest& node) {
  const fs::path owner = resolved(data_dir);
  const fs::path folder = folder_of(owner);
  // A folder for this boot alone, in case the root was put on a file system that survives a reboot.
  const std::string boot = TH_TRY(read_local_file("/proc/sys/kernel/random/boot_id"));
  fs::path current = folder / boot.substr(0, boot.find('\n'));
  for (const fs::path& each : {root(), folder, current}) TH_TRY(make_private(each));
  TH_TRY(claim(folder, node));
  std::error_code ignored;
  fs::create_directory_symlink(owner, folder / kOwnerLink, ignored);
  remove_orphans();
  return current;
}

}  // namespace th
