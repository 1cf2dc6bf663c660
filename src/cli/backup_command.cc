#include <sys/stat.h>

#include <filesystem>
#include <thread>

#include "api/backup_protocol.h"
#include "base/contains.h"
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
constexpr unsigned kMostPasses = 4;
constexpr std::chrono::seconds kPollWait = 5s;
constexpr Duration kPauseInLine = 100ms;
constexpr Duration kLongestWait = 6h;  // For a place at a leader, and for its snapshot.

struct Arguments {
  ClientOptions client;
  std::string folder;
};

template <class Body>
Result<Body> decode_sealed(std::string_view subject, const Result<HttpResponse>& response) {
  if (!response) return std::unexpected(response.error());
  return decode<Body>(TH_TRY(unseal_body(subject, response->body)));
}

// Copies one group from its leader. After a failure of the cluster it takes another snapshot, and keeps the files that
// this has too.
class GroupCopy {
 public:
  GroupCopy(Client& client, FileSystem& disk, ClusterId cluster, std::uint64_t backup, GroupId group)
      : client_(client),
        disk_(disk),
        cluster_(cluster),
        backup_(backup),
        group_(group),
        folder_(backup::group_folder(group)) {}

  // `earlier` is what the folder holds.
  Result<Checkpoint> run(const Checkpoint& earlier) {
    for (const CheckpointFile& file : earlier.files) copied_[file.name] = file.sum;
    Result<> stored;
    const auto attempt = [&]() -> Result<> {
      TH_TRY(open());
      stored = copy_files();
      const std::string query =
          stored || stored.error().code != Code::corrupt ? "" : fmt::format("?bad_file={}", file_);
      std::ignore =
          client_.send({.method = "DELETE", .target = target() + query}, kRequestTimeout);  // Or it times out.
      if (!query.empty()) {
        stored.error().code = Code::unavailable;  // The leader checks its copy, and repairs it.
        advanced_ = false;
      }
      return stored || stored.error().code == Code::disk_full ? Result<>() : stored;  // That disk is ours.
    };
    TH_TRY(persist(attempt, &advanced_));
    TH_TRY(stored);
    return std::move(snapshot_.checkpoint);
  }

 private:
  std::string target() const { return "/v1/backup/snapshots/" + snapshot_.id; }

  // A large checkpoint takes long to write. Each repeat of the request waits for the same one.
  Result<> open() {
    const HttpRequest request{
        .method = "POST",
        .target = fmt::format("/v1/backup/groups/{}?wait_s={}&backup={}", group_, kPollWait.count(), backup_)};
    for (const auto give_up = std::chrono::steady_clock::now() + kLongestWait;;) {
      const auto response = client_.send(request, kPollWait + 3s);
      const bool in_line =
          !response && contains(std::array{"slow_snapshot", "other_snapshots"}, response.error().reason);
      if (in_line && std::chrono::steady_clock::now() < give_up) {
        advanced_ = true;
        std::this_thread::sleep_for(kPauseInLine);
        continue;
      }
      snapshot_ = TH_TRY(decode_sealed<OpenedSnapshot>("snapshot", response));
      if (snapshot_.cluster == cluster_) return {};
      return fail(Code::conflict, "other_cluster", "{} is a node of another cluster", client_.url());
    }
  }

  Result<> copy_files() {
    std::map<std::string, std::uint64_t> kept;
    for (const CheckpointFile& file : snapshot_.checkpoint.files) {
      const auto found = copied_.find(file.name);
      if (found != copied_.end() && found->second == file.sum) kept.insert(*found);
    }
    copied_ = std::move(kept);
    for (const std::string& name : TH_TRY(disk_.list(folder_))) {
      if (!copied_.contains(name)) TH_TRY(disk_.remove(folder_ + "/" + name));
    }
    if (snapshot_.checkpoint.files.empty()) return disk_.remove(folder_);
    TH_TRY(disk_.make_folder(folder_));
    for (file_ = 0; file_ < snapshot_.checkpoint.files.size(); ++file_) TH_TRY(copy(snapshot_.checkpoint.files[file_]));
    return disk_.sync_folder(folder_);
  }

  Result<> copy(const CheckpointFile& described) {
    if (!replica::is_plain_name(described.name))
      return fail(Code::failed, "file_name", "a node names a file elsewhere");
    if (copied_.contains(described.name)) return {};
    const auto out = TH_TRY(disk_.open(folder_ + "/" + described.name, FileSystem::Mode::create));
    for (std::uint64_t offset = 0; offset < described.size_bytes;) {
      const HttpRequest request{.method = "GET",
                                .target = fmt::format("{}?file={}&offset={}", target(), file_, offset)};
      const Bytes chunk = TH_TRY(client_.send(request, kRequestTimeout)).body;
      if (chunk.empty()) break;
      TH_TRY(out->write(offset, chunk));
      offset += chunk.size();
      advanced_ = true;
    }
    TH_TRY(out->sync());
    TH_TRY(replica::verify(*out, described));
    copied_[described.name] = described.sum;
    return {};
  }

