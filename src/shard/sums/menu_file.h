#pragma once

#include "env/env.h"
#include "shard/sums/menu.h"

namespace th::sums {

// A node's copy of the menu on its disk, so that a restart finds the sums of use. No log or backup has it. It holds no
// filter's value and no key that is older than the last purge. Loop thread only.
class MenuFile {
 public:
  explicit MenuFile(Env& env) : env_(env), timer_(env.loop) {}

  // Blocks. A damaged or missing file gives an empty menu.
  std::shared_ptr<const Menu> read();
  // Writes it within a few seconds.
  void save(std::shared_ptr<const Menu> menu);
  // Takes effect with the next write.
  void note_purge(Epoch epoch) { purged_ = std::max(purged_, epoch); }
  Epoch purged() const { return purged_; }
  // Removes the file, once no earlier write can bring it back.
  void erase(Done<> done);

 private:
  void work();

  Env& env_;
  Epoch purged_;
  std::shared_ptr<const Menu> unsaved_;
  std::vector<Done<>> erasing_;
  bool working_ = false;
  Timer timer_;
};

}  // namespace th::sums
