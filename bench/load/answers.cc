#include "answers.h"

namespace tallybench {
namespace {

struct Ranked {
  int64_t id, value;
};

Json top(std::vector<Ranked> all, const char* id_name, const char* value_name) {
  const auto end = all.begin() + std::min<int64_t>(kTopK, std::ssize(all));
  std::ranges::partial_sort(all, end, {}, [](const Ranked& r) { return std::pair(-r.value, r.id); });
  Json list = Json::array();
  for (auto it = all.begin(); it != end; ++it) list.push_back({{id_name, it->id}, {value_name, it->value}});
  return {{"top", list}};
}

}  // namespace

void Summary::merge(const Summary& other) {
  for (size_t kind = 0; kind < kinds_.size(); ++kind) {
    kinds_.at(kind).count += other.kinds_.at(kind).count;
    kinds_.at(kind).sum += other.kinds_.at(kind).sum;
  }
  min_ = std::min(min_, other.min_);
  max_ = std::max(max_, other.max_);
}

int64_t Summary::count() const {
  int64_t count = 0;
  for (const Total& total : kinds_) count += total.count;
  return count;
}

Json Summary::json() const {
  int64_t all = 0;
  Json by_kind = Json::object();
  for (size_t kind = 0; kind < kinds_.size(); ++kind) {
    const auto [count, sum] = kinds_.at(kind);
    if (count > 0) by_kind[std::string(kKinds.at(kind))] = {{"count", count}, {"sum", sum}};
    all += sum;
  }
  return {{"count", count()},
          {"sum", all},
          {"min", count() > 0 ? Json(min_) : Json()},
          {"max", count() > 0 ? Json(max_) : Json()},
          {"by_kind", by_kind}};
}

TopSums::TopSums(const Ledger& ledger, Route route)
    : ledger_(&ledger),
      accounts_(route == Route::kTopAccounts),
      sums_(size_bytes(ledger, route) / sizeof(int64_t), kAbsent) {}

size_t TopSums::size_bytes(const Ledger& ledger, Route route) {
  return sizeof(int64_t) * (route == Route::kTopAccounts ? ledger.held_accounts() : ledger.shape().merchants + 1);
}

Json TopSums::json() const {
  std::vector<Ranked> all;
  for (uint32_t key = 0; key < sums_.size(); ++key) {
    if (sums_[key] != kAbsent) all.push_back({accounts_ ? ledger_->account_id(key) : key, sums_[key]});
  }
  return top(std::move(all), accounts_ ? "account_id" : "merchant_id", "sum");
}

Json Velocity::json(const Ledger& ledger) {
  std::ranges::sort(events_);
  std::vector<Ranked> peaks;
  for (size_t last = 0, first = 0; last < events_.size(); ++last) {
    if (last == 0 || events_[last].first != events_[first].first) {
      first = last;
      peaks.push_back({ledger.account_id(events_[last].first), 0});
    }
    while (events_[last].second - events_[first].second >= kVelocityWindowS * kSecondUs) ++first;
    peaks.back().value = std::max(peaks.back().value, static_cast<int64_t>(last - first + 1));
  }
  return top(std::move(peaks), "account_id", "peak");
}

}  // namespace tallybench
