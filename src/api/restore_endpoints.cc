// What `tallyhost restore` writes. Each request is harmless to repeat, through any node.

#include "api/backup_protocol.h"
#include "api/endpoints.h"
#include "api/json.h"
#include "base/contains.h"
#include "partition/commands.h"

namespace th {
namespace {

constexpr Duration kStepTimeout = 10s;

// What a message needs beside a request's body and two chunks of other entries. See Replicas::propose().
constexpr std::uint64_t kEnvelopeBytes = 72_KiB;

// The checksum covers the target too, which says where the body belongs.
Result<std::string_view> checked_body(const Exchange& exchange) {
  return unseal_body(exchange.request.target, exchange.request.body);
}

Result<> check_fits(std::uint64_t request_bytes, const Limits& limits) {
  const auto too_small = [](std::string_view limit, std::uint64_t least_bytes) {
    return fail(Code::too_large, std::string(limit), "this backup needs nodes whose {} is at least {}", limit,
                least_bytes);
  };
  const std::uint64_t message_bytes = request_bytes + kEnvelopeBytes + 2 * limits.transfer_chunk_bytes;
  if (message_bytes > limits.message_bytes) return too_small("message_bytes", message_bytes);
  if (2 * request_bytes > limits.bodies_in_flight_bytes) return too_small("bodies_in_flight_bytes", 2 * request_bytes);
  return {};
}

template <class Body>
Result<Body> decode_body(const Exchange& exchange) {
  std::optional<Body> body = abi::decode<Body>(TH_TRY(checked_body(exchange)));
  if (!body) return fail(Code::bad_request, "bad_body", "send this with the `tallyhost restore` of the nodes' release");
  return *std::move(body);
}

// Every node would rely on it, also after a restart.
Result<> check_table(const std::string& name, const TableInfo& table) {
  TH_TRY(check_name(name));
  return validate(table.schema);
}

// Nodes hear of a declaration before the catalog records it, and with it that a restore may have lost steps.
Result<> check_no_rescue(const ApiParts& parts) {
  const Catalog& catalog = *parts.cluster.catalog();
  if (!catalog.restoring) return {};
  for (const auto& [id, node] : catalog.nodes) {
    std::vector<Incarnation> disks = node.former;
    disks.push_back(node.incarnation);
    for (const Incarnation disk : disks) {
      if (parts.replicas.is_lost({id, disk}) && !contains(catalog.lost, Member{id, disk}))
        return fail(Code::unavailable, "rescue_pending", "the declare-lost of node {} has yet to end", id);
    }
  }
  return {};
}

}  // namespace

Result<GroupId> parse_data_group(const Catalog& catalog, std::string_view text) {
  const GroupId group(TH_TRY(parse_count(text, "the group")));
  if (group != kCatalogGroup && group.value < catalog.placement.size()) return group;
  return fail(Code::not_found, "unknown_group", "group {} holds neither rows nor results", group);
}

Result<> begin_restore(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_name(exchange.parameters[0]));
  const Json body =
      TH_TRY(parse_object(TH_TRY(checked_body(exchange)), {"partitions", "largest_request_bytes", "run", "level"}));
  TH_TRY(check_fits(TH_TRY(count_field(body, "largest_request_bytes")), parts.env.limits));
  const std::uint32_t partitions = TH_TRY(count_field(body, "partitions"));
  const std::uint32_t run = TH_TRY(count_field(body, "run", 0));
  const Level level = TH_TRY(count_field(body, "level", kFirstLevel));
  return change_catalog(parts, exchange, BeginRestore{exchange.parameters[0], partitions, run, level});
}

Result<> restore_step(ApiParts& parts, Exchange& exchange) {
  Bytes body(TH_TRY(checked_body(exchange)));
  const Catalog& catalog = *parts.cluster.catalog();
  TH_TRY(check_restoring(catalog, exchange.parameters[0]));
  const GroupId group = TH_TRY(parse_data_group(catalog, exchange.parameters[1]));
  RestoreStep step{TH_TRY(exchange.number("step")), std::move(body)};
  std::vector<Proposal> proposals;
  proposals.push_back({group, kind_of(group) == GroupKind::partition ? encode(PartitionCommand(std::move(step)))
                                                                     : encode(ResultCommand(std::move(step)))});
  auto done = exchange.answer<std::uint64_t>([](std::uint64_t steps) { return json_response({{"steps", steps}}); });
  parts.cluster.proposer().submit(
      std::move(proposals), kStepTimeout, [done = std::move(done)](const std::vector<Result<Bytes>>& outcomes) mutable {
        done([&]() -> RestoreOutcome { return TH_TRY(decode<RestoreOutcome>(TH_TRY(outcomes[0]))); }());
      });
  return {};
}

Result<> restore_version(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_restoring(*parts.cluster.catalog(), exchange.parameters[0]));
  TH_TRY(check_name(exchange.parameters[1]));
  auto [version, wasm] = TH_TRY(decode_body<SavedVersion>(exchange));
  parts.deployer.deploy(
      {.service = exchange.parameters[1],
       .wasm = std::move(wasm),
       .restored = RestoreVersion{exchange.parameters[0], exchange.parameters[1], std::move(version)}},
      exchange.answer<ServiceVersion>(
          [](const ServiceVersion& restored) { return json_response({{"artifact", to_hex(restored.artifact)}}); }));
  return {};
}

Result<> finish_restore(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_name(exchange.parameters[0]));
  FinishRestore finish = TH_TRY(decode_body<FinishRestore>(exchange));
  finish.backup = exchange.parameters[0];
  finish.holds_expiry.set(parts.env.level, true);
  for (const auto& [name, table] : finish.saved.tables) TH_TRY(check_table(name, table));
  for (const auto& [name, job] : finish.saved.table_jobs) {
    if (!job.drop) TH_TRY(name.contains('#') ? validate(job.table.schema) : check_table(name, job.table));
  }
  // A change that waited for the catalog's leader could be the first that a rescued one takes.
  parts.cluster.refresh(kStepTimeout,
                        [&parts, exchange = std::move(exchange), finish = std::move(finish)](Result<> ready) mutable {
                          if (ready) ready = check_no_rescue(parts);
                          if (ready) ready = change_catalog(parts, exchange, std::move(finish));
                          if (!ready) exchange.respond(problem(ready.error()));
                        });
  return {};
}

}  // namespace th
