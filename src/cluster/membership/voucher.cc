#include "cluster/membership/voucher.h"

#include "base/contains.h"
#include "catalog/placement.h"

namespace th::cluster {
namespace {

constexpr Duration kWatchGap = 100ms;  // Short beside the sweep that confirms a copy.

}  // namespace

bool has_too_few_disks(const Catalog& catalog, GroupId group, const std::vector<Member>& voters) {
  if (group.value >= catalog.placement.size()) return true;
  const auto is_kept = [&](Member disk) { return !contains(catalog.lost, disk); };
  const auto holds = [&](NodeId node) { return is_kept({node, catalog.nodes.at(node).incarnation}); };
  const auto disks =
      std::min(std::ranges::count_if(catalog.holders(group), holds), std::ranges::count_if(voters, is_kept));
  return disks <= (group == kCatalogGroup ? std::max(catalog.replicas, kLeastCatalogReplicas) : catalog.replicas) / 2;
}

Voucher::Voucher(Context context, bool standalone, Task on_vouched)
    : context_(context),
      on_vouched_(std::move(on_vouched)),
      vouched_(standalone),
      started_at_(context.env.loop.now()),
      timer_(context.env.loop) {
  if (!vouched_) watch();
}

void Voucher::vouch() {
  timer_.cancel();
  if (!std::exchange(vouched_, true)) on_vouched_();
}

void Voucher::watch() {
  if (context_.catalog.confirmed() >= started_at_) return vouch();
  timer_.start(kWatchGap, [this] { watch(); });
}

}  // namespace th::cluster
