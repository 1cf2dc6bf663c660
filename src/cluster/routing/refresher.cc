#include "cluster/routing/refresher.h"

namespace th::cluster {
namespace {

// Strangers can cause refreshes, by showing unknown tokens, so rounds are paced and waiters bounded.
constexpr Duration kRoundGap = 5ms;
constexpr std::size_t kMostWaiters = 65'536;
constexpr Duration kFirstTimeout = 250ms;
constexpr int kMostBackoff = 8;

std::unexpected<Error> unreachable() {
  return fail(Code::unavailable, "no_leader", "the catalog's leader did not answer in time");
}

}  // namespace

Refresher::Refresher(Context context, Router& router)
    : context_(context), router_(router), gap_timer_(context.env.loop) {}

void Refresher::refresh(Duration timeout, Done<> done) {
  Loop& loop = context_.env.loop;
  if (waiters_.size() >= kMostWaiters) return loop.post([done = std::move(done)]() mutable { done(unreachable()); });
  const std::uint64_t number = ++last_waiter_;
  waiters_[number] = {loop.start_timer(timeout, [this, number] { settle(number, unreachable()); }), std::move(done)};
  if (!asking_ && !gap_timer_.pending()) start_round();
}

void Refresher::start_round() {
  if (waiters_.empty()) return void(failures_ = 0);
  if (!context_.catalog.formed()) return gap_timer_.start(kFirstTimeout, [this] { start_round(); });
  asking_ = true;
  auto end_round = [this, last = last_waiter_](Result<Fetched> fetched) {
    if (fetched) router_.learn(kCatalogGroup, fetched->hint);
    if (fetched && fetched->fenced) {
      failures_ = 0;
      while (!waiters_.empty() && waiters_.begin()->first <= last) settle(waiters_.begin()->first, {});
    } else {
      failures_ = std::min(failures_ + 1, kMostBackoff);
      router_.doubt(kCatalogGroup);
    }
    asking_ = false;
    gap_timer_.start(kRoundGap * (1 + failures_ * 2), [this] { start_round(); });
  };
  router_.ask_leader(kCatalogGroup, context_.catalog.request(/*fence=*/true), kFirstTimeout * (1 + failures_),
                     context_.catalog.absorbing(end_round));
}

void Refresher::settle(std::uint64_t number, Result<> outcome) {
  auto waiter = waiters_.extract(number);
  context_.env.loop.cancel_timer(waiter.mapped().timer);
  waiter.mapped().done(std::move(outcome));
}

}  // namespace th::cluster
