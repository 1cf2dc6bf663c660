#include "partition/deletion_room.h"

#include "base/codec.h"
#include "base/limits.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

// A version takes up to 20 bytes, and lies on the disk twice until the checkpoint that copies it has ended.
constexpr std::uint64_t kBytesForARow = 40;
// The reserve has room for these, as it has for a write.
constexpr std::uint64_t kFewRows = 65536;

Result<std::uint64_t> count_rows(const PartitionVersion& version, TableId table, const abi::Values& keys) {
  const ScanSpec spec{.table = table};
  Scanner scanner(spec);
  TH_TRY(scanner.open(version, &keys));
  alignas(abi::kChunkAlignment) std::array<std::byte, abi::chunk_buffer_bytes(0)> chunk{};
  std::uint64_t rows = 0;
  while (const std::uint32_t more = TH_TRY(scanner.next(chunk))) rows += more;
  return rows;
}

}  // namespace

std::optional<DeletionRoom> DeletionRoom::needed_by(std::string_view command, const Replicas& replicas, GroupId group) {
  static const char kTag = encode(PartitionCommand(DeleteRows())).front();
  if (kind_of(group) != GroupKind::partition || !command.starts_with(kTag)) return std::nullopt;
  Result<PartitionCommand> decoded = decode<PartitionCommand>(command);
  auto* const erase = decoded ? std::get_if<DeleteRows>(&*decoded) : nullptr;
  const auto partition = std::static_pointer_cast<Partition>(replicas.machine(group));
  if (erase == nullptr || !partition || !replicas.leads(group) ||
      std::visit([](const auto& keys) { return keys.empty(); }, erase->partition_keys))
    return std::nullopt;
  DeletionRoom room;
  room.version_ = partition->version();
  const rows::TableVersion* const table = room.version_->find(erase->table);
  if (table == nullptr || table->live_rows() <= kFewRows || !(table->layout->shape->version || *erase->of_mirror))
    return std::nullopt;
  room.table_ = erase->table;
  room.keys_ = std::move(erase->partition_keys);
  return room;
}

Result<> DeletionRoom::check(Env& env) const {
  const std::uint64_t free_bytes = TH_TRY(env.disk.free_bytes());
  const std::uint64_t spare_bytes = free_bytes - std::min(free_bytes, env.limits.disk_reserve_bytes);
  const std::uint64_t most_rows = std::max(spare_bytes / kBytesForARow, kFewRows);
  if (version_->find(table_)->live_rows() <= most_rows) return {};
  const std::uint64_t rows = TH_TRY(count_rows(*version_, table_, keys_));
  if (rows <= most_rows) return {};
  return fail(Code::disk_full, "disk_full",
              "remembering the delete of this key's {} rows takes {} MiB, and node {} has {} MiB beyond its reserve; "
              "free some space, or delete the rows in parts by their primary keys",
              rows, rows * kBytesForARow / 1_MiB, env.self, spare_bytes / 1_MiB);
}

}  // namespace th
