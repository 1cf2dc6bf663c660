#include "cluster/status/diagnosis.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/contains.h"
#include "catalog/restore.h"
#include "catalog/upgrade.h"
#include "cluster/routing/drift.h"

namespace th {
namespace {

constexpr std::size_t kMostListed = 10;
constexpr std::uint64_t kLowDiskBytes = 1_GiB;  // Above the reserve.
constexpr Duration kMostExpiryLag = 1h;         // Each stop of the whole cluster adds its length, and up to a minute.
constexpr std::uint32_t kFewFailures = 2;       // As one failover may cause.
constexpr Duration kCertificateNotice = 30 * 24h;  // As in the shipped alert.

std::string roughly(Duration span) {
  if (span >= 48h) return fmt::format("{} days", (span + 12h) / 24h);
  if (span >= 2h) return fmt::format("{} hours", (span + 30min) / 1h);
  return span >= 2min ? fmt::format("{} minutes", (span + 30s) / 1min) : fmt::format("{} seconds", span / 1s);
}

template <class Ids>
std::string listed(std::string_view noun, const Ids& ids) {
  const std::size_t shown = std::min(ids.size(), kMostListed);
  const std::vector<typename Ids::value_type> first(ids.begin(), std::next(ids.begin(), shown));
  const std::string more = shown < ids.size() ? fmt::format(" and {} more", ids.size() - shown) : "";
  return fmt::format("{}{} {}{}", noun, ids.size() == 1 ? "" : "s", fmt::join(first, ", "), more);
}

std::string name_groups(const std::vector<GroupId>& groups) {
  std::vector<std::string> parts;
  std::vector<PartitionId> partitions;
  std::size_t results = 0;
  for (const GroupId group : groups) {
    if (group == kCatalogGroup) parts.emplace_back("the catalog");
    if (kind_of(group) == GroupKind::results) ++results;
    if (kind_of(group) == GroupKind::partition) partitions.push_back(partition_of(group));
  }
  if (results > 0) parts.push_back(fmt::format("{} of {} result groups", results, kResultGroups));
  if (!partitions.empty()) parts.push_back(listed("partition", partitions));
  return fmt::format("{}", fmt::join(parts, "; "));
}

class Examiner {
 public:
  Examiner(const Catalog& catalog, const ClusterReport& report, const Limits& limits)
      : catalog_(catalog), report_(report), limits_(limits) {}

  std::vector<Problem> run() && {
    if (catalog_.restoring && !catalog_.is_standby()) {
      add("critical", fmt::format("The restore of backup {} is not finished", catalog_.restoring->backup),
          "Requests are refused until it is. If it was cut short, run tallyhost restore again.");
    }
    unvouched();
    undeclared();
    leaderless();
    unsound();
    disputed();
    artifacts();
    certificates();
    failing_calls();
    unreachable();
    links();
    strained();
    clocks();
    held_expiry();
    thin();
    zones();
    in_progress();
    upgrade();
    std::ranges::stable_partition(problems_, [](const Problem& problem) { return problem.severity == "critical"; });
    return std::move(problems_);
  }

 private:
  template <class Test>
  std::vector<NodeId> nodes_where(Test test) const {
    std::vector<NodeId> nodes;
    for (const NodeReport& node : report_.nodes) {
      const NodeInfo* info = catalog_.find(node.id);
      if (info != nullptr && info->state != NodeState::removed && test(node, info->state)) nodes.push_back(node.id);
    }
    return nodes;
  }

  template <class Test>
  void about_nodes(std::string_view severity, std::string_view what, std::string advice, Test test) {
    const std::vector<NodeId> nodes = nodes_where(test);
    if (!nodes.empty()) add(severity, fmt::format("{}: {}", what, listed("node", nodes)), std::move(advice));
  }

  template <class Test>
  void about_groups(std::string_view severity, std::string_view what, std::string advice, Test test) {
    std::vector<GroupId> groups;
    for (GroupId id; id.value < report_.groups.size(); id = id.next()) {
      if (test(id, report_.groups[id.value])) groups.push_back(id);
    }
    if (!groups.empty()) add(severity, fmt::format("{} for {}", what, name_groups(groups)), std::move(advice));
  }

