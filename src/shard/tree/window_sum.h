#pragma once

#include "shard/tree/sheet_sum.h"

namespace th::slices {

// More slices than one turn may make.
struct Lack {
  struct In {
    Moment::Member member;
    Wanted wanted;
  };

  std::shared_ptr<Family> family;
  std::vector<In> partitions;
};

// One worker's turn at the partial of a window in some partitions. It moves the kept sum of a window that is nearly the
// same, or else adds the window up from sheets and from the partitions' trees. One thread.
class WindowSum {
 public:
  struct Setup {
    std::shared_ptr<Family> family;
    Scope scope;  // Without a timeline, it takes only the partitions' trees, and counts the rows of each.
    Range window;
    std::span<const abi::Rank> ranks;
    Proof proof = Proof::alone;
    bool defers = false;        // It rather waits for the Builder than reads long edges.
    std::string_view forecast;  // Other hosts' keys may be among its leaders.
  };

  struct Rows {
    std::uint64_t matching = 0;
    std::uint64_t read = 0;
  };

  // The work outlives it.
  WindowSum(Work& work, Setup setup);

  // If it is abridged, its winners are clear. After an error, either lack() is set or the window cannot be had this
  // way.
  Result<Shared> sum();
  // It also renews the kept sum, which is then exact for the forecast's keys.
  Result<Shared> whole();

  std::optional<Lack>& lack() { return lack_; }
  bool lacks_ladders() const { return lacks_ladders_; }
  // By member, if the scope has no timeline.
  std::span<const Rows> rows() const { return rows_; }

 private:
  struct Plan {
    std::vector<Terms> of_members;  // Empty if the sheets have it all.
    Terms of_sheets;
    double unsliced_rows = 0;
  };

  Shared find_kept();
  double rows_between(Range other) const;
  Result<Shared> move_kept(const Shared& old, double most_changes);
  Result<Shared> add_afresh();
  Result<> add_between(Range orders, Terms& terms);
  double least_rows_for_ladders() const;
  Result<Plan> plan(const std::shared_ptr<Family>& family, Using slices);
  Result<std::unique_ptr<Total>> add_up(Plan plan, const std::shared_ptr<Family>& family, Using slices);
  Result<Shared> settle_whole(Total& total);
  // It may have only the leaders if those suffice, and are clear.
  enum class Needs : std::uint8_t { leaders, all_keys };
  Result<std::unique_ptr<Total>> whole_total(Needs needs);
  Result<std::unique_ptr<Total>> add_up_whole(Plan plan, const std::shared_ptr<Family>& family, Using slices,
                                              Needs needs);
  bool proves_itself(const Slice& leaders) const;
  // Each call goes through all the keys of its sum, so that lists as few as a leaf, unless sheets learn from it.
  Cut cut() const { return {.is_brief = !takes_sheets_, .forecast = setup_.forecast}; }
  bool is_clear(const Slice& slice) const;
  Shared keep(Slice slice);

  Work& work_;
  Shelf& shelf_;
  const Setup setup_;
  const Moment& moment_;
  const Form& form_;
  Range window_;  // Without an end that no row lies beyond.
  SliceStore::Key key_;
  std::uint64_t key_width_ = 1;  // Its ends are multiples of this.
  bool has_crossed_ = false;     // The kept sum was under another key.
  SheetSum sheets_;
  std::vector<Wanted> wanted_;  // By member, and then for the sheets. Empty if no key is.
  bool subtracts_ = false;      // At the edges of trees.
  bool takes_sheets_ = false;   // For all of the window.
  bool visited_ = false;        // Some plan has taken the partitions' trees.
  bool lacks_ladders_ = false;
  std::optional<Lack> lack_;
  std::vector<Rows> rows_;
};

}  // namespace th::slices
