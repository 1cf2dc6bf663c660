#include "cli/follow/stored_values.h"

#include "cli/export/copier.h"

namespace th::follow {

Result<bool> may_hold_values(Follower& follower, std::uint32_t position) {
  const auto columns = static_cast<std::uint32_t>(follower.table().schema().columns.size());
  for (std::uint32_t partition = TH_TRY(follower.partitions()); partition-- > 0;) {
    PageRequest request{.question = {columns, {{ConditionStep::Kind::test, position, abi::Compare::not_null}}}};
    request.partition = PartitionId(partition);
    while (true) {
      Result<PageReply> reply = exports::read_page(follower.client(), follower.table(), request);
      if (!reply && reply.error().code == Code::forbidden) return true;
      if (!reply && reply.error().code == Code::expired) reply.error().code = Code::unavailable;
      const auto [pin, page] = TH_TRY(std::move(reply));
      if (!page.parts.empty()) return true;
      if (!page.next) break;
      request.pin = pin;
      request.question.from = *page.next;
    }
  }
  return false;
}

}  // namespace th::follow
