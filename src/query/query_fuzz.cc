// Asks any bytes as SQL, and also the words that they pick, which reach further. A query that passes is run, and its
// answer is JSON.

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "query/test_table.h"
#include "rows/column/scan_spec.h"

namespace th::query {
namespace {

void ask(const std::string& sql) {
  const Result<Prepared> prepared = prepare_sql(sql);
  if (!prepared) return TH_CHECK(prepared.error().code != Code::internal);
  const abi::Input& input = prepared->program->manifest().stages[0].inputs[0];
  TH_CHECK(bind_scan(TableId(1), test_catalog().tables.at("t").schema, input, prepared->plan.filters[0]).has_value());
  const Result<std::string> body = answer(*prepared->program, prepared->plan);
  TH_CHECK(body ? nlohmann::json::accept(*body) : body.error().code == Code::budget);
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
      "sum(distinct @);sum(@) filter (where @);coalesce(sum(@),0)",
      ';'));
  const std::size_t pick = picks.empty() ? 0 : static_cast<unsigned char>(picks[0]);
  picks.remove_prefix(picks.empty() ? 0 : 1);
  if (depth == 0 || pick < 128) return (*kLeaves)[pick % kLeaves->size()];
  std::string text;
  for (const char each : (*kForms)[pick % kForms->size()])
    text += each == '@' ? expression(picks, depth - 1) : std::string(1, each);
  return text;
}

void fuzz(std::string_view bytes) {
  const std::string text(bytes);
  ask(text);
  ask("select count(*) from t where " + text);
  const std::string first = expression(bytes, 6);
  const std::string second = expression(bytes, 6);
  ask(fmt::format("select {} x, {} y from t", first, second));
  ask(fmt::format("select {} x, max({}) from t group by 1 order by 2 desc limit 2", first, second));
  ask(fmt::format("select count(*) from t where {}", first));
  ask(fmt::format("select b, count(*) x from t group by b, g having {} order by {} limit 2", second, first));
}

}  // namespace
}  // namespace th::query

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {  // NOLINT(readability-identifier-naming)
  th::query::fuzz({data, size});
  return 0;
}
