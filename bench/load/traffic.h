#pragma once

#include "ledger.h"
#include "windows.h"

namespace tallybench {

constexpr int kTopK = 20;
constexpr int64_t kVelocityWindowS = 60;
// A letter for each class, repeated by its share of the calls. README.md describes them. V is velocity, in neither.
constexpr std::string_view kRecentMix = "AAAAAABBCD";
constexpr std::string_view kHistoryMix = "EEEEEEEEFFFFGGGGHHHI";

enum class Route : uint8_t { kSummary, kTopAccounts, kTopMerchants, kVelocity };
enum class Filter : uint8_t { kNone, kMinAmount, kMinRisk, kCountry };

struct Call {
  char type = 'B';  // the class
  Route route = Route::kSummary;
  Filter filter = Filter::kNone;
  bool settled = false;  // ends two hours before the present
  bool listed = false;   // asks only about the accounts of `list`
  int32_t filter_value = 0;
  uint32_t list = 0;
  int64_t from_us = 0;
  int64_t to_us = 0;

  bool is_summary() const { return route == Route::kSummary; }
  void set_window(Window window) { from_us = window.from_us, to_us = window.to_us; }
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
  double window_scale = 1;  // for the recent mix
};

// The account lists and the filters of one run, and calls drawn over them. Any thread may use it.
class Traffic {
 public:
  Traffic(const Ledger& ledger, const TrafficShape& shape);

  const Ledger& ledger() const { return *ledger_; }
  // Distinct accounts. Each list is drawn from all accounts, and keeps those that the ledger holds, which may be none.
  const std::vector<std::vector<uint32_t>>& lists() const { return lists_; }
  bool selects_nothing(const Call& call) const { return call.listed && lists_[call.list].empty(); }
  // Draws one of `types`, which may repeat a letter to give it more weight.
  Call draw(Random& random, std::string_view types, int64_t present_us, bool may_be_settled = true) const;
  uint32_t draw_list(Random& random) const { return popularity_.draw(random.next()); }
  // An amount that is not on the menu, and that the last 20,000 uses of this function did not return.
  int32_t new_threshold() const { return new_thresholds_[thresholds_used_++ % new_thresholds_.size()]; }
  std::string body(const Call& call) const;

 private:
  void draw_menu(Random random, Random own_random);
  void draw_recent(Random& random, Call& call, int64_t present_us, bool may_be_settled) const;
  void draw_history(Random& random, Call& call, int64_t present_us) const;

  const Ledger* ledger_;
  double window_scale_;
  Distribution popularity_, menu_popularity_;
  std::vector<std::vector<uint32_t>> lists_;
  std::vector<std::string> list_texts_;
  std::vector<std::pair<Filter, int32_t>> menu_;
  std::vector<int32_t> new_thresholds_;
  mutable std::atomic<size_t> thresholds_used_ = 0;
};

}  // namespace tallybench
