#include "cli/develop/guest_compiler.h"

#include <gmock/gmock.h>

namespace th::develop {
namespace {

TEST(GuestCompiler, PrecompilesTheSdkOnlyIfNothingComesBeforeIt) {
  EXPECT_TRUE(starts_with_sdk("#include <tallyhost/service.h>\n"));
  EXPECT_TRUE(starts_with_sdk("// A service.\r\n \r\n#include <tallyhost/service.h>\r\n#define NDEBUG\n"));
  EXPECT_FALSE(starts_with_sdk(""));
  EXPECT_FALSE(starts_with_sdk("#define NDEBUG\n#include <tallyhost/service.h>\n"));
  EXPECT_FALSE(starts_with_sdk("/*\n#include <tallyhost/service.h>\n*/\n"));
  EXPECT_FALSE(starts_with_sdk("// This goes on \\\n#include <tallyhost/service.h>\n"));
}

TEST(GuestCompiler, ReadsEscapedNamesOfARule) {
  EXPECT_THAT(prerequisites("x: my\\ shop/a.cc \\\n  b\\#1.h c$$.h \\\n /d:e.h\n"),
              testing::ElementsAre("my shop/a.cc", "b#1.h", "c$.h", "/d:e.h"));
}

TEST(BuildKey, TellsWhereItsPartsEnd) {
  EXPECT_NE(BuildKey().add("ab").add("c").name(), BuildKey().add("a").add("bc").name());
}

}  // namespace
}  // namespace th::develop
