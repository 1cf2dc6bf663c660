#include <thread>

#include "cli/cluster_view.h"
#include "cli/json_client.h"
#include "cli/printing.h"

namespace th {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 200ms;
// For how long the archive may be held up before a command stops waiting.
constexpr Duration kPatienceOfStart = 60s;
constexpr Duration kPatienceOfStop = 15s;

struct Arguments {
  ClientOptions client;
  std::string destination;
  bool abandon = false;
};

// Waits until the archive holds all that was acknowledged before the call, and returns its latest time.
Result<std::string> catch_up(Client& client, Duration patience) {
  const auto began = Clock::now();
  std::string reached;
  // Set by the first fault since it last got further. Each new try hides the fault for as long as it takes.
  for (auto give_up = Clock::time_point::max();; std::this_thread::sleep_for(kPollInterval)) {
    const auto waited = Clock::now() - began;
    const std::optional<ClusterView::Archive> archive = TH_TRY(view_cluster(client, kPatienceOfStart)).archive;
    if (!archive) return fail(Code::conflict, "no_archive", "it has been stopped");
    if (archive->following && archive->lag <= waited) return archive->until;
    if (archive->until > reached) std::tie(reached, give_up) = std::pair(archive->until, Clock::time_point::max());
    if (archive->trouble.empty()) continue;
    give_up = std::min<Clock::time_point>(give_up, Clock::now() + patience);
    if (Clock::now() < give_up) continue;
    return fail(Code::failed, "archive_behind", "{}", printable(archive->trouble));
  }
}

Result<> start(const Arguments& arguments) {
  const std::string place = TH_TRY(absolute_place(arguments.destination));
  Client client = TH_TRY(Client::open(arguments.client));
  TH_TRY(client.change({"PUT", "/v1/archive", {}, Json{{"destination", place}}.dump()}));
  client.outlast_restarts();
  const Result<std::string> until = catch_up(client, kPatienceOfStart);
  if (!until) {
    return fail(until.error().code, until.error().reason, "the archive is not whole yet: {}; see `tallyhost status`",
                until.error().detail);
  }
  fmt::print("The archive in {} is whole up to {}, and the cluster keeps it current.\n", place, *until);
  return {};
}

Result<> stop(const Arguments& arguments) {
  Client client = TH_TRY(Client::open(arguments.client));
  if (arguments.abandon) {
    TH_TRY(end_archive(client));
    fmt::print("The cluster keeps no archive now. What it kept may lack the latest writes.\n");
    return {};
  }
  const Result<std::string> until = catch_up(client, kPatienceOfStop);
  if (!until && until.error().reason != "no_archive") {
    return fail(until.error().code, until.error().reason,
                "the archive was not stopped, as it may lack the latest writes: {}; mend that, or give --abandon",
                until.error().detail);
  }
  TH_TRY(end_archive(client));
  if (until) {
    fmt::print("The archive ends at {}. Its files stay, and no purge reaches them unless you start it again.\n",
               *until);
  } else {
    fmt::print("The cluster keeps no archive.\n");
  }
  return {};
}

}  // namespace

void add_archive_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("archive", "Keep a copy that can be restored to any time");
  command.require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  add_action(command, "start", "Have the cluster keep an archive, and wait until it is whole", arguments, start)
      .add_option("dest", arguments->destination, "A folder that every node has at this path, or s3://BUCKET/PREFIX")
      ->required();
  add_action(command, "stop", "Wait until the archive has every confirmed write, and add no more", arguments, stop)
      .add_flag("--abandon", arguments->abandon, "Stop at once, whatever the archive lacks");
}

}  // namespace th
