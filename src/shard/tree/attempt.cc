#include "shard/tree/attempt.h"

#include "base/check.h"

namespace th::slices {
namespace {

// An attempt that runs out of time sooner has spent it in the queue. A usual one takes a few milliseconds.
constexpr Duration kLongAttempt = 2 * Scheduler::kLongTask;

Scope scope_of(Shelf& shelf, const SliceOrder& order) {
  const TableId table = order.family->table();
  const auto& shards = order.setup.shards;
  const Instant now = shelf.env.loop.now();
  Timelines::Name name{table, std::vector<PartitionId>(shards.size())};
  for (std::size_t at = 0; at < shards.size(); ++at) {
    name.partitions[at] = order.setup.order.targets.partitions[shards[at].position];
  }
  std::vector<Moment::Member> members(shards.size());
  const auto fill_in = [&](std::size_t at) {
    members[at] = {name.partitions[at], shards[at].version->shared_from_this(), shards[at].version->find(table)};
  };
  // Few partitions change between two orders, and looking at the others would miss the CPU's cache at each.
  if (const auto timeline = shelf.timelines.find(name, now)) {
    const auto last = timeline->moment();
    for (std::size_t at = 0; at < shards.size(); ++at) {
      if (shards[at].version != last->members()[at].version.get()) fill_in(at);
    }
    if (auto moment = timeline->catch_up(members, order.family->columns(), now)) return {timeline, std::move(moment)};
  }
  for (std::size_t at = 0; at < shards.size(); ++at) fill_in(at);
  return shelf.timelines.reach(table, members, order.family->columns(), now);
}

Result<Slice> sum_and_remember(WindowSum& sums, const Scope& scope, Range window, std::span<const abi::Rank> ranks) {
  Result<Slice> sum = sums.sum(scope, window);
  if (sum && sums.rosters() == nullptr) sums.remember(scope, window, ranks, *sum);
  return sum;
}

// A receipt has each partition's rows, so each is added up on its own.
Result<Slice> sum_apart(WindowSum& sums, const Scope& scope, const SliceOrder& order,
                        std::span<CoveredDetail> details) {
  std::vector<SlicePartial> partials;
  std::vector<const SlicePartial*> parts;
  partials.reserve(details.size());
  std::uint64_t rows = 0;
  for (std::size_t member = 0; member < details.size(); ++member) {
    const std::uint64_t read_before = sums.rows_read();
    Slice alone = TH_TRY(sums.sum(sums.member_scope(scope, member), order.window));
    details[member].served = Served::slices;
    details[member].read_rows = sums.rows_read() - read_before;
    rows += details[member].rows = alone.rows;
    parts.push_back(&partials.emplace_back(std::move(alone.partial)));
  }
  return Slice{TH_TRY(SlicePartial::sum(parts, sums.rosters(), order.setup.job.budget)), rows};
}

// By the partitions' sizes. The rows add up.
void share_out(const Moment& moment, std::optional<std::uint64_t> rows, Duration worked,
               std::span<CoveredDetail> details) {
  std::uint64_t rows_left = rows.value_or(0);
  for (std::size_t at = 0; at < details.size(); ++at) {
    const Moment::Member& member = moment.members()[at];
    const double share = static_cast<double>(member.rows) / static_cast<double>(moment.rows() + 1);
    const auto part = [share](auto whole) { return static_cast<std::uint64_t>(share * static_cast<double>(whole)); };
    details[at].index = member.index;
    details[at].run_us = part(worked.count());
    if (rows) rows_left -= details[at].rows = std::min(rows_left, part(*rows));
  }
  details[0].rows += rows_left;
}

void learn_from(Shelf& shelf, Family& family, Range window, std::span<const abi::Rank> ranks, const Slice& whole) {
  if (!family.learn(whole.partial, ranks, static_cast<double>(whole.rows))) return;
  shelf.store.drop_if([&](const SliceStore::Key& key) {
    return key.family == family.id() && key.era != 0 && window.contains(Range{key.min, key.max});
  });
}

// For a top-K question that the listed keys cannot answer: the same moment again, with whole tallies.
std::function<Result<Partial>()> make_whole(std::shared_ptr<Shelf> shelf, const SliceOrder& order, Scope scope,
                                            double rows) {
  return [shelf = std::move(shelf), family = order.family, program = order.setup.program, scope = std::move(scope),
          window = order.window, band = order.band, budget = order.setup.job.budget, deadline = order.setup.deadline,
          ranks = order.setup.job.ranks, rows]() -> Result<Partial> {
    TH_PROBE("slices.made_whole");
    WindowSum sums(*shelf, scope, {*family, *program, budget, deadline, shelf->sizes.turn, band.get()});
    const Result<Slice> whole = sum_and_remember(sums, scope, window, ranks);
    family->note_failure(rows, whole ? Family::Failure::mended : Family::Failure::too_large_to_mend);
    if (!whole) {
      // The coordinator then orders the partitions again, and that order does not abridge.
      family->keep_whole(window);
      sums.forget(scope, window);
      return fail(Code::not_found, "tallies_gone", "node {} cannot tally those rows now", shelf->env.self);
    }
    learn_from(*shelf, *family, window, ranks, *whole);
    return whole->partial.listed(ranks);
  };
}

Attempt stall_of(WindowSum& sums, const Scope& scope) {
  if (!sums.stall()) return Plainly{};
  if (sums.stall()->timeline == scope.timeline) return Stalled{{scope.timeline}};
  // If one partition lacks its own slices, the others do too.
  Stalled stalled;
  for (std::size_t member = 0; member < scope.moment->members().size(); ++member) {
    stalled.timelines.push_back(sums.member_scope(scope, member).timeline);
  }
  return stalled;
}

// A cap on rows that a route has lowered is for the rows that match, read or not.
bool may_pass_a_lowered_cap(const Limits& limits, const abi::Budget& budget, const Slice& sum) {
  return budget.rows < limits.default_budget.rows && sum.rows > budget.rows;
}

}  // namespace

Attempt attempt(const std::shared_ptr<Shelf>& shelf, SliceOrder& order) {
  const Loop& loop = shelf->env.loop;
  const Instant began = loop.now();
  const Job& job = order.setup.job;
  Family& family = *order.family;
  const Scope scope = scope_of(*shelf, order);
  const double rows = order.rows = scope.moment->guess_rows(order.window);
  // Doubts go by this estimate, however poor, since the next such order will look them up by it.
  const auto expected_rows = [&] { return rows * family.selectivity(); };
  if (!order.abridges) order.abridges = family.should_abridge(expected_rows(), order.window);

  WindowSum sums(
      *shelf, scope,
      {family, *order.setup.program, job.budget, order.setup.deadline, order.allowance_rows, order.band.get()});
  const auto note_error = [&](const Error& error) {
    const bool out_of_time = error.code == Code::deadline || error.reason == "cpu";
    if (out_of_time && loop.now() - began > kLongAttempt) family.note_overrun(began, loop.now());
  };
  if (const Result<> ready = *order.abridges ? sums.abridge(scope, order.window) : Result<>(); !ready) {
    note_error(ready.error());
    return Plainly{};
  }
  std::vector<CoveredDetail> details(order.setup.shards.size());
  const auto add_up = [&] {
    return job.wants_receipt ? sum_apart(sums, scope, order, details)
                             : sum_and_remember(sums, scope, order.window, job.ranks);
  };
  const auto recalled =
      job.wants_receipt ? std::nullopt : sums.recall(scope, order.window, job.ranks).value_or(std::nullopt);
  Result<Slice> sum = recalled ? *recalled : add_up();
  sum ? family.note_answer() : note_error(sum.error());
  if (!sum && sum.error().code == Code::deadline) return Plainly{};  // Which reports it.
  if (sum && rows >= shelf->sizes.abridged) family.note_selectivity(static_cast<double>(sum->rows) / rows);
  // Bounds that would not prove this host's own top will not prove that of all hosts.
  if (sums.rosters() != nullptr &&
      (sum ? !sum->partial.has_clear_winners(abi::Ranking::spanning, job.ranks) : !sums.stall())) {
    TH_PROBE("slices.bounds_too_loose");
    family.note_failure(expected_rows(), Family::Failure::mended);
    order.abridges = false;
    sums.stop_abridging();
    sum = add_up();
  }
  if (!sum) return stall_of(sums, scope);
  if (may_pass_a_lowered_cap(shelf->env.limits, job.budget, *sum)) return Plainly{};
  if (sums.rosters() != nullptr && !recalled) family.note_success(static_cast<double>(sum->rows));
  if (sums.rosters() == nullptr && !recalled) learn_from(*shelf, family, order.window, job.ranks, *sum);

  Abridgement abridgement = sum->partial.abridgement(sum->rows);
  if (sum->partial.abridged()) abridgement.whole = make_whole(shelf, order, scope, expected_rows());
  const auto disclose = [&]() -> Result<Disclosure> {
    Partial listed = TH_TRY(sum->partial.listed(job.ranks));
    return std::move(listed).disclose(order.setup.order.sources, job.budget, job.forecast, std::move(abridgement));
  };
  OrderRun::Outcome outcome{
      .disclosure = disclose(),
      .details = std::move(details),
      .worked = loop.now() - began,
      .cached_rows = sum->rows - std::min(sum->rows, sums.rows_read()),
      .reused = true,
      .newer = !std::ranges::equal(order.setup.shards, scope.moment->members(), [&](auto& shard, auto& member) {
        return shard.version == member.version.get() ||
               shard.version->find(family.table())->position == member.table->position;
      })};
  share_out(*scope.moment, job.wants_receipt ? std::nullopt : std::optional(sum->rows), outcome.worked,
            outcome.details);
  return outcome;
}

}  // namespace th::slices
