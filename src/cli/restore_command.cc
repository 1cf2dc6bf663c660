#include <fmt/ranges.h>

#include "api/backup_protocol.h"
#include "archive/image.h"
#include "base/contains.h"
#include "catalog/restore.h"
#include "cli/backup_folder.h"
#include "cli/cluster_view.h"
#include "cli/json_client.h"
#include "cli/missing_claims.h"
#include "cli/resharding.h"
#include "cli/standby_command.h"
#include "ingest/formats/timestamps.h"
#include "os/net/secret.h"
#include "os/store/encryption.h"
#include "os/store/external_store.h"

namespace th {
namespace {

constexpr Duration kRequestTimeout = 25s;
constexpr Duration kCompileTimeout = 5min;
// A request gets more time for its body, as if it moved at this rate.
constexpr std::size_t kSlowBytesPerS = 128_KiB;
constexpr std::size_t kSealBytes = 256;  // At most.

struct Arguments {
  ClientOptions client;
  std::string folder;
  std::string key_file;
  std::optional<std::string> time;
  bool check_only = false;
  bool keep_tokens = false;
  bool follow = false;
};

// An image that has been read through and found whole.
struct Source {
  ObjectStore& store;
  archive::Image image;
  bool is_archive = false;
  Term newest_term;
  std::size_t largest_request_bytes = 0;
  std::unique_ptr<Resharding> resharding;  // If the cluster has another number of partitions.

  Result<> cut_steps(const archive::GroupSink& sink, unsigned lane) const {
    if (resharding) return resharding->cut_steps(sink, lane, backup::kThreads);
    std::ignore = TH_TRY(archive::cut_steps(store, image, sink, lane, backup::kThreads));
    return {};
  }
};

Result<archive::Image> read_backup(ObjectStore& store) {
  const backup::Index index = TH_TRY(backup::read_index(store));
  archive::Image image = index.image();
  image.missing_ids = TH_TRY(backup::find_missing_claims(store, index));
  return image;
}

Result<Source> read_through(ObjectStore& store, std::optional<std::int64_t> time_us) {
  const bool is_archive = contains(TH_TRY(store.list("")), std::string(archive::kLabelName));
  Source source{store, TH_TRY(is_archive ? archive::find_image(store, time_us) : read_backup(store)), is_archive};
  TH_TRY(check_readable(source.image.catalog.level, "its cluster"));
  if (time_us.value_or(source.image.time_us) != source.image.time_us) {
    return fail(Code::bad_request, "no_such_time", "it is a backup of {}, and --to needs an archive",
                format_timestamp(source.image.time_us));
  }
  const auto measure = [&](GroupId /*group*/, const Bytes& body) {
    source.largest_request_bytes = std::max(source.largest_request_bytes, body.size() + kSealBytes);
    return Result<>();
  };
  source.newest_term = TH_TRY(archive::cut_steps(store, source.image, measure));
  for (const auto& [name, service] : source.image.catalog.services) {
    for (const ServiceVersion& version : service.versions)
      TH_TRY(measure(kCatalogGroup, encode(SavedVersion{version, TH_TRY(archive::read_module(store, version))})));
  }
  TH_TRY(measure(kCatalogGroup, encode(source.image.catalog)));
  return source;
}

HttpRequest sealed_put(const std::string& target, std::string_view body) {
  return {.method = "PUT", .target = target, .body = seal_body(target, body)};
}

Result<Json> put(Client& client, const std::string& target, std::string_view body, Duration timeout = kRequestTimeout) {
  const HttpRequest request = sealed_put(target, body);
  timeout += std::chrono::seconds(body.size() / kSlowBytesPerS);
  Json answer;
  TH_TRY(backup::persist([&]() -> Result<> {
    answer = Json::parse(TH_TRY(client.send(request, timeout)).body);
    return {};
  }));
  return answer;
}

// Sends one group's steps. The answer to the first tells how far an earlier run came.
class StepSender {
 public:
  StepSender(Client& client, const std::string& path, GroupId group) : client_(client), path_(path), group_(group) {}

