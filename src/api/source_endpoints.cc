#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include "api/endpoints.h"
#include "api/json.h"
#include "base/codec.h"
#include "base/contains.h"
#include "ingest/formats/timestamps.h"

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
Result<Request> parse(const Exchange& exchange, std::size_t most_bytes = kMostSourceRequestBytes) {
  if (exchange.request.body.size() > most_bytes) return foreign_body();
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

// A follower of 0.7.0 takes a note of level 2 for none, and would drop its slot and copy over the stored rows. That
// release names the table's id, and all later ones add the rescues.
Result<> check_follower(const Exchange& exchange) {
  if (exchange.caller.catalog->level == kFirstLevel || !exchange.request.header("tallyhost-table-id") ||
      exchange.request.header("tallyhost-rescues"))
    return {};
  return fail(Code::conflict, kOtherLevel,
              "this follower is too old, since `upgrade finish` has been run. Start it with the program of release {}",
              this_release().name);
}

}  // namespace

Result<TableId> table_of(const Exchange& exchange) {
  const std::string& name = exchange.parameters[0];
  const std::optional<TableId> meant = TH_TRY(table_id_of(exchange));
  const auto table = exchange.caller.catalog->tables.find(name);
  if (table != exchange.caller.catalog->tables.end() && table->second.id == meant.value_or(table->second.id))
    return table->second.id;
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
  if (std::holds_alternative<TakeFeed>(request)) TH_TRY(check_follower(exchange));
  const Instant deadline = TH_TRY(deadline_of(parts, exchange));
  const WriteId write = TH_TRY(write_id_of(parts, exchange, table));
  const auto* find = std::get_if<FindSources>(&request);
  if (find != nullptr && std::max(find->names.size(), find->first_rows.size()) > kMostSoughtSources)
    return foreign_body();
  // A table that has always kept its sources has nothing to adopt.
  const bool adds_mark = find != nullptr && contains(find->names, kAdoptionMark) &&
                         exchange.caller.catalog->tables.at(exchange.parameters[0]).keeps_sources;
  const auto render = [adds_mark](SourceRecords records) {
    if (adds_mark) records.push_back({std::string(kAdoptionMark)});
    return render_encoded(records);
  };
  parts.ingest.sources().use(table, std::move(request), write, deadline, exchange.answer<SourceRecords>(render));
  return {};
}

Result<> post_changes(ApiParts& parts, Exchange& exchange) {
  const TableId table = TH_TRY(table_of(exchange));
  const Instant deadline = TH_TRY(deadline_of(parts, exchange));
  TH_TRY(check_follower(exchange));
  std::optional<std::uint64_t> version;
  if (const auto text = exchange.request.header("tallyhost-table-version");
      text && !absl::SimpleAtoi(std::string(*text), &version.emplace()))
    return fail(Code::bad_request, "bad_header", "Tallyhost-Table-Version must be as it came with the table's schema");
  if (const auto seen = exchange.request.header("tallyhost-rescues");
      seen && *seen != std::to_string(mark_of_rescues(*exchange.caller.catalog)))
    return fail(Code::conflict, kTableAltered, "nodes have been declared lost");
  parts.ingest.feeds().apply(table, version, std::move(exchange.request.body), deadline,
                             exchange.answer<ChangesOutcome>(render_encoded<ChangesOutcome>));
  return {};
}

Result<> sweep_source(ApiParts& parts, Exchange& exchange) {
  const TableId table = TH_TRY(table_of(exchange));
  const SweepSource sweep = TH_TRY(parse<SweepSource>(exchange, kMostSweepBytes));
  const Instant deadline = TH_TRY(deadline_of(parts, exchange));
  parts.ingest.sources().sweep(table, sweep, deadline, exchange.answer<Swept>(render_encoded<Swept>));
  return {};
}

Result<> find_source_traces(ApiParts& parts, Exchange& exchange) {
  AskTraces ask = TH_TRY(parse<AskTraces>(exchange));
  if (ask.keys.size() > kMostSoughtSources) return foreign_body();
  ask.table = TH_TRY(table_of(exchange));
  const Instant deadline = TH_TRY(deadline_of(parts, exchange));
  parts.ingest.sources().find_traces(ask, deadline, exchange.answer<SourceTraces>(render_encoded<SourceTraces>));
  return {};
}

Result<> post_correction(ApiParts& parts, Exchange& exchange) {
  const TableId table = TH_TRY(table_of(exchange));
  const Instant deadline = TH_TRY(deadline_of(parts, exchange));
  parts.ingest.corrections().apply(table, std::move(exchange.request.body), deadline,
                                   exchange.answer<Corrected>(render_encoded<Corrected>));
  return {};
}

}  // namespace th
