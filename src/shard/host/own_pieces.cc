#include "shard/host/own_pieces.h"

#include "base/codec.h"

namespace th {
namespace {

// The copies hold the same pieces, so these take little memory of their own.
constexpr std::size_t kMostPieces = 16;

Bytes name_of(const OrderRun::Setup& reading) {
  return encode(reading.job.native) + encode(reading.job.stage) + encode(reading.job.inputs);
}

const rows::TableVersion* table_of(const OrderRun::Setup& reading, const OrderRun::Shard& shard) {
  return shard.version->find(reading.job.inputs[0].table);
}

}  // namespace

bool OwnPieces::Stamp::is_of(const rows::TableVersion* table) const {
  return table != nullptr && table->layout == layout.lock() && table->memory == memory.lock() &&
         table->memory_dead == memory_dead && table->memory_rows == memory_rows;
}

LabelPiece::Shared OwnPieces::find(const OrderRun::Setup& reading) {
  const auto is_current = [&](const Stamp& stamp, const auto& shard) { return stamp.is_of(table_of(reading, shard)); };
  const auto found = std::ranges::find(recent_, name_of(reading), &Entry::name);
  if (found == recent_.end() || !std::ranges::equal(found->stamps, reading.shards, is_current)) return nullptr;
  recent_.splice(recent_.begin(), recent_, found);
  return found->piece;
}

void OwnPieces::add(const OrderRun::Setup& reading, LabelPiece::Shared piece) {
  Entry entry{name_of(reading), {}, std::move(piece)};
  for (const OrderRun::Shard& shard : reading.shards) {
    const rows::TableVersion* const table = table_of(reading, shard);
    if (table == nullptr) return;
    entry.stamps.push_back({table->layout, table->memory, table->memory_dead, table->memory_rows});
  }
  std::erase_if(recent_, [&](const Entry& old) { return old.name == entry.name; });
  recent_.push_front(std::move(entry));
  if (recent_.size() > kMostPieces) recent_.pop_back();
}

}  // namespace th
