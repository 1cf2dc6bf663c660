#include "replica/forfeits.h"

#include "base/contains.h"

namespace th::replica {
namespace {

// A replica without a leader calls the other voters several times within either.
constexpr Duration kLeastSilence = 3s;
constexpr int kLeastSilentBeats = 20;

}  // namespace

void Forfeits::set_word(std::vector<Member> recorded, std::vector<Member> named, Instant now) {
  if (recorded == recorded_ && named == named_) return;
  recorded_ = std::move(recorded);
  named_ = std::move(named);
  std::erase_if(silences_,
                [&](const auto& one) { return !contains(recorded_, one.first) && !contains(named_, one.first); });
  for (const auto* members : {&recorded_, &named_}) {
    for (const Member member : *members) silences_.try_emplace(member, Silence{now});
  }
  changed_ = true;
}

void Forfeits::hear(Member member, Instant now) {
  const auto found = silences_.find(member);
  if (found != silences_.end()) changed_ |= std::exchange(found->second, Silence{now}).long_enough;
}

void Forfeits::tick(Instant now, Duration heartbeat) {
  const Duration needed = std::max(kLeastSilence, kLeastSilentBeats * heartbeat);
  // A node that was paused has not listened.
  const bool was_absent = now - std::exchange(ticked_at_, now) > needed / 2;
  for (auto& [member, silence] : silences_) {
    if (was_absent) silence.since = now;
    const bool long_enough = now - silence.since >= needed;
    changed_ |= std::exchange(silence.long_enough, long_enough) != long_enough;
  }
}

std::vector<Member> Forfeits::of(GroupId group) const {
  std::vector<Member> members = group == kCatalogGroup && !named_.empty() ? named_ : recorded_;
  std::erase_if(members, [&](Member member) { return !silences_.at(member).long_enough; });
  return members;
}

}  // namespace th::replica
