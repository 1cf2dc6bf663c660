#include "shard/tree/standing.h"

#include <algorithm>

namespace th {
namespace {

// A success takes one off, so a family rests if more than a third of its orders run again.
constexpr std::uint32_t kSetback = 3;
constexpr std::uint32_t kMostSetbacks = 96;
constexpr std::uint32_t kSetbacksAfterRest = 80;
// Leaders get this many times the buckets, if learning the right keys has not been enough.
constexpr std::uint32_t kSetbacksBeforeFiner = 8;
constexpr std::uint32_t kFiner = 4;

}  // namespace

void Standing::succeed() {
  const std::lock_guard lock(mutex_);
  if (setbacks_ > 0 && setbacks_ < kMostSetbacks) --setbacks_;
}

void Standing::set_back() {
  const std::lock_guard lock(mutex_);
  setbacks_ = std::min(setbacks_ + kSetback, kMostSetbacks);
}

void Standing::give_up() {
  const std::lock_guard lock(mutex_);
  setbacks_ = kMostSetbacks;
}

bool Standing::take_rest() {
  const std::lock_guard lock(mutex_);
  if (setbacks_ < kMostSetbacks) return false;
  setbacks_ = kSetbacksAfterRest;
  return true;
}

void Standing::learn(std::string_view guest_output) {
  auto wiser = std::make_shared<LeaderHints>(*hints());
  wiser->learn(guest_output);
  const std::lock_guard lock(mutex_);
  if (setbacks_ >= kSetbacksBeforeFiner) wiser->fineness = kFiner;
  hints_ = std::move(wiser);
}

std::shared_ptr<const LeaderHints> Standing::hints() const {
  const std::lock_guard lock(mutex_);
  return hints_;
}

}  // namespace th
