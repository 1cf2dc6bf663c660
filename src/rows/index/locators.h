#pragma once

#include <set>

#include "rows/index/locator.h"
#include "rows/version/merge_policy.h"

namespace th::rows {

// What to make one new locator of.
struct LocatorPlan {
  std::shared_ptr<const Shape> shape;
  std::vector<Locator::Source> sources;
  std::vector<Segment> segments;
  std::uint32_t rows = 0;  // About.
  // Lasts as long as the plan, and tells its table.
  std::shared_ptr<const void> ticket = std::make_shared<bool>();
};

// The locators of one table (docs/internals/storage.md). It has none while the ranges of its keys rule out most blocks.
// A settled block that writes find dear to search joins one in the background, and any locator may be lost. A *loose*
// block is in none. One thread at a time; `layout` is always the table's current one.
class Locators {
 public:
  struct Loose {
    std::uint32_t segment = 0;
    bool full = false;
    bool settled = false;  // Full, or left between full blocks by a load, and so unlikely to be merged soon.
  };
  // Some rows of a segment, among which the key at `key` may be.
  struct Lead {
    std::uint32_t segment = 0;
    Run rows;
    std::uint32_t key = 0;
  };

  explicit Locators(std::shared_ptr<const BlockHome> home) : home_(std::move(home)) {}

  // Takes over a file that an earlier run left, if it lists a block of this table.
  bool adopt(const Layout& layout, const std::string& name, const std::shared_ptr<File>& file,
             const Locator::Head& head);
  void remove_all();
  // Removes those that list a block which the table no longer has.
  void remove_outdated(const Layout& layout);
  // The table has other blocks now.
  void blocks_changed() { stale_ = true; }

  // Every place that these keys can have outside the loose blocks. Call it before the next two. `ranks` has rank_of()
  // the columns of each key in turn. A locator is not read for a key outside the ranges of its blocks.
  std::vector<Lead> locate(const Layout& layout, std::span<const std::uint64_t> hashes,
                           std::span<const std::int64_t> ranks);
  std::span<const Loose> loose() const { return loose_; }
  // BlockSummary::key_ranks of each of those in turn, so that a write passes over a block without touching it.
  std::span<const Range> loose_ranks() const { return loose_ranks_; }

  // Says that a settled, loose block was dear to search.
  void want(const Segment& segment);
  // Whether it has been told of a new such block since the last call.
  bool take_wish() { return std::exchange(wished_, false); }
  // The next locator to make, unless one is being made. It also drops those that are of no more use.
  std::optional<LocatorPlan> choose(const Layout& layout, Effort effort);
  // Returns false for another table's plan, or one that was given up.
  bool install(const LocatorPlan& plan, const Result<std::shared_ptr<Locator>>& made);

 private:
  static constexpr std::uint32_t kGone = ~0U;
  struct Entry {
    std::shared_ptr<Locator> locator;
    std::vector<std::uint32_t> segments;  // By part, or kGone.
    std::uint32_t live_stretches = 0;
    std::vector<Range> key_ranks;  // Of those segments together.
  };

  template <class Test>
  void remove_if(Test test);
  void refresh(const Layout& layout);

  std::shared_ptr<const BlockHome> home_;
  std::vector<Entry> entries_;  // The smallest first.
  std::vector<Loose> loose_;
  std::vector<Range> loose_ranks_;
  bool stale_ = true;  // The last three are of an earlier layout.
  std::set<std::weak_ptr<const Block>, std::owner_less<>> wanted_;
  bool wished_ = false;
  std::weak_ptr<const void> making_;  // The ticket of the plan that is being carried out.
  bool used_ = false;                 // Since `used_at_`.
  Instant used_at_;
  Instant retry_at_;
};

}  // namespace th::rows
