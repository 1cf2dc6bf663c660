#include "shard/tree/grain.h"

#include <cmath>

#include "base/check.h"

namespace th::slices {
namespace {

// What the store takes for an entry, beside its tallies.
constexpr double kEntryBytes = 320;
// Until a family has made a slice: that of a top.
constexpr double kUsualBytes = 3000;
constexpr double kSlicesInAMean = 16;
// A group has three children, so there is half a larger slice for each atom.
constexpr double kSlicesForAnAtom = 1.5;
constexpr double kShareOfGroups = 1 - 1 / kSlicesForAnAtom;
// The disk has room for the blocks and leaves of this many tops, so that only their groups need memory.
constexpr std::size_t kMostOnTheDisk = 128;
// Atoms have from a third of the grain up to all of it.
constexpr double kGrainOverAnAtom = 2;
// A year of 200,000 keys then takes 60 MB, and its edges a fifth of a second.
constexpr double kCoarserIfBulky = 3;
// A new grain costs new slices, so one that is off by less than this factor stays.
constexpr double kTolerance = 1.4;

}  // namespace

void Grain::note_use(double covered_rows) {
  const std::lock_guard lock(mutex_);
  ++uses_;
  cover(covered_rows);
}

void Grain::note_slice(std::size_t size_bytes) {
  const auto size = static_cast<double>(size_bytes);
  const std::lock_guard lock(mutex_);
  slice_bytes_ += (size - slice_bytes_) / (slice_bytes_ == 0 ? 1 : kSlicesInAMean);
}

void Grain::fade(double factor) {
  const std::lock_guard lock(mutex_);
  uses_ *= factor;
}

std::optional<double> Grain::apportion(std::span<Grain* const> grains, double budget_bytes, const Sizes& sizes) {
  struct Claim {
    double byte_rows;  // Its bytes in all, times the rows of an atom.
    double uses;
  };
  std::vector<Claim> claims;
  double finest_bytes = 0;
  double weight = 0;
  double bulky_weight = 0;
  const bool are_few = grains.size() <= kMostOnTheDisk;
  for (Grain* grain : grains) {
    const std::lock_guard lock(grain->mutex_);
    const double size_bytes = kEntryBytes + (grain->slice_bytes_ != 0 ? grain->slice_bytes_.load() : kUsualBytes);
    // One use more, since a family that is seldom asked has had too few to tell.
    const Claim& claim = claims.emplace_back(kSlicesForAnAtom * size_bytes * grain->covered_rows_, grain->uses_ + 1);
    if (!grain->is_bulky_ && (!are_few || grain->slice_bytes_ != 0)) finest_bytes += claim.byte_rows / sizes.block;
    (grain->is_bulky_ ? bulky_weight : weight) += std::sqrt(claim.byte_rows * claim.uses);
  }
  const bool all_fit = finest_bytes * (are_few ? kShareOfGroups : 1) <= budget_bytes;
  // Whole tallies get what is left, rather than cost all others their leaves.
  const double price = all_fit ? bulky_weight / std::max(budget_bytes - finest_bytes, budget_bytes / 2)
                               : (weight + bulky_weight) / budget_bytes;
  if (!all_fit) TH_PROBE("slices.crowded");
  for (std::size_t at = 0; at < grains.size(); ++at) {
    const double fitting = kGrainOverAnAtom * price * std::sqrt(claims[at].byte_rows / claims[at].uses);
    const double now = grains[at]->rows();
    const bool has_leaves = all_fit || fitting < kGrainOverAnAtom * sizes.leaf * (now == 0 ? kTolerance : 1);
    const double best = grains[at]->is_bulky_ ? std::clamp(fitting, sizes.turn / 2, kCoarserIfBulky * sizes.atom)
                        : has_leaves          ? 0
                                              : std::min(fitting, sizes.atom);
    if (best > now * kTolerance || best < now / kTolerance) grains[at]->set(best);
  }
  return all_fit ? std::optional(std::min(finest_bytes, budget_bytes)) : std::nullopt;
}

}  // namespace th::slices
