#pragma once

#include "partial/watch_choice.h"
#include "shard/sums/menu.h"
#include "shard/sums/top_survey.h"

namespace th::sums {

// One look at whether a function's lists of watched keys still suit its rows: a series of surveys, each of one filter
// and one period, and then a verdict. It sends nothing itself. One thread at a time.
class TopAudit {
 public:
  // Only one of all periods and all filters can tell that a key is no longer needed.
  // With `new_filters`, the first item is known, and serves only to compare the others with.
  enum class Reach : std::uint8_t { recent_periods, new_filters, everything };

  struct Scope {
    std::vector<Menu::Item> items;  // Of one function. The first is likely to pass most rows.
    std::vector<abi::Rank> ranks;   // The longest of all its items.
    Reach reach = Reach::everything;
    bool is_after_purge = false;  // Keys that it does not meet must go.
    bool is_urgent = false;       // See TakeSurvey.
  };

  TopAudit(Scope scope, const Limits& limits);

  const Scope& scope() const { return scope_; }
  bool is_done() const { return item_ == scope_.items.size(); }
  // The survey that is due, for so many partitions in all. The caller fills in those of each host.
  TakeSurvey request(std::size_t partitions) const;
  // A spanning top takes only the hosts of that count, and a local one all.
  enum class Host : std::uint8_t { counted, further };
  void take(const Result<Survey>& survey, Host host);
  // Known once a survey has come.
  bool has_local_tops() const;
  // After all hosts have answered or failed.
  void end_survey();

  // Whether some survey has come.
  bool has_seen_hosts() const { return tops_.has_value(); }
  // Whether the first survey has read all rows of the table.
  bool is_table_small() const { return is_table_small_; }
  // Whether the surveys have met each of its keys.
  bool has_seen(const TopLayout& layout) const;
  // What should replace `newest`, which may be null.
  std::optional<TopLayout::Edition> verdict(const TopLayout* newest) const;

 private:
  struct Top {
    TopLayout::Listed listed;
    WatchChoice choice;
    SampleSum sum;  // Of the survey under way, as is the next.
    std::uint32_t partitions = 0;
  };

  bool needs_more_periods() const;
  Result<> add(const Survey& survey, Host host);
  std::uint32_t longest_top() const;

  const Scope scope_;
  const std::uint64_t fewest_keys_;
  std::size_t item_ = 0;
  std::size_t period_;
  std::optional<std::vector<Top>> tops_;
  bool has_gaps_ = false;
  bool is_table_small_ = false;
  std::uint64_t rarity_ = 1;  // The rows for each one that passes the filter under way.

  // Of the survey under way.
  std::uint64_t read_rows_ = 0;
  std::uint64_t matched_rows_ = 0;
  bool is_complete_ = true;
};

}  // namespace th::sums
