#include "cli/standby_command.h"

#include <thread>

#include "cli/cluster_view.h"
#include "cli/commands.h"
#include "cli/json_client.h"
#include "cli/printing.h"

namespace th {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 200ms;
constexpr Duration kPatience = 60s;  // With one trouble, or with a cluster that does not answer.

struct Arguments {
  ClientOptions client;
  bool without_archive = false;
};

Result<ClusterView::Standby> await(Client& client, const std::function<bool(const ClusterView::Standby&)>& is_done) {
  client.outlast_restarts();
  for (auto well_at = Clock::now();; std::this_thread::sleep_for(kPollInterval)) {
    const std::optional<ClusterView::Standby> standby = TH_TRY(view_cluster(client, kPatience)).standby;
    if (!standby) continue;  // This node has yet to hear.
    if (is_done(*standby)) return *standby;
    if (standby->trouble.empty()) well_at = Clock::now();
    if (Clock::now() - well_at < kPatience) continue;
    return fail(Code::failed, "standby_held_up", "the standby is held up, and keeps trying: {}",
                printable(standby->trouble));
  }
}

Result<> promote(const Arguments& arguments) {
  Client client = TH_TRY(Client::open(arguments.client));
  TH_TRY(client.change(
      {"POST", "/v1/standby/promotion", {}, Json{{"without_archive", arguments.without_archive}}.dump()}));
  const ClusterView::Standby ended =
      TH_TRY(await(client, [](const auto& standby) { return standby.state == "promoted"; }));
  if (ended.has_all) {
    fmt::print("This cluster is the primary. The old one has handed over, and nothing is lost.\n");
  } else {
    fmt::print("This cluster is the primary. Writes and results after {} may be missing.\n", printable(ended.time));
    fmt::print("The old primary has not handed over, so make sure that it stays stopped.\n");
    fmt::print("No row expires here until you confirm the retentions with: tallyhost accept-time\n");
  }
  fmt::print("It keeps no archive yet. Start one in a new place with: tallyhost archive start DEST\n");
  return {};
}

}  // namespace

Result<> follow_archive(const ClientOptions& options, const std::string& source) {
  const std::string place = TH_TRY(absolute_place(source));
  Client client = TH_TRY(Client::open(options));
  TH_TRY(client.change({"PUT", "/v1/standby", {}, Json{{"source", place}}.dump()}));
  const ClusterView::Standby current =
      TH_TRY(await(client, [&](const auto& standby) { return standby.source == place && standby.is_current; }));
  fmt::print("This cluster is the standby of {}, has its state of {}, and keeps itself current.\n", place,
             printable(current.time));
  return {};
}

void add_promote_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("promote", "Make a standby the primary, and stop the old one for good");
  const auto arguments = std::make_shared<Arguments>();
  add_client_options(command, arguments->client);
  command.add_flag("--without-archive", arguments->without_archive,
                   "Do not tell the old primary: for a drill, or if the archive is out of reach");
  on_run(command, [arguments] { return promote(*arguments); });
}

}  // namespace th
