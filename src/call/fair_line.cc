#include "call/fair_line.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace th {

// Costs are known roughly, so a class spans a factor of four.
FairLine::Place FairLine::place_of(const Entry& entry) {
  const auto cost_class = static_cast<int>(std::bit_width(static_cast<std::uint64_t>(entry.cost.count()))) / 2;
  return {cost_class, entry.lot, entry.number};
}

Duration FairLine::waiting_cost(PrincipalId principal) const {
  const auto found = waiting_.find(principal);
  return found == waiting_.end() ? 0us : found->second.cost;
}

void FairLine::add(const Entry& entry) {
  Calls& calls = waiting_[entry.principal];
  if (calls.served == nullptr) {
    Duration& served = served_[entry.principal];
    served = std::clamp(served, served_floor_ - most_lead_, served_floor_ + most_lead_);
    calls.served = &served;
  }
  calls.costs.emplace(place_of(entry), entry.cost);
  calls.by_age.insert(calls.by_age.end(), entry.number);
  calls.cost += entry.cost;
  ++size_;
}

void FairLine::remove(const Entry& entry) {
  Calls& calls = waiting_.at(entry.principal);
  TH_CHECK(calls.costs.erase(place_of(entry)) == 1);
  calls.by_age.erase(entry.number);
  calls.cost -= entry.cost;
  if (calls.costs.empty()) waiting_.erase(entry.principal);
  --size_;
}

FairLine::Number FairLine::next() {
  TH_CHECK(!empty());
  std::pair least(Duration::max(), Number());
  Duration least_served = Duration::max();
  for (const auto& [principal, calls] : waiting_) {
    const auto& [place, cost] = *calls.costs.begin();
    least = std::min(least, {*calls.served + cost, std::get<Number>(place)});
    least_served = std::min(least_served, *calls.served);
  }
  served_floor_ = std::max(served_floor_, least_served);
  return least.second;
}

FairLine::Number FairLine::first_to_shed() const {
  TH_CHECK(!empty());
  const auto count = [](const auto& one) { return one.second.by_age.size(); };
  return *std::ranges::max_element(waiting_, {}, count)->second.by_age.begin();
}

}  // namespace th
