#pragma once

#include <span>

#include "api/call_metrics.h"
#include "api/exchange.h"
#include "api/listings.h"
#include "call/calls.h"
#include "catalog/restore.h"
#include "deploy/deployer.h"
#include "ingest/ingest.h"
#include "ingest/key_reader.h"

namespace th {

// How long a refusal waits for the catalog's leader to confirm it.
inline constexpr Duration kRefreshTimeout = 500ms;

namespace archive {
class Archiver;
class StandbyKeeper;
}  // namespace archive

class TableReader;

// What the endpoints work on.
struct ApiParts {
  Env& env;
  Bus& bus;
  Replicas& replicas;
  Cluster& cluster;
  Calls& calls;
  Deployer& deployer;
  Ingest ingest;
  KeyReader key_reader;
  std::shared_ptr<TableReader> table_reader;
  CallMetrics call_metrics;
  Digest formation_token;  // See ApiOptions.
  archive::Archiver& archiver;
  archive::StandbyKeeper& standby;
  Listings listings{env};
};

// A handler returns an error only if it has not taken Exchange::respond. After Code::not_found it runs once more
// on a fresh catalog, so it must have left the request whole.
using Handler = Result<>(ApiParts&, Exchange&);

enum class Query : std::uint8_t { refused, taken };

struct Endpoint {
  std::string_view method;  // Empty for any.
  std::string_view pattern;
  Need need;
  Handler* handler;
  Query query = Query::refused;
  std::uint64_t Limits::* body_limit = &Limits::call_body_bytes;
};

std::span<const Endpoint> endpoints();

// For a request that changes the catalog. Refuses one that its client may have given up on and sent again elsewhere.
Result<ChangeOrigin> origin_of(const ApiParts& parts, const Exchange& exchange);
// Makes the change and acknowledges it, naming any nodes that have not heard.
Result<> change_catalog(ApiParts& parts, Exchange& exchange, CatalogChange change);
// For a change whose body is bad. An earlier release may have taken it, and a repeat then gets its first answer.
Result<> refuse_unless_repeated(const ApiParts& parts, Exchange& exchange, Error refusal);
void count_unstarted_call(ApiParts& parts, const std::string& service, const Error& error);
// For a call with bad headers, or that this node cannot even authenticate yet. Its id names only the line in the log.
HttpResponse refuse_unstarted_call(ApiParts& parts, const Error& error);

// Of the header Tallyhost-Table-Id.
Result<std::optional<TableId>> table_id_of(const Exchange& exchange);
// Fails for a command from before release 0.9.0.
Result<Sender> sender_of(const Exchange& exchange);
Result<std::optional<std::uint64_t>> number_in_header(const Exchange& exchange, std::string_view name);
// The table of the path, or its stage if that header names it.
Result<TableId> table_of(const Exchange& exchange);
std::unexpected<Error> foreign_body();
HttpResponse render_unheard(const Unheard& unheard);
// The archive that the body's only field names.
Result<std::string> place_in(const Exchange& exchange, const char* field);
// Takes what was deleted off every disk, and out of the archive. It voids a stage of `table`.
void purge_all(ApiParts& parts, std::string table, Done<Unheard> done);
// What the catalog's leader says of the archive.
std::optional<ArchiveReport> archive_of(const ClusterReport& report);
std::unexpected<Error> unknown_call();

// Purges this node's files when another asks.
void serve_purges(ApiParts& parts);
// Answers what other nodes ask for a backup.
void serve_backups(ApiParts& parts);
// The number of a partition's group or of a result group.
Result<GroupId> parse_data_group(const Catalog& catalog, std::string_view text);

Handler call_service, call_query, get_call, get_receipt;                                  // call_endpoints.cc
Handler list_tables, get_table, put_table, rename_column, drop_column, drop_table;        // table_endpoints.cc
Handler begin_stage, renew_stage, prepare_stage, swap_stage, abandon_stage;               // staging_endpoints.cc
Handler set_mirror, end_mirror, reopen_table;                                             // staging_endpoints.cc
Handler insert_rows, delete_rows, delete_key, read_key;                                   // row_endpoints.cc
Handler read_page;                                                                        // page_endpoints.cc
Handler list_sources, post_sources, sweep_source, post_changes, post_turn;                // source_endpoints.cc
Handler list_services, get_service, put_service, roll_back_service, remove_service;       // service_endpoints.cc
Handler list_principals, put_principal, remove_principal, make_token, revoke_token;       // access_endpoints.cc
Handler get_health, get_ready, get_metrics, get_activity;                                 // monitoring_endpoints.cc
Handler get_console, get_console_script, get_console_style, get_openapi;                  // console_endpoints.cc
Handler get_cluster, form_cluster, drain_node, lose_node, accept_time, finish_upgrade;    // cluster_endpoints.cc
Handler back_up_catalog, back_up_artifact, open_snapshot, read_snapshot, close_snapshot;  // backup_endpoints.cc
Handler take_holds, renew_holds, release_holds, back_up_log, back_up_results;             // backup_endpoints.cc
Handler begin_standby, promote_standby;                                                   // standby_endpoints.cc
Handler start_archive, stop_archive;                                                      // archive_endpoints.cc
Handler purge_table, erase_call;                                                          // erasure_endpoints.cc
Handler begin_restore, restore_step, restore_version, finish_restore;                     // restore_endpoints.cc

}  // namespace th
