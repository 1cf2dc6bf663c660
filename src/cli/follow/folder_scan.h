#pragma once

#include <map>
#include <set>

#include "cli/follow/folder_plan.h"

namespace th::follow {

// A file that is there and has bytes.
struct FoundFile {
  std::string path;  // Through which it is read. Its folders may name columns.
  Stamp stamp;
  bool is_listed = true;  // Otherwise it is only remembered.
};

struct FolderScan {
  // `remembered` are files elsewhere, by their whole paths. Each is also sought packed. `names_columns` says that
  // folders give values to rows.
  static Result<FolderScan> take(const std::string& folder, const std::vector<std::string>& remembered,
                                 bool names_columns);

  std::map<std::string, FoundFile> files;  // By their whole paths without links, so that each is there once.
  std::set<std::string> left_out;          // For their extensions.
  std::map<std::string, Stamp> empty;      // Like `files`, for those without bytes.
  bool is_settled = true;                  // Otherwise a file has gone meanwhile, and its packed form may be missing.
};

}  // namespace th::follow
