#include "archive/repartition/moved_keys.h"

#include <absl/container/flat_hash_map.h>

#include "ingest/write/write.h"
#include "tallyhost/abi/chunk.h"

namespace th::archive {
namespace {

using enum WriteMemory::Position;
using Halves = std::array<std::int64_t, 2>;

struct Claimed {
  MovedKey key;
  KeyNote note;
  Result<WriteOutcome> total;
  rows::RowSet applied;
};
using Claims = absl::flat_hash_map<decltype(WriteId::id), Claimed>;

Result<> visit_keys(OldPartitions& old, absl::FunctionRef<Result<>(PartitionId, MovedKey)> visit) {
  for (PartitionId partition; partition.value < old.count(); partition = partition.next()) {
    TH_TRY(visit_rows(old[partition].writes.keyed(), [&](std::span<const Value> row) {
      const auto number = [&](WriteMemory::Position at) {
        return row[at] == Value() ? 0 : std::get<std::int64_t>(row[at]);
      };
      const WriteId id{std::bit_cast<decltype(WriteId::id)>(Halves{number(kIdHigh), number(kIdLow)}), true,
                       static_cast<std::uint64_t>(number(kFingerprint))};
      return visit(partition, {id, number(kClock) + old.behind_us(partition), number(kPlace),
                               Bytes(std::get<std::string_view>(row[kOutcome]))});
    }));
  }
  return {};
}

// The outcome of a share may decode as a note too, but its `version` and `columns` are then the counts of replaced and
// of skipped rows, and no write has both.
std::optional<KeyNote> note_in(const Bytes& outcome) {
  const std::optional<KeyNote> note = decode_claim(outcome).value_or(std::nullopt);
  return note && note->version > 0 && note->columns > 0 ? note : std::nullopt;
}

Result<Claims> find_claims(OldPartitions& old) {
  Claims claims;
  TH_TRY(visit_keys(old, [&](PartitionId /*partition*/, MovedKey key) -> Result<> {
    if (key.place == 0) {
      return fail(Code::conflict, "old_keys",
                  "it remembers idempotency keys of an earlier release. Restore it into as many partitions as it has, "
                  "wait until those keys have expired, and take another backup");
    }
    if (std::optional<KeyNote> note = note_in(key.outcome)) {
      const Result<WriteOutcome> total = note->former ? note->former->total : Result<WriteOutcome>();
      const auto id = key.id.id;
      claims[id] = {std::move(key), *std::move(note), total};
    }
    return {};
  }));
  return claims;
}

Result<> add_shares(OldPartitions& old, Claims& claims) {
  return visit_keys(old, [&](PartitionId partition, const MovedKey& share) -> Result<> {
    const auto found = claims.find(claim_of(salted(share.id, share.id.fingerprint)).id);
    if (found == claims.end() || found->second.key.id.fingerprint != share.id.fingerprint) return {};
    Claimed& claim = found->second;
    claim.applied.add(partition.value);
    const Result<WriteOutcome> outcome = decode_outcome(share.outcome);
    if (claim.total && outcome) add(*claim.total, *outcome);
    if (claim.total && !outcome) claim.total = outcome;
    return {};
  });
}

}  // namespace

std::array<Value, WriteMemory::kPositions> MovedKey::row() const {
  const auto halves = std::bit_cast<Halves>(id.id);
  return {halves[0], halves[1], date_us, static_cast<std::int64_t>(id.fingerprint), std::string_view(outcome), place};
}

Result<std::vector<std::vector<MovedKey>>> move_keys(OldPartitions& old, std::uint32_t partitions) {
  Claims claims = TH_TRY(find_claims(old));
  TH_TRY(add_shares(old, claims));
  std::vector<std::vector<MovedKey>> moved(partitions);
  for (auto& [id, claim] : claims) {
    if (claim.applied.size() > 0) {
      FormerShares former = claim.note.former.value_or(FormerShares());
      former.total = claim.total;
      former.layouts.push_back({old.count(), claim.applied.stretches()});
      claim.note.former = std::move(former);
      claim.key.outcome = encode(Result<Bytes>(encode(claim.note)));
    }
    if (claim.key.outcome.size() > abi::kMaxStringBytes) {
      return fail(Code::too_large, "wide_key",
                  "a write under an idempotency key reached too many scattered partitions to be noted. Take another "
                  "backup once its key has expired");
    }
    moved[partition_of(home_of(claim.key.id, partitions)).value].push_back(std::move(claim.key));
  }
  for (std::vector<MovedKey>& keys : moved)
    std::ranges::sort(keys, {}, [](const MovedKey& key) { return std::pair(key.date_us, key.id.id); });
  return moved;
}

}  // namespace th::archive
