#include "partition/change_batch.h"

#include "base/contains.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

using enum RowChange::Kind;

constexpr std::size_t kDecodedCells = 256'000;  // 6 MiB.

std::unexpected<Error> malformed() { return fail(Code::bad_request, "bad_batch", "a batch of changes is malformed"); }

bool fits(const Schema& schema, const RowChange& change, std::span<const Value> row) {
  if (change.kind > clear || change.lane >= kMostLanes) return false;
  const bool keeps_version = change.kind == erase && change.kept.size() == 1 && change.kept.front() < row.size() &&
                             schema.columns[change.kept.front()].id == schema.version_by;
  if (change.kept.empty() == (change.kind == patch) && !keeps_version) return false;
  const auto in_key = [&schema](std::size_t at) { return contains(schema.primary_key, schema.columns[at].id); };
  if (std::ranges::any_of(change.kept, [&](std::uint32_t at) { return at >= row.size() || in_key(at); })) return false;
  for (std::uint32_t at = 0; at < row.size() && change.kind != clear; ++at) {
    if (row[at] != Value() || schema.columns[at].nullable) continue;
    if (in_key(at) || (change.kind <= patch && !contains(change.kept, at))) return false;
  }
  return true;
}

}  // namespace

Result<EncodedRows> open_changes(const Schema& schema, const ChangeBatch& batch) {
  EncodedRows rows = TH_TRY(EncodedRows::open(schema, batch.rows, kDecodedCells));
  if (rows.rows() != batch.changes.size() || rows.rows() > kMostChanges) return malformed();
  std::size_t whole_bytes = batch.rows.size();
  std::vector<Value> scratch;
  for (std::uint32_t at = 0; const RowChange& change : batch.changes) {
    whole_bytes += change.kept.size() * abi::kMaxStringBytes;
    if (whole_bytes > kMostChangeBytes || !fits(schema, change, rows.row(at++, scratch))) return malformed();
  }
  return rows;
}

}  // namespace th
