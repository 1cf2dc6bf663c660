#include "shard/sums/top_schedule.h"

namespace th::sums {
namespace {

constexpr std::size_t kMostFilters = 32;
constexpr std::size_t kRecentFilters = 4;
constexpr Duration kLeastGap = 500ms;
constexpr int kMostUnitsOfAGap = 40;
constexpr int kUnitsOfAnOldEdition = 8;

std::vector<abi::Rank> longest_ranks(std::span<const Menu::Item> items) {
  std::vector<abi::Rank> ranks = items[0]->job.ranks;
  for (const Menu::Item& item : items) {
    for (std::size_t at = 0; at < ranks.size(); ++at)
      ranks[at].keep = std::max(ranks[at].keep, rank_at(item->job.ranks, at).keep);
  }
  return ranks;
}

}  // namespace

void AuditSchedule::widen_gap() { gap_ = std::max(kLeastGap, std::min(2 * gap_, kMostUnitsOfAGap * unit_)); }

std::optional<TopAudit::Scope> AuditSchedule::take_due(std::vector<Menu::Item> items, List list, Instant now) {
  using enum TopAudit::Reach;
  if (std::exchange(ranks_, longest_ranks(items)) != longest_ranks(items)) filters_.clear();
  std::ranges::stable_partition(items, [](const Menu::Item& item) { return item->job.inputs[0].filters.empty(); });
  items.resize(std::min(items.size(), list == List::none ? 1 : kMostFilters));
  TopAudit::Scope scope{.ranks = ranks_, .is_after_purge = list == List::from_before_purge && now >= next_after_purge_};
  const auto is_known = [this](const Menu::Item& item) { return filters_.contains(item->key.filters); };

  if (list == List::none) {
    if (now < next_recent_) return std::nullopt;
    widen_gap();
    scope.reach = all_periods;
  } else if (scope.is_after_purge || now >= next_whole_) {
    widen_gap();
    next_whole_ = now + gap_;
    next_after_purge_ = now + (scope.is_after_purge ? unit_ : 0us);
    filters_.clear();
    scope.reach = everything;
  } else if (!std::ranges::all_of(items, is_known) && now >= next_attempt_) {
    std::erase_if(items, is_known);
    next_attempt_ = now + kLeastGap;
    scope.reach = all_periods;
  } else if (now >= next_recent_) {
    const auto others = std::span(items).subspan(1);
    const auto first = static_cast<std::ptrdiff_t>(rotation_ % std::max<std::size_t>(others.size(), 1));
    std::ranges::rotate(others, others.begin() + first);
    rotation_ += kRecentFilters - 1;
    items.resize(std::min(items.size(), kRecentFilters));
    scope.reach = recent_periods;
  } else {
    return std::nullopt;
  }
  if (scope.reach != all_periods || list == List::none) next_recent_ = now + (list == List::none ? gap_ : unit_);
  for (const Menu::Item& item : items) {
    if (scope.reach != recent_periods) filters_.insert(item->key.filters);
  }
  scope.items = std::move(items);
  return scope;
}

void AuditSchedule::on_first_list(bool is_table_small, Instant now) {
  gap_ = is_table_small ? kLeastGap : 4 * unit_;
  next_whole_ = now + gap_;
  next_recent_ = now + unit_;
}

bool AuditSchedule::needs_old_editions(Instant now) const { return now < changed_at_ + kUnitsOfAnOldEdition * unit_; }

}  // namespace th::sums
