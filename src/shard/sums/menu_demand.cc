#include "shard/sums/menu_demand.h"

#include <cmath>

#include "base/codec.h"
#include "base/limits.h"

namespace th::sums {
namespace {

// Beside those on the menu. With more, the less worthy half goes.
constexpr std::size_t kMostUnlisted = 4096;
constexpr std::size_t kMostJobBytes = 16_KiB;
constexpr std::uint32_t kOrdersToRepeat = 2;
// While many sums are being made, one more costs little, and a pass of its own afterwards a lot. Few calls get through
// then, so the usual worth would take a minute to show.
constexpr std::uint64_t kWorthJoining = kWorthWanting / 32;
constexpr Duration kLackedFor = 500ms;
constexpr Duration kComingFor = 200ms;
constexpr double kOrdersOfAShare = 128;
// Finding an order's worth reads a line for each block, which is a tenth of what an order with sums costs.
constexpr std::uint32_t kWeighOneIn = 16;
// Sums leave about this part of a block to be read at a window's edges.
constexpr double kBlocksAtEdges = 1.0 / 32;
constexpr double kBlocksAtLargeEdges = 2;

}  // namespace

double guess_rows(const rows::Layout& layout, rows::Range window) {
  double inside = 0;
  for (const rows::Segment& segment : layout.segments) {
    if (!segment.order.overlaps(window)) continue;
    inside += segment.rows * (static_cast<double>((segment.order & window).spread()) + 1) /
              (static_cast<double>(segment.order.spread()) + 1);
  }
  return inside;
}

std::uint64_t Demand::worth_of(rows::Range window, std::span<const rows::TableVersion* const> tables,
                               double blocks_at_edges) const {
  double spared = 0;
  double stored = 0;
  for (const rows::TableVersion* table : tables) {
    for (const rows::Segment& segment : table->layout->segments) stored += segment.rows;
    spared += std::max(guess_rows(*table->layout, window) - blocks_at_edges * env_.limits.block_rows, 0.0);
  }
  return spared > 0 ? static_cast<std::uint64_t>(kWorthOfATable * spared / stored) : 0;
}

void Demand::count(const Job& job, const Subject& subject, std::span<const rows::TableVersion* const> tables,
                   bool lacked) {
  const std::lock_guard lock(mutex_);
  const Menu::Item listed = menu_->find(subject.key);
  if (!listed) {
    const std::uint64_t worth = worth_of(subject.window, tables, kBlocksAtEdges);
    if (worth == 0 && !menu_->has_function(subject.key.function)) return;
    make_room();
    Counted& counted = counts_[subject.key];
    ++counted.orders;
    // The functions on the menu pool what they have asked with one set of filters, as one pass makes all their sums.
    if (!subject.filters.empty() && menu_->has_function(subject.key.function)) {
      Counted& pooled = counts_[{.filters = subject.key.filters}];
      counted.orders = ++pooled.orders;
      counted.unmet_worth = std::exchange(pooled.unmet_worth, pooled.unmet_worth + worth);
    }
    return count_unmet(counted, job, subject, worth);
  }
  lacking_share_.store(std::lerp(lacking_share_.load(), lacked ? 1 : 0, 1 / kOrdersOfAShare),
                       std::memory_order_relaxed);
  if (lacked) lacking_until_ = env_.loop.now() + kLackedFor;
  if (lacked && lacked_.insert(subject.key).second && lacked_.size() == 1) env_.loop.post(hear_lacked_);
  Counted& counted = counts_[subject.key];
  const bool is_unmet = ranks_more(job, listed->job);
  const bool is_sampled = counted.orders++ % kWeighOneIn == 0;
  if (!is_sampled && !is_unmet) return;
  const std::uint64_t worth = worth_of(subject.window, tables, kBlocksAtEdges);
  if (is_unmet) count_unmet(counted, job, subject, worth);
  if (!is_sampled) return;
  counted.worth += counted.orders == 1 ? worth : worth * kWeighOneIn;
  if (job.native != listed->job.native && !counted.wanted) counted.wanted = item_for(job, subject);
}

void Demand::count_large(const Subject& subject, std::span<const rows::TableVersion* const> tables) {
  const std::uint64_t worth = worth_of(subject.window, tables, kBlocksAtLargeEdges);
  const std::lock_guard lock(mutex_);
  std::uint64_t& sum = counts_[subject.key].large_worth;
  sum = std::min(sum + worth, kWorthOfATable);
  if (sum == kWorthOfATable) wanted_large_.insert(subject.key);
}

void Demand::count_unmet(Counted& counted, const Job& job, const Subject& subject, std::uint64_t worth) {
  counted.unmet_worth += worth;
  const std::uint64_t rebate = is_starved() ? kWorthWanting - kWorthJoining : 0;
  if (counted.orders < kOrdersToRepeat || counted.unmet_worth + rebate < counted.next_wish) return;
  counted.next_wish = counted.unmet_worth + kWorthWanting;
  MenuItem item = item_for(job, subject);
  if (encode(item.job).size() > kMostJobBytes) return;
  counted.coming_until = counted.coming_until.value_or(env_.loop.now() + kComingFor);
  if (!std::exchange(counted.wanted, std::move(item))) env_.loop.post(hear_wanted_);
}

bool Demand::is_coming(const SumsKey& key) {
  const std::lock_guard lock(mutex_);
  const auto found = counts_.find(key);
  return (found != counts_.end() && env_.loop.now() < found->second.coming_until) ||
         (env_.loop.now() < listed_at_ + kComingFor && menu_->find(key));
}

void Demand::make_room() {
  if (counts_.size() < menu_->items().size() + kMostUnlisted) return;
  std::vector<std::pair<std::uint64_t, SumsKey>> unlisted;
  for (const auto& [key, counted] : counts_) {
    if (!menu_->find(key)) unlisted.emplace_back(counted.unmet_worth, key);
  }
  const auto median = unlisted.begin() + std::ssize(unlisted) / 2;
  std::ranges::nth_element(unlisted, median);
  for (auto each = unlisted.begin(); each != median; ++each) counts_.erase(each->second);
}

void Demand::set_menu(std::shared_ptr<const Menu> menu) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(counts_, [&](const auto& each) { return !menu_->find(each.first) != !menu->find(each.first); });
  std::erase_if(wanted_large_, [&](const SumsKey& key) { return !menu->find(key); });
  if (std::ranges::any_of(menu->items(), [this](const Menu::Item& item) { return !menu_->find(item->key); }))
    listed_at_ = env_.loop.now();
  menu_ = std::move(menu);
}

