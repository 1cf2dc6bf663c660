#include "shard/tree/recent_partials.h"

#include <algorithm>

#include "base/check.h"

namespace th {

void RecentPartials::add(const CopyPlan& plan, const std::shared_ptr<const CopyPartial>& made) {
  if (made->mark.box.order.empty()) return;
  const std::lock_guard lock(mutex_);
  ring_[count_++ % ring_.size()] = {plan.family, plan.copy.serial, made};
}

void RecentPartials::improve(CopyPlan& plan, std::uint64_t known) const {
  if (count_ == known) return;
  const std::lock_guard lock(mutex_);
  for (std::uint64_t at = count_ - std::min<std::uint64_t>(count_ - known, ring_.size()); at < count_; ++at) {
    const Entry& entry = ring_[at % ring_.size()];
    if (entry.copy != plan.copy.serial || entry.family != plan.family) continue;
    std::shared_ptr<const CopyPartial> partial = entry.partial.lock();
    if (!partial || *partial->spoiled || !plan.selection.box.contains(partial->mark.box)) continue;
    if (plan.base && partial->rows <= plan.base->rows) continue;
    TH_PROBE("copy_run.took_recent_base");
    plan.base = std::move(partial);
  }
}

}  // namespace th
