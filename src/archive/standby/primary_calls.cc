#include "archive/standby/primary_calls.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "base/contains.h"

namespace th::archive {
namespace {

constexpr std::size_t kMostOthers = 8;

std::string name_of(ClusterId cluster, std::optional<std::uint64_t> label) {
  return fmt::format("{:016x}/{}", cluster.value, label ? fmt::format("{:016x}", *label) : "");
}

}  // namespace

std::optional<std::string> answer_standby(std::string_view standby_of, ClusterId own, std::optional<Look> look) {
  if (!own || !standby_of.starts_with(name_of(own, std::nullopt))) return std::nullopt;
  return look && standby_of == name_of(own, look->label) ? std::to_string(look->age / 1ms) : "never";
}

void call_primary(Env& env, const HeaderFetcher& fetch, const Catalog& primary, std::uint64_t label, Duration timeout,
                  Fn<void(LifeSign)> done) {
  std::vector<std::string> urls;
  std::vector<NodeId> nodes = primary.holders(kCatalogGroup);
  const std::vector<NodeId> all = primary.current_nodes();
  for (std::size_t turn = 0; turn < kMostOthers && !all.empty(); ++turn) {
    if (const NodeId node = all[turn * all.size() / kMostOthers]; !contains(nodes, node)) nodes.push_back(node);
  }
  for (const NodeId node : nodes) {
    if (const auto found = primary.nodes.find(node); found != primary.nodes.end())
      urls.push_back(std::string(absl::StripSuffix(found->second.profile.url, "/")) + "/healthz");
  }
  const auto ask = [fetch, urls, timeout,
                    line = fmt::format("{}: {}", kStandbyOfHeader, name_of(primary.cluster, label))] {
    LifeSign sign;
    if (!fetch) return sign;
    for (const std::string& answer : fetch(urls, line, kLookedHeader, timeout)) {
      sign.runs = true;
      if (std::uint32_t age_ms = 0; absl::SimpleAtoi(answer, &age_ms))
        sign.look_age = std::min<Duration>(age_ms * 1ms, sign.look_age.value_or(Duration::max()));
    }
    return sign;
  };
  offload(env, Pool::archive, ask, std::move(done));
}

}  // namespace th::archive
