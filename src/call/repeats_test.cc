#include "call/repeats.h"

#include <gmock/gmock.h>

#include "fake/world.h"

namespace th {
namespace {

TEST(Repeats, AKeyThatWaitsIsKnownAtEveryDoorForASecond) {
  fake::World world(1);
  Repeats there(world.boot(NodeId(2)).loop, nullptr);
  Repeats here(world.boot(NodeId(1)).loop, [&](const std::vector<Repeats::Mark>& marks) { there.hear(marks); });
  for (Repeats::Mark mark = 0; mark < 20; ++mark) {
    EXPECT_FALSE(here.is_repeat(mark) || there.is_repeat(mark));
    here.note_waiting(mark);
    world.run_for(400ms);
    for (Repeats::Mark earlier = 0; earlier <= mark; ++earlier) {
      EXPECT_EQ(here.is_repeat(earlier), mark - earlier < 2);
      EXPECT_EQ(there.is_repeat(earlier), mark - earlier < 2);
    }
    here.note_waiting(mark);
  }
}

}  // namespace
}  // namespace th
