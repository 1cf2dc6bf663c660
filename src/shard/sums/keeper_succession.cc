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

bool Succession::prepare_swap(TableId table, const TableInfo& stage) {
  std::shared_ptr<bool>& is_preparing = stages_[stage.id];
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
        std::set<Digest> with_tops;
        for (const Use& wish : wishes) {
          if (wish.wanted && wish.wanted->has_tops()) with_tops.insert(wish.key.function);
        }
        menus_.propose(std::move(wishes));
        await(std::move(with_tops), env_.loop.now(), std::move(done));
      });
}

// The survey of a function that fails never gives watched keys, so those are not awaited for as long.
void Succession::await(std::set<Digest> with_tops, Instant began, Task done) {
  const Duration waited = env_.loop.now() - began;
  const Duration patience = env_.limits.sums_patience;
  std::erase_if(with_tops,
                [&](const Digest& each) { return waited >= patience / 3 || menus_.menu()->watched_by(each); });
  if ((with_tops.empty() && keeper_.is_ready(began)) || waited >= 3 * patience) return done();
  env_.loop.start_timer(kBetweenLooks,
                        [this, with_tops = std::move(with_tops), began, done = std::move(done)]() mutable {
                          await(std::move(with_tops), began, std::move(done));
                        });
}

}  // namespace th::sums
