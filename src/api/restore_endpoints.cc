// What `tallyhost restore` writes. Each request is harmless to repeat, through any node.

#include "api/backup_protocol.h"
#include "api/endpoints.h"
#include "api/json.h"
#include "partition/commands.h"

namespace th {
namespace {

constexpr Duration kStepTimeout = 10s;

template <class Body>
Result<Body> decode_body(const Exchange& exchange) {
  std::optional<Body> body = abi::decode<Body>(exchange.request.body);
  if (!body) return fail(Code::bad_request, "bad_body", "send this with the `tallyhost restore` of the nodes' release");
  return *std::move(body);
}

}  // namespace

Result<GroupId> parse_data_group(const Catalog& catalog, std::string_view text) {
  const GroupId group(TH_TRY(parse_count(text, "the group")));
  if (group != kCatalogGroup && group.value < catalog.placement.size()) return group;
  return fail(Code::not_found, "unknown_group", "group {} holds neither rows nor results", group);
}

Result<> begin_restore(ApiParts& parts, Exchange& exchange) {
  TH_TRY(check_name(exchange.parameters[0]));
  const Json body = TH_TRY(parse_object(exchange.request.body, {"partitions"}));
  return change_catalog(parts, exchange, BeginRestore{exchange.parameters[0], TH_TRY(count_field(body, "partitions"))});
}

Result<> restore_step(ApiParts& parts, Exchange& exchange) {
  const Catalog& catalog = *parts.cluster.catalog();
  TH_TRY(check_restoring(catalog, exchange.parameters[0]));
  const GroupId group = TH_TRY(parse_data_group(catalog, exchange.parameters[1]));
  RestoreStep step{TH_TRY(exchange.number("step")), std::move(exchange.request.body)};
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
  return change_catalog(parts, exchange, std::move(finish));
}

}  // namespace th
