#include "cli/cluster_file.h"

#include <nlohmann/json.hpp>

#include "os/disk/local_files.h"

namespace th {
namespace {

using Json = nlohmann::ordered_json;
constexpr const char* kName = "cluster.json";

}  // namespace

Result<ClusterFile> read_cluster_file(const std::filesystem::path& dir) {
  const auto text = read_local_file(dir / kName);
  if (!text && text.error().code == Code::not_found) {
    return fail(Code::not_found, "no_cluster", "{0} holds no cluster; start one with: tallyhost cluster up --dir {0}",
                dir.string());
  }
  try {
    const Json json = Json::parse(TH_TRY(text));
    ClusterFile cluster{.token = json.at("token"), .ca = json.value("ca", "")};
    for (const Json& node : json.at("nodes")) {
      cluster.nodes.push_back(
          {NodeId(node.at("id").get<std::uint32_t>()), node.at("pid"), node.at("url"), node.at("data_dir")});
    }
    return cluster;
  } catch (const Json::exception&) {  // Its message may quote the token.
    return fail(Code::corrupt, "cluster_file", "{} is damaged", (dir / kName).string());
  }
}

Result<> write_cluster_file(const std::filesystem::path& dir, const ClusterFile& cluster) {
  Json json{{"token", cluster.token}, {"nodes", Json::array()}};
  for (const auto& node : cluster.nodes) {
    json["nodes"].push_back({{"id", node.id.value},
                             {"pid", node.pid},
                             {"url", node.url},
                             {"pg_url", fmt::format("postgresql{}/tallyhost", node.url.substr(node.url.find("://")))},
                             {"data_dir", node.data_dir}});
  }
  if (!cluster.ca.empty()) json["ca"] = cluster.ca;
  return write_private_file(dir / kName, json.dump(2) + "\n");
}

}  // namespace th
