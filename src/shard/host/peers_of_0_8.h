#pragma once

#include "shard/run/protocol.h"

// What release 0.8.0 asks of its peers and leaves on the disk for its caches, which stored sums have replaced. All of
// it goes with level 2.
namespace th::of_0_8 {

// A question that kept being asked.
struct Recipe {
  struct Grain {
    std::uint64_t rows = 0;
    std::uint64_t uses = 0;
  };

  Job job;  // Without a window.
  std::int64_t first = 0;
  std::int64_t idle_us = 0;
  Grain grain;
};

struct AskRecipes {
  static constexpr MessageKind kKind{303, Lane::bulk};
  using Reply = std::vector<Recipe>;
};

struct AskOrders {
  static constexpr MessageKind kKind{320, Lane::bulk};
  struct Sample {
    Job job;
    Targets targets;
    std::uint32_t sources = 0;
    std::int64_t worked_us = 0;
  };
  struct Reply {
    std::vector<Sample> samples;
    std::int64_t span_us = 0;
  };
  std::vector<PartitionId> partitions;
};

// Answers both with nothing. Without an answer, such a peer would hold up a change of leaders.
void serve_peers(Bus& bus);

// Removes the files, which may hold personal values, and returns the jobs of the recipes. It blocks.
Result<std::vector<Job>> take_over(FileSystem& disk);

}  // namespace th::of_0_8
