#include "query/round.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "query/catalog/layouts.h"
#include "query/run/row_stage.h"
#include "query/test_table.h"

namespace th::query {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using Integers = std::vector<std::int64_t>;

std::shared_ptr<const Round> first_round(const std::string& sql, Level level = this_release().newest) {
  return std::get<std::shared_ptr<const Round>>(start_sql(sql, level).value());
}

Result<std::string> rows_of(Result<Step> step) {
  const std::string json = TH_TRY(to_json(TH_TRY(answer(TH_TRY(std::move(step)))), kTestAllowance));
  return "{" + json.substr(json.find(R"("rows")"));
}

TEST(Query, AScanGetsTheConditionsThatItCanApply) {
  const abi::Plan plan = first_round(
                             "select count(*) from t where e::date = '1970-01-02' and f > 1.005 and a in (3, 1, 3) and "
                             "not b = 'x' and (g = 1 or d)")
                             ->plan();
  using enum abi::Compare;
  EXPECT_EQ(plan.keys, abi::Values(Integers{1, 3}));
  EXPECT_THAT(plan.filters[0], ElementsAre(FieldsAre("b", ne, abi::Values(std::vector<std::string>{"x"})),
                                           FieldsAre("e", ge, abi::Values(Integers{86'400'000'000})),
                                           FieldsAre("e", le, abi::Values(Integers{172'799'999'999})),
                                           FieldsAre("f", ge, abi::Values(Integers{101}))));
  EXPECT_THAT(decode<RowPlan>(plan.args)->columns, testing::SizeIs(2));
}

TEST(Query, WindowsFiltersAndLimitsChangeNoFunction) {
  const auto hash_of = [](const std::string& sql) { return first_round(sql)->version().native; };
  const Digest top = hash_of("select g, sum(a) from t group by g order by 2 desc limit 5");
  EXPECT_TRUE(is_query(top));
  EXPECT_EQ(top,
            hash_of("select sum(a) * 2 as s, g from t where e > now() and b = '' group by 2 order by s desc limit 9"));
  EXPECT_NE(top, hash_of("select g, sum(a + 1) from t group by g order by 2 desc limit 5"));
}

TEST(Query, HostsRankOnlyWhereTheirOrderIsTheStatements) {
  const auto plan_of = [](const std::string& rest) {
    return first_round("select a, g from t group by a, g " + rest)->plan();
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
  const auto answer_to = [](const std::string& sql) { return rows_of(start_sql(sql)); };
  EXPECT_EQ(answer_to("select sum(a * a) from t").error().reason, "overflow");
  EXPECT_EQ(answer_to("select sum(x.a * 2) as s from t x join t y on x.a = y.a"), R"({"rows":[{"s":1984}]})");
  EXPECT_EQ(answer_to("select sum(a * 2) as s from t"), R"({"rows":[{"s":992}]})");
  EXPECT_EQ(answer_to("select sum(a * a) filter (where abs(g) < 9) as s from t"), R"({"rows":[{"s":125002}]})");
  EXPECT_EQ(answer_to("select count(*) as n from t where a * a > 0 and abs(g) < 9"), R"({"rows":[{"n":4}]})");
}

TEST(Query, QuotientsAreExactBeforeAnUpgradeHasFinished) {
  const auto round = first_round("select min(round(f * 0.46 / 2, 2)) as m from t where f = 2.5 or g = 7", 3);
  EXPECT_EQ(rows_of(round), R"({"rows":[{"m":0.58}]})");
}

TEST(Query, OnlyHostsOfLevel4PackQuotients) {
  const auto packs = [](Level level) {
    const auto round = first_round("select count(*) from t group by f / g", level);
    return std::ranges::any_of(decode<RowPlan>(round->plan().args).value().terms,
                               [](const Term& term) { return is_call(term, Function::pack_quotient); });
  };
  EXPECT_FALSE(packs(3));
  EXPECT_TRUE(packs(4));
}

TEST(Query, RowsWithoutEndMeetACap) {
  const Step query = first_round("select sum(g + 1) from t");
  const auto reason_under = [&](auto change) {
    Allowance allowance = kTestAllowance;
    allowance.budget.rows = allowance.budget.cpu_ms = INT64_MAX / 1000;
    change(allowance);
    return answer(query, UINT64_MAX, allowance).error().reason;
  };
  EXPECT_EQ(reason_under([](Allowance& allowance) { allowance.budget.rows = 100; }), "rows");
  EXPECT_EQ(reason_under([](Allowance& allowance) { allowance.budget.cpu_ms = 1; }), "cpu");
  EXPECT_EQ(reason_under([](Allowance& allowance) { allowance.time_left = 1ms; }), "slow_function");
  EXPECT_EQ(reason_under([](Allowance& allowance) { allowance.budget.memory_bytes = 1; }), "memory");
}

// Changes each byte of the function's arguments in turn, and counts the sound encodings that are refused.
int refuse_or_run_damaged(const Bytes& whole) {
  class Discard final : public EmitSink {
    Result<> add(const Emitted& /*emitted*/) override { return {}; }
  };
  int refused = 0;
  for (std::size_t at = 0; at < whole.size(); ++at) {
    for (const char byte : {0, 1, 2, 3, 5, 9, 20, 127}) {
      Bytes args = whole;
      args[at] = byte;
      const Result<RowPlan> plan = decode<RowPlan>(args);
      const Result<abi::Stage> stage = plan ? describe(*plan) : std::unexpected(plan.error());
      refused += plan && !stage ? 1 : 0;
      if (!stage) continue;
      TestRows rows(*stage, 1);
      Discard sink;
      std::ignore = run_rows(*plan, rows, sink, kTestAllowance);
    }
  }
  EXPECT_EQ(find_program(Digest(), whole), nullptr);
  return refused;
}

TEST(Query, ADamagedPlanIsRefusedOrRunsSafely) {
  for (const char* sql :
       {"select coalesce(b, 'x'), date_trunc('month', e), sum(c), count(distinct round(f, 1)) from t "
        "where b like 'a%' or a % g in (1, 2) or (a / g + 1)::int8 > f / 3 group by 1, 2",
        "select b, count(distinct a), max(s), min(l) from (select *, sum(c) over w s, lag(b) over w l, ntile(2) over w "
        "n "
        "from t where d or g > 0 window w as (partition by a order by g range 2 preceding)) x where n = 1 group by b",
        "select to_char(e at time zone 'UTC', 'Mon DD'), max(lpad(b, g, 'x') || f), stddev(c), median(a) from t "
        "where regexp_replace(b, '(a)', '\\1\\1') ~ 'a' or b::int8 > 1 group by 1",
        "select * from t where a % 3 = 1 or b like 'a%' order by c, b desc, e desc nulls first limit 2"})
    EXPECT_GT(refuse_or_run_damaged(first_round(sql)->plan().args), 100) << sql;
}

TEST(Query, HostsJoinByThePartitionKeyOnlyIfItHasManyValues) {
  static Bytes joining;
  const auto see = [](const Round& round) {
    if (round.plan().filters.size() == 2) joining = round.plan().args;
  };
  const Step step =
      start_sql("select y.b, count(*) from t x left join t y on x.a = y.a and x.g <= y.g group by 1").value();
  const auto count_under = [&](std::uint64_t call_bytes) {
    Allowance allowance = kTestAllowance;
    allowance.budget.call_bytes = call_bytes;
    return to_json(answer(step, 2, allowance, see).value(), allowance).value();
  };
  const std::string on_coordinator = count_under(1_MiB);
  EXPECT_EQ(joining, "");
  EXPECT_EQ(count_under(1_KiB), on_coordinator);
  EXPECT_GT(refuse_or_run_damaged(joining), 50);
}

TEST(Query, RowsAreCountedForAJoinAlsoAfterAnOverflow) {
  EXPECT_EQ(rows_of(start_sql("select sum(x.a * 2) s from t x join t y using (a)")), R"({"rows":[{"s":1984}]})");
}

TEST(Query, AWrappedSelectKeepsItsFunctionItsFiltersAndItsTop) {
  const auto plain =
      first_round("select g, sum(a) s from t where b = 'x' and g > 3 group by g order by s desc limit 5");
  for (const char* sql :
       {"select * from (select g, sum(a) s from t where b = 'x' group by g) v where g > 3 order by s desc limit 5",
        "select * from (select g, sum(a) s from public.t where b = 'x' and g > 3 group by g order by 2 desc) v limit 5",
        "with v as (select a n, * from t where b = 'x'), k as (select 3 low) "
        "select g, sum(n) from v, k where g > low group by 1 order by 2 desc limit 5"})
    EXPECT_EQ(encode(first_round(sql)->plan()), encode(plain->plan())) << sql;
}

TEST(Query, LabelsNeverEnterTheFunctionOfTheTableThatIsAddedUp) {
  const auto hash_of = [](const std::string& label) {
    return first_round(fmt::format("select {}, sum(p.f * m.g) from t p join t m on m.a = p.g group by 1", label))
        ->version()
        .native;
  };
  EXPECT_EQ(hash_of("m.b"), hash_of("m.d"));
  const auto round = first_round("select m.b, sum(p.f * m.g) from t p join t m on m.a = p.g group by 1");
  EXPECT_THAT(decode<RowPlan>(round->plan().args)->tallies.at(0).keys, testing::SizeIs(1));
}

TEST(Query, OldHostsGetOnlyFunctionsThatTheyKnow) {
  const auto is_plain = [](const Round& round) {
    EXPECT_TRUE(decode<RowPlan>(round.plan().args)->by_partition.is_left_out());
  };
  for (const char* sql : {"select b, count(distinct a) from t group by b", "select a, b from t order by b desc limit 2",
                          "select max(n) from (select row_number() over (partition by a) n from t) x",
                          "select g from t order by c, g limit 3"}) {
    EXPECT_TRUE(answer(start_sql(sql, 2).value(), 1, kTestAllowance, is_plain).has_value()) << sql;
    EXPECT_FALSE(decode<RowPlan>(first_round(sql)->plan().args)->by_partition.is_left_out()) << sql;
  }
}

// One partition, whose only column has 0, 1000, 2000 and so on.
class Thousands final : public ColumnSource {
 public:
  explicit Thousands(std::int64_t rows) : rows_(rows) {}

  Result<bool> next_partition() override { return next_ == 0; }
  Result<std::uint32_t> next_columns(std::uint32_t /*input*/, std::span<CellColumn> columns) override {
    for (chunk_.clear(); chunk_.size() < abi::kChunkRows && next_ < rows_;) chunk_.push_back(1000 * next_++);
    columns[0] = {chunk_.data()};
    return chunk_.size();
  }

 private:
  const std::int64_t rows_;
  std::int64_t next_ = 0;
  Integers chunk_;
};

TEST(Query, APercentileIsFoundThoughWritesMoveItBetweenRounds) {
  Allowance allowance = kTestAllowance;
  allowance.budget.call_bytes = 128_KiB;
  for (const std::int64_t added : {0, 50, 400, 1500}) {
    std::int64_t rows = 30'000;
    Step step = start_sql("select median(a) as m from t").value();
    while (const auto* const waiting = std::get_if<std::shared_ptr<const Round>>(&step)) {
      const std::shared_ptr<const Round> round = *waiting;
      Thousands source(rows += added);
      Adder adder(round->program()->manifest().stages[0], round->plan().ranks, allowance.budget);
      ASSERT_TRUE(round->program()->run_shaped(0, round->plan().args, source, adder, allowance));
      const Bytes partial = adder.finish();
      EXPECT_LE(partial.size(), allowance.budget.call_bytes) << added;
      step = round->resume(partial, allowance).value();
    }
    EXPECT_EQ(rows_of(step), fmt::format(R"({{"rows":[{{"m":{}.0}}]}})", 500 * (rows - 1))) << added;
  }
}

TEST(Query, AStatementIsDescribedWithoutRunning) {
  const auto types_of = [](const std::string& sql) {
    std::vector<std::string> types;
    const auto described = describe({.sql = sql, .readable = " t "}, std::make_shared<const Catalog>(test_catalog()));
    for (const Heading& heading : described.value().headings) types.push_back(heading.type_name());
    return types;
  };
  EXPECT_THAT(types_of("select *, e::date from t"),
              ElementsAre("int64", "string", "float64", "bool", "timestamp", "decimal(18,2)", "int32", "date"));
  EXPECT_THAT(
      types_of("select count(*), sum(a), max(g), avg(a), max(g) + 1, max(a) + 1, (select min(b) from t) from t"),
      ElementsAre("int64", "decimal(38,0)", "int32", "float64", "int64", "decimal(38,0)", "string"));
}

TEST(Query, AParameterHasTheTypeOfItsPlace) {
  const auto types_of = [](const std::string& sql, std::vector<Oid> declared = {}) {
    return describe({.sql = sql, .parameter_types = std::move(declared), .readable = " t ", .session = Session()},
                    std::make_shared<const Catalog>(test_catalog()))
        .value()
        .parameter_types;
  };
  using namespace oid;  // NOLINT(google-build-using-namespace)
  EXPECT_THAT(
      types_of("select $1 from t where a = $2 and f > $3 and e between $4 and $5 and b like $6 and d = $7 "
               "and c in ($8, 1) and e::date = $9 limit $10"),
      ElementsAre(oid::kText, kInt8, kNumeric, kTimestampTz, kTimestampTz, oid::kText, kBool, kFloat8, kDate, kInt8));
  EXPECT_THAT(types_of("select date_trunc($1, e + $2), round(f * $3, $4), $5::date, $7::bigint from t"),
              ElementsAre(oid::kText, kInterval, kNumeric, kInt8, kDate, oid::kText, kInt8));
  EXPECT_THAT(types_of("select a from t where a = any($1) and a <> all($2::bigint[]) and b = any($3) and g = $4"),
              ElementsAre(1016, 1016, 1009, kInt4));
  EXPECT_THAT(types_of("select a from t where a = $1 and e > $2", {kInt4, 0}), ElementsAre(kInt4, kTimestampTz));
}

TEST(Query, TheCatalogNeedsNoHostAndShowsOnlyWhatMayBeRead) {
  Catalog catalog = test_catalog(this_release().oldest);
  catalog.tables["secret"] = catalog.tables["t"];
  const auto answer_to = [&](const std::string& sql) {
    const Result<Step> step =
        Round::start({.sql = sql, .readable = " t "}, std::make_shared<const Catalog>(catalog), kTestAllowance);
    EXPECT_TRUE(!step || std::holds_alternative<Answer>(*step));
    return rows_of(step);
  };
  EXPECT_EQ(answer_to("select string_agg(relname, ' ') as s from pg_class where relname ~ '^(t|secret)(_|$)'"),
            R"({"rows":[{"s":"t t_pkey"}]})");
  for (const Layout& layout : layouts()) {
    const std::string all = answer_to(fmt::format("table {}.{}", layout.schema.name, layout.name)).value();
    EXPECT_THAT(all, testing::Not(testing::HasSubstr("secret"))) << layout.name;
  }
  EXPECT_EQ(answer_to("select to_regclass('secret') as c, has_table_privilege('secret', 'select') as p"),
            R"({"rows":[{"c":null,"p":false}]})");
}

TEST(Query, AJoinThatMultipliesRowsMeetsACap) {
  const std::string ten = "with n as (values (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)) ";
  const auto reason_of = [&](const std::string& rest) {
    return rows_of(start_sql(ten + "select * from n a, n b, n c, n d, n e, n f, n g, n h, n i " + rest)).error().reason;
  };
  EXPECT_EQ(reason_of(""), "memory");
  EXPECT_EQ(reason_of("limit 1"), "memory");
}

}  // namespace
}  // namespace th::query
