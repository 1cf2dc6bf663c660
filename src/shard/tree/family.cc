#include "shard/tree/family.h"

#include <cmath>

#include "base/check.h"
#include "base/codec.h"
#include "rows/column/predicate.h"

namespace th::slices {
namespace {

// An order that abridges in vain costs a round and whole tallies besides. So a failure weighs as much as 16 successes,
// two in a row stop the abridging, and it is tried again after some hundreds of orders.
constexpr int kDoubtOfAFailure = 256;
constexpr int kTrustOfASuccess = 16;
constexpr int kMostDoubt = 4 * kDoubtOfAFailure;
// Fine slices make edges four to six times shorter, and take as many times the memory. So a family needs several odd
// windows, and one in this many of the node's.
constexpr std::uint64_t kOddWindowsForFineSlices = 4;
constexpr std::uint64_t kMostFineFamilies = 16;
// Learnt keys lengthen every slice, so beyond this many times the buckets the rosters start afresh.
constexpr std::uint64_t kMostLearntKeysForABucket = 1;
// A new era costs all of a family's slices, which only a window of this many leaves is worth.
constexpr double kLeavesWorthAnEra = 16;
// Each step shrinks the ceiling about as much, and multiplies a slice's size. Beyond the last, the data counts as flat.
constexpr std::uint32_t kFinerBy = 4;
constexpr std::uint32_t kFinest = 16;
// A door starts this many calls of a route at once.
constexpr std::size_t kMostKeptWhole = 64;
// Times the overruns in a row. Each costs one call its deadline.
constexpr Duration kRestAfterAnOverrun = 1min;

}  // namespace

std::optional<Question> Question::of(const Job& job, const rows::Shape& shape, const Sizes& sizes) {
  const ScanSpec& input = job.inputs[0];
  Question question{.input = {input.table, input.columns}};
  if (!std::ranges::all_of(input.columns, [&](ColumnId id) { return shape.position_of(id).has_value(); })) return {};
  for (const BoundFilter& filter : input.filters) {
    const auto position = shape.position_of(filter.column);
    if (!position || !check_filter(shape.schema.columns[*position], filter.compare, filter.values)) return {};
    using enum abi::Compare;
    const bool bounds = std::ranges::count(std::array{lt, le, gt, ge}, filter.compare) > 0;
    const auto range = position == shape.order || bounds
                           ? rows::Predicate(shape, *position, filter.compare, filter.values).range()
                           : std::nullopt;
    if (range && position == shape.order) {
      question.window = question.window & *range;
      continue;
    }
    if (range && !range->empty() && shape.order && !question.threshold) {
      question.threshold = {question.input.filters.size(), *position, *range};
    }
    question.input.filters.push_back(filter);
  }
  question.ranks = job.ranks;
  for (abi::Rank& rank : question.ranks) rank.keep = Rosters::largest_like(rank.keep, sizes.buckets);
  question.name = question.name_for(job);
  return question;
}

Bytes Question::name_for(const Job& job) const {
  return encode(job.native) + encode(job.stage) + encode(job.args) + encode(ranks) + encode(input);
}

Family::Family(std::uint64_t id, const Job& job, const Question& question, const rows::Shape& shape, const Sizes& sizes)
    : id_(id),
      sizes_(sizes),
      job_{job.native,    job.flow, job.stage, job.args, {question.input}, job.budget, /*wants_receipt=*/false,
           question.ranks},
      rosters_(std::make_shared<const Rosters>(1, sizes.buckets)) {
  std::set<ColumnId> ids(question.input.columns.begin(), question.input.columns.end());
  for (const BoundFilter& filter : question.input.filters) ids.insert(filter.column);
  ids.insert(shape.order ? shape.schema.order_by : shape.schema.partition_by);
  for (std::uint32_t position = 0; position < shape.columns(); ++position) {
    if (ids.contains(shape.schema.columns[position].id)) columns_.push_back(position);
  }
}

std::size_t Family::octave(double rows) {
  return std::min(static_cast<std::size_t>(std::ilogb(std::max(rows, 1.0))), kOctaves - 1);
}

void Family::note_odd_window(std::uint64_t all) {
  if (odd_windows_++ == 0) all_odd_before_ = all - 1;
}

bool Family::deserves_fine_slices(std::uint64_t all) const {
  return odd_windows_ >= kOddWindowsForFineSlices && odd_windows_ * kMostFineFamilies + all_odd_before_ >= all;
}

void Family::note_overrun(Instant began, Instant ended) {
  const std::lock_guard lock(mutex_);
  if (began < overran_at_) return;
  overran_at_ = ended;
  if (const int overruns = ++overruns_; overruns > 1) rest_until(ended + overruns * kRestAfterAnOverrun);
}

void Family::keep_whole(rows::Range window) {
  const std::lock_guard lock(mutex_);
  if (kept_whole_.size() == kMostKeptWhole) kept_whole_.pop_front();
  kept_whole_.push_back(window);
}

bool Family::should_abridge(double rows, rows::Range window) {
  if (rows < sizes_.abridged) return false;
  const std::lock_guard lock(mutex_);
  const auto repeated = std::ranges::find_if(
      kept_whole_, [&](rows::Range each) { return each.min == window.min && each.max == window.max; });
  if (repeated != kept_whole_.end()) {
    kept_whole_.erase(repeated);
    return false;
  }
  int& doubt = doubts_[octave(rows)];
  const bool trusted = doubt <= kDoubtOfAFailure;
  doubt = std::max(doubt - (trusted ? kTrustOfASuccess : 1), 0);
  return trusted;
}

void Family::note_failure(double rows, Failure failure) {
  const std::lock_guard lock(mutex_);
  int& doubt = doubts_[octave(rows)];
  doubt = failure == Failure::mended ? std::min(doubt + kDoubtOfAFailure, kMostDoubt) : kMostDoubt;
  owes_lesson_ = owes_lesson_ || rows >= sizes_.leaf;
  if (rows >= sizes_.turn) abridges_long_ = false;
}

Family::Seeding Family::rosters_for(std::span<const PartitionId> partitions) {
  const std::lock_guard lock(mutex_);
  Seeding seeding{rosters_};
  if (std::ranges::equal(partitions, last_served_)) return seeding;
  // Only the leaders of a local top differ from partition to partition.
  const bool samples = sampled_.empty() || rosters_->has_local_top();
  for (const PartitionId partition : partitions) {
    if (samples ? !sampled_.contains(partition) : (sampled_.insert(partition), false)) {
      seeding.unsampled.push_back(partition);
    }
  }
  if (seeding.unsampled.empty()) last_served_.assign(partitions.begin(), partitions.end());
  return seeding;
}

void Family::seed(const Seeding& seeding, const SlicePartial& sample) {
  auto seeded = std::make_shared<const Rosters>(seeding.rosters->seeded(sample.views()));
  const std::lock_guard lock(mutex_);
  if (rosters_ != seeding.rosters) return;
  if (rosters_->empty() && !seeded->empty()) abridges_long_ = true;
  rosters_ = std::move(seeded);
  sampled_.insert(seeding.unsampled.begin(), seeding.unsampled.end());
}

// The cheapest change with which these tallies, abridged, would have had clear winners.
std::optional<Rosters> Family::better_rosters(const Rosters& old, const SlicePartial& whole,
                                              std::span<const abi::Rank> ranks, double rows) const {
  const auto suffice = [&](const Rosters& rosters) {
    const auto abridged = whole.abridged_by(rosters, job_.budget);
    return abridged && abridged->abridged() && abridged->has_clear_winners(ranks);
  };
  for (const auto lesson : {Rosters::Lesson::winners, Rosters::Lesson::leaders}) {
    if (lesson == Rosters::Lesson::leaders && suffice(old)) return std::nullopt;
    std::optional<Rosters> taught = old.taught(whole.views(), lesson);
    if (taught && taught->learnt_keys() <= kMostLearntKeysForABucket * old.buckets() && suffice(*taught)) return taught;
  }
  if (rows < kLeavesWorthAnEra * sizes_.leaf) return std::nullopt;
  for (std::uint32_t buckets = old.buckets(); buckets <= kFinest * sizes_.buckets; buckets *= kFinerBy) {
    if (Rosters fresh = Rosters(old.era() + 1, buckets).seeded(whole.views()); suffice(fresh)) return fresh;
  }
  return std::nullopt;
}

bool Family::learn(const SlicePartial& whole, std::span<const abi::Rank> ranks, double rows) {
  std::unique_lock lock(mutex_);
  if (rows < sizes_.leaf || !std::exchange(owes_lesson_, false)) return false;
  const auto old = rosters_;
  lock.unlock();
  std::optional<Rosters> better = better_rosters(*old, whole, ranks, rows);
  lock.lock();
  if (!better || rosters_ != old) return false;
  TH_PROBE("slices.leaders_learnt");
  if (better->era() != old->era()) {
    sampled_.clear();
    last_served_.clear();
  }
  rosters_ = std::make_shared<const Rosters>(*std::move(better));
  doubts_[octave(rows)] = 0;
  return true;
}

}  // namespace th::slices
