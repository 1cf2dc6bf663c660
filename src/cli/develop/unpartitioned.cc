#include "cli/develop/unpartitioned.h"

#include <deque>

namespace th::develop {
namespace {

class AllPartitions final : public RowSource {
 public:
  AllPartitions(std::deque<Feed>& opened, std::size_t inputs) : feeds_(opened), current_(inputs) {}

  Result<bool> next_partition() override { return !std::exchange(taken_, true); }
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override {
    for (std::size_t& feed = current_[input]; feed < feeds_.size(); ++feed) {
      if (const std::uint32_t rows = TH_TRY(feeds_[feed].next_chunk(input, buffer))) return rows;
    }
    return 0;
  }

 private:
  std::deque<Feed>& feeds_;
  std::vector<std::size_t> current_;  // By input, the first feed that may have rows left.
  bool taken_ = false;
};

}  // namespace

Result<Bytes> run_unpartitioned(const Program& program, const Job& job, const Targets& targets,
                                std::span<const Feed::Shard> shards, Duration time_left) {
  std::deque<Feed> feeds;
  for (const Feed::Shard& shard : shards) TH_TRY(feeds.emplace_back(job).open(*shard.version, targets, shard.position));
  AllPartitions source(feeds, job.inputs.size());
  return program.run_partitions(job.stage, job.args, source, {job.budget, time_left});
}

}  // namespace th::develop
