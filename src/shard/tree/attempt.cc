#include "shard/tree/attempt.h"

#include "base/check.h"
#include "shard/tree/builder.h"
#include "shard/tree/tree_sum.h"

namespace th::slices {
namespace {

// An attempt that runs out of time sooner has spent it in the queue. A usual one takes a few milliseconds at most.
constexpr Duration kLongAttempt = 2 * Scheduler::kLongTask;
// A first order costs less on the plain way while each worker reads at most this many turns.
constexpr double kPlainTurns = 2;
// Those of one window take some 20 ms, and a busy core gives them a fiftieth of its time.
constexpr Duration kTimeForLadders = 2s;

Moment::Member member_of(const OrderRun::Setup& setup, std::size_t shard) {
  const auto [position, version] = setup.shards[shard];
  return {setup.order.targets.partitions[position], version->shared_from_this(),
          version->find(setup.job.inputs[0].table)};
}

// The pages of a table that is too large for the row cache would only push others out of it.
rows::Caching caching_for(const Shelf& shelf, const Moment& moment) {
  return static_cast<double>(moment.rows()) > shelf.sizes.cached ? rows::Caching::off : rows::Caching::on;
}

// For a top-K question that the listed keys cannot answer: the same moment again, with whole tallies.
std::function<Result<Partial>()> make_whole(std::shared_ptr<Shelf> shelf, const SliceOrder& order, Scope scope) {
  const Job& job = order.setup.job;
  return [shelf = std::move(shelf), question = order.question, program = order.setup.program, scope = std::move(scope),
          job = Job{.stage = job.stage,
                    .args = job.args,
                    .budget = job.budget,
                    .ranks = job.ranks,
                    .forecast = job.forecast},
          deadline = order.setup.deadline]() -> Result<Partial> {
    TH_PROBE("slices.made_whole");
    Work work(*shelf, *program, job, deadline, caching_for(*shelf, *scope.moment));
    const Result<Shared> whole =
        WindowSum(work, {question.family, scope, question.window, job.ranks, Proof::alone, false, job.forecast})
            .whole();
    if (whole) {
      auto made = as_partial((*whole)->slice, question.family->form(), job.ranks, job.budget);
      if (made) return std::move(made->first);
    }
    // The coordinator then orders the partitions again. That order does not abridge, and runs plainly if it meets a
    // cap.
    question.family->keep_whole(question.window);
    return fail(Code::not_found, "tallies_gone", "node {} cannot tally those rows now", shelf->env.self);
  };
}

// For one order at a time, and on time that nothing else wants. Any later order that lacks them asks again.
void make_ladders_later(const std::shared_ptr<Shelf>& shelf, const SliceOrder& order, const Scope& scope) {
  if (!order.question.family->wants_ladders() || shelf->urgent_crews > 0 || shelf->makes_ladders.exchange(true)) return;
  const Job& job = order.setup.job;
  shelf->env.executor.post(
      Pool::spare, [shelf, question = order.question, program = order.setup.program, moment = scope.moment,
                    job = Job{.stage = job.stage, .args = job.args, .budget = job.budget}] {
        Work work(*shelf, *program, job, shelf->env.loop.now() + kTimeForLadders, rows::Caching::off);
        const Wanted none;
        for (const Moment::Member& member : moment->members()) {
          if (!TreeSum(work, *question.family, member.partition, *member.table, none).make_ladders(question.window))
            break;
        }
        shelf->makes_ladders = false;
      });
}

// Of its filters, with any function. Orders cannot be counted instead, as a busy cluster sends those of one call again.
bool has_had_another_window(Shelf& shelf, const Families::Question& question) {
  const std::uint64_t filters = question.family->filters();
  const auto [from, to] = question.window;
  return !shelf.sightings.seen_before({rows::mix_key(rows::mix_key(filters, from), to)}) &&
         shelf.sightings.seen_before({filters});
}

// Counts the order, and returns whether it is the first of its kind and small enough to cost less on the plain way,
// which has all the workers. Short windows share slices whatever they ask of their axis.
bool is_first_and_small(Shelf& shelf, SliceOrder& order, double rows, const Moment& moment) {
  Family& family = *order.question.family;
  const std::size_t partitions = order.setup.shards.size();
  ++shelf.orders;
  const auto [from, to] = order.question.window;
  const bool is_counted = family.is_of_the_same_call(
      static_cast<std::uint32_t>(rows::mix_key(rows::mix_key(1, from), to)), member_of(order.setup, 0).partition);
  if (!is_counted && rows >= shelf.sizes.many * static_cast<double>(partitions)) {
    // A standing family is made from its window's start up to the present, on every replica.
    if (rows * Family::kMostWidening >= moment.guess_rows({from, INT64_MAX}))
      shelf.families.note_long_order(order.question, order.setup.job, shelf.env.loop.now());
    // So few rows are sliced finely at once, or a later order would wait for that.
    if (rows <= Limits().slice_rows && !family.repeats()) family.grain().set(0);
    if (has_had_another_window(shelf, order.question) &&
        rows * Family::kMostWidening >= static_cast<double>(moment.rows()) && shelf.families.has_menus() &&
        family.is_new_on_the_menu())
      order.kin = shelf.families.kin_of(family, order.setup.job);
  }
  std::uint64_t earlier = is_counted ? family.count_orders(0) - 1 : family.count_orders();
  if (family.axis() != nullptr && rows <= shelf.sizes.turn) earlier += family.axis()->wider->count_orders();
  const auto workers = std::min<std::size_t>(shelf.env.executor.width(Pool::scan), partitions);
  return earlier == 0 && rows <= kPlainTurns * shelf.sizes.turn * static_cast<double>(workers);
}

Result<Disclosure> disclose(const std::shared_ptr<Shelf>& shelf, const SliceOrder& order, const Scope& scope,
                            const Slice& sum) {
  const Job& job = order.setup.job;
  auto [partial, abridgement] =
      TH_TRY(as_partial(sum, order.question.family->form(), job.ranks, job.budget, order.setup.counted));
  if (sum.abridged()) abridgement.whole = make_whole(shelf, order, scope);
  return std::move(partial).disclose(order.setup.order.sources, job.budget, job.forecast, std::move(abridgement));
}

}  // namespace

Scope scope_of(Shelf& shelf, const OrderRun::Setup& setup, std::span<const std::uint32_t> columns, Instant now) {
  const TableId table = setup.job.inputs[0].table;
  const auto& shards = setup.shards;
  Timelines::Name name{table, std::vector<PartitionId>(shards.size())};
  for (std::size_t at = 0; at < shards.size(); ++at)
    name.partitions[at] = setup.order.targets.partitions[shards[at].position];
  std::vector<Moment::Member> members(shards.size());
  // Few partitions change between two orders, and looking at the others would miss the CPU's cache at each.
  if (const auto timeline = shelf.timelines.find(name, now)) {
    const auto last = timeline->moment();
    for (std::size_t at = 0; at < shards.size(); ++at) {
      if (shards[at].version != last->members()[at].version.get()) members[at] = member_of(setup, at);
    }
    if (auto moment = timeline->catch_up(members, columns, now)) return {timeline, std::move(moment)};
  }
  for (std::size_t at = 0; at < shards.size(); ++at) members[at] = member_of(setup, at);
  return shelf.timelines.reach(table, members, columns, now);
}

void share_out(const Moment& moment, std::uint64_t rows, Duration worked, std::span<CoveredDetail> details) {
  std::uint64_t rows_left = rows;
  for (std::size_t at = 0; at < details.size(); ++at) {
    const Moment::Member& member = moment.members()[at];
    const double share = static_cast<double>(member.rows) / static_cast<double>(moment.rows() + 1);
    const auto part = [share](auto whole) { return static_cast<std::uint64_t>(share * static_cast<double>(whole)); };
    details[at].index = member.index;
    details[at].run_us = part(worked.count());
    rows_left -= details[at].rows = std::min(rows_left, part(rows));
  }
  details[0].rows += rows_left;
}

bool is_newer(const Moment& moment, const OrderRun::Setup& setup) {
  return !std::ranges::equal(setup.shards, moment.members(), [&](const auto& shard, const auto& member) {
    return shard.version == member.version.get() ||
           shard.version->find(setup.job.inputs[0].table)->position == member.table->position;
  });
}

Attempt attempt(const std::shared_ptr<Shelf>& shelf, SliceOrder& order) {
  const Loop& loop = shelf->env.loop;
  const Instant began = loop.now();
  const OrderRun::Setup& setup = order.setup;
  const Job& job = setup.job;
  const bool is_new = !order.question.family;
  if (is_new) {
    const rows::Shape& shape = *setup.shards[0].version->find(job.inputs[0].table)->layout->shape;
    auto question = shelf->families.question_of(*setup.program, job, shape, began, setup.deadline - began);
    if (!question) return Served::failed;
    order.question = *std::move(question);
  }
  const auto& [family, window] = order.question;
  if (family->rests(began)) return Served::too_costly;

  Scope scope = scope_of(*shelf, setup, family->columns(), began);
  const double rows = scope.moment->guess_rows(window);
  if (is_new && is_first_and_small(*shelf, order, rows, *scope.moment)) return Served::first_call;
  if (setup.exact_versions && is_newer(*scope.moment, setup)) {
    std::vector<Moment::Member> members(setup.shards.size());
    for (std::size_t at = 0; at < members.size(); ++at) members[at] = member_of(setup, at);
    scope = {nullptr, std::make_shared<const Moment>(std::move(members), scope.moment.get())};
  }
  if (job.wants_receipt) scope.timeline = nullptr;

  const Proof proof = setup.order.sources <= 1    ? Proof::alone
                      : rows <= shelf->sizes.turn ? Proof::spanning_only
                                                  : Proof::among_hosts;
  Work work(*shelf, *setup.program, job, setup.deadline, caching_for(*shelf, *scope.moment));
  const std::string_view forecast = proof == Proof::alone ? std::string_view() : job.forecast;
  WindowSum sums(work, {family, scope, window, job.ranks, proof, is_new, forecast});
  const Result<Shared> sum = family->keeps_whole(window) ? sums.whole() : sums.sum();
  if (std::optional<Lack>& lack = sums.lack()) return *std::move(lack);
  std::vector<CoveredDetail> details(setup.shards.size());
  if (!sum) {
    if (sum.error().code == Code::internal) return OrderRun::Outcome{std::unexpected(sum.error()), std::move(details)};
    // On a large table, running late only shows that the host is busy, and scans would make that worse.
    const bool is_small = static_cast<double>(scope.moment->rows()) <= shelf->sizes.most_read;
    const bool out_of_time = (sum.error().code == Code::deadline && is_small) || sum.error().reason == "cpu";
    // A small one can be busy too, and then the order has spent most of its time in the queue.
    if (out_of_time && loop.now() - began > std::max(kLongAttempt, Duration(setup.order.time_left_us) / 2))
      family->note_overrun(began, loop.now());
    return Served::failed;
  }
  family->note_answer();
  if (sums.lacks_ladders() && job.flow != kUpkeepFlow) make_ladders_later(shelf, order, scope);

  const Slice& slice = (*sum)->slice;
  // A cap on rows that a route has lowered is for the rows that match, read or not.
  if (job.budget.rows < shelf->env.limits.default_budget.rows && slice.rows > job.budget.rows) return Served::failed;
  OrderRun::Outcome outcome{.disclosure = disclose(shelf, order, scope, slice),
                            .details = std::move(details),
                            .worked = loop.now() - began,
                            .cached_rows = slice.rows - std::min(slice.rows, work.read_rows()),
                            .reused = true,
                            .newer = is_newer(*scope.moment, setup)};
  if (!outcome.disclosure) return Served::failed;
  share_out(*scope.moment, slice.rows, outcome.worked, outcome.details);
  // A receipt knows where the work was.
  double all_read = 0;
  for (const auto& one : sums.rows()) all_read += static_cast<double>(one.read + 1);
  for (std::size_t at = 0; at < sums.rows().size(); ++at) {
    const double share = static_cast<double>(sums.rows()[at].read + 1) / all_read;
    outcome.details[at].run_us = static_cast<std::uint64_t>(share * static_cast<double>(outcome.worked.count()));
    outcome.details[at].rows = sums.rows()[at].matching;
    outcome.details[at].read_rows = sums.rows()[at].read;
    outcome.details[at].served = Served::slices;
  }
  return outcome;
}

}  // namespace th::slices
