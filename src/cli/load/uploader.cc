#include "cli/load/uploader.h"

#include <nlohmann/json.hpp>

#include "cli/load/remote_table.h"
#include "cli/settling.h"

namespace th::load {
namespace {

Result<Counts> send(Client& client, Upload& upload, const char* main_count) {
  const Settling settling;
  if (!upload.target_if_fenced.empty()) {
    const Result<HttpResponse> answer = client.send_retrying(upload.request, kPatience);
    if (answer || answer.error().reason != kSourceFenced) return parse_counts(TH_TRY(answer), main_count);
    upload.request.target = upload.target_if_fenced;
  }
  return parse_counts(TH_TRY(client.send_retrying(std::move(upload.request), kPatience)), main_count);
}

}  // namespace

Result<Counts> parse_counts(const HttpResponse& success, const char* main_count) {
  try {
    Counts counts = nlohmann::json::parse(success.body).get<Counts>();
    if (!counts.contains(main_count)) return not_from_a_node();
    return counts;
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

void Uploader::count_as_inserted(std::uint64_t rows) {
  if (rows == 0) return;
  const std::scoped_lock lock(mutex_);
  totals_.counts["inserted"] += rows;
  std::uint64_t& duplicates = totals_.counts["duplicates"];
  duplicates -= std::min(duplicates, rows);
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
    const Result<Counts> counts = send(client, upload, main_count_);
    const Result<> outcome = !counts ? std::unexpected(counts.error()) : upload.then ? upload.then(client) : Result<>();
    lock.lock();
    for (const auto& [name, count] : counts.value_or(Counts())) totals_.counts[name] += count;
    if (counts && counts->contains("skipped")) totals_.files_with_skips.insert(upload.file);
    if (outcome) totals_.share += upload.share;
    if (!outcome) failures_.emplace(number, Failure{upload.file, upload.parquet, outcome.error()});
    changed_.notify_all();
  }
}

}  // namespace th::load
