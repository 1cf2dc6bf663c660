#include "cli/load/uploader.h"

#include <nlohmann/json.hpp>

#include "cli/load/file_options.h"
#include "cli/settling.h"

namespace th::load {
namespace {

constexpr std::size_t kMostNamedTies = 10;

Result<Answer> send(Client& client, Upload& upload, const char* main_count) {
  const Settling settling;
  return parse_answer(TH_TRY(upload.turn != nullptr ? upload.turn->send(client, std::move(upload.request))
                                                    : client.send_retrying(std::move(upload.request), kPatience)),
                      main_count);
}

}  // namespace

Result<Answer> parse_answer(const HttpResponse& success, const char* main_count) {
  try {
    nlohmann::json body = nlohmann::json::parse(success.body);
    Answer answer{.tied = body.value("tied", std::vector<std::string>())};
    body.erase("tied");
    answer.counts = body.get<Counts>();
    if (!answer.counts.contains(main_count)) return not_from_a_node();
    return answer;
  } catch (const nlohmann::json::exception&) {
    return not_from_a_node();
  }
}

Uploader::Uploader(std::vector<Client> clients, const char* main_count)
    : clients_(std::move(clients)), main_count_(main_count) {
  for (Client& client : clients_) {
    client.outlast_restarts();
    threads_.emplace_back([this, &client] { work(client); });
  }
}

bool Uploader::add(Upload upload) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return !waiting_ || !failures_.empty(); });
  if (!failures_.empty()) return false;
  waiting_ = std::move(upload);
  changed_.notify_all();
  return true;
}

void Uploader::count_duplicates(std::uint64_t rows) {
  const std::scoped_lock lock(mutex_);
  if (rows > 0) totals_.counts["duplicates"] += rows;
}

std::optional<Failure> Uploader::finish() {
  {
    const std::scoped_lock lock(mutex_);
    closed_ = true;
  }
  changed_.notify_all();
  threads_.clear();
  if (failures_.empty()) return std::nullopt;
  auto& [number, first] = *failures_.begin();
  first.overtaken = number + 1 < taken_;
  return first;
}

Totals Uploader::totals() const {
  const std::scoped_lock lock(mutex_);
  return totals_;
}

void Uploader::count(const Upload& upload, const Answer& answer) {
  for (const auto& [name, count] : answer.counts) totals_.counts[name] += count;
  if (answer.counts.contains("skipped")) totals_.files_with_skips.insert(upload.file);
  const auto has = [&answer](const char* name) { return answer.counts.contains(name) && answer.counts.at(name) > 0; };
  if (has("stale") || has("duplicates")) totals_.files_with_unstored_rows.insert(upload.file);
  for (const std::string& row : answer.tied) {
    if (totals_.tied.size() < kMostNamedTies)
      totals_.tied.push_back(explain(upload.file, upload.parquet, {.detail = row}).error().detail);
  }
}

void Uploader::work(Client& client) {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return waiting_ || closed_; });
    if (!waiting_ || !failures_.empty()) return;
    Upload upload = *std::move(waiting_);
    waiting_.reset();
    const std::uint64_t number = taken_++;
    changed_.notify_all();
    lock.unlock();
    const Result<Answer> answer = send(client, upload, main_count_);
    const Result<> outcome = !answer ? std::unexpected(answer.error()) : upload.then ? upload.then(client) : Result<>();
    lock.lock();
    if (answer) count(upload, *answer);
    if (outcome) totals_.share += upload.share;
    if (!outcome) failures_.emplace(number, Failure{upload.file, upload.parquet, outcome.error()});
    changed_.notify_all();
  }
}

}  // namespace th::load
