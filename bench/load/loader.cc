#include "loader.h"

#include <fmt/format.h>

namespace tallybench {
namespace {

constexpr int64_t kTimeoutUs = kMinuteUs;
constexpr int64_t kPatienceUs = 3 * kMinuteUs;
constexpr int64_t kUnreachablePatienceUs = 10 * kSecondUs;
constexpr int64_t kProgressEveryUs = 10 * kSecondUs;
constexpr const char* kSchema = R"({"columns": [
  {"name": "txn_id", "type": "int64"}, {"name": "account_id", "type": "int64"}, {"name": "ts", "type": "timestamp"},
  {"name": "merchant_id", "type": "int64"}, {"name": "amount", "type": "int64"}, {"name": "kind", "type": "string"},
  {"name": "country", "type": "string"}, {"name": "risk_score", "type": "int32"}],
  "partition_by": "account_id", "order_by": "ts", "primary_key": ["account_id", "txn_id"]})";

Response fetch_patiently(Client& client, const std::shared_ptr<const Request>& request, int64_t patience_us,
                         std::atomic<int64_t>& retries) {
  const int64_t give_up_us = now_us() + patience_us;
  for (int64_t pause_us = 10 * kMillisecondUs;; pause_us = std::min(2 * pause_us, kSecondUs / 2)) {
    Response response = client.fetch(request, kTimeoutUs);
    if (response.status == 200 || !response.retryable() || now_us() > give_up_us) return response;
    ++retries;
    std::this_thread::sleep_for(std::chrono::microseconds(pause_us));
  }
}

}  // namespace

void create_table(const Target& target) {
  Client client(target);
  std::atomic<int64_t> retries = 0;
  const auto request = std::make_shared<Request>(Request{.method = "PUT", .path = "/v1/tables/activity"});
  request->body = kSchema;
  const Response response = fetch_patiently(client, request, kUnreachablePatienceUs, retries);
  if (response.status / 100 != 2) {
    throw std::runtime_error(fmt::format("cannot create the table: status {}: {}", response.status, response.body));
  }
}

std::shared_ptr<const Request> insert_request(const Ledger& ledger, int64_t first, int64_t end) {
  return std::make_shared<Request>(
      Request{.path = "/v1/tables/activity/rows", .content_type = "text/csv", .body = ledger.csv(first, end)});
}

int64_t confirm_insert(const Response& response, int64_t rows) {
  const Json counts = Json::parse(response.body, nullptr, false);
  if (response.status != 200 || !counts.is_object() ||
      counts.value("inserted", 0) + counts.value("duplicates", 0) != rows) {
    throw std::runtime_error(fmt::format("a write of {} rows got status {}: {}", rows, response.status, response.body));
  }
  return counts.value("duplicates", 0);
}

Json load_rows(const Target& target, const Ledger& ledger, int64_t first, int64_t end, const LoadOptions& options) {
  const int64_t start_us = now_us();
  std::atomic<int64_t> progress_us = start_us;
  std::atomic<int64_t> rows = 0;
  std::atomic<int64_t> duplicates = 0;
  std::atomic<int64_t> retries = 0;
  const auto rate = [&] { return std::llround(static_cast<double>(rows) / seconds(now_us() - start_us + 1)); };
  const int64_t bodies = (end - first + options.body_rows - 1) / options.body_rows;
  parallel_for(bodies, options.parallel, [&](size_t body) {
    if (body % options.parts != options.part) return;
    thread_local Client client(target);  // the threads end with this load
    const int64_t begin = first + (static_cast<int64_t>(body) * options.body_rows);
    const int64_t size = std::min(options.body_rows, end - begin);
    const auto request = insert_request(ledger, begin, begin + size);
    duplicates += confirm_insert(fetch_patiently(client, request, kPatienceUs, retries), size);
    rows += size;
    if (int64_t last_us = progress_us;
        now_us() > last_us + kProgressEveryUs && progress_us.compare_exchange_strong(last_us, now_us())) {
      fmt::print(stderr, "{} rows so far, {} rows/s, {} retries\n", rows.load(), rate(), retries.load());
    }
  });
  return {{"rows", rows.load()},
          {"duplicates", duplicates.load()},
          {"retries", retries.load()},
          {"seconds", seconds(now_us() - start_us)},
          {"rows_s", rate()}};
}

}  // namespace tallybench
