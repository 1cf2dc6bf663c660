#include "cluster/membership/joiner.h"

#include "base/contains.h"
#include "base/limits.h"
#include "base/log.h"
#include "cluster/membership/changer.h"
#include "cluster/routing/ask_all.h"

namespace th::cluster {
namespace {

constexpr Duration kStepTimeout = 2s;
constexpr Duration kRetryGap = 500ms;
constexpr Duration kWatchGap = 10s;
constexpr int kQuietSweeps = 3;

}  // namespace

Joiner::Joiner(Context context, NodeProfile profile, Enrolment& enrolment, Proposer& proposer, Refresher& refresher)
    : context_(context),
      profile_(std::move(profile)),
      enrolment_(enrolment),
      proposer_(proposer),
      refresher_(refresher),
      timer_(context.env.loop),
      watch_timer_(context.env.loop) {
  context.bus.serve<AskIfOusted>([this](NodeId from, AskIfOusted request, Done<bool> reply) {
    const Member disk{from, request.disk};
    context_.replicas.note_alive(disk);
    // A rescue that has won its election shuts the disk out at the end of this turn.
    context_.env.loop.start_timer(
        1ms, [this, disk, reply = std::move(reply)]() mutable { reply(context_.replicas.is_ousted(disk)); });
  });
  watch_timer_.start(0ms, [this] { watch_own_address(); });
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
  unless_twin([this] { refresh(); });
}

void Joiner::unless_twin(Task next) {
  const NodeInfo* known = context_.catalog->find(context_.env.self);
  if (known == nullptr || joined()) return next();
  stop_if_twin_at(known->profile.address, std::move(next));
}

// Two running nodes with one id would replace each other's replicas for ever.
void Joiner::stop_if_twin_at(const std::string& address, Task otherwise) {
  context_.env.network.find_twin(address, [this, address, otherwise = std::move(otherwise)](bool found) mutable {
    if (!found) return otherwise();
    context_.env.halt(
        {Code::conflict, "id_in_use", fmt::format("node {} is already running at {}", context_.env.self, address)});
  });
}

// A copy of a node's settings and folder looks to the catalog just like the original. But only one of the two answers
// at the address.
void Joiner::watch_own_address() {
  stop_if_twin_at(profile_.address, [this] { watch_timer_.start(kWatchGap, [this] { watch_own_address(); }); });
}

void Joiner::refresh() {
  refresher_.refresh(kStepTimeout, [this](const Result<>& refreshed) {
    if (!refreshed) search();
    if (!refreshed || joined() || context_.catalog->level < profile_.release.oldest) return rest();
    // The fresh catalog may show a successor. The join replaces only the disk whose address was tried.
    const NodeInfo* known = context_.catalog->find(context_.env.self);
    unless_twin([this, replaces = known != nullptr ? known->incarnation : Incarnation()] {
      unless_ousted([this, replaces] { join(replaces); });
    });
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

// A join takes the declaration back. Only the groups' own nodes know whether any has gone on without this disk.
void Joiner::unless_ousted(Task next) {
  const Member self = context_.replicas.self();
  if (!contains(context_.catalog->lost, self)) return next();
  std::vector<NodeId> nodes = context_.catalog->current_nodes();
  std::erase_if(nodes, [&](NodeId id) { return id == self.node || !context_.catalog->find(id)->up(); });
  ask_all(context_.bus, nodes, AskIfOusted{self.incarnation}, kStepTimeout,
          [this, next = std::move(next)](const Replies<AskIfOusted>& replies) mutable {
            bool all_answered = true;
            for (const auto& [node, ousted] : replies) {
              if (ousted.value_or(false)) return context_.env.halt(ousted_disk().error());
              all_answered &= ousted.has_value();
            }
            all_answered ? next() : rest();
          });
}

void Joiner::join(Incarnation replaces) {
  const JoinNode command{context_.replicas.self(), profile_, replaces};
  submit_command(proposer_, command, context_.env.loop.now() + kStepTimeout, [this](const Result<>& outcome) {
    if (!outcome && (outcome.error().reason == "role_changed" || outcome.error().reason == kOtherLevel))
      return context_.env.halt(outcome.error());
    if (!outcome) log::warn("cannot join the cluster yet: {}", outcome.error().detail);
    refresher_.refresh(kStepTimeout, [this](const Result<>& /*refreshed*/) { rest(); });
  });
}

void Joiner::rest() {
  busy_ = false;
  timer_.start(joined() ? kQuietSweeps * context_.env.limits.sweep_interval : kRetryGap, [this] { check(); });
}

}  // namespace th::cluster
