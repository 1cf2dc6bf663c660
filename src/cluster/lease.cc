#include "cluster/lease.h"

#include <algorithm>

#include "base/contains.h"
#include "base/limits.h"
#include "cluster/drift.h"

namespace th::cluster {
namespace {

constexpr Duration kBorrowGap = 400ms;  // Within the time for which a request waits for a lease.
constexpr Duration kFetchTimeout = 1s;
constexpr std::size_t kLenders = 8;  // Always the same few, so that a large cluster opens few connections.

bool may_hold_lease(const Catalog& catalog, NodeId node) {
  const NodeInfo* info = catalog.find(node);
  return info != nullptr && !dismissed(info->state);
}

}  // namespace

Lease::Lease(Context context) : context_(context), timer_(context.env.loop) {
  context.catalog.on_change([this] { note_version(); });
  timer_.start(0ms, [this] { borrow(); });
}

bool Lease::recent() const {
  const std::optional<Instant> confirmed = context_.catalog.confirmed();
  return confirmed && context_.env.loop.now() - *confirmed < context_.env.limits.token_lease;
}

bool Lease::held() const { return recent() && may_hold_lease(*context_.catalog, context_.env.self); }

// A sweep may have been under way for any time. But if the leader got this node's answer to the round before, it began
// this round's fence after that answer.
void Lease::hear(const News& news) {
  if (!news.bulletin) return;
  const Bulletin& bulletin = *news.bulletin;
  const Answered now{bulletin.leader.term, bulletin.round, context_.env.loop.now()};
  if (answered_ && std::pair(now.term, now.round) <= std::pair(answered_->term, answered_->round)) return;
  if (answered_ && answered_->term == now.term && answered_->round + 1 == now.round &&
      !contains(bulletin.missed, context_.env.self) && context_.catalog->version >= news.version) {
    context_.catalog.confirm(answered_->at);
  }
  answered_ = now;
}

// Spread evenly over the nodes, starting next to this one.
std::vector<NodeId> Lease::lenders() const {
  std::vector<NodeId> nodes = context_.catalog->current_nodes();
  std::erase(nodes, context_.env.self);
  std::vector<NodeId> few(std::min(nodes.size(), kLenders));
  for (std::size_t i = 0; i < few.size(); ++i)
    few[i] = nodes[(context_.env.self.value + i * nodes.size() / few.size()) % nodes.size()];
  return few;
}

void Lease::borrow() {
  timer_.start(kBorrowGap, [this] { borrow(); });
  if (recent()) return;
  for (const NodeId lender : lenders())
    context_.catalog.fetch(lender, false, kFetchTimeout, [](const Result<Fetched>& /*absorbed*/) {});
}

void Lease::consult(Fn<void(bool)> done) {
  const std::vector<NodeId> nodes = holders();
  poll(
      nodes, std::max<std::size_t>((nodes.size() + 1) / 2, 1), [](NodeId, const Fetched&) { return true; },
      std::move(done));
}

void Lease::stand_in(Fn<void(bool)> done) {
  const auto holds_lease = [this](NodeId node, const Fetched& fetched) {
    return fetched.confirmed_ago_us && Duration(*fetched.confirmed_ago_us) < context_.env.limits.token_lease &&
           may_hold_lease(*context_.catalog, node);
  };
  poll(recent() ? lenders() : std::vector<NodeId>(), 1, holds_lease, std::move(done));
}

void Lease::poll(const std::vector<NodeId>& nodes, std::size_t needed, Fn<bool(NodeId, const Fetched&)> counts,
                 Fn<void(bool)> done) {
  struct Poll {
    Fn<bool(NodeId, const Fetched&)> counts;
    Fn<void(bool)> done;
    std::size_t open = 0;
    std::size_t counted = 0;
  };
  if (nodes.empty()) return done(false);
  const auto poll = std::make_shared<Poll>(std::move(counts), std::move(done), nodes.size());
  for (const NodeId node : nodes) {
    context_.catalog.fetch(node, false, kFetchTimeout, [poll, node, needed](const Result<Fetched>& fetched) {
      poll->counted += fetched && poll->counts(node, *fetched) ? 1 : 0;
      if ((--poll->open == 0 || poll->counted == needed) && poll->done)
        std::exchange(poll->done, nullptr)(poll->counted == needed);
    });
  }
}

// The drift counts twice, as a lease may have been passed on.
Duration Lease::longest() const {
  return context_.env.limits.token_lease + 2 * most_drift(context_.env.limits.token_lease);
}

void Lease::note_version() {
  const Instant now = context_.env.loop.now();
  seen_.emplace_back(context_.catalog->version, now);
  while (seen_.size() > 1 && now - seen_[1].second > longest()) seen_.pop_front();
}

Duration Lease::left_before(std::uint64_t version) const {
  if (version == 0) return 0us;
  const auto reached = std::ranges::lower_bound(seen_, version, {}, [](const auto& seen) { return seen.first; });
  if (reached == seen_.end()) return longest();
  return std::max(reached->second + longest() - context_.env.loop.now(), Duration(0));
}

std::vector<NodeId> Lease::holders() const {
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : context_.catalog->nodes) {
    if (!dismissed(node.state) || left_before(node.dismissed_at) > 0us) nodes.push_back(id);
  }
  return nodes;
}

}  // namespace th::cluster
