#include "sim/writers.h"

#include "sim/requests.h"

namespace th::sim {
namespace {

constexpr std::uint64_t kBuckets = 300;
constexpr std::size_t kRememberedWrites = 32;

Bytes reply_with(std::size_t inserted, std::string_view name, std::size_t count) {
  const std::string more = count == 0 ? "" : fmt::format(R"(,"{}":{})", name, count);
  return fmt::format("{{\"inserted\":{},\"duplicates\":0{}}}\n", inserted, more);
}

}  // namespace

void Writers::insert(const std::vector<std::int64_t>& accounts, NodeId via) {
  std::vector<Ledger::RowId> rows;
  std::vector<Ledger::Version> versions;
  for (const std::int64_t account : accounts) {
    versions.push_back(new_version(rows.emplace_back(ledger_.add_row(account))));
  }
  begin(put_rows(versions, false), std::move(rows), bed_.random().chance(0.5), via);
}

void Writers::insert_once(std::int64_t account, Duration deadline, NodeId via, Task then) {
  const Ledger::RowId row = ledger_.add_row(account);
  HttpRequest request = put_rows({new_version(row)}, false);
  request.headers.emplace_back("tallyhost-deadline-ms", std::to_string(deadline / 1ms));
  if (bed_.random().chance(0.3)) request.headers.emplace_back("idempotency-key", fmt::format("once-{}", row));
  log::debug("row {} is sent once through node {}, with {} ms", row, via, deadline / 1ms);
  bed_.send(via, std::move(request), 3s, [this, row](const Reply& reply) {
    log::debug("row {}: {}", row, describe(reply));
    if (reply && reply->status == 200) return ledger_.acknowledge(row);
    if (!is_retryable(reply)) return bed_.verdict().violate("interface", "row {}: {}", row, describe(reply));
    ++counts_["write.given_up"];
  });
  await_deadline(row, bed_.world().elapsed() + deadline, std::move(then));
}

// The promise assumes clocks that run. One that stood, even before the write, may put the deadline off by that long.
void Writers::await_deadline(Ledger::RowId row, Duration due, Task then) {
  const Duration left = due + bed_.time_lost() - bed_.world().elapsed();
  if (left < 0us) {
    ledger_.pass_deadline(row);
    return then();
  }
  bed_.world().after(left + 1ms,
                     [this, row, due, then = std::move(then)]() mutable { await_deadline(row, due, std::move(then)); });
}

void Writers::replace_some() {
  std::vector<Ledger::RowId> rows = take_idle_rows();
  if (rows.empty()) return;
  std::vector<Ledger::Version> versions;
  versions.reserve(rows.size());
  for (const Ledger::RowId row : rows) versions.push_back(new_version(row));
  begin(put_rows(versions, true), std::move(rows), true);
}

void Writers::update_some() {
  std::vector<Ledger::RowId> rows = take_idle_rows();
  if (rows.empty()) return;
  std::vector<std::pair<Ledger::Version, std::optional<Ledger::Version>>> changes;
  std::size_t inserted = 0;
  for (const Ledger::RowId row : rows) {
    const std::optional<Ledger::Version> before = ledger_.written(row);
    inserted += before ? 0 : 1;
    if (!before || bed_.random().chance(0.2)) {
      changes.emplace_back(new_version(row), before);
    } else {
      const std::int64_t amount = before->amount + (flat_ ? 0 : bed_.random().one_of({-1, 0, 1}));
      changes.emplace_back(ledger_.begin_put(row, before->bucket, amount), before);
    }
  }
  ++counts_["write.updated"];
  Bytes expected = reply_with(inserted, "updated", rows.size() - inserted);
  begin(update_rows(changes), std::move(rows), true, {}, std::move(expected));
}

void Writers::send_stale() {
  std::vector<Ledger::RowId> rows;
  std::vector<Ledger::Version> versions;
  std::vector<std::pair<Ledger::Version, std::optional<Ledger::Version>>> changes;
  for (const Ledger::RowId row : take_idle_rows()) {
    const std::optional<Ledger::Version> now = ledger_.written(row);
    const std::optional<Ledger::Version> earlier = ledger_.written(row, 1);
    (earlier ? rows : idle_rows_).push_back(row);
    if (earlier) changes.emplace_back(versions.emplace_back(*earlier), now);
  }
  if (rows.empty()) return;
  ++counts_["write.stale"];
  Bytes expected = reply_with(0, "stale", rows.size());
  begin(bed_.random().chance(0.5) ? put_rows(versions, true) : update_rows(changes), std::move(rows), true, {},
        std::move(expected));
}

void Writers::delete_some() {
  std::vector<Ledger::RowId> rows = take_idle_rows();
  if (rows.empty()) return;
  std::vector<Ledger::Version> keys;
  for (const Ledger::RowId row : rows) {
    ledger_.begin_delete(row);
    keys.push_back({.account = ledger_.account_of(row), .row = row});
  }
  begin(delete_rows(keys), std::move(rows), true);
}

void Writers::repeat_one() {
  if (finished_.empty()) return;
  const auto& [write, first_reply] = finished_[bed_.random().below(finished_.size())];
  // Keys are remembered as long as results are, and faults may delay this request for long.
  if (bed_.world().elapsed() - write.begun + 30s > bed_.world().limits().result_retention) return;
  bed_.send(bed_.random().pick(bed_.nodes()), write.request, 3s,
            [this, number = write.number, first_reply](const Reply& reply) {
              if (is_retryable(reply)) return;
              ++counts_["write.repeated"];
              if (reply->body == first_reply) return;
              bed_.verdict().violate("write once", "write {} got {} and then {}", number, first_reply, describe(reply));
            });
}

Ledger::Version Writers::new_version(Ledger::RowId row) {
  fake::Random& random = bed_.random();
  if (flat_) return ledger_.begin_put(row, static_cast<std::int64_t>(random.below(100 * kBuckets)), 1);
  const auto bucket = static_cast<std::int64_t>(random.below(random.between(1, kBuckets)));
  return ledger_.begin_put(row, bucket, static_cast<std::int64_t>(random.below(20)) - 8);
}

std::vector<Ledger::RowId> Writers::take_idle_rows() {
  std::vector<Ledger::RowId> rows;
  for (std::uint64_t left = bed_.random().between(1, 3); left > 0 && !idle_rows_.empty(); --left) {
    std::swap(idle_rows_[bed_.random().below(idle_rows_.size())], idle_rows_.back());
    rows.push_back(idle_rows_.back());
    idle_rows_.pop_back();
  }
  return rows;
}

void Writers::begin(HttpRequest request, std::vector<Ledger::RowId> rows, bool keyed, NodeId via, Bytes expected) {
  ++pending_;
  ++last_number_;
  if (keyed) request.headers.emplace_back("idempotency-key", fmt::format("write-{}", last_number_));
  log::debug("write {}: {} {:?}", last_number_, request.target, request.body);
  attempt({last_number_, std::move(request), std::move(rows), keyed, bed_.world().elapsed(), std::move(expected)}, via);
}

void Writers::attempt(Write write, NodeId via) {
  if (!via) via = bed_.random().pick(bed_.nodes());
  HttpRequest request = write.request;
  const auto patience = bed_.random().one_of<Duration>({3s, 3s, 3s, 3s, 200ms, 1ms});
  bed_.send(via, std::move(request), patience, [this, via, write = std::move(write)](const Reply& reply) mutable {
    log::debug("write {} through node {}: {}", write.number, via, describe(reply));
    if (reply && reply->status == 200) return finish(std::move(write), *reply);
    if (!is_retryable(reply)) return bed_.verdict().violate("interface", "write {}: {}", write.number, describe(reply));
    ++counts_["write.retried"];
    bed_.world().after(bed_.random().between(1ms, 500ms),
                       [this, write = std::move(write)]() mutable { attempt(std::move(write), {}); });
  });
}

void Writers::finish(Write write, const HttpResponse& response) {
  --pending_;
  ++counts_["write.acknowledged"];
  if (!write.expected.empty() && response.body != write.expected) {
    bed_.verdict().violate("write once", "write {} got {} and not {}", write.number, response.body, write.expected);
  }
  for (const Ledger::RowId row : write.rows) {
    ledger_.acknowledge(row);
    if (write.keyed) idle_rows_.push_back(row);
  }
  if (write.keyed) finished_.emplace_back(std::move(write), response.body);
  if (finished_.size() > kRememberedWrites) finished_.pop_front();
  if (listener_) listener_();
}

}  // namespace th::sim
