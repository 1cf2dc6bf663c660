#include "shard/sums/top_schedule.h"

#include <gtest/gtest.h>

#include "base/limits.h"

namespace th::sums {
namespace {

using enum AuditSchedule::List;

// Asks each second, and lists when audits were due: of all rows or the latest, and with a ! if they were urgent.
class Transcript {
 public:
  std::string run(int seconds, AuditSchedule::List list, std::uint32_t keep = 20, bool succeeds = true) {
    std::string lines;
    for (const int end = second_ + seconds; second_ < end; ++second_) {
      const Instant now = Instant() + second_ * 1s;
      const auto scope = schedule_.take_due({{keep}}, list, now);
      if (!scope) continue;
      lines += fmt::format("{}{}{} ", second_, scope->is_recent ? 'l' : 'a', scope->is_urgent ? "!" : "");
      if (succeeds) schedule_.on_verdict(TopAudit(*scope, Limits()), list == none, now);
      if (succeeds && list == none) list = own;
    }
    return lines;
  }

  AuditSchedule& schedule() { return schedule_; }

 private:
  AuditSchedule schedule_{10s, Instant()};
  int second_ = 0;
};

TEST(AuditSchedule, FollowsTheLatestRowsAndHeedsAPurgeAndALongerTop) {
  Transcript audits;
  EXPECT_EQ(audits.run(25, none), "0a! 10l 20l ");
  EXPECT_EQ(audits.run(15, outdated), "25a 35a ");
  EXPECT_EQ(audits.run(15, own, 100), "40a! 50l ");
}

TEST(AuditSchedule, AuditsAllRowsEverMoreRarely) {
  EXPECT_EQ(Transcript().run(1500, common), "0a! 80a 240a 560a 960a 1360a ");
}

TEST(AuditSchedule, AFilterWhoseSumsAreMadeWaitsForSpareTime) {
  Transcript audits;
  audits.schedule().note_sums_made();
  EXPECT_EQ(audits.run(100, common), "0a 80a ");
}

TEST(AuditSchedule, BacksOffWhileAuditsFail) {
  EXPECT_EQ(Transcript().run(40, none, 20, /*succeeds=*/false), "0a! 1a! 2a! 4a! 8a! 16a! 32a! ");
}

}  // namespace
}  // namespace th::sums
