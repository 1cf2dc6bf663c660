#include "shard/recent/layer.h"

#include "base/memory_account.h"

namespace th::recent {
namespace {

// Sorting a row costs about as much as this many scans of it, and its sums as the next.
constexpr std::uint32_t kWishesForASheet = 6;
constexpr std::uint32_t kWishesForASeries = 3;
constexpr std::uint32_t kTaken = UINT32_MAX;
// Filters that never repeat would each leave a count of wishes.
constexpr std::size_t kMostSlots = 8192;

bool is_due(std::uint32_t& wishes, std::uint32_t enough, bool may_make) {
  if (wishes == kTaken) return false;
  wishes = std::min(wishes + 1, enough);
  if (wishes == enough && may_make) wishes = kTaken;
  return wishes == kTaken;
}

}  // namespace

Layer::Slot* Layer::slot_of(const Key& key) {
  if (const auto found = slots_.find(key); found != slots_.end()) return &found->second;
  if (slots_.size() == kMostSlots)
    absl::erase_if(slots_, [](const auto& each) { return each.second.wishes != kTaken; });
  return slots_.size() < kMostSlots ? &slots_[key] : nullptr;
}

Layer::Wished<Sheet::Shared> Layer::sheet(Part part, bool may_make) {
  const std::lock_guard lock(mutex_);
  Slot* const slot = slot_of(key_of(part));
  if (slot != nullptr && slot->sheet) return {&slot->sheet};
  return {.is_to_be_made = slot != nullptr && is_due(slot->wishes, kWishesForASheet, may_make)};
}

Layer::Wished<sums::Series> Layer::series(Part part, std::uint64_t family, bool may_make) {
  const std::lock_guard lock(mutex_);
  Slot* const slot = slot_of(key_of(part, family));
  if (slot != nullptr && slot->series.file) return {&slot->series};
  return {.is_to_be_made = slot != nullptr && is_due(slot->wishes, kWishesForASeries, may_make)};
}

const Sheet::Shared* Layer::put(Part part, Sheet::Shared sheet) {
  if (!sheet) return nullptr;
  size_bytes_ += sheet->size_bytes();
  const std::lock_guard lock(mutex_);
  return &(slots_.at(key_of(part)).sheet = std::move(sheet));
}

const sums::Series* Layer::put(Part part, std::uint64_t family, Result<sums::Series> series) {
  const std::lock_guard lock(mutex_);
  Slot& slot = slots_.at(key_of(part, family));
  if (!series) {
    if (series.error().code == Code::deadline || series.error().reason == kNoMemory) slot.wishes = 0;
    return nullptr;
  }
  size_bytes_ += series->file->size_bytes();
  return &(slot.series = *std::move(series));
}

}  // namespace th::recent
