#include "traffic.h"

#include <fmt/format.h>

#include <unordered_set>

namespace tallybench {
namespace {

constexpr uint32_t kWhales = 100;
constexpr std::array<std::pair<Filter, size_t>, 3> kMenuParts = {
    {{Filter::kMinAmount, 6}, {Filter::kMinRisk, 3}, {Filter::kCountry, 7}}};
constexpr uint32_t kMenuSize = 6 + 3 + 7;
constexpr size_t kNewThresholds = 20'000;  // enough for 1,000 s at 2,000 calls a second

std::vector<uint32_t> draw_accounts(const Ledger& ledger, const Distribution& activity, const TrafficShape& shape,
                                    Random& random) {
  const auto size = static_cast<size_t>(std::lround(random.log_uniform(shape.min_list, shape.max_list)));
  std::vector<uint32_t> list;
  std::unordered_set<uint32_t> seen;
  // A small or very skewed ledger may not have enough accounts to offer.
  for (size_t draws = 0; seen.size() < size && draws < 100 * size; ++draws) {
    const uint32_t rank = activity.draw(random.next());
    if ((!shape.whales && rank < kWhales) || !seen.insert(rank).second) continue;
    if (const auto account = ledger.held_account(rank)) list.push_back(*account);
  }
  return list;
}

int32_t draw_filter_value(const Ledger& ledger, Filter filter, Random& random) {
  if (filter == Filter::kMinAmount) return ledger.draw_amount(random);
  return static_cast<int32_t>(random.between(0, filter == Filter::kMinRisk ? kRiskScores : kCountries));
}

Route draw_route(Random& random, char type) {
  switch (type) {
    case 'C':
      return Route::kTopAccounts;
    case 'D':
      return Route::kTopMerchants;
    case 'G':
      return static_cast<Route>(random.between(1, 3));
    case 'H':
    case 'I':
      return static_cast<Route>(random.between(0, 3));
    case 'V':
      return Route::kVelocity;
    default:
      return Route::kSummary;
  }
}

}  // namespace

std::string_view Call::route_name() const {
  constexpr std::array<std::string_view, 4> kNames = {"summary", "top-accounts", "top-merchants", "velocity"};
  return kNames.at(static_cast<size_t>(route));
}

std::string Call::path() const { return fmt::format("/services/risk/{}", route_name()); }

Traffic::Traffic(const Ledger& ledger, const TrafficShape& shape)
    : ledger_(&ledger),
      window_scale_(shape.window_scale),
      popularity_(Distribution::zipf(shape.lists, 1.0)),
      menu_popularity_(Distribution::zipf(kMenuSize, 1.0)) {
  Random random(shape.menu_seed.value_or(shape.seed), 0);
  const Distribution activity = Distribution::zipf(ledger.shape().accounts, ledger.shape().account_skew);
  for (uint32_t i = 0; i < shape.lists; ++i) {
    Json ids = Json::array();
    for (const uint32_t account : lists_.emplace_back(draw_accounts(ledger, activity, shape, random))) {
      ids.push_back(ledger.account_id(account));
    }
    list_texts_.push_back(ids.dump());
  }
  draw_menu(random, Random(shape.seed, UINT64_MAX));
}

void Traffic::draw_menu(Random random, Random own_random) {
  std::unordered_set<int32_t> amounts;
  for (const auto& [filter, count] : kMenuParts) {
    for (std::unordered_set<int32_t> values; values.size() < count;) {
      const int32_t value = draw_filter_value(*ledger_, filter, random);
      if (!values.insert(value).second) continue;
      if (filter == Filter::kMinAmount) amounts.insert(value);
      menu_.emplace(menu_.begin() + random.between(0, std::ssize(menu_) + 1), filter, value);
    }
  }
  while (new_thresholds_.size() < kNewThresholds) {
    const int32_t amount = ledger_->draw_amount(own_random);
    if (amounts.insert(amount).second) new_thresholds_.push_back(amount);
  }
}

Call Traffic::draw(Random& random, std::string_view types, int64_t present_us, bool may_be_settled) const {
  Call call{.type = types[scale(random.next(), types.size())]};
  call.route = draw_route(random, call.type);
  call.listed = call.type == 'A' || call.type == 'E';
  if (kHistoryMix.contains(call.type)) {
    draw_history(random, call, present_us);
  } else {
    draw_recent(random, call, present_us, may_be_settled);
  }
  return call;
}

void Traffic::draw_recent(Random& random, Call& call, int64_t present_us, bool may_be_settled) const {
  call.settled = random.between(0, 20) == 0 && may_be_settled;
  call.to_us = present_us - (call.settled ? 2 * kHourUs : 0);
  const int64_t length_us =
      call.listed ? random.between(12 * kHourUs, 24 * kHourUs) : random.between(30 * kMinuteUs, 90 * kMinuteUs);
  call.from_us = call.to_us - std::llround(static_cast<double>(length_us) * window_scale_);
  if (call.listed) call.list = draw_list(random);
  if (random.between(0, 2) == 0) return;
  call.filter = static_cast<Filter>(random.between(1, 4));
  call.filter_value = draw_filter_value(*ledger_, call.filter, random);
}

void Traffic::draw_history(Random& random, Call& call, int64_t present_us) const {
  if (call.listed) call.list = draw_list(random);
  const int64_t percent = random.between(0, 100);
  const bool unseen = percent == 0;
  if (unseen) {
    std::tie(call.filter, call.filter_value) = std::pair(Filter::kMinAmount, new_threshold());
  } else if (percent < 50) {
    std::tie(call.filter, call.filter_value) = menu_[menu_popularity_.draw(random.next())];
  }
  const Window history{ledger_->clock(0), present_us};
  const int64_t longest_us = unseen ? std::min(kDayUs, history.length_us()) : history.length_us();
  if (call.type == 'H') {
    call.set_window(calendar_window(random, history, unseen));
  } else if (call.type == 'I') {
    const double length_us = random.log_uniform(kHourUs, static_cast<double>(std::max(kHourUs, longest_us)));
    call.set_window(window_anywhere(random, history, std::llround(length_us)));
  } else {
    const std::span<const int64_t> all = kLastLengthsUs;
    const auto lengths_us = call.listed ? all.subspan(1, 4) : all;  // a list gets 1 to 90 days
    call.set_window(sliding_window(random, history, draw_length(random, lengths_us, longest_us)));
  }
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
  if (call.route == Route::kVelocity) out += fmt::format(R"(,"window_s":{})", kVelocityWindowS);
  if (call.listed) out.append(R"(,"accounts":)").append(list_texts_[call.list]);
  return out + '}';
}

}  // namespace tallybench
