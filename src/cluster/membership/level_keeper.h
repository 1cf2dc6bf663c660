#pragma once

#include "cluster/routing/catalog_copy.h"

namespace th::cluster {

// Sets Env::level from the data folder, or refuses a folder that is too new for this program. It comes before all else
// at a start. For one that is too old, see raise_stopped_cluster(). Blocks.
Result<> load_level(Env& env);

// Lets Env::level follow the catalog's, and stops a node whose program cannot. The folder is marked before the level
// rises, so an older program refuses it before it meets anything that it cannot read. Loop thread only.
class LevelKeeper {
 public:
  explicit LevelKeeper(Context context);

 private:
  void follow();

  Context context_;
  Timer retry_;
  bool storing_ = false;
};

}  // namespace th::cluster
