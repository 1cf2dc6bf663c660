#include <fmt/format.h>

#include <csignal>

#include "commands.h"
#include "phases.h"
#include "report.h"
#include "saved_answers.h"
#include "usage.h"

namespace tallybench {
namespace {

constexpr int64_t kLeadUs = 20 * kMillisecondUs;  // for the threads to start
constexpr int64_t kWriteTimeoutUs = 5 * kSecondUs;
constexpr int64_t kSampleEveryUs = 250 * kMillisecondUs;
constexpr double kPooledS = 0.25;  // connections are opened beforehand for this much of the calls
constexpr double kMaxPooled = 4000;
constexpr double kEventAtS = 10;  // of the timed part, or after a third of a short one
constexpr double kBackfillS = 20;
constexpr double kBackfillEveryS = 0.1;
constexpr size_t kGreedyCalls = 8;  // in flight
constexpr int kMaxTopUpFailures = 20;
constexpr int kMaxTopUpSkips = 10'000;          // every list may be empty
constexpr int64_t kPatientDeadlineMs = 60'000;  // the longest that a node allows by default

void sleep_until(int64_t time_us) { std::this_thread::sleep_for(std::chrono::microseconds(time_us - now_us())); }

double unix_s() { return seconds(unix_us()); }

std::atomic<bool> asked_to_end = false;

// The report has the seconds that the timed part lasted.
Json watch_usage(const Setup& setup, int64_t start_us, int64_t length_us) {
  sleep_until(start_us);
  const double started_s = unix_s();
  fmt::print(stderr, "timed part started at {:.3f}, for {:.0f} s\n", started_s, seconds(length_us));
  Usage usage(setup.cluster_file);
  for (int64_t elapsed_us = 0; elapsed_us < length_us;) {
    elapsed_us = std::min(length_us, elapsed_us + kSampleEveryUs);
    sleep_until(start_us + elapsed_us);
    usage.sample();
    if (asked_to_end.exchange(false)) {
      length_us = std::min(length_us, (elapsed_us / kSecondUs + 1) * kSecondUs);
      end_arrivals_at(length_us);
    }
  }
  Json report = usage.report();
  report["seconds"] = seconds(length_us);
  report["started_unix_s"] = started_s;
  return report;
}

// A short or slow run has few calls that no write raced. This adds untimed ones, now that the writes have stopped.
void top_up(Caller& caller, const Traffic& traffic, const RunOptions& options, const Records& records) {
  Random random(options.traffic.seed, 1);
  std::set types(options.types.begin(), options.types.end());
  if (options.rankings_rate > 0) types.insert(kRankingsMix.begin(), kRankingsMix.end());
  for (const char type : types) {
    int64_t have = std::ranges::count_if(records, [&](const Record& record) {
      const auto& [call, sure_rows, possible_rows] = record.question;
      const bool still = options.is_history() ? sure_rows == possible_rows && !options.policy.foreign_writes
                                              : call.settled && call.to_us > traffic.ledger().clock(0) + kHourUs;
      return record.answered && call.type == type && still && !traffic.selects_nothing(call);
    });
    for (int failures = 0, skipped = 0; have < options.min_exact && failures < kMaxTopUpFailures;) {
      const Call call = traffic.draw(random, {&type, 1}, caller.present_us(), false);
      if (traffic.selects_nothing(call) && ++skipped < kMaxTopUpSkips) continue;
      Record& record = caller.call(call);
      record.timed = false;
      record.answered ? ++have : ++failures;
    }
  }
}

void move_records(Caller& caller, Records& records) {
  std::ranges::move(caller.records(), std::back_inserter(records));
  caller.records().clear();
}

// Each call of another principal follows the end of an earlier one. Its answers are checked, but do not count.
Records call_greedily(Target target, const Traffic& traffic, const Progress& progress, const RunOptions& options,
                      int64_t start_us) {
  if (options.greedy_token.empty()) return {};
  target.token = options.greedy_token;
  Caller caller(target, traffic, progress, {});
  sleep_until(start_us);
  caller.run_closed(kGreedyCalls, Random(~options.traffic.seed, 2), "N", start_us + length_us(options.schedule));
  for (Record& record : caller.records()) record.timed = false;
  return std::move(caller.records());
}

Records call_rankings(const Target& target, const Traffic& traffic, const Progress& progress, const RunOptions& options,
                      int64_t start_us) {
  Caller caller(target, traffic, progress, options.policy);
  const Arrivals arrivals({{options.rankings_rate, length_us(options.schedule)}}, 1,
                          std::llround(options.warmup_s * kSecondUs), Random(~options.traffic.seed, 0));
  caller.run(arrivals, Random(~options.traffic.seed, 1), kRankingsMix, start_us);
  return std::move(caller.records());
}

}  // namespace

void Setup::save() const {
  const std::filesystem::path draft = state_file.string() + ".new";
  write_json(draft, state);
  std::filesystem::rename(draft, state_file);
}

void Setup::settle() {
  if (state.rows == state.rows_sent) return;
  fmt::print(stderr, "writing {} rows again that an earlier command left in doubt\n", state.rows_sent - state.rows);
  const Ledger ledger(state.ledger);
  load_rows(target, ledger, state.rows, state.rows_sent,
            {.body_rows = 20'000, .parallel = 4, .keep_stored = !state.ledger.replacing.empty()});
  load_corrections(target, ledger, state.rows, state.rows_sent);
  state.rows = state.rows_sent;
  save();
}

void Setup::plan_events(const RunOptions& options) {
  LedgerShape& shape = state.ledger;
  const double rows_s = options.rows_a_second(shape);
  if (rows_s == 0) return;
  const double event_s = options.warmup_s + std::min(kEventAtS, seconds(length_us(options.schedule)) / 3);
  const int64_t first = state.rows + std::llround(rows_s * event_s);
  if (shape.drift) shape.takeovers.push_back(first);
  const double backfilled_s = options.backfilled_a_second(shape);
  if (backfilled_s == 0) return;
  if (state.rows == 0 || Ledger(shape).held_accounts() < 2) throw std::runtime_error("too small a ledger to backfill");
  const int64_t every = std::max<int64_t>(1, std::llround(rows_s * kBackfillEveryS));
  shape.backfills.push_back({.stored = state.rows,
                             .first = first,
                             .end = first + std::llround(rows_s * kBackfillS),
                             .every = every,
                             .corrections = std::llround(backfilled_s * static_cast<double>(every) / rows_s)});
}

Writer::Options Setup::reserve_writes(const RunOptions& options, double length_s) {
  const int64_t body_rows = options.rows_a_body(state.ledger);
  const double bodies = options.rows_a_second(state.ledger) * length_s / static_cast<double>(body_rows);
  state.rows_sent += std::llround(bodies + (6 * std::sqrt(bodies))) * body_rows;
  for (Backfill& backfill : state.ledger.backfills) backfill.end = std::min(backfill.end, state.rows_sent);
  if (options.is_history() && options.replaces) {
    state.ledger.replacing.emplace_back(state.rows, options.policy.foreign_writes ? INT64_MAX : state.rows_sent);
  }
  save();
  // With hedging on, a write also leaves a silent node early.
  const int64_t hedge_us = options.policy.hedge_ms * kMillisecondUs;
  return {body_rows, state.rows_sent, hedge_us > 0 ? std::max(hedge_us, kSecondUs) : kWriteTimeoutUs};
}

void Setup::record_writes(const Progress& progress) {
  state.rows = progress.acknowledged;
  state.rows_sent = progress.sent;
  for (auto& [first, end] : state.ledger.replacing) end = std::min(end, state.rows_sent);
  for (Backfill& backfill : state.ledger.backfills) backfill.end = std::min(backfill.end, state.rows_sent);
  std::erase_if(state.ledger.takeovers, [&](int64_t row) { return row >= state.rows_sent; });
  save();
}

Json measure(Setup& setup, const RunOptions& options) {
  setup.settle();
  setup.plan_events(options);
  const Writer::Options reserved =
      setup.reserve_writes(options, seconds(length_us(options.schedule)) + options.warmup_s);
  const Ledger ledger(setup.state.ledger);
  const Traffic traffic(ledger, options.traffic);
  const uint64_t seed = options.traffic.seed;
  int64_t run_us = length_us(options.schedule);
  const int64_t warmup_us = std::llround(options.warmup_s * kSecondUs);
  Progress progress{setup.state.rows, setup.state.rows};

  const int64_t wanted_start_us = now_us() + std::llround((options.start_unix_s - unix_s()) * kSecondUs);
  std::deque<Caller> callers;
  while (callers.size() < options.threads) callers.emplace_back(setup.target, traffic, progress, options.policy);
  const double pooled = std::min(kMaxPooled, kPooledS * std::ranges::max(options.schedule, {}, &Phase::rate).rate);
  for (Caller& caller : callers) caller.open(static_cast<size_t>(pooled) / callers.size());
  const Schedule bodies = {{options.rows_a_second(ledger.shape()) / static_cast<double>(reserved.body_rows), run_us}};
  Writer writer(setup.target, ledger, progress, Arrivals(bodies, 1, warmup_us, Random(seed, 2)), reserved);

  const int64_t start_us = std::max(wanted_start_us, now_us() + kLeadUs + warmup_us);
  if (options.ends_on_signal) (void)std::signal(SIGUSR1, [](int) { asked_to_end = true; });
  auto writing = std::async(std::launch::async, [&] { return writer.run(start_us); });
  auto watching = std::async(std::launch::async, [&] { return watch_usage(setup, start_us, run_us); });
  std::vector<std::future<Records>> beside;
  beside.push_back(std::async(std::launch::async,
                              [&] { return call_rankings(setup.target, traffic, progress, options, start_us); }));
  beside.push_back(std::async(std::launch::async,
                              [&] { return call_greedily(setup.target, traffic, progress, options, start_us); }));
  parallel_for(callers.size(), callers.size(), [&](size_t i) {
    const double share = 1 / static_cast<double>(callers.size());
    callers[i].run(Arrivals(options.schedule, share, warmup_us, Random(seed, 3 + (2 * i))), Random(seed, 4 + (2 * i)),
                   options.types, start_us);
  });
  const WriteLog writes = writing.get();
  Json report = watching.get();
  Records records;
  for (Caller& caller : callers) move_records(caller, records);
  for (auto& others : beside) std::ranges::move(others.get(), std::back_inserter(records));
  // An arrival may have been drawn before an early end was set.
  run_us = std::llround(report["seconds"].get<double>() * kSecondUs);
  for (const WriteLog::Ack& ack : writes.acks) run_us = std::max(run_us, ack.scheduled_us + 1);
  std::map<std::string, int64_t> greedy;
  for (const Record& record : records) {
    if (record.timed) run_us = std::max(run_us, record.scheduled_us + 1);
    if (record.question.call.type == 'N') ++greedy[record.answered ? "answered" : record.text];
  }
  if (!options.greedy_token.empty()) report["greedy"] = greedy;
  callers.clear();  // Under overload their connections may have taken every descriptor.
  CallPolicy patient = options.policy;
  if (options.is_history()) patient = {.deadline_ms = kPatientDeadlineMs, .foreign_writes = patient.foreign_writes};
  Caller last(setup.target, traffic, progress, patient);
  if (options.checked) top_up(last, traffic, options, records);
  move_records(last, records);
  setup.record_writes(progress);

  report.update(summarise_calls(records, run_us, options.policy.deadline_ms));
  add_phases(report, records);
  add_writes(report, writes, reserved.body_rows, run_us);
  add_cpu_a_call(report);
  if (!options.answers_file.empty())
    save_answers(options.answers_file, ledger.shape(), options.traffic, sample_answers(records, options.check.sample));
  if (!options.checked || !options.answers_file.empty()) records.clear();
  add_check(report, check_answers(traffic, records, options.check));
  report.update({{"seed", seed}, {"void", report["check"]["wrong"] != 0}});
  return report;
}

}  // namespace tallybench
