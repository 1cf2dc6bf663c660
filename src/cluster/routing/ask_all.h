#pragma once

#include "wire/bus.h"

namespace th::cluster {

template <class Request>
using Replies = std::map<NodeId, Result<typename Request::Reply>>;

// Asks distinct nodes the same, and calls `done` once each has answered or failed: at once, if there are none.
template <class Request>
void ask_all(Bus& bus, const std::vector<NodeId>& nodes, const Request& request, Duration timeout,
             Fn<void(Replies<Request>)> done) {
  if (nodes.empty()) return done({});
  const auto state = std::make_shared<std::pair<Replies<Request>, decltype(done)>>(Replies<Request>(), std::move(done));
  for (const NodeId node : nodes) {
    bus.ask(node, request, timeout, [state, node, count = nodes.size()](Result<typename Request::Reply> reply) {
      state->first.emplace(node, std::move(reply));
      if (state->first.size() == count) state->second(std::move(state->first));
    });
  }
}

template <class Map>
std::vector<NodeId> ids_of(const Map& by_node) {
  std::vector<NodeId> ids;
  for (const auto& [id, value] : by_node) ids.push_back(id);
  return ids;
}

}  // namespace th::cluster
