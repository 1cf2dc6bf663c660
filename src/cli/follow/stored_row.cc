#include "cli/follow/stored_row.h"

#include "base/contains.h"
#include "cli/cluster_view.h"
#include "cli/export/copier.h"
#include "ingest/write/partition_key.h"

namespace th::follow {

Result<std::vector<rows::ColumnValues>> read_stored_row(Follower& follower, std::span<const Value> key) {
  const Schema& schema = follower.table().schema();
  PageRequest request{.question = {static_cast<std::uint32_t>(key.size())}};
  Condition& condition = request.question.condition;
  for (std::uint32_t at = 0; at < key.size(); ++at) {
    if (!contains(schema.primary_key, schema.columns[at].id)) continue;
    const auto* const text = std::get_if<std::string_view>(&key[at]);
    condition.push_back({ConditionStep::Kind::test, at, abi::Compare::eq,
                         text != nullptr ? abi::Values(std::vector{std::string(*text)})
                                         : std::vector{std::get<std::int64_t>(key[at])}});
    if (condition.size() > 1) condition.push_back({ConditionStep::Kind::all});
    if (schema.columns[at].id == schema.partition_by)
      request.partition = partition_of_key(key[at], TH_TRY(follower.partitions()));
  }
  while (true) {
    Result<PageReply> reply = exports::read_page(follower.client(), follower.table(), request);
    if (!reply && reply.error().code == Code::expired) reply.error().code = Code::unavailable;
    if (!reply && reply.error().code == Code::forbidden)
      reply.error().detail =
          "a row with a long text has got another key, and to move it the follower needs the right to read the table";
    const auto [pin, page] = TH_TRY(std::move(reply));
    if (!page.parts.empty()) return page.parts.front().unpack(schema);
    if (!page.next) return {};
    request.pin = pin;
    request.question.from = *page.next;
  }
}

}  // namespace th::follow
