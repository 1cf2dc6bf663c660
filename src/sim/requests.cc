#include "sim/requests.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

namespace th::sim {
namespace {

using nlohmann::json;

constexpr std::string_view kSchema = R"({
  "columns": [{"name": "account", "type": "int64"}, {"name": "row", "type": "int64"}, {"name": "ts", "type": "timestamp"},
              {"name": "mark", "type": "int64"}, {"name": "bucket", "type": "int64"}, {"name": "amount", "type": "int64"}],
  "partition_by": "account", "order_by": "ts", "primary_key": ["account", "row"]})";

HttpRequest with_body(std::string method, std::string target, std::string content_type, Bytes body) {
  return {std::move(method), std::move(target), {{"content-type", std::move(content_type)}}, std::move(body)};
}

template <class Read>
auto read_json(std::string_view text, Read read) -> std::optional<decltype(read(json()))> {
  try {
    return read(json::parse(text));
  } catch (const json::exception&) {
    return std::nullopt;
  }
}

}  // namespace

HttpRequest get(std::string target) { return {"GET", std::move(target)}; }

HttpRequest create_table(std::string_view name) {
  return with_body("PUT", fmt::format("/v1/tables/{}", name), "application/json", Bytes(kSchema));
}

HttpRequest add_column() {
  HttpRequest request = create_table();
  request.body.insert(request.body.find("}]") + 1, R"(, {"name": "note", "type": "string", "nullable": true})");
  return request;
}

HttpRequest with_versions(HttpRequest definition) {
  definition.body.insert(1, R"("version_by": "mark", )");
  return definition;
}

HttpRequest query(std::string_view sql) {
  return with_body("POST", "/v1/query", "application/json", json{{"sql", sql}}.dump());
}

HttpRequest drop_table(std::string_view name) { return {"DELETE", fmt::format("/v1/tables/{}", name)}; }

HttpRequest purge_table() { return {"POST", fmt::format("/v1/tables/{}/purge", kTable)}; }

HttpRequest put_rows(const std::vector<Ledger::Version>& versions, bool replace, std::string_view table) {
  Bytes csv = "account,row,ts,mark,bucket,amount\n";
  for (const Ledger::Version& version : versions) {
    const auto& [account, row, mark, bucket, amount] = version;
    csv +=
        fmt::format("{},{},2026-01-01T00:{:02}:00Z,{},{},{}\n", account, row, version.minute(), mark, bucket, amount);
  }
  return with_body("POST", fmt::format("/v1/tables/{}/rows{}", table, replace ? "?on_conflict=replace" : ""),
                   "text/csv", std::move(csv));
}

HttpRequest update_rows(const std::vector<std::pair<Ledger::Version, std::optional<Ledger::Version>>>& changes) {
  Bytes lines;
  for (const auto& [now, before] : changes) {
    json row{{"account", now.account}, {"row", now.row}, {"mark", now.mark}};
    if (!before || before->minute() != now.minute()) row["ts"] = fmt::format("2026-01-01T00:{:02}:00Z", now.minute());
    if (!before || before->bucket != now.bucket) row["bucket"] = now.bucket;
    if (!before || before->amount != now.amount) row["amount"] = now.amount;
    lines += row.dump() + '\n';
  }
  return with_body("POST", fmt::format("/v1/tables/{}/rows?on_conflict=update", kTable), "application/x-ndjson",
                   std::move(lines));
}

HttpRequest delete_rows(const std::vector<Ledger::Version>& keys) {
  Bytes csv = "account,row\n";
  for (const Ledger::Version& key : keys) csv += fmt::format("{},{}\n", key.account, key.row);
  return with_body("POST", fmt::format("/v1/tables/{}/deletions", kTable), "text/csv", std::move(csv));
}

HttpRequest read_key(std::int64_t account) {
  return get(fmt::format("/v1/tables/{}/rows?key={}&limit=100000", kTable, account));
}

HttpRequest deploy(Bytes wasm) { return with_body("PUT", "/v1/services/audit", "application/wasm", std::move(wasm)); }

HttpRequest ask(const Question& question) {
  std::string filters = question.accounts ? fmt::format(R"(,"accounts":{})", *question.accounts) : "";
  if (question.least_amount) filters += fmt::format(R"(,"least_amount":{})", *question.least_amount);
  if (question.from_minute) filters += fmt::format(R"(,"from":"2026-01-01T00:{:02}:00Z")", *question.from_minute);
  constexpr std::array kRoutes{"audit", "per-group", "via", "latest"};
  const char* route = question.declared ? "contest" : kRoutes.at(static_cast<std::size_t>(question.form));
  return with_body("POST", fmt::format("/services/audit/{}", route), "application/json",
                   fmt::format(R"({{"k":{}{}}})", question.k, filters));
}

bool is_retryable(const Reply& reply) {
  return !reply || (reply->status >= 400 && reply->body.contains(R"("retryable":true)"));
}

std::string describe(const Reply& reply) {
  if (!reply) return "no reply";
  return fmt::format("{} {}", reply->status, std::string_view(reply->body).substr(0, reply->body.find('\n')));
}

std::optional<Answer> parse_answer(std::string_view body) {
  return read_json(body, [](const json& all) {
    Answer answer;
    if (all.contains("latest")) {
      for (const json& row : all.at("latest")) answer.latest.push_back(row.at("mark"));
      return answer;
    }
    for (const json& word : all.at("words")) {
      answer.words.push_back({word.at("index"), word.at("count"), word.at("bits")});
      if (const json last = word.value("last_even", json()); !last.is_null())
        answer.words.back().last_even = last.get<std::int64_t>();
    }
    for (const json& total : all.at("top")) {
      const json& bucket = total.at("bucket");
      answer.top.push_back(
          {bucket.is_null() ? Answer::kNoLabel : bucket.get<std::int64_t>(), total.at("sum"), total.value("group", 0)});
    }
    answer.top_accounts.emplace();
    for (const json& total : all.value("top_accounts", json::array()))
      answer.top_accounts->push_back({total.at("account"), total.at("sum")});
    return answer;
  });
}

std::optional<Answer> parse_rows(std::string_view body) {
  return read_json(body, [](const json& all) {
    Answer answer;
    for (const json& row : all.at("rows")) {
      const std::int64_t mark = row.at("mark");
      answer.words.push_back({mark / kMarksPerWord, 1, std::int64_t{1} << (mark % kMarksPerWord)});
    }
    return answer;
  });
}

std::optional<std::vector<PartitionReceipt>> parse_receipt(std::string_view body) {
  return read_json(body, [](const json& all) {
    std::vector<PartitionReceipt> parts;
    for (const json& part : all.at("partitions")) {
      parts.push_back({.id = PartitionId(part.at("id").get<std::uint32_t>()),
                       .epoch = Term(part.at("epoch").get<std::uint64_t>()),
                       .node = NodeId(part.at("node").get<std::uint32_t>())});
    }
    return parts;
  });
}

}  // namespace th::sim
