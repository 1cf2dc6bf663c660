#include "base/path.h"

#include <gmock/gmock.h>

namespace th {
namespace {

using testing::ElementsAre;
using testing::Optional;

TEST(Path, CapturesSegments) {
  EXPECT_THAT(match_path("/a/{x}/b/{y}", "/a/1/b/2"), Optional(ElementsAre("1", "2")));
  EXPECT_THAT(match_path("/", "/"), Optional(ElementsAre()));
  EXPECT_THAT(match_path("/a/{...}", "/a/b/c"), Optional(ElementsAre("/b/c")));
  EXPECT_THAT(match_path("/a/{...}", "/a"), Optional(ElementsAre("")));
}

TEST(Path, RefusesOtherShapes) {
  for (const char* path : {"", "a/1", "/a", "/a/", "/a//", "/a/1/", "/a/1/2", "/ab/1"}) {
    EXPECT_FALSE(match_path("/a/{x}", path)) << path;
  }
}

}  // namespace
}  // namespace th
