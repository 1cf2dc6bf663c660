#include "os/process/run_node.h"

#include <unistd.h>

#include <csignal>

#include "base/secret_hash.h"
#include "cluster/cluster.h"
#include "node/node.h"
#include "node/unreadable_log.h"
#include "os/disk/boot_memory.h"
#include "os/disk/rocks_store.h"
#include "os/http/fetch_headers.h"
#include "os/http/http_server.h"
#include "os/net/build_mark.h"
#include "os/net/peer_network.h"
#include "os/net/secret.h"
#include "os/process/background_budget.h"
#include "os/process/control_group.h"
#include "os/process/data_folder.h"
#include "os/process/logging.h"
#include "os/process/memory_watch.h"
#include "os/process/process.h"
#include "os/process/process_compiler.h"
#include "os/process/process_monitor.h"
#include "os/process/stop_watchdog.h"
#include "os/store/encryption.h"
#include "os/store/external_store.h"
#include "sandbox/time_zones.h"
#include "wal/wal.h"

namespace th {
namespace {

// If the hand-over has not finished by then, stopping is no worse than a crash.
constexpr Duration kLongestStop = 20s;
constexpr Duration kLongestSending = kLongestStop - 3s;  // The rest is for closing the stores.
constexpr Duration kLongestArchiveCall = 3s;             // At a stop. The next keeper repeats what is cut off.
constexpr Duration kWordPoll = 500ms;                    // An operator waits for it.
// A read takes this long only behind many others.
constexpr Duration kQueuedRead = 20ms;

// All that can be refused, gathered before any thread starts.
struct Resources {
  Descriptor lock;
  std::filesystem::path boot_memory;
  Credentials credentials;
  StoreKey archive_key;
  std::optional<TlsContext> client_tls;
  std::unique_ptr<Listener> clients;
  std::unique_ptr<Listener> postgres;  // Null unless those clients have a port of their own.
  std::unique_ptr<Listener> peers;
};

Result<Resources> acquire(EventLoop& loop, const NodeConfig& config) {
  Resources resources;
  resources.credentials.secret = TH_TRY(read_secret_file(config.secret_file));
  resources.archive_key = TH_TRY(read_store_key(config.archive_key_file, "the setting archive_key_file"));
  if (!config.tls_dir.empty()) {
    resources.credentials.tls = TH_TRY(TlsContext::load(config.tls_dir, TlsContext::Purpose::peers));
    resources.client_tls = TH_TRY(TlsContext::load(config.tls_dir, TlsContext::Purpose::clients));
  }
  resources.lock = TH_TRY(lock_data_folder(config.data_dir));
  TH_TRY(claim_data_folder(config.data_dir, config.id));
  const Digest node = sign(resources.credentials.secret, fmt::format("tallyhost node {}", config.id));
  resources.boot_memory = TH_TRY(open_boot_memory(config.data_dir, node));
  resources.clients = TH_TRY(Listener::bind(loop, config.listen));
  if (config.pg_listen && to_string(*config.pg_listen) != to_string(config.listen))
    resources.postgres = TH_TRY(Listener::bind(loop, *config.pg_listen));
  resources.peers = TH_TRY(Listener::bind(loop, config.peer_listen));
  return resources;
}

NodeOptions node_options(const NodeConfig& config, const Resources& resources) {
  const Address peers = config.advertise.value_or(Address{config.peer_listen.host, resources.peers->port()});
  const Address clients{is_wildcard(config.listen) ? peers.host : config.listen.host, resources.clients->port()};
  const std::string url = (resources.client_tls ? "https://" : "http://") + to_string(clients);
  NodeOptions options;
  options.cluster.profile = {.address = to_string(peers),
                             .url = config.url.empty() ? url : config.url,
                             .zone = config.zone,
                             .role = config.role};
  options.cluster.seeds = config.seeds;
  options.cluster.standalone = config.standalone;
  options.api.formation_token = sha256(formation_token(resources.credentials.secret));
  options.api.monitoring_token = sha256(monitoring_token(resources.credentials.secret));
  options.api.find_zone = find_system_zone;
  options.fetch_headers = fetch_headers;
  options.open_store = [key = resources.archive_key](const std::string& place) -> Result<std::shared_ptr<ObjectStore>> {
    const char* const mark = std::getenv(kCopyMarkVariable);  // NOLINT(concurrency-mt-unsafe): never set here.
    if (std::error_code error; mark != nullptr && (std::filesystem::exists(mark, error) || error))
      return fail(Code::conflict, "copied",
                  "a copy of a cluster keeps no archive until `tallyhost cluster up` succeeds");
    constexpr Duration kPatience = 3s;  // After that the archiver shows the cause, and tries again itself.
    if (place.starts_with('/') || is_s3(place)) return with_key(TH_TRY(open_object_store(place, kPatience)), key);
    return fail(Code::bad_request, "bad_destination",
                "an archive needs the absolute path of a folder, or s3://BUCKET/PREFIX");
  };
  return options;
}

// Clients must not be able to use up the descriptors that the log and the peers need.
void fit_connections(Limits& limits, NodeRole role) {
  // It opens no blocks. This is for three lanes to each of a thousand peers, their handshakes, and its own files.
  constexpr std::uint64_t kMostOtherFilesOfAGateway = 6144;
  const std::uint64_t files = raise_file_limit();
  reserve_descriptors(std::min(files, 2 * limits.http_connections));
  const std::uint64_t most = files - std::min(files / 2, role == NodeRole::gateway ? kMostOtherFilesOfAGateway : files);
  if (limits.http_connections <= most) return;
  limits.http_connections = most;
  log::info("this process may open only {} files, so it takes {} connections from clients", files, most);
}

[[noreturn]] void halt(const Error& cause) {
  log::error("halting: {}", cause.detail);
  finish_logging();
  _exit(exit_status_of(cause));
}

// The real Env, and a node on it. Members are destroyed from the last to the first, once no thread runs.
class Runtime {
 public:
  Runtime(EventLoop& loop, const NodeConfig& config, Resources& resources, const NodeOptions& options)
      : loop_(loop),
        data_dir_(config.data_dir),
        listeners_{resources.peers.get(), resources.clients.get()},
        pools_(loop, config.cores),
        io_(loop, IoThreads::count_for(config.cores, config.role == NodeRole::gateway)),
        disk_(config.data_dir),
        boot_memory_(resources.boot_memory),
        key_values_(config.data_dir / "results", config.limits),
        compiler_(config.limits, config.data_dir / "compile"),
        network_(io_, config.limits, metrics_, std::move(resources.peers),
                 {config.id, options.cluster.profile.address, resources.credentials, config.cores,
                  marked(this_release()), halt}),
        server_(io_, config.limits, metrics_, std::move(resources.clients), resources.client_tls),
        env_{config.id,    config.limits, loop,      pools_,   network_, disk_,
             boot_memory_, key_values_,   compiler_, metrics_, halt} {
    if (resources.postgres) listeners_.push_back(resources.postgres.get());
    if (config.serves_postgres) server_.serve_postgres(std::move(resources.postgres));
    // A single compiler generates code on four threads too. Beyond those, half of the cores are left to calls.
    if (config.cores >= 4 && config.memory_bytes >= 2_GiB)
      compiler_.spread_over(std::clamp<std::size_t>(config.cores / 2, 4, 8));
    if (resources.credentials.tls) {
      certificate_ends_s_ = resources.credentials.tls->expires_at_s();
      metrics_
          .gauge("certificate_expiry_time_seconds",
                 "When this node's certificate or an authority's first expires, since the Unix epoch.")
          .Set(static_cast<double>(*certificate_ends_s_));
    }
  }

