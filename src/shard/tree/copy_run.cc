#include "shard/tree/copy_run.h"

#include "base/check.h"
#include "base/limits.h"
#include "shard/run/stage_run.h"

namespace th {
namespace {

// All that an order reads: one version of a copy, and the partitions that it lacks.
struct Ground {
  rows::CopyVersion copy;
  std::vector<Feed::Shard> others;
  Targets targets;  // Only if there are others, like the next.
  std::shared_ptr<const void> pinned;
};

// Invocations, one after another. The function gets rows of the copy as one partition, and then the others.
class CopyFeed final : RowSource {
 public:
  CopyFeed(Env& env, const Job& job, const Ground& ground, const rows::Selection& selection,
           const rows::CopyBookmark* except, std::uint32_t depth)
      : env_(env),
        job_(job),
        ground_(ground),
        scan_(ground.copy, selection, except),
        depth_(depth),
        began_(env.loop.now()) {}

  enum class Reach : std::uint8_t { copy, all };
  // Over the next rows: about `most_rows` of them.
  Result<Bytes> run(const Program& program, Instant deadline, Reach reach, std::uint64_t most_rows = UINT64_MAX) {
    const Instant now = env_.loop.now();
    if (now >= deadline) return fail(Code::deadline, "slow_partitions", "the deadline passed in the queue");
    reach_ = reach;
    rows_due_ = most_rows;
    opened_ = false;
    drained_ = true;
    Bytes output = TH_TRY(run_stage(program, job_, *this, {job_.budget, deadline - now}, {depth_}));
    if (!opened_ || !drained_) return unread();
    return output;
  }

  void set_depth(std::uint32_t depth) { depth_ = depth; }
  bool ended(Reach reach) const {
    return scan_.ended() && (reach == Reach::copy || other_rows_.size() == ground_.others.size());
  }
  std::uint64_t copy_rows() const { return copy_rows_; }
  std::span<const std::uint64_t> other_rows() const { return other_rows_; }

 private:
  static std::unexpected<Error> unread() { return fail(Code::failed, "function_trapped", "it left rows unread"); }

  Result<bool> next_partition() override {
    if (!drained_) return unread();
    const bool first = !std::exchange(opened_, true);
    if (!first && (rows_due_ == 0 || ended(reach_))) return false;
    drained_ = false;
    if (!scan_.ended() || ended(reach_)) return true;
    const std::size_t next = other_rows_.size();
    if (!feed_) feed_.emplace(job_);
    if (next >= prefetched_)
      prefetched_ = next + feed_->prefetch(std::span(ground_.others).subspan(next), ground_.targets);
    other_rows_.push_back(0);
    TH_TRY(feed_->open(*ground_.others[next].version, ground_.targets, ground_.others[next].position));
    return true;
  }

  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override {
    if (drained_) return 0;
    // Work that outlasts a slice is better shared between workers, by partition.
    if ((copy_rows_ > 0 || feed_) && env_.loop.now() - began_ > env_.limits.scan_slice) {
      return fail(Code::budget, "slice", "too slow for one worker");
    }
    const std::uint32_t rows = TH_TRY(feed_ ? feed_->next_chunk(input, buffer) : scan_.next(buffer, rows_due_));
    rows_due_ -= std::min<std::uint64_t>(rows_due_, rows);
    (feed_ ? other_rows_.back() : copy_rows_) += rows;
    drained_ = rows == 0;
    return rows;
  }

  Env& env_;
  const Job& job_;
  const Ground& ground_;
  rows::CopyScan scan_;
  std::optional<Feed> feed_;  // Set from the first of the other partitions on.
  std::uint32_t depth_;
  const Instant began_;
  std::uint64_t copy_rows_ = 0;
  std::vector<std::uint64_t> other_rows_;
  std::size_t prefetched_ = 0;