  Client& client_;
  FileSystem& disk_;
  const ClusterId cluster_;
  const std::uint64_t backup_;
  const GroupId group_;
  const std::string folder_;
  OpenedSnapshot snapshot_;
  std::size_t file_ = 0;
  std::map<std::string, std::uint64_t> copied_;  // The checksums of the whole files in the folder.
  bool advanced_ = false;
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

std::unexpected<Error> two_clusters() { return fail(Code::conflict, "other_cluster", "the URLs name two clusters"); }

Result<ClusterNow> ask_cluster(Client& client) {
  return decode_sealed<ClusterNow>("catalog",
                                   client.send({.method = "POST", .target = "/v1/backup/catalog"}, kRequestTimeout));
}

Result<Catalog> fetch_catalog(Client& client) {
  Catalog catalog;
  TH_TRY(persist([&]() -> Result<> {
    catalog = TH_TRY(ask_cluster(client)).catalog;
    return {};
  }));
  return catalog;
}

// Notes the catalog, and for each partition the first commit index that it hears of.
Result<> begin(Client& client, backup::Index& index) {
  const auto attempt = [&]() -> Result<> {
    ClusterNow now = TH_TRY(ask_cluster(client));
    if (!index.began.empty() && now.catalog.cluster != index.catalog.cluster) return two_clusters();
    index.catalog = std::move(now.catalog);
    index.began.resize(now.committed.size());
    Result<> outcome;
    for (GroupId group = group_of(PartitionId(0)); group.value < index.began.size(); group = group.next()) {
      LogIndex& began = index.began[group.value];
      if (!began) began = now.committed[group.value].value_or(LogIndex());
      if (!began) outcome = fail(Code::unavailable, "no_leader", "no leader answered for group {}", group);
    }
    return outcome;
  };
  const Result<> first = attempt();
  const bool final = first || first.error().reason == "unreachable" || first.error().reason == "restoring";
  return final ? first : persist(attempt);
}

std::optional<std::string> find_dropped_table(const Catalog& before, const Catalog& after) {
  for (const auto& [name, table] : before.tables) {
    const auto found = after.tables.find(name);
    if (found == after.tables.end() || found->second.id != table.id) return name;
  }
  return std::nullopt;
}

// Results come before rows, and rows before the catalog, so that each part finds what it refers to in the next.
Result<> back_up(const Arguments& arguments) {
  Client client = TH_TRY(Client::open(arguments.client));
  const auto began = std::chrono::system_clock::now().time_since_epoch();
  backup::Index index{make_secret().substr(0, 16), began / 1us};
  TH_TRY(begin(client, index));
  const ClusterId cluster = index.catalog.cluster;
  index.groups.resize(index.catalog.placement.size());

  TH_TRY(claim_private_folder(arguments.folder));
  PosixFiles disk(arguments.folder);
  const auto copy = [&](GroupId first, GroupId end, unsigned pass) {
    return backup::for_each_group(arguments.client, first, end, [&](Client& own_client, GroupId group) -> Result<> {
      Checkpoint& saved = index.groups[group.value];
      saved = TH_TRY(GroupCopy(own_client, disk, cluster, checksum(index.id, pass), group).run(saved));
      return {};
    });
  };
  const std::uint64_t first_version = index.catalog.version;
  const GroupId first_partition = group_of(PartitionId(0));
  TH_TRY(copy(result_group(0), first_partition, 0));
  // A table's rows may have moved to another before it was dropped, and a partition that was read early has neither.
  for (unsigned pass = 1;; ++pass) {
    TH_TRY(copy(first_partition, GroupId(index.groups.size()), pass));
    const Catalog before = std::exchange(index.catalog, TH_TRY(fetch_catalog(client)));
    if (index.catalog.cluster != cluster) return two_clusters();
    if (index.catalog.restored_from != before.restored_from)
      return fail(Code::conflict, "restored", "the cluster was restored meanwhile; delete the folder and start again");
    const auto dropped = find_dropped_table(before, index.catalog);
    if (!dropped) break;
    if (pass == kMostPasses)
      return fail(Code::conflict, "tables_dropped", "tables keep being dropped during the backup, last {}", *dropped);
    fmt::print(stderr, "Table {} was dropped meanwhile, so the partitions are read again.\n", *dropped);
  }
  // As with the keys of writes: what is sent again after a restore must apply again.
  std::erase_if(index.catalog.keyed_changes, [&](const KeyedChange& change) { return change.version > first_version; });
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
