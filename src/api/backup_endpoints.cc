// What `tallyhost backup` reads. The node that is asked keeps nothing: it relays to the group's leader.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "api/backup_protocol.h"
#include "api/endpoints.h"
#include "archive/log_reading.h"
#include "catalog/machine.h"
#include "partition/commands.h"
#include "partition/partition.h"
#include "replica/protocol.h"
#include "results/result_store.h"

namespace th {
namespace {

constexpr Duration kAskTimeout = 5s;
constexpr Duration kFencePatience = 1s;

struct ReadCatalog {
  static constexpr MessageKind kKind{830, Lane::bulk};
  using Reply = std::pair<LogIndex, Catalog>;
};

struct ReadResults {
  static constexpr MessageKind kKind{831, Lane::bulk};
  using Reply = results::DumpPage;
  GroupId group;
  Bytes from;
  Epoch through;
};

archive::Context context_of(ApiParts& parts) { return {parts.env, parts.bus, parts.replicas, parts.cluster}; }

std::unexpected<Error> leaderless(GroupId group) {
  return fail(Code::unavailable, "no_leader", "no leader answered for group {}", group);
}

// A partition that has gone on from an older replica may have yet to hear of a drop. See TableKeeper.
bool has_dropped_table(const ApiParts& parts, GroupId group) {
  const auto machine = kind_of(group) == GroupKind::partition ? parts.replicas.machine(group) : nullptr;
  if (!machine) return false;
  const Catalog& catalog = *parts.cluster.catalog();
  auto unlisted = std::static_pointer_cast<Partition>(machine)->version()->table_versions();
  for (const auto& [name, table] : catalog.tables) unlisted.erase(table.id);
  return std::ranges::any_of(unlisted, [&](const auto& table) { return catalog.has_dropped(table.first); });
}

HttpResponse binary(Bytes body) { return {200, {{"Content-Type", "application/octet-stream"}}, std::move(body)}; }

// Earlier releases pass no snapshot on.
Way way_to_snapshots(ApiParts& parts, GroupId group) {
  const Way way = parts.cluster.router().way(group);
  return parts.env.level >= kPinningLevel ? way : Way{way.to};
}

// A snapshot's id is "NODE-HANDLE", and then "-NODE" if the way to it leads through that one.
std::string snapshot_id(Way way, std::uint64_t handle) {
  return fmt::format("{}-{}{}", way.to, handle, way.via ? fmt::format("-{}", way.via) : "");
}

Result<std::pair<Way, std::uint64_t>> parse_snapshot(const ApiParts& parts, const std::string& id) {
  const std::vector<std::string> fields = absl::StrSplit(id, '-');
  const auto names_node = [&](std::size_t at, NodeId& node) {
    return absl::SimpleAtoi(fields[at], &node.value) && parts.cluster.catalog()->find(node) != nullptr;
  };
  Way way;
  std::uint64_t handle = 0;
  const bool has_way =
      fields.size() == 2 || (fields.size() == 3 && parts.env.level >= kPinningLevel && names_node(2, way.via));
  if (has_way && names_node(0, way.to) && absl::SimpleAtoi(fields[1], &handle)) return std::pair(way, handle);
  return fail(Code::not_found, "unknown_snapshot", "there is no such snapshot");
}

// Whatever went wrong with one copy, another try may find a better one.
std::unexpected<Error> try_again(const Error& cause) {
  return fail(Code::unavailable, cause.reason, "{}", cause.detail);
}

// Succeeds if the node at the end of the way leads the group, and has passed a fence.
void fence(ApiParts& parts, GroupId group, Way way, Done<LogIndex> done) {
  detour::ask(
      parts.bus, way, FenceGroup{group}, 2 * kFencePatience,
      [&router = parts.cluster.router(), group, way, done = std::move(done)](const Result<Fenced>& fenced) mutable {
        if (fenced) router.note_answer(way);
        if (fenced && fenced->passed) return done(fenced->index);
        if (fenced) router.learn(group, fenced->hint);
        router.doubt(group);
        done(leaderless(group));
      });
}

void open_at(ApiParts& parts, Way way, const replica::OpenSnapshot& request, Duration wait, Done<OpenedSnapshot> done) {
  detour::ask(parts.bus, way, request, wait,
              [&parts, way, done = std::move(done)](Result<replica::OpenSnapshot::Reply> reply) mutable {
                if (!reply && reply.error().reason == "timeout") reply.error().reason = "slow_snapshot";
                if (!reply) return done(try_again(reply.error()));
                done(OpenedSnapshot{parts.cluster.catalog()->cluster, snapshot_id(way, reply->handle),
                                    std::move(reply->checkpoint)});
              });
}

void with_latest_catalog(ApiParts& parts, Done<Catalog> done) {
  parts.cluster.refresh(kAskTimeout, [&parts, done = std::move(done)](Result<> fresh) mutable {
    const Catalog& catalog = *parts.cluster.catalog();
    if (fresh) fresh = check_whole(catalog);
    fresh ? done(catalog) : done(std::unexpected(fresh.error()));
  });
}

// It may free room, and a full disk is a good reason for a backup.
Proposal proposal_of(GroupId group, const HoldState& command) {
  return {group, encode(PartitionCommand(command)), /*from_reserve=*/true};
}

using Outcomes = std::vector<Result<Bytes>>;  // By PartitionId.

void tell_partitions(ApiParts& parts, const HoldState& command, Fn<void(const Outcomes&)> done) {
  std::vector<Proposal> proposals;
  for (PartitionId partition(0); partition.value < parts.cluster.catalog()->partitions; ++partition.value)
    proposals.push_back(proposal_of(group_of(partition), command));
  parts.cluster.proposer().submit(std::move(proposals), kAskTimeout, std::move(done));
}

Result<HoldState> parse_hold(const Exchange& exchange, HoldState::Action action) {
  HoldState command{.action = action};
  if (!absl::SimpleAtoi(exchange.parameters[0], &command.backup))
    return fail(Code::bad_request, "bad_id", "give the backup's number");
  if (action == HoldState::Action::release) return command;
  const std::chrono::seconds lease(std::min<std::uint64_t>(TH_TRY(exchange.number("lease_s")), 3600));
  command.lease_us = Duration(lease).count();
  return command;
}

Result<Epoch> parse_cut(const ApiParts& parts, const Exchange& exchange) {
  if (ClusterId(TH_TRY(exchange.number("cluster"))) != parts.cluster.catalog()->cluster)
    return fail(Code::conflict, "other_cluster", "one of the URLs names a node of another cluster");
  return Epoch(TH_TRY(exchange.number("through")));
}

// The cut follows the catalog's state and every hold.
void find_cut(ApiParts& parts, const Outcomes& holds, Done<HeldCluster> done) {
  HeldCluster held{.held_at = std::vector<LogIndex>(kFirstPartitionGroup)};
  for (const Result<Bytes>& outcome : holds) {
    const LogIndex index = outcome ? decode<LogIndex>(*outcome).value_or(LogIndex()) : LogIndex();
    if (!index) return done(leaderless(GroupId(held.held_at.size())));
    held.held_at.push_back(index);
  }
  auto conclude = [&parts, held = std::move(held), done = std::move(done)](Result<ReadCatalog::Reply> state) mutable {
    if (!state) {
      parts.cluster.router().doubt(kCatalogGroup);
      return done(try_again(state.error()));
    }
    std::tie(held.held_at[kCatalogGroup.value], held.catalog) = *std::move(state);
    archive::find_present(context_of(parts),
                          [held = std::move(held), done = std::move(done)](const Result<archive::Point>& cut) mutable {
                            if (!cut) return done(try_again(cut.error()));
                            held.cut = *cut;
                            done(std::move(held));
                          });
  };
  parts.cluster.router().ask_leader(kCatalogGroup, ReadCatalog{}, kAskTimeout, std::move(conclude));
}

// Commits an empty entry of a later epoch. None up to `cut` can follow it, even if all nodes restart with clocks that
// are behind.
void seal_log(ApiParts& parts, GroupId group, Epoch cut, Done<> done) {
  parts.bus.epochs().witness(cut.next());
  parts.cluster.proposer().submit({{group, {}, /*from_reserve=*/true}}, kAskTimeout,
                                  [done = std::move(done)](const Outcomes& outcomes) mutable {
                                    done(outcomes[0] ? Result<>() : try_again(outcomes[0].error()));
                                  });
}

void read_results(ApiParts& parts, ReadResults request, Done<results::DumpPage> done) {
  auto read = [&parts, request, done = std::move(done)](const std::vector<Fenced>& fences) mutable {
    const auto store = std::dynamic_pointer_cast<ResultStore>(parts.replicas.machine(request.group));
    if (!fences[0].passed || !store) return done(leaderless(request.group));
    offload(
        parts.env, Pool::spare, [store, request] { return store->read_page(request.from, request.through); },
        std::move(done));
  };
  parts.replicas.fence({request.group}, kFencePatience, std::move(read));
}

// For a request that a lower tier serves.
template <class Request>
void pass_on(Bus& bus) {
  bus.serve<detour::Asked<Request>>([&bus](NodeId /*from*/, const detour::Asked<Request>& asked, auto done) {
    bus.ask(asked.to, asked.request, Duration(asked.timeout_us), std::move(done));
  });
}

template <class Body>
Done<Body> answer_sealed(Exchange& exchange, std::string_view subject) {
  return exchange.answer<Body>([subject](const Body& body) { return binary(seal_body(subject, encode(body))); });
}

}  // namespace

void serve_backups(ApiParts& parts) {
  detour::serve<ReadCatalog>(parts.bus, [&parts](NodeId /*hop*/, ReadCatalog, Done<ReadCatalog::Reply> done) {
    const auto machine = std::static_pointer_cast<CatalogMachine>(parts.replicas.machine(kCatalogGroup));
    if (!machine || !parts.replicas.leads(kCatalogGroup)) return done(leaderless(kCatalogGroup));
    const auto [index, catalog] = machine->applied();
    done(ReadCatalog::Reply(index, *catalog));
  });
  detour::serve<ReadResults>(parts.bus, [&parts](NodeId /*hop*/, ReadResults request, Done<results::DumpPage> done) {
    read_results(parts, std::move(request), std::move(done));
  });
  pass_on<replica::OpenSnapshot>(parts.bus);
  pass_on<replica::ReadSnapshot>(parts.bus);
  parts.bus.on<detour::Passed<replica::CloseSnapshot>>(
      [&bus = parts.bus](NodeId /*from*/, const detour::Passed<replica::CloseSnapshot>& close) {
        bus.send(close.to, close.message);
      });
  detour::serve<FenceGroup>(parts.bus, [&parts](NodeId /*hop*/, FenceGroup request, Done<Fenced> done) {
    parts.replicas.fence(
        {request.group}, kFencePatience,
        [&parts, group = request.group, done = std::move(done)](const std::vector<Fenced>& fences) mutable {
          if (!fences[0].passed || !has_dropped_table(parts, group)) return done(fences[0]);
          done(fail(Code::unavailable, "table_pending", "the drop of a table has yet to reach group {}", group));
        });
  });
}

Result<> back_up_catalog(ApiParts& parts, Exchange& exchange) {
  with_latest_catalog(parts, answer_sealed<Catalog>(exchange, "catalog"));
  return {};
}

// A repeat keeps the holds that were taken. A group without a leader is no failure of this node, so the body tells of
// it.
Result<> take_holds(ApiParts& parts, Exchange& exchange) {
  const HoldState command = TH_TRY(parse_hold(exchange, HoldState::Action::take));
  tell_partitions(parts, command, [&parts, respond = std::move(exchange.respond)](const Outcomes& holds) mutable {
    find_cut(parts, holds, [respond = std::move(respond)](const Result<HeldCluster>& held) mutable {
      respond(binary(seal_body("holds", encode(held))));
    });
  });
  return {};
}

Result<> back_up_log(ApiParts& parts, Exchange& exchange) {
  const std::string& id = exchange.parameters[0];
  const GroupId group = id == "0" ? kCatalogGroup : TH_TRY(parse_data_group(*parts.cluster.catalog(), id));
  LogCursor cursor{group, LogIndex(TH_TRY(exchange.number("after")))};
  cursor.is_of_backup.set(parts.env.level, true);
  const Epoch cut = TH_TRY(parse_cut(parts, exchange));
  seal_log(parts, group, cut,
           [&parts, cursor, cut, done = answer_sealed<LogPage>(exchange, "log")](Result<> sealed) mutable {
             if (!sealed) return done(std::unexpected(sealed.error()));
             archive::read_logs(
                 context_of(parts), {cursor}, cut, [done = std::move(done)](archive::Reading reading) mutable {
                   Result<LogPage>& page = reading.pages[0];
                   done(page || page.error().code == Code::expired ? std::move(page) : try_again(page.error()));
                 });
           });
  return {};
}

Result<> back_up_results(ApiParts& parts, Exchange& exchange) {
  const std::string from = TH_TRY(exchange.options())["from"];
  ReadResults request{TH_TRY(parse_data_group(*parts.cluster.catalog(), exchange.parameters[0])),
                      Bytes(from.size() / 2, '\0'), TH_TRY(parse_cut(parts, exchange))};
  if (kind_of(request.group) != GroupKind::results ||
      !from_hex(from, {reinterpret_cast<std::uint8_t*>(request.from.data()), request.from.size()}))
    return fail(Code::bad_request, "bad_query", "give a result group, and the key to start from in hex digits");
  auto read = [&parts, request, done = answer_sealed<results::DumpPage>(exchange, "results")](Result<> sealed) mutable {
    if (!sealed) return done(std::unexpected(sealed.error()));
    Router& router = parts.cluster.router();
    router.ask_leader(request.group, request, kAskTimeout,
                      [&router, group = request.group, done = std::move(done)](Result<results::DumpPage> page) mutable {
                        if (!page) router.doubt(group);
                        done(page ? std::move(page) : try_again(page.error()));
                      });
  };
  from.empty() ? seal_log(parts, request.group, request.through, std::move(read)) : read({});
  return {};
}

// It fails if any partition has missed it, so that the backup soon tries again, through another node.
Result<> renew_holds(ApiParts& parts, Exchange& exchange) {
  const HoldState command = TH_TRY(parse_hold(exchange, HoldState::Action::renew));
  tell_partitions(parts, command, [done = exchange.acknowledge()](const Outcomes& outcomes) mutable {
    const auto missed = std::ranges::find_if_not(outcomes, &Result<Bytes>::has_value);
    done(missed == outcomes.end() ? Result<>() : try_again(missed->error()));
  });
  return {};
}

// A hold that misses it ends with its lease.
Result<> release_holds(ApiParts& parts, Exchange& exchange) {
  const HoldState command = TH_TRY(parse_hold(exchange, HoldState::Action::release));
  const auto acknowledge = [&] {
    return [done = exchange.acknowledge()](const auto& /*outcomes*/) mutable { done({}); };
  };
  if (exchange.query.empty()) {
    tell_partitions(parts, command, acknowledge());
    return {};
  }
  const std::uint64_t number = TH_TRY(exchange.number("partition"));
  if (number >= parts.cluster.catalog()->partitions)
    return fail(Code::bad_request, "unknown_partition", "there is no partition {}", number);
  parts.cluster.proposer().submit({proposal_of(group_of(PartitionId(number)), command)}, kAskTimeout, acknowledge());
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
  auto done = answer_sealed<OpenedSnapshot>(exchange, "snapshot");
  const Way way = way_to_snapshots(parts, group);
  fence(parts, group, way,
        [&parts, group, way, backup, wait, done = std::move(done)](const Result<LogIndex>& fenced) mutable {
          if (!fenced) return done(std::unexpected(fenced.error()));
          open_at(parts, way, {group, *fenced, backup}, wait, std::move(done));
        });
  return {};
}

Result<> read_snapshot(ApiParts& parts, Exchange& exchange) {
  const auto [way, handle] = TH_TRY(parse_snapshot(parts, exchange.parameters[0]));
  const replica::ReadSnapshot request{handle, static_cast<std::uint32_t>(TH_TRY(exchange.number("file"))),
                                      TH_TRY(exchange.number("offset"))};
  detour::ask(parts.bus, way, request, kAskTimeout,
              [respond = std::move(exchange.respond)](Result<Bytes> chunk) mutable {
                respond(chunk ? binary(*std::move(chunk)) : problem(try_again(chunk.error()).error()));
              });
  return {};
}

Result<> close_snapshot(ApiParts& parts, Exchange& exchange) {
  const auto [way, handle] = TH_TRY(parse_snapshot(parts, exchange.parameters[0]));
  replica::CloseSnapshot request{handle};
  if (!exchange.query.empty()) request.bad_file = static_cast<std::uint32_t>(TH_TRY(exchange.number("bad_file")));
  detour::send(parts.bus, way, request);
  exchange.acknowledge()({});
  return {};
}

}  // namespace th
