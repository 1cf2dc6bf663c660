#pragma once

#include <set>

#include "archive/place.h"

namespace th::archive {

// Lets the loop use a store without waiting for it, and ends all of one writer's work at once. Loop thread only.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Env& env, Place place) : env_(env), place_(std::move(place)) {}

  // Wraps a callback so that it does nothing once the connection has ended.
  template <class Callback>
  auto guard(Callback callback) {
    return [self = shared_from_this(), callback = std::move(callback)](auto... arguments) mutable {
      if (!self->ending_) callback(std::move(arguments)...);
    };
  }

  // Runs `work` on the store, and then `done` with its value. An error ends the connection instead.
  template <class Work, class Then>
  void run(Work work, Then done) {
    using Outcome = std::invoke_result_t<Work, ObjectStore&>;
    place_.run(env_, std::move(work),
               guard([this, since = waiting_.insert(env_.loop.now()), done = std::move(done)](Outcome outcome) mutable {
                 waiting_.erase(since);
                 conclude(std::move(outcome), done);
               }));
  }

  // The same for work that does not need the store.
  template <class Work, class Then>
  void compute(Work work, Then done) {
    offload(env_, Pool::archive, std::move(work),
            guard([this, done = std::move(done)](auto outcome) mutable { this->conclude(std::move(outcome), done); }));
  }

  void end(const Error& cause) { ending_ = ending_.value_or(cause); }
  const std::optional<Error>& ending() const { return ending_; }
  std::uint64_t moved_bytes() const { return place_.moved_bytes(); }
  // As of the last call of silence().
  Instant moved_at() const { return moved_at_; }
  // For how long the store has owed an answer, and has neither given nor taken a byte. Ask it often.
  Duration silence() const {
    const Instant now = env_.loop.now();
    if (const std::uint64_t moved = place_.moved_bytes(); std::exchange(moved_bytes_, moved) != moved) moved_at_ = now;
    return waiting_.empty() ? 0us : now - std::max(*waiting_.begin(), moved_at_);
  }

 private:
  template <class Value, class Then>
  void conclude(Result<Value> outcome, Then& done) {
    if (!outcome) return end(outcome.error());
    if constexpr (std::is_void_v<Value>) {
      done();
    } else {
      done(*std::move(outcome));
    }
  }

  Env& env_;
  const Place place_;
  std::multiset<Instant> waiting_;
  mutable std::uint64_t moved_bytes_ = 0;
  mutable Instant moved_at_;
  std::optional<Error> ending_;
};

}  // namespace th::archive
