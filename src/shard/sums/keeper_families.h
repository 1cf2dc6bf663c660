#pragma once

#include <map>
#include <set>

#include "catalog/catalog.h"
#include "deploy/artifacts.h"
#include "shard/sums/family.h"

namespace th::sums {

// The items of one edition of the menu that this node can make, by table. A top needs its watched keys first.
// Immutable once it is shared.
struct Families {
  struct OfTable {
    std::vector<Family> families;  // In the menu's order.
    std::uint64_t signature = 0;   // Changes when a family comes or goes, or has other watched keys.
    bool wants_large = false;      // Some family does.
  };

  // On the loop.
  static Families of(const Menu& menu, std::set<SumsKey> wanted_large, const Catalog& catalog,
                     const Artifacts& artifacts, const Limits& limits);
  // Then on a worker, as it runs guests. It leaves out any whose job does not have its key, since the sums are looked
  // up by that alone.
  void verify();
  // Before it is shared. The menu's order changes often at first, and each family that becomes fine costs a pass.
  void stay_coarse(const Families& earlier);
  bool has_the_sums_of(const Families& other) const;

  Menu::Edition edition;
  std::set<SumsKey> wanted_large;
  std::map<TableId, OfTable> tables;
  bool stays_coarse = false;     // Some family is coarse only for that reason.
  bool lacks_artifacts = false;  // Some item was left out because its artifact is not loaded.
  bool awaits_loading = false;   // And that artifact is live, and has not failed to load.
};

}  // namespace th::sums
