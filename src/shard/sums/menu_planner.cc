#include "shard/sums/menu_planner.h"

#include <cmath>

#include "base/check.h"
#include "base/codec.h"

namespace th::sums {
namespace {

// Functions that share this many sets of filters are *kin*: those are probably asked from one form.
constexpr int kSharedByKin = 2;
constexpr std::size_t kNotGuessedOneIn = 8;  // Of the menu.
constexpr double kWorthToDisplace = 2;
constexpr Duration kHalfLifeWhileIdle = 1min;

// Goes up by one for each factor of eight.
int rank_of(double worth) { return std::ilogb(worth + 1) / 3; }

double halved(double worth, Duration time, Duration half_life) {
  return worth * std::exp2(-std::chrono::duration<double>(time) / half_life);
}

}  // namespace

double MenuPlanner::Seat::worth_at(Instant now) const { return halved(worth, now - used_at, kHalfLifeWhileIdle); }

MenuPlanner::MenuPlanner(Bounds bounds, const Menu& menu, Instant now) : bounds_(bounds), tidied_at_(now) {
  for (const Menu::Item& item : menu.items()) {
    const std::size_t size_bytes = encode(*item).size();
    size_bytes_ += size_bytes;
    seats_[item->key] = {item, size_bytes, ++last_serial_, kWorthOfATable, rank_of(kWorthOfATable), now, now};
  }
  for (const Menu::Keys& keys : menu.watched()) {
    size_bytes_ += keys->lists.size();
    watched_[keys->function] = keys;
  }
}

void MenuPlanner::take(std::vector<Use> uses, Epoch since, std::size_t hosts, Instant now) {
  for (Use& use : uses) {
    if (use.wanted && (use.wanted->key != use.key || use.wanted->job.inputs.size() != 1)) continue;
    const auto found = seats_.find(use.key);
    if (found == seats_.end()) {
      if (use.wanted) take_unlisted(std::move(use), since, now);
      continue;
    }
    Seat& seat = found->second;
    if (use.wanted) amend(seat, use.wanted->job);
    if (use.wanted && use.wanted->asked) continue;
    seat.worth += static_cast<double>(use.worth) / static_cast<double>(hosts);
    seat.used_at = now;
    rank(seat, now);
    if (seat.item->asked > outdated_ || since <= outdated_) continue;
    TH_PROBE("menu.renewed");
    MenuItem renewed = *seat.item;
    renewed.asked = since;
    replace(seat, std::move(renewed));
  }
}

void MenuPlanner::take_unlisted(Use use, Epoch since, Instant now) {
  MenuItem& item = use.wanted.value();
  // One that is wanted ahead of a deploy or a swap is as old as the item that it follows.
  const bool is_asked = !item.asked;
  if (is_asked) item.asked = since;
  admit(item, static_cast<double>(use.worth), now);
  if (is_asked && seats_.contains(use.key)) share_with_kin(item, now);
  if (!use.follows || !watched_.contains(*use.follows) || watched_.contains(use.key.function)) return;
  Watched inherited = *watched_.at(*use.follows);
  inherited.function = use.key.function;
  set_watched(std::move(inherited));
}

void MenuPlanner::admit(MenuItem item, double worth, Instant now) {
  if (seats_.contains(item.key)) return;
  item = salted(std::move(item));
  if (!make_room(item.principal(), worth, encode(item).size(), now)) return;
  Seat& seat = seats_[item.key] = {.serial = ++last_serial_, .worth = worth, .used_at = now, .wanted_at = now};
  rank(seat, now);
  replace(seat, std::move(item));
}

MenuItem MenuPlanner::salted(MenuItem item) const {
  item.salt.set(kPinningLevel, item.job.inputs[0].filters.empty() ? 0 : bounds_.draw_salt());
  return item;
}

// One at a time, since its sums are then made again.
void MenuPlanner::salt_an_old_item() {
  for (auto& [key, seat] : seats_) {
    if (*seat.item->salt != 0 || seat.item->job.inputs[0].filters.empty()) continue;
    if (MenuItem item = salted(*seat.item); *item.salt != 0) replace(seat, std::move(item));
    return;
  }
}

// Kin get all of each other's filters, so that one pass makes their sums. Hosts would be slow to want some of those,
// since in an overload the calls of an expensive route hardly reach them.
void MenuPlanner::share_with_kin(const MenuItem& item, Instant now) {
  std::map<Digest, std::vector<Menu::Item>> by_function;
  for (const auto& [key, seat] : seats_) {
    if (seat.item->principal() == item.principal() && seat.item->table() == item.table())
      by_function[key.function].push_back(seat.item);
  }
  const std::vector<Menu::Item> own = by_function[item.key.function];
  const auto is_shared = [&](const Menu::Item& each) {
    return std::ranges::binary_search(own, each->key.filters, {}, [](const auto& one) { return one->key.filters; });
  };
  for (const auto& [function, theirs] : by_function) {
    if (std::ranges::count_if(theirs, is_shared) < kSharedByKin) continue;
    for (const Menu::Item& each : own) guess(*theirs[0], *each, now);
    for (const Menu::Item& each : theirs) guess(item, *each, now);
  }
}

void MenuPlanner::guess(const MenuItem& function, const MenuItem& filters, Instant now) {
  const SumsKey key{function.key.function, filters.key.filters};
  if (seats_.contains(key) || seats_.size() >= bounds_.items - bounds_.items / kNotGuessedOneIn) return;
  TH_PROBE("menu.listed_for_kin");
  MenuItem item{key, function.job, std::min(function.asked, filters.asked)};
  item.job.inputs[0].filters = filters.job.inputs[0].filters;
  admit(std::move(item), kWorthWanting, now);
}

bool MenuPlanner::make_room(PrincipalId principal, double worth, std::size_t size_bytes, Instant now) {
  // An item's share of the menu is that of the bound that it takes more of.
  const auto share_of = [&](std::size_t bytes) { return std::max(bytes, bounds_.size_bytes / bounds_.items); };
  while (seats_.size() >= bounds_.items || size_bytes_ + size_bytes > bounds_.size_bytes) {
    std::map<PrincipalId, std::size_t> shares{{principal, share_of(size_bytes)}};
    for (const auto& [key, seat] : seats_) shares[seat.item->principal()] += share_of(seat.size_bytes);
    const auto most = std::ranges::max_element(shares, {}, [](const auto& each) { return each.second; });
    const PrincipalId loser = most->second > shares[principal] ? most->first : principal;
    const Seat* least = nullptr;
    for (const auto& [key, seat] : seats_) {
      if (seat.item->principal() == loser && (least == nullptr || seat.worth_at(now) < least->worth_at(now)))
        least = &seat;
    }
    if (least == nullptr || (loser == principal && worth <= kWorthToDisplace * least->worth_at(now))) return false;
    remove(least->item->key);
  }
  return true;
}

void MenuPlanner::rank(Seat& seat, Instant now) {
  const double worth = seat.worth_at(now);
  const int rank = std::clamp(seat.rank, rank_of(worth), rank_of(kWorthToDisplace * worth));
  changed_ = std::exchange(seat.rank, rank) != rank || changed_;
}

void MenuPlanner::amend(Seat& seat, const Job& wanted) {
  if (wanted.native != seat.item->job.native) seat.heir = wanted;
  if (!ranks_more(wanted, seat.item->job)) return;
  MenuItem longer = *seat.item;
  longer.job.ranks.resize(std::max(wanted.ranks.size(), longer.job.ranks.size()));
  for (std::size_t tally = 0; tally < wanted.ranks.size(); ++tally)
    longer.job.ranks[tally].keep = std::max(longer.job.ranks[tally].keep, wanted.ranks[tally].keep);
  replace(seat, std::move(longer));
}

void MenuPlanner::replace(Seat& seat, MenuItem item) {
  size_bytes_ -= seat.size_bytes;
  seat.size_bytes = encode(item).size();
  size_bytes_ += seat.size_bytes;
  seat.item = std::make_shared<const MenuItem>(std::move(item));
  changed_ = true;
}

void MenuPlanner::remove(SumsKey key) {
  size_bytes_ -= seats_.extract(key).mapped().size_bytes;
  if (watched_.contains(key.function) && !has_items(key.function))
    size_bytes_ -= watched_.extract(key.function).mapped()->lists.size();
  changed_ = true;
}

bool MenuPlanner::has_items(const Digest& function) const {
  const auto first = seats_.lower_bound({function});
  return first != seats_.end() && first->first.function == function;
}

bool MenuPlanner::set_watched(Watched watched) {
  const Digest function = watched.function;
  const Menu::Keys old = watched_.contains(function) ? watched_.at(function) : nullptr;
  if (old && old->lists == watched.lists && old->audited > outdated_) return true;
  const std::size_t size_bytes = size_bytes_ - (old ? old->lists.size() : 0) + watched.lists.size();
  if (!has_items(function) || size_bytes > bounds_.size_bytes) return false;
  size_bytes_ = size_bytes;
  watched_[function] = std::make_shared<const Watched>(std::move(watched));
  changed_ = true;
  return true;
}

bool MenuPlanner::stays(Seat& seat, const Catalog& catalog, Instant now) {
  if (now > seat.used_at + bounds_.idle_life || catalog.find_table(seat.item->table()).second == nullptr) return false;
  if (is_live(catalog, seat.item->job.native)) {
    seat.wanted_at = Instant::min();
    return true;
  }
  if (!seat.heir || !is_live(catalog, seat.heir->native)) return now < seat.wanted_at + bounds_.deploy_life;
  MenuItem passed = *seat.item;
  passed.job.native = seat.heir->native;
  passed.job.stage = seat.heir->stage;
  passed.job.args = std::exchange(seat.heir, {})->args;
  replace(seat, std::move(passed));
  return true;
}

void MenuPlanner::tidy(const Catalog& catalog, Instant now) {
  const Duration passed = now - std::exchange(tidied_at_, now);
  std::vector<SumsKey> leaving;
  for (auto& [key, seat] : seats_) {
    seat.worth = halved(seat.worth, passed, kHalfLifeOfWorth);
    rank(seat, now);
    if (!stays(seat, catalog, now)) leaving.push_back(key);
  }
  for (const SumsKey& key : leaving) remove(key);
  salt_an_old_item();
}

std::optional<Menu> MenuPlanner::take_changes(std::uint64_t number) {
  if (!std::exchange(changed_, false)) return std::nullopt;
  std::vector<const Seat*> seats;
  for (const auto& [key, seat] : seats_) seats.push_back(&seat);
  std::ranges::sort(seats, {}, [](const Seat* seat) { return std::pair(-seat->rank, seat->serial); });
  std::map<PrincipalId, std::size_t> counts;
  std::multimap<std::size_t, Menu::Item> by_turn;
  for (const Seat* seat : seats) by_turn.emplace(counts[seat->item->principal()]++, seat->item);
  std::vector<Menu::Item> items;
  for (auto& [turn, item] : by_turn) items.push_back(std::move(item));
  std::vector<Menu::Keys> watched;
  for (const auto& [function, keys] : watched_) watched.push_back(keys);
  return Menu(number, std::move(items), std::move(watched));
}

}  // namespace th::sums
