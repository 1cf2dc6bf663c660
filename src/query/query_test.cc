#include "query/query.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "query/run/row_stage.h"
#include "query/test_table.h"

namespace th::query {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using Integers = std::vector<std::int64_t>;

Prepared prepared(const std::string& sql) { return prepare_sql(sql).value(); }

TEST(Query, AScanGetsTheConditionsThatItCanApply) {
  const abi::Plan plan = prepared(
                             "select count(*) from t where e::date = '1970-01-02' and f > 1.005 and a in (3, 1, 3) and "
                             "not b = 'x' and (g = 1 or d)")
                             .plan;
  using enum abi::Compare;
  EXPECT_EQ(plan.keys, abi::Values(Integers{1, 3}));
  EXPECT_THAT(plan.filters[0], ElementsAre(FieldsAre("b", ne, abi::Values(std::vector<std::string>{"x"})),
                                           FieldsAre("e", ge, abi::Values(Integers{86'400'000'000})),
                                           FieldsAre("e", le, abi::Values(Integers{172'799'999'999})),
                                           FieldsAre("f", ge, abi::Values(Integers{101}))));
  EXPECT_THAT(decode<RowPlan>(plan.args)->columns, testing::SizeIs(2));
}

TEST(Query, WindowsFiltersAndLimitsChangeNoFunction) {
  const auto hash_of = [](const std::string& sql) { return prepared(sql).version.native; };
  const Digest top = hash_of("select g, sum(a) from t group by g order by 2 desc limit 5");
  EXPECT_TRUE(is_query(top));
  EXPECT_EQ(top,
            hash_of("select sum(a) * 2 as s, g from t where e > now() and b = '' group by 2 order by s desc limit 9"));
  EXPECT_NE(top, hash_of("select g, sum(a + 1) from t group by g order by 2 desc limit 5"));
}

TEST(Query, HostsRankOnlyWhereTheirOrderIsTheStatements) {
  const auto plan_of = [](const std::string& rest) {
    return prepared("select a, g from t group by a, g " + rest).plan;
  };
  EXPECT_THAT(plan_of("order by count(*) desc, g limit 5 offset 2").ranks, ElementsAre(abi::Rank{7}));
  EXPECT_EQ(plan_of("order by min(f) limit 5").orderings.at(0).keep, 5);
  EXPECT_EQ(plan_of("order by avg(f)::float8 limit 5").orderings.at(0).formula, abi::Formula::ratio);
  for (const char* rest :
       {"order by count(*) desc, g desc limit 5", "order by sum(f) desc limit 5", "order by min(f) nulls first limit 5",
        "order by sum(a) / count(f) limit 5", "having sum(f) > 1 order by count(*) limit 5"}) {
    EXPECT_TRUE(plan_of(rest).ranks.empty() && plan_of(rest).orderings.empty()) << rest;
  }
}

TEST(Query, AnOverflowCountsOnlyWhereItsValueIsUsed) {
  const auto answer_to = [](const std::string& sql) { return answer(*prepared(sql).program, prepared(sql).plan); };
  EXPECT_EQ(answer_to("select sum(a * 2) from t").error().reason, "overflow");
  EXPECT_EQ(answer_to("select sum(a * 2) filter (where abs(g) < 9) as s from t"), R"({"rows":[{"s":996}]})");
  EXPECT_EQ(answer_to("select count(*) as n from t where a * 2 > 0 and abs(g) < 9"), R"({"rows":[{"n":2}]})");
}

TEST(Query, QuotientsAreExactOnlyOnceNoOldHostIsLeftAndThenHaveOtherSlices) {
  const auto at = [](Level level) {
    return prepare_sql("select min(round(f * 0.46 / 2, 2)) as m from t where f = 2.5 or g = 7", level).value();
  };
  EXPECT_EQ(answer(*at(2).program, at(2).plan), R"({"rows":[{"m":0.57}]})");
  EXPECT_EQ(answer(*at(3).program, at(3).plan), R"({"rows":[{"m":0.58}]})");
  EXPECT_NE(at(2).version.native, at(3).version.native);
  const RowPlan earlier = decode<RowPlan>(at(2).plan.args).value();
  for (const Term& term : earlier.terms) EXPECT_LE(term.type.kind, Kind::unknown);
}

TEST(Query, RowsWithoutEndMeetACap) {
  const Prepared query = prepared("select sum(g + 1) from t");
  const auto reason_under = [&](auto change) {
    Allowance allowance = kTestAllowance;
    allowance.budget.rows = allowance.budget.cpu_ms = INT64_MAX / 1000;
    change(allowance);
    return answer(*query.program, query.plan, UINT64_MAX, allowance).error().reason;
  };
  EXPECT_EQ(reason_under([](Allowance& allowance) { allowance.budget.rows = 100; }), "rows");
  EXPECT_EQ(reason_under([](Allowance& allowance) { allowance.budget.cpu_ms = 1; }), "cpu");
  EXPECT_EQ(reason_under([](Allowance& allowance) { allowance.time_left = 1ms; }), "slow_function");
  EXPECT_EQ(reason_under([](Allowance& allowance) { allowance.budget.memory_bytes = 1; }), "memory");
}

TEST(Query, ADamagedPlanIsRefusedOrRunsSafely) {
  class Discard final : public EmitSink {
    Result<> add(const Emitted& /*emitted*/) override { return {}; }
  };
  const Bytes whole = prepared(
                          "select coalesce(b, 'x'), date_trunc('month', e), sum(c), count(distinct round(f, 1)) from t "
                          "where b like 'a%' or a % g in (1, 2) or (a / g + 1)::int8 > f / 3 group by 1, 2")
                          .plan.args;
  int refused = 0;
  for (std::size_t at = 0; at < whole.size(); ++at) {
    for (const char byte : {0, 1, 2, 3, 5, 9, 20, 127}) {
      Bytes args = whole;
      args[at] = byte;
      const Result<RowPlan> plan = decode<RowPlan>(args);
      const Result<abi::Stage> stage = plan ? describe(*plan) : std::unexpected(plan.error());
      refused += plan && !stage ? 1 : 0;
      if (!stage) continue;
      TestRows rows(stage->inputs[0], 1);
      Discard sink;
      std::ignore = run_rows(*plan, rows, sink, kTestAllowance);
    }
  }
  EXPECT_GT(refused, 100);
  EXPECT_EQ(find_program(Digest(), whole), nullptr);
}

}  // namespace
}  // namespace th::query
