#include "os/data_folder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "base/contains.h"
#include "os/posix_files.h"
#include "replica/replicas.h"
#include "wal/format.h"

namespace th {
namespace {

namespace fs = std::filesystem;

std::string mark_of(NodeId node) { return fmt::format("node-{}.id", node); }

NodeId marked_node(absl::string_view name) {
  NodeId node;
  const bool is_mark =
      absl::ConsumePrefix(&name, "node-") && absl::ConsumeSuffix(&name, ".id") && absl::SimpleAtoi(name, &node.value);
  return is_mark ? node : NodeId();
}

// Empty folders do not count, since a node that failed at its first start leaves some.
bool holds_files(const fs::path& path) {
  std::error_code error;
  if (!fs::is_directory(path, error)) return true;
  for (fs::recursive_directory_iterator entry(path, error); !error && entry != fs::end(entry); entry.increment(error)) {
    if (!entry->is_directory(error)) return true;
  }
  return static_cast<bool>(error);
}

bool has_files_of_a_node(const fs::path& folder) {
  std::error_code ignored;
  if (fs::exists(folder / "cluster/catalog", ignored) || fs::exists(folder / "cluster/genesis", ignored)) return true;
  const std::vector<std::string> log = PosixFiles(folder).list(wal::kFolder).value_or(std::vector<std::string>());
  return std::ranges::any_of(log, [](const std::string& name) { return wal::segment_number(name).has_value(); });
}

}  // namespace

Result<> claim_data_folder(const fs::path& folder, NodeId node) {
  PosixFiles files(folder);
  const std::vector<std::string> names = TH_TRY(files.list(""));
  if (contains(names, "index") && contains(names, "groups")) {
    return fail(Code::conflict, kWrongFolder,
                "{} holds a backup; start the node on an empty folder, and then use `tallyhost restore`",
                folder.string());
  }
  for (const std::string& name : names) {
    if (const NodeId owner = marked_node(name); owner && owner != node) return folder_of_another(owner, node);
  }
  if (contains(names, mark_of(node)) || has_files_of_a_node(folder)) return {};
  for (const std::string& name : names) {
    if (name == "lost+found" || !holds_files(folder / name)) continue;
    return fail(Code::conflict, kWrongFolder, "{} is neither empty nor a node's data folder: it holds {}",
                folder.string(), name);
  }
  return mark_data_folder(files, node);
}

Result<> mark_data_folder(FileSystem& folder, NodeId node) {
  if (contains(TH_TRY(folder.list("")), mark_of(node))) return {};
  TH_TRY(folder.open(mark_of(node), FileSystem::Mode::create));
  return folder.sync_folder("");
}

}  // namespace th
