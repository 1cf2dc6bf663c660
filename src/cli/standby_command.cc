#include "cli/standby_command.h"

#include <thread>

#include "archive/standby/marks.h"
#include "cli/cluster_view.h"
#include "cli/commands.h"
#include "cli/json_client.h"
#include "cli/printing.h"

namespace th {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 200ms;
constexpr Duration kTellingInterval = 10s;
constexpr Duration kPatience = 60s;  // With one trouble, or with a cluster that does not answer.

struct Arguments {
  ClientOptions client;
  bool without_archive = false;
};

using Seen = ClusterView::Standby;

// `look` says whether the wait is over.
Result<Seen> await(Client& client, const std::function<Result<bool>(const Seen&)>& look) {
  client.outlast_restarts();
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const std::optional<Seen> standby = TH_TRY(view_cluster(client, kPatience)).standby;
    if (standby && TH_TRY(look(*standby))) return *standby;  // A node may have yet to hear.
  }
}

// It never gives up on a promotion that goes on, since a failure must mean that the primary has not been stopped.
Result<> promote(const Arguments& arguments) {
  Client client = TH_TRY(Client::open(arguments.client));
  TH_TRY(client.change(
      {"POST", "/v1/standby/promotion", {}, Json{{"without_archive", arguments.without_archive}}.dump()}));
  std::string told;
  auto tell_at = Clock::now() + kTellingInterval;
  const Seen ended = TH_TRY(await(client, [&](const Seen& standby) -> Result<bool> {
    if (standby.trouble == archive::other_successor().error().detail) return archive::other_successor();
    const std::string awaited = standby.trouble.empty() ? "the archive has more, or may get more" : standby.trouble;
    if (standby.state != "promoted" && Clock::now() >= tell_at && std::exchange(told, awaited) != awaited) {
      tell_at = Clock::now() + kTellingInterval;
      fmt::print(stderr, "Waiting, also if you end this command: {}.\n", printable(awaited));
      if (!standby.trouble.empty() && !arguments.without_archive)
        fmt::print(stderr, "To do without what is missing, run: tallyhost promote --without-archive\n");
    }
    return standby.state == "promoted";
  }));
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
  auto well_at = Clock::now();
  const Seen current = TH_TRY(await(client, [&](const Seen& standby) -> Result<bool> {
    if (standby.source == place && standby.is_current) return true;
    if (standby.trouble.empty()) well_at = Clock::now();
    if (Clock::now() - well_at < kPatience) return false;
    return fail(Code::failed, "standby_held_up", "the standby is held up, and keeps trying: {}",
                printable(standby.trouble));
  }));
  fmt::print("This cluster is the standby of {}, has its state of {}, and keeps itself current.\n", place,
             printable(current.time));
  return {};
}

void add_promote_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("promote", "Make a standby the primary, and stop the old one for good");
  const auto arguments = std::make_shared<Arguments>();
  add_client_options(command, arguments->client);
  command.add_flag("--without-archive", arguments->without_archive,
                   "Do not tell the old primary: for a drill, or if the archive is stopped or out of reach");
  on_run(command, [arguments] { return promote(*arguments); });
}

}  // namespace th