  // Those that the plan counts on, and that may hold a group of this kind.
  std::vector<NodeId> eligible(GroupKind kind) const {
    std::vector<NodeId> nodes;
    for (const auto& [id, node] : catalog_.nodes) {
      const bool stays = node.state == NodeState::active || node.state == NodeState::absent;
      if (stays && (node.profile.role == NodeRole::data || kind == GroupKind::results)) nodes.push_back(id);
    }
    return nodes;
  }

  void add(std::string_view severity, std::string what, std::string advice) {
    problems_.push_back({std::string(severity), std::move(what), std::move(advice)});
  }

  // Once the catalog has a leader, that vouches for all other groups.
  void unvouched() {
    const GroupReport& keepers = report_.groups.at(kCatalogGroup.value);
    about_nodes("critical", "No other node can tell whether the data folder is an old copy",
                "If it is the node's latest, run on that machine: tallyhost folder vouch DATA_DIR. If other nodes or "
                "disks have joined since it was copied, start those instead.",
                [&](const NodeReport& node, NodeState) {
                  return !keepers.hint.leader && contains(keepers.unvouched, node.id);
                });
  }

  // After an interrupted rescue, the catalog's leader may grant no lease, and then no node can check a token either.
  std::string declaration(const std::set<NodeId>& nodes) const {
    const bool checks_tokens =
        report_.groups.at(kCatalogGroup.value).hint.leader && std::ranges::any_of(report_.nodes, &NodeReport::in_touch);
    return fmt::format("tallyhost declare-lost {}{}", fmt::join(nodes, " "),
                       checks_tokens ? "" : " --secret-file FILE");
  }

  void undeclared() {
    std::set<NodeId> nodes;
    for (const GroupReport& group : report_.groups) {
      if (!group.hint.leader) nodes.insert(group.undeclared.begin(), group.undeclared.end());
    }
    about_groups("critical", "No single command has named all the lost disks",
                 fmt::format("Lost or earlier disks of {} may hold acknowledged writes. Put back any that you still "
                             "have. If all are gone for good, run: {}",
                             listed("node", nodes), declaration(nodes)),
                 [](GroupId, const GroupReport& group) { return !group.hint.leader && !group.undeclared.empty(); });
  }

  void leaderless() {
    const std::vector<NodeId> away = nodes_where([](const NodeReport& node, NodeState) { return !node.reachable; });
    std::vector<GroupId> minority;
    std::vector<GroupId> in_doubt;
    std::vector<GroupId> diskless;
    std::vector<GroupId> other;
    std::set<NodeId> needed;
    std::set<NodeId> awaited;
    std::set<NodeId> gone;  // Separate commands do not add up, so the advice names them all.
    const bool needs_word = !report_.groups.at(kCatalogGroup.value).unvouched.empty();
    for (GroupId id; id.value < report_.groups.size(); id = id.next()) {
      const GroupReport& group = report_.groups[id.value];
      if (group.hint.leader) continue;
      std::vector<NodeId> missing = group.replicas;
      std::erase_if(missing, [&](NodeId node) { return !contains(away, node); });
      gone.insert(missing.begin(), missing.end());
      gone.insert(group.replaced.begin(), group.replaced.end());
      if (missing.size() * 2 >= group.replicas.size()) {
        minority.push_back(id);
        needed.insert(missing.begin(), missing.end());
      } else if (!group.undeclared.empty() || (needs_word && group.awaited.empty() && !group.unvouched.empty())) {
        continue;  // See undeclared() and unvouched().
      } else if (group.awaited.empty() && group.replaced.size() * 2 >= group.replicas.size()) {
        diskless.push_back(id);
      } else {
        (group.awaited.empty() ? other : in_doubt).push_back(id);
        awaited.insert(group.awaited.begin(), group.awaited.end());
      }
    }
    gone.insert(awaited.begin(), awaited.end());
    const std::string command = declaration(gone);
    if (!minority.empty()) {
      add("critical", "No majority of replicas is running for " + name_groups(minority),
          fmt::format("Bring back {}, with the data folders intact. If the disks are gone for good, see \"A lost "
                      "majority\" in recovery.md.",
                      listed("node", needed)));
    }
    if (!in_doubt.empty()) {
      add("critical", "Replicas that cannot prove their disks whole are waiting, for " + name_groups(in_doubt),
          fmt::format("They need the old disk of {}. Bring it back or, if {} gone for good, run: {}",
                      listed("node", awaited),
                      gone.size() == 1 ? "it is" : "the disks of " + listed("node", gone) + " are", command));
    }
    if (!diskless.empty()) {
      add("critical", "Most replicas have lost their disks, for " + name_groups(diskless),
          "Start those nodes on their earlier data folders. If all are gone for good, see \"A lost majority\" in "
          "recovery.md, and run: " +
              command);
    }
    if (!other.empty()) {
      add("critical", "No leader for " + name_groups(other),
          "An election takes under a second. If this lasts, check the network between the replicas, and that most of "
          "them still have their data folders.");
    }
  }