  // Of the current invocation.
  Reach reach_ = Reach::copy;
  std::uint64_t rows_due_ = 0;
  bool opened_ = false;
  bool drained_ = true;
};

// For a top-K question that the leaders cannot answer: the same rows again, tallied in full.
std::function<Result<Partial>()> rerun(Env& env, const OrderRun::Setup& setup, const CopyPlan& plan, Ground ground,
                                       std::shared_ptr<std::atomic<bool>> spoiled) {
  return [&env, program = setup.program, job = setup.job, deadline = setup.deadline, selection = plan.selection,
          standing = plan.standing, ground = std::move(ground), spoiled = std::move(spoiled)]() -> Result<Partial> {
    TH_PROBE("copy_run.tallied_in_full");
    *spoiled = true;
    standing->set_back();
    Partial whole(LeaderHints::kDepth);
    CopyFeed feed(env, job, ground, selection, nullptr, LeaderHints::kDepth);
    Result<Bytes> output = feed.run(*program, deadline, CopyFeed::Reach::all);
    if (output) standing->learn(*output);
    if (output && feed.ended(CopyFeed::Reach::all) && whole.add(*std::move(output), job.budget)) return whole;
    // The coordinator then orders the partitions again.
    standing->give_up();
    return fail(Code::not_found, "tallies_gone", "node {} cannot tally those rows again", env.self);
  };
}

Result<Ground> ground_of(const OrderRun::Setup& setup, const CopyPlan& plan) {
  Ground ground;
  std::vector<Feed::Shard> copied;
  const std::vector<std::size_t>& lacks = plan.copy.lacks;
  for (std::size_t at = 0; !lacks.empty() && at < setup.shards.size(); ++at) {
    (std::ranges::binary_search(lacks, at) ? ground.others : copied).push_back(setup.shards[at]);
  }
  if (!lacks.empty()) std::tie(ground.targets, ground.pinned) = std::tie(setup.order.targets, setup.pinned);
  auto copy = plan.copy.rows->catch_up(sources_of(lacks.empty() ? setup.shards : copied, plan.selection.fixed.table));
  if (!copy || plan.selection.box.order.min < copy->from) {
    return fail(Code::unavailable, "no_copy", "the copy lacks these rows");
  }
  ground.copy = *std::move(copy);
  return ground;
}

std::vector<CoveredDetail> share_out(std::span<const float> shares, std::uint64_t rows, Duration worked) {
  std::vector<CoveredDetail> details(shares.size());
  std::uint64_t rows_left = rows;
  for (std::size_t at = 0; at < shares.size(); ++at) {
    const auto part = [&](auto whole) { return static_cast<std::uint64_t>(shares[at] * static_cast<float>(whole)); };
    details[at] = {.rows = std::min(rows_left, part(rows)), .run_us = part(worked.count())};
    rows_left -= details[at].rows;
  }
  details[0].rows += rows_left;
  return details;
}

}  // namespace

Result<CopyOutcome> run_on_copy(Env& env, const OrderRun::Setup& setup, CopyPlan& plan) {
  using enum CopyFeed::Reach;
  const Instant began = env.loop.now();
  const Job& job = setup.job;
  Ground ground = TH_TRY(ground_of(setup, plan));
  if (plan.base && !plan.base->mark.outlasts(ground.copy.removals)) {
    plan.base = nullptr;
    plan.outdated_by = ground.copy.removals;
  }
  const CopyPartial none;
  const CopyPartial& base = plan.base ? *plan.base : none;
  base.partial.prefetch();
  const std::shared_ptr<const LeaderHints> hints = plan.standing->hints();
  CopyFeed feed(env, job, ground, plan.selection, plan.base ? &base.mark : nullptr, RunningPartial::kDepth);
  const auto step = [&,
                     whole_keys = env.limits.whole_tally_keys](const RunningPartial& from) -> Result<RunningPartial> {
    Bytes output = TH_TRY(feed.run(*setup.program, setup.deadline, copy, from.best_step_rows(whole_keys)));
    return from.plus(std::move(output), whole_keys, *hints, job.budget);
  };
  RunningPartial partial = TH_TRY(step(base.partial));
  while (!feed.ended(copy)) partial = TH_TRY(step(partial));

  // It has nothing beyond the newest row, so it also fits later orders that end between there and its own end.
  rows::CopyBookmark mark{plan.selection.box, ground.copy.position(), ground.copy.removals.count()};
  mark.box.order.max = std::min(mark.box.order.max, ground.copy.order.max);
  auto made = std::make_shared<CopyPartial>(std::move(partial), mark, 0, base.spoiled);
  made->rows = base.rows + feed.copy_rows();
  if (!base.partial.abridged()) made->spoiled = std::make_shared<std::atomic<bool>>();
  // No partition can be over the cap while all of them together are not.
  if (made->rows > job.budget.rows) return fail(Code::budget, "rows", "a partition may have too many rows");
  std::vector<CoveredDetail> details = share_out(*ground.copy.shares, made->rows, env.loop.now() - began);

  const Instant others_began = env.loop.now();
  RunningPartial with_others;
  if (!ground.others.empty()) {
    feed.set_depth(1);
    with_others = TH_TRY(made->partial.beside(TH_TRY(feed.run(*setup.program, setup.deadline, all)), job.budget));
    if (!feed.ended(all)) return fail(Code::failed, "function_trapped", "it left partitions unread");
  }
  const RunningPartial& sum = ground.others.empty() ? made->partial : with_others;
  for (std::size_t at = 0; at < ground.others.size(); ++at) {
    const std::uint64_t run_us =
        static_cast<std::uint64_t>((env.loop.now() - others_began).count()) / ground.others.size();
    details.insert(details.begin() + static_cast<std::ptrdiff_t>(plan.copy.lacks[at]),
                   {.rows = feed.other_rows()[at], .run_us = run_us});
  }

  const bool newer = ground.copy.ahead;
  Abridgement abridgement;
  if (sum.abridged()) {
    abridgement = sum.abridgement();
    abridgement.whole = rerun(env, setup, plan, std::move(ground), made->spoiled);
  }
  return CopyOutcome{
      TH_TRY(sum.listed().disclose(setup.order.sources, job.budget, job.forecast, std::move(abridgement))),
      std::move(details), std::move(made), newer};
}

}  // namespace th
