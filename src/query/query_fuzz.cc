// Asks any bytes as SQL, and also the words that they pick, which reach further. A query that passes is run, and its
// answer is JSON.

#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "query/test_table.h"
#include "rows/column/scan_spec.h"

namespace th::query {
namespace {

void check_stage(const Round& round) {
  for (std::size_t at = 0; const abi::Input& input : round.program()->manifest().stages[0].inputs)
    TH_CHECK(
        bind_scan(TableId(1), test_catalog().tables.at("t").schema, input, round.plan().filters[at++]).has_value());
}

Result<std::string> answer_to(const std::string& sql, Level level) {
  Allowance allowance = kTestAllowance;
  if (sql.size() % 2 == 0) allowance.budget.call_bytes = 1_KiB;  // So that hosts join.
  std::optional<Session> session;
  if (sql.size() % 3 == 0) session = {.user = "u", .settings = {{"timezone", "Europe/Dublin"}}};
  return to_json(TH_TRY(answer(TH_TRY(start_sql(sql, level, session)), 2, allowance, check_stage)), allowance);
}

void ask(const std::string& sql) {
  const Result<std::string> body = answer_to(sql, sql.size() % 8 == 0 ? this_release().oldest : this_release().newest);
  TH_CHECK(body ? nlohmann::json::accept(*body) : body.error().code != Code::internal);
}

// An expression in which each byte picks a form. @ stands for a further one.
std::string expression(std::string_view& picks, int depth) {
  static const auto* const kLeaves = new std::vector<std::string>(absl::StrSplit(
      "a;b;c;d;e;f;g;x;0;1;-1;2.5;1e308;9223372036854775807;999999999999999999999999999999999999;"
      "0.00000000000000000000000000000000001;null;true;'';'ab';'7';'0000-01-01';date '9999-12-31';now();count(*);"
      "interval '9999 years';interval '1 microsecond';interval '-3000000 days'",
      ';'));
  static const auto* const kForms = new std::vector<std::string>(absl::StrSplit(
      "(@+@);(@-@);(@*@);(@/@);(@%@);(- @);(@=@);(@<@);(@>=@);(@ and @);(@ or @);(not @);(@ in (@,@));(@ in "
      "(1,'2',-3.5));"
      "(@ between @ and @);(@ like '%_z');(@ is null);(@ is true);(@ is distinct from @);case when @ then @ else @ end;"
      "case @ when @ then @ end;coalesce(@,@);nullif(@,@);least(@,@);abs(@);round(@,@);floor(@);ceil(@);(@)::int8;"
      "(@)::numeric(9,36);(@)::float8;(@)::date;(@)::timestamp;date_trunc('week',@);date_trunc('year',@);"
      "time_bucket(@,@);extract(week from @);extract(second from @);sum(@);avg(@);min(@);max(@);count(distinct @);"
      "sum(distinct @);sum(@) filter (where @);coalesce(sum(@),0);(select @);(select @ from t i where i.g = t.g);"
      "(select max(i.f) from t i where i.a = @);(@ in (select @ from t i));((@,@) in (select i.b,i.g from t i where "
      "@));"
      "exists(select 1 from t i where i.b = t.b and @);(select i.b from t i where i.g < t.g order by @ limit 1);"
      "(@ at time zone 'Europe/Dublin');(@)::timestamptz;date_trunc('hour',@,'Asia/Kathmandu');extract(epoch from @);"
      "extract(day from @);extract(isoyear from @);date_diff('month',@,@);to_timestamp(@);make_date(@,@,@);(@)::text;"
      "to_char(@,'FMDay IYYY US');strftime(@,@);to_char(e,@);(@)::interval;(@||@);concat_ws(@,@,@);upper(@);reverse(@);"
      "substr(@,@,@);right(@,@);trim(@,@);lpad(@,@,@);repeat(@,@);replace(@,@,@);split_part(@,@,@);strpos(@,@);(@ ~ @);"
      "regexp_replace(@,'.?','\\0\\0','g');(@ ilike @ escape '.');sqrt(@);(@^@);log(@,@);trunc(@,@);div(@,@);"
      "width_bucket(@,@,@,@);stddev(@);var_pop(@);median(@);percentile_disc(@) within group (order by @ desc);"
      "array[@,@];(@)[@];(@=any(@));(@<all(array[@]));(@)::int[];(@)::text[];array_agg(@ order by @);cardinality(@);"
      "string_agg(distinct @,'');string_to_array(@,@);array_to_string(@,@);unnest(@);generate_series(@,@,@);corr(@,@);"
      "array(select @ from t i where @ order by g limit 2);(@>all(select @ from t i));((@,@)<(@,@));(@&@);(@)::real;"
      "(select sum(@+t.a) from t i);(select count(*) from generate_series(1,t.g%9) s,lateral(select @ limit 1) l);"
      "(@ in (select t.g from t i except select @));(@)::regclass;format_type(@,@);format('%I%L',@,@);parse_ident(@);"
      "json_build_object(@,@);translate(@,@,@);mode() within group (order by @);grouping(@);current_setting(@);"
      "(with recursive r(n,m) as (select @,0 union select n+@,m+1 from r where m<3) select max(n) from r);(@)::time;"
      "to_char(@,'FM9,990.09');to_date(@,'DD/MM/YYYY');(@ like @);(@)[@:@];(@&&@);regexp_match(@,'(a)?b');initcap(@);"
      "overlay(@ placing @ from @);chr(@);(@+@*interval '1 month');make_interval(days=>@);count(distinct (@,@));"
      "rank() over (order by @);lag(@,1,@) over (partition by a order by @);count(distinct a);"
      "sum(@) over (partition by @ order by g range 1 preceding);min(@) over (rows between 1 following and 2 "
      "following)",
      ';'));
  const std::size_t pick = picks.empty() ? 0 : static_cast<unsigned char>(picks[0]);
  picks.remove_prefix(picks.empty() ? 0 : 1);
  if (depth == 0 || pick < 112) return (*kLeaves)[pick % kLeaves->size()];
  std::string text;
  for (const char each : (*kForms)[pick % kForms->size()])
    text += each == '@' ? expression(picks, depth - 1) : std::string(1, each);
  return text;
}

void fuzz(std::string_view bytes) {
  const std::string text(bytes);
  ask(text);
  ask("select count(*) from t where " + text);
  ask(fmt::format("select to_char(e, '{}') from t", text));
  ask(fmt::format("select strftime(e, '{}') from t", text));
  ask(fmt::format("select e + interval '{}' from t", text));
  ask(fmt::format("select regexp_replace(b, '{0}', '{0}', 'g') from t", text));
  ask(fmt::format("select '{0}'::text[], '{0}'::int[], parse_ident('{0}'), format('{0}', 1)", text));
  ask(fmt::format("select b = any('{0}'), E'{0}', '{0}'::regclass from t", text));
  const std::string first = expression(bytes, 6);
  const std::string second = expression(bytes, 6);
  ask(fmt::format("select {} x, {} y from t", first, second));
  ask(fmt::format("select {} x, max({}) from t group by 1 order by 2 desc limit 2", first, second));
  ask(fmt::format("select count(*) from t where {}", first));
  ask(fmt::format("select b, count(*) x from t group by b, g having {} order by {} limit 2", second, first));
  ask(fmt::format("select *, {} from t order by {} desc nulls first, b desc limit 3", first, second));
  ask(fmt::format("select distinct x, max(y) from (select {} x, {} y from t) v group by 1", first, second));
  ask(fmt::format("select {} x from t union select {} from t order by 1", first, second));
  ask(fmt::format("select {} x from t intersect all select {} from t", first, second));
  ask(fmt::format("select distinct on ({}) a from t order by {} desc", first, second));
  ask(fmt::format("select {} x, {} from t group by cube (1, b)", first, second));
  ask(fmt::format("select count(y) from t left join lateral (select {} y from t i limit 2) l on {}", first, second));
  ask(fmt::format("explain select sum(y) from (select a, {} y from t group by a having {}) v", first, second));
  const std::string other = "(select a k, b l, f m, c r from t) o";
  ask(fmt::format("select l, sum(m * {}), avg(c) from t join {} on k = {} group by 1", first, other, second));
  ask(fmt::format("select l, {} from t left join {} on k = g and {} order by 2 limit 2", first, other, second));
  ask(fmt::format("select count({}), sum(z.c) from {} left join t on m = {} left join t z on z.b = l", first, other,
                  second));
  ask(fmt::format("select l, max({}) from t left join {} on k = a and {} group by 1", first, other, second));
  ask(fmt::format("select l, {} from t full join {} on k = a and {} right join t z using (c)", first, other, second));
  if (const Result<Question> question = question_of({.body = text}))
    std::ignore = parse(question->sql, {question->parameters});
  const std::vector<Parameter> given{Literal{true, text}, Parameter(), std::vector<Literal>(2, {false, "1"})};
  std::ignore = parse("select " + text, {given});
  std::ignore = describe({.sql = "select " + text, .readable = " * ", .session = Session()},
                         std::make_shared<const Catalog>(test_catalog()));
}

}  // namespace
}  // namespace th::query

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {  // NOLINT(readability-identifier-naming)
  th::query::fuzz({data, size});
  return 0;
}
