#include "shard/sums/keeper_succession.h"

#include "base/check.h"
#include "base/limits.h"

namespace th::sums {
namespace {

constexpr Duration kBetweenLooks = 50ms;

}  // namespace

Succession::Succession(Env& env, Artifacts& artifacts, MenuCopy& menus, const Keeper& keeper)
    : env_(env), artifacts_(artifacts), menus_(menus), keeper_(keeper) {
  artifacts.on_successor([this](const Digest& live, const Digest& next, Artifacts::Prepared done) {
    prepare(heirs_of_deploy(*menus_.menu(), artifacts_, live, next),
            [done = std::move(done)]() mutable { done(/*differs=*/true); });
  });
}

bool Succession::prepare_swap(TableId table, TableId stage) {
  std::shared_ptr<bool>& is_preparing = stages_[stage];
  if (!is_preparing) {
    is_preparing = std::make_shared<bool>(true);
    prepare(heirs_of_swap(*menus_.menu(), artifacts_, table, stage), [is_preparing] { *is_preparing = false; });
  }
  return *is_preparing;
}

void Succession::prepare(std::vector<Heir> heirs, Task done) {
  if (heirs.empty()) return done();
  TH_PROBE("sums.made_for_a_successor");
  offload(
      env_, Pool::request, [heirs = std::move(heirs)]() mutable { return wishes_for(std::move(heirs)); },
      [this, done = std::move(done)](std::vector<Use> wishes) mutable {
        menus_.propose(std::move(wishes));
        await(env_.loop.now() + 3 * env_.limits.slicing_patience, std::move(done));
      });
}

void Succession::await(Instant deadline, Task done) {
  if (keeper_.is_ready() || env_.loop.now() >= deadline) return done();
  env_.loop.start_timer(kBetweenLooks,
                        [this, deadline, done = std::move(done)]() mutable { await(deadline, std::move(done)); });
}

}  // namespace th::sums
