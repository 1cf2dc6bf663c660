#include "call/source_watch.h"

#include "base/codec.h"
#include "partial/protocol.h"

namespace th {

SourceWatch::SourceWatch(Env& env, Waves& waves, const Scatter& scatter, Instant deadline, Fn<void(std::uint32_t)> lost)
    : env_(env),
      waves_(waves),
      scatter_(scatter),
      deadline_(deadline),
      lost_(std::move(lost)),
      timer_(env.loop),
      asks_(scatter.parts().size()) {
  ask_later();
}

SourceWatch::~SourceWatch() {
  for (const AskId ask : asks_) {
    if (ask) waves_.cancel(ask);
  }
}

void SourceWatch::ask_later() {
  timer_.start(env_.limits.heartbeat_interval, [this] {
    for (std::uint32_t number = 0; number < asks_.size(); ++number) {
      const Scatter::Part& part = scatter_.parts()[number];
      if (asks_[number] || !part.report || !part.report->kept) continue;
      Question about_no_tally{.time_left_us = (deadline_ - env_.loop.now()).count(),
                              .bytes = encode(disclosure::Question()),
                              .kept = part.report->kept};
      asks_[number] = waves_.question(part.host, std::move(about_no_tally), *this, number);
    }
    ask_later();
  });
}

void SourceWatch::on_answer(std::uint32_t part, Result<Bytes> answer) {
  asks_[part] = {};
  if (!answer && answer.error().code == Code::not_found) on_lost(part);
}

void SourceWatch::on_lost(std::uint32_t part) {
  asks_[part] = {};
  std::exchange(lost_, nullptr)(part);
}

std::span<const PartitionId> SourceWatch::partitions_of(std::uint32_t part) const {
  return scatter_.parts()[part].led_partitions();
}

}  // namespace th
