#include "in_sql.h"

#include <fmt/format.h>

namespace tallybench {
namespace {

// No id has a quote of either kind.
std::string as_constants(std::string_view json) {
  std::string text(json);
  std::ranges::replace(text, '"', '\'');
  return text;
}

}  // namespace

bool has_sql(const Call& call) { return call.route <= Route::kTopMerchants; }

std::string query_body(const Ledger& ledger, const Call& call, std::string_view accounts) {
  std::string where = "ts >= '";
  append_rfc3339(where, call.from_us);
  where += "' and ts < '";
  append_rfc3339(where, call.to_us);
  where += '\'';
  const auto& [min_amount, min_risk, country] = call.filter;
  if (min_amount) where += fmt::format(" and amount >= {}", *min_amount);
  if (min_risk) where += fmt::format(" and risk_score >= {}", *min_risk);
  if (country) where += fmt::format(" and country = '{}'", country_name(*country));
  if (call.merchant_id != 0)
    where += " and merchant_id = " + as_constants(ledger.id_json(ledger.stored_merchant(call.merchant_id)).dump());
  if (call.listed) {
    const std::string list = as_constants(accounts.substr(1, accounts.size() - 2));
    where += list.empty() ? " and false" : fmt::format(" and account_id in ({})", list);
  }
  if (call.is_summary()) {
    return fmt::format(
        R"({{"sql":"select kind, count(*) as count, sum(amount) as sum, min(amount) as min, max(amount) as max )"
        R"(from activity where {} group by kind"}})",
        where);
  }
  return fmt::format(R"({{"sql":"select {}, {} as {} from activity where {} group by 1 order by 2 {}, 1 limit {}"}})",
                     call.route == Route::kTopAccounts ? "account_id" : "merchant_id",
                     call.ranking == Ranking::kHighestCount ? "count(*)" : "sum(amount)", call.ranked_value(), where,
                     call.ranking == Ranking::kLowestSum ? "asc" : "desc", call.k);
}

std::string as_services_answer(const Call& call, const std::string& body) {
  const Json rows = Json::parse(body).at("rows");
  if (!call.is_summary()) return Json{{"top", rows}}.dump();
  Json summary{{"count", 0}, {"sum", 0}, {"min", nullptr}, {"max", nullptr}, {"by_kind", Json::object()}};
  for (const Json& row : rows) {
    for (const char* name : {"count", "sum"}) {
      summary[name] = summary[name].get<int64_t>() + row.at(name).get<int64_t>();
      summary["by_kind"][row.at("kind").get<std::string>()][name] = row.at(name);
    }
    if (summary["min"].is_null() || row.at("min") < summary["min"]) summary["min"] = row.at("min");
    if (summary["max"].is_null() || row.at("max") > summary["max"]) summary["max"] = row.at("max");
  }
  return summary.dump();
}

}  // namespace tallybench
