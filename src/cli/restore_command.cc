#include "api/backup_protocol.h"
#include "catalog/changes.h"
#include "cli/backup_folder.h"
#include "cli/json_client.h"
#include "cli/missing_claims.h"
#include "ingest/formats/timestamps.h"
#include "os/posix_files.h"
#include "os/secret.h"
#include "partition/restore.h"
#include "replica/snapshot_files.h"
#include "results/restore.h"

namespace th {
namespace {

constexpr Duration kRequestTimeout = 25s;
constexpr Duration kCompileTimeout = 5min;
// A request gets more time for its body, as if it moved at this rate.
constexpr std::size_t kSlowBytesPerS = 128_KiB;
// Time to send writes again, also over a holiday. If nobody then runs accept-time, rows are still not kept for good.
constexpr std::chrono::days kExpiryHold(7);
constexpr std::size_t kSealBytes = 256;  // At most.

struct Arguments {
  ClientOptions client;
  std::string folder;
  bool check_only = false;
  bool keep_tokens = false;
};

// A backup that has been read through and found whole. Then safe from any thread.
class Source {
 public:
  explicit Source(const std::string& folder) : disk_(folder) {}

  Result<> check() {
    index_ = TH_TRY(backup::read_index(disk_));
    list_tables();
    missing_claims_ = TH_TRY(backup::find_missing_claims(disk_, index_));
    StepSink measure = [this](const Bytes& body) {
      largest_body_bytes_ = std::max(largest_body_bytes_, body.size());
      return Result<>();
    };
    for (GroupId group = result_group(0); group < end(); group = group.next()) {
      for (const CheckpointFile& file : index_.groups[group.value].files) {
        const std::string path = backup::group_folder(group) + "/" + file.name;
        TH_TRY(replica::verify(*TH_TRY(disk_.open(path, FileSystem::Mode::read)), {path, file.size_bytes, file.sum}));
      }
      newest_term_ = std::max(newest_term_, TH_TRY(cut(group, measure)));
    }
    for (const auto& [name, service] : index_.catalog.services) {
      for (const ServiceVersion& version : service.versions)
        TH_TRY(measure(encode(SavedVersion{version, TH_TRY(wasm(version))})));
    }
    return measure(encode(index_.catalog));
  }

  const backup::Index& index() const { return index_; }
  GroupId end() const { return GroupId(index_.groups.size()); }
  Term newest_term() const { return newest_term_; }
  std::size_t largest_request_bytes() const { return largest_body_bytes_ + kSealBytes; }

  // Returns the term of the group's newest call, if it has calls.
  Result<Term> cut(GroupId group, StepSink& sink) {
    const std::string folder = backup::group_folder(group);
    const Checkpoint& checkpoint = index_.groups[group.value];
    if (kind_of(group) == GroupKind::results) return results::cut_results(disk_, folder, group, checkpoint, sink);
    const auto began = group.value < index_.began.size() ? std::optional(index_.began[group.value]) : std::nullopt;
    TH_TRY(cut_partition(disk_, folder, checkpoint, tables_, began, sink));
    if (const auto claims = missing_claims_.find(group); claims != missing_claims_.end())
      TH_TRY(cut_missing_ids(claims->second, sink));
    return Term();
  }

  Result<Bytes> wasm(const ServiceVersion& version) {
    const std::string path = backup::artifact_path(version.artifact);
    Bytes bytes = TH_TRY(read_file(disk_, path));
    if (sha256(bytes) != version.artifact) return fail(Code::corrupt, "checksum", "{} has the wrong checksum", path);
    return bytes;
  }

 private:
  // The catalog is later than the partitions' states, so with its unfinished jobs it has every table at a version that
  // none of them is past.
  void list_tables() {
    const auto add = [&](const TableInfo& table) { tables_.push_back({table.id, table.version, table.schema}); };
    for (const auto& [name, table] : index_.catalog.tables) add(table);
    for (const auto& [name, job] : index_.catalog.table_jobs) {
      if (!job.drop) add(job.table);
    }
  }

