#include "partition/source_holds.h"

#include <cstring>

#include "base/codec.h"
#include "base/hash.h"

namespace th {
namespace {

struct Holder {
  decltype(WriteId::id) id{};
  std::int64_t until_us = 0;  // By the write clock.
};

// Replicas rest on it, so it is fixed for ever.
WriteId id_of(TableId table, SourceKey key) {
  WriteId write;
  const Digest digest = sha256(fmt::format("hold {} {} {}", table.value, key.partition_token, key.hash));
  std::memcpy(write.id.data(), digest.data(), write.id.size());
  return write;
}

Result<std::vector<Holder>> live_holders(WriteMemory& writes, const WriteId& id) {
  const std::optional<Bytes> stored = TH_TRY(writes.recall(id));
  auto holders = decode<std::vector<Holder>>(stored.value_or(Bytes())).value_or(std::vector<Holder>());
  std::erase_if(holders, [&](const Holder& holder) { return holder.until_us < writes.clock_us(); });
  return holders;
}

}  // namespace

Result<bool> is_source_held(WriteMemory& writes, TableId table, SourceKey key) {
  return !TH_TRY(live_holders(writes, id_of(table, key))).empty();
}

Result<> change_source_hold(WriteMemory& writes, TableId table, SourceKey key, const SourceHold& hold,
                            std::int64_t place) {
  const WriteId id = id_of(table, key);
  std::vector<Holder> holders = TH_TRY(live_holders(writes, id));
  std::erase_if(holders, [&](const Holder& holder) { return holder.id == hold.deletion.id; });
  if (!hold.ends) holders.push_back({hold.deletion.id, writes.end_of_resends(hold.deletion)});
  std::int64_t until_us = writes.clock_us();
  for (const Holder& holder : holders) until_us = std::max(until_us, holder.until_us);
  return writes.put(id, encode(holders), until_us, place);
}

}  // namespace th
