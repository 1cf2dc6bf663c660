#include "shard/tree/sweep.h"

#include <deque>

#include "base/check.h"

namespace th::slices {
namespace {

// Handing a turn to a worker and back can take a millisecond on a busy host. The count serves where no time passes.
constexpr Duration kLeastTurn = 2ms;
constexpr int kMostLeavesOfATurn = 16;

// An errand during one turn. After an error it does nothing more.
class Maker {
 public:
  Maker(Shelf& shelf, const Errand& errand, rows::PassingPages& pages) : errand_(errand) {
    const Instant now = shelf.env.loop.now();
    scope_ = {errand.timeline, errand.timeline->catch_up({}, errand.family->columns(), now)};
    if (!scope_.moment) return;
    sums_.emplace(shelf, scope_,
                  WindowSum::Setup{.family = *errand.family,
                                   .program = *errand.program,
                                   .budget = errand.family->job().budget,
                                   .deadline = now + shelf.env.limits.longest_deadline,
                                   .shared_pages = &pages,
                                   .stands_by = errand.stands_by});
    if (errand.abridges && !sums_->abridge(scope_, errand.window)) sums_.reset();
  }

  bool makes_the_same(const Maker& other) const {
    return errand_.family == other.errand_.family && errand_.abridges == other.errand_.abridges;
  }

  // Some of the leaf's children, which follow those of the last call.
  void read(const Scope& scope, Range leaf, std::span<const Range> children, double child_rows) {
    if (!sums_) return;
    if (children.front().min == leaf.min) fine_ = sums_->wants_fine_slices(child_rows);
    const auto read_all = [&]() -> Result<> {
      if (!fine_) return read_part(scope, leaf, children.front() | children.back());
      TH_PROBE("slices.leaf_made_finely");
      for (const Range child : children) TH_TRY(read_part(scope, child, child));
      return {};
    };
    if (!read_all()) sums_.reset();
  }

  std::optional<WindowSum::Stall> next_leaf() {
    return sums_ && !sums_->prepare(scope_, errand_.window) ? sums_->stall() : std::nullopt;
  }

 private:
  Result<> read_part(const Scope& scope, Range slice, Range part) {
    if (part.min == slice.min) {
      if (auto begun = TH_TRY(sums_->begin_leaf(scope, slice))) rows_.emplace(*std::move(begun));
    }
    if (!rows_) return {};
    TH_TRY(rows_->read(std::array{Reading{errand_.family->job().inputs[0], scope.moment->members(), {}, {part}}}));
    if (part.max < slice.max) return {};
    TH_TRY(sums_->end_leaf(scope, slice, *rows_));
    rows_.reset();
    return {};
  }

  const Errand& errand_;
  bool fine_ = false;  // It makes the children, from which the leaf then follows.
  Scope scope_;
  std::optional<WindowSum> sums_;
  std::optional<RowSum> rows_;  // Of the slice that it is making.
};

// In order. A slice that cannot be divided is its own child.
std::vector<Range> children_of(const Moment& moment, Range slice) {
  const Level level = level_within(length(slice));
  if (!moment.ordered() || level == 0) return {slice};
  std::vector<Range> children{slice_at(slice.min, level - 1) & slice};
  while (children.back().max < slice.max) children.push_back(slice_at(children.back().max + 1, level - 1) & slice);
  return children;
}

void make_leaf(Shelf& shelf, const WindowSum::Stall& stall, std::span<const Errand> errands, std::deque<Maker>& makers,
               rows::PassingPages& pages) {
  Scope scope{stall.timeline};
  for (const Errand& errand : errands) {
    scope.moment = stall.timeline->catch_up({}, errand.family->columns(), shelf.env.loop.now());
    if (!scope.moment) return;
  }
  std::vector<Maker*> distinct;
  for (Maker& maker : makers) {
    if (std::ranges::none_of(distinct, [&](Maker* other) { return maker.makes_the_same(*other); }))
      distinct.push_back(&maker);
  }
  if (distinct.size() > 1) TH_PROBE("slices.leaf_shared");
  const std::vector<Range> children = children_of(*scope.moment, stall.leaf);
  const auto count = static_cast<double>(children.size());
  const auto together = static_cast<std::size_t>(
      distinct.size() > 1 ? std::clamp(count * shelf.sizes.shared / stall.rows, 1.0, count) : count);
  for (std::size_t first = 0; first < children.size(); first += together) {
    const auto part = std::span(children).subspan(first, std::min(together, children.size() - first));
    for (Maker* maker : distinct) maker->read(scope, stall.leaf, part, stall.rows / count);
    pages.clear();
  }
}

}  // namespace

Swept sweep(Shelf& shelf, std::optional<WindowSum::Stall> leaf, std::span<const Errand> errands) {
  const Instant began = shelf.env.loop.now();
  rows::PassingPages pages(rows::PassingPages::Holding::until_cleared);
  std::deque<Maker> makers;
  for (const Errand& errand : errands) {
    makers.emplace_back(shelf, errand, pages);
    pages.clear();
  }
  Swept swept{std::vector<std::optional<WindowSum::Stall>>(errands.size())};
  for (int leaves = 1;; ++leaves) {
    if (leaf) {
      make_leaf(shelf, *leaf, errands, makers, pages);
      swept.rows += leaf->rows;
    }
    for (std::size_t at = 0; at < errands.size(); ++at) {
      swept.next[at] = makers[at].next_leaf();
      pages.clear();
    }
    leaf = swept.next[0];
    const bool in_step = leaf && std::ranges::count(swept.next, leaf) == std::ssize(errands);
    if (!in_step || leaves == kMostLeavesOfATurn || shelf.env.loop.now() - began >= kLeastTurn) return swept;
  }
}

}  // namespace th::slices
