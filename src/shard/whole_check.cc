#include "shard/whole_check.h"

#include "base/check.h"
#include "partial/difference.h"
#include "tallyhost/abi/partial.h"

namespace th {
namespace {

// Any two rows are then unlikely to share a piece, and the pieces' partials still fit in memory.
constexpr std::uint64_t kPieces = 8;
// A stretch that failed is followed by ones this many times shorter.
constexpr std::uint64_t kShorterBy = 4;

// The next chunks of each of some open feeds in turn, as one partition.
class Stretch final : public RowSource {
 public:
  Stretch(std::span<Feed> feeds, std::uint64_t most_chunks) : feeds_(feeds), most_chunks_(most_chunks) {}

  std::uint64_t chunks() const { return chunks_; }

  Result<bool> next_partition() override { return !std::exchange(taken_, true); }
  std::uint32_t depth() const override { return abi::kKeepAll; }

  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override {
    for (; !feeds_.empty(); feeds_ = feeds_.subspan(1), earlier_chunks_ = chunks_) {
      if (chunks_ - earlier_chunks_ == most_chunks_) continue;
      if (const std::uint32_t rows = TH_TRY(feeds_.front().next_chunk(input, buffer)); rows != 0) {
        ++chunks_;
        return rows;
      }
    }
    return 0;
  }

 private:
  std::span<Feed> feeds_;
  const std::uint64_t most_chunks_;  // Of each feed.
  bool taken_ = false;
  std::uint64_t chunks_ = 0;
  std::uint64_t earlier_chunks_ = 0;  // Of the feeds before the current one.
};

}  // namespace

// They go through the partition side by side: for the single run, for the pieces, and two for the twins.
struct WholeCheck::Readers {
  explicit Readers(const Job& job) : feeds{Feed(job), Feed(job), Feed(job), Feed(job)} {}

  std::span<Feed> once() { return std::span(feeds).subspan(0, 1); }
  std::span<Feed> cut() { return std::span(feeds).subspan(1, 1); }
  std::span<Feed> twice() { return std::span(feeds).subspan(2, 2); }

  std::array<Feed, 4> feeds;
};

WholeCheck::WholeCheck(const Program& program, Job job, const Targets& targets, Feed::Shard shard)
    : program_(program), job_(std::move(job)), targets_(targets), shard_(shard) {
  job_.budget.rows = UINT64_MAX;
}

WholeCheck::~WholeCheck() = default;

Result<std::optional<StageFinding>> WholeCheck::step(absl::FunctionRef<Duration()> time_left) {
  if (!readers_) {
    readers_ = std::make_unique<Readers>(job_);
    for (Feed& feed : readers_->feeds) TH_TRY(feed.open(*shard_.version, targets_, shard_.position));
  }
  Result<StageFinding> finding = check_stretch(time_left);
  if (!finding) {
    const bool too_long = finding.error().code == Code::budget || finding.error().code == Code::deadline;
    if (!too_long || chunks_ <= 1) return std::unexpected(std::move(finding).error());
    TH_PROBE("whole_check.shorter_stretches");
    most_chunks_ = std::max<std::uint64_t>(chunks_ / kShorterBy, 1);
    readers_.reset();
    return std::nullopt;
  }
  members_.note(finding->members);
  if (!finding->slip && chunks_ == most_chunks_) return std::nullopt;
  finding->members = members_;
  return *std::move(finding);
}

Result<StageFinding> WholeCheck::check_stretch(absl::FunctionRef<Duration()> time_left) {
  job_.budget.cpu_ms = std::max<std::int64_t>(time_left() / 1ms, 1);
  const auto run = [&](Stretch& rows) {
    return program_.run_partitions(job_.stage, job_.args, rows, {job_.budget, time_left()});
  };
  const auto compare = [&](std::span<const Bytes> expected, std::span<Feed> feeds, std::uint64_t chunks_each,
                           std::string_view how) -> Result<StageFinding> {
    const std::string_view name = program_.manifest().stages[job_.stage].name;
    std::vector<Bytes> partials;
    for (std::uint64_t given = 0; given < std::max<std::uint64_t>(chunks_, 1); given += chunks_each) {
      Stretch rows(feeds, std::min(chunks_each, chunks_ - given));
      Result<Bytes> partial = run(rows);
      if (!partial && partial.error().code == Code::failed) {
        return StageFinding{.slip = fmt::format("{} sets additive, but fails when {}", name, how),
                            .quote = ": " + partial.error().detail};
      }
      partials.push_back(TH_TRY(std::move(partial)));
    }
    const auto member = TH_TRY(find_difference(expected, partials));
    if (!member) return StageFinding{};
    return StageFinding{fmt::format("{} sets additive, but gives another partial when {}: its member '{}' differs",
                                    name, how, *member)};
  };

  Stretch once(readers_->once(), most_chunks_);
  Result<Bytes> ran = run(once);
  chunks_ = once.chunks();
  const Bytes whole = TH_TRY(std::move(ran));
  const std::uint64_t chunks = std::max<std::uint64_t>(chunks_, 1);
  // A lone chunk cannot be cut, and no later stretch is longer.
  if (chunks > 1) {
    StageFinding cut = TH_TRY(compare({&whole, 1}, readers_->cut(), (chunks + kPieces - 1) / kPieces,
                                      "it takes a partition's rows in several parts"));
    if (cut.slip) return cut;
  }
  StageFinding finding = TH_TRY(
      compare(std::array{whole, whole}, readers_->twice(), chunks, "it takes every row twice, as if each had a twin"));
  TH_TRY(finding.members.note(whole));
  return finding;
}

}  // namespace th
