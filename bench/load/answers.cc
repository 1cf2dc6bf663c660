#include "answers.h"

namespace tallybench {
namespace {

struct Ranked {
  int64_t id, value;
};

// With a `sign` of -1, the lowest come first.
Json best(const Ledger& ledger, std::vector<Ranked> all, const char* id_name, const char* value_name, int sign = 1,
          int k = kTopK) {
  const auto end = all.begin() + std::min<int64_t>(k, std::ssize(all));
  std::ranges::partial_sort(all, end, {}, [sign](const Ranked& r) { return std::pair(-sign * r.value, r.id); });
  Json list = Json::array();
  for (auto it = all.begin(); it != end; ++it)
    list.push_back({{id_name, ledger.id_json(it->id)}, {value_name, it->value}});
  return list;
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

TopSums::TopSums(const Ledger& ledger, const Call& call)
    : ledger_(&ledger), call_(call), sums_(size_bytes(ledger, call.route) / sizeof(int64_t), kAbsent) {}

size_t TopSums::size_bytes(const Ledger& ledger, Route route) {
  if (route == Route::kTopAccounts) return sizeof(int64_t) * ledger.held_accounts();
  return sizeof(int64_t) * (ledger.shape().merchants + 1) * (route == Route::kTopMerchantsByCountry ? kCountries : 1);
}

Json TopSums::ranking(uint32_t group, uint32_t groups) const {
  const bool accounts = call_.route == Route::kTopAccounts;
  std::vector<Ranked> all;
  for (uint32_t key = 0; key < sums_.size() / groups; ++key) {
    const int64_t sum = sums_[(key * groups) + group];
    if (sum != kAbsent) all.push_back({accounts ? ledger_->account_id(key) : ledger_->stored_merchant(key), sum});
  }
  const bool lowest_first = call_.route == Route::kBottomMerchants || call_.ranking == Ranking::kLowestSum;
  return best(*ledger_, std::move(all), accounts ? "account_id" : "merchant_id",
              call_.route == Route::kMovers ? "change" : call_.ranked_value(), lowest_first ? -1 : 1, call_.k);
}

Json TopSums::json() const {
  if (call_.route != Route::kTopMerchantsByCountry) return {{"top", ranking(0, 1)}};
  Json countries = Json::object();
  for (uint32_t country = 0; country < kCountries; ++country) {
    if (Json list = ranking(country, kCountries); !list.empty())
      countries[std::string(country_name(country))] = std::move(list);
  }
  return countries;
}

Json ChargebackRates::json(const Ledger& ledger) const {
  std::vector<std::pair<int64_t, Counts>> rated;
  for (uint32_t id = 0; id < merchants_.size(); ++id) {
    if (merchants_[id].count >= kMinRatedRows) rated.emplace_back(ledger.stored_merchant(id), merchants_[id]);
  }
  std::ranges::sort(rated, [](const auto& a, const auto& b) {
    const auto lead =
        (__int128_t{a.second.chargebacks} * b.second.count) - (__int128_t{b.second.chargebacks} * a.second.count);
    return lead != 0 ? lead > 0 : a.first < b.first;
  });
  rated.resize(std::min<size_t>(rated.size(), kTopK));
  Json list = Json::array();
  for (const auto& [id, counts] : rated) {
    list.push_back({{"merchant_id", ledger.id_json(id)}, {"count", counts.count}, {"chargebacks", counts.chargebacks}});
  }
  return {{"top", list}};
}

Json WidestMerchants::json(const Ledger& ledger) {
  std::ranges::sort(visits_);
  std::vector<Ranked> widths;
  for (size_t i = 0; i < visits_.size(); ++i) {
    if (i == 0 || visits_[i].first != visits_[i - 1].first)
      widths.push_back({ledger.stored_merchant(visits_[i].first), 0});
    if (i == 0 || visits_[i] != visits_[i - 1]) ++widths.back().value;
  }
  return {{"top", best(ledger, std::move(widths), "merchant_id", "accounts")}};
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
  return {{"top", best(ledger, std::move(peaks), "account_id", "peak")}};
}

}  // namespace tallybench
