#pragma once

#include "call/waves.h"
#include "shard/host/shard_host.h"

namespace th {

// Passes a coordinator's order on to the hosts of its legs, and merges their reports into one. Loop thread only.
//
// A relay asks each leg once, and decides nothing: what a host declines or never answers is left out of the report, and
// the coordinator's gate asks for it again. Each host fences after the order has reached it, as without a relay.
class Relay final : ShardHost::Forwarder {
 public:
  Relay(Env& env, Waves& waves, ShardHost& host);

  bool idle() const { return open_orders_ == 0; }

 private:
  class Errand;

  void forward(Order order, ReplyBox& box) override;
  void forward(const Poll& poll, ReplyBox& box) override;
  void withdraw(NodeId coordinator, AskId order) override;
  void withdraw_all(NodeId coordinator, Instant beyond) override;

  Env& env_;
  Waves& waves_;
  KeptStore& kept_;
  std::size_t open_orders_ = 0;
  absl::flat_hash_map<std::pair<NodeId, AskId>, Errand*> errands_;  // While their legs are out.
  prometheus::Counter& orders_;
};

}  // namespace th
