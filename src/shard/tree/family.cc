#include "shard/tree/family.h"

#include <cmath>

#include "base/codec.h"
#include "shard/tree/ladder.h"

namespace th::slices {
namespace {

// A door starts this many calls of a route at once.
constexpr std::size_t kMostKeptWhole = 64;
// Times the overruns in a row. Each costs one call its deadline.
constexpr Duration kRestAfterAnOverrun = 1min;
// A file is read again only for slices that were evicted.
constexpr Duration kBetweenLoads = 10s;
// Leaders come from slices of at least this share of the largest, so that they follow the data.
constexpr std::uint64_t kLeadersFromOneIn = 4;
constexpr double kVisitsInAMean = 16;
// Under a rare filter, one window may be flat by chance.
constexpr int kTimesFlat = 3;
constexpr Duration kFlatFor = 1min;

// Sizes go up by a factor of eight.
int size_of(double rows) { return std::ilogb(rows + 1) / 3; }

}  // namespace

std::shared_ptr<Family> Family::whole() {
  const std::lock_guard lock(mutex_);
  if (whole_) return whole_;
  auto form = std::make_shared<Form>(*is_.form);
  std::ranges::fill(form->listed, 0);
  form->abridges_any = form->abridges_local = false;
  Identity twin{is_.id + 1,  {},      sha256(encode(is_.function)), is_.filters, std::move(form), is_.input,
                is_.columns, is_.axis};
  if (twin.axis) twin.axis->wider = twin.axis->wider->whole();
  return whole_ = std::make_shared<Family>(std::move(twin));
}

void Family::list_grains(std::vector<Grain*>& grains) {
  const std::lock_guard lock(mutex_);
  if (!is_flat_throughout()) grains.push_back(&grain_);
  if (whole_) grains.push_back(&whole_->grain_);
}

void Family::note_overrun(Instant began, Instant ended) {
  const std::lock_guard lock(mutex_);
  if (began < std::exchange(overran_at_, ended)) return;
  if (const int overruns = ++overruns_; overruns > 1) rests_until_ = ended + overruns * kRestAfterAnOverrun;
}

rows::Range Family::being_built() const {
  const std::lock_guard lock(mutex_);
  return being_built_;
}

void Family::note_chore(int change, rows::Range window) {
  const std::lock_guard lock(mutex_);
  chores_ += change;
  being_built_ = chores_ > 0 ? being_built_ | window : rows::Range();
}

void Family::note_visit(std::uint64_t number) {
  const std::uint64_t last = last_visit_.exchange(number);
  if (last != 0 && last < number)
    visits_apart_ += (static_cast<double>(number - last) - visits_apart_) / kVisitsInAMean;
}

bool Family::wants_ladders() const {
  return visits_apart_ < kMostVisitsApart && wants_leaves() && Ladder::suits(form());
}

void Family::keep_whole(rows::Range window) {
  const std::lock_guard lock(mutex_);
  if (kept_whole_.size() == kMostKeptWhole) kept_whole_.pop_front();
  kept_whole_.push_back(window);
}

bool Family::keeps_whole(rows::Range window) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(kept_whole_,
                             [=](rows::Range each) { return each.min == window.min && each.max == window.max; });
}

bool Family::is_flat_throughout() const {
  const int times = flat_large_tops_;
  return times >= kTimesFlat || (times != 0 && is_.axis && is_.axis->wider->is_flat_throughout());
}

bool Family::is_flat(double rows, Instant now) const {
  if (is_flat_throughout()) return true;
  const std::lock_guard lock(mutex_);
  const auto found = flatness_.find(size_of(rows));
  return found != flatness_.end() && found->second.times >= kTimesFlat && now < found->second.at + kFlatFor;
}

void Family::note_flat(double rows, Instant now) {
  const std::lock_guard lock(mutex_);
  Flatness& flatness = flatness_[size_of(rows)];
  flatness = {std::min(flatness.times + 1, kTimesFlat), now};
}

void Family::note_clear(double rows) {
  const std::lock_guard lock(mutex_);
  flatness_.erase(size_of(rows));
}

std::shared_ptr<const Bytes> Family::leaders(PartitionId partition) const {
  const std::lock_guard lock(mutex_);
  const auto found = leaders_.find(partition);
  return found != leaders_.end() ? found->second.keys : nullptr;
}

void Family::note_slice(PartitionId partition, const Slice& slice) {
  if (partition != kSheets) grain_.note_slice(slice.tallies.size());
  if (!slice.abridged()) return;
  const std::lock_guard lock(mutex_);
  Leaders& leaders = leaders_[partition];
  leaders.most_rows = std::max(leaders.most_rows, slice.rows);
  if (slice.rows >= leaders.most_rows / kLeadersFromOneIn)
    leaders.keys = std::make_shared<const Bytes>(leaders_of(slice, form()));
}

bool Family::load_once(PartitionId partition, Instant now, absl::FunctionRef<void()> load) {
  const std::lock_guard lock(loading_);
  const auto [loaded, is_first] = loaded_.try_emplace(partition, now);
  if (!is_first && now < loaded->second + kBetweenLoads) return false;
  loaded->second = now;
  load();
  return true;
}

}  // namespace th::slices
