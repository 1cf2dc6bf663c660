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

Result<std::uint64_t> rows_of_keys(const PartitionVersion& version, TableId table, const abi::Values& keys) {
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
  std::uint64_t rows = 0;
  for (const TableId id : {erase->table, *erase->stage}) {
    const rows::TableVersion* const table = id ? room.version_->find(id) : nullptr;
    if (table == nullptr || !(table->layout->shape->version || *erase->of_mirror)) continue;
    rows += table->live_rows();
    room.tables_.push_back(id);
  }
  if (rows <= kFewRows) return std::nullopt;
  room.keys_ = std::move(erase->partition_keys);
  return room;
}

Result<std::uint64_t> DeletionRoom::count_rows() const {
  std::uint64_t rows = 0;
  for (const TableId table : tables_) rows += TH_TRY(rows_of_keys(*version_, table, keys_));
  return rows > kFewRows ? rows : 0;
}

Result<std::uint64_t> DeletionRoom::spare_bytes(Env& env) {
  const std::uint64_t free_bytes = TH_TRY(env.disk.free_bytes());
  return free_bytes - std::min(free_bytes, env.limits.disk_reserve_bytes);
}

Result<> DeletionRoom::check(std::uint64_t rows, NodeId node, std::uint64_t spare_bytes) {
  if (rows * kBytesForARow <= spare_bytes) return {};
  return fail(Code::disk_full, "disk_full",
              "remembering the delete of this key's {} rows takes {} MiB, and node {} has {} MiB beyond its reserve; "
              "free some space, or delete the rows in parts by their primary keys",
              rows, rows * kBytesForARow / 1_MiB, node, spare_bytes / 1_MiB);
}

}  // namespace th
