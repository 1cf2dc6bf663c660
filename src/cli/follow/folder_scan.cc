#include "cli/follow/folder_scan.h"

#include <absl/time/time.h>
#include <sys/stat.h>

#include "cli/load/places.h"
#include "ingest/formats/read_options.h"

namespace th::follow {
namespace {

namespace fs = std::filesystem;

// False if it has gone. What is no regular file is left out.
Result<bool> add(FolderScan& scan, const std::string& path, bool is_listed, bool names_columns) {
  std::error_code error;
  const std::string whole = fs::canonical(path, error);
  struct stat status{};
  if (!error && stat(whole.c_str(), &status) != 0) error.assign(errno, std::generic_category());
  if (error == std::errc::no_such_file_or_directory) return false;
  if (error) return system_failure("read", path, error.value());
  if (!S_ISREG(status.st_mode)) return true;
  const Stamp stamp{absl::ToUnixNanos(absl::TimeFromTimespec(status.st_mtim)), status.st_ino,
                    static_cast<std::uint64_t>(status.st_size)};
  if (stamp.size_bytes == 0) {
    scan.empty[whole] = stamp;
    return true;
  }
  const auto [file, is_first] = scan.files.try_emplace(whole, path, stamp, is_listed);
  if (is_first || !is_listed) return true;
  const FolderValues values = folder_values(path);
  const FolderValues others = folder_values(file->second.path);
  if (names_columns && !values.empty() && !others.empty() && values != others) {
    return fail(
        Code::bad_request, "ambiguous",
        "{} and {} are one file, in folders that name other values; remove one link, or put a copy in its place",
        file->second.path, path);
  }
  // A link may move on at any moment.
  if (fs::is_symlink(file->second.path, error) && values.size() >= others.size()) file->second.path = path;
  return true;
}

}  // namespace

Result<FolderScan> FolderScan::take(const std::string& folder, const std::vector<std::string>& remembered,
                                    bool names_columns) {
  const load::FolderFiles found = TH_TRY(load::files_in(folder));
  FolderScan scan{.left_out = {found.left_out.begin(), found.left_out.end()}};
  for (const std::string& path : found.read) {
    std::error_code ignored;
    if (!TH_TRY(add(scan, path, /*is_listed=*/true, names_columns)) && !fs::is_symlink(path, ignored))
      scan.is_settled = false;
  }
  for (const std::string& path : remembered) {
    for (const char* packing : {"", ".gz", ".zst"}) {
      if (TH_TRY(add(scan, path + packing, /*is_listed=*/false, names_columns))) break;
    }
  }
  return scan;
}

}  // namespace th::follow
