#include "loader.h"

#include <fmt/format.h>

#include <numeric>

#include "lockstep.h"

namespace tallybench {
namespace {

constexpr int64_t kTimeoutUs = kMinuteUs;
constexpr int64_t kPatienceUs = 3 * kMinuteUs;
constexpr int64_t kUnreachablePatienceUs = 10 * kSecondUs;
// Two seconds at the best rate, which the news of progress takes, and a third of a block in each of 1,200 partitions.
constexpr int64_t kLeadRows = 50'000'000;
constexpr std::string_view kRowsPath = "/v1/tables/activity/rows";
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

Json confirm_counts(const Response& response, int64_t rows, std::initializer_list<const char*> outcomes) {
  Json counts = Json::parse(response.body, nullptr, false);
  int64_t counted = 0;
  for (const char* outcome : outcomes) counted += counts.is_object() ? counts.value(outcome, 0) : 0;
  if (response.status != 200 || counted != rows) {
    throw std::runtime_error(fmt::format("a write of {} rows got status {}: {}", rows, response.status, response.body));
  }
  return counts;
}

// Of three loaders who each take every third body, when the last lags `apart` bodies behind the first.
std::vector<size_t> order_of_bodies(size_t bodies, size_t apart) {
  constexpr size_t kLoaders = 3;
  std::vector<size_t> order(bodies);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t body) { return body + (body % kLoaders * apart / (kLoaders - 1)); });
  return order;
}

}  // namespace

void put_table(const Target& target, std::string_view path, std::string_view schema) {
  Client client(target);
  std::atomic<int64_t> retries = 0;
  const auto request = std::make_shared<Request>(Request{.method = "PUT", .path = std::string(path)});
  request->body = schema;
  const Response response = fetch_patiently(client, request, kUnreachablePatienceUs, retries);
  if (response.status / 100 != 2) {
    throw std::runtime_error(fmt::format("cannot create the table: status {}: {}", response.status, response.body));
  }
}

void create_table(const Target& target, const LedgerShape& shape, const LoadOptions& options) {
  if (options.in_step && options.part > 0) return await_lockstep_table(target);
  Json schema = Json::parse(kSchema);
  for (Json& column : schema["columns"]) {
    const bool is_id = column["name"] == "account_id" || column["name"] == "merchant_id";
    if (is_id && shape.string_ids) column["type"] = "string";
  }
  if (options.index_merchants) schema["indexes"] = {"merchant_id"};
  put_table(target, "/v1/tables/activity", schema.dump());
  if (options.in_step) create_lockstep_table(target);
}

std::shared_ptr<const Request> insert_request(const Ledger& ledger, int64_t first, int64_t end, bool keep_stored) {
  return std::make_shared<Request>(
      Request{.path = fmt::format("{}{}", kRowsPath, keep_stored ? "?on_conflict=skip" : ""),
              .content_type = "text/csv",
              .body = ledger.csv(first, end)});
}

std::shared_ptr<const Request> correction_request(const Ledger& ledger, std::span<const Correction> group) {
  const std::array<std::string, 3> paths = {fmt::format("{}?on_conflict=replace", kRowsPath),
                                            "/v1/tables/activity/deletions", std::string(kRowsPath)};
  static const uint64_t process = fresh_seed();
  static std::atomic<uint64_t> keys = 0;
  return std::make_shared<Request>(Request{.path = paths.at(std::to_underlying(group.front().action)),
                                           .content_type = "text/csv",
                                           .headers = fmt::format("Idempotency-Key: {:x}-{}\r\n", process, ++keys),
                                           .body = ledger.csv(group)});
}

int64_t confirm_insert(const Response& response, int64_t rows) {
  return confirm_counts(response, rows, {"inserted", "duplicates", "skipped"}).value("duplicates", 0);
}

void confirm_replace(const Response& response, int64_t rows) {
  confirm_counts(response, rows, {"replaced", "duplicates"});
}

void confirm_corrections(const Response& response, const Ledger& ledger, std::span<const Correction> group) {
  if (group.front().action == Action::kDelete) {
    confirm_counts(response, 0, {});  // Its count leaves out the rows that were deleted before.
  } else if (ledger.shape().backfills.empty()) {
    confirm_replace(response, std::ssize(group));
  } else {
    confirm_counts(response, std::ssize(group), {"replaced", "duplicates", "inserted"});
  }
}

void load_corrections(const Target& target, const Ledger& ledger, int64_t first, int64_t end) {
  constexpr int64_t kStepRows = 2000;  // which bring 90,000 corrections in a backfill
  Client client(target);
  std::atomic<int64_t> retries = 0;
  for (int64_t begin = first; begin < end; begin += kStepRows) {
    for (const auto& group : independent_groups(ledger.corrections(begin, std::min(end, begin + kStepRows)))) {
      const Response response = fetch_patiently(client, correction_request(ledger, group), kPatienceUs, retries);
      confirm_corrections(response, ledger, group);
    }
  }
}

Json load_rows(const Target& target, const Ledger& ledger, int64_t first, int64_t end, const LoadOptions& options) {
  const int64_t start_us = now_us();
  std::atomic<int64_t> progress_us = start_us;
  std::atomic<int64_t> rows = 0;
  std::atomic<int64_t> duplicates = 0;
  std::atomic<int64_t> retries = 0;
  const auto rate = [&] { return std::llround(static_cast<double>(rows) / seconds(now_us() - start_us + 1)); };
  const int64_t bodies = (end - first + options.body_rows - 1) / options.body_rows;
  std::optional<Lockstep> lockstep;
  if (options.in_step) {
    const auto round_rows = static_cast<int64_t>(options.parts) * options.body_rows;
    lockstep.emplace(target, options.part, options.parts, end - first, kLeadRows + round_rows);
  }
  const std::vector<size_t> order = order_of_bodies(bodies, options.apart_rows / options.body_rows);
  parallel_for(bodies, options.parallel, [&](size_t turn) {
    const size_t body = order[turn];
    if (body % options.parts != options.part) return;
    thread_local Client client(target);  // the threads end with this load
    const int64_t begin = first + (static_cast<int64_t>(body) * options.body_rows);
    const int64_t size = std::min(options.body_rows, end - begin);
    if (lockstep) lockstep->reach(begin - first);
    const auto request = insert_request(ledger, begin, begin + size, options.keep_stored);
    duplicates += confirm_insert(fetch_patiently(client, request, kPatienceUs, retries), size);
    rows += size;
    if (int64_t last_us = progress_us;
        now_us() > last_us + kProgressEveryUs && progress_us.compare_exchange_strong(last_us, now_us())) {
      fmt::print(stderr, "{} rows so far, {} rows/s, {} retries\n", rows.load(), rate(), retries.load());
    }
  });
  const double sent_s = seconds(now_us() - start_us);
  if (lockstep) lockstep->finish();
  if (options.part == options.parts) rows = end - first;
  return {{"rows", rows.load()},
          {"all_rows", end - first},
          {"started_unix_s", seconds(unix_us() - (now_us() - start_us))},
          {"sent_s", sent_s},
          {"duplicates", duplicates.load()},
          {"retries", retries.load()},
          {"seconds", seconds(now_us() - start_us)},
          {"rows_s", rate()}};
}

}  // namespace tallybench
