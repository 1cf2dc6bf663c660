#include <fmt/format.h>

#include "commands.h"
#include "usage.h"

namespace tallybench {
namespace {

using Requests = std::vector<std::shared_ptr<const Request>>;

constexpr int64_t kTimeoutUs = kMinuteUs;
constexpr int64_t kRestoredRowsABody = 20'000;
// The merges that writes set off are part of their cost, and begin within this time.
constexpr auto kAftermath = std::chrono::milliseconds(500);

// The hosts' processor time for a row, in microseconds.
double time_writes(const Setup& setup, const Requests& requests, int64_t body_rows, size_t parallel,
                   const std::function<void(const Response&, int64_t)>& confirm) {
  const int64_t start_us = now_us();
  Usage usage(setup.cluster_file);
  parallel_for(requests.size(), parallel, [&](size_t at) {
    thread_local Client client(setup.target);  // the threads end with this call
    confirm(client.fetch(requests[at], kTimeoutUs), body_rows);
  });
  std::this_thread::sleep_for(kAftermath);
  usage.sample();
  const double cores = usage.report().value("/roles/hosts/cores"_json_pointer, 0.0);
  return cores * static_cast<double>(now_us() - start_us) / static_cast<double>(std::ssize(requests) * body_rows);
}

// Without a key, like the new rows that it is compared with.
std::shared_ptr<const Request> unkeyed_replace(const Ledger& ledger, std::span<const Correction> replacements) {
  auto request = std::make_shared<Request>(*correction_request(ledger, replacements));
  request->headers.clear();
  return request;
}

double time_new_rows(Setup& setup, const Ledger& ledger, int64_t bodies, int64_t body_rows, size_t parallel) {
  Requests requests;
  for (State& state = setup.state; std::ssize(requests) < bodies; state.rows_sent += body_rows)
    requests.push_back(insert_request(ledger, state.rows_sent, state.rows_sent + body_rows));
  setup.save();
  const double row_us = time_writes(setup, requests, body_rows, parallel, confirm_insert);
  setup.state.rows = setup.state.rows_sent;
  setup.save();
  return row_us;
}

// Gives these rows the amounts that the oracle knows.
void restore(const Setup& setup, const Ledger& ledger, std::vector<Correction> changed) {
  std::map<int64_t, int32_t> replaced;
  for (const Correction& one : ledger.corrections(0, setup.state.rows)) replaced[one.target] = one.amount;
  for (Correction& one : changed)
    one.amount = replaced.contains(one.target) ? replaced.at(one.target) : ledger.row(one.target).amount;
  Client client(setup.target);
  for (std::span<const Correction> rest = changed; !rest.empty();) {
    const auto body = rest.first(std::min<size_t>(rest.size(), kRestoredRowsABody));
    confirm_replace(client.fetch(unkeyed_replace(ledger, body), kTimeoutUs), std::ssize(body));
    rest = rest.subspan(body.size());
  }
}

}  // namespace

Json measure_write_costs(Setup& setup, int64_t bodies, size_t parallel) {
  setup.settle();
  if (setup.state.rows == 0) throw std::runtime_error("the ledger has no rows to replace");
  if (!setup.state.ledger.backfills.empty())
    throw std::runtime_error("a backfill has deleted rows: load the ledger anew");
  const Ledger ledger(setup.state.ledger);
  Random random(fresh_seed(), 0);
  std::vector<Correction> changed;
  const auto time_replaces = [&](int64_t count, int64_t body_rows) {
    Requests requests;
    while (std::ssize(requests) < count) {
      for (int64_t row = 0; row < body_rows; ++row)
        changed.push_back({.target = random.between(0, setup.state.rows), .amount = ledger.draw_amount(random)});
      requests.push_back(unkeyed_replace(ledger, std::span(changed).last(body_rows)));
    }
    return time_writes(setup, requests, body_rows, parallel, confirm_replace);
  };
  constexpr int64_t kLargeBodyRows = 100;
  time_replaces(bodies / 10 + 1, kLargeBodyRows);  // A host first has to learn where the pages of its blocks lie.
  Json report = {{"points", Json::array()}};
  fmt::print("{:>12}{:>12}{:>12}{:>8}\n", "rows a body", "new, us", "replace, us", "ratio");
  for (const auto& [count, body_rows] : {std::pair(5 * bodies, int64_t{1}), std::pair(bodies, kLargeBodyRows)}) {
    const double new_us = time_new_rows(setup, ledger, count, body_rows, parallel);
    const double replace_us = time_replaces(count, body_rows);
    fmt::print("{:>12}{:>12.1f}{:>12.1f}{:>8.2f}\n", body_rows, new_us, replace_us, replace_us / new_us);
    report["points"].push_back({{"body_rows", body_rows}, {"new_us", new_us}, {"replace_us", replace_us}});
  }
  restore(setup, ledger, std::move(changed));
  return report;
}

}  // namespace tallybench
