#include "raft/log.h"

#include "base/check.h"
#include "base/codec.h"

namespace th::raft {

Entry Entry::of(Term term, bool is_membership, Bytes bytes) {
  const auto size_bytes = static_cast<std::uint32_t>(bytes.size());
  return Entry{term, is_membership, size_bytes, std::make_shared<const Bytes>(std::move(bytes))};
}

Log::Log(Position base, Configuration configuration)
    : base_(base), last_(base), configurations_{std::move(configuration)} {}

std::size_t Log::offset_of(LogIndex index) const {
  TH_CHECK(index > base_.index && index <= last_index());
  return index.value - base_.index.value - 1;
}

std::uint64_t Log::weight_at(LogIndex index) const {
  if (index >= last_.index) return last_weight_;
  return index <= base_.index ? base_weight_ : slots_[offset_of(index)].weight_so_far;
}

Position Log::position(LogIndex index) const {
  if (index == last_.index) return last_;
  return index == base_.index ? base_ : Position{at(index).term, index};
}

bool Log::contains(Position wanted) const {
  return wanted.index >= base_.index && wanted.index <= last_index() && position(wanted.index) == wanted;
}

LogIndex Log::last_within(Position bound) const {
  const auto end =
      std::ranges::partition_point(slots_, [&](const Slot& slot) { return slot.entry.term <= bound.term; });
  const LogIndex by_term(base_.index.value + static_cast<std::uint64_t>(end - slots_.begin()));
  return std::max(base_.index, std::min(by_term, bound.index));
}

const Configuration& Log::configuration_at(LogIndex index) const {
  std::size_t which = configurations_.size() - 1;
  while (which > 0 && configurations_[which].index > index) --which;
  return configurations_[which];
}

void Log::append(Entry entry) {
  const LogIndex index = last_index().next();
  if (entry.is_membership) {
    auto members = decode<Membership>(*entry.payload);
    TH_CHECK(members.has_value());
    configurations_.push_back({index, *std::move(members)});
  }
  if (entry.payload) {
    cached_bytes_ += entry.size_bytes;
  } else {
    cached_after_ = index;
  }
  last_ = {entry.term, index};
  last_weight_ += entry.size_bytes + kEntryOverheadBytes;
  slots_.push_back({std::move(entry), last_weight_});
}

void Log::drop_payload(Entry& entry) {
  if (entry.payload) cached_bytes_ -= entry.size_bytes;
  entry.payload.reset();
}

void Log::truncate_from(LogIndex index) {
  TH_CHECK(index > base_.index);
  const Position kept = position(before(index));
  last_weight_ = weight_at(kept.index);
  for (; last_.index > kept.index; last_.index = before(last_.index)) {
    drop_payload(slots_.back().entry);
    slots_.pop_back();
  }
  last_ = kept;
  while (configurations_.back().index >= index) configurations_.pop_back();
  evicted_through_ = std::min(evicted_through_, last_index());
  cached_after_ = std::min(cached_after_, last_index());
}

void Log::compact_through(LogIndex index) {
  while (base_.index < index) {
    Slot& first = slots_.front();
    base_ = {first.entry.term, base_.index.next()};
    base_weight_ = first.weight_so_far;
    drop_payload(first.entry);
    slots_.pop_front();
  }
  while (configurations_.size() > 1 && configurations_[1].index <= index)
    configurations_.erase(configurations_.begin());
}

void Log::evict(LogIndex through, Place synced, std::uint64_t kept_bytes) {
  evicted_through_ = std::max(evicted_through_, base_.index);
  while (evicted_through_ < std::min(through, last_index()) && (kept_bytes == 0 || cached_bytes_ > kept_bytes)) {
    Entry& entry = slots_[offset_of(evicted_through_.next())].entry;
    if (entry.place >= synced) break;
    drop_payload(entry);
    evicted_through_ = evicted_through_.next();
  }
  cached_after_ = std::max(cached_after_, evicted_through_);
}

void Log::refill(Position position, std::shared_ptr<const Bytes> payload) {
  if (position.index <= base_.index || !contains(position)) return;
  Entry& entry = slots_[offset_of(position.index)].entry;
  if (entry.payload) return;
  entry.payload = std::move(payload);
  cached_bytes_ += entry.size_bytes;
  evicted_through_ = std::min(evicted_through_, before(position.index));
}

bool Log::cached_from(LogIndex index) const {
  for (; index <= cached_after_; index = index.next()) {
    if (!at(index).payload) return false;
  }
  return true;
}

}  // namespace th::raft
