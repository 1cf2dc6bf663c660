#include "cluster/joiner.h"

#include "base/contains.h"
#include "base/limits.h"
#include "base/log.h"
#include "cluster/changer.h"

namespace th::cluster {
namespace {

constexpr Duration kStepTimeout = 2s;
constexpr Duration kRetryGap = 500ms;
constexpr int kQuietSweeps = 3;

}  // namespace

Joiner::Joiner(Context context, NodeProfile profile, Enrolment& enrolment, Proposer& proposer, Refresher& refresher)
    : context_(context),
      profile_(std::move(profile)),
      enrolment_(enrolment),
      proposer_(proposer),
      refresher_(refresher),
      timer_(context.env.loop) {
  context.catalog.on_change([this] {
    if (!busy_ && (!joined() || !timer_.pending())) timer_.start(0ms, [this] { check(); });
  });
}

bool Joiner::joined() const {
  const Catalog& catalog = *context_.catalog;
  const Member self = context_.replicas.self();
  return catalog.names(self) && catalog.find(self.node)->profile == profile_ && !contains(catalog.lost, self);
}

void Joiner::check() {
  if (std::exchange(swept_, false) && joined()) return rest();
  busy_ = true;
  const NodeInfo* known = context_.catalog->find(context_.env.self);
  if (known == nullptr || known->profile.address == profile_.address) return refresh();
  // Two running nodes with one id would replace each other's replicas for ever.
  context_.env.network.find_twin(known->profile.address, [this, address = known->profile.address](bool found) {
    if (!found) return refresh();
    context_.env.halt(
        {Code::conflict, "id_in_use", fmt::format("node {} is already running at {}", context_.env.self, address)});
  });
}

void Joiner::refresh() {
  refresher_.refresh(kStepTimeout, [this](const Result<>& refreshed) {
    if (!refreshed) search();
    if (!refreshed || joined()) return rest();
    join();
  });
}

// The catalog's group may have moved to nodes that this copy does not know.
void Joiner::search() {
  std::vector<NodeId> nodes = enrolment_.seeds();
  const auto& known = context_.catalog->nodes;
  const auto pick = static_cast<std::ptrdiff_t>(context_.env.loop.random() % known.size());
  nodes.push_back(std::next(known.begin(), pick)->first);
  for (const NodeId node : nodes) context_.catalog.fetch(node, false, kStepTimeout, [](const Result<Fetched>&) {});
  enrolment_.greet_seeds();
}

void Joiner::join() {
  const NodeInfo* known = context_.catalog->find(context_.env.self);
  const JoinNode command{context_.replicas.self(), profile_, known != nullptr ? known->incarnation : Incarnation()};
  submit_command(proposer_, command, kStepTimeout, [this](const Result<>& outcome) {
    if (!outcome && outcome.error().reason == "role_changed") return context_.env.halt(outcome.error());
    if (!outcome) log::warn("cannot join the cluster yet: {}", outcome.error().detail);
    refresher_.refresh(kStepTimeout, [this](const Result<>& /*refreshed*/) { rest(); });
  });
}

void Joiner::rest() {
  busy_ = false;
  timer_.start(joined() ? kQuietSweeps * context_.env.limits.sweep_interval : kRetryGap, [this] { check(); });
}

}  // namespace th::cluster
