#include "traffic.h"

#include <fmt/format.h>

#include <ranges>
#include <set>
#include <unordered_set>

#include "in_sql.h"

namespace tallybench {
namespace {

constexpr uint32_t kWhales = 100;
enum class Column : uint8_t { kAmount, kRisk, kCountry };
constexpr std::array<std::pair<Column, size_t>, 3> kMenuParts = {
    {{Column::kAmount, 6}, {Column::kRisk, 3}, {Column::kCountry, 7}}};
constexpr size_t kNewThresholds = 20'000;  // enough for 1,000 s at 2,000 calls a second
constexpr size_t kReportZones = 12;
constexpr std::array<uint8_t, 3> kReportLengths = {10, 20, 100};
constexpr int64_t kEditEveryUs = 3 * kSecondUs;
constexpr size_t kEditedMenus = 2 * kHourUs / kEditEveryUs;  // after which they repeat
constexpr size_t kCountryRestEdits = 30;  // there are too few for each to be new, so one may return after so many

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

Column draw_column(Random& random) { return static_cast<Column>(random.between(0, kMenuParts.size())); }

Column column_of(const Filter& filter) {
  if (filter.min_amount) return Column::kAmount;
  return filter.min_risk ? Column::kRisk : Column::kCountry;
}

// Adds a test of one column to `filter`.
Filter draw_filter(const Ledger& ledger, Column column, Random& random, Filter filter = {}) {
  if (column == Column::kAmount) filter.min_amount = ledger.draw_amount(random);
  if (column == Column::kRisk) filter.min_risk = random.between(0, kRiskScores);
  if (column == Column::kCountry) filter.country = random.between(0, kCountries);
  return filter;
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
    case 'N':
      return static_cast<Route>(random.between(0, 3));
    case 'K':
      return static_cast<Route>(std::to_underlying(Route::kChargebackRates) + random.between(0, 4));
    case 'L':
      return Route::kWidestMerchants;
    case 'V':
      return Route::kVelocity;
    default:
      return Route::kSummary;
  }
}

void draw_reported_top(Random& random, Call& call) {
  call.k = kReportLengths.at(random.between(0, kReportLengths.size()));
  if (random.between(0, 5) == 0)
    call.ranking = random.between(0, 2) == 0 ? Ranking::kHighestCount : Ranking::kLowestSum;
}

}  // namespace

std::string_view Call::route_name() const {
  constexpr std::array<std::string_view, 9> kNames = {
      "summary",          "top-accounts",     "top-merchants", "velocity",
      "chargeback-rates", "bottom-merchants", "movers",        "top-merchants-by-country",
      "widest-merchants"};
  return kNames.at(static_cast<size_t>(route));
}

std::string Call::path() const { return fmt::format("/services/risk/{}", route_name()); }

Traffic::Traffic(const Ledger& ledger, const TrafficShape& shape, WallClock wall_clock)
    : ledger_(&ledger),
      shape_(shape),
      wall_clock_(std::move(wall_clock)),
      popularity_(Distribution::zipf(shape.lists, 1.0)),
      menu_popularity_(Distribution::zipf(shape.menu, 1.0)) {
  Random random(shape.menu_seed.value_or(shape.seed), 0);
  const Distribution activity = Distribution::zipf(ledger.shape().accounts, ledger.shape().account_skew);
  for (uint32_t i = 0; i < shape.lists; ++i) {
    Json ids = Json::array();
    for (const uint32_t account : lists_.emplace_back(draw_accounts(ledger, activity, shape, random))) {
      ids.push_back(ledger.id_json(ledger.account_id(account)));
    }
    list_texts_.push_back(ids.dump());
  }
  draw_menu(shape.menu, random);
  if (shape.reports)
    report_zones_us_ = draw_zones_us(Random(shape.menu_seed.value_or(shape.seed), UINT64_MAX - 2), kReportZones);
  if (shape.edits) draw_edits(Random(shape.edits_seed.value_or(shape.seed), UINT64_MAX - 1));
  draw_new_thresholds(Random(shape.seed, UINT64_MAX));
}

void Traffic::draw_menu(uint32_t size, Random random) {
  std::vector<Filter>& menu = menus_.emplace_back();
  const auto add = [&](size_t count, const auto& draw_one) {
    for (const size_t end = menu.size() + count; menu.size() < end;) {
      const Filter filter = draw_one();
      if (std::ranges::count(menu, filter) > 0) continue;
      menu.insert(menu.begin() + random.between(0, std::ssize(menu) + 1), filter);
    }
  };
  for (const auto& [column, count] : kMenuParts) add(count, [&] { return draw_filter(*ledger_, column, random); });
  add(std::min<size_t>(size / 10, size - menu.size()), [&] {
    Filter filter;
    while (filter.columns() < 2) filter = draw_filter(*ledger_, draw_column(random), random, filter);
    return filter;
  });
  add(size - menu.size(), [&] { return draw_filter(*ledger_, draw_column(random), random); });
}

void Traffic::draw_edits(Random random) {
  std::set<Filter> used(menus_.front().begin(), menus_.front().end());
  const auto is_new = [&](const Filter& filter) {
    if (!filter.country) return used.insert(filter).second;
    return std::ranges::none_of(menus_ | std::views::reverse | std::views::take(kCountryRestEdits),
                                [&](const auto& menu) { return std::ranges::count(menu, filter) > 0; });
  };
  while (menus_.size() < kEditedMenus) {
    std::vector<Filter> menu = menus_.back();
    Filter& edited = menu[random.between(0, std::ssize(menu))];
    while (!is_new(edited)) edited = draw_filter(*ledger_, column_of(edited), random);
    menus_.push_back(std::move(menu));
  }
}