  ~Runtime() {
    io_.stop();
    compiler_.stop();
    key_values_.interrupt();
    pools_.stop_all_but(Pool::archive);
    watchdog_.hurry("the archive", kLongestArchiveCall, [this] { pools_.stop(Pool::archive); });
    pools_.stop();
    loop_.drop_tasks();
    node_.reset();
    unreadable_log_.reset();
    loop_.drop_tasks();
  }

  Result<> run(NodeOptions options, std::uint64_t memory_bytes) {
    const MemoryWatch memory(memory_bytes, metrics_);
    const SpareTimeBudget::Watch budget(
        metrics_, [this] { return pools_.calls_fill_cores() || disk_.read_delay_exceeds(kQueuedRead); });
    const StopSignal signal(loop_, [this] { stop(); });
    options.inspect_machine = [this](NodeReport& report) {
      report.certificate_ends_s = certificate_ends_s_;
      report.unreached = network_.undialable();
      report.of_other_wire_version = network_.of_other_wire_version();
    };
    node_ = TH_TRY(Node::open(env_, options));
    // A full disk must not keep a node from starting. Its log still tells whose the folder is.
    if (const Result<> marked = mark_data_folder(data_dir_, env_.self); !marked) log::warn("{}", marked.error().detail);
    take_word(data_dir_);
    heed_word(std::getenv(kVouchedVariable) != nullptr);  // NOLINT(concurrency-mt-unsafe): never set here.
    // Only now: during recovery, a refusal sends peers and clients elsewhere at once, where a queue would hold them.
    for (Listener* const listener : listeners_) TH_TRY(listener->listen());
    server_.start(node_->http());
    const ProcessMonitor monitor(loop_, metrics_);
    log::info("serving clients at {} and peers at {}", options.cluster.profile.url, options.cluster.profile.address);
    loop_.run();
    return {};
  }

