#pragma once

#include <numeric>

#include "ledger.h"
#include "windows.h"

namespace tallybench {

constexpr int kTopK = 20;
constexpr int64_t kVelocityWindowS = 60;
constexpr int64_t kMinRatedRows = 100;
// A letter for each class, repeated by its share of the calls. README.md describes them. V is velocity, in neither.
constexpr std::string_view kRecentMix = "AAAAAABBCD";
constexpr std::string_view kHistoryMix = "EEEEEEEEFFFFGGGGHHHI";
constexpr std::string_view kFreshMix = "EEEEEEEEIIIIIIIIIIII";
constexpr std::string_view kRankingsMix = "KKKKKKKKKKKKKKKKKKKKL";
// These share the writes and the menu of the history mix. N has a new filter over all history.
constexpr std::string_view kHistoryClasses = "EFGHIJKLN";

enum class Route : uint8_t {
  kSummary,
  kTopAccounts,
  kTopMerchants,
  kVelocity,
  kChargebackRates,
  kBottomMerchants,
  kMovers,
  kTopMerchantsByCountry,
  kWidestMerchants,
};

// Of top-accounts and top-merchants. Only SQL can ask for any but the first.
enum class Ranking : uint8_t { kHighestSum, kHighestCount, kLowestSum };

struct Filter {
  std::optional<int32_t> min_amount, min_risk, country;

  int columns() const { return int{min_amount.has_value()} + int{min_risk.has_value()} + int{country.has_value()}; }
  auto operator<=>(const Filter&) const = default;
};

struct Call {
  char type = 'B';  // the class
  Route route = Route::kSummary;
  Ranking ranking = Ranking::kHighestSum;
  uint8_t k = kTopK;
  bool settled = false;  // ends two hours before the present
  bool listed = false;   // asks only about the accounts of `list`
  Filter filter;
  uint32_t merchant_id = 0;  // unless it is 0, the call asks only about this merchant
  uint32_t list = 0;
  // The times of the rows that count. The request of `movers` names only their later half.
  int64_t from_us = 0;
  int64_t to_us = 0;

  bool is_summary() const { return route == Route::kSummary; }
  bool is_keyed() const { return listed || merchant_id != 0; }
  int64_t asked_from_us() const { return route == Route::kMovers ? std::midpoint(from_us, to_us) : from_us; }
  void set_window(Window window) { from_us = window.from_us, to_us = window.to_us; }
  const char* ranked_value() const { return ranking == Ranking::kHighestCount ? "count" : "sum"; }
  std::string_view route_name() const;
  std::string path() const;
};

struct TrafficShape {
  uint64_t seed = fresh_seed();
  std::optional<uint64_t> menu_seed;  // of the lists and the history mix's filters, if it is not `seed`
  bool whales = false;
  uint32_t lists = 2000;
  uint32_t min_list = 50;
  uint32_t max_list = 1000;
  double window_scale = 1;    // for the recent mix
  uint32_t menu = 16;         // filters; of any beyond the usual 16, so many have two columns that a tenth of all do
  int zone_minutes = 0;       // by which the calendar is ahead of UTC
  bool sql = false;           // asks in SQL what in_sql.h can
  bool moving_zones = false;  // the calendar is in another zone in each minute of the wall clock
  bool edits = false;         // every 3 s from `started_unix_us` on, a filter of the menu gets a new value
  bool reports =
      false;  // in SQL, mostly for calendar windows in a dozen zones, and with other rankings and lengths of tops
  std::optional<uint64_t> edits_seed;  // if it is not `seed`
  int64_t started_unix_us = unix_us();
};

// The account lists and the filters of one run, and calls drawn over them. Any thread may use it.
class Traffic {
 public:
  using WallClock = std::function<int64_t()>;

  Traffic(const Ledger& ledger, const TrafficShape& shape, WallClock wall_clock = unix_us);

  const Ledger& ledger() const { return *ledger_; }
  // Distinct accounts. Each list is drawn from all accounts, and keeps those that the ledger holds, which may be none.
  const std::vector<std::vector<uint32_t>>& lists() const { return lists_; }
  bool selects_nothing(const Call& call) const { return call.listed && lists_[call.list].empty(); }
  // Draws one of `types`, which may repeat a letter to give it more weight.
  Call draw(Random& random, std::string_view types, int64_t present_us, bool may_be_settled = true) const;
  uint32_t draw_list(Random& random) const { return popularity_.draw(random.next()); }
  // An amount that is not on the menu, and that the last 20,000 uses of this function did not return.
  int32_t new_threshold() const { return new_thresholds_[thresholds_used_++ % new_thresholds_.size()]; }
  bool is_query(const Call& call) const;
  std::string body(const Call& call) const;

 private:
  void draw_menu(uint32_t size, Random random);
  void draw_edits(Random random);
  void draw_new_thresholds(Random random);
  Filter draw_from_menu(Random& random) const;
  int64_t draw_zone_us(Random& random) const;
  void draw_recent(Random& random, Call& call, int64_t present_us, bool may_be_settled) const;
  void draw_history(Random& random, Call& call, int64_t present_us) const;
  void draw_desk(Random& random, Call& call, int64_t present_us) const;

  const Ledger* ledger_;
  TrafficShape shape_;
  WallClock wall_clock_;
  Distribution popularity_, menu_popularity_;
  std::vector<std::vector<uint32_t>> lists_;
  std::vector<std::string> list_texts_;
  std::vector<std::vector<Filter>> menus_;  // the first, and the one after each edit
  std::vector<int64_t> report_zones_us_;
  std::vector<int32_t> new_thresholds_;
  mutable std::atomic<size_t> thresholds_used_ = 0;
};

}  // namespace tallybench
