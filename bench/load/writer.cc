#include "writer.h"

#include "loader.h"

namespace tallybench {
namespace {

constexpr int64_t kPatienceUs = 30 * kSecondUs;
constexpr size_t kConnections = 48;
constexpr int64_t kFirstPauseUs = 20 * kMillisecondUs;

}  // namespace

Writer::Writer(const Target& target, const Ledger& ledger, Progress& progress, Arrivals arrivals,
               const Options& options)
    : client_(target), ledger_(&ledger), progress_(&progress), arrivals_(std::move(arrivals)), options_(options) {
  client_.open(kConnections);
}

WriteLog Writer::run(int64_t start_us) {
  start_us_ = start_us;
  await_arrival();
  client_.run();
  return std::move(log_);
}

void Writer::await_arrival() {
  const std::optional<int64_t> scheduled_us = arrivals_.next();
  if (!scheduled_us || progress_->sent + options_.body_rows > options_.end_row) return;
  client_.at(start_us_ + *scheduled_us, [this, due_us = *scheduled_us] {
    const uint32_t first = progress_->sent.fetch_add(static_cast<uint32_t>(options_.body_rows));
    unacknowledged_.insert(first);
    send({insert_request(*ledger_, first, first + options_.body_rows), first, due_us}, client_.pick());
    await_arrival();
  });
}

void Writer::send(const Body& body, size_t node) {
  client_.send(node, body.request, options_.timeout_us,
               [this, body, node](const Response& response) { handle(body, node, response); });
}

void Writer::handle(Body body, size_t node, const Response& response) {
  const int64_t latency_us = now_us() - start_us_ - body.scheduled_us;
  if (response.status == 200 || !response.retryable()) {
    confirm_insert(response, options_.body_rows);
    unacknowledged_.erase(body.first_row);
    progress_->acknowledged = unacknowledged_.empty() ? progress_->sent.load() : *unacknowledged_.begin();
    if (body.scheduled_us >= 0) log_.acks.push_back({body.scheduled_us, latency_us});
    return;
  }
  ++log_.refusals[response.problem()];
  if (latency_us > kPatienceUs) {
    ++log_.abandoned;  // its rows stay in doubt
    return;
  }
  const int64_t retry_us = now_us() + body.pause_us;
  body.pause_us = std::clamp(2 * body.pause_us, kFirstPauseUs, kSecondUs);
  client_.at(retry_us, [this, body, node] { send(body, client_.pick(node)); });
}

}  // namespace tallybench
