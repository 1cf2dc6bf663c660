#pragma once

// Puts the keys of a top in the order that was declared for it. It is no template, so a service compiles it once.

#include <algorithm>
#include <vector>

#include "tallyhost/abi/rank.h"

namespace tallyhost::detail {

// All that was declared for one top. Columns count through the windows, as in abi::Plan::windows.
struct Declaration {
  abi::Ordering ordering;  // Its `keep` is of the keys after those that are skipped.
  std::uint32_t skip = 0;
  std::uint32_t windows = 1;  // It names none beyond so many.
  bool names_sparse = false;  // Only the guest can tell the value of a sketch or a sum of doubles.

  // How many of each group's best keys it takes to answer.
  std::uint32_t depth() const {
    return static_cast<std::uint32_t>(std::min<std::uint64_t>(std::uint64_t{ordering.keep} + skip, abi::kKeepAll));
  }
  bool has_one_list() const { return ordering.conditions.empty() && ordering.group.empty(); }
  // Whether an abi::Rank can say it.
  bool is_plain() const {
    return has_one_list() && ordering.formula == abi::Formula::first && ordering.first == 0 && !ordering.ascending;
  }
  bool names(std::uint32_t column) const {
    for (const abi::Condition& condition : ordering.conditions) {
      if (condition.column == column) return true;
    }
    return column == ordering.first || column == ordering.second;
  }
};

class Podium {
 public:
  explicit Podium(const Declaration& declared) : declared_(declared) {}

  // A key is a number or bytes, which outlive this object. `values` are by column, and only the named ones are read.
  [[gnu::noinline]] void enter(std::uint32_t row, std::int64_t number, std::string_view bytes,
                               const abi::Int128* values) {
    const abi::Ordering& ordering = declared_.ordering;
    for (const abi::Condition& condition : ordering.conditions) {
      if (!abi::passes(condition, values[condition.column])) return;
    }
    const Entrant entrant{abi::score_of(ordering, values[ordering.first], values[ordering.second]),
                          abi::group_of(ordering.group, bytes), bytes, number, row};
    if (ordering.group.empty() && heap_.size() == declared_.depth()) {
      if (!comes_first(entrant, heap_.front())) return;
      std::pop_heap(heap_.begin(), heap_.end(), comes_first);
      heap_.pop_back();
    }
    heap_.push_back(entrant);
    std::push_heap(heap_.begin(), heap_.end(), comes_first);
  }

  // The rows to be listed: by group, and in each by rank.
  [[gnu::noinline]] std::vector<std::uint32_t> winners() && {
    std::sort_heap(heap_.begin(), heap_.end(), comes_first);
    std::vector<std::uint32_t> rows;
    for (std::size_t at = 0, place = 0; at < heap_.size(); ++at, ++place) {
      if (at != 0 && heap_[at].group != heap_[at - 1].group) place = 0;
      if (place >= declared_.skip && place < declared_.depth()) rows.push_back(heap_[at].row);
    }
    return rows;
  }

 private:
  struct Entrant {
    abi::Score score;
    std::string_view group;
    std::string_view bytes;
    std::int64_t number;
    std::uint32_t row;
  };

  [[gnu::noinline]] static bool comes_first(const Entrant& a, const Entrant& b) {
    if (a.group != b.group) return a.group < b.group;
    if (const auto order = a.score <=> b.score; std::is_neq(order)) return std::is_gt(order);
    return a.number != b.number ? a.number < b.number : a.bytes < b.bytes;
  }

  const Declaration& declared_;
  std::vector<Entrant> heap_;  // The last to be listed is on top.
};

}  // namespace tallyhost::detail
