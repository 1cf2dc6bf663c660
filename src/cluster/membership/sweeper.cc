#include "cluster/membership/sweeper.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "base/contains.h"

namespace th::cluster {
namespace {

constexpr std::size_t kMostDirect = 32;
constexpr std::size_t kSecondRelays = 2;
constexpr Duration kLeafTimeout = 500ms;
constexpr Duration kRelayTimeout = 1200ms;

std::vector<NodeId> still_behind(std::vector<NodeId> nodes, const Sweeper::Beats& beats) {
  for (const Beat& beat : beats) {
    if (beat.follows) std::erase(nodes, beat.member.node);
  }
  return nodes;
}

// A node may have been asked two ways.
Sweeper::Beats one_for_each(Sweeper::Beats beats) {
  std::set<NodeId> seen;
  Sweeper::Beats kept;
  for (Beat& beat : beats) {
    if (seen.insert(beat.member.node).second) kept.push_back(std::move(beat));
  }
  return kept;
}

}  // namespace

// The visits that one node makes for one sweep.
struct Sweeper::Round {
  News news;
  Fn<void(Beats, std::int64_t quickest_us)> done;
  std::size_t open = 1;  // Counts the starter too.
  Beats beats;
  std::vector<std::pair<std::size_t, std::int64_t>> trips_us;  // By position in `beats`, for those asked directly.
  std::set<NodeId> answered;                                   // The same nodes.

