#include "shard/whole_check.h"

#include "partial/difference.h"
#include "tallyhost/abi/partial.h"

namespace th {
namespace {

// Any two rows are then unlikely to share a piece, and the pieces' partials still fit in memory.
constexpr std::uint64_t kPieces = 8;

// A partition's rows, one or more times over, which instances take in turn.
class Passes final : public RowSource {
 public:
  Passes(const Job& job, const Targets& targets, Feed::Shard shard, int count)
      : feed_(job), targets_(targets), shard_(shard), unopened_(count) {}

  // The next instance gets one partition of up to this many chunks.
  Passes& allow(std::uint64_t chunks) {
    allowed_ = chunks;
    taken_ = false;
    return *this;
  }
  std::uint64_t chunks() const { return chunks_; }

  Result<bool> next_partition() override { return !std::exchange(taken_, true); }
  std::uint32_t depth() const override { return abi::kKeepAll; }

  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override {
    while (allowed_ > 0 && (open_ || unopened_ > 0)) {
      if (!std::exchange(open_, true)) {
        --unopened_;
        TH_TRY(feed_.open(*shard_.version, targets_, shard_.position));
      }
      if (const std::uint32_t rows = TH_TRY(feed_.next_chunk(input, buffer)); rows != 0) {
        --allowed_;
        ++chunks_;
        return rows;
      }
      open_ = false;
    }
    return 0;
  }

 private:
  Feed feed_;
  const Targets& targets_;
  const Feed::Shard shard_;
  int unopened_;
  bool open_ = false;
  bool taken_ = false;
  std::uint64_t allowed_ = 0;
  std::uint64_t chunks_ = 0;
};

}  // namespace

Result<StageFinding> check_whole(const Program& program, Job job, const Targets& targets, Feed::Shard shard,
                                 absl::FunctionRef<Duration()> time_left) {
  job.budget.rows = UINT64_MAX;
  job.budget.cpu_ms = std::max<std::int64_t>(time_left() / 1ms, 1);
  const auto run = [&](Passes& passes, std::uint64_t chunks) {
    return program.run_partitions(job.stage, job.args, passes.allow(chunks), {job.budget, time_left()});
  };
  const auto slip = [&](std::string_view how, const std::string& member) {
    return StageFinding{fmt::format("{} sets additive, but gives another partial when {}: its member '{}' differs",
                                    program.manifest().stages[job.stage].name, how, member)};
  };

  Passes once(job, targets, shard, 1);
  const Bytes whole = TH_TRY(run(once, UINT64_MAX));
  if (once.chunks() > 1) {
    Passes cut(job, targets, shard, 1);
    const std::uint64_t each = (once.chunks() + kPieces - 1) / kPieces;
    std::vector<Bytes> pieces;
    while (pieces.size() * each < once.chunks()) {
      pieces.push_back(TH_TRY(run(cut, (pieces.size() + 1) * each < once.chunks() ? each : UINT64_MAX)));
    }
    if (const auto member = TH_TRY(find_difference({&whole, 1}, pieces))) {
      return slip("it takes a partition's rows in several parts", *member);
    }
  }
  Passes twice(job, targets, shard, 2);
  const Bytes doubled = TH_TRY(run(twice, UINT64_MAX));
  if (const auto member = TH_TRY(find_difference(std::array{whole, whole}, {&doubled, 1}))) {
    return slip("it takes every row twice, as if each had a twin", *member);
  }
  StageFinding finding;
  TH_TRY(finding.members.note(whole));
  return finding;
}

}  // namespace th
