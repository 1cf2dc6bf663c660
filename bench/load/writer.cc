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
  const std::vector<Replacement> replacements = ledger_->replacements(first, end);
  if (replacements.empty()) return;
  unacknowledged_.insert(first);
  for (const Replacement& replacement : replacements) replacing_.emplace(replacement.target, first);
  send({replace_request(*ledger_, replacements), first, due_us, replacements}, client_.pick());
}

// The writes of one row must take effect in the ledger's order, so a replacement waits for those before it.
bool Writer::must_wait(const Body& body) const {
  return std::ranges::any_of(body.replacements, [&](const Replacement& replacement) {
    const bool own_rows_stored =
        progress_->acknowledged == body.first_row && unacknowledged_.count(body.first_row) == 1;
    const bool stored = replacement.target < progress_->acknowledged || own_rows_stored;
    return !stored || replacing_.lower_bound({replacement.target, 0})->second != body.first_row;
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
  if (body.replacements.empty()) {
    confirm_insert(response, options_.body_rows);
  } else {
    confirm_replace(response, std::ssize(body.replacements));
  }
  for (const Replacement& done : body.replacements) replacing_.erase(replacing_.find({done.target, body.first_row}));
  unacknowledged_.erase(unacknowledged_.find(body.first_row));
  progress_->acknowledged = unacknowledged_.empty() ? progress_->sent.load() : *unacknowledged_.begin();
  if (body.scheduled_us < 0) return;
  auto& acks = body.replacements.empty() ? log_.acks : log_.replace_acks;
  acks.push_back({body.scheduled_us, now_us() - start_us_ - body.scheduled_us});
  log_.replaced_rows += std::ssize(body.replacements);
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
