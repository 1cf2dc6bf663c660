#include "ingest/write/key_claim.h"

#include <cstring>

#include "base/check.h"
#include "base/codec.h"
#include "rows/column/history.h"

namespace th {

KeyNote note_of(const TableInfo& table, TableId home, Level level) {
  KeyNote note{home, table.version, static_cast<std::uint32_t>(table.schema.columns.size()), table.schema.version_by};
  note.generation.set(level, table.id);
  return note;
}

TableInfo table_as_noted(TableInfo table, const KeyNote& note) {
  TH_CHECK((note.table == table.id || note.table == table.first_generation()) &&
           note.columns <= table.schema.columns.size());
  table.version = note.version;
  table.schema.columns.resize(note.columns);
  table.schema = as_of(std::move(table.schema), note.version);
  table.schema.version_by = note.version_by;
  return table;
}

WriteId claim_of(WriteId rows) {
  rows.id[0] ^= 1U;
  return rows;
}

WriteId salted(WriteId id, std::uint64_t salt) {
  auto halves = std::bit_cast<std::array<std::uint64_t, 2>>(id.id);
  halves[1] ^= salt;
  id.id = std::bit_cast<decltype(id.id)>(halves);
  return id;
}

GroupId home_of(const WriteId& id, std::uint32_t partitions) {
  std::int64_t spread = 0;
  std::memcpy(&spread, id.id.data(), sizeof spread);
  return group_of(partition_for(spread, partitions));
}

Proposal claim_key(const WriteId& id, TableId table, const std::optional<KeyNote>& note, std::uint32_t partitions,
                   Since<4, std::uint64_t> unconfirmed_version) {
  if (!note) unconfirmed_version = {};  // A look fixes no reading.
  return {home_of(id, partitions),
          encode(PartitionCommand(ClaimKey{id, table, note ? encode(*note) : Bytes(), unconfirmed_version}))};
}

Result<std::optional<KeyNote>> decode_claim(const Result<Bytes>& outcome) {
  if (!outcome) return std::unexpected(outcome.error());
  const Bytes note = TH_TRY(TH_TRY(decode<Result<Bytes>>(*outcome)));
  if (note.empty()) return std::nullopt;
  return TH_TRY(decode<KeyNote>(note));
}

}  // namespace th
