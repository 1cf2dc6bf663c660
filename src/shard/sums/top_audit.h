#pragma once

#include "partial/watch_choice.h"
#include "shard/sums/menu.h"
#include "shard/sums/top_survey.h"

namespace th::sums {

// One look at whether a list of watched keys still suits its rows: a survey of each period, and then a verdict. It
// sends nothing itself. One thread at a time.
class TopAudit {
 public:
  struct Scope {
    Job job;                                  // With the longest ranks of its function.
    std::shared_ptr<const TopLayout> newest;  // Null for a first list.
    bool is_borrowed = false;                 // That is the common one, and the job's filter may need its own.
    bool is_recent = false;                   // The latest periods alone cannot tell that a key is no longer needed.
    bool is_outdated = false;                 // Keys that it does not meet must go.
    bool is_urgent = false;                   // See TakeSurvey.
  };

  TopAudit(Scope scope, const Limits& limits);

  const Scope& scope() const { return scope_; }
  bool is_done() const;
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
  // What should replace the newest edition, if anything.
  std::optional<TopLayout::Edition> verdict() const;

 private:
  struct Top {
    TopLayout::Listed listed;
    WatchChoice choice;
    SampleSum sum;  // Of the survey under way, as is the next.
    std::uint32_t partitions = 0;
  };

  bool needs_own_list() const;
  std::optional<TopLayout::Listed> choose(const Top& top, bool& is_due) const;
  Result<> add(const Survey& survey, Host host);
  std::uint32_t longest_top() const;

  const Scope scope_;
  const std::uint64_t fewest_keys_;
  std::size_t period_;
  std::optional<std::vector<Top>> tops_;
  bool has_gaps_ = false;
  bool is_table_small_ = false;
  std::uint64_t rarity_ = 1;  // The rows that are read for each one that tells something.

  // Of the survey under way.
  std::uint64_t read_rows_ = 0;
  std::uint64_t matched_rows_ = 0;
  bool is_complete_ = true;
};

}  // namespace th::sums