  static bool lacks_successor(const GroupReport& group) {
    return group.sound.empty() && contains(group.damaged, group.hint.leader);
  }

  // While a group cannot commit, no replica counts as sound, though its files may be whole.
  bool ruined(const GroupReport& group) const {
    if (group.damaged.empty() || !group.sound.empty()) return false;
    if (group.hint.leader && !lacks_successor(group)) return false;
    return std::ranges::none_of(report_.nodes, [&](const NodeReport& node) {
      return node.reachable && contains(group.replicas, node.id) && !contains(group.damaged, node.id) &&
             !contains(group.replaced, node.id);
    });
  }

  void unsound() {
    about_groups(
        "critical", "No running replica can read its files",
        "Start any node that has another replica. The nodes' logs name the files: put them back, or restore a backup.",
        [&](GroupId, const GroupReport& group) { return ruined(group); });
    about_groups("critical", "The leader cannot read its files, and no other replica is up to date",
                 "One takes over if it can catch up. Start any node that has another replica, and check the logs and "
                 "the free disk of those that run. If none catches up, put back the files that the leader's log "
                 "names, or else restore a backup.",
                 [&](GroupId, const GroupReport& group) { return lacks_successor(group) && !ruined(group); });
    about_groups("critical", "The leader cannot commit or apply",
                 "Check the logs and the free disk of its replicas' nodes, and the network between them.",
                 [&](GroupId, const GroupReport& group) { return group.stalled && !ruined(group); });
    std::set<NodeId> nodes;
    std::set<NodeId> aside;
    std::set<NodeId> unseeded;
    for (const GroupReport& group : report_.groups) {
      aside.insert(group.set_aside.begin(), group.set_aside.end());
      unseeded.insert(group.unseeded.begin(), group.unseeded.end());
      if (!ruined(group)) nodes.insert(group.damaged.begin(), group.damaged.end());
    }
    about_groups("critical",
                 fmt::format("A replica on {} contradicts its leader, and is set aside", listed("node", aside)),
                 "It may hold acknowledged writes that the others lack. Stop every such node first, and keep its data "
                 "folder. Then start each on an empty one.",
                 [](GroupId, const GroupReport& group) { return !group.set_aside.empty(); });
    about_nodes("warning", "Too few other nodes have answered to tell whether the disk is an old one",
                "Start the other nodes, and check that its seeds are right.",
                [&](const NodeReport& node, NodeState) { return unseeded.contains(node.id); });
    about_groups(
        "warning", fmt::format("A replica on {} is damaged", listed("node", nodes)),
        "It is copied again from a peer, if its disk has room. Stop no other node until it is, and check that disk.",
        [&](GroupId, const GroupReport& group) { return !group.damaged.empty() && !ruined(group); });
  }

  void disputed() {
    constexpr const char* kCause = "A rescue under a release before 0.3.0 left two accounts of ";
    if (!catalog_.disputed_services.empty()) {
      add("critical", kCause + listed("service", catalog_.disputed_services),
          "Calls are refused. Deploy the version that should be live, or remove the service.");
    }
    if (!catalog_.disputed_tables.empty()) {
      add("warning", kCause + listed("table", catalog_.disputed_tables),
          "The rows are kept. Put the schema that the table should have, or drop it.");
    }
  }

