#pragma once

#include <memory>

#include "call/source_watch.h"
#include "partial/partial.h"

namespace th {

// Turns the replies of a full gate into one merged partial, through as many top-K rounds as that takes. Rounds name
// taken replies only. If the tallies behind one are gone, it is evicted and a new Gather starts once the gate is full
// again. Loop thread only.
class Gather final : Waves::Asker {
 public:
  // Runs the first on a worker, and hands its outcome to the second on the loop.
  using Offload = Fn<void(Fn<Result<Combiner::Step>()>, Done<Combiner::Step>)>;

  // Calls `done` at most once, as the last thing that it does. The references outlive it. See Combiner::Context for
  // `is_guess`.
  Gather(Env& env, Waves& waves, Scatter& scatter, const abi::Budget& budget, Bytes forecast, bool is_guess,
         Instant deadline, Offload offload, Done<Combiner::Finished> done);
  ~Gather() override;

  std::uint64_t network_bytes() const { return network_bytes_; }
  // Once it has failed. See Combiner.
  bool can_never_fit() const { return can_never_fit_; }
  const std::optional<Bytes>& next_forecast() const { return next_forecast_; }
  // Whether the first replies were within the caps.
  bool took_replies() const { return took_replies_; }

 private:
  // Shared with the worker that runs the combiner's step.
  struct Work {
    Gather* owner;                     // Null once it has gone. Loop thread only.
    std::optional<Combiner> combiner;  // Until it has finished.
    std::vector<std::shared_ptr<const Report>> reports;
    std::vector<Bytes> answers;
  };
  struct Asked {
    std::uint32_t part;  // Whose host was asked.
    AskId id;
  };

  void step(Fn<Result<Combiner::Step>(Work&)> compute);
  void on_step(Result<Combiner::Step> step);
  void ask_round(Combiner::Round round);
  void ask_shuffle(Combiner::Shuffle shuffle);
  void ask(std::uint32_t part, Question question);
  void cancel_asks();
  void evict(std::uint32_t part);

  void on_answer(std::uint32_t tag, Result<Bytes> answer) override;
  void on_lost(std::uint32_t tag) override;
  std::span<const PartitionId> partitions_of(std::uint32_t tag) const override;

  Env& env_;
  Waves& waves_;
  Scatter& scatter_;
  const abi::Budget& budget_;
  const Instant deadline_;
  Offload offload_;
  Done<Combiner::Finished> done_;
  std::shared_ptr<Work> work_;
  std::vector<std::uint32_t> parts_;  // For each of Work::reports, its part of the scatter.
  std::vector<Asked> asked_;
  std::size_t unanswered_ = 0;
  std::optional<SourceWatch> watch_;  // During a shuffle.
  std::uint64_t network_bytes_ = 0;
  std::uint64_t answer_bytes_ = 0;  // Of this step.
  std::uint64_t most_answer_bytes_ = 0;
  bool took_replies_ = false;
  bool can_never_fit_ = false;
  std::optional<Bytes> next_forecast_;
};

}  // namespace th
