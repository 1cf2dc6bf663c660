#pragma once

#include "partition/upkeep.h"

namespace th {

// Passes slowly over every partition of the node. It checks each block file, so that damage is repaired before a call
// or a failover needs the block, and rewrites the blocks that hold deleted rows, so that those leave the disk. Its
// steps run on Pool::spare, one at a time, as background work.
class Scrubber : public std::enable_shared_from_this<Scrubber> {
 public:
  explicit Scrubber(std::shared_ptr<Upkeep> upkeep);
  void start();

 private:
  void after(Duration delay, void (Scrubber::*work)());
  void begin_pass();
  void step();
  // Does one block's worth of work and returns about how many bytes it read; nothing at the end of the pass.
  std::optional<std::uint64_t> advance();
  std::uint64_t check_block();

  std::shared_ptr<Upkeep> upkeep_;
  Env& env_;
  prometheus::Counter& scrubbed_bytes_;
  Instant pass_began_;
  std::vector<std::weak_ptr<Partition>> partitions_;  // Still to purge, from the back.
  // Of the one at the back. They are listed when its turn begins, so later deletes cannot keep the pass from any.
  std::optional<std::vector<std::weak_ptr<const rows::Block>>> to_purge_;
  std::uint32_t locators_ = 0;                            // That it has made again.
  std::vector<std::weak_ptr<const rows::Block>> blocks_;  // Still to check.
  std::weak_ptr<const rows::Block> suspect_;
};

}  // namespace th
