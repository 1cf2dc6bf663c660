#include "shard/recent/recent_rows.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/log.h"
#include "base/metrics.h"
#include "shard/recent/copy_reading.h"

namespace th::recent {
namespace {

constexpr Duration kIdleLife = 2min;
// With fewer matching rows in the whole cluster than this many blocks have, single rows keep opening a top's buckets.
constexpr double kBlocksForWatchedKeys = 1;
// So often an order keeps its function on the menu, and with it the watched keys.
constexpr std::uint64_t kCountedOneIn = 64;
// The buckets of a local top are made for one partition. With this many for each, a host's suit most data.
constexpr int kMostBitsOfAShard = 4;
constexpr std::size_t kMostPooled = 64;

// A receipt has the rows of each partition, and a lowered cap on rows is for those of each.
bool suits(const Limits& limits, const OrderRun::Setup& setup, const rows::Shape& shape) {
  return setup.shards.size() >= limits.recent_rows_from_partitions && shape.order && !setup.exact_versions &&
         setup.order.sources != kUndisclosed && !setup.job.wants_receipt &&
         setup.job.budget.rows >= limits.default_budget.rows;
}

// A top needs its function's common list, whatever its filters.
void count_for_the_list(const OrderRun::Setup& setup, const sums::Subject& subject, const timeline::Moment& moment,
                        sums::Demand& demand) {
  std::vector<const rows::TableVersion*> tables;
  for (const timeline::Moment::Member& member : moment.members()) tables.push_back(member.table);
  sums::Subject all;
  all.key = {subject.key.function, sha256(encode(all.filters))};
  demand.count(setup.job, all, tables, /*lacked=*/false);
}

}  // namespace

RecentRows::RecentRows(Env& env, timeline::Timelines& timelines)
    : env_(env),
      timelines_(timelines),
      orders_(env.metrics.counter("recent_orders_total", "Orders that were answered from a copy of recent rows")) {}

std::optional<OrderRun::Outcome> RecentRows::run(const OrderRun::Setup& setup, const sums::Subject& subject,
                                                 const sums::Menu& menu, sums::Demand& demand) {
  const Job& job = setup.job;
  const rows::Shape& shape = *setup.shards[0].version->find(job.inputs[0].table)->layout->shape;
  if (!suits(env_.limits, setup, shape) || subject.window.empty()) return std::nullopt;
  const Instant now = env_.loop.now();
  const Sizes sizes(env_.limits);
  const std::vector<std::uint32_t> columns = timeline::positions_of(job.inputs[0], shape);
  const std::optional<timeline::Scope> reached = timelines_.reach(setup, columns);
  if (!reached) return std::nullopt;
  const timeline::Scope& scope = *reached;
  const timeline::Moment& moment = *scope.moment;
  if (moment.guess_rows({subject.window.min, INT64_MAX}) > sizes.most_rows) return std::nullopt;

  const timeline::Cache::Key key{scope.timeline->id()};
  const auto kept = timelines_.cache().find(key);
  const auto keeper =
      kept.empty()
          ? std::make_shared<CopyKeeper>()
          : std::const_pointer_cast<CopyKeeper>(std::static_pointer_cast<const CopyKeeper>(kept[0].second.kept));
  if (const auto size_bytes = keeper->size_bytes_if_due(now))
    timelines_.cache().put(key, {keeper, *size_bytes, PrincipalId(), kIdleLife, /*is_proven=*/true});
  const std::optional<CopyKeeper::View> view = keeper->find(scope, subject.window, columns, sizes, now);
  if (!view) return std::nullopt;

  CopyReading reading(env_, setup, subject, scope, *view);
  std::shared_ptr<const sums::TopLayout> layout;
  if (std::ranges::any_of(job.ranks, [](abi::Rank rank) { return rank.keep <= sums::kLongestTop; })) {
    const sums::Layouts& layouts = menu.layouts_of(subject.key);
    if (layouts.empty() || tops_++ % kCountedOneIn == 0) count_for_the_list(setup, subject, moment, demand);
    const double all_rows =
        static_cast<double>(reading.rows()) * job.partitions / static_cast<double>(setup.shards.size());
    if (!layouts.empty() && !layouts[0]->tops().empty() && all_rows >= kBlocksForWatchedKeys * sizes.layer)
      layout = pooled(layouts[0], setup.shards.size());
  }
  Result<std::optional<OrderRun::Outcome>> outcome = reading.run(layout.get());
  if (!outcome && outcome.error().code == Code::internal) log::error("{}: please report this", outcome.error().detail);
  if (!outcome || !*outcome) return std::nullopt;
  TH_PROBE("recent.answered");
  orders_.Increment();
  (*outcome)->newer = scope.is_newer_than(setup);
  if (setup.order.pin->id) {
    for (const timeline::Moment::Member& member : moment.members()) (*outcome)->moved_to.push_back(member.version);
  }
  return *std::move(outcome);
}

// Null if it would be too large.
std::shared_ptr<const sums::TopLayout> RecentRows::pooled(const std::shared_ptr<const sums::TopLayout>& layout,
                                                          std::size_t shards) {
  if (std::ranges::none_of(layout->tops(), &sums::TopLayout::Top::is_local)) return layout;
  const int more_bits = std::bit_width(shards - 1);
  const std::lock_guard lock(mutex_);
  if (pooled_.size() == kMostPooled) pooled_.clear();
  const auto [found, is_new] = pooled_.try_emplace({layout->edition(), more_bits});
  if (!is_new) return found->second;
  sums::TopLayout::Edition edition;
  for (const sums::TopLayout::Top& top : layout->tops()) {
    const std::uint32_t own = top.list.bucket_bits();
    const std::uint32_t bits = std::max(own, more_bits + std::min<std::uint32_t>(own, kMostBitsOfAShard));
    edition.push_back(
        {top.tally, top.first_measure, top.measures, top.is_local, top.is_local ? bits : own, top.list.encoded_keys()});
  }
  return found->second = sums::TopLayout::make(edition).value_or(nullptr);
}

}  // namespace th::recent