  void artifacts() {
    const std::vector<NodeId>& keepers = catalog_.placement.at(kCatalogGroup.value);
    std::map<Digest, std::vector<NodeId>> lacking;
    std::map<Digest, std::vector<NodeId>> failing;
    for (const NodeReport& node : report_.nodes) {
      for (const Digest& native : node.unloadable) failing[native].push_back(node.id);
      if (!contains(keepers, node.id)) continue;
      for (const Digest& artifact : node.stock.missing) lacking[artifact].push_back(node.id);
    }
    for (const auto& [name, service] : catalog_.services) {
      if (const std::vector<NodeId>& nodes = failing[service.versions.back().native]; !nodes.empty()) {
        add("critical", fmt::format("Service {} cannot be loaded on {}", name, listed("node", nodes)),
            "Their logs have the cause. If its files are lost, deploy it again.");
      }
      std::set<std::uint32_t> numbers;
      std::set<NodeId> nodes;
      for (const ServiceVersion& version : service.versions) {
        for (const Digest& artifact : {version.artifact, version.native}) {
          if (!lacking[artifact].empty()) numbers.insert(version.number);
          nodes.insert(lacking[artifact].begin(), lacking[artifact].end());
        }
      }
      if (nodes.empty()) continue;
      add("warning",
          fmt::format("Files of service {}, {}, are missing on {}", name, listed("version", numbers),
                      listed("node", nodes)),
          "They are fetched from any running node that has them, a removed one included. If none has, backups and "
          "rollbacks fail: deploy the same .wasm again, or remove the service and deploy it anew. A silent node that "
          "is draining is not removed meanwhile, unless it is declared lost.");
    }
  }

  void certificates() {
    const auto ends_within = [](const NodeReport& node, Duration span) {
      return node.certificate_ends_s && *node.certificate_ends_s <= (Duration(node.wall_us) + span) / 1s;
    };
    about_nodes("critical", "The certificate, or its authority's, has expired",
                "New connections are refused. Renew it on each of these nodes, then restart them together and before "
                "any other: a renewed node refuses those that are not.",
                [&](const NodeReport& node, NodeState) { return ends_within(node, 0s); });
    about_nodes("warning",
                fmt::format("The certificate, or its authority's, expires within {}", roughly(kCertificateNotice)),
                "Renew it and restart the node.", [&](const NodeReport& node, NodeState) {
                  return ends_within(node, kCertificateNotice) && !ends_within(node, 0s);
                });
  }

  void links() {
    const std::vector<NodeId> running = nodes_where([](const NodeReport& node, NodeState) { return node.reachable; });
    std::map<NodeId, std::set<NodeId>> failing;
    for (const NodeReport& node : report_.nodes) {
      for (const NodeId peer : node.unreached) {
        if (contains(running, peer)) failing[peer].insert(node.id);
      }
    }
    for (const auto& [peer, nodes] : failing | std::views::take(kMostListed)) {
      add("warning", fmt::format("Node {} is running, but {} cannot connect to it", peer, listed("node", nodes)),
          "Check its advertised address, the certificates, and the network between them. Requests take other ways "
          "meanwhile.");
    }
    if (!report_.groups.at(kCatalogGroup.value).hint.leader) return;
    about_nodes("warning", "Running, but out of touch with the catalog's leader",
                "If this lasts, check the network between it and the other nodes.",
                [](const NodeReport& node, NodeState state) {
                  return node.ready && !node.looping && (!node.in_touch || !expected_up(state));
                });
  }

  // A route is named once a tenth of its latest calls have failed.
  void failing_calls() {
    std::map<std::string, RecentCalls> routes;
    for (const NodeReport& node : report_.nodes) {
      for (const auto& [route, calls] : node.calls) {
        routes[route].count += calls.count;
        for (const auto& [reason, count] : calls.failures) routes[route].failures[reason] += count;
      }
    }
    for (const auto& [route, calls] : routes) {
      std::uint32_t failed = 0;
      for (const auto& [reason, count] : calls.failures) failed += count;
      if (failed <= kFewFailures || failed * 10 < calls.count) continue;
      const auto commonest =
          std::ranges::max_element(calls.failures, {}, [](const auto& entry) { return entry.second; });
      add(failed * 2 >= calls.count ? "critical" : "warning",
          fmt::format("{} of the latest {} calls to {} failed, most often with {}", failed, calls.count, route,
                      commonest->first),
          "A refusal's detail names its cause. For slow calls, run: tallyhost call --explain --deadline-ms 10000");
    }
  }

