#include "shard/sums/top_schedule.h"

namespace th::sums {
namespace {

constexpr std::size_t kMostFilters = 32;
constexpr std::size_t kFiltersOfAFirstList = 2;  // Calls scan until there is one.
constexpr std::size_t kRecentFilters = 4;
constexpr Duration kLeastGap = 500ms;
constexpr int kLeastUnitsOfAGap = 8;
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

// Other filters are likely to follow the first, and most share the leaders of all rows.
Menu::Item unfiltered(const MenuItem& like) {
  MenuItem item{.key = {like.key.function}, .job = like.job};
  item.job.inputs[0].filters.clear();
  return std::make_shared<const MenuItem>(std::move(item));
}

bool has_no_filter(const Menu::Item& item) { return item->job.inputs[0].filters.empty(); }

}  // namespace

std::optional<TopAudit::Scope> AuditSchedule::take_due(std::vector<Menu::Item> items, List list, Instant now) {
  using enum TopAudit::Reach;
  // A node that has just begun to decide may have just started, too.
  if (now < next_attempt_ || (list == List::usual && ranks_.empty() && now < changed_at_ + unit_)) return std::nullopt;
  TopAudit::Scope scope{.ranks = longest_ranks(items),
                        .is_after_purge = list == List::from_before_purge && now >= next_after_purge_,
                        .is_urgent = list == List::none || now < making_until_};
  std::ranges::stable_partition(items, has_no_filter);
  // The function may fail on the rows that its filters keep from it.
  if (!has_no_filter(items[0]) && pause_ == 0us) items.insert(items.begin(), unfiltered(*items[0]));
  items.resize(std::min(items.size(), list == List::none ? kFiltersOfAFirstList : kMostFilters));
  const auto is_known = [this](const Menu::Item& item) { return filters_.contains(item->key.filters); };
  const auto others = std::span(items).subspan(1);

  if (list == List::none || scope.is_after_purge || now >= next_whole_ || scope.ranks != ranks_) {
    scope.reach = everything;
  } else if (!std::ranges::all_of(others, is_known)) {
    items.erase(std::remove_if(items.begin() + 1, items.end(), is_known), items.end());
    scope.reach = new_filters;
  } else if (now >= next_recent_) {
    const auto first = static_cast<std::ptrdiff_t>(rotation_ % std::max<std::size_t>(others.size(), 1));
    std::ranges::rotate(others, others.begin() + first);
    rotation_ += kRecentFilters - 1;
    items.resize(std::min(items.size(), kRecentFilters));
    scope.reach = recent_periods;
  } else {
    return std::nullopt;
  }
  pause_ = std::max(kLeastGap, std::min(2 * pause_, kMostUnitsOfAGap * unit_));
  next_attempt_ = now + pause_;
  scope.items = std::move(items);
  return scope;
}

void AuditSchedule::on_verdict(const TopAudit& audit, bool has_changed, Instant now) {
  const TopAudit::Scope& scope = audit.scope();
  pause_ = {};
  next_attempt_ = now + kLeastGap;
  if (has_changed) std::tie(changed_at_, making_until_) = std::pair(now, now + unit_);
  if (scope.is_after_purge) next_after_purge_ = now + unit_;
  if (scope.reach != TopAudit::Reach::new_filters) next_recent_ = now + unit_;
  if (scope.reach == TopAudit::Reach::everything) {
    // A small table is cheap to audit, and may soon be quite another.
    const Duration least = audit.is_table_small() ? kLeastGap : kLeastUnitsOfAGap * unit_;
    gap_ = std::max(least, std::min(2 * gap_, kMostUnitsOfAGap * unit_));
    next_whole_ = now + gap_;
    ranks_ = scope.ranks;
    filters_.clear();
  }
  for (const Menu::Item& item : scope.items) filters_.insert(item->key.filters);
}

bool AuditSchedule::needs_old_editions(Instant now) const { return now < changed_at_ + kUnitsOfAnOldEdition * unit_; }

}  // namespace th::sums