  // Returns whether another start is worth it.
  Result<bool> deal_with_unreadable_log() {
    bool worth_a_start = false;
    const StopSignal signal(loop_, [this] { loop_.stop(); });
    unreadable_log_.emplace(env_, [&](bool outcome) {
      worth_a_start = outcome;
      loop_.stop();
    });
    TH_TRY(listeners_[0]->listen());
    loop_.run();
    return worth_a_start;
  }

 private:
  void heed_word(bool given) {
    if (given) {
      log::info("the operator vouches for this data folder");
      node_->cluster().vouch();
    }
    loop_.start_timer(kWordPoll, [this] {
      offload(env_, Pool::storage, [this] { return take_word(data_dir_); }, [this](bool taken) { heed_word(taken); });
    });
  }

  void stop() {
    log::info("stopping");
    watchdog_.start(kLongestStop);
    node_->prepare_to_stop([this, deadline = loop_.now() + kLongestSending] {
      server_.finish_answers(deadline, [this] { loop_.stop(); });
    });
  }

  StopWatchdog watchdog_;  // It outlasts the threads that it waits for.
  EventLoop& loop_;
  const std::filesystem::path data_dir_;
  std::vector<Listener*> listeners_;
  Metrics metrics_;
  ThreadPools pools_;
  IoThreads io_;
  PosixFiles disk_;
  PosixFiles boot_memory_;
  RocksStore key_values_;
  ProcessCompiler compiler_;
  PeerNetwork network_;
  HttpServer server_;
  Env env_;
  std::optional<std::int64_t> certificate_ends_s_;
  std::unique_ptr<Node> node_;
  std::optional<UnreadableLog> unreadable_log_;
};

// A node that has failed to open leaves parts of itself behind, so each stage of a start has all of this anew.
struct Stage {
  EventLoop loop;
  Resources resources;
  NodeOptions options;
};

Result<std::unique_ptr<Stage>> set_stage(const NodeConfig& config) {
  auto stage = std::make_unique<Stage>();
  stage->resources = TH_TRY(acquire(stage->loop, config));
  stage->options = node_options(config, stage->resources);
  return stage;
}

Result<> run_on(std::unique_ptr<Stage> stage, const NodeConfig& config) {
  const auto runtime = [&] { return Runtime(stage->loop, config, stage->resources, stage->options); };
  Result<> outcome = runtime().run(stage->options, config.memory_bytes);
  if (outcome || outcome.error().reason != kUnreadableLog) return outcome;
  stage.reset();
  stage = TH_TRY(set_stage(config));
  if (!TH_TRY(runtime().deal_with_unreadable_log())) return outcome;
  stage.reset();
  stage = TH_TRY(set_stage(config));
  return runtime().run(stage->options, config.memory_bytes);
}

}  // namespace

int exit_status_of(const Error& cause) { return cause.reason == kWrongFolder || cause.reason == kOtherLevel ? 2 : 1; }

Result<> run_node(NodeConfig config) {
  std::ignore = std::signal(SIGHUP, SIG_IGN);  // A closed terminal or a rotation of logs must not end a node.
  allow_huge_pages(false);
  TH_TRY(check_config(config));
  config.data_dir = std::filesystem::absolute(config.data_dir);
  if (config.cores == 0) config.cores = available_cores();
  if (config.memory_bytes == 0) config.memory_bytes = available_memory_bytes();
  MemoryWatch::set_bound(config.memory_bytes);
  auto stage = TH_TRY(set_stage(config));
  // The same after a restart, for the sake of locators.
  set_hash_secret(to_hex(sign(stage->resources.credentials.secret, fmt::format("tallyhost hashes {}", config.id))));

  start_logging(config.id, config.log_level);
  fit_connections(config.limits, config.role);
  const Result<> outcome = run_on(std::move(stage), config);
  if (outcome) log::info("stopped");
  finish_logging();
  return outcome;
}

}  // namespace th
