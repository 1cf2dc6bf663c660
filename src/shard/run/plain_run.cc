#include "shard/run/plain_run.h"

#include "shard/run/stage_run.h"

namespace th {
namespace {

struct OnePartition final : RowSource {
  explicit OnePartition(Feed& opened) : feed(opened) {}

  Result<bool> next_partition() override { return !std::exchange(taken, true); }
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override {
    return feed.next_chunk(input, buffer);
  }
  bool owns(std::uint32_t /*input*/, std::variant<std::int64_t, std::string_view> key) const override {
    return feed.owns(key);
  }

  Feed& feed;
  bool taken = false;
};

}  // namespace

Result<PlainOutput> run_plainly(const Program& program, const Job& job, const Targets& targets, Feed::Shard shard,
                                Duration time_left) {
  Feed feed(job);
  TH_TRY(feed.open(*shard.version, targets, shard.position));
  OnePartition source(feed);
  Bytes partial = TH_TRY(run_stage(program, job, source, {job.budget, time_left}));
  return PlainOutput{std::move(partial), feed.rows()};
}

}  // namespace th
