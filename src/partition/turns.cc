#include "partition/turns.h"

#include "base/codec.h"

namespace th {
namespace {

// A command that was suspended goes on sending, so this is far above a write's deadline. Replicas rest on it.
constexpr Duration kTurnRetention = std::chrono::days(30);

}  // namespace

Result<std::uint64_t> draw_turn(WriteMemory& writes, const DrawTurn& draw, std::int64_t place) {
  const WriteId id = id_of_note("counter", draw.table, 0);
  const std::optional<Bytes> stored = TH_TRY(writes.recall(id));
  const std::uint64_t present = stored ? TH_TRY(decode<std::uint64_t>(*stored)) : 1;
  if (stored && !draw.raises) return present;
  const std::uint64_t next = std::max<std::uint64_t>(present + 1, std::max<std::int64_t>(draw.now_us, 0));
  TH_TRY(writes.put(id, encode(next), writes.surely_after(kTurnRetention.count()), place));
  return next;
}

Result<bool> admit_turns(WriteMemory& writes, TableId table, std::span<const SourceTicket> turns, std::int64_t place) {
  for (const auto& [counter, turn] : turns) {
    const WriteId id = id_of_note("turn", table, counter);
    const std::optional<Bytes> stored = TH_TRY(writes.recall(id));
    // The first turn ends no other, and so leaves no note.
    const std::uint64_t latest = stored ? TH_TRY(decode<std::uint64_t>(*stored)) : 1;
    if (turn < latest) return false;
    if (turn > latest) TH_TRY(writes.put(id, encode(turn), writes.surely_after(kTurnRetention.count()), place));
  }
  return true;
}

}  // namespace th