  void unreachable() {
    std::set<NodeId> foreign;
    for (const NodeReport& node : report_.nodes)
      foreign.insert(node.of_other_wire_version.begin(), node.of_other_wire_version.end());
    about_nodes("warning", "Running a release with another wire version",
                "A release before 0.7.0 cannot run beside others. Start all nodes on the newer release.",
                [&](const NodeReport& node, NodeState) { return !node.reachable && foreign.contains(node.id); });
    const auto patience_s = std::chrono::duration_cast<std::chrono::seconds>(limits_.replace_absent_after).count();
    about_nodes("warning", "Not answering",
                fmt::format("Start it again. After {} s of silence its replicas are made again on other nodes, if "
                            "there are enough.",
                            patience_s),
                [](const NodeReport& node, NodeState state) { return !node.reachable && state != NodeState::dead; });
    about_nodes(
        "warning", "Given up for dead",
        "Start it again, on an empty folder if its disk was declared lost, or retire it with: tallyhost drain ID",
        [](const NodeReport& node, NodeState state) { return !node.reachable && state == NodeState::dead; });
    about_nodes("warning", "Restarting again and again",
                "Its log tells why it stops. It takes part again once it has run for a while.",
                [](const NodeReport& node, NodeState) { return node.looping; });
    about_nodes("warning", "Running on a disk that the catalog has not admitted",
                "It joins once the catalog has a leader without it.",
                [](const NodeReport& node, NodeState) { return node.reachable && !node.joined; });
  }

  void strained() {
    std::set<std::uint64_t> reserves_bytes;
    for (const NodeReport& node : report_.nodes) reserves_bytes.insert(node.reserve_bytes);
    for (const std::uint64_t reserve_bytes : reserves_bytes) {
      about_nodes("warning", "Little disk is free",
                  fmt::format("Writes are refused below {} MiB. Free some space, drop a table or add nodes.",
                              reserve_bytes / 1_MiB),
                  [&](const NodeReport& node, NodeState) {
                    return node.reachable && node.reserve_bytes == reserve_bytes &&
                           node.free_bytes < reserve_bytes + kLowDiskBytes;
                  });
    }
    about_nodes("warning", "Much slower than the others, and so not leading",
                "Check its CPU, disk and network. It leads again once it has kept up for a while.",
                [](const NodeReport& node, NodeState) { return node.slow; });
  }

  // The clock nearest to the catalog's time is taken for right, since that time cannot jump.
  void clocks() {
    std::vector<NodeReport> running = report_.nodes;
    std::erase_if(running, [](const NodeReport& node) { return !node.reachable; });
    if (running.empty()) return;
    const NodeReport right = std::ranges::min(
        running, {}, [&](const NodeReport& node) { return std::abs(node.wall_us - catalog_.time_us); });
    std::map<std::string, std::vector<NodeId>> skewed;
    for (const NodeReport& node : running) {
      const Duration skew(node.wall_us - right.wall_us);
      if (std::chrono::abs(skew) <= cluster::kMostSkew) continue;
      skewed[roughly(std::chrono::abs(skew)) + (skew > 0us ? " ahead of" : " behind")].push_back(node.id);
    }
    for (const auto& [how, nodes] : skewed) {
      add("warning", fmt::format("Clock skew, {} node {}: {}", how, right.id, listed("node", nodes)),
          "Set the clocks right. Rows expire by the time that most nodes' clocks have reached.");
    }
    const auto is_before = [&](const NodeReport& node) {
      return Duration(catalog_.time_us - node.wall_us) > cluster::kMostSkew;
    };
    if (2 * std::ranges::count_if(running, is_before) > std::ssize(running)) {
      add("warning", "The time up to which rows may expire is ahead of most clocks",
          "Clocks that jump ahead would expire rows. Set the clocks right, and run: tallyhost accept-time");
    }
    const Duration lag(right.wall_us - catalog_.time_us);
    const bool expiring =
        std::ranges::any_of(catalog_.tables, [](const auto& table) { return table.second.schema.retention_s > 0; });
    if (expiring && catalog_.time_us != 0 && lag > kMostExpiryLag + limits_.expire_rows_interval) {
      add("warning", fmt::format("The clocks are {} ahead of the time by which rows expire", roughly(lag)),
          "The clocks have jumped, or most nodes were stopped. If the clocks are right, run: tallyhost accept-time");
    }
  }

  void held_expiry() {
    if (catalog_.held_tables->empty()) return;
    add("warning", "No row expires since the restore or rescue: " + listed("table", *catalog_.held_tables),
        kAdviceOnHeldTables);
  }

