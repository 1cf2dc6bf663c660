#include "archive/audit.h"

#include <gtest/gtest.h>

#include "base/check.h"
#include "fake/disk.h"

namespace th::archive {
namespace {

// Two spans share a block and a segment. The audit begins with the earlier one.
Lack audit_with_damage_in(const std::string& damaged) {
  fake::Disk disk(0);
  FolderStore store(disk.files());
  const Head head{
      .spans = {{.base = Epoch(1), .end_segment = 2}, {.base = Epoch(2), .first_segment = 1, .end_segment = 3}},
      .segments = 3};
  for (std::uint64_t number = 0; number < head.segments; ++number)
    TH_CHECK(write(store, head.segment_name(number), Segment()));
  const auto block = [&](const std::string& name) {
    TH_CHECK(store.put("blocks/0/1/" + name, name));
    return CheckpointFile{name, name.size(), checksum(name)};
  };
  TH_CHECK(write(store, "bases/1", Base{{{}, {.files = {block("early"), block("shared")}}}}));
  TH_CHECK(write(store, "bases/2", Base{{{}, {.files = {block("shared")}}}}));
  TH_CHECK(store.put(damaged, "damaged"));

  Audit audit(/*seed=*/0);
  Lack lack;
  for (int step = 0; step < 3 && lack.what.empty(); ++step) lack = audit.step(store, head, {}).value();
  EXPECT_EQ(lack.what, damaged);
  EXPECT_EQ(lack.span, 0U);
  EXPECT_EQ(audit.find_first_whole(store, head, damaged), lack.spares_latest ? 1U : 2U);
  return lack;
}

TEST(Audit, KnowsThatTheLastSpanNeedsWhatItShares) {
  EXPECT_FALSE(audit_with_damage_in("blocks/0/1/shared").spares_latest);
  EXPECT_FALSE(audit_with_damage_in("logs/0/0/1").spares_latest);
}

TEST(Audit, AsksForNoBaseIfOnlyEarlierTimesAreLost) {
  EXPECT_TRUE(audit_with_damage_in("blocks/0/1/early").spares_latest);
  EXPECT_TRUE(audit_with_damage_in("logs/0/0/0").spares_latest);
  EXPECT_TRUE(audit_with_damage_in("bases/1").spares_latest);
}

}  // namespace
}  // namespace th::archive