  Result<> send(std::string_view body) {
    const std::uint64_t number = cut_++;
    skipped_ = number < applied_;
    return skipped_ ? Result<>() : put_step(number, body);
  }

  Result<> finish() {
    // A repeat changes nothing, and confirms the one answer on whose word the last steps were left out.
    if (skipped_) TH_TRY(put_step(0, {}));
    if (applied_ == cut_) return {};
    return fail(Code::conflict, "steps_differ", "group {} has taken {} of {} steps", group_, applied_, cut_);
  }

 private:
  Result<> put_step(std::uint64_t number, std::string_view body) {
    applied_ = TH_TRY(put(client_, fmt::format("{}/groups/{}?step={}", path_, group_, number), body)).at("steps");
    return {};
  }

  Client& client_;
  const std::string& path_;
  GroupId group_;
  std::uint64_t cut_ = 0;
  std::uint64_t applied_ = 0;
  bool skipped_ = false;
};

Result<> send_groups(const ClientOptions& options, const std::string& path, const Source& source) {
  std::atomic<bool> failed = false;
  return backup::on_threads(options, [&](Client& client, unsigned thread) -> Result<> {
    std::map<GroupId, StepSender> senders;
    const auto send = [&](GroupId group, const Bytes& body) -> Result<> {
      if (failed) return fail(Code::failed, "stopped", "another thread has failed");
      return senders.try_emplace(group, client, path, group).first->second.send(body);
    };
    if (const auto sent = source.cut_steps(send, thread); !sent)
      return failed.exchange(true) ? Result<>() : std::unexpected(sent.error());
    for (auto& [group, sender] : senders) TH_TRY(sender.finish());
    return {};
  });
}

// A backup cannot know which of its tokens have been revoked since.
Catalog without_tokens(Catalog catalog) {
  for (auto& [name, principal] : catalog.principals) principal.tokens.clear();
  // A repeat of the request that made one must not hand it out again. Only a token's record decodes as one.
  for (KeyedChange& change : catalog.keyed_changes) {
    if (decode<TokenInfo>(change.made))
      change.outcome =
          fail(Code::expired, "token_not_restored", "the token of this key ended with a restore; ask under a new key");
  }
  return catalog;
}

Result<> send_all(Client& client, const Arguments& arguments, const std::string& path, const Source& source,
                  std::uint32_t run) {
  const Catalog& catalog = source.image.catalog;
  TH_TRY(send_groups(arguments.client, path, source));
  for (const auto& [name, service] : catalog.services) {
    for (const ServiceVersion& version : service.versions) {
      const SavedVersion saved{version, TH_TRY(archive::read_module(source.store, version))};
      std::ignore = TH_TRY(put(client, fmt::format("{}/services/{}", path, name), encode(saved), kCompileTimeout));
    }
  }
  const FinishRestore finish{.saved = arguments.keep_tokens ? catalog : without_tokens(catalog),
                             .newest_term = source.newest_term,
                             .run = run};
  std::ignore = TH_TRY(put(client, path + "/catalog", encode(finish)));
  return {};
}

Result<> reshard(Source& source, std::uint32_t partitions) {
  fmt::print("The cluster has {} partitions, so the rows are dealt out anew.\n", partitions);
  std::fflush(stdout);
  auto prepared = Resharding::prepare(source.store, source.image, partitions);
  if (!prepared) {
    return fail(prepared.error().code, prepared.error().reason, "cannot change the number of partitions: {}",
                prepared.error().detail);
  }
  source.resharding = *std::move(prepared);
  source.largest_request_bytes = std::max(source.largest_request_bytes, archive::Repartition::kMostStepBytes);
  // A later run skips steps by their numbers, so only one with the very same steps may go on from these.
  source.image.id += fmt::format("-{:016x}", TH_TRY(source.resharding->digest(backup::kThreads)));
  return {};
}

Result<> restore(const Arguments& arguments) {
  std::optional<std::int64_t> time_us;
  if (arguments.time) {
    const Result<std::int64_t> parsed = parse_timestamp(*arguments.time, {});
    if (!parsed)
      return fail(Code::bad_request, "bad_time", "--to takes a time like 2027-01-08T09:30:00Z: {}",
                  parsed.error().detail);
    time_us = *parsed;
  }
  const StoreKey key = TH_TRY(read_store_key(arguments.key_file, "--key-file"));
  const std::shared_ptr<ObjectStore> store = with_key(TH_TRY(open_object_store(arguments.folder)), key);
  Result<Source> whole = read_through(*store, time_us);
  if (!whole) return fail(Code::bad_request, "bad_backup", "cannot use {}: {}", arguments.folder, whole.error().detail);
  Source& source = *whole;
  const archive::Image& image = source.image;
  fmt::print("{} {} of {} is whole: {} partitions, {:.1f} MiB.\n", source.is_archive ? "Archived state" : "Backup",
             image.id, format_timestamp(image.time_us), image.catalog.partitions,
             static_cast<double>(image.size_bytes()) / 1_MiB);
  std::fflush(stdout);
  if (arguments.check_only) return {};

  Client client = TH_TRY(Client::open(arguments.client));
  const ClusterView cluster = TH_TRY(view_cluster(client, kRequestTimeout));
  const auto partitions = static_cast<std::uint32_t>(cluster.partitions);
  if (partitions != image.catalog.partitions) TH_TRY(reshard(source, partitions));
  const std::string path = "/v1/restores/" + image.id;
  const std::uint32_t run = static_cast<std::uint32_t>(checksum(make_secret())) | 1U;
  const Json begin{{"partitions", partitions},
                   {"largest_request_bytes", source.largest_request_bytes},
                   {"run", run},
                   {"level", image.catalog.level}};
  const auto begun = client.send_retrying(sealed_put(path, begin.dump()));
  if (!begun && begun.error().reason == "bad_json") return check_release("");  // Earlier releases know no seal.
  if (!begun) return std::unexpected(begun.error());
  if (const Result<> sent = send_all(client, arguments, path, source, run); !sent) {
    if (sent.error().code == Code::too_large) {
      return fail(sent.error().code, sent.error().reason,
                  "{}; raise that limit, or a proxy's, above {} bytes and run the restore again", sent.error().detail,
                  source.largest_request_bytes);
    }
    return fail(sent.error().code, sent.error().reason, "{}; run the restore again{} to finish it", sent.error().detail,
                source.is_archive ? " with --to " + format_timestamp(image.time_us) : "");
  }
  fmt::print("Restored. Tables: {}, services: {}, principals: {}.\n", image.catalog.tables.size(),
             image.catalog.services.size(), image.catalog.principals.size());
  if (const std::vector<std::string> held = tables_with_retention(image.catalog); !held.empty())
    fmt::print("No row expires yet in {}. {}\n", fmt::join(held, ", "), kAdviceOnHeldTables);
  if (!arguments.keep_tokens)
    fmt::print("Only this cluster's admin token works. Issue others with: tallyhost token create NAME\n");
  return {};
}

}  // namespace

void add_restore_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("restore", "Fill a new cluster from a backup or an archive");
  const auto arguments = std::make_shared<Arguments>();
  add_client_options(command, arguments->client);
  command.add_option("src", arguments->folder, "A backup or an archive: its folder, or s3://BUCKET/PREFIX")->required();
  command.add_option("--key-file", arguments->key_file, "The file with the key that it was encrypted with")
      ->check(CLI::ExistingFile);
  command.add_option("--to", arguments->time, "An RFC 3339 time in the archive; without it, the latest");
  command.add_flag("--check", arguments->check_only, "Only read the backup through, without a cluster");
  // Spares the clients new tokens. It is off since a token may have been revoked after the restored time, so give it
  // only if none was: journal/everyday.md.
  command.add_flag("--keep-tokens", arguments->keep_tokens,
                   "Make the backup's tokens work again, even those revoked since");
  command
      .add_flag("--follow", arguments->follow,
                "Make the cluster a standby, which keeps itself current from the archive")
      ->excludes("--to", "--check");
  on_run(command, [arguments] {
    return arguments->follow ? follow_archive(arguments->client, arguments->folder) : restore(*arguments);
  });
}

}  // namespace th
