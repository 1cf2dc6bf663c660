#include "cluster/diagnosis.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/contains.h"

namespace th {
namespace {

constexpr std::size_t kMostListed = 10;
constexpr std::uint64_t kLowDiskBytes = 1_GiB;  // Above the reserve.
constexpr Duration kMostSkew = 30s;             // Far more than the second or two over which a report reads the clocks.
constexpr Duration kMostExpiryLag = 1h;         // Each stop of the whole cluster adds its length, and up to a minute.
constexpr std::uint32_t kFewFailures = 2;       // As one failover may cause.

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
    if (catalog_.restoring) {
      add("critical", fmt::format("The restore of backup {} is not finished", catalog_.restoring->backup),
          "Requests are refused until it is. If it was cut short, run tallyhost restore again.");
    }
    leaderless();
    failing_calls();
    unreachable();
    strained();
    clocks();
    thin();
    demoted();
    in_progress();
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

  void add(std::string_view severity, std::string what, std::string advice) {
    problems_.push_back({std::string(severity), std::move(what), std::move(advice)});
  }

  void leaderless() {
    const std::vector<NodeId> away = nodes_where([](const NodeReport& node, NodeState) { return !node.reachable; });
    std::vector<GroupId> minority;
    std::vector<GroupId> in_doubt;
    std::vector<GroupId> other;
    std::set<NodeId> needed;
    std::set<NodeId> awaited;
    for (GroupId id; id.value < report_.groups.size(); id = id.next()) {
      const GroupReport& group = report_.groups[id.value];
      if (group.hint.leader) continue;
      std::vector<NodeId> missing = group.replicas;
      std::erase_if(missing, [&](NodeId node) { return !contains(away, node); });
      if (missing.size() * 2 >= group.replicas.size()) {
        minority.push_back(id);
        needed.insert(missing.begin(), missing.end());
      } else {
        (group.awaited.empty() ? other : in_doubt).push_back(id);
        awaited.insert(group.awaited.begin(), group.awaited.end());
      }
    }
    if (!minority.empty()) {
      add("critical", "No majority of replicas is running for " + name_groups(minority),
          fmt::format("Bring back {}, with the data folders intact.", listed("node", needed)));
    }
    if (!in_doubt.empty()) {
      add("critical", "Replicas that cannot prove their disks whole are waiting, for " + name_groups(in_doubt),
          fmt::format("They need the old disk of {}. Bring it back or, if it is gone for good, run: "
                      "tallyhost declare-lost {}",
                      listed("node", awaited), *awaited.begin()));
    }
    if (!other.empty()) {
      add("critical", "No leader for " + name_groups(other),
          "An election takes under a second. If this lasts, check the network between the replicas, and that most of "
          "them still have their data folders.");
    }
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
    const auto patience_s = std::chrono::duration_cast<std::chrono::seconds>(limits_.replace_absent_after).count();
    about_nodes("warning", "Not answering",
                fmt::format("Start it again. After {} s of silence its replicas are made again on other nodes, if "
                            "there are enough.",
                            patience_s),
                [](const NodeReport& node, NodeState state) { return !node.reachable && state != NodeState::dead; });
    about_nodes("warning", "Given up for dead",
                "Start it again, on its old data folder or an empty one, or retire it with: tallyhost drain ID",
                [](const NodeReport& node, NodeState state) { return !node.reachable && state == NodeState::dead; });
    about_nodes("warning", "Running on a disk that the catalog has not admitted",
                "It joins once the catalog has a leader without it.",
                [](const NodeReport& node, NodeState) { return node.reachable && !node.joined; });
  }

  void strained() {
    about_nodes("warning", "Little disk is free",
                fmt::format("Writes are refused below {} MiB. Free some space, drop a table or add nodes.",
                            limits_.disk_reserve_bytes / 1_MiB),
                [&](const NodeReport& node, NodeState) {
                  return node.reachable && node.free_bytes < limits_.disk_reserve_bytes + kLowDiskBytes;
                });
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
      if (std::chrono::abs(skew) <= kMostSkew) continue;
      skewed[roughly(std::chrono::abs(skew)) + (skew > 0us ? " ahead of" : " behind")].push_back(node.id);
    }
    for (const auto& [how, nodes] : skewed) {
      add("warning", fmt::format("Clock skew, {} node {}: {}", how, right.id, listed("node", nodes)),
          "Set the clocks right. Rows expire by the time that most nodes' clocks have reached.");
    }
    const Duration lag(right.wall_us - catalog_.time_us);
    const bool expiring =
        std::ranges::any_of(catalog_.tables, [](const auto& table) { return table.second.schema.retention_s > 0; });
    if (expiring && catalog_.time_us != 0 && lag > kMostExpiryLag + limits_.expire_rows_interval) {
      add("warning", fmt::format("The clocks are {} ahead of the time by which rows expire", roughly(lag)),
          "The clocks have jumped, or most nodes were stopped. If the clocks are right, run: tallyhost accept-time");
    }
  }

  void thin() {
    const std::size_t data_nodes = std::ranges::count_if(catalog_.nodes, [](const auto& node) {
      return node.second.profile.role == NodeRole::data && node.second.state != NodeState::removed;
    });
    if (data_nodes < catalog_.replicas) {
      add("warning", fmt::format("Each partition has {} of {} replicas", data_nodes, catalog_.replicas),
          "Add nodes. Until then, one lost disk loses data or stops the cluster.");
    }
    std::vector<GroupId> behind;
    for (GroupId id; id.value < report_.groups.size(); id = id.next()) {
      if (!report_.groups[id.value].lagging.empty() && !catalog_.moving.contains(id)) behind.push_back(id);
    }
    if (!behind.empty()) {
      add("warning", "A replica is missing or behind for " + name_groups(behind),
          "Running nodes catch up by themselves. Stop no other node until they have.");
    }
  }

  void demoted() {
    for (const auto& [name, service] : catalog_.services) {
      std::map<std::string, std::vector<NodeId>> nodes_by_cause;
      for (const NodeReport& node : report_.nodes) {
        for (const DemotedStage& stage : node.demoted) {
          if (stage.native == service.versions.back().native) nodes_by_cause[stage.why].push_back(node.id);
        }
      }
      for (const auto& [why, nodes] : nodes_by_cause) {
        add("warning",
            fmt::format("A stage of service {} runs without shortcuts on {}. {}", name, listed("node", nodes), why),
            "Its answers are right, but slower. Run tallyhost test on it, and mend the function or remove the mark.");
      }
    }
  }

  void in_progress() {
    about_nodes("notice", "Catching up", "Wait.",
                [](const NodeReport& node, NodeState) { return node.reachable && node.joined && !node.ready; });
    about_nodes("notice", "Draining", "Stop it once its state is removed.",
                [](const NodeReport&, NodeState state) { return state == NodeState::draining; });
    if (!catalog_.moving.empty()) add("notice", fmt::format("{} groups are moving", catalog_.moving.size()), "Wait.");
    for (const auto& [name, job] : catalog_.table_jobs) {
      add("notice", fmt::format("A change of table {} is under way", name),
          "It ends once every partition has a leader.");
    }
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