std::vector<Use> Demand::take_uses(bool with_listed) {
  const std::lock_guard lock(mutex_);
  const bool halves = env_.loop.now() >= halved_at_ + kHalfLifeOfWorth;
  if (halves) halved_at_ = env_.loop.now();
  std::vector<Use> uses;
  for (auto& [key, counted] : counts_) {
    const bool is_listed = menu_->find(key) != nullptr;
    if (counted.wanted || (is_listed && with_listed && counted.orders > 0)) {
      uses.push_back({key, is_listed ? counted.worth : counted.unmet_worth, std::exchange(counted.wanted, {})});
      if (is_listed) counted.worth = counted.orders = 0;
    }
    if (!halves) continue;
    counted.unmet_worth /= 2;
    if ((counted.large_worth /= 2) < kWorthWanting) wanted_large_.erase(key);
    counted.next_wish = std::max(counted.next_wish / 2, kWorthWanting);
  }
  std::ranges::sort(uses, {}, &Use::key);
  return uses;
}

std::set<SumsKey> Demand::take_lacked() {
  const std::lock_guard lock(mutex_);
  return std::exchange(lacked_, {});
}

std::set<SumsKey> Demand::wanted_large() {
  const std::lock_guard lock(mutex_);
  return wanted_large_;
}

void Demand::clear() {
  const std::lock_guard lock(mutex_);
  counts_.clear();
  wanted_large_.clear();
}

}  // namespace th::sums
