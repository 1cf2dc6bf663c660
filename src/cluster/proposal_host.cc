#include "cluster/proposal_host.h"

#include "base/check.h"
#include "cluster/routing/ask_all.h"
#include "partition/deletion_room.h"

namespace th::cluster {
namespace {

constexpr Duration kRoomTimeout = 1s;

}  // namespace

ProposalHost::ProposalHost(Context context, const Governor& governor)
    : context_(context), governor_(governor), run_(context.env.loop.random()) {
  detour::on<Propose>(context.bus, [this](Way from, const Propose& message) { on_propose(from, message); });
  detour::on<AskTime>(context.bus, [this](Way from, AskTime /*message*/) { answers_to(from); });
  context.bus.serve<AskSpareBytes>([&env = context.env](NodeId, AskSpareBytes, Done<std::uint64_t> reply) {
    offload(env, Pool::request, [&env] { return DeletionRoom::spare_bytes(env); }, std::move(reply));
  });
}

void ProposalHost::on_propose(Way from, const Propose& message) {
  const Duration ride(from.via ? 0 : *message.ride_us);
  for (const Propose::Entry& entry : message.entries) {
    if (!running_.emplace(from.to, entry.id).second) continue;
    // A deadline on the clock of another run tells nothing.
    const std::int64_t deadline_us = message.run == run_ ? entry.deadline_us : INT64_MIN;
    Arrival arrival{from, entry.id, entry.group, Bytes(entry.command), entry.from_reserve, deadline_us, ride};
    if (ride == 0us) {
      weigh(std::move(arrival));
    } else {
      context_.replicas.at_next_heartbeat(
          [this, arrival = std::move(arrival)]() mutable { weigh(std::move(arrival)); });
    }
  }
  for (const std::uint64_t id : message.overdue) {
    if (running_.contains({from.to, id})) continue;
    TH_PROBE("proposer.lost_message");
    conclude(from, {id, fail(Code::unavailable, "lost", "the proposal or its outcome was lost")});
  }
}

void ProposalHost::weigh(Arrival arrival) {
  std::optional<DeletionRoom> room = DeletionRoom::needed_by(arrival.command, context_.replicas, arrival.group);
  if (!room) return propose(std::move(arrival));
  const GroupId group = arrival.group;
  Done<> weighed = [this, arrival = std::move(arrival)](const Result<>& fits) mutable {
    if (fits) return propose(std::move(arrival));
    conclude(arrival.from, {arrival.id, std::unexpected(fits.error()), context_.replicas.hint(arrival.group)});
  };
  const auto count = [&env = context_.env, room = *std::move(room)]() -> Result<std::uint64_t> {
    const std::uint64_t rows = TH_TRY(room.count_rows());
    if (rows > 0) TH_TRY(DeletionRoom::check(rows, env.self, TH_TRY(DeletionRoom::spare_bytes(env))));
    return rows;
  };
  offload(context_.env, Pool::request, count,
          [this, group, weighed = std::move(weighed)](const Result<std::uint64_t>& rows) mutable {
            rows ? weigh_on_followers(group, *rows, std::move(weighed)) : weighed(std::unexpected(rows.error()));
          });
}

// One that is silent has no say, or no large key could be erased while a node is down.
void ProposalHost::weigh_on_followers(GroupId group, std::uint64_t rows, Done<> done) {
  if (rows == 0 || context_.env.level < kPinningLevel) return done({});
  std::vector<NodeId> followers = context_.catalog->holders(group);
  std::erase(followers, context_.env.self);
  ask_all(context_.bus, followers, AskSpareBytes{}, kRoomTimeout,
          [rows, done = std::move(done)](const Replies<AskSpareBytes>& replies) mutable {
            Result<> fits;
            for (const auto& [node, spare_bytes] : replies) {
              if (fits && spare_bytes) fits = DeletionRoom::check(rows, node, *spare_bytes);
            }
            done(std::move(fits));
          });
}

void ProposalHost::propose(Arrival arrival) {
  auto& [from, id, group, command, from_reserve, deadline_us, ride] = arrival;
  if (deadline_us < now().us)
    return conclude(from, {id, fail(Code::deadline, "late", "the proposal may be past its deadline")});
  if (group == kCatalogGroup && governor_.may_lack_changes()) {
    return conclude(from, {id, fail(Code::unavailable, "catalog_busy", "the catalog has yet to hear from the nodes"),
                           context_.replicas.hint(group)});
  }
  context_.replicas.propose(
      group, std::move(command),
      [this, from, id, group, ride](Result<Bytes> outcome) {
        if (outcome) return conclude(from, {id, std::move(outcome)}, ride);
        conclude(from, {id, std::move(outcome), context_.replicas.hint(group)});
      },
      from_reserve, Instant(Duration(deadline_us)));
}

void ProposalHost::conclude(Way to, Proposed::Entry entry, Duration ride) {
  running_.erase({to.to, entry.id});
  answers_to(to, ride).entries.push_back(std::move(entry));
}

Proposed& ProposalHost::answers_to(Way to, Duration ride) {
  if (answers_.empty()) {
    context_.env.loop.at_end_of_turn([this] {
      for (auto& [route, proposed] : std::exchange(answers_, {})) {
        const auto& [way, patience] = route;
        proposed.now = now();
        patience == 0us ? detour::send(context_.bus, way, proposed)
                        : context_.bus.send_along(way.to, proposed, patience);
      }
    });
  }
  return answers_[{to, ride}];
}

}  // namespace th::cluster
