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
  if (stopped_ || !scheduled_us || progress_->sent + options_.body_rows > options_.end_row) return;
  client_.at(start_us_ + *scheduled_us, [this, due_us = *scheduled_us] {
    send_next_rows(due_us);
    await_arrival();
  });
}

void Writer::send_next_rows(int64_t due_us) {
  const int64_t first = progress_->sent.fetch_add(options_.body_rows);
  const int64_t end = first + options_.body_rows;
  unacknowledged_.insert(first);
  send({insert_request(*ledger_, first, end), first, due_us}, client_.pick());
  const auto groups = independent_groups(ledger_->corrections(first, end));
  for (const auto& group : groups) {
    unacknowledged_.insert(first);
    for (const Correction& correction : group) correcting_.emplace(correction.target, first);
  }
  for (const auto& group : groups) send({correction_request(*ledger_, group), first, due_us, group}, client_.pick());
}

// The writes of one row must take effect in the ledger's order, so a correction waits for those before it.
bool Writer::must_wait(const Body& body) const {
  return std::ranges::any_of(body.corrections, [&](const Correction& correction) {
    const bool own_rows_stored =
        progress_->acknowledged == body.first_row && unacknowledged_.count(body.first_row) == 1;
    const bool stored = correction.target < progress_->acknowledged || own_rows_stored;
    return !stored || correcting_.lower_bound({correction.target, 0})->second != body.first_row;
  });
}

void Writer::send(const Body& body, size_t node) {
  if (must_wait(body)) {
    Body waiting = body;
    waiting.pause_us = kFirstPauseUs;
    retry(std::move(waiting), node);
    return;
  }
  client_.send(node, body.request, options_.timeout_us,
               [this, body, node](const Response& response) { handle(body, node, response); });
}

void Writer::handle(const Body& body, size_t node, const Response& response) {
  if (response.status == 200 || !response.retryable()) {
    acknowledge(body, response);
    return;
  }
  ++log_.refusals[response.problem()];
  retry(body, node);
}

void Writer::acknowledge(const Body& body, const Response& response) {
  if (body.corrections.empty()) {
    confirm_insert(response, options_.body_rows);
  } else {
    confirm_corrections(response, *ledger_, body.corrections);
  }
  for (const Correction& done : body.corrections) correcting_.erase(correcting_.find({done.target, body.first_row}));
  unacknowledged_.erase(unacknowledged_.find(body.first_row));
  progress_->acknowledged = unacknowledged_.empty() ? progress_->sent.load() : *unacknowledged_.begin();
  if (body.scheduled_us < 0) return;
  const WriteLog::Ack ack{body.scheduled_us, now_us() - start_us_ - body.scheduled_us};
  if (body.corrections.empty()) return log_.acks.push_back(ack);
  log_.correction_acks[body.corrections.front().action].push_back(ack);
  log_.corrected_rows[body.corrections.front().action] += std::ssize(body.corrections);
}

void Writer::retry(Body body, size_t node) {
  if (now_us() - start_us_ - body.scheduled_us > kPatienceUs) {
    ++log_.abandoned;  // its rows stay in doubt
    return;
  }
  const int64_t retry_us = now_us() + body.pause_us;
  body.pause_us = std::clamp(2 * body.pause_us, kFirstPauseUs, kSecondUs);
  client_.at(retry_us, [this, body, node] { send(body, client_.pick(node)); });
}

}  // namespace tallybench
