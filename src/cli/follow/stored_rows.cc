#include "cli/follow/stored_rows.h"

#include "cli/export/copier.h"
#include "ingest/write/partition_key.h"
#include "rows/column/scan_spec.h"

namespace th::follow {
namespace {

Condition has_key(const Schema& schema, std::span<const Value> key) {
  Condition condition;
  for (const ColumnId id : schema.primary_key) {
    const auto position = static_cast<std::uint32_t>(position_of(schema, id));
    const auto* const text = std::get_if<std::string_view>(&key[position]);
    condition.push_back({ConditionStep::Kind::test, position, abi::Compare::eq,
                         text != nullptr ? abi::Values(std::vector{std::string(*text)})
                                         : std::vector{std::get<std::int64_t>(key[position])}});
    if (condition.size() > 1) condition.push_back({ConditionStep::Kind::all});
  }
  return condition;
}

}  // namespace

Result<bool> is_stored(Client& client, const load::RemoteTable& table, std::uint32_t partitions,
                       std::span<const Value> key) {
  const Schema& schema = table.schema();
  PageRequest request{.partition = partition_of_key(key[position_of(schema, schema.partition_by)], partitions),
                      .question = {static_cast<std::uint32_t>(schema.columns.size()), has_key(schema, key)}};
  while (true) {
    Result<PageReply> reply = exports::read_page(client, table, request);
    if (!reply && (reply.error().code == Code::expired || reply.error().reason == kColumnsChanged))
      reply.error().code = Code::unavailable;
    const auto [pin, page] = TH_TRY(std::move(reply));
    if (!page.parts.empty() || !page.next) return !page.parts.empty();
    request.pin = pin;
    request.question.from = *page.next;
  }
}

}  // namespace th::follow
