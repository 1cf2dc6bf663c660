#include <sys/stat.h>

#include <filesystem>

#include "catalog/restore.h"
#include "cli/backup_folder.h"
#include "cli/backup_holds.h"
#include "cli/commands.h"
#include "cli/group_copy.h"
#include "os/posix_files.h"
#include "os/secret.h"

namespace th {
namespace {

namespace fs = std::filesystem;
using backup::ask_catalog;
using backup::kRequestTimeout;
using backup::persist;

struct Arguments {
  ClientOptions client;
  std::string folder;
};

Result<> copy_artifacts(Client& client, FileSystem& disk, const Catalog& catalog) {
  TH_TRY(disk.make_folder("artifacts"));
  for (const auto& [name, service] : catalog.services) {
    for (const ServiceVersion& version : service.versions) {
      const HttpRequest request{.method = "GET", .target = "/v1/backup/artifacts/" + to_hex(version.artifact)};
      Bytes wasm;
      TH_TRY(persist([&]() -> Result<> {
        wasm = TH_TRY(client.send(request, kRequestTimeout)).body;
        if (sha256(wasm) == version.artifact) return {};
        return fail(Code::unavailable, "checksum", "{} arrived damaged", name);
      }));
      TH_TRY(write_file(disk, backup::artifact_path(version.artifact), wasm));
    }
  }
  return {};
}

// Of several backups that start on one folder, only one can make its `groups`.
Result<> claim_private_folder(const fs::path& path) {
  const auto taken = [&] {
    return fail(Code::conflict, "not_empty", "{} exists; a backup needs a new or empty folder", path.string());
  };
  std::error_code error;
  if (fs::exists(path, error) && !(fs::is_directory(path, error) && fs::is_empty(path, error))) return taken();
  const fs::path whole = fs::absolute(path / "").lexically_normal().parent_path();
  TH_TRY(PosixFiles(whole.parent_path()).make_folder(whole.filename()));
  fs::permissions(whole, fs::perms::owner_all, error);
  if (error) return system_failure("protect", path, error.value());
  if (mkdir((whole / "groups").c_str(), 0700) == 0) return {};
  return errno == EEXIST ? taken() : system_failure("create", whole / "groups", errno);
}

// A wrong address, or a cluster that is being restored, is worth no wait at the start.
Result<Catalog> fetch_catalog(Client& client, bool at_start) {
  Result<Catalog> catalog = ask_catalog(client);
  if (catalog || (at_start && (catalog.error().reason == "unreachable" || catalog.error().reason == "restoring")))
    return catalog;
  TH_TRY(persist([&]() -> Result<> {
    catalog = TH_TRY(ask_catalog(client));
    return {};
  }));
  return catalog;
}

Result<> check_same_life(const Catalog& earlier, const Catalog& later) {
  if (later.cluster != earlier.cluster) return fail(Code::conflict, "other_cluster", "the URLs name two clusters");
  if (later.restored_from == earlier.restored_from) return {};
  return fail(Code::conflict, "restored", "the cluster was restored meanwhile; delete the folder and start again");
}

Result<> back_up(const Arguments& arguments) {
  Client client = TH_TRY(Client::open(arguments.client));
  const Catalog first = TH_TRY(fetch_catalog(client, /*at_start=*/true));
  TH_TRY(claim_private_folder(arguments.folder));
  PosixFiles disk(arguments.folder);

  backup::Holds holds(TH_TRY(Client::open(arguments.client)));
  const backup::Holds::Start start = TH_TRY(holds.take());
  TH_TRY(check_same_life(first, start.catalog));
  backup::Index index{make_secret().substr(0, 16), start.began_us, start.catalog};
  index.groups.resize(index.catalog.placement.size());
  TH_TRY(copy_artifacts(client, disk, index.catalog));

  const auto copy = [&](Client& own_client, GroupId group) -> Result<> {
    backup::GroupCopy from_leader(own_client, disk, first.cluster, start.backup, group);
    if (kind_of(group) == GroupKind::results) {
      index.groups[group.value] = TH_TRY(from_leader.copy_latest());
      return {};
    }
    index.groups[group.value] = TH_TRY(from_leader.copy_held(start.held_at[group.value]));
    holds.release(own_client, partition_of(group));
    return {};
  };
  // Partitions come first, since their holds take room.
  const GroupId first_partition = group_of(PartitionId(0));
  TH_TRY(backup::for_each_group(arguments.client, first_partition, GroupId(index.groups.size()), copy));
  TH_TRY(backup::for_each_group(arguments.client, result_group(0), first_partition, copy));

  const Catalog last = TH_TRY(fetch_catalog(client, /*at_start=*/false));
  TH_TRY(check_same_life(first, last));
  note_later_principals(index.catalog, last);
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
