#pragma once

#include <atomic>

#include "env/env.h"
#include "env/object_store.h"

namespace th::archive {

// Runs work on the store of one place. A call to it may hang for good, so a place gets only a few of the pool's
// threads, and the others stay free for another place.
class Place {
 public:
  using Calls = std::atomic<unsigned>;
  static constexpr const char* kHangs = "its folder does not answer";

  // All objects for one place share `running`.
  Place(std::shared_ptr<ObjectStore> store, std::shared_ptr<Calls> running)
      : store_(std::move(store)), running_(std::move(running)) {}

  // One that could not be opened. All work fails with the cause.
  explicit Place(Error cause) : cause_(std::move(cause)) {}

  bool is_encrypted() const { return store_ && store_->is_encrypted(); }
  std::uint64_t moved_bytes() const { return store_ ? store_->moved_bytes() : 0; }

  // `work` takes the store and returns a Result, which `done` gets on the loop.
  template <class Work, class Then>
  void run(Env& env, Work work, Then done) const {
    using Outcome = std::invoke_result_t<Work, ObjectStore&>;
    auto counted = [store = store_, running = running_, cause = cause_, work = std::move(work)]() mutable -> Outcome {
      if (!store) return std::unexpected(std::move(cause));
      Outcome outcome = fail(Code::io, "io", "{}", kHangs);
      if (++*running <= kMostCalls) outcome = work(*store);
      --*running;
      return outcome;
    };
    offload(env, Pool::archive, std::move(counted), std::move(done));
  }

 private:
  static constexpr unsigned kMostCalls = 36;  // A writer makes 17 at once, and its predecessor may not have ended.

  std::shared_ptr<ObjectStore> store_;
  std::shared_ptr<Calls> running_;
  Error cause_;
};

// Answers in the store's stead if that hangs, or the asker could not tell a hung folder from a node that is down.
template <class T>
Done<T> unless_hung(Loop& loop, Duration patience, Done<T> done) {
  const auto waiting = std::make_shared<Done<T>>(std::move(done));
  const Loop::TimerId timer = loop.start_timer(
      patience, [waiting] { std::exchange(*waiting, nullptr)(fail(Code::io, "io", "{}", Place::kHangs)); });
  return [&loop, timer, waiting](Result<T> outcome) {
    if (!*waiting) return;
    loop.cancel_timer(timer);
    (*waiting)(std::move(outcome));
  };
}

}  // namespace th::archive
