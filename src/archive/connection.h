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
                 if (!outcome) return end(outcome.error());
                 if constexpr (std::is_same_v<Outcome, Result<>>) {
                   done();
                 } else {
                   done(*std::move(outcome));
                 }
               }));
  }

  void end(const Error& cause) { ending_ = ending_.value_or(cause); }
  const std::optional<Error>& ending() const { return ending_; }
  // For how long the store has owed its oldest answer.
  Duration silence() const { return waiting_.empty() ? 0us : env_.loop.now() - *waiting_.begin(); }

 private:
  Env& env_;
  const Place place_;
  std::multiset<Instant> waiting_;
  std::optional<Error> ending_;
};

}  // namespace th::archive
