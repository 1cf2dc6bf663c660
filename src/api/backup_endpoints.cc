// What `tallyhost backup` reads. The node that is asked keeps nothing: it relays to the group's leader.

#include <absl/strings/numbers.h>

#include "api/backup_protocol.h"
#include "api/endpoints.h"
#include "replica/protocol.h"

namespace th {
namespace {

constexpr Duration kAskTimeout = 5s;
constexpr Duration kFencePatience = 1s;

HttpResponse binary(Bytes body) { return {200, {{"Content-Type", "application/octet-stream"}}, std::move(body)}; }

// A snapshot's id is "NODE-HANDLE".
Result<std::pair<NodeId, std::uint64_t>> parse_snapshot(const Catalog& catalog, const std::string& id) {
  const std::size_t dash = id.find('-');
  NodeId node;
  std::uint64_t handle = 0;
  if (dash == std::string::npos || !absl::SimpleAtoi(id.substr(0, dash), &node.value) ||
      !absl::SimpleAtoi(id.substr(dash + 1), &handle) || catalog.find(node) == nullptr) {
    return fail(Code::not_found, "unknown_snapshot", "there is no such snapshot");
  }
  return std::pair(node, handle);
}

// Whatever went wrong with one copy, another try may find a better one.
std::unexpected<Error> try_again(const Error& cause) {
  return fail(Code::unavailable, cause.reason, "{}", cause.detail);
}

// Succeeds if the group's leader has passed a fence, and names it in the hint.
void fence(ApiParts& parts, GroupId group, Done<Fenced> done) {
  const NodeId leader = parts.cluster.router().leader(group);
  parts.bus.ask(leader, FenceGroup{group}, 2 * kFencePatience,
                [&parts, group, leader, done = std::move(done)](Result<Fenced> fenced) mutable {
                  if (fenced && fenced->passed) {
                    fenced->hint.leader = leader;
                    return done(std::move(fenced));
                  }
                  if (fenced) parts.cluster.router().learn(group, fenced->hint);
                  parts.cluster.router().doubt(group);
                  done(fail(Code::unavailable, "no_leader", "no leader answered for group {}", group));
                });
}

void open_at(ApiParts& parts, NodeId leader, const replica::OpenSnapshot& request, Duration wait,
             Done<OpenedSnapshot> done) {
  parts.bus.ask(leader, request, wait,
                [&parts, leader, done = std::move(done)](Result<replica::OpenSnapshot::Reply> reply) mutable {
                  if (!reply && reply.error().reason == "timeout") reply.error().reason = "slow_snapshot";
                  if (!reply) return done(try_again(reply.error()));
                  done(OpenedSnapshot{parts.cluster.catalog()->cluster, fmt::format("{}-{}", leader, reply->handle),
                                      std::move(reply->checkpoint)});
                });
}

void fence_all(ApiParts& parts, Fn<void(const ClusterNow&)> done) {
  struct State {
    ClusterNow now;
    std::size_t open = 0;
    Fn<void(const ClusterNow&)> done;
  };
  const Catalog& catalog = *parts.cluster.catalog();
  const std::size_t groups = catalog.placement.size();
  const auto state = std::make_shared<State>(ClusterNow{catalog}, groups, std::move(done));
  state->now.committed.resize(groups);
  for (GroupId group; group.value < groups; group = group.next()) {
    fence(parts, group, [state, group](const Result<Fenced>& fenced) {
      if (fenced) state->now.committed[group.value] = fenced->index;
      if (--state->open == 0) state->done(state->now);
    });
  }
}

}  // namespace

void serve_fences(ApiParts& parts) {
  parts.bus.serve<FenceGroup>([&parts](NodeId /*from*/, FenceGroup request, Done<Fenced> done) {
    parts.replicas.fence({request.group}, kFencePatience,
                         [done = std::move(done)](const std::vector<Fenced>& fences) mutable { done(fences[0]); });
  });
}

Result<> back_up_catalog(ApiParts& parts, Exchange& exchange) {
  parts.cluster.refresh(kAskTimeout, [&parts, respond = std::move(exchange.respond)](Result<> fresh) mutable {
    const Catalog& catalog = *parts.cluster.catalog();
    if (fresh) fresh = check_whole(catalog);
    if (!fresh) return respond(problem(fresh.error()));
    fence_all(parts, [respond = std::move(respond)](const ClusterNow& now) mutable {
      respond(binary(seal_body("catalog", encode(now))));
    });
  });
  return {};
}

Result<> back_up_artifact(ApiParts& parts, Exchange& exchange) {
  Digest hash{};
  if (!from_hex(exchange.parameters[0], hash)) return fail(Code::bad_request, "bad_id", "give 64 hex digits");
  parts.deployer.blobs().get(hash, NodeId(),
                             exchange.answer<deploy::Blob>([](const deploy::Blob& blob) { return binary(*blob); }));
  return {};
}

Result<> open_snapshot(ApiParts& parts, Exchange& exchange) {
  const GroupId group = TH_TRY(parse_data_group(*parts.cluster.catalog(), exchange.parameters[0]));
  const Duration wait = std::chrono::seconds(std::min<std::uint64_t>(TH_TRY(exchange.number("wait_s")), 3600));
  const std::uint64_t backup = TH_TRY(exchange.number("backup"));
  auto done = exchange.answer<OpenedSnapshot>(
      [](const OpenedSnapshot& opened) { return binary(seal_body("snapshot", encode(opened))); });
  fence(parts, group, [&parts, group, backup, wait, done = std::move(done)](const Result<Fenced>& fenced) mutable {
    if (!fenced) return done(std::unexpected(fenced.error()));
    open_at(parts, fenced->hint.leader, {group, fenced->index, backup}, wait, std::move(done));
  });
  return {};
}

Result<> read_snapshot(ApiParts& parts, Exchange& exchange) {
  const auto [node, handle] = TH_TRY(parse_snapshot(*parts.cluster.catalog(), exchange.parameters[0]));
  const replica::ReadSnapshot request{handle, static_cast<std::uint32_t>(TH_TRY(exchange.number("file"))),
                                      TH_TRY(exchange.number("offset"))};
  parts.bus.ask(node, request, kAskTimeout, [respond = std::move(exchange.respond)](Result<Bytes> chunk) mutable {
    respond(chunk ? binary(*std::move(chunk)) : problem(try_again(chunk.error()).error()));
  });
  return {};
}

Result<> close_snapshot(ApiParts& parts, Exchange& exchange) {
  const auto [node, handle] = TH_TRY(parse_snapshot(*parts.cluster.catalog(), exchange.parameters[0]));
  replica::CloseSnapshot request{handle};
  if (!exchange.query.empty()) request.bad_file = static_cast<std::uint32_t>(TH_TRY(exchange.number("bad_file")));
  parts.bus.send(node, request);
  exchange.acknowledge()({});
  return {};
}

}  // namespace th
