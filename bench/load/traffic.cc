#include "traffic.h"

#include <fmt/format.h>

#include <unordered_set>

namespace tallybench {
namespace {

constexpr uint32_t kWhales = 100;

std::vector<uint32_t> draw_list(const Ledger& ledger, const TrafficShape& shape, Random& random) {
  const double spread = static_cast<double>(shape.max_list) / shape.min_list;
  const auto size = static_cast<size_t>(std::lround(shape.min_list * std::pow(spread, unit(random.next()))));
  std::vector<uint32_t> list;
  std::unordered_set<uint32_t> seen;
  // A small or very skewed ledger may not have enough accounts to offer.
  for (size_t draws = 0; list.size() < size && draws < 100 * size; ++draws) {
    const uint32_t rank = ledger.draw_account(random);
    if ((shape.whales || rank >= kWhales) && seen.insert(rank).second) list.push_back(rank);
  }
  return list;
}

}  // namespace

std::string Call::path() const {
  if (is_summary()) return "/services/risk/summary";
  if (type == 'V') return "/services/risk/velocity";
  return type == 'C' ? "/services/risk/top-accounts" : "/services/risk/top-merchants";
}

Traffic::Traffic(const Ledger& ledger, const TrafficShape& shape)
    : ledger_(&ledger), window_scale_(shape.window_scale), popularity_(Distribution::zipf(shape.lists, 1.0)) {
  Random random(shape.seed, 0);
  for (uint32_t i = 0; i < shape.lists; ++i) {
    Json ids = Json::array();
    for (const uint32_t rank : lists_.emplace_back(draw_list(ledger, shape, random))) {
      ids.push_back(ledger.account_id(rank));
    }
    list_texts_.push_back(ids.dump());
  }
}

Call Traffic::draw(Random& random, std::string_view types, int64_t present_us, bool may_be_settled) const {
  Call call{.type = types[scale(random.next(), types.size())]};
  call.settled = random.between(0, 20) == 0 && may_be_settled;
  call.to_us = present_us - (call.settled ? 2 * kHourUs : 0);
  const int64_t length_us =
      call.type == 'A' ? random.between(12 * kHourUs, 24 * kHourUs) : random.between(30 * kMinuteUs, 90 * kMinuteUs);
  call.from_us = call.to_us - std::llround(static_cast<double>(length_us) * window_scale_);
  if (call.type == 'A') call.list = popularity_.draw(random.next());
  if (random.between(0, 2) == 0) return call;
  call.filter = static_cast<Filter>(random.between(1, 4));
  const int64_t values = call.filter == Filter::kMinRisk ? kRiskScores : kCountries;
  call.filter_value = call.filter == Filter::kMinAmount ? ledger_->draw_amount(random)
                                                        : static_cast<int32_t>(random.between(0, values));
  return call;
}

std::string Traffic::body(const Call& call) const {
  std::string out = R"({"from":")";
  append_rfc3339(out, call.from_us);
  out += R"(","to":")";
  append_rfc3339(out, call.to_us);
  out += '"';
  if (call.filter == Filter::kMinAmount) out += fmt::format(R"(,"min_amount":{})", call.filter_value);
  if (call.filter == Filter::kMinRisk) out += fmt::format(R"(,"min_risk":{})", call.filter_value);
  if (call.filter == Filter::kCountry) out += fmt::format(R"(,"country":"{}")", country_name(call.filter_value));
  if (!call.is_summary()) out += fmt::format(R"(,"k":{})", kTopK);
  if (call.type == 'V') out += fmt::format(R"(,"window_s":{})", kVelocityWindowS);
  if (call.type == 'A') out.append(R"(,"accounts":)").append(list_texts_[call.list]);
  return out + '}';
}

}  // namespace tallybench
