#include <filesystem>

#include "api/backup_protocol.h"
#include "cli/backup_folder.h"
#include "cli/commands.h"
#include "os/posix_files.h"
#include "os/secret.h"
#include "replica/snapshot_files.h"

namespace th {
namespace {

namespace fs = std::filesystem;
using backup::persist;

constexpr Duration kRequestTimeout = 8s;
constexpr std::chrono::seconds kFirstWait = 5s;
constexpr std::chrono::seconds kLongestWait = 40min;

struct Arguments {
  ClientOptions client;
  std::string folder;
};

// Copies one group from its leader. A failure of the cluster starts the group again.
class GroupCopy {
 public:
  GroupCopy(Client& client, FileSystem& disk, ClusterId cluster, GroupId group)
      : client_(client), disk_(disk), cluster_(cluster), group_(group), folder_(backup::group_folder(group)) {}

  Result<Checkpoint> run() {
    Result<> stored;
    TH_TRY(persist([&]() -> Result<> {
      TH_TRY(open());
      stored = copy_files();
      const std::string query =
          stored || stored.error().code != Code::corrupt ? "" : fmt::format("?bad_file={}", file_);
      std::ignore =
          client_.send({.method = "DELETE", .target = target() + query}, kRequestTimeout);  // Or it times out.
      if (!query.empty()) stored.error().code = Code::unavailable;  // The leader checks its copy, and repairs it.
      return stored || stored.error().code == Code::disk_full ? Result<>() : stored;  // That disk is ours.
    }));
    TH_TRY(stored);
    return std::move(snapshot_.checkpoint);
  }

 private:
  std::string target() const { return "/v1/backup/snapshots/" + snapshot_.id; }

  // Waits longer each time, since a large checkpoint takes long to write.
  Result<> open() {
    for (std::chrono::seconds wait = kFirstWait;; wait *= 2) {
      const std::string target = fmt::format("/v1/backup/groups/{}?wait_s={}", group_, wait.count());
      const auto response = client_.send({.method = "POST", .target = target}, wait + 3s);
      if (!response && response.error().reason == "slow_snapshot" && wait < kLongestWait) continue;
      snapshot_ = TH_TRY(decode<OpenedSnapshot>(TH_TRY(response).body));
      if (snapshot_.cluster == cluster_) return {};
      return fail(Code::conflict, "other_cluster", "{} is a node of another cluster", client_.url());
    }
  }

  Result<> copy_files() {
    TH_TRY(disk_.remove(folder_));
    if (snapshot_.checkpoint.files.empty()) return {};
    TH_TRY(disk_.make_folder(folder_));
    for (file_ = 0; file_ < snapshot_.checkpoint.files.size(); ++file_) TH_TRY(copy(snapshot_.checkpoint.files[file_]));
    return disk_.sync_folder(folder_);
  }

  Result<> copy(const CheckpointFile& described) {
    if (!replica::is_plain_name(described.name))
      return fail(Code::failed, "file_name", "a node names a file elsewhere");
    const auto out = TH_TRY(disk_.open(folder_ + "/" + described.name, FileSystem::Mode::create));
    for (std::uint64_t offset = 0; offset < described.size_bytes;) {
      const HttpRequest request{.method = "GET",
                                .target = fmt::format("{}?file={}&offset={}", target(), file_, offset)};
      const Bytes chunk = TH_TRY(client_.send(request, kRequestTimeout)).body;
      if (chunk.empty()) break;
      TH_TRY(out->write(offset, chunk));
      offset += chunk.size();
    }
    TH_TRY(out->sync());
    return replica::verify(*out, described);
  }

  Client& client_;
  FileSystem& disk_;
  const ClusterId cluster_;
  const GroupId group_;
  const std::string folder_;
  OpenedSnapshot snapshot_;
  std::size_t file_ = 0;
};

Result<Bytes> fetch(Client& client, const HttpRequest& request) {
  Bytes body;
  TH_TRY(persist([&]() -> Result<> {
    body = TH_TRY(client.send(request, kRequestTimeout)).body;
    return {};
  }));
  return body;
}

Result<> copy_artifacts(Client& client, FileSystem& disk, const Catalog& catalog) {
  TH_TRY(disk.make_folder("artifacts"));
  for (const auto& [name, service] : catalog.services) {
    for (const ServiceVersion& version : service.versions) {
      const Bytes wasm =
          TH_TRY(fetch(client, {.method = "GET", .target = "/v1/backup/artifacts/" + to_hex(version.artifact)}));
      if (sha256(wasm) != version.artifact) return fail(Code::corrupt, "checksum", "{} arrived damaged", name);
      TH_TRY(write_file(disk, backup::artifact_path(version.artifact), wasm));
    }
  }
  return {};
}

Result<> make_private_folder(const fs::path& path) {
  std::error_code error;
  if (fs::exists(path, error) && !(fs::is_directory(path, error) && fs::is_empty(path, error))) {
    return fail(Code::conflict, "not_empty", "{} exists; a backup needs a new or empty folder", path.string());
  }
  const fs::path whole = fs::absolute(path / "").lexically_normal().parent_path();
  TH_TRY(PosixFiles(whole.parent_path()).make_folder(whole.filename()));
  fs::permissions(whole, fs::perms::owner_all, error);
  if (error) return system_failure("protect", path, error.value());
  return {};
}

// Results come before rows, and rows before the catalog, so that each part finds what it refers to in the next.
Result<> back_up(const Arguments& arguments) {
  const HttpRequest catalog_request{.method = "POST", .target = "/v1/backup/catalog"};
  Client client = TH_TRY(Client::open(arguments.client));
  const auto began = std::chrono::system_clock::now().time_since_epoch();
  const auto first = client.send(catalog_request, kRequestTimeout);
  if (!first && (first.error().reason == "unreachable" || first.error().reason == "restoring")) TH_TRY(first);
  backup::Index index{make_secret().substr(0, 16), began / 1us,
                      TH_TRY(decode<Catalog>(first ? first->body : TH_TRY(fetch(client, catalog_request))))};
  const ClusterId cluster = index.catalog.cluster;
  index.groups.resize(index.catalog.placement.size());

  TH_TRY(make_private_folder(arguments.folder));
  PosixFiles disk(arguments.folder);
  const auto copy = [&](Client& own_client, GroupId group) -> Result<> {
    index.groups[group.value] = TH_TRY(GroupCopy(own_client, disk, cluster, group).run());
    return {};
  };
  const GroupId first_partition = group_of(PartitionId(0));
  TH_TRY(backup::for_each_group(arguments.client, result_group(0), first_partition, copy));
  TH_TRY(backup::for_each_group(arguments.client, first_partition, GroupId(index.groups.size()), copy));
  index.catalog = TH_TRY(decode<Catalog>(TH_TRY(fetch(client, catalog_request))));
  if (index.catalog.cluster != cluster) return fail(Code::conflict, "other_cluster", "the URLs name two clusters");
  TH_TRY(copy_artifacts(client, disk, index.catalog));
  TH_TRY(backup::write_index(disk, index));
  fmt::print("Backup {} is in {}: {} partitions, {:.1f} MiB.\n", index.id, arguments.folder, index.catalog.partitions,
             static_cast<double>(index.size_bytes()) / 1_MiB);
  return {};
}

}  // namespace

void add_backup_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("backup", "Copy a running cluster into a folder");
  const auto arguments = std::make_shared<Arguments>();
  add_client_options(command, arguments->client);
  command.add_option("dest", arguments->folder, "A new or empty folder")->required();
  on_run(command, [arguments] { return back_up(*arguments); });
}

}  // namespace th
