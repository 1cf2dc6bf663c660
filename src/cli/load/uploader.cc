#include "cli/load/uploader.h"

#include <nlohmann/json.hpp>

#include "base/contains.h"
#include "cli/settling.h"

namespace th::load {
namespace {

constexpr Duration kPatience = 3min;

Result<Counts> send(Client& client, HttpRequest request) {
  const Settling settling;
  return parse_counts(TH_TRY(client.send_retrying(std::move(request), kPatience)));
}

}  // namespace

Result<Counts> parse_counts(const HttpResponse& success) {
  try {
    Counts counts = nlohmann::json::parse(success.body).get<Counts>();
    if (!counts.contains("inserted") || !counts.contains("duplicates")) return not_from_a_node();
    return counts;
  } catch (const nlohmann::json::exception&) {
    return not_from_a_node();
  }
}

Uploader::Uploader(std::vector<Client> clients, std::optional<std::string_view> table_id)
    : clients_(std::move(clients)), table_id_(table_id) {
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

bool Uploader::settle() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return (!waiting_ && stored_ + forgiven_ == taken_) || !failures_.empty(); });
  return failures_.empty();
}

std::optional<Error> Uploader::forgive(std::initializer_list<std::string_view> reasons) {
  const std::scoped_lock lock(mutex_);
  if (failures_.size() != 1 || !contains(reasons, failures_.begin()->second.error.reason)) return std::nullopt;
  ++forgiven_;
  return failures_.extract(failures_.begin()).mapped().error;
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
    if (table_id_) upload.request.headers.emplace_back("tallyhost-table-id", *table_id_);
    const auto counts = send(client, std::move(upload.request));
    lock.lock();
    if (!counts) {
      failures_.emplace(number, Failure{upload.file, upload.parquet, counts.error()});
      changed_.notify_all();
      continue;
    }
    if (upload.only_look) {
      totals_.seen_stored += counts->at("duplicates");
    } else if (!upload.skipped_before) {
      for (const auto& [name, count] : *counts) totals_.counts[name] += count;
    } else {
      totals_.counts["skipped"] -= *upload.skipped_before;
      totals_.counts["replaced"] += *upload.skipped_before;
    }
    totals_.share += upload.share;
    ++stored_;
    changed_.notify_all();
  }
}

}  // namespace th::load
