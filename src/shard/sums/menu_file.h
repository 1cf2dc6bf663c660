#pragma once

#include "env/env.h"
#include "shard/sums/menu.h"
#include "wire/epoch_clock.h"

namespace th::sums {

// A node's copy of the menu on its disk, so that a restart finds the sums of use. No log or backup has it.
//
// Its filters' values and its keys are erased like rows. So it holds only what has been asked for, or found in live
// rows, since the last purge and within two scrub intervals. Loop thread only.
class MenuFile {
 public:
  MenuFile(Env& env, const EpochClock& epochs) : env_(env), epochs_(epochs), timer_(env.loop), next_aging_(env.loop) {}

  // Blocks. A damaged or missing file gives an empty menu.
  std::shared_ptr<const Menu> read();
  // Writes it within a few seconds, and again as its parts age. Null removes the file.
  void save(std::shared_ptr<const Menu> menu);
  // Takes effect with the next write.
  void note_purge(Epoch epoch) { purged_ = std::max(purged_, epoch); }
  Epoch purged() const { return purged_; }
  // What is no later than this is off the disk, or soon will be unless it is renewed.
  Epoch outdated() const { return horizon(interval() * 5 / 4); }
  // Removes the file, once no earlier write can bring it back.
  void erase(Done<> done);

 private:
  Duration interval() const;
  Epoch horizon(Duration age) const;
  void work();

  Env& env_;
  const EpochClock& epochs_;
  Epoch purged_;
  std::shared_ptr<const Menu> menu_;
  bool is_unsaved_ = false;
  std::vector<Done<>> erasing_;
  bool working_ = false;
  Timer timer_;
  Timer next_aging_;
};

}  // namespace th::sums