  void thin() {
    const std::size_t data_nodes = std::ranges::count_if(catalog_.nodes, [](const auto& node) {
      return node.second.profile.role == NodeRole::data && node.second.state != NodeState::removed;
    });
    if (data_nodes < catalog_.replicas) {
      add("warning", fmt::format("Each partition has {} of {} replicas", data_nodes, catalog_.replicas),
          "Add nodes. Until then, one lost disk loses data or stops the cluster.");
    }
    // A moving group may have learners, and a new voter that is still settling in, beside a full set of sound ones.
    const std::size_t width = std::min<std::size_t>(catalog_.replicas, eligible(GroupKind::partition).size());
    about_groups("warning", "A replica is missing or behind",
                 "Running nodes catch up by themselves, if their disks have room. Stop no other node until they have.",
                 [&](GroupId id, const GroupReport& group) {
                   if (!group.hint.leader) return false;
                   if (group.sound.size() < std::max(width, catalog_.placement[id.value].size())) return true;
                   const auto votes = [&](NodeId node) { return contains(group.replicas, node); };
                   return catalog_.moving.contains(id) ? std::ranges::any_of(group.lagging, votes)
                                                       : !group.lagging.empty();
                 });
  }

  // Groups that are moving are named as such.
  void zones() {
    std::map<std::pair<GroupKind, std::size_t>, std::size_t> shares;
    about_groups("warning", "One zone holds more replicas than it must",
                 "They move by themselves to nodes of the other zones, if those are running and have room.",
                 [&](GroupId id, const GroupReport& group) {
                   if (!group.hint.leader || catalog_.moving.contains(id)) return false;
                   const std::size_t width = group.replicas.size();
                   const auto [share, added] = shares.try_emplace({kind_of(id), width});
                   if (added) {
                     const std::vector<NodeId> nodes = eligible(kind_of(id));
                     share->second = nodes.size() < width ? width : catalog_.zone_share(nodes, width);
                   }
                   std::map<std::string_view, std::size_t> in_zone;
                   return std::ranges::any_of(group.replicas, [&](NodeId voter) {
                     const NodeInfo* node = catalog_.find(voter);
                     return node != nullptr && ++in_zone[node->profile.zone] > share->second;
                   });
                 });
  }

  void in_progress() {
    const bool any_cold =
        std::ranges::any_of(report_.nodes, [](const NodeReport& node) { return node.cold && !node.ready; });
    about_nodes("notice", "Catching up", any_cold ? "Its caches are still cold, so stop no other node yet." : "Wait.",
                [](const NodeReport& node, NodeState) { return node.reachable && node.joined && !node.ready; });
    const bool has_too_few = eligible(GroupKind::partition).size() < catalog_.replicas;
    about_nodes(
        "warning", "Too few other data nodes are left for the drain to end",
        "Keep it running. Start the dead nodes again, or add a node.", [&](const NodeReport& node, NodeState state) {
          return has_too_few && state == NodeState::draining && catalog_.find(node.id)->profile.role == NodeRole::data;
        });
    about_nodes("notice", "Draining", "Stop it once its state is removed.",
                [](const NodeReport&, NodeState state) { return state == NodeState::draining; });
    if (!catalog_.moving.empty()) add("notice", fmt::format("{} groups are moving", catalog_.moving.size()), "Wait.");
    for (const auto& [name, job] : catalog_.table_jobs) {
      add("notice", fmt::format("A change of table {} is under way", name),
          "It ends once every partition has a leader.");
    }
  }

  void upgrade() {
    about_nodes("warning", "Last seen with a release that is too old for the cluster",
                "Install the new release there before you start it.", [&](const NodeReport& node, NodeState state) {
                  return state == NodeState::dead && catalog_.find(node.id)->profile.release.newest < catalog_.level;
                });
    if (coming_level(catalog_) == catalog_.level) return;
    const std::vector<NodeId> behind = nodes_to_upgrade(catalog_);
    if (behind.empty()) {
      return add("notice", "Every node runs the new release, and the upgrade is not finished",
                 "Until it is, the old program can be put back. To finish it, run: tallyhost upgrade finish");
    }
    add("notice", fmt::format("An upgrade is under way. Still on the old release: {}", listed("node", behind)),
        "Restart each with the new program, one at a time, or put the old program back on the others.");
  }

  const Catalog& catalog_;
  const ClusterReport& report_;
  const Limits& limits_;
  std::vector<Problem> problems_;
};

}  // namespace

std::vector<Problem> diagnose(const Catalog& catalog, const ClusterReport& report, const Limits& limits) {
  return Examiner(catalog, report, limits).run();
}

}  // namespace th
