#include "replica/deadlines.h"

#include <gtest/gtest.h>

#include <map>

#include "fake/random.h"

namespace th::replica {
namespace {

TEST(Deadlines, AgreeWithAListOfAllEntries) {
  fake::Random random(1);
  const auto any_instant = [&] { return Instant() + Duration(random.below(50)); };
  Deadlines deadlines;
  std::map<LogIndex, Instant> all;
  for (LogIndex last{1}; last.value < 5000; last = last.next()) {
    deadlines.add(last, all[last] = random.chance(0.2) ? Instant::max() : any_instant());
    if (random.chance(0.2)) {
      const LogIndex commit(last.value - random.below(std::min<std::uint64_t>(last.value, 12)));
      deadlines.forget_through(commit);
      all.erase(all.begin(), all.upper_bound(commit));
    }
    const Instant now = any_instant();
    LogIndex overdue;
    Instant earliest = Instant::max();
    for (const auto& [index, deadline] : all) {
      if (deadline <= now) overdue = index;
      earliest = std::min(earliest, deadline);
    }
    ASSERT_EQ(deadlines.last_overdue(now), overdue);
    ASSERT_EQ(deadlines.earliest(), earliest);
  }
}

}  // namespace
}  // namespace th::replica
