#include "api/endpoints.h"

#include "api/json.h"

namespace th {

std::span<const Endpoint> endpoints() {
  static constexpr Endpoint kAll[] = {
      {"", "/services/{name}/{...}", Need::call, call_service, Query::taken},
      {"POST", "/v1/query", Need::any_token, call_query},
      {"GET", "/v1/calls/{id}", Need::any_token, get_call},
      {"DELETE", "/v1/calls/{id}", Need::any_token, erase_call},
      {"GET", "/v1/calls/{id}/receipt", Need::any_token, get_receipt},

      {"POST", "/v1/tables/{name}/rows", Need::write, insert_rows, Query::taken, &Limits::body_bytes},
      {"POST", "/v1/tables/{name}/deletions", Need::write, delete_rows, Query::taken, &Limits::body_bytes},
      {"DELETE", "/v1/tables/{name}/rows", Need::write, delete_key, Query::taken},
      {"GET", "/v1/tables/{name}/rows", Need::read, read_key, Query::taken},
      {"POST", "/v1/tables/{name}/pages", Need::read, read_page},
      {"GET", "/v1/tables/{name}/sources", Need::any_token, list_sources, Query::taken},
      {"POST", "/v1/tables/{name}/sources", Need::write, post_sources},
      {"POST", "/v1/tables/{name}/sweeps", Need::write, sweep_source},
      {"POST", "/v1/tables/{name}/turns", Need::write, post_turn},
      {"POST", "/v1/tables/{name}/changes", Need::write, post_changes, Query::refused, &Limits::body_bytes},
      {"GET", "/v1/tables", Need::any_token, list_tables},
      {"GET", "/v1/tables/{name}", Need::any_token, get_table},
      {"PUT", "/v1/tables/{name}", Need::admin, put_table, Query::taken},
      {"DELETE", "/v1/tables/{name}", Need::admin, drop_table},
      {"POST", "/v1/tables/{name}/rename-column", Need::admin, rename_column, Query::taken},
      {"POST", "/v1/tables/{name}/drop-column", Need::admin, drop_column},
      {"POST", "/v1/tables/{name}/purge", Need::admin, purge_table},
      {"POST", "/v1/tables/{name}/stages", Need::write, begin_stage, Query::taken},
      {"PUT", "/v1/tables/{name}/stages/{id}", Need::write, renew_stage},
      {"POST", "/v1/tables/{name}/stages/{id}/sums", Need::write, prepare_stage},
      {"POST", "/v1/tables/{name}/stages/{id}/swap", Need::write, swap_stage},
      {"DELETE", "/v1/tables/{name}/stages/{id}", Need::write, abandon_stage},
      {"PUT", "/v1/tables/{name}/mirror", Need::write, set_mirror, Query::taken},
      {"DELETE", "/v1/tables/{name}/mirror", Need::write, end_mirror, Query::taken},
      {"POST", "/v1/tables/{name}/reopen", Need::write, reopen_table},

      {"GET", "/v1/services", Need::any_token, list_services},
      {"GET", "/v1/services/{name}", Need::deploy, get_service},
      {"PUT", "/v1/services/{name}", Need::deploy, put_service, Query::taken, &Limits::wasm_bytes},
      {"POST", "/v1/services/{name}/rollback", Need::deploy, roll_back_service},
      {"DELETE", "/v1/services/{name}", Need::deploy, remove_service},

      {"GET", "/v1/principals", Need::admin, list_principals},
      {"PUT", "/v1/principals/{name}", Need::admin, put_principal},
      {"DELETE", "/v1/principals/{name}", Need::admin, remove_principal},
      {"POST", "/v1/principals/{name}/tokens", Need::admin, make_token},
      {"DELETE", "/v1/principals/{name}/tokens/{id}", Need::admin, revoke_token},

      {"GET", "/healthz", Need::nothing, get_health, Query::taken},
      {"GET", "/readyz", Need::nothing, get_ready, Query::taken},
      {"GET", "/metrics", Need::any_token, get_metrics, Query::taken},
      {"GET", "/v1/activity", Need::any_token, get_activity},
      {"GET", "/v1/cluster", Need::any_token, get_cluster},
      {"POST", "/v1/cluster/init", Need::formation_token, form_cluster},
      {"POST", "/v1/cluster/time", Need::admin, accept_time},
      {"POST", "/v1/cluster/upgrade", Need::admin, finish_upgrade},
      {"POST", "/v1/nodes/{id}/drain", Need::admin, drain_node},
      {"POST", "/v1/nodes/{id}/lost", Need::admin, lose_node},

      {"PUT", "/v1/archive", Need::admin, start_archive},
      {"DELETE", "/v1/archive", Need::admin, stop_archive},
      {"PUT", "/v1/standby", Need::admin, begin_standby},
      {"POST", "/v1/standby/promotion", Need::admin, promote_standby},
      {"POST", "/v1/backup/catalog", Need::admin, back_up_catalog},
      {"POST", "/v1/backup/holds/{id}", Need::admin, take_holds, Query::taken},
      {"PUT", "/v1/backup/holds/{id}", Need::admin, renew_holds, Query::taken},
      {"DELETE", "/v1/backup/holds/{id}", Need::admin, release_holds, Query::taken},
      {"GET", "/v1/backup/artifacts/{id}", Need::admin, back_up_artifact},
      {"POST", "/v1/backup/logs/{id}", Need::admin, back_up_log, Query::taken},
      {"GET", "/v1/backup/groups/{id}", Need::admin, back_up_results, Query::taken},
      {"POST", "/v1/backup/groups/{id}", Need::admin, open_snapshot, Query::taken},
      {"GET", "/v1/backup/snapshots/{id}", Need::admin, read_snapshot, Query::taken},
      {"DELETE", "/v1/backup/snapshots/{id}", Need::admin, close_snapshot, Query::taken},
      {"PUT", "/v1/restores/{id}", Need::admin, begin_restore},
      {"PUT", "/v1/restores/{id}/groups/{name}", Need::admin, restore_step, Query::taken, &Limits::message_bytes},
      {"PUT", "/v1/restores/{id}/services/{name}", Need::admin, restore_version, Query::refused,
       &Limits::message_bytes},
      {"PUT", "/v1/restores/{id}/catalog", Need::admin, finish_restore, Query::refused, &Limits::message_bytes},

      {"GET", "/", Need::nothing, get_console, Query::taken},
      {"GET", "/console.js", Need::nothing, get_console_script},
      {"GET", "/console.css", Need::nothing, get_console_style},
      {"GET", "/v1/openapi.json", Need::any_token, get_openapi},
  };
  return kAll;
}

Result<ChangeOrigin> origin_of(const ApiParts& parts, const Exchange& exchange) {
  const HttpRequest& request = exchange.request;
  const Caller& caller = exchange.caller;
  const std::optional<std::string> key = TH_TRY(exchange.idempotency_key());
  TH_TRY(exchange.check_unread(key ? parts.env.limits.catalog_change_deadline : kLongestUnkeyedWait));
  // A refusal that quotes the name is kept in the catalog.
  if (!exchange.parameters.empty() && exchange.parameters[0].size() > kLongestName)
    TH_TRY(check_name(exchange.parameters[0]));
  ChangeOrigin origin{.author = Author{caller.token, caller.principal->rights}, .arrived = request.arrived};
  if (!key) return origin;
  const std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
  const Digest id = sha256(fmt::format("{} {} {}", caller.principal->id, path, *key));
  origin.key.emplace().fingerprint = checksum(request.body, checksum(request.method));
  std::ranges::copy_n(id.begin(), origin.key->id.size(), origin.key->id.begin());
  return origin;
}

HttpResponse render_unheard(const Unheard& unheard) {
  Json body = Json::object();
  for (const NodeId node : unheard) body["unheard"].push_back(node.value);
  return json_response(body);
}

Result<> change_catalog(ApiParts& parts, Exchange& exchange, CatalogChange change) {
  ChangeOrigin origin = TH_TRY(origin_of(parts, exchange));
  parts.cluster.change(std::move(change), exchange.answer<Unheard>(render_unheard), std::move(origin));
  return {};
}

Result<> refuse_unless_repeated(const ApiParts& parts, Exchange& exchange, Error refusal) {
  const std::optional<ChangeKey> key = TH_TRY(origin_of(parts, exchange)).key;
  const KeyedChange* first = key ? exchange.caller.catalog->find(*key) : nullptr;
  if (first == nullptr || first->key.fingerprint != key->fingerprint) return std::unexpected(std::move(refusal));
  exchange.respond(first->outcome ? render_unheard(first->unheard.value_or(Unheard()))
                                  : problem(first->outcome.error()));
  return {};
}

}  // namespace th
