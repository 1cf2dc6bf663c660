#include "phases.h"

#include <fmt/format.h>

#include <map>
#include <span>

namespace tallybench {
namespace {

constexpr size_t kNamedNodes = 8;

using Calls = std::vector<const Record*>;

// Those before "latency" add up to it.
constexpr std::array kPhases = {"client",   "door",     "handler",   "wave",        "fence",
                                "queue",    "disk",     "work",      "hold",        "transit",
                                "merge",    "later",    "reducer",   "publication", "latency",
                                "hosts_50", "hosts_90", "hosts_100", "mean_work",   "network_kib"};

std::array<double, kPhases.size()> phases_of(const Record& record) {
  const auto ms = [&](std::string_view entry) { return record.trace.ms(entry); };
  const double latency_ms = 1000 * seconds(record.latency_us);
  const double coordinator_ms = ms("handle") + ms("scan") + ms("merge") + ms("reduce") + ms("publish");
  const double host_ms = ms("last-fence") + ms("last-queue") + ms("last-disk") + ms("last-work") + ms("last-hold");
  return {latency_ms - ms("total"),
          ms("total") - coordinator_ms,
          ms("handle"),
          ms("wave"),
          ms("last-fence"),
          ms("last-queue"),
          ms("last-disk"),
          ms("last-work"),
          ms("last-hold"),
          ms("hosts-100") - host_ms,
          ms("merge"),
          ms("scan") - ms("wave") - ms("hosts-100"),
          ms("reduce"),
          ms("publish"),
          latency_ms,
          ms("hosts-50"),
          ms("hosts-90"),
          ms("hosts-100"),
          ms("mean-work"),
          record.trace.network_bytes / 1024.0};
}

Json means_of(std::span<const Record* const> calls) {
  std::array<double, kPhases.size()> sums{};
  for (const Record* call : calls) std::ranges::transform(sums, phases_of(*call), sums.begin(), std::plus());
  Json means = {{"calls", calls.size()}};
  for (size_t i = 0; i < sums.size(); ++i)
    means[kPhases.at(i)] = std::round(100 * sums.at(i) / static_cast<double>(calls.size())) / 100;
  return means;
}

Json describe(std::span<const Record* const> calls, size_t named_nodes) {
  std::map<uint32_t, Calls> by_node;
  for (const Record* call : calls) by_node[call->trace.last_node].push_back(call);
  std::vector<std::pair<uint32_t, Calls>> nodes(by_node.begin(), by_node.end());
  std::ranges::stable_sort(nodes, std::greater(), [](const auto& node) { return node.second.size(); });
  nodes.resize(std::min(nodes.size(), named_nodes));
  Json description = means_of(calls);
  for (const auto& [node, its_calls] : nodes) {
    description["last"].push_back(means_of(its_calls));
    description["last"].back()["node"] = node;
  }
  return description;
}

// At least one call, from those thousandths of the calls in the order of their latency.
std::span<const Record* const> between(const Calls& sorted, size_t from, size_t to) {
  return std::span(sorted).first(((sorted.size() * to) + 999) / 1000).subspan(sorted.size() * from / 1000);
}

void print_line(const std::string& name, const Json& means) {
  fmt::print("{:<24}{:>8}", name, means["calls"].dump());
  for (const std::string_view phase : kPhases) fmt::print(" {:>{}.1f}", means[phase].get<double>(), phase.size() + 1);
  fmt::print("\n");
}

}  // namespace

void add_phases(Json& report, const Records& records) {
  Calls sorted;
  for (const Record& record : records) {
    if (record.timed && record.answered && record.trace.last_node != 0) sorted.push_back(&record);
  }
  std::ranges::sort(sorted, {}, &Record::latency_us);
  std::map<std::string, Calls> groups;
  std::map<int64_t, Calls> by_second;
  for (const Record* record : sorted) {
    const Call& call = record->question.call;
    for (const std::string& name : {std::string("mix"), std::string(1, call.type), std::string(call.route_name())})
      groups[name].push_back(record);
    by_second[record->scheduled_us / kSecondUs].push_back(record);
  }
  report["phases"] = Json::object();
  for (const auto& [name, calls] : groups) {
    report["phases"][name] = {{"all", describe(calls, kNamedNodes)},
                              {"typical", describe(between(calls, 450, 550), 0)},
                              {"slowest", describe(between(calls, 990, 1000), kNamedNodes)}};
  }
  for (const auto& [second, calls] : by_second)
    report["timeline"][second]["slowest"] = describe(between(calls, 990, 1000), 1);
}

void print_phases(const Json& report) {
  fmt::print("{:<24}{:>8}", "ms", "calls");
  for (const char* phase : kPhases) fmt::print("  {}", phase);
  fmt::print("\n");
  for (const auto& [name, group] : report["phases"].items()) {
    for (const char* part : {"typical", "slowest"}) print_line(fmt::format("{}, {}", name, part), group[part]);
  }
  for (const char* part : {"all", "slowest"}) {
    for (const Json& node : report.value(Json::json_pointer(fmt::format("/phases/mix/{}/last", part)), Json::array()))
      print_line(fmt::format("{}, last node {}", part, node["node"].dump()), node);
  }
}

}  // namespace tallybench
