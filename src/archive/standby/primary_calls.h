#pragma once

#include "catalog/catalog.h"
#include "env/env.h"

// A standby's only word with its primary: it asks at the clients' port whether that still runs, since the archive looks
// the same beside a dead primary as beside a slow one. An answer can only hold a promotion up, so it needs no proof.
namespace th::archive {

// Of a request for /healthz: "CLUSTER/LABEL", the ids of the primary and of its archive.
inline constexpr const char* kStandbyOfHeader = "tallyhost-standby-of";
// Of the answer of a node that is of that cluster, and in touch with the rest. It has the milliseconds since that
// archive last answered the node's look for a standby's mark, or "never".
inline constexpr const char* kLookedHeader = "tallyhost-looked";

// What a node knows of its last look that was answered.
struct Look {
  std::uint64_t label = 0;
  Duration age{};
};

// The value of kLookedHeader, if the request means this cluster.
std::optional<std::string> answer_standby(std::string_view standby_of, ClusterId own, std::optional<Look> look);

// Sends GET to all URLs at once with a header line, and gives the values that the answers have for `wanted`. It blocks.
using HeaderFetcher = std::function<std::vector<std::string>(const std::vector<std::string>& urls,
                                                             const std::string& line, const char* wanted, Duration)>;

struct LifeSign {
  bool runs = false;
  std::optional<Duration> look_age;
};

// Asks the holders of the primary's catalog, and a few other nodes, which confirm writes for a while without them.
// Loop thread only.
void call_primary(Env& env, const HeaderFetcher& fetch, const Catalog& primary, std::uint64_t label, Duration timeout,
                  Fn<void(LifeSign)> done);

}  // namespace th::archive
