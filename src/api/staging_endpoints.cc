#include <absl/strings/numbers.h>

#include "api/column_changes.h"
#include "api/json.h"
#include "catalog/columns.h"
#include "catalog/staging.h"
#include "cluster/routing/ask_all.h"
#include "ingest/formats/schema_json.h"
#include "ingest/sources/source_protocol.h"
#include "shard/sums/keeper_protocol.h"

namespace th {
namespace {

constexpr std::size_t kLongestSourceBytes = 2048;
constexpr Duration kPrepareTimeout = 1s;  // A node that is silent is not waited for.

// One that came with the table's schema, and that the request must send back.
Result<std::uint64_t> number_in(const Exchange& exchange, std::string_view header) {
  std::uint64_t number = 0;
  if (absl::SimpleAtoi(std::string(exchange.request.header(header).value_or("")), &number)) return number;
  return fail(Code::bad_request, "bad_header", "send the header {} as it came with the table's schema", header);
}

// The catalog judges whether the table still has this id.
Result<TableId> meant_table(const Exchange& exchange) {
  TH_TRY(check_staging_level(exchange.caller.catalog->level));
  if (const std::optional<TableId> id = TH_TRY(table_id_of(exchange))) return *id;
  return table_of(exchange);
}

Result<TableId> meant_stage(const Exchange& exchange) {
  TH_TRY(check_staging_level(exchange.caller.catalog->level));
  TableId stage;
  if (absl::SimpleAtoi(exchange.parameters[1], &stage.value)) return stage;
  return fail(Code::bad_request, "bad_id", "a stage's id is the number that its beginning gave");
}

std::unexpected<Error> needs_admin() {
  return fail(Code::forbidden, "no_right", "only an admin can give a table a new schema");
}

// The only option. Empty if it is absent.
Result<std::string> source_in(std::map<std::string, std::string> options, const std::string& option) {
  std::string source = options[option];
  if (options.size() == 1 && source.size() <= kLongestSourceBytes) return source;
  return fail(Code::bad_request, "bad_option", "the only option is {}, of up to {} bytes", option, kLongestSourceBytes);
}

Result<> change_mirror(ApiParts& parts, Exchange& exchange, bool ends) {
  const TableId table = TH_TRY(meant_table(exchange));
  std::string source = TH_TRY(source_in(TH_TRY(exchange.options()), "source"));
  if (source.empty()) return fail(Code::bad_request, "bad_option", "name the mirror's source with ?source=");
  return change_catalog(parts, exchange, SetMirror{exchange.parameters[0], table, std::move(source), ends});
}

}  // namespace

Result<> begin_stage(ApiParts& parts, Exchange& exchange) {
  BeginStage begin{exchange.parameters[0], TH_TRY(meant_table(exchange))};
  // This node's copy may have missed a swap.
  if (exchange.caller.catalog->level >= kPinningLevel && !TH_TRY(table_id_of(exchange))) begin.table = {};
  begin.version = TH_TRY(number_in(exchange, "tallyhost-table-version"));
  auto options = TH_TRY(exchange.options());
  if (const auto flag = options.extract("forget_deleted")) {
    if (flag.mapped() != "true") return fail(Code::bad_request, "bad_option", "forget_deleted takes only true");
    TH_TRY(check_staging_level(exchange.caller.catalog->level, kPinningLevel));
    begin.forgets_deleted.set(kPinningLevel, true);
  }
  begin.mirror = TH_TRY(source_in(std::move(options), "mirror"));
  if (!exchange.request.body.empty()) {
    if (!exchange.caller.principal->rights.admin) return needs_admin();
    begin.schema.set(kColumnsLevel, TH_TRY(parse_schema(exchange.request.body)));
  }
  ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  begin.holder = origin.key ? checksum(encode(origin.key->id)) : parts.env.loop.random();
  const auto render = [&parts, name = begin.name, holder = begin.holder](const Unheard& /*the fence covers them*/) {
    const Catalog& catalog = *parts.cluster.catalog();
    const StagedTable* stage = catalog.stage_of(name);
    if (stage == nullptr || stage->holder != holder) return problem(stage_gone(name).error());
    return json_response({{"stage", stage->table.id.value},
                          {"lease_ms", parts.env.limits.stage_lease / 1ms},
                          {"forgets_deleted", forgets_deleted(catalog.tables.at(name).schema, stage->table.schema)}});
  };
  begin_checked_stage(parts, std::move(begin), std::move(origin), exchange.answer<Unheard>(render));
  return {};
}

// Its key is not kept, as it would soon push out those of other changes.
Result<> renew_stage(ApiParts& parts, Exchange& exchange) {
  const RenewStage renew{exchange.parameters[0], TH_TRY(meant_stage(exchange))};
  ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  origin.key.reset();
  parts.cluster.change(renew, exchange.answer<Unheard>(render_unheard), std::move(origin));
  return {};
}

// Stored sums only save time, so a stage that this node does not know has nothing to wait for.
Result<> prepare_stage(ApiParts& parts, Exchange& exchange) {
  const TableId id = TH_TRY(meant_stage(exchange));
  const Catalog& catalog = *exchange.caller.catalog;
  const StagedTable* stage = catalog.stage_of(exchange.parameters[0]);
  std::vector<NodeId> hosts;
  for (const auto& [node, info] : catalog.nodes) {
    if (stage != nullptr && stage->table.id == id && info.up() && info.profile.role == NodeRole::data)
      hosts.push_back(node);
  }
  const sums::PrepareSwap prepare{stage != nullptr ? stage->replaces : TableId(), id};
  cluster::ask_all(
      parts.bus, hosts, prepare, kPrepareTimeout, [respond = std::move(exchange.respond)](auto replies) mutable {
        const bool preparing = std::ranges::any_of(replies, [](const auto& one) { return one.second.value_or(false); });
        respond(json_response({{"preparing", preparing}}));
      });
  return {};
}

// If this node's copy lacks a stage with a new schema, the catalog misses the mark, and asks for a retry.
Result<> swap_stage(ApiParts& parts, Exchange& exchange) {
  const SwapStage swap{exchange.parameters[0], TH_TRY(meant_stage(exchange))};
  const StagedTable* stage = parts.cluster.catalog()->stage_of(swap.name);
  if (stage != nullptr && stage->table.id == swap.stage && stage->table.version != stage->replaces_version &&
      !exchange.caller.principal->rights.admin)
    return needs_admin();
  return change_columns(parts, exchange, swap);
}

Result<> abandon_stage(ApiParts& parts, Exchange& exchange) {
  return change_catalog(parts, exchange, AbandonStage{exchange.parameters[0], TH_TRY(meant_stage(exchange))});
}

Result<> set_mirror(ApiParts& parts, Exchange& exchange) { return change_mirror(parts, exchange, /*ends=*/false); }

Result<> end_mirror(ApiParts& parts, Exchange& exchange) { return change_mirror(parts, exchange, /*ends=*/true); }

Result<> reopen_table(ApiParts& parts, Exchange& exchange) {
  const TableId table = TH_TRY(meant_table(exchange));
  const std::uint64_t losses = TH_TRY(number_in(exchange, kLossesHeader));
  return change_catalog(parts, exchange, ReopenTable{exchange.parameters[0], table, losses});
}

}  // namespace th
