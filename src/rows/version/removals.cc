#include "rows/version/removals.h"

namespace th::rows {

void Removals::add(std::span<const Range> orders) {
  if (orders.empty()) return;
  auto latest = latest_ ? std::make_shared<std::vector<Range>>(*latest_) : std::make_shared<std::vector<Range>>();
  latest->insert(latest->end(), orders.begin(), orders.end());
  if (latest->size() > kRemembered) latest->erase(latest->begin(), latest->end() - kRemembered);
  latest_ = std::move(latest);
  count_ += orders.size();
}

std::optional<std::span<const Range>> Removals::since(std::uint64_t count) const {
  if (count >= count_) return std::span<const Range>();
  if (count_ - count > latest_->size()) return std::nullopt;
  return std::span(*latest_).last(count_ - count);
}

bool Removals::spare(Range orders, std::uint64_t since_count) const {
  const auto removed = since(since_count);
  return removed && std::ranges::none_of(*removed, [orders](Range each) { return each.overlaps(orders); });
}

}  // namespace th::rows
