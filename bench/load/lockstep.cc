#include "lockstep.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ranges>

#include "loader.h"

namespace tallybench {
namespace {

constexpr int64_t kEnded = INT64_MAX / 2;
constexpr int64_t kStalledUs = kMinuteUs;
constexpr int64_t kTimeoutUs = 5 * kSecondUs;
constexpr int64_t kLeastPeriodUs = kSecondUs / 4;
// One leader answers all parts, each with a row for every part. This keeps it to about 300 such answers a second.
constexpr int64_t kPeriodUsAPart = 3 * kMillisecondUs;
constexpr std::string_view kTablePath = "/v1/tables/tallybench_load";
constexpr const char* kSchema = R"({"columns": [
  {"name": "load", "type": "string"}, {"name": "part", "type": "int64"}, {"name": "reached", "type": "int64"}],
  "partition_by": "load", "primary_key": ["load", "part"]})";

Response read_progress(Client& client, std::string_view load, size_t parts) {
  const std::string path = fmt::format("{}/rows?key={}&limit={}", kTablePath, load, parts);
  return client.fetch(std::make_shared<Request>(Request{.method = "GET", .path = path}), kTimeoutUs);
}

}  // namespace

Lockstep::Lockstep(Target target, size_t part, size_t parts, int64_t rows, int64_t lead_rows)
    : target_(std::move(target)),
      load_(fmt::format("{}-in-{}", rows, parts)),
      part_(part),
      parts_(parts),
      lead_rows_(lead_rows) {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    Client client(target_);
    const int64_t period_us = std::max(kLeastPeriodUs, static_cast<int64_t>(parts_) * kPeriodUsAPart);
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::microseconds(period_us))) exchange(client);
  });
}

void Lockstep::reach(int64_t row) {
  std::unique_lock lock(mutex_);
  own_row_ = std::max(own_row_, row);
  moved_.wait(lock, [&] { return row <= slowest_row_ + lead_rows_; });
}

void Lockstep::finish() {
  std::unique_lock lock(mutex_);
  own_row_ = kEnded;
  moved_.wait(lock, [&] { return slowest_row_ == kEnded; });
  if (!left_behind_.empty()) {
    throw std::runtime_error(fmt::format("these parts of {} stopped, and must be loaded again: {}", parts_,
                                         fmt::join(std::views::keys(left_behind_), ", ")));
  }
}

// A failure only delays the news.
void Lockstep::exchange(Client& client) {
  if (part_ < parts_) {
    std::unique_lock lock(mutex_);
    const Json row{{"load", load_}, {"part", part_}, {"reached", own_row_}};
    lock.unlock();
    const std::string path = fmt::format("{}/rows?on_conflict=replace", kTablePath);
    client.fetch(std::make_shared<Request>(Request{.path = path, .body = Json::array({row}).dump()}), kTimeoutUs);
  }
  std::vector<int64_t> rows;
  if (const Response response = read_progress(client, load_, parts_); response.status == 200) {
    rows.resize(parts_);
    const Json answer = Json::parse(response.body);
    for (const Json& row : answer.at("rows")) rows.at(row.at("part")) = row.at("reached");
  }
  learn(rows);
}

// `rows` is empty if the cluster did not answer.
void Lockstep::learn(const std::vector<int64_t>& rows) {
  const std::lock_guard lock(mutex_);
  if (rows.empty()) return void(moved_us_ = now_us());
  const bool stalled = now_us() > moved_us_ + kStalledUs;
  std::erase_if(left_behind_, [&](const auto& entry) { return rows[entry.first] != entry.second; });
  int64_t slowest = kEnded;
  for (size_t part = 0; part < parts_; ++part) {
    if (std::ranges::count(std::views::keys(left_behind_), part) > 0) continue;
    if (stalled && rows[part] == slowest_row_) {
      left_behind_.emplace_back(part, rows[part]);
    } else {
      slowest = std::min(slowest, rows[part]);
    }
  }
  if (std::exchange(slowest_row_, slowest) == slowest) return;
  const int64_t moved_before_us = std::exchange(moved_us_, now_us());
  if (part_ == parts_ && slowest != kEnded && moved_us_ / kProgressEveryUs != moved_before_us / kProgressEveryUs) {
    fmt::print(stderr, "all parts have reached row {} after {:.0f} s\n", slowest, seconds(moved_us_ - start_us_));
  }
  moved_.notify_all();
}

void create_lockstep_table(const Target& target) { put_table(target, kTablePath, kSchema); }

void await_lockstep_table(const Target& target) {
  Client client(target);
  for (const int64_t give_up_us = now_us() + (3 * kStalledUs); read_progress(client, "none", 1).status != 200;) {
    if (now_us() > give_up_us) throw std::runtime_error("part 0 has not started");
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
}

}  // namespace tallybench
