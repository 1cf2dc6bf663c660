#include "cli/cluster_view.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>

#include "os/store/external_store.h"

namespace th {
namespace {

using Json = nlohmann::json;

ClusterView parse(const Json& json) {
  ClusterView view{
      .version = json.at("version"), .partitions = json.at("partitions").size(), .replicas = json.at("replicas")};
  view.level = json.value("level", kFirstLevel);
  std::map<std::uint32_t, ClusterView::Node> tallies;
  const auto leader_of = [&](const Json& group) -> std::uint32_t {
    view.displaced += group.at("leader") == group.at("preferred") ? 0 : 1;
    const bool led = !group.at("leader").is_null();
    view.leaderless += led ? 0 : 1;
    view.out_of_service += group.value("serving", led) ? 0 : 1;
    return led ? group.at("leader").get<std::uint32_t>() : 0;
  };
  leader_of(json.at("catalog"));
  for (const Json& group : json.at("result_groups")) ++tallies[leader_of(group)].coordinates;
  for (const Json& partition : json.at("partitions")) {
    view.shows_counts = !partition.at("rows").is_null();
    const std::uint64_t size_bytes = view.shows_counts ? partition.at("size_bytes").get<std::uint64_t>() : 0;
    view.rows += view.shows_counts ? partition.at("rows").get<std::uint64_t>() : 0;
    view.uncounted += partition.value("counted", true) ? 0 : 1;
    view.size_bytes += size_bytes;
    ++tallies[leader_of(partition)].leads;
    for (const std::uint32_t id : partition.at("replicas")) {
      ++tallies[id].replicas;
      tallies[id].size_bytes += size_bytes;
    }
  }
  for (const Json& node : json.at("nodes")) {
    const std::uint32_t id = node.at("id");
    const ClusterView::Node& tally = tallies[id];
    view.nodes.push_back({NodeId(id), node.at("url"), node.at("zone"), node.at("role"), node.at("state"),
                          node.at("reachable"), node.at("ready"), node.value("in_touch", true), node.at("free_bytes"),
                          tally.replicas, tally.leads, tally.size_bytes, tally.coordinates, node.value("release", "")});
  }
  if (const Json archive = json.value("archive", Json()); !archive.is_null()) {
    const auto field = [&](const char* name, auto otherwise) {
      return archive.at(name).is_null() ? otherwise : archive.at(name).get<decltype(otherwise)>();
    };
    view.archive = {archive.at("destination"),     archive.at("following"), Duration(field("lag_us", std::int64_t{0})),
                    field("until", std::string()), archive.at("trouble"),   field("encrypted", false),
                    field("from", std::string())};
  }
  if (const Json standby = json.value("standby", Json()); !standby.is_null()) {
    const auto field = [&](const char* name, auto otherwise) {
      return standby.value(name, Json()).is_null() ? otherwise : standby.at(name).get<decltype(otherwise)>();
    };
    view.standby = {standby.at("state"),          field("source", std::string()),
                    field("time", std::string()), Duration(field("lag_us", std::int64_t{0})),
                    field("current", false),      field("trouble", std::string()),
                    field("has_all", false)};
  }
  for (const Json& source : json.value("sources", Json::array())) {
    view.sources.push_back(
        {source.at("table"), source.at("name"), source.at("lag_us"), source.at("copying"), source.at("rejected")});
  }
  for (const Json& table : json.value("guarded_tables", Json::array())) {
    const Json& mirror = table.at("mirror");
    view.guarded_tables.push_back({table.at("name"), table.at("being_replaced"),
                                   mirror.is_null() ? "" : mirror.get<std::string>(), table.at("closed")});
  }
  for (const Json& problem : json.at("problems")) {
    view.problems.push_back({problem.at("severity"), problem.at("what"), problem.at("advice")});
  }
  return view;
}

}  // namespace

Result<ClusterView> view_cluster(Client& client, Duration patience) {
  HttpResponse response = TH_TRY(client.send_retrying({.method = "GET", .target = "/v1/cluster"}, patience));
  try {
    ClusterView view = parse(Json::parse(response.body));
    view.json = std::move(response.body);
    return view;
  } catch (const Json::exception& error) {
    return fail(Code::failed, "bad_answer", "{} did not describe a cluster: {}", client.url(), error.what());
  }
}

Result<std::string> absolute_place(const std::string& place) {
  std::ignore = TH_TRY(open_object_store(place));
  return is_s3(place) ? place : std::filesystem::absolute(place).lexically_normal().string();
}

Result<> end_archive(Client& client) { return client.change({"DELETE", "/v1/archive", {{"tallyhost-abandon", "1"}}}); }

}  // namespace th
