#include "archive/standby/fill.h"

#include <deque>

#include "partition/restore.h"
#include "results/restore.h"

namespace th::archive {
namespace {

constexpr std::size_t kGroupsAtOnce = 6;  // Each holds a block and a step.

}  // namespace

// A pool's thread has it while it cuts, and the loop otherwise.
struct Fill::Stream {
  Result<> cut(ObjectStore& store) {
    if (!cutter) {
      cutter = TH_TRY(kind_of(group) == GroupKind::partition
                          ? open_partition(store, folder, checkpoint)
                          : results::open_results(store, folder, group, checkpoint, level, newest_term));
    }
    StepSink sink = [this](Bytes body) {
      bodies.push_back(std::move(body));
      return Result<>();
    };
    while (has_more && bodies.empty()) has_more = TH_TRY(cutter(sink));
    return {};
  }

  GroupId group;
  std::string folder;
  Checkpoint checkpoint;
  std::uint64_t count = 0;  // The group's.
  Level level = kFirstLevel;
  StepCutter cutter;
  bool has_more = true;
  std::deque<Bytes> bodies;
  std::uint64_t steps = 0;  // Before those.
  Term newest_term;
};

// The results are read in any case, for their newest term.
Fill::Fill(std::shared_ptr<Connection> connection, StepSender& sender, Level level, std::uint32_t number, Epoch era,
           Base base, StepSender::Counts counts, Fn<void(Term)> done)
    : connection_(std::move(connection)),
      sender_(sender),
      level_(level),
      number_(number),
      era_(era),
      base_(std::move(base)),
      waiting_(std::move(counts)),
      done_(std::move(done)) {
  std::erase_if(waiting_, [&](const auto& one) {
    return kind_of(one.first) == GroupKind::partition && one.second >= step_count::following(number, {});
  });
  while (running_ < kGroupsAtOnce && !waiting_.empty()) begin_next();
}

void Fill::begin_next() {
  const auto next = waiting_.extract(waiting_.begin());
  const GroupId group = next.key();
  ++running_;
  cut(std::make_shared<Stream>(group, fmt::format("{}/{}", name_in(kBlocks, era_), group), base_.groups[group.value],
                               next.mapped(), level_));
}

void Fill::cut(const std::shared_ptr<Stream>& stream) {
  connection_->run([stream](ObjectStore& store) { return stream->cut(store); }, [this, stream] { send(stream); });
}

void Fill::send(const std::shared_ptr<Stream>& stream) {
  const auto count = [&] { return step_count::filling(number_, stream->steps); };
  for (; !stream->bodies.empty() && count() < stream->count; ++stream->steps) stream->bodies.pop_front();
  if (stream->bodies.empty() && stream->has_more) return cut(stream);
  const std::uint64_t whole = step_count::following(number_, stream->checkpoint.index);
  if (stream->bodies.empty() && stream->count >= whole) {
    newest_term_ = std::max(newest_term_, stream->newest_term);
    --running_;
    if (!waiting_.empty()) return begin_next();
    if (running_ == 0) done_(newest_term_);
    return;
  }
  const bool is_last = stream->bodies.empty();
  const std::uint64_t to = is_last ? whole : count() + 1;
  const GroupStep step = leap(stream->group, stream->steps == 0 ? 0 : count(), count(), to,
                              is_last ? Bytes() : std::move(stream->bodies.front()));
  sender_.send({step}, [this, stream, to](const StepSender::Counts& counts) {
    stream->count = counts.at(stream->group);
    if (stream->count >= to) return send(stream);
    connection_->end(
        {Code::unavailable, "steps_differ", fmt::format("group {} has lost a part of its fill", stream->group)});
  });
}

}  // namespace th::archive
