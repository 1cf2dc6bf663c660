#include "shard/reply_box.h"

#include <algorithm>

#include "base/limits.h"

namespace th {
namespace {

constexpr Duration kTestimonyHold = 2ms;  // Lets a relay pass on that of its hosts together.

}  // namespace

ReplyBox::ReplyBox(Env& env, Bus& bus, Scheduler& scheduler, const KeptStore& kept, NodeId coordinator)
    : env_(env), bus_(bus), scheduler_(scheduler), kept_(kept), coordinator_(coordinator), timer_(env.loop) {}

void ReplyBox::owe(std::size_t replies, Duration hold) {
  hold_ = hold;
  if (replies == 0) return;
  owed_.push_back(replies);
  flush_within(longest_silence());
}

void ReplyBox::add(Report report) {
  ready_.reports.push_back(std::move(report));
  paid_one();
}

void ReplyBox::add(Answer answer) {
  ready_.answers.push_back(std::move(answer));
  paid_one();
}

void ReplyBox::add(Testimony testimony) {
  ready_.testimonies.push_back(std::move(testimony));
  flush_within(owed_.empty() ? std::min(hold_, kTestimonyHold) : hold_);
}

Duration ReplyBox::longest_silence() const { return std::max(hold_, env_.limits.heartbeat_interval); }

void ReplyBox::paid_one() {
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
  bus_.send(coordinator_, ready_);
  ready_.reports.clear();
  ready_.answers.clear();
  ready_.testimonies.clear();
  timer_.cancel();
  if (!owed_.empty()) flush_within(longest_silence());
}

}  // namespace th
