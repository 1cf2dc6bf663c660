#pragma once

#include "shard/sums/keeper.h"
#include "shard/sums/menu_heirs.h"

namespace th::sums {

// Holds a deploy or a swap back until the partitions that this node leads have the sums that calls
// will then ask for, or its patience ends. Loop thread only.
class Succession {
 public:
  // The keeper may be made later.
  Succession(Env& env, Artifacts& artifacts, MenuCopy& menus, const Keeper& keeper);

  // Call it again and again. Returns whether to wait.
  bool prepare_swap(TableId table, const TableInfo& stage);
  void forget_stage(TableId stage) { stages_.erase(stage); }

 private:
  void prepare(std::vector<Heir> heirs, Task done);
  void await(std::set<Digest> with_tops, Instant began, Task done);

  Env& env_;
  Artifacts& artifacts_;
  MenuCopy& menus_;
  const Keeper& keeper_;
  std::map<TableId, std::shared_ptr<bool>> stages_;  // Whether each is still being prepared.
};

}  // namespace th::sums
