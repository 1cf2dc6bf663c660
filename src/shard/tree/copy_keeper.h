#pragma once

#include <deque>
#include <list>
#include <set>

#include "rows/scan/copy_scan.h"
#include "shard/run/feed.h"

namespace prometheus {
class Counter;
class Gauge;
}  // namespace prometheus

namespace th {

std::vector<rows::TableCopy::Source> sources_of(std::span<const Feed::Shard> shards, TableId table);

// Decides which table copies a host has. A copy is of exactly the partitions of some orders. It is made once orders
// without it have read its rows several times over, and ends when none asks for it. It also serves orders with a few
// more partitions, as when the host stands in for another. When a host's partitions change, its new copy has the rows
// and columns of the old from the start: each new copy costs all cached partials. Loop thread only.
class CopyKeeper {
 public:
  struct Partitions {
    const Targets& targets;
    std::span<const Feed::Shard> shards;
    const std::shared_ptr<const void>& pinned;  // Keeps the shards' versions alive.
  };
  struct Wish : Partitions {
    const rows::Selection& selection;
  };
  struct Copy {
    std::shared_ptr<rows::TableCopy> rows;  // Null if there is none.
    std::uint64_t serial = 0;
    std::vector<std::size_t> lacks;      // Which of the order's shards it does not have, ascending.
    std::shared_ptr<const bool> coming;  // Set if one of all its shards is being made, and true until that is over.
  };

  explicit CopyKeeper(Env& env);

  // A copy with the selection's columns and orders.
  Copy find(const Wish& wish);
  // Makes the copies that are in use anew, of the partitions that this host is about to lead. Call it until it returns
  // false, when none is being made any more.
  bool prepare(const Partitions& next);

 private:
  struct Demand {
    rows::Range window;
    std::vector<std::uint32_t> positions;

    static Demand none(const rows::Shape& shape) {
      return {{rows::Range::all().max, rows::Range::all().max}, {shape.order.value_or(0)}};
    }
  };
  // One table in one set of partitions.
  struct Subject {
    TableId table;
    std::vector<PartitionId> partitions;
    Instant asked;
    std::uint64_t scanned_beside = 0;  // Partitions, by orders that ran on the copy of another subject.
    Copy copy;
    std::shared_ptr<bool> building;  // Null unless a copy is being made.
    bool prepared = false;           // A copy was begun ahead of its orders, which is tried once.
    std::uint64_t served = 0;
    std::uint64_t orders_to_pay_off = 0;
    // The lowest order that the copy was asked for since the last sweep, and between earlier ones.
    std::array<std::int64_t, 6> lowest{};

    std::deque<Demand> demands;  // The latest that no copy met.
    std::uint64_t unmet = 0;
    std::uint32_t resting_orders = 0;
    std::uint32_t next_rest_orders = 0;
    std::set<std::uint32_t> unshared;  // Positions that no copy can have.

    bool meets(const rows::Selection& selection) const;
    Copy serve(const rows::Selection& selection, Instant now);
    void rest();
  };
  using Subjects = std::list<Subject>;

  Subject* subject_of(TableId table, const Partitions& of);
  bool in_use(const Subject& subject) const;
  Copy find_part(const Wish& wish);
  static void bury(Subject& subject, const rows::TableCopy& ended);
  void note_unmet(Subject& subject, const Wish& wish);
  std::optional<Demand> worth_copying(const Subject& subject, const rows::Shape& shape,
                                      rows::TableCopy::Sources sources) const;
  void inherit(Demand& demand, const Subject& heir, const rows::Shape& shape, rows::TableCopy::Sources sources) const;
  bool fits(const Demand& demand, double rows) const;
  void build(Subject& subject, const Partitions& of, Demand demand, std::vector<rows::TableCopy::Source> sources,
             Pool pool);
  void sweep();

  Env& env_;
  const std::shared_ptr<rows::CopyRoom> room_ = std::make_shared<rows::CopyRoom>();
  Subjects subjects_;  // The last asked for first.
  std::uint64_t last_serial_ = 0;
  Timer sweeper_;
  prometheus::Counter& builds_;
  prometheus::Gauge& size_gauge_;
};

}  // namespace th
