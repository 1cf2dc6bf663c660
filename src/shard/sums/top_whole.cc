#include "shard/sums/top_whole.h"

#include "base/check.h"
#include "partial/protocol.h"
#include "shard/timeline/row_feed.h"

namespace th::sums {
namespace {

Result<Partial> scan(Env& env, const OrderRun::Setup& setup, std::span<const rows::TableVersion* const> tables) {
  const Job& job = setup.job;
  Adder adder(setup.program->manifest().stages[job.stage], job.ranks, job.budget);
  timeline::RowFeed feed(env, setup);
  for (const rows::TableVersion* table : tables) {
    const timeline::RowFeed::Source source{job.inputs.data(), table, rows::Range::all()};
    std::ignore = TH_TRY(feed.run({&source, 1}, adder));
    adder.end_partition();
  }
  Partial partial;
  TH_TRY(partial.add(adder.finish(), job.budget));
  return partial;
}

}  // namespace

MakeWhole whole_unless_sketched(Env& env, const OrderRun::Setup& setup,
                                absl::FunctionRef<const rows::TableVersion*(std::size_t)> table_of,
                                const std::shared_ptr<const void>& pinned) {
  if (env.level >= disclosure::kSketchLevel) return nullptr;
  std::vector<const rows::TableVersion*> tables;
  while (tables.size() < setup.shards.size()) tables.push_back(table_of(tables.size()));
  OrderRun::Setup again{.job = setup.job, .program = setup.program, .pinned = pinned, .deadline = setup.deadline};
  return [&env, again = std::move(again), tables = std::move(tables)] {
    TH_PROBE("sums.top_made_whole");
    return scan(env, again, tables);
  };
}

}  // namespace th::sums