  PosixFiles disk_;
  backup::Index index_;
  std::vector<PutTable> tables_;
  backup::MissingClaims missing_claims_;
  Term newest_term_;
  std::size_t largest_body_bytes_ = 0;
};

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

// The answer to the first step tells how far an earlier run came.
Result<> send_group(Client& client, const std::string& path, Source& source, GroupId group) {
  std::uint64_t cut = 0;
  std::uint64_t applied = 0;
  bool skipped = false;
  const auto put_step = [&](std::uint64_t number, std::string_view body) -> Result<> {
    applied = TH_TRY(put(client, fmt::format("{}/groups/{}?step={}", path, group, number), body)).at("steps");
    return {};
  };
  StepSink send = [&](const Bytes& body) -> Result<> {
    const std::uint64_t number = cut++;
    skipped = number < applied;
    return skipped ? Result<>() : put_step(number, body);
  };
  std::ignore = TH_TRY(source.cut(group, send));
  // A repeat changes nothing, and confirms the one answer on whose word the last steps were left out.
  if (skipped) TH_TRY(put_step(0, {}));
  if (applied == cut) return {};
  return fail(Code::conflict, "steps_differ", "group {} has taken {} of {} steps", group, applied, cut);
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

Result<> send_all(Client& client, const Arguments& arguments, const std::string& path, Source& source,
                  std::uint32_t run) {
  const Catalog& catalog = source.index().catalog;
  TH_TRY(backup::for_each_group(
      arguments.client, result_group(0), source.end(),
      [&](Client& own_client, GroupId group) { return send_group(own_client, path, source, group); }));
  for (const auto& [name, service] : catalog.services) {
    for (const ServiceVersion& version : service.versions) {
      const SavedVersion saved{version, TH_TRY(source.wasm(version))};
      std::ignore = TH_TRY(put(client, fmt::format("{}/services/{}", path, name), encode(saved), kCompileTimeout));
    }
  }
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  const FinishRestore finish{.saved = arguments.keep_tokens ? catalog : without_tokens(catalog),
                             .newest_term = source.newest_term(),
                             .hold_until_us = (now + kExpiryHold) / 1us,
                             .now_us = now / 1us,
                             .run = run};
  std::ignore = TH_TRY(put(client, path + "/catalog", encode(finish)));
  return {};
}

Result<> restore(const Arguments& arguments) {
  Source source(arguments.folder);
  if (const Result<> whole = source.check(); !whole) {
    return fail(Code::bad_request, "bad_backup", "cannot use {}: {}", arguments.folder, whole.error().detail);
  }
  const backup::Index& index = source.index();
  fmt::print("Backup {} of {} is whole: {} partitions, {:.1f} MiB.\n", index.id, format_timestamp(index.began_us),
             index.catalog.partitions, static_cast<double>(index.size_bytes()) / 1_MiB);
  std::fflush(stdout);
  if (arguments.check_only) return {};

  Client client = TH_TRY(Client::open(arguments.client));
  const std::string path = "/v1/restores/" + index.id;
  const std::uint32_t run = static_cast<std::uint32_t>(checksum(make_secret())) | 1U;
  const Json begin{{"partitions", index.catalog.partitions},
                   {"largest_request_bytes", source.largest_request_bytes()},
                   {"run", run}};
  const auto begun = client.send_retrying(sealed_put(path, begin.dump()));
  if (!begun && begun.error().reason == "bad_json") return check_release("");  // Earlier releases know no seal.
  if (!begun) return std::unexpected(begun.error());
  if (const Result<> sent = send_all(client, arguments, path, source, run); !sent) {
    if (sent.error().code == Code::too_large) {
      return fail(sent.error().code, sent.error().reason,
                  "{}; raise that limit, or a proxy's, above {} bytes and run the restore again", sent.error().detail,
                  source.largest_request_bytes());
    }
    return fail(sent.error().code, sent.error().reason, "{}; run the restore again to finish it", sent.error().detail);
  }
  fmt::print("Restored. Tables: {}, services: {}, principals: {}.\n", index.catalog.tables.size(),
             index.catalog.services.size(), index.catalog.principals.size());
  if (!arguments.keep_tokens)
    fmt::print("Only this cluster's admin token works. Issue others with: tallyhost token create NAME\n");
  fmt::print(
      "No row expires for up to {} days. Send again what was written since, and then run: "
      "tallyhost accept-time\n",
      kExpiryHold.count());
  return {};
}

}  // namespace

void add_restore_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("restore", "Fill a new cluster from a backup");
  const auto arguments = std::make_shared<Arguments>();
  add_client_options(command, arguments->client);
  command.add_option("src", arguments->folder, "The folder of a backup")->required();
  command.add_flag("--check", arguments->check_only, "Only read the backup through, without a cluster");
  command.add_flag("--keep-tokens", arguments->keep_tokens,
                   "Make the backup's tokens work again, even those revoked since");
  on_run(command, [arguments] { return restore(*arguments); });
}

}  // namespace th
