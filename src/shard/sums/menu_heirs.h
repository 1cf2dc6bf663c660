#pragma once

#include "deploy/artifacts.h"
#include "shard/sums/menu_demand.h"

// What calls will most likely ask for after a deploy or a swap, so that its sums can be made before.
namespace th::sums {

struct Heir {
  Menu::Item parent;
  Job job;
  std::shared_ptr<const Program> program;
  bool has_same_tallies = true;
};

// Both on the loop.
std::vector<Heir> heirs_of_deploy(const Menu& menu, const Artifacts& artifacts, const Digest& live, const Digest& next);
std::vector<Heir> heirs_of_swap(const Menu& menu, const Artifacts& artifacts, TableId table, const TableInfo& stage);

// For MenuCopy::propose(). It runs guests, so it belongs on a worker. One whose function fails is left out.
std::vector<Use> wishes_for(std::vector<Heir> heirs);

}  // namespace th::sums
