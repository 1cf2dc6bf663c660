#include "shard/tree/grain.h"

#include <bit>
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
constexpr std::ptrdiff_t kMostOnTheDisk = 128;
// Atoms have from a third of the grain up to all of it.
constexpr double kGrainOverAnAtom = 2;
// A year of 200,000 keys then takes 60 MB, and its edges a fifth of a second.
constexpr double kCoarserIfBulky = 3;
// A new grain costs new slices, so one that is off by less than this factor stays.
constexpr double kTolerance = 1.4;
// Coarser slices are added up from those that there are, but finer ones are made from rows.
constexpr double kToleranceIfSettled = 4;
// Uses count half as much after this long. The rarest families have about one a minute.
constexpr Duration kHalfLife = 5min;
// A host makes a year's slices in about this time, and a large menu of filters shows within seconds.
constexpr Duration kSettledAfter = 30s;
// A family may have been standing for only the last moment of a longer time.
constexpr Duration kLongestStep = 5s;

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

void Grain::age(Duration passed) {
  const std::lock_guard lock(mutex_);
  uses_ *= std::exp2(-std::chrono::duration<double>(passed) / kHalfLife);
  age_ = age_.load() + std::min(passed, kLongestStep);
}

bool Grain::is_settled() const { return age_.load() >= kSettledAfter; }

Grain::Memo Grain::memo() {
  const std::lock_guard lock(mutex_);
  if (!is_settled()) return {};
  return {static_cast<std::uint64_t>(rows()), std::bit_floor(static_cast<std::uint64_t>(uses_) + 1)};
}

void Grain::recall(Memo memo) {
  const std::lock_guard lock(mutex_);
  if (memo.uses == 0 || is_settled()) return;
  rows_ = static_cast<double>(memo.rows);
  uses_ += static_cast<double>(memo.uses);
  age_ = kSettledAfter;
}

void Grain::move_towards(double best_rows) {
  const double finer = is_settled() || is_bulky_ ? kToleranceIfSettled : kTolerance;
  if (best_rows > rows() * kTolerance || best_rows < rows() / finer) set(best_rows);
}

struct Grain::Claim {
  Grain* grain;
  double byte_rows;  // Its bytes in all, times the rows of an atom.
  double uses;
};

std::optional<double> Grain::apportion(std::span<Grain* const> grains, double budget_bytes, const Sizes& sizes) {
  std::vector<Claim> claims;
  double finest_bytes = 0;
  const bool are_few = std::ranges::count(grains, false, &Grain::is_bulky) <= kMostOnTheDisk;
  for (Grain* grain : grains) {
    const std::lock_guard lock(grain->mutex_);
    const double size_bytes = kEntryBytes + (grain->slice_bytes_ != 0 ? grain->slice_bytes_.load() : kUsualBytes);
    // One use more, since a family that is seldom asked has had too few to tell.
    const Claim& claim =
        claims.emplace_back(grain, kSlicesForAnAtom * size_bytes * grain->covered_rows_, grain->uses_ + 1);
    if (!grain->is_bulky_ && (!are_few || grain->slice_bytes_ != 0)) finest_bytes += claim.byte_rows / sizes.block;
  }
  const bool all_fit = finest_bytes * (are_few ? kShareOfGroups : 1) <= budget_bytes;
  if (!all_fit) TH_PROBE("slices.crowded");

  std::ranges::stable_sort(claims, std::greater(), &Claim::uses);
  std::vector<Claim> coarse;
  std::ptrdiff_t fine = 0;
  double fine_bytes = 0;
  double weight = 0;
  for (const Claim& claim : claims) {
    Grain& grain = *claim.grain;
    const bool stays = grain.rows() == 0 && grain.is_settled() && fine < kMostOnTheDisk && fine_bytes < budget_bytes;
    if (!grain.is_bulky_ && (all_fit || stays)) {
      grain.set(0);
      ++fine;
      fine_bytes += claim.byte_rows / sizes.block * kShareOfGroups;
    } else {
      weight += std::sqrt(coarse.emplace_back(claim).byte_rows * claim.uses);
    }
  }
  const double price = weight / std::max(budget_bytes - fine_bytes, budget_bytes / 2);
  for (const auto& [grain, byte_rows, uses] : coarse) {
    const double fitting = kGrainOverAnAtom * price * std::sqrt(byte_rows / uses);
    const bool has_leaves = fitting < kGrainOverAnAtom * sizes.leaf * (grain->rows() == 0 ? kTolerance : 1);
    grain->move_towards(grain->is_bulky_ ? std::clamp(fitting, sizes.turn / 2, kCoarserIfBulky * sizes.atom)
                        : has_leaves     ? 0
                                         : std::min(fitting, sizes.atom));
  }
  return all_fit ? std::optional(std::min(finest_bytes, budget_bytes)) : std::nullopt;
}

}  // namespace th::slices
