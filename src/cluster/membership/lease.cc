#include "cluster/membership/lease.h"

#include <algorithm>

#include "base/contains.h"
#include "base/limits.h"
#include "cluster/routing/drift.h"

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

Lease::Lease(Context context, std::string address)
    : context_(context), address_(std::move(address)), timer_(context.env.loop) {
  context.catalog.on_change([this] { note_version(); });
  timer_.start(0ms, [this] { borrow(); });
}

Duration Lease::term() const { return std::min(context_.env.limits.token_lease, Duration(context_.catalog->lease.us)); }

bool Lease::on_record() const {
  const Catalog& catalog = *context_.catalog;
  return catalog.names(context_.replicas.self()) && catalog.find(context_.env.self)->profile.address == address_;
}

bool Lease::recent() const {
  const std::optional<Instant> confirmed = context_.catalog.confirmed();
  return confirmed && context_.env.loop.now() - *confirmed < term();
}

bool Lease::awaits_declaration() const {
  const Catalog& catalog = *context_.catalog;
  if (catalog.placement.empty()) return false;
  const std::vector<NodeId>& keepers = catalog.placement[kCatalogGroup.value];
  const auto unrecorded = std::ranges::count_if(keepers, [&](NodeId id) {
    const NodeInfo* node = catalog.find(id);
    if (node == nullptr) return false;
    const auto is_unrecorded = [&](Incarnation disk) {
      return context_.replicas.is_lost({id, disk}) && !contains(catalog.lost, Member{id, disk});
    };
    return is_unrecorded(node->incarnation) || std::ranges::any_of(node->former, is_unrecorded);
  });
  const bool may_be_rescue = context_.env.loop.now() < rescue_.until && catalog.lost == rescue_.recorded;
  return 2 * unrecorded > std::ssize(keepers) || (unrecorded > 0 && may_be_rescue);
}

bool Lease::held() const {
  return recent() && on_record() && may_hold_lease(*context_.catalog, context_.env.self) && !awaits_declaration();
}

// A sweep may have been under way for any time. But if the leader got this node's answer to the round before, it began
// this round's fence after that answer.
void Lease::hear(const News& news) {
  if (!news.lost.empty() && !recent()) {
    if (context_.env.loop.now() >= rescue_.until) rescue_.recorded = context_.catalog->lost;
    rescue_.until = context_.env.loop.now() + kLongestRescue;
  }
  if (!news.bulletin) return;
  const Bulletin& bulletin = *news.bulletin;
  const Answered now{bulletin.leader.term, bulletin.round, context_.env.loop.now()};
  if (answered_ && std::pair(now.term, now.round) <= std::pair(answered_->term, answered_->round)) return;
  if (answered_ && answered_->term == now.term && answered_->round + 1 == now.round &&
      !contains(bulletin.missed, context_.env.self) && context_.catalog->includes(news.stamp)) {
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

// Nodes that this copy has as dismissed do not count. A later revocation has either reached every holder, or outlasted
// their leases and reached most of the rest.
void Lease::consult(Fn<void(bool)> done) {
  std::vector<NodeId> nodes = holders();
  std::erase_if(nodes, [&](NodeId node) { return !may_hold_lease(*context_.catalog, node); });
  const auto is_known = [this](NodeId, const Fetched& fetched) { return context_.catalog->names(fetched.member); };
  poll(nodes, std::max<std::size_t>((nodes.size() + 1) / 2, 1), is_known, std::move(done));
}

void Lease::stand_in(Fn<void(bool)> done) {
  const auto holds_lease = [this](NodeId node, const Fetched& fetched) {
    return fetched.confirmed_ago_us && Duration(*fetched.confirmed_ago_us) < term() &&
           may_hold_lease(*context_.catalog, node) && !awaits_declaration();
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
  const Duration most(std::max(context_.catalog->lease.us, context_.catalog->lease.earlier_us));
  return most + 2 * most_drift(most);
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

std::vector<NodeId> Lease::lately_replaced() const {
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : context_.catalog->nodes) {
    if (left_before(node.replaced_at) > 0us) nodes.push_back(id);
  }
  return nodes;
}

void Lease::govern(Govern& govern, const std::vector<Beat>& beats) const {
  const Catalog& catalog = *context_.catalog;
  for (const auto& [id, node] : catalog.nodes) {
    const std::uint64_t latest = std::max(node.dismissed_at, node.replaced_at);
    if (latest != 0 && left_before(latest) == 0us) govern.lapsed.push_back(id);
  }
  std::int64_t least_us = context_.env.limits.token_lease.count();
  std::set<NodeId> heard;
  for (const Beat& beat : beats) {
    if (!may_hold_lease(catalog, beat.member.node)) continue;
    least_us = std::min(least_us, beat.token_lease_us);
    heard.insert(beat.member.node);
  }
  const bool all_heard = std::ranges::all_of(
      catalog.nodes, [&](const auto& node) { return !node.second.up() || heard.contains(node.first); });
  const LeaseTerm& now = catalog.lease;
  if (least_us < now.us) {
    govern.lease = {least_us, std::max(now.us, now.earlier_us), catalog.version + 1};
  } else if (least_us > now.us && all_heard) {
    govern.lease = {least_us, now.earlier_us, now.shortened_at};
  } else if (now.earlier_us != 0 && left_before(now.shortened_at) == 0us) {
    govern.lease = {now.us};
  }
}

}  // namespace th::cluster