  // The quickest round trip may be the asker's fault, and so is charged to the asker. The rest is the answerer's.
  void close_one() {
    if (--open > 0) return;
    std::int64_t quickest_us = 0;
    if (!trips_us.empty())
      quickest_us = std::ranges::min(trips_us, {}, [](const auto& trip) { return trip.second; }).second;
    for (const auto& [position, trip_us] : trips_us) beats[position].trip_us = trip_us - quickest_us;
    done(std::move(beats), quickest_us);
  }
};

Sweeper::Sweeper(Context context, Enrolment& enrolment, Listener listener)
    : context_(context), enrolment_(enrolment), listener_(std::move(listener)) {
  context.bus.serve<Sweep>(
      [this](NodeId from, Sweep sweep, Done<Swept> reply) { serve(from, std::move(sweep), std::move(reply)); });
}

void Sweeper::sweep(News news, const std::vector<NodeId>& nodes, Fn<void(Beats)> done) {
  news.stamp = context_.catalog->stamp();
  const auto round = std::make_shared<Round>(std::move(news));
  // A node that has gone silent is tried both directly and through the bridge, in case only one link is cut.
  std::vector<NodeId> suspects = nodes;
  std::erase_if(suspects, [&](NodeId id) { return !silent_.contains(id) || id == context_.env.self; });
  const NodeId bridge = suspects.empty() ? NodeId() : choose_bridge(nodes);
  round->done = [this, weak = std::weak_ptr(round), nodes, suspects, done = std::move(done)](
                    Beats beats, std::int64_t quickest_us) mutable {
    silent_.insert(nodes.begin(), nodes.end());
    for (const NodeId id : nodes) detoured_.erase(id);
    for (Beat& beat : beats) {
      const NodeId id = beat.member.node;
      if (contains(suspects, id) && !weak.lock()->answered.contains(id)) {
        detoured_.insert(id);
      } else {
        silent_.erase(id);
      }
      if (id == context_.env.self) beat.trip_us = quickest_us;
    }
    done(one_for_each(std::move(beats)));
  };

  if (bridge) visit(round, bridge, suspects);
  const auto squad_size = static_cast<std::size_t>(std::ceil(std::sqrt(nodes.size())));
  for (std::size_t start = 0; start < nodes.size(); start += squad_size) {
    std::vector<NodeId> squad;
    for (std::size_t i = start; i < std::min(start + squad_size, nodes.size()); ++i) {
      if (nodes[i] == bridge) continue;
      if (nodes.size() <= kMostDirect || contains(suspects, nodes[i]) || nodes[i] == context_.env.self) {
        visit(round, nodes[i], {});
      } else {
        squad.push_back(nodes[i]);
      }
    }
    if (squad.empty()) continue;
    const auto heard = std::ranges::min_element(squad, {}, [&](NodeId id) { return silent_.contains(id); });
    const NodeId relay = *heard;
    squad.erase(heard);
    visit(round, relay, std::move(squad));
  }
  round->close_one();
}

// The same as last time while that reaches some node, and otherwise the next in turn.
NodeId Sweeper::choose_bridge(std::vector<NodeId> nodes) {
  std::erase_if(nodes, [&](NodeId id) { return silent_.contains(id) || id == context_.env.self; });
  if (nodes.empty()) return {};
  if (!detoured_.empty() && contains(nodes, bridge_)) return bridge_;
  const auto next = std::ranges::upper_bound(nodes, bridge_);
  return bridge_ = next == nodes.end() ? nodes.front() : *next;
}

void Sweeper::spread(const std::vector<NodeId>& nodes, Fn<void(std::vector<NodeId>)> done) {
  sweep({}, nodes,
        [this, nodes, stamp = context_.catalog->stamp(), done = std::move(done)](const Beats& beats) mutable {
          const std::vector<NodeId> missing = still_behind(nodes, beats);
          if (missing.empty()) return done({});
          const auto round = std::make_shared<Round>(News{.stamp = stamp});
          round->done = [missing, done = std::move(done)](const Beats& more, std::int64_t /*quickest_us*/) mutable {
            done(still_behind(missing, more));
          };
          std::size_t relays = 0;
          for (const Beat& beat : beats) {
            if (beat.member.node != context_.env.self && relays++ < kSecondRelays)
              visit(round, beat.member.node, missing);
          }
          round->close_one();
        });
}

void Sweeper::seek(const std::vector<NodeId>& sought, Fn<void(Beats)> done) {
  const auto round = std::make_shared<Round>(News{.stamp = context_.catalog->stamp()});
  round->done = [done = std::move(done)](Beats beats, std::int64_t /*quickest_us*/) mutable { done(std::move(beats)); };
  for (const NodeId node : sought) visit(round, node, {});
  for (const NodeId node : context_.catalog->current_nodes()) {
    if (node != context_.env.self && !contains(sought, node)) visit(round, node, sought);
  }
  round->close_one();
}

void Sweeper::visit(const std::shared_ptr<Round>& round, NodeId node, std::vector<NodeId> onward) {
  ++round->open;
  const Sweep request{round->news, onward};
  const Duration timeout = onward.empty() ? kLeafTimeout : kRelayTimeout;
  context_.bus.ask(
      node, request, timeout,
      [this, round, node, onward = std::move(onward), sent = context_.env.loop.now()](Result<Swept> swept) {
        if (swept && !swept->beats.empty()) {
          const std::int64_t trip_us = (context_.env.loop.now() - sent).count() - swept->held_us;
          if (node != context_.env.self) round->trips_us.emplace_back(round->beats.size(), trip_us);
          round->answered.insert(node);
          std::ranges::move(swept->beats, std::back_inserter(round->beats));
        } else if (!onward.empty()) {
          TH_PROBE("cluster.relay_failed");
          for (const NodeId leaf : onward) visit(round, leaf, {});
        }
        round->close_one();
      });
}

void Sweeper::serve(NodeId from, Sweep sweep, Done<Swept> reply) {
  const std::uint64_t version = sweep.news.stamp.version;
  catch_up(from, version,
           [this, sweep = std::move(sweep), reply = std::move(reply), came = context_.env.loop.now()]() mutable {
             if (!context_.catalog.formed())
               return reply(fail(Code::unavailable, "forming", "this node has no catalog yet"));
             const auto round = std::make_shared<Round>(std::move(sweep.news));
             round->beats.push_back(listener_(round->news));
             round->done = [this, came, reply = std::move(reply)](Beats beats, std::int64_t /*quickest_us*/) mutable {
               reply(Swept{std::move(beats), (context_.env.loop.now() - came).count()});
             };
             for (const NodeId leaf : sweep.onward) visit(round, leaf, {});
             round->close_one();
           });
}

void Sweeper::catch_up(NodeId from, std::uint64_t version, Task done) {
  if (context_.catalog->version >= version) return context_.catalog.when_stored(std::move(done));
  const auto finish = [](Task task) { return [task = std::move(task)](const auto& /*outcome*/) mutable { task(); }; };
  if (!context_.catalog.formed()) return enrolment_.announce_to(from, finish(std::move(done)));
  context_.catalog.fetch(from, false, kRelayTimeout, finish(std::move(done)));
}

}  // namespace th::cluster
