#include "api/backup_protocol.h"
#include "api/endpoints.h"
#include "base/codec.h"
#include "catalog/staging.h"
#include "ingest/read/table_reader.h"

namespace th {

Result<> read_page(ApiParts& parts, Exchange& exchange) {
  const TableId table = TH_TRY(table_of(exchange));
  if (is_swapping(*exchange.caller.catalog, exchange.parameters[0])) return still_swapping(exchange.parameters[0]);
  const Bytes& body = exchange.request.body;
  if (body.size() > kMostPageRequestBytes) return foreign_body();
  Result<PageRequest> request = decode<PageRequest>(TH_TRY(unseal_body(kPageSubject, body)));
  if (!request) return foreign_body();
  const auto render = [](const PageReply& reply) {
    return HttpResponse{200, {{"Content-Type", "application/octet-stream"}}, seal_body(kPageSubject, encode(reply))};
  };
  parts.table_reader->read(table, *std::move(request), exchange.answer<PageReply>(render));
  return {};
}

}  // namespace th
