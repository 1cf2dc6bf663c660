#include "deploy/spread.h"

#include "base/limits.h"
#include "base/memory_account.h"
#include "sandbox/program.h"

namespace th::deploy {
namespace {

constexpr Duration kKeepTimeout = 8s;
constexpr std::size_t kFirstFanOut = 16;
constexpr std::size_t kFanOut = 6;
// After this, nodes no longer wait for their turn, in case the earlier ones are silent.
constexpr Duration kAskAllAfter = 400ms;
// Small beside the seconds that compiling has taken.
constexpr Duration kAskAgainAfter = 250ms;

// A host's share of the year takes twice `sums_patience` beside the peak, and a late deploy is better than a cold
// one. But one that outlasts either of the other two limits is refused, and its retry would wait in the same way.
Duration patience_for_sums(const Limits& limits, Duration spent) {
  return std::min({3 * limits.sums_patience, limits.compile_timeout - 2 * kAskAgainAfter - spent,
                   limits.unlisted_artifact_life / 4});
}

class Warming : public std::enable_shared_from_this<Warming> {
 public:
  Warming(Env& env, Bus& bus, std::vector<NodeId> nodes, const Warm& request, Duration spent, Done<std::size_t> done)
      : env_(env),
        bus_(bus),
        unasked_(std::move(nodes)),
        request_(request),
        patient_until_(env.loop.now() + patience_for_sums(env.limits, spent)),
        done_(std::move(done)) {}

  void start() {
    if (unasked_.empty()) return done_(0);
    ask(kFirstFanOut, env_.self);
    env_.loop.start_timer(kAskAllAfter, [self = shared_from_this()] { self->ask_all(); });
  }

 private:
  Warm from(NodeId source) const {
    Warm request = request_;
    request.source = source;
    return request;
  }

  void ask(std::size_t count, NodeId source) {
    for (; count > 0 && !unasked_.empty(); --count) {
      const NodeId node = unasked_.back();
      unasked_.pop_back();
      ++unanswered_;
      bus_.ask(node, from(source), env_.limits.warm_timeout,
               [self = shared_from_this(), node](const Result<Warm::Reply>& reply) { self->on_reply(node, reply); });
    }
  }

  void ask_all() {
    for (std::size_t turn = 0; !unasked_.empty(); ++turn)
      ask(1, warm_.empty() ? env_.self : warm_[turn % warm_.size()]);
  }

  void on_reply(NodeId node, const Result<Warm::Reply>& reply) {
    if (reply) warm_.push_back(node);
    if (!reply && (reply.error().code == Code::budget || reply.error().reason == kNoMemory ||
                   reply.error().reason == kServiceMemory))
      refusal_ =
          fail(reply.error().code, reply.error().reason, "node {} cannot load it: {}", node, reply.error().detail)
              .error();
    ask(reply ? kFanOut : 1, reply ? node : env_.self);
    await_preparation(node, reply);
  }

  void await_preparation(NodeId node, const Result<Warm::Reply>& reply) {
    if (!reply || !reply->preparing || env_.loop.now() >= patient_until_) {
      if (--unanswered_ == 0) done_(refusal_ ? std::unexpected(*refusal_) : Result<std::size_t>(warm_.size()));
      return;
    }
    env_.loop.start_timer(kAskAgainAfter, [self = shared_from_this(), node] {
      self->bus_.ask(node, self->from(self->env_.self), self->env_.limits.warm_timeout,
                     [self, node](const Result<Warm::Reply>& next) { self->await_preparation(node, next); });
    });
  }

  Env& env_;
  Bus& bus_;
  std::vector<NodeId> unasked_;
  std::vector<NodeId> warm_;
  std::size_t unanswered_ = 0;
  std::optional<Error> refusal_;
  Warm request_;
  Instant patient_until_;
  Done<std::size_t> done_;
};

}  // namespace

void keep_on_majority(Bus& bus, const std::vector<NodeId>& nodes, const std::vector<Blob>& blobs, Done<> done) {
  if (nodes.empty()) return done(fail(Code::unavailable, "not_formed", "the cluster is not formed yet"));
  struct Tally {
    std::size_t successes_needed;
    std::size_t failures_allowed;
    Done<> done;
  };
  const std::size_t majority = nodes.size() / 2 + 1;
  const auto tally = std::make_shared<Tally>(Tally{majority, nodes.size() - majority, std::move(done)});
  Keep request;
  for (const Blob& blob : blobs) request.blobs.emplace_back(*blob);
  for (const NodeId node : nodes) {
    bus.ask(node, request, kKeepTimeout, [tally](const Result<Keep::Reply>& reply) {
      if (!tally->done) return;
      if (reply && --tally->successes_needed == 0) std::exchange(tally->done, nullptr)({});
      if (reply || tally->failures_allowed-- > 0) return;
      std::exchange(tally->done, nullptr)(fail(Code::unavailable, "no_quorum",
                                               "a majority of the catalog's replicas cannot store the service: {}",
                                               reply.error().detail));
    });
  }
}

void warm_nodes(Env& env, Bus& bus, std::vector<NodeId> nodes, const Warm& request, Duration spent,
                Done<std::size_t> done) {
  std::make_shared<Warming>(env, bus, std::move(nodes), request, spent, std::move(done))->start();
}

}  // namespace th::deploy