void Traffic::draw_new_thresholds(Random random) {
  std::unordered_set<int32_t> amounts;
  for (const Filter& filter : menus_ | std::views::join) {
    if (filter.min_amount) amounts.insert(*filter.min_amount);
  }
  while (new_thresholds_.size() < kNewThresholds) {
    const int32_t amount = ledger_->draw_amount(random);
    if (amounts.insert(amount).second) new_thresholds_.push_back(amount);
  }
}

Filter Traffic::draw_from_menu(Random& random) const {
  const auto edits = static_cast<size_t>((wall_clock_() - shape_.started_unix_us) / kEditEveryUs);
  return menus_[edits % menus_.size()][menu_popularity_.draw(random.next())];
}

int64_t Traffic::draw_zone_us(Random& random) const {
  if (shape_.reports) return report_zones_us_[random.between(0, std::ssize(report_zones_us_))];
  return shape_.moving_zones ? moving_zone_us(wall_clock_()) : shape_.zone_minutes * kMinuteUs;
}

Call Traffic::draw(Random& random, std::string_view types, int64_t present_us, bool may_be_settled) const {
  Call call{.type = types[scale(random.next(), types.size())]};
  call.route = draw_route(random, call.type);
  call.listed = call.type == 'A' || call.type == 'E';
  if (kHistoryMix.contains(call.type)) {
    draw_history(random, call, present_us);
  } else if (call.type == 'N') {
    call.filter.min_amount = new_threshold();
    call.set_window({ledger_->clock(0), present_us});
  } else if (kHistoryClasses.contains(call.type)) {
    draw_desk(random, call, present_us);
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
  call.from_us = call.to_us - std::llround(static_cast<double>(length_us) * shape_.window_scale);
  if (call.listed) call.list = draw_list(random);
  if (random.between(0, 2) == 0) return;
  call.filter = draw_filter(*ledger_, draw_column(random), random);
}

void Traffic::draw_history(Random& random, Call& call, int64_t present_us) const {
  if (call.listed) call.list = draw_list(random);
  const int64_t percent = random.between(0, 100);
  const bool unseen = percent == 0;
  if (unseen) {
    call.filter.min_amount = new_threshold();
  } else if (percent < 50) {
    call.filter = draw_from_menu(random);
  }
  const Window history{ledger_->clock(0), present_us};
  const int64_t longest_us = unseen ? std::min(kDayUs, history.length_us()) : history.length_us();
  if (shape_.reports && !call.is_summary()) draw_reported_top(random, call);
  if (call.type == 'H' || (shape_.reports && call.type != 'I' && random.between(0, 5) > 0)) {
    call.set_window(calendar_window(random, history, unseen ? Periods::kDays : Periods::kAny, draw_zone_us(random)));
  } else if (call.type == 'I') {
    const double length_us = random.log_uniform(kHourUs, static_cast<double>(std::max(kHourUs, longest_us)));
    call.set_window(window_anywhere(random, history, std::llround(length_us)));
  } else {
    const std::span<const int64_t> all = kLastLengthsUs;
    const auto lengths_us = call.listed ? all.subspan(1, 4) : all;  // a list gets 1 to 90 days
    call.set_window(sliding_window(random, history, draw_length(random, lengths_us, longest_us)));
  }
}

void Traffic::draw_desk(Random& random, Call& call, int64_t present_us) const {
  if (random.between(0, 4) == 0) call.filter = draw_from_menu(random);
  const Window history{ledger_->clock(0), present_us};
  const auto last = [&](size_t shortest, size_t choices) {
    const auto lengths_us = std::span(kLastLengthsUs).subspan(shortest, choices);
    return sliding_window(random, history, draw_length(random, lengths_us, history.length_us()));
  };
  if (call.type == 'J') {
    call.merchant_id = random.between(0, 2) == 0
                           ? ledger_->draw_merchant(random.next(), ledger_->first_row_at(present_us))
                           : 1 + random.between(0, ledger_->shape().merchants);
    call.set_window(last(1, 5));
  } else if (call.type == 'K') {
    call.set_window(random.between(0, 4) == 0 ? calendar_window(random, history, Periods::kMonths, draw_zone_us(random))
                                              : last(1, 3));
  } else {
    call.set_window(last(0, 2));
  }
  if (call.route == Route::kMovers) call.from_us -= call.to_us - call.from_us;
}

bool Traffic::is_query(const Call& call) const { return (shape_.sql || shape_.reports) && has_sql(call); }

std::string Traffic::body(const Call& call) const {
  if (is_query(call)) return query_body(*ledger_, call, list_texts_[call.list]);
  std::string out = R"({"from":")";
  append_rfc3339(out, call.asked_from_us());
  out += R"(","to":")";
  append_rfc3339(out, call.to_us);
  out += '"';
  const auto& [min_amount, min_risk, country] = call.filter;
  if (min_amount) out += fmt::format(R"(,"min_amount":{})", *min_amount);
  if (min_risk) out += fmt::format(R"(,"min_risk":{})", *min_risk);
  if (country) out += fmt::format(R"(,"country":"{}")", country_name(*country));
  if (call.merchant_id != 0)
    out += R"(,"merchant":)" + ledger_->id_json(ledger_->stored_merchant(call.merchant_id)).dump();
  if (call.route == Route::kChargebackRates) out += fmt::format(R"(,"min_count":{})", kMinRatedRows);
  if (!call.is_summary()) out += fmt::format(R"(,"k":{})", call.k);
  if (call.route == Route::kVelocity) out += fmt::format(R"(,"window_s":{})", kVelocityWindowS);
  if (call.listed) out.append(R"(,"accounts":)").append(list_texts_[call.list]);
  return out + '}';
}

}  // namespace tallybench
