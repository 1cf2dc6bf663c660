#include "shard/copy_run.h"

#include "base/check.h"
#include "base/limits.h"

namespace th {
namespace {

// Invocations, one after another, over the rows of one scan.
class CopyFeed final : RowSource {
 public:
  CopyFeed(Env& env, const rows::CopyVersion& copy, const rows::Selection& selection, const rows::CopyBookmark* except,
           std::uint32_t depth)
      : env_(env), scan_(copy, selection, except), depth_(depth), began_(env.loop.now()) {}

  // Over the next rows: about `most_rows` of them.
  Result<Bytes> run(const Program& program, const Job& job, Instant deadline, std::uint64_t most_rows = UINT64_MAX) {
    const Instant now = env_.loop.now();
    if (now >= deadline) return fail(Code::deadline, "slow_partitions", "the deadline passed in the queue");
    rows_due_ = most_rows;
    opened_ = false;
    drained_ = false;
    Bytes output = TH_TRY(program.run_partitions(job.stage, job.args, *this, {job.budget, deadline - now}));
    if (!drained_) return fail(Code::failed, "function_trapped", "it left rows unread");
    return output;
  }

  bool ended() const { return scan_.ended(); }
  std::uint64_t rows() const { return rows_; }

 private:
  Result<bool> next_partition() override { return !std::exchange(opened_, true); }
  std::uint32_t depth() const override { return depth_; }

  Result<std::uint32_t> next_chunk(std::uint32_t /*input*/, std::span<std::byte> buffer) override {
    // Work that outlasts a slice is better shared between workers, by partition.
    if (rows_ > 0 && env_.loop.now() - began_ > env_.limits.scan_slice) {
      return fail(Code::budget, "slice", "too slow for one worker");
    }
    const std::uint32_t rows = TH_TRY(scan_.next(buffer, rows_due_));
    rows_due_ -= std::min<std::uint64_t>(rows_due_, rows);
    rows_ += rows;
    drained_ = rows == 0;
    return rows;
  }

  Env& env_;
  rows::CopyScan scan_;
  const std::uint32_t depth_;
  const Instant began_;
  std::uint64_t rows_ = 0;
  std::uint64_t rows_due_ = 0;  // To the current invocation.
  bool opened_ = false;
  bool drained_ = false;
};

// For a top-K question that the leaders cannot answer: the same rows again, tallied in full.
std::function<Result<Partial>()> rerun(Env& env, const OrderRun::Setup& setup, const CopyPlan& plan,
                                       rows::CopyVersion copy, std::shared_ptr<std::atomic<bool>> spoiled) {
  return [&env, program = setup.program, job = setup.job, deadline = setup.deadline, selection = plan.selection,
          standing = plan.standing, copy = std::move(copy), spoiled = std::move(spoiled)]() -> Result<Partial> {
    TH_PROBE("copy_run.tallied_in_full");
    *spoiled = true;
    standing->set_back();
    Partial whole(LeaderHints::kDepth);
    Result<Bytes> output = CopyFeed(env, copy, selection, nullptr, LeaderHints::kDepth).run(*program, job, deadline);
    if (output) standing->learn(*output);
    if (output && whole.add(*std::move(output), job.budget)) return whole;
    // The coordinator then orders the partitions again.
    standing->give_up();
    return fail(Code::not_found, "tallies_gone", "node {} cannot tally those rows again", env.self);
  };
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

Result<CopyOutcome> run_on_copy(Env& env, const OrderRun::Setup& setup, const CopyPlan& plan) {
  const Instant began = env.loop.now();
  const Job& job = setup.job;
  rows::Box box = plan.selection.box;
  std::optional<rows::CopyVersion> copy = plan.copy.rows->catch_up(sources_of(setup.shards, job.inputs[0].table));
  if (!copy || box.order.min < copy->from) return fail(Code::unavailable, "no_copy", "the copy lacks these rows");

  const CopyPartial none;
  const CopyPartial& base = plan.base ? *plan.base : none;
  CopyFeed feed(env, *copy, plan.selection, plan.base ? &base.mark : nullptr, RunningPartial::kDepth);
  const std::shared_ptr<const LeaderHints> hints = plan.standing->hints();
  const auto step = [&,
                     whole_keys = env.limits.whole_tally_keys](const RunningPartial& from) -> Result<RunningPartial> {
    Bytes output = TH_TRY(feed.run(*setup.program, job, setup.deadline, from.best_step_rows(whole_keys)));
    return from.plus(std::move(output), whole_keys, *hints, job.budget);
  };
  RunningPartial partial = TH_TRY(step(base.partial));
  while (!feed.ended()) partial = TH_TRY(step(partial));
  // No partition can be over the cap while all of them together are not.
  const std::uint64_t rows = base.rows + feed.rows();
  if (rows > job.budget.rows) return fail(Code::budget, "rows", "a partition may have too many rows");

  // It has nothing beyond the newest row, so it also fits later orders that end between there and its own end.
  box.order.max = std::min(box.order.max, copy->order.max);
  auto made =
      std::make_shared<CopyPartial>(std::move(partial), rows::CopyBookmark{box, copy->position()}, rows, base.spoiled);
  if (!base.partial.abridged()) made->spoiled = std::make_shared<std::atomic<bool>>();
  const auto shares = copy->shares;
  Abridgement abridgement;
  if (made->partial.abridged()) {
    abridgement = made->partial.abridgement();
    abridgement.whole = rerun(env, setup, plan, *std::move(copy), made->spoiled);
  }
  Disclosure disclosure =
      TH_TRY(made->partial.listed().disclose(setup.order.sources, job.budget, job.forecast, std::move(abridgement)));
  return CopyOutcome{std::move(disclosure), share_out(*shares, rows, env.loop.now() - began), std::move(made)};
}

}  // namespace th
