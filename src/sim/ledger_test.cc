#include "sim/ledger.h"

#include <gmock/gmock.h>

namespace th::sim {
namespace {

using testing::HasSubstr;

// Row 0 has mark 0, acknowledged. Row 1 has mark 1, still under way.
struct LedgerTest : testing::Test {
  LedgerTest() {
    ledger.begin_put(ledger.add_row(1), 7, 10);
    ledger.acknowledge(0);
    ledger.begin_put(ledger.add_row(2), 8, 20);
  }
  std::string judge(std::int64_t count, std::int64_t bits, std::vector<Answer::Total> top = {}) {
    ledger.check({.k = top.size()}, ledger.now(), {{{0, count, bits}}, top});
    return verdict.violation();
  }

  Verdict verdict;
  Ledger ledger{verdict};
};

TEST_F(LedgerTest, AWriteUnderWayMayAppearButNotVanishAgain) {
  EXPECT_EQ(judge(1, 0b01), "");
  EXPECT_EQ(judge(2, 0b11), "");
  EXPECT_THAT(judge(1, 0b01), HasSubstr("row 1"));
}

TEST_F(LedgerTest, TheLatestRowsMayLeaveOutOnlyEarlierOnes) {
  ledger.check({.k = 1, .form = Question::Form::latest}, ledger.now(), {.latest = {1}});
  EXPECT_EQ(verdict.violation(), "");
  ledger.check({.k = 1, .form = Question::Form::latest}, ledger.now(), {.latest = {0}});
  EXPECT_THAT(verdict.violation(), HasSubstr("row 1"));
}

TEST_F(LedgerTest, AShortListOfTheLatestRowsHasThemAll) {
  ledger.check({.k = 2, .form = Question::Form::latest}, ledger.now(), {.latest = {1}});
  EXPECT_THAT(verdict.violation(), HasSubstr("row 0"));
}

TEST_F(LedgerTest, EachGroupHasItsTop) {
  const Question question{.k = 1, .form = Question::Form::per_group};
  ledger.check(question, ledger.now(), {{{0, 2, 0b11}}, {{7, 10, 0}, {8, 20, 1}}});
  EXPECT_EQ(verdict.violation(), "");
  ledger.check(question, ledger.now(), {{{0, 2, 0b11}}, {{8, 20, 1}}});
  EXPECT_THAT(verdict.violation(), HasSubstr("top-K"));
}

TEST_F(LedgerTest, LabelsAreThoseOfTheRowsThatWereCounted) {
  ledger.begin_put(ledger.add_row(3), 0, 5);
  const Question question{.k = 1, .form = Question::Form::via};
  ledger.check(question, ledger.now(), {{{0, 3, 0b111}}, {{Answer::kNoLabel, 30}, {7, 5}}});
  EXPECT_EQ(verdict.violation(), "");
  ledger.check(question, ledger.now(), {{{0, 3, 0b111}}, {{Answer::kNoLabel, 35}}});
  EXPECT_THAT(verdict.violation(), HasSubstr("by label"));
}

TEST_F(LedgerTest, AWriteThatWasAbsentAfterItsDeadlineMustNotAppear) {
  ledger.pass_deadline(1);
  EXPECT_EQ(judge(1, 0b01), "");
  EXPECT_THAT(judge(2, 0b11), HasSubstr("not late"));
}

TEST_F(LedgerTest, AWriteThatWasAbsentOnlyBeforeItsDeadlineMayAppear) {
  EXPECT_EQ(judge(1, 0b01), "");
  ledger.pass_deadline(1);
  EXPECT_EQ(judge(2, 0b11), "");
}

TEST_F(LedgerTest, AnAcknowledgedWriteMustAppear) { EXPECT_THAT(judge(1, 0b10), HasSubstr("row 0")); }

TEST_F(LedgerTest, ARowCountedTwiceIsCaught) { EXPECT_THAT(judge(2, 0b10), HasSubstr("twice")); }

TEST_F(LedgerTest, AReplacedVersionMustNotAppear) {
  ledger.begin_put(0, 7, 11);
  EXPECT_EQ(judge(1, 0b001), "");
  ledger.acknowledge(0);
  EXPECT_THAT(judge(1, 0b001), HasSubstr("row 0"));
}

TEST_F(LedgerTest, ADeletedRowMustNotAppear) {
  ledger.begin_delete(0);
  ledger.acknowledge(0);
  EXPECT_THAT(judge(1, 0b01), HasSubstr("row 0"));
}

TEST_F(LedgerTest, TheTopMustMatchTheRowsCounted) {
  EXPECT_EQ(judge(2, 0b11, {{8, 20}}), "");
  EXPECT_THAT(judge(2, 0b11, {{7, 10}}), HasSubstr("top-K"));
}

}  // namespace
}  // namespace th::sim
