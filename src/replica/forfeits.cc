#include "replica/forfeits.h"

#include "base/contains.h"

namespace th::replica {
namespace {

// A replica without a leader calls the other voters several times within either.
constexpr Duration kLeastSilence = 3s;
constexpr int kLeastSilentBeats = 20;
constexpr int kCallsPerSilence = 10;
// Long enough for a rescue to wait out one silence, and then to ask its questions, which prolong it.
constexpr int kSilencesPerSearch = 3;

}  // namespace

void Forfeits::set_word(std::vector<Member> recorded, std::vector<std::vector<Member>> declarations,
                        std::vector<Member> named, Instant now) {
  if (recorded == recorded_ && declarations == declarations_ && named == named_) return;
  declarations_ = std::move(declarations);
  recorded_ = std::move(recorded);
  named_ = std::move(named);
  // All nodes get the word at about the same time, so their silences run side by side.
  seek(recorded_, now);
  seek(named_, now);
  changed_ = true;
}

bool Forfeits::is_sought(const Silence& silence, Instant now) const {
  return silence.sought_at && now - *silence.sought_at <= kSilencesPerSearch * needed_;
}

void Forfeits::seek(const std::vector<Member>& members, Instant now) {
  for (const Member member : members) {
    Silence& silence = silences_[member];
    if (!is_sought(silence, now)) hear_of(member, now);
    silence.sought_at = now;
  }
}

void Forfeits::hear(Member member, Instant now) {
  const auto found = silences_.find(member);
  if (found == silences_.end()) return;
  found->second.heard_at = now;
  hear_of(member, now);
}

void Forfeits::hear_of(Member member, Instant now) {
  const auto found = silences_.find(member);
  if (found == silences_.end()) return;
  found->second.since = now;
  changed_ |= std::exchange(found->second.long_enough, false);
}

bool Forfeits::was_heard_lately(Member member, Instant now) const {
  const std::optional<Instant>& heard_at = silences_.at(member).heard_at;
  return heard_at && now - *heard_at < needed_;
}

std::vector<Member> Forfeits::tick(Instant now, Duration heartbeat) {
  needed_ = std::max(kLeastSilence, kLeastSilentBeats * heartbeat);
  std::erase_if(silences_, [&](const auto& one) {
    return !is_sought(one.second, now) && !contains(recorded_, one.first) && !contains(named_, one.first);
  });
  // A node that was paused has not listened.
  const bool was_absent = now - std::exchange(ticked_at_, now) > needed_ / 2;
  std::vector<Member> to_call;
  for (auto& [member, silence] : silences_) {
    if (was_absent) silence.since = now;
    const bool long_enough = now - silence.since >= needed_;
    changed_ |= std::exchange(silence.long_enough, long_enough) != long_enough;
    if (now >= call_at_ && is_sought(silence, now)) to_call.push_back(member);
  }
  if (!to_call.empty()) call_at_ = now + needed_ / kCallsPerSilence;
  return to_call;
}

std::vector<Member> Forfeits::of(GroupId group) const {
  std::vector<Member> members = goes_by_named(group) ? named_ : recorded_;
  std::erase_if(members, [&](Member member) { return !is_silent(member); });
  return members;
}

std::vector<std::vector<Member>> Forfeits::declarations_for(GroupId group) const {
  if (goes_by_named(group)) return {named_};
  return declarations_;
}

}  // namespace th::replica
