#pragma once

#include "partial/key_sample.h"
#include "partition/partition.h"
#include "sandbox/program.h"
#include "shard/run/protocol.h"
#include "shard/sums/top_layout.h"

namespace th::sums {

// A part of each partition's blocks, counted in rows from the oldest. Partitions fill at the same time, so it is about
// the same period in all of them, whatever the order column means.
struct Period {
  double begin = 0;
  double end = 1;
};

struct Survey {
  // One for each tally that could have watched keys.
  struct Top {
    TopLayout::Listed listed;  // Without keys or buckets.
    abi::KeyKind key_kind = abi::KeyKind::integer;
    KeySample sample;
  };

  std::vector<Top> tops;
  std::uint32_t partitions = 0;  // That have rows in the period.
  std::uint64_t read_rows = 0;
  std::uint64_t matched_rows = 0;
  bool is_complete = true;  // It has read all of the period's rows.
};

// From the node that decides the menu to a host, from disclosure::kSketchLevel on. It needs no fence.
struct TakeSurvey {
  static constexpr MessageKind kKind{340, Lane::bulk};
  using Reply = Survey;

  Job job;  // Of a MenuItem.
  std::vector<PartitionId> partitions;
  Period period;
  std::uint64_t rows = 0;       // To read of each partition.
  std::uint32_t most_keys = 0;  // To name of each top.
  bool is_urgent = false;       // It does not wait for spare time.
};

// Runs the job's function over some live rows of the period, in runs that lie evenly apart. It blocks.
Result<Survey> take_survey(const TakeSurvey& request, const Program& program,
                           std::span<const std::shared_ptr<const PartitionVersion>> versions, const Limits& limits);

}  // namespace th::sums
