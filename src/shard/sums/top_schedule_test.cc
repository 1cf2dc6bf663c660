#include "shard/sums/top_schedule.h"

#include <gtest/gtest.h>

#include "base/limits.h"

namespace th::sums {
namespace {

using enum AuditSchedule::List;

Menu::Item item(std::uint8_t filter, std::uint32_t keep = 20) {
  MenuItem made{.key = {.filters = {filter}}, .job = {.inputs = {{}}, .ranks = {{keep}}}};
  if (filter != 0) made.job.inputs[0].filters.emplace_back();
  return std::make_shared<const MenuItem>(std::move(made));
}

// Asks each second, and lists the audits that were due: when, of which reach, and with which filters.
class Transcript {
 public:
  std::string run(int seconds, const std::vector<Menu::Item>& items, AuditSchedule::List list, bool succeeds = true) {
    std::string lines;
    for (const int end = second_ + seconds; second_ < end; ++second_) {
      const Instant now = Instant() + second_ * 1s;
      const auto scope = schedule_.take_due(items, list, now);
      if (!scope) continue;
      lines += fmt::format("{}{}:", second_, "rne"[std::to_underlying(scope->reach)]);
      for (const Menu::Item& each : scope->items) lines += std::to_string(each->key.filters[0]);
      lines += ' ';
      if (succeeds) schedule_.on_verdict(TopAudit(*scope, Limits()), list == none, now);
      if (succeeds && list == none) list = usual;
    }
    return lines;
  }

 private:
  AuditSchedule schedule_{10s, Instant()};
  int second_ = 0;
};

TEST(AuditSchedule, ListsFirstThenNewFiltersThenTheLatestRowsInTurn) {
  Transcript audits;
  std::vector items{item(1), item(0), item(2), item(3), item(4)};
  EXPECT_EQ(audits.run(25, items, none), "0e:01 1n:0234 10r:0123 20r:0412 ");
  items.push_back(item(5));
  EXPECT_EQ(audits.run(5, items, usual), "25n:05 ");
  EXPECT_EQ(audits.run(15, {item(0)}, from_before_purge), "30e:0 40e:0 ");
  EXPECT_EQ(audits.run(5, {item(0), item(1, 100)}, usual), "45e:01 ");
}

TEST(AuditSchedule, AuditsAllRowsEverMoreRarely) {
  std::string whole;
  Transcript audits;
  for (int second = 0; second < 1500; ++second) {
    if (const std::string line = audits.run(1, {item(0)}, usual); line.contains('e')) whole += line;
  }
  EXPECT_EQ(whole, "10e:0 90e:0 250e:0 570e:0 970e:0 1370e:0 ");
}

TEST(AuditSchedule, BacksOffWhileAuditsFailAndThenKeepsToTheFilter) {
  EXPECT_EQ(Transcript().run(40, {item(7)}, none, /*succeeds=*/false), "0e:07 1e:7 2e:7 4e:7 8e:7 16e:7 32e:7 ");
}

}  // namespace
}  // namespace th::sums
