#pragma once

#include <list>

#include "partial/labels.h"
#include "shard/run/order_run.h"

namespace th {

// The pieces of tables (partial/labels.h) that this host has read lately, each with the versions that it is of. So a
// call reads a table only if the host's part of it has changed. It keeps no version alive. Loop thread only.
class OwnPieces {
 public:
  // Both take the order that reads the piece. Null unless it would read the very same rows as before.
  LabelPiece::Shared find(const OrderRun::Setup& reading);
  void add(const OrderRun::Setup& reading, LabelPiece::Shared piece);

  const std::shared_ptr<LabelCache>& copies() const { return copies_; }

 private:
  // A layout and a set of dead rows never change, and a memory table only grows.
  struct Stamp {
    std::weak_ptr<const rows::Layout> layout;
    std::weak_ptr<const rows::MemoryTable> memory;
    rows::DeadRows memory_dead;
    std::uint32_t memory_rows;

    bool is_of(const rows::TableVersion* table) const;
  };
  struct Entry {
    Bytes name;
    std::vector<Stamp> stamps;  // By shard.
    LabelPiece::Shared piece;
  };

  std::list<Entry> recent_;  // The latest first.
  const std::shared_ptr<LabelCache> copies_ = std::make_shared<LabelCache>();
};

}  // namespace th
