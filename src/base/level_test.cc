#include "base/level.h"

#include <gmock/gmock.h>

#include "base/codec.h"

namespace th {
namespace {

using testing::HasSubstr;

struct AtFirst {
  std::string name;
  int count = 0;
};
struct AtThird {
  std::string name;
  int count = 0;
  Since<2, std::string> note;
  Since<3, int> weight;
};

AtThird made_at(Level level, std::string note, int weight) {
  AtThird made{"tea", 0};
  made.note.set(level, std::move(note));
  made.weight.set(level, weight);
  return made;
}

TEST(Since, BeforeItsLevelTheBytesAreThoseOfTheOlderProgram) {
  EXPECT_EQ(encode(made_at(1, "hot", 7)), encode(AtFirst{"tea", 0}));
  EXPECT_EQ(*decode<AtThird>(encode(AtFirst{"tea", 3}))->weight, 0);
}

TEST(Since, EachFieldBeginsAtItsOwnLevel) {
  const AtThird second = decode<AtThird>(encode(made_at(2, "hot", 7))).value();
  EXPECT_EQ(*second.note, "hot");
  EXPECT_EQ(*second.weight, 0);
  EXPECT_FALSE(decode<AtFirst>(encode(second)));
}

TEST(Since, AFieldKeepsItsPlaceBeforeALaterOne) {
  const AtThird third = decode<AtThird>(encode(made_at(3, "", 7))).value();
  EXPECT_EQ(*third.note, "");
  EXPECT_EQ(*third.weight, 7);
}

TEST(Level, AProgramSaysWhetherItIsTooOldOrTooNew) {
  const Release program{"0.9.0", 2, 3};
  EXPECT_THAT(check_level(program, 1, "it").error().detail, HasSubstr("too new"));
  EXPECT_TRUE(check_level(program, 2, "it"));
  EXPECT_TRUE(check_level(program, 3, "it"));
  EXPECT_THAT(check_level(program, 4, "it").error().detail, HasSubstr("too old"));
}

}  // namespace
}  // namespace th
