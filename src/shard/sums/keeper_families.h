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
    bool holds_coarse = false;     // Some family is coarse only by hold_coarse().
    bool wants_large = false;      // Some family does.
  };

  // On the loop.
  static Families of(const Menu& menu, std::set<SumsKey> wanted_large, const Catalog& catalog,
                     const Artifacts& artifacts, const Limits& limits);
  // Then on a worker, as it runs guests. It leaves out any whose job does not have its key, since the sums are looked
  // up by that alone.
  void verify();
  // Before it is shared. Calls wait for the sums of a new filter, and coarse ones take a third of the time. So in a
  // table that `is_made`, the new filter of an earlier function starts coarse. Each family that becomes fine then costs
  // a pass, and thresholds are edited in a row. So none does unless the menu `is_calm`.
  void hold_coarse(const Families& earlier, absl::FunctionRef<bool(TableId)> is_made, bool is_calm);
  // Before that. Items near the menu's last fine place pass it again and again, and each return would cost a pass. So a
  // fine family stays so until it is a third further down.
  void stay_fine(const Families& earlier);
  bool has_the_sums_of(const Families& other) const;

  Menu::Edition edition;
  std::set<SumsKey> wanted_large;
  std::map<TableId, OfTable> tables;
  bool holds_coarse = false;     // Some table does.
  bool lacks_artifacts = false;  // Some item was left out because its artifact is not loaded.
  bool awaits_loading = false;   // And that artifact is live, and has not failed to load.
};

}  // namespace th::sums
