#include "cli/follow/safe_position.h"

#include "cli/cluster_view.h"

namespace th::follow {
namespace {

// The question goes to every node, and a database does not mind a few more seconds of log.
constexpr Duration kAskInterval = 5s;
constexpr std::size_t kMostWaiting = 1000;

}  // namespace

std::optional<std::uint64_t> SafePosition::note_saved(std::uint64_t position) {
  const Clock::time_point now = Clock::now();
  if (!answer_.valid() && now - asked_ >= kAskInterval) {
    if (waiting_.size() == kMostWaiting) waiting_.pop_back();
    waiting_.push_back({asked_ = now, position});
    answer_ = std::async(std::launch::async, &SafePosition::ask, this, now);
  }
  if (!answer_.valid() || answer_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  std::optional<std::uint64_t> safe;
  for (const Clock::time_point until = answer_.get(); !waiting_.empty() && waiting_.front().by <= until;
       waiting_.pop_front())
    safe = waiting_.front().position;
  return safe;
}

Clock::time_point SafePosition::ask(Clock::time_point now) {
  const Result<ClusterView> view = view_cluster(client_, kAskInterval);
  if (!view) return {};
  const std::optional<ClusterView::Archive>& archive = view->archive;
  if (!archive) return now;
  return archive->following ? now - archive->lag : Clock::time_point();
}

}  // namespace th::follow
