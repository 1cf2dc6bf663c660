#include "shard/host/reply_box.h"

#include <algorithm>

#include "base/limits.h"

namespace th {
namespace {

constexpr Duration kTestimonyHold = 2ms;  // Lets a relay pass on that of its hosts together.

std::size_t size_of(const Result<Bytes>& bytes) { return bytes ? bytes->size() : 0; }
bool is_large(const Result<Bytes>& bytes) { return size_of(bytes) > ReplyPiece::kMostBytes; }

}  // namespace

ReplyBox::ReplyBox(Env& env, Bus& bus, Scheduler& scheduler, const KeptStore& kept, NodeId coordinator)
    : env_(env),
      bus_(bus),
      scheduler_(scheduler),
      kept_(kept),
      coordinator_(coordinator),
      stream_(env, bus, coordinator),
      timer_(env.loop) {}

void ReplyBox::owe(std::size_t replies, Duration hold) {
  hold_ = hold;
  if (replies == 0) return;
  owed_.push_back(replies);
  flush_within(longest_silence());
}

void ReplyBox::add(Report report, Instant deadline) {
  if (is_large(report.partial)) {
    Replies alone{.crowded = kept_.crowded()};
    alone.reports.push_back(std::move(report));
    Result<> taken = stream_.send(alone, deadline);
    if (taken) return paid_one(0);
    report = std::move(alone.reports[0]);
    report.partial = std::unexpected(std::move(taken).error());
  }
  ready_since_.push_back(env_.loop.now());
  paid_one(size_of(ready_.reports.emplace_back(std::move(report)).partial));
}

void ReplyBox::add(Answer answer, Instant deadline) {
  if (is_large(answer.bytes)) {
    Replies alone{.crowded = kept_.crowded()};
    alone.answers.push_back(std::move(answer));
    Result<> taken = stream_.send(alone, deadline);
    if (taken) return paid_one(0);
    answer = {alone.answers[0].id, std::unexpected(std::move(taken).error())};
  }
  paid_one(size_of(ready_.answers.emplace_back(std::move(answer)).bytes));
}

void ReplyBox::add(Testimony testimony) {
  ready_.testimonies.push_back(std::move(testimony));
  flush_within(owed_.empty() ? std::min(hold_, kTestimonyHold) : hold_);
}

Duration ReplyBox::longest_silence() const { return std::max(hold_, env_.limits.heartbeat_interval); }

void ReplyBox::paid_one(std::size_t ready_bytes) {
  ready_bytes_ += ready_bytes;
  if (ready_bytes_ > ReplyPiece::kMostBytes) flush();
  if (--owed_.front() > 0) return flush_within(hold_);
  owed_.pop_front();
  if (std::exchange(flush_queued_, true)) return;
  env_.loop.at_end_of_turn([this] {
    flush_queued_ = false;
    flush();
  });
}

void ReplyBox::flush_within(Duration delay) {
  const Instant due = env_.loop.now() + delay;
  if (timer_.pending() && due_ <= due) return;
  due_ = due;
  timer_.start(delay, [this] { flush(); });
}

void ReplyBox::flush() {
  scheduler_.check_waiting();  // This runs at least once a heartbeat while an order waits.
  ready_.crowded = kept_.crowded();
  const Instant now = env_.loop.now();
  for (std::size_t i = 0; i < ready_since_.size(); ++i)
    ready_.reports[i].waits.set(env_.level, &HostWaits::hold_us, count_us(now - ready_since_[i]));
  bus_.send(coordinator_, ready_);
  ready_since_.clear();
  ready_.reports.clear();
  ready_.answers.clear();
  ready_.testimonies.clear();
  ready_bytes_ = 0;
  timer_.cancel();
  if (!owed_.empty() || !stream_.idle()) flush_within(longest_silence());
}

}  // namespace th
