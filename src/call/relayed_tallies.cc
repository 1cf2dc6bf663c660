#include "call/relayed_tallies.h"

#include <mutex>

#include "base/check.h"

namespace th {
namespace {

struct Held {
  Env& env;
  Waves& waves;
  const Instant deadline;
  Merger merger;
  std::mutex mutex;  // Guards `merger`, as the slices of a shuffle come at once.
  std::vector<KeptSource> sources;
};

// One question. Its timer keeps it alive while asks are out.
class Inquiry final : Waves::Asker, public std::enable_shared_from_this<Inquiry> {
 public:
  Inquiry(std::shared_ptr<Held> held, Bytes question, Done<Bytes> done)
      : held_(std::move(held)), env_(held_->env), question_(std::move(question)), done_(std::move(done)) {}

  void start() {
    auto split = [this, self = shared_from_this()] {
      const std::lock_guard lock(held_->mutex);
      return held_->merger.split(question_);
    };
    offload(env_, Pool::request, std::move(split), [self = shared_from_this()](Result<Combiner::Round> round) {
      round ? self->ask(*std::move(round)) : self->done_(std::unexpected(std::move(round).error()));
    });
  }

 private:
  void ask(Combiner::Round round) {
    TH_PROBE("relay.question");
    round_ = std::move(round);
    // Each host's question is here and in its message.
    if (Result<> room = lease_.adopt(2 * round_.questions.size() * question_.size()); !room)
      return done_(std::unexpected(std::move(room).error()));
    unanswered_ = round_.questions.size();
    answers_.resize(unanswered_);
    if (unanswered_ == 0) return join();
    const Duration time_left = std::max(held_->deadline - env_.loop.now(), Duration{});
    timer_ = env_.loop.start_timer(time_left, [self = shared_from_this()] { self->on_lost(0); });
    for (std::uint32_t tag = 0; tag < round_.questions.size(); ++tag) {
      const KeptSource tallies = held_->sources[round_.questions[tag].reply];
      Question question{{}, time_left.count(), round_.questions[tag].bytes, tallies.kept};
      asks_.push_back(held_->waves.question(tallies.host, std::move(question), *this, tag));
    }
  }

  void on_answer(std::uint32_t tag, Result<Bytes> answer) override {
    if (!answer) return give_up(std::move(answer).error());
    answers_[tag] = *std::move(answer);
    if (--unanswered_ == 0) join();
  }

  void on_lost(std::uint32_t /*tag*/) override {
    give_up({Code::not_found, "tallies_gone", fmt::format("a host behind node {} did not answer", env_.self)});
  }

  void give_up(Error error) {
    TH_PROBE("relay.question_failed");
    const auto self = shared_from_this();
    env_.loop.cancel_timer(timer_);
    for (const AskId id : asks_) held_->waves.cancel(id);
    done_(std::unexpected(std::move(error)));
  }

  void join() {
    const auto self = shared_from_this();
    env_.loop.cancel_timer(timer_);
    auto join = [this, self] {
      const std::lock_guard lock(held_->mutex);
      return held_->merger.join(question_, round_, answers_);
    };
    offload(env_, Pool::request, std::move(join), std::move(done_));
  }

  const std::shared_ptr<Held> held_;
  Env& env_;
  const Bytes question_;
  Done<Bytes> done_;
  Loop::TimerId timer_ = 0;
  Combiner::Round round_;
  MemoryAccount::Lease lease_;
  std::vector<AskId> asks_;
  std::vector<Bytes> answers_;
  std::size_t unanswered_ = 0;
};

}  // namespace

KeptStore::Holding hold_relayed_tallies(Env& env, Waves& waves, Merger merger, std::vector<KeptSource> sources,
                                        Instant deadline) {
  const auto held = std::make_shared<Held>(env, waves, deadline, std::move(merger));
  held->sources = std::move(sources);
  return {.size_bytes = held->merger.size_bytes(),
          .answer =
              [held](Bytes question, Done<Bytes> done) {
                std::make_shared<Inquiry>(held, std::move(question), std::move(done))->start();
              },
          .on_release =
              [held] {
                for (const KeptSource& source : held->sources) {
                  if (source.kept) held->waves.release_in_passing(source);
                }
              }};
}

}  // namespace th
