#pragma once

#include "partial/bucket_bounds.h"
#include "partial/partial.h"
#include "partial/rosters.h"

namespace th {

// What a `row` stage made of some rows, in a form that adds up with that of other rows, and from which that of
// some of its rows can be taken away. Immutable, and safe from any thread.
//
// A large ranked tally may be *abridged*: it then lists only the keys of a roster, exactly, and bounds all others.
class SlicePartial {
 public:
  // The depths (see Partial) at which a function gives every key: tallied, or perhaps with one entry for each row.
  static constexpr std::uint32_t kTallied = abi::kKeepAll;
  static constexpr std::uint32_t kListed = kListRows;

  // Of no rows. It adds up with anything.
  SlicePartial() = default;
  // `guest_output` is untrusted, and was made at this depth. The result is of use only as a part of sum().
  static Result<SlicePartial> read(Bytes guest_output, std::uint32_t depth);

  // The parts are of different rows. With null `rosters` none of them is abridged, and neither is the sum. Otherwise
  // those that are abridged are of its era. An error may mean no more than that the sum cannot be had this way.
  static Result<SlicePartial> sum(std::span<const SlicePartial* const> parts, const Rosters* rosters,
                                  const abi::Budget& budget);

  // `removed` is a whole sum() over some of this one's rows, and `blank` one over no rows. Nothing if the outcome
  // cannot be told from them: a removed row may have held a minimum, a maximum, or the last of a key.
  Result<std::optional<SlicePartial>> minus(const SlicePartial& removed, const SlicePartial& blank,
                                            const Rosters* rosters, const abi::Budget& budget) const;

  std::span<const abi::TallyView> views() const { return tallies_ ? tallies_->views() : decltype(views())(); }
  bool abridged() const { return !bounds_.empty(); }
  // Whether it has so few keys that these rosters would leave it as it is.
  bool stays_whole(const Rosters& rosters) const;
  // Whether each abridged tally of this ranking has its winners far enough above its ceiling to prove a top.
  bool has_clear_winners(abi::Ranking ranking, std::span<const abi::Rank> ranks) const;
  bool has_clear_winners(std::span<const abi::Rank> ranks) const {
    return has_clear_winners(abi::Ranking::spanning, ranks) && has_clear_winners(abi::Ranking::local, ranks);
  }
  std::uint64_t size_bytes() const;

  // The same tallies, abridged by these rosters. It is not abridged itself.
  Result<SlicePartial> abridged_by(const Rosters& rosters, const abi::Budget& budget) const;

  // What it lists, and what that leaves out of `rows` rows. The caller adds Abridgement::whole.
  // It has cut no top to its `keep`, so it serves any ranks that keep all keys of the same tallies as its own.
  Result<Partial> listed(std::span<const abi::Rank> ranks) const;
  Abridgement abridgement(std::uint64_t rows) const;

 private:
  friend class TakenRows;
  class TallySum;
  enum class Origin : std::uint8_t { listed, tallied, summed };

  const BucketBounds* bounds_of(std::size_t position) const {
    return position < bounds_.size() && bounds_[position] ? &*bounds_[position] : nullptr;
  }

  std::shared_ptr<const Tallies> tallies_;
  std::vector<std::optional<BucketBounds>> bounds_;  // By tally, up to the last that is abridged.
  std::uint32_t edition_ = 0;                        // Of the rosters whose keys those list.
  Origin origin_ = Origin::summed;
};

}  // namespace th
