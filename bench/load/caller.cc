#include "caller.h"

#include <fmt/format.h>

#include "in_sql.h"

namespace tallybench {
namespace {

constexpr int64_t kGraceUs = 1200 * kMillisecondUs;  // an answer is awaited this long past the deadline
constexpr int kMaxHedges = 2;
constexpr int kPromptRetries = 3;
constexpr int64_t kReconnectPauseUs = 20 * kMillisecondUs;

}  // namespace

Caller::Caller(const Target& target, const Traffic& traffic, const Progress& progress, const CallPolicy& policy)
    : client_(target), traffic_(&traffic), progress_(&progress), policy_(policy) {}

int64_t Caller::present_us() const {
  const int64_t foreign_rows = std::llround(policy_.foreign_rows_s * seconds(now_us() - created_us_));
  return traffic_->ledger().clock(progress_->sent + foreign_rows);
}

void Caller::run(Arrivals arrivals, Random random, std::string_view types, int64_t start_us) {
  start_us_ = start_us;
  std::optional<int64_t> due_us = arrivals.next();
  std::function<void()> send_due = [&] {
    for (const int64_t time_us = now_us() - start_us_; due_us && *due_us <= time_us; due_us = arrivals.next()) {
      ++keys_;
      arm_hedge(begin(traffic_->draw(random, types, present_us()), *due_us));
    }
    if (due_us) client_.at(start_us_ + *due_us, std::ref(send_due));
  };
  send_due();
  client_.run();
}

void Caller::run_closed(size_t in_flight, Random random, std::string_view types, int64_t end_us) {
  after_end_ = [&] {
    if (now_us() >= end_us || have_arrivals_ended(now_us() - start_us_)) return;
    ++keys_;
    begin(traffic_->draw(random, types, present_us()), now_us() - start_us_);
  };
  for (size_t i = 0; i < in_flight; ++i) after_end_();
  client_.run();
  after_end_ = nullptr;
}

Record& Caller::call(const Call& call, bool again) {
  if (!again) ++keys_;
  begin(call, now_us() - start_us_);
  client_.run();
  Record& record = records_.back();
  if (again && record.answered && records_.size() > 1) {
    const Record& first = records_[records_.size() - 2];
    record.replay_differed = first.answered && (first.text != record.text || !replayed_);
  }
  return record;
}

Caller::FlightPtr Caller::begin(const Call& call, int64_t scheduled_us) {
  Record& record = records_.emplace_back(Record{.question = {.call = call, .sure_rows = progress_->acknowledged},
                                                .scheduled_us = scheduled_us,
                                                .lag_us = now_us() - start_us_ - scheduled_us,
                                                .timed = scheduled_us >= 0});
  auto request = std::make_shared<Request>(
      Request{.path = traffic_->is_query(call) ? "/v1/query" : call.path(), .body = traffic_->body(call)});
  request->headers = headers_of_last_key();
  const size_t principals = std::max<size_t>(policy_.tokens.size(), 1);
  if (!policy_.tokens.empty()) request->token = policy_.tokens[keys_ % principals];
  if (!policy_.services.empty() && !traffic_->is_query(call)) {
    const std::string& service = policy_.services[keys_ / principals % policy_.services.size()];
    request->path = fmt::format("/services/{}/{}", service, call.route_name());
  }
  auto flight = std::make_shared<Flight>(Flight{.record = &record, .request = std::move(request)});
  attempt(flight);
  return flight;
}

std::string Caller::headers_of_last_key() const {
  return fmt::format("Idempotency-Key: {:x}-{}\r\nTallyhost-Deadline-Ms: {}\r\n", key_prefix_, keys_,
                     policy_.deadline_ms);
}

void Caller::attempt(const FlightPtr& flight) {
  if (policy_.new_keys && flight->record->attempts > 0) {
    auto request = std::make_shared<Request>(*flight->request);
    ++keys_;
    request->headers = headers_of_last_key();
    flight->request = std::move(request);
  }
  ++flight->record->attempts;
  ++flight->outstanding;
  flight->node = client_.pick(flight->node);
  client_.send(flight->node, flight->request, (policy_.deadline_ms * kMillisecondUs) + kGraceUs,
               [this, flight](Response response) { handle(flight, std::move(response)); });
}

void Caller::arm_hedge(const FlightPtr& flight) {
  if (policy_.hedge_ms == 0 || policy_.new_keys || flight->hedges++ == kMaxHedges) return;
  client_.at(now_us() + (policy_.hedge_ms * kMillisecondUs), [this, flight] {
    if (flight->ended) return;
    client_.shun(flight->node);
    attempt(flight);
    arm_hedge(flight);
  });
}

void Caller::handle(const FlightPtr& flight, Response response) {
  Record& record = *flight->record;
  --flight->outstanding;
  if (response.status == 200 && traffic_->is_query(record.question.call))
    response.body = as_services_answer(record.question.call, response.body);
  if (flight->ended) {
    if (record.answered && response.status == 200 && response.body != record.text) record.replay_differed = true;
    return;
  }
  if (response.status == 200) {
    replayed_ = response.replayed;
    record.trace = parse_trace(response.server_timing);
    end(*flight, true, std::move(response.body));
    return;
  }
  const bool broken = response.status == 0;
  if (!broken && ++record.refusals == 1) record.refused_after_us = age_us(*flight);
  const bool in_time = age_us(*flight) < policy_.deadline_ms * kMillisecondUs;
  if (in_time && broken && record.attempts - record.refusals > kPromptRetries) {
    client_.at(now_us() + kReconnectPauseUs, [this, flight] {
      if (!flight->ended) attempt(flight);
    });
  } else if (in_time && (broken || (policy_.retry_refusals && response.retryable()))) {
    attempt(flight);
  } else if (flight->outstanding == 0) {
    record.detail = response.detail();
    end(*flight, false, response.problem());
  }
}

void Caller::end(Flight& flight, bool answered, std::string text) {
  Record& record = *flight.record;
  flight.ended = true;
  record.latency_us = age_us(flight);
  record.answered = answered;
  record.text = std::move(text);
  record.question.possible_rows = progress_->sent;
  if (policy_.foreign_writes) {
    // Later rows are too new for the window. A replacement can come with any row, so there this assumes that the
    // writer is at most an hour of the ledger's clock ahead, which is 228 s.
    const Call& call = record.question.call;
    const int64_t until_us = traffic_->ledger().shape().replacing.empty() ? call.to_us : present_us();
    const int64_t last_row = traffic_->ledger().first_row_at(until_us + kMaxLatenessUs) + 1;
    record.question.possible_rows = std::max(record.question.possible_rows, last_row + 1);
  }
  if (after_end_) after_end_();
}

}  // namespace tallybench
