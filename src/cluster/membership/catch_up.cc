#include "cluster/membership/catch_up.h"

namespace th::cluster {
namespace {

constexpr Duration kRoundGap = 20ms;
constexpr Duration kFetchTimeout = 500ms;
constexpr int kAskedAtOnce = 2;

}  // namespace

CatchUp::CatchUp(Context context) : context_(context), turn_(context.env.self.value), timer_(context.env.loop) {
  context.catalog.on_change([this] {
    if (!waiters_.empty()) context_.env.loop.post([this] { release(); });
  });
}

void CatchUp::reach(std::uint64_t version, Duration timeout, Done<> done) {
  waiters_.emplace(version, Waiter{context_.env.loop.now() + timeout, std::move(done)});
  if (!timer_.pending()) timer_.start(0ms, [this] { ask_around(); });
}

void CatchUp::ask_around() {
  release();
  if (waiters_.empty()) return;
  const std::vector<NodeId> nodes = context_.catalog->current_nodes();
  for (int asked = 0; asked < kAskedAtOnce && !nodes.empty(); ++asked) {
    context_.catalog.fetch(nodes[turn_++ % nodes.size()], false, kFetchTimeout, [](const Result<Fetched>& /*seen*/) {});
  }
  timer_.start(kRoundGap, [this] { ask_around(); });
}

void CatchUp::release() {
  for (auto& [version, waiter] : std::exchange(waiters_, {})) {
    if (version <= context_.catalog->version) {
      waiter.done({});
    } else if (waiter.deadline <= context_.env.loop.now()) {
      waiter.done(fail(Code::unavailable, "stale_catalog", "node {} cannot get the latest catalog", context_.env.self));
    } else {
      waiters_.emplace(version, std::move(waiter));
    }
  }
}

}  // namespace th::cluster
