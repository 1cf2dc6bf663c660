#include <absl/strings/numbers.h>

#include "api/endpoints.h"
#include "api/json.h"
#include "ingest/sources/source_protocol.h"

namespace th {
namespace {

constexpr std::uint32_t kMostRowsRead = 100'000;
constexpr Duration kReadTimeout = 5s;

HttpResponse render_inserted(const WriteOutcome& outcome) {
  Json body{{"inserted", outcome.inserted}, {"duplicates", outcome.duplicates}};
  if (outcome.replaced != 0) body["replaced"] = outcome.replaced;
  if (outcome.updated != 0) body["updated"] = outcome.updated;
  if (outcome.stale != 0) body["stale"] = outcome.stale;
  if (*outcome.ties != 0) body.update({{"ties", *outcome.ties}, {"tied", *outcome.tie_names}});
  if (outcome.skipped != 0) body["skipped"] = outcome.skipped;
  return json_response(body);
}

// See Write::total() for the last.
HttpResponse render_deleted(const WriteOutcome& outcome) {
  Json body{{"deleted", outcome.deleted}};
  if (outcome.stale != 0) body["stale"] = outcome.stale;
  if (outcome.missing != 0) body["missing"] = outcome.missing;
  return json_response(body);
}

HttpResponse render_rows(const KeyRows& rows) {
  return {200,
          {{"Content-Type", "application/json"}},
          fmt::format("{{\"partition\":{},\"node\":{},\"epoch\":{},\"index\":{},\"more\":{},\"rows\":{}}}\n",
                      rows.partition, rows.leader.leader, rows.leader.term, rows.index, rows.more, rows.json)};
}

Result<> write(ApiParts& parts, Exchange& exchange, WriteKind kind) {
  if (exchange.request.header("content-encoding").value_or("identity") != "identity") {
    return fail(Code::unsupported_media_type, "content_encoding",
                "send the rows uncompressed, or use `tallyhost load`");
  }
  WriteRequest request{.table = exchange.parameters[0],
                       .content_type = std::string(exchange.request.header("content-type").value_or("")),
                       .body = std::move(exchange.request.body),
                       .principal = exchange.caller.principal->id,
                       .kind = kind,
                       .arrived = exchange.request.arrived};
  request.principal_ordinal = exchange.caller.principal->ordinal();
  request.options = TH_TRY(exchange.options());
  request.table_id = TH_TRY(table_id_of(exchange));
  request.sender = TH_TRY(sender_of(exchange));
  request.idempotency_key = TH_TRY(exchange.idempotency_key());
  if (!request.idempotency_key) {
    TH_TRY(exchange.check_unread(kLongestUnkeyedWait));
    request.given_up = exchange.request.given_up;
  }
  request.deadline = TH_TRY(exchange.deadline(parts.env.limits));
  parts.ingest.write(std::move(request),
                     exchange.answer<WriteOutcome>(kind == WriteKind::insert ? render_inserted : render_deleted));
  return {};
}

}  // namespace

Result<std::optional<TableId>> table_id_of(const Exchange& exchange) {
  std::optional<TableId> table;
  if (const auto id = exchange.request.header("tallyhost-table-id");
      id && !absl::SimpleAtoi(std::string(*id), &table.emplace().value))
    return fail(Code::bad_request, "bad_header", "Tallyhost-Table-Id must be as it came with the table's schema");
  return table;
}

Result<std::optional<std::uint64_t>> number_in_header(const Exchange& exchange, std::string_view name) {
  std::optional<std::uint64_t> number;
  if (const auto text = exchange.request.header(name); text && !absl::SimpleAtoi(std::string(*text), &number.emplace()))
    return fail(Code::bad_request, "bad_header", "the header {} takes a whole number", name);
  return number;
}

// Every request of release 0.8.0's commands names the rescues.
Result<Sender> sender_of(const Exchange& exchange) {
  if (exchange.request.header("tallyhost-rescues")) return command_is_too_old();
  return Sender{TH_TRY(number_in_header(exchange, kLossesHeader)), TH_TRY(number_in_header(exchange, kWriterHeader)),
                TH_TRY(number_in_header(exchange, "tallyhost-table-version")),
                exchange.request.header(kUnaskedCopyHeader) ? ErasedRows::stay_out : ErasedRows::come_back};
}

Result<> insert_rows(ApiParts& parts, Exchange& exchange) { return write(parts, exchange, WriteKind::insert); }

Result<> delete_rows(ApiParts& parts, Exchange& exchange) { return write(parts, exchange, WriteKind::delete_rows); }

Result<> delete_key(ApiParts& parts, Exchange& exchange) { return write(parts, exchange, WriteKind::delete_key); }

Result<> read_key(ApiParts& parts, Exchange& exchange) {
  auto options = TH_TRY(exchange.options());
  options.try_emplace("limit", "1000");
  const std::uint32_t limit = TH_TRY(parse_count(options["limit"], "limit"));
  if (!options.contains("key") || options.size() != 2 || limit > kMostRowsRead) {
    return fail(Code::bad_request, "bad_option",
                "give ?key= with one value of the partition column, and perhaps a limit up to {}", kMostRowsRead);
  }
  const Duration allowed = TH_TRY(exchange.deadline(parts.env.limits)).value_or(kReadTimeout);
  const Duration timeout = std::max<Duration>(*exchange.request.arrived + allowed - parts.env.loop.now(), 0us);
  parts.key_reader.read(exchange.parameters[0], options["key"], limit, timeout, exchange.request.given_up,
                        exchange.answer<KeyRows>(render_rows));
  return {};
}

}  // namespace th
