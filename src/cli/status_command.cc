#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "cli/client.h"
#include "cli/cluster_view.h"
#include "cli/commands.h"
#include "cli/printing.h"
#include "os/net/secret.h"

namespace th {
namespace {

// Not `span / 1.0s`, which is a long double: fmt 9 prints 0.96 of that type as "1.".
double seconds_of(Duration span) { return std::chrono::duration<double>(span).count(); }

constexpr Duration kPatience = 5s;
constexpr Duration kLeaseWait = 1s;  // Only a principal's token shows the counts of rows.

std::string readable_size(std::uint64_t bytes) {
  auto amount = static_cast<double>(bytes) / 1024;
  for (const char* unit : {"KiB", "MiB", "GiB"}) {
    if (amount < 1000) return fmt::format("{:.1f} {}", amount, unit);
    amount /= 1024;
  }
  return fmt::format("{:.1f} TiB", amount);
}

std::string condition_of(const ClusterView::Node& node) {
  if (node.state != "active") return node.state;
  if (!node.reachable) return "no answer";
  if (!node.ready) return "starting";
  return node.in_touch ? "ready" : "cut off";
}

void print_guarded(const std::vector<ClusterView::GuardedTable>& tables) {
  std::vector<std::string> closed;
  for (const ClusterView::GuardedTable& table : tables) {
    if (table.is_closed) closed.push_back(printable(table.name));
    if (table.is_being_replaced) {
      fmt::print(
          "\nTable {} is being replaced.\n  It takes no other inserts or updates until that ends, or its command "
          "is stopped. A delete voids the replacement.\n",
          printable(table.name));
    }
    if (!table.mirror.empty()) {
      fmt::print(
          "\nTable {} is a mirror of {}.\n  It takes no other inserts or updates. To allow them, run the command "
          "that follows or loads that source once with --end.\n",
          printable(table.name), printable(table.mirror));
    }
  }
  if (closed.empty()) return;
  fmt::print(
      "\nClosed to loads and followers since a rescue: {}.\n  Calls and HTTP writes go on. Fill each again with "
      "`load --replace` or `follow --copy-again`, or check its rows and use `source adopt` and `source open` for "
      "files, or `follow --skip-lost` for a topic.\n",
      fmt::join(closed, ", "));
}

// Zones, addresses and table names are other people's text.
void print(const ClusterView& view) {
  fmt::print("{} partitions x {} replicas", view.partitions, view.replicas);
  if (view.shows_counts) fmt::print(", {} rows in {}", view.rows, readable_size(view.size_bytes));
  if (view.shows_counts && view.uncounted > 0)
    fmt::print(", and the rows of {} partitions that cannot be counted now", view.uncounted);
  fmt::print("\n\n");
  constexpr std::string_view kRow = "{:>5}  {:<9}  {:<7}  {:<10}  {:<7}  {:>8}  {:>5}  {:>11}  {:>10}  {:>10}  {}\n";
  fmt::print(kRow, "node", "state", "role", "zone", "release", "replicas", "leads", "coordinates", "stored", "free",
             "url");
  for (const ClusterView::Node& node : view.nodes) {
    fmt::print(kRow, node.id.value, printable(condition_of(node)), printable(node.role),
               node.zone.empty() ? "-" : printable(node.zone), node.release.empty() ? "-" : printable(node.release),
               node.replicas, node.leads, node.coordinates, view.shows_counts ? readable_size(node.size_bytes) : "-",
               node.reachable ? readable_size(node.free_bytes) : "-", printable(node.url));
  }
  if (const auto& archive = view.archive) {
    fmt::print("\nThe {}archive in {} {}.\n", archive->encrypted ? "encrypted " : "", printable(archive->destination),
               archive->until.empty() ? "is not known to have a whole base yet"
                                      : fmt::format("reaches to {}, a lag of {:.1f} s", printable(archive->until),
                                                    seconds_of(archive->lag)));
    if (!archive->from.empty()) fmt::print("Its first time is {}.\n", printable(archive->from));
  }
  if (const auto& standby = view.standby; standby && !standby->source.empty()) {
    fmt::print("\nThis is the standby of {}, and {}.\n", printable(standby->source),
               standby->time.empty() ? "it has no whole state yet"
                                     : fmt::format("its state is of {}, a lag of {:.1f} s", printable(standby->time),
                                                   seconds_of(standby->lag)));
  }
  if (!view.sources.empty()) fmt::print("\n");
  for (const FeedReport& feed : view.sources) {
    fmt::print("Table {} {} {}, with a lag of {:.1f} s{}.\n", printable(feed.table),
               feed.copying ? "is copying" : "follows", printable(feed.source), seconds_of(Duration(feed.lag_us)),
               feed.rejected > 0 ? fmt::format("; rejects: {}", feed.rejected) : "");
  }
  print_guarded(view.guarded_tables);
  if (view.problems.empty()) fmt::print("\nAll is well.\n");
  for (const Problem& problem : view.problems) {
    fmt::print("\n{}: {}.\n  {}\n", printable(problem.severity), printable(problem.what), printable(problem.advice));
  }
}

struct Arguments {
  ClientOptions client;
  std::string secret_file;
  bool json = false;
};

// A node that is cut off from the others sees no leaders, and would blame them.
Result<ClusterView> widest_view(Client& client, Duration patience) {
  constexpr std::size_t kMostAsked = 5;
  ClusterView best = TH_TRY(view_cluster(client, patience));
  const std::string first = client.url();
  std::string from = first;
  for (std::size_t asked = 1; asked < std::min(client.node_count(), kMostAsked) && best.leaderless > 0; ++asked) {
    const auto reached = static_cast<std::size_t>(std::ranges::count(best.nodes, true, &ClusterView::Node::reachable));
    if (2 * reached > best.nodes.size()) break;
    client.move_on();
    Result<ClusterView> other = view_cluster(client, patience);
    if (!other || client.url() == first) break;
    if (other->leaderless >= best.leaderless) continue;
    best = *std::move(other);
    from = client.url();
  }
  if (from != first) fmt::print(stderr, "{} reaches few nodes, so this is the view of {}.\n", first, from);
  return best;
}

Result<ClusterView> view_by(ClientOptions options, const std::string& secret_file, Duration patience = kPatience) {
  if (!secret_file.empty()) {
    options.token_file.clear();
    options.token = monitoring_token(TH_TRY(read_secret_file(secret_file)));
  }
  Client client = TH_TRY(Client::open(options));
  return widest_view(client, patience);
}

Result<> status(const Arguments& arguments) {
  const bool knows_secret = arguments.secret_file.empty() && !arguments.client.dir.empty();
  Result<ClusterView> seen = view_by(arguments.client, arguments.secret_file, knows_secret ? kLeaseWait : kPatience);
  if (!seen && knows_secret && seen.error().code == Code::unavailable)
    seen = view_by(arguments.client, arguments.client.dir + "/secret");
  const ClusterView view = TH_TRY(std::move(seen));
  if (arguments.json) {
    fmt::print("{}\n", view.json);
  } else {
    print(view);
  }
  if (view.out_of_service == 0) return {};
  return fail(Code::unavailable, "no_leader", "{} groups have no leader that can serve", view.out_of_service);
}

}  // namespace

void add_status_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("status", "Show the nodes, what is wrong and what to do about it");
  const auto arguments = std::make_shared<Arguments>();
  add_client_options(command, arguments->client);
  command.add_option("--secret-file", arguments->secret_file, "The nodes' secret, for when they cannot check tokens");
  command.add_flag("--json", arguments->json, "Print GET /v1/cluster as it is");
  on_run(command, [arguments] { return status(*arguments); });
}

}  // namespace th
