#pragma once

#include "shard/tree/shelf.h"

namespace th::slices {

// An aligned stretch of the order column.
struct Cell {
  static Cell around(std::int64_t order, int width_bits) {
    const std::int64_t mask = (std::int64_t{1} << width_bits) - 1;
    return {{order & ~mask, order | mask}, width_bits};
  }

  Range orders;
  int width_bits = 0;
};

// The rows of a cell in all the members of a timeline, as sheets that are sorted by order. They are those of `base` and
// `added`, less those of `removed`. Changes are read from the log until that has cost as much as sorting them into the
// two small sheets, and those are sorted again until that has cost as much as a new base. Safe from any thread.
class Stack final : public Keepable {
 public:
  struct Current {
    const Stack& stack() const { return kept->as<Stack>(); }

    Shared kept;             // Null if the cell has none.
    ChangeLog::Patch patch;  // What leads on to the scope's moment.
  };

  struct Wish {
    Cell cell;
    std::span<const std::uint32_t> columns;
    bool subtracts = true;  // Otherwise it gets one without removed rows.
    bool has_trees = true;  // Its family has slices to fall back on.
  };

  static bool exists(Shelf& shelf, const Scope& scope, Cell cell);
  // It is made if it keeps being wanted, and if `allowed_rows` is positive, from which its cost is taken.
  static Current find(Shelf& shelf, const Scope& scope, const Wish& wish, double& allowed_rows);

  std::uint64_t size_bytes() const override;

  std::shared_ptr<const Sheet> base;
  std::shared_ptr<const Sheet> added;  // May be null, like the next.
  std::shared_ptr<const Sheet> removed;

 private:
  static std::optional<Current> try_to_find(Shelf& shelf, const Scope& scope, const Wish& wish, double& allowed_rows);
  static std::unique_ptr<Stack> make(Shelf& shelf, const Scope& scope, Cell cell);
  std::unique_ptr<Stack> with(Shelf& shelf, const Moment& moment, ChangeLog::Patch patch) const;

  std::uint64_t spent_rows_ = 0;  // On sorting and reading changes, up to the last Stack with this base.
  mutable std::atomic<std::uint64_t> read_changes_ = 0;
};

}  // namespace th::slices
