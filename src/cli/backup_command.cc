#include <absl/strings/escaping.h>

#include "archive/image.h"
#include "cli/backup_folder.h"
#include "cli/backup_holds.h"
#include "cli/commands.h"
#include "cli/group_copy.h"
#include "os/net/secret.h"
#include "os/store/encryption.h"
#include "os/store/external_store.h"
#include "results/dump.h"

namespace th {
namespace {

using backup::ask_catalog;
using backup::kRequestTimeout;
using backup::persist;

// A purge, or a disk that is short of room, may cut a log between a hold and the reading of what followed it.
constexpr unsigned kMostStarts = 10;

struct Arguments {
  ClientOptions client;
  std::string folder;
  std::string key_file;
};

Result<> copy_artifacts(Client& client, ObjectStore& folder, const Catalog& catalog) {
  for (const auto& [name, service] : catalog.services) {
    for (const ServiceVersion& version : service.versions) {
      const HttpRequest request{.method = "GET", .target = "/v1/backup/artifacts/" + to_hex(version.artifact)};
      Bytes wasm;
      TH_TRY(persist([&]() -> Result<> {
        wasm = TH_TRY(client.send(request, kRequestTimeout)).body;
        if (sha256(wasm) == version.artifact) return {};
        return fail(Code::unavailable, "checksum", "{} arrived damaged", name);
      }));
      TH_TRY(folder.put(archive::artifact_name(version.artifact), wasm));
    }
  }
  return {};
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

std::string query_for(const HeldCluster& held) {
  return fmt::format("cluster={}&through={}", held.catalog.cluster, held.cut.epoch);
}

// Gives `take` the group's entries from its held state up to the cut.
Result<> read_to_cut(Client& client, const HeldCluster& held, GroupId group,
                     absl::FunctionRef<Result<>(LogPage)> take) {
  LogIndex after = held.held_at[group.value];
  for (bool complete = false; !complete;) {
    const std::string target = fmt::format("/v1/backup/logs/{}?{}&after={}", group, query_for(held), after);
    LogPage page = TH_TRY(backup::fetch_sealed<LogPage>(client, {"POST", target}, "log"));
    after = page.through;
    complete = page.complete;
    TH_TRY(take(std::move(page)));
  }
  return {};
}

// Partitions do not take their holds at one instant. The entries that follow bring all to the same epoch.
Result<backup::Index> copy_logs(const ClientOptions& options, Client& client, ObjectStore& folder,
                                const HeldCluster& held) {
  CatalogHistory history;
  history.reset(held.catalog);
  TH_TRY(read_to_cut(client, held, kCatalogGroup,
                     [&](const LogPage& page) { return archive::replay(history, page.commands); }));

  TH_TRY(folder.remove(archive::kLogs));
  std::vector<std::vector<std::string>> names(held.held_at.size());
  TH_TRY(backup::for_each_group(
      options, group_of(PartitionId(0)), GroupId(names.size()), [&](Client& own_client, GroupId group) {
        return read_to_cut(own_client, held, group, [&](LogPage page) -> Result<> {
          if (page.complete && page.commands.empty()) return {};
          const std::string& name =
              names[group.value].emplace_back(fmt::format("{}/{}-{}", archive::kLogs, group, page.after));
          return archive::write(folder, name, archive::Segment{{std::move(page)}});
        });
      }));
  backup::Index index{.id = make_secret().substr(0, 16),
                      .time_us = held.cut.time_us,
                      .catalog = *history.catalog(),
                      .groups = std::vector<Checkpoint>(names.size()),
                      .cut = held.cut.epoch};
  for (const auto& of_group : names) index.segments.insert(index.segments.end(), of_group.begin(), of_group.end());
  return index;
}

Result<Checkpoint> copy_results(Client& client, ObjectStore& folder, const HeldCluster& held, GroupId group) {
  Checkpoint checkpoint{.meta = encode(results::CheckpointMeta())};
  for (std::optional<Bytes> from = Bytes(); from;) {
    const std::string target =
        fmt::format("/v1/backup/groups/{}?{}&from={}", group, query_for(held), absl::BytesToHexString(*from));
    results::DumpPage page = TH_TRY(backup::fetch_sealed<results::DumpPage>(client, {"GET", target}, "results"));
    from = page.next.empty() ? std::nullopt : std::optional(std::move(page.next));
    if (page.bytes.empty()) continue;
    const std::string name = fmt::format("{}.results", checkpoint.files.size());
    checkpoint.files.push_back({name, page.bytes.size(), checksum(page.bytes)});
    TH_TRY(folder.put(fmt::format("{}/{}", backup::group_folder(group), name), page.bytes));
  }
  return checkpoint;
}

Result<backup::Index> copy_cut(const ClientOptions& options, Client& client, ObjectStore& folder,
                               const Catalog& first) {
  backup::Holds holds(TH_TRY(Client::open(options)));
  const HeldCluster held = TH_TRY(holds.take());
  TH_TRY(check_same_life(first, held.catalog));
  backup::Index index = TH_TRY(copy_logs(options, client, folder, held));
  TH_TRY(check_readable(index.catalog.level, "the cluster"));
  TH_TRY(copy_artifacts(client, folder, index.catalog));

  // Partitions come first, since their holds take room.
  const GroupId first_partition = group_of(PartitionId(0));
  TH_TRY(backup::for_each_group(options, first_partition, GroupId(index.groups.size()),
                                [&](Client& own_client, GroupId group) -> Result<> {
                                  backup::GroupCopy from_leader(own_client, folder, first.cluster, holds.id(), group);
                                  index.groups[group.value] = TH_TRY(from_leader.copy_held(held.held_at[group.value]));
                                  holds.release(own_client, partition_of(group));
                                  return {};
                                }));
  TH_TRY(backup::for_each_group(options, result_group(0), first_partition,
                                [&](Client& own_client, GroupId group) -> Result<> {
                                  index.groups[group.value] = TH_TRY(copy_results(own_client, folder, held, group));
                                  return {};
                                }));
  return index;
}

Result<> back_up(const Arguments& arguments) {
  const std::shared_ptr<ExternalStore> place = TH_TRY(open_object_store(arguments.folder));
  const std::shared_ptr<ObjectStore> folder = with_key(place, TH_TRY(read_store_key(arguments.key_file, "--key-file")));
  Client client = TH_TRY(Client::open(arguments.client));
  const Catalog first = TH_TRY(fetch_catalog(client, /*at_start=*/true));
  if (Result<> claimed = place->claim("groups"); !claimed) {
    if (claimed.error().code == Code::conflict) claimed.error().detail += "; a backup needs a new or empty folder";
    return claimed;
  }

  Result<backup::Index> copied;
  for (unsigned starts = 0; starts < kMostStarts; ++starts) {
    copied = copy_cut(arguments.client, client, *folder, first);
    if (copied || copied.error().code != Code::expired) break;
  }
  const backup::Index index = TH_TRY(std::move(copied));

  const Catalog last = TH_TRY(fetch_catalog(client, /*at_start=*/false));
  TH_TRY(check_same_life(first, last));
  TH_TRY(backup::write_index(*folder, index));
  fmt::print("Backup {} is in {}: {} partitions, {:.1f} MiB.\n", index.id, arguments.folder, index.catalog.partitions,
             static_cast<double>(index.image().size_bytes()) / 1_MiB);
  return {};
}

}  // namespace

void add_backup_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("backup", "Copy a running cluster into a folder or to S3");
  const auto arguments = std::make_shared<Arguments>();
  add_client_options(command, arguments->client);
  command.add_option("dest", arguments->folder, "A new or empty folder, or s3://BUCKET/PREFIX")->required();
  command.add_option("--key-file", arguments->key_file, "Encrypt with the key in this file")->check(CLI::ExistingFile);
  on_run(command, [arguments] { return back_up(*arguments); });
}

}  // namespace th
