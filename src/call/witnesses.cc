#include "call/witnesses.h"

#include <algorithm>

#include "base/check.h"
#include "base/contains.h"
#include "base/limits.h"
#include "base/planted.h"
#include "call/prefetch.h"

namespace th {
namespace {

constexpr std::size_t kMostWords = 12;
constexpr std::uint64_t kRecentPolls = 3;  // With the one that is just leaving.

}  // namespace

Witnesses::Witnesses(Env& env, Fn<void(std::shared_ptr<Report>, bool)> release)
    : env_(env), release_(std::move(release)), first_poll_(env.loop.random() >> 1) {}

Witnesses::Slot& Witnesses::slot_of(PartitionId partition) {
  if (partition.value >= slots_.size()) slots_.resize(std::size_t{partition.value} + 1);
  return slots_[partition.value];
}

void Witnesses::take(const Testimony& testimony) {
  if (testimony.poll <= first_poll_ || testimony.poll > last_poll_) return;
  auto terms = unpack_terms(testimony.terms);
  if (!terms) return;
  for (const KnownTerms::Entry& entry : terms->entries) prefetch_all(slot_of(entry.partition));
  for (const KnownTerms::Entry& entry : terms->entries) {
    Slot& slot = slot_of(entry.partition);
    const Reign before = slot.latest;
    const bool leads = !entry.voters.empty();
    if (leads && std::pair(entry.term, testimony.poll) > std::pair(slot.latest.term, slot.led)) {
      if (entry.term != slot.latest.term) slot.former = std::exchange(slot.latest, {entry.term});
      slot.led = testimony.poll;
      slot.leader = entry.leader;
      slot.voters.assign(entry.voters.begin(), entry.voters.end());
    }
    note(slot, {terms->witness, entry.term, testimony.poll, entry.leader});
    count(slot);
    if (slot.latest.term != before.term || slot.latest.confirmed != before.confirmed) make_due(slot);
  }
}

bool Witnesses::is_heard(PartitionId partition) const {
  return partition.value < slots_.size() &&
         slots_[partition.value].latest.confirmed.value + kRecentPolls > last_poll_.value;
}

void Witnesses::make_due(Slot& slot) {
  std::ranges::move(slot.held, std::back_inserter(due_));
  slot.held.clear();
}

void Witnesses::hold(std::shared_ptr<Report> report, Opened poll, Instant now) {
  const Instant overdue_at = std::min(now + env_.limits.fence_patience, poll.at + env_.limits.give_up_host_after);
  due_.push_back({std::move(report), poll.id, overdue_at});
}

void Witnesses::note(Slot& slot, Word word) {
  auto known = std::ranges::find(slot.words, word.witness, &Word::witness);
  if (known == slot.words.end()) {
    if (slot.words.size() < kMostWords) return slot.words.push_back(word);
    known = std::ranges::min_element(slot.words, {}, &Word::poll);
  }
  if (word.poll > known->poll) *known = word;
}

void Witnesses::count(Slot& slot) {
  for (const Word& candidate : slot.words) {
    const PollId poll = std::min(candidate.poll, slot.led);
    if (poll <= slot.latest.confirmed) continue;
    const auto agrees = [&](const Word& word) {
      const bool follows = word.leader == slot.leader || planted(PlantedFault::outdated_leader);
      return follows && word.poll >= poll && word.term <= slot.latest.term && contains(slot.voters, word.witness);
    };
    if (2 * std::ranges::count_if(slot.words, agrees) > std::ssize(slot.voters)) slot.latest.confirmed = poll;
  }
}

std::optional<bool> Witnesses::judge(Held& held, Instant now) {
  for (; held.passed < held.report->covered.size() && !planted(PlantedFault::no_fence); ++held.passed) {
    const Covered& covered = held.report->covered[held.passed];
    const Slot& slot = slot_of(covered.partition);
    const Reign& reign = slot.latest.term == covered.epoch ? slot.latest : slot.former;
    if (reign.term == covered.epoch && reign.confirmed >= held.poll) continue;
    if (slot.latest.term <= covered.epoch && now < held.overdue_at) return std::nullopt;
    return false;
  }
  return true;
}

void Witnesses::review() {
  const Instant now = env_.loop.now();
  if (now >= first_overdue_at_) {
    first_overdue_at_ = Instant::max();
    for (Slot& slot : slots_) make_due(slot);
  }
  for (const Held& held : due_) prefetch_all(*held.report);
  for (const Held& held : due_) __builtin_prefetch(held.report->covered.data());
  for (Held& held : due_) {
    const std::optional<bool> passed = judge(held, now);
    if (!passed) {
      first_overdue_at_ = std::min(first_overdue_at_, held.overdue_at);
      slot_of(held.report->covered[held.passed].partition).held.push_back(std::move(held));
      continue;
    }
    if (*passed) {
      TH_PROBE("witnesses.passed");
    } else {
      TH_PROBE("witnesses.failed");
    }
    release_(std::move(held.report), *passed);
  }
  due_.clear();
}

}  // namespace th
