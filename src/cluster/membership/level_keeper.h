#pragma once

#include "cluster/routing/catalog_copy.h"

namespace th::cluster {

// Sets Env::level from the data folder, or refuses a folder that this program must not touch. It comes before all else
// at a start. Blocks.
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
