#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include "api/endpoints.h"
#include "api/json.h"
#include "base/codec.h"
#include "base/contains.h"
#include "ingest/formats/timestamps.h"
#include "ingest/sources/source_protocol.h"
#include "ingest/write/stage_guard.h"

namespace th {
namespace {

Result<Instant> deadline_of(const ApiParts& parts, const Exchange& exchange) {
  const Duration longest = parts.env.limits.write_deadline;
  const Duration allowed = TH_TRY(exchange.deadline(parts.env.limits)).value_or(longest);
  return exchange.request.arrived.value_or(parts.env.loop.now()) + std::min(allowed, longest);
}

// The commands always give a key. Another body under it is another request.
Result<WriteId> write_id_of(const ApiParts& parts, const Exchange& exchange, TableId table) {
  const std::optional<std::string> key = TH_TRY(exchange.idempotency_key());
  if (!key) return fail(Code::bad_request, "bad_header", "this request needs an Idempotency-Key");
  WriteId write{.keyed = true, .resend_us = parts.env.limits.write_deadline.count()};
  const Digest digest = sha256(
      fmt::format("sources {} {} {} {}", exchange.caller.principal->id, table, checksum(exchange.request.body), *key));
  std::ranges::copy_n(digest.begin(), write.id.size(), write.id.begin());
  return write;
}

template <class Request>
Result<Request> parse(const Exchange& exchange) {
  if (exchange.request.body.size() > kMostSourceRequestBytes) return foreign_body();
  Result<Request> request = decode<Request>(exchange.request.body);
  if (!request) return foreign_body();
  return request;
}

template <class Answer>
HttpResponse render_encoded(const Answer& answer) {
  return json_response({{"encoded", absl::Base64Escape(encode(answer))}});
}

void describe_feed(const FeedState& feed, Json& source) {
  source["position"] = source["rows"] = feed.changes;
  source["followed"] = {{"current_to", format_timestamp(feed.current_us)},
                        {"offsets", Json::array()},
                        {"copying", !feed.has_been_whole()},
                        {"rejected", feed.rejected}};
  for (const FeedPosition position : feed.positions) source["followed"]["offsets"].push_back(position.major);
}

HttpResponse render_list(const SourceRecords& records) {
  Json body{{"sources", Json::array()}};
  for (const SourceRecord& record : records) {
    if (record.name == kAdoptionMark) continue;
    body["sources"].push_back({{"name", record.name},
                               {"position", record.position},
                               {"rows", record.rows},
                               {"generation", record.ticket.generation},
                               {"deleting", record.deleting},
                               {"options", record.options}});
    if (record.copy_of) body["sources"].back()["copy_of"] = *record.copy_of;
    if (record.feed) describe_feed(*record.feed, body["sources"].back());
  }
  if (records.size() == ListSources::kPage) body["next"] = std::to_string(hash_of_source_name(records.back().name) + 1);
  return json_response(body);
}

// Runs `serve` for a request that only the commands send, unless its sender is refused. A command may look at the
// records at any level.
Result<> serve_command(ApiParts& parts, Exchange& exchange, bool only_reads,
                       absl::FunctionRef<void(const Sender&, Instant)> serve) {
  const Sender sender = TH_TRY(sender_of(exchange));
  if (!sender.losses) return command_is_too_old();
  const Instant deadline = TH_TRY(deadline_of(parts, exchange));
  const Catalog& catalog = *exchange.caller.catalog;
  const Result<> allowed = only_reads && catalog.level < kStagingLevel ? Result<>() : check_sender(catalog, sender);
  if (allowed) {
    serve(sender, deadline);
  } else {
    confirm_refusal(parts.cluster, catalog.version, allowed.error(),
                    [respond = std::move(exchange.respond)](const Error& error) mutable { respond(problem(error)); });
  }
  return {};
}

}  // namespace

Result<TableId> table_of(const Exchange& exchange) {
  const std::string& name = exchange.parameters[0];
  const std::optional<TableId> meant = TH_TRY(table_id_of(exchange));
  if (const TableInfo* const table = exchange.caller.catalog->find_table(name, meant)) return table->id;
  return meant ? dropped_table(name) : no_such_table(name);
}

std::unexpected<Error> foreign_body() {
  return fail(Code::bad_request, "bad_source", "this body is not one that `tallyhost` sends");
}

Result<> list_sources(ApiParts& parts, Exchange& exchange) {
  const std::string& name = exchange.parameters[0];
  if (!exchange.caller.may(Need::read, name) && !exchange.caller.may(Need::write, name))
    return fail(Code::forbidden, "no_right", "this needs a right to the table");
  auto options = TH_TRY(exchange.options());
  options.try_emplace("from", "0");
  ListSources list;
  if (options.size() != 1 || !absl::SimpleAtoi(options["from"], &list.from_hash))
    return fail(Code::bad_request, "bad_option", "give no option, or ?from= with the `next` of the page before");
  const TableId table = TH_TRY(table_of(exchange));
  const Instant deadline = TH_TRY(deadline_of(parts, exchange));
  parts.ingest.sources().use(table, list, {}, deadline, exchange.answer<SourceRecords>(render_list));
  return {};
}

Result<> post_sources(ApiParts& parts, Exchange& exchange) {
  const TableId table = TH_TRY(table_of(exchange));
  SourceRequest request = TH_TRY(parse<SourceRequest>(exchange));
  const WriteId write = TH_TRY(write_id_of(parts, exchange, table));
  const auto* find = std::get_if<FindSources>(&request);
  if (find != nullptr && std::max(find->names.size(), find->first_rows.size()) > kMostSoughtSources)
    return foreign_body();
  // A table that has always kept its sources has nothing to adopt.
  const bool adds_mark = find != nullptr && contains(find->names, kAdoptionMark) &&
                         exchange.caller.catalog->find_table(table).second->keeps_sources;
  const auto render = [adds_mark](SourceRecords records) {
    if (adds_mark) records.push_back({std::string(kAdoptionMark)});
    return render_encoded(records);
  };
  const bool only_reads = find != nullptr || std::holds_alternative<ListSources>(request);
  return serve_command(parts, exchange, only_reads, [&](const Sender& /*sender*/, Instant deadline) {
    parts.ingest.sources().use(table, std::move(request), write, deadline, exchange.answer<SourceRecords>(render));
  });
}

Result<> post_changes(ApiParts& parts, Exchange& exchange) {
  const TableId table = TH_TRY(table_of(exchange));
  const std::optional<std::uint64_t> version = TH_TRY(number_in_header(exchange, "tallyhost-table-version"));
  return serve_command(parts, exchange, /*only_reads=*/false, [&](const Sender& sender, Instant deadline) {
    parts.ingest.feeds().apply(table, version, sender, std::move(exchange.request.body), deadline,
                               exchange.answer<ChangesOutcome>(render_encoded<ChangesOutcome>));
  });
}

Result<> sweep_source(ApiParts& parts, Exchange& exchange) {
  const TableId table = TH_TRY(table_of(exchange));
  const SweepSource sweep = TH_TRY(parse<SweepSource>(exchange));
  // A mirror's source checks its copies by their counts. Other writers ask only whether the table is empty.
  const bool hides_count = *sweep.counts_all && !exchange.caller.may(Need::read, exchange.parameters[0]) &&
                           exchange.caller.catalog->find_table(table).second->mirror->empty();
  const auto render = [hides_count](Swept swept) {
    if (hides_count) swept.rows = std::min<std::uint64_t>(swept.rows, 1);
    return render_encoded(swept);
  };
  return serve_command(parts, exchange, /*only_reads=*/false, [&](const Sender& /*sender*/, Instant deadline) {
    parts.ingest.sources().sweep(table, sweep, deadline, exchange.answer<Swept>(render));
  });
}

Result<> post_turn(ApiParts& parts, Exchange& exchange) {
  const TableId table = TH_TRY(table_of(exchange));
  const TurnRequest turn = TH_TRY(parse<TurnRequest>(exchange));
  return serve_command(parts, exchange, /*only_reads=*/false, [&](const Sender& /*sender*/, Instant deadline) {
    parts.ingest.sources().draw_turn(table, turn.raises, deadline,
                                     exchange.answer<std::uint64_t>(render_encoded<std::uint64_t>));
  });
}

}  // namespace th
