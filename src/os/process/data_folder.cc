#include "os/process/data_folder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <cstdlib>
#include <thread>

#include "archive/adoption.h"
#include "base/contains.h"
#include "base/hash.h"
#include "os/disk/local_files.h"
#include "os/disk/posix_files.h"
#include "os/process/process.h"
#include "replica/replicas.h"
#include "wal/format.h"

namespace th {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHomePrefix = "home-";
constexpr const char* kReleased = "home-none";
constexpr const char* kWord = "vouched";
constexpr Duration kWordPatience = 5s;  // A node looks for the word twice a second.
constexpr Duration kWordLook = 50ms;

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

// A container may have no machine id. Its folder is then known by its path alone.
Result<std::string> home_here(const fs::path& folder) {
  const char* const chosen = std::getenv("TALLYHOST_MACHINE");  // NOLINT(concurrency-mt-unsafe): never set here.
  const Result<std::string> machine =
      chosen != nullptr && *chosen != '\0' ? chosen : read_local_file("/etc/machine-id");
  if (!machine && machine.error().code != Code::not_found) return machine;
  std::error_code error;
  const fs::path path = fs::canonical(folder, error);
  if (error) return system_failure("resolve", folder, error.value());
  return fmt::format("{}{:.16}", kHomePrefix, to_hex(sha256(machine.value_or("") + path.string())));
}

// Empty if it has none.
Result<std::string> home_of(FileSystem& folder) {
  for (const std::string& name : TH_TRY(folder.list(""))) {
    if (name.starts_with(kHomePrefix)) return name;
  }
  return "";
}

Result<> check_home(const fs::path& folder) {
  PosixFiles files(folder);
  const std::string home = TH_TRY(home_of(files));
  if (home.empty() || home == TH_TRY(home_here(folder))) return {};
  return fail(Code::conflict, kWrongFolder, "{0} {1}. If the node has moved here, run: tallyhost folder adopt {0}",
              folder.string(),
              home == kReleased ? "was released for a move" : "last ran on another machine or at another path");
}

Result<> add_mark(const fs::path& folder, const std::string& name) {
  PosixFiles files(folder);
  if (contains(TH_TRY(files.list("")), name)) return {};
  TH_TRY(files.open(name, FileSystem::Mode::create));
  return files.sync_folder("");
}

Result<> check_is_used(const fs::path& folder) {
  if (has_files_of_a_node(folder)) return {};
  return fail(Code::not_found, kWrongFolder, "{} is no data folder of a node, or this user may not read it",
              folder.string());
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
  if (contains(names, mark_of(node)) || has_files_of_a_node(folder)) return check_home(folder);
  for (const std::string& name : names) {
    if (name == "lost+found" || !holds_files(folder / name)) continue;
    return fail(Code::conflict, kWrongFolder, "{} is neither empty nor a node's data folder: it holds {}",
                folder.string(), name);
  }
  return add_mark(folder, mark_of(node));
}

Result<> mark_data_folder(const fs::path& folder, NodeId node) {
  TH_TRY(add_mark(folder, mark_of(node)));
  return add_mark(folder, TH_TRY(home_here(folder)));
}

Result<> release_data_folder(const fs::path& folder) {
  TH_TRY(check_is_used(folder));
  const Descriptor lock = TH_TRY(lock_data_folder(folder));
  PosixFiles files(folder);
  const std::string home = TH_TRY(home_of(files));
  if (home.empty()) return add_mark(folder, kReleased);
  TH_TRY(files.rename(home, kReleased));
  return files.sync_folder("");
}

Result<> adopt_data_folder(const fs::path& folder, Original original) {
  TH_TRY(check_is_used(folder));
  const Descriptor lock = TH_TRY(lock_data_folder(folder));
  PosixFiles files(folder);
  const std::string home = TH_TRY(home_of(files));
  if (home.empty()) return {};
  if (home != kReleased && original == Original::released) {
    return fail(Code::conflict, "not_released",
                "{} was not released, so its node could still start on the original. Run `tallyhost folder release` on "
                "the original, or make sure that it is gone for good, and then add --original-is-gone",
                folder.string());
  }
  if (home != kReleased && original == Original::gone) TH_TRY(add_mark(folder, archive::kAdoptionMark));
  TH_TRY(files.remove(home));
  return files.sync_folder("");
}

Result<> vouch_for_data_folder(const fs::path& folder) {
  TH_TRY(check_is_used(folder));
  TH_TRY(add_mark(folder, kWord));
  for (Duration waited{}; waited < kWordPatience; waited += kWordLook) {
    std::this_thread::sleep_for(kWordLook);
    if (!contains(TH_TRY(PosixFiles(folder).list("")), kWord)) return {};
  }
  if (!take_word(folder)) return {};
  return fail(Code::unavailable, "node_stopped", "no node runs on {}; start it, and then vouch", folder.string());
}

bool take_word(const fs::path& folder) {
  std::error_code ignored;
  return fs::remove(folder / kWord, ignored) && PosixFiles(folder).sync_folder("");
}

}  // namespace th
