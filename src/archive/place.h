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

  bool is_encrypted() const { return store_->is_encrypted(); }

  // `work` takes the store and returns a Result, which `done` gets on the loop.
  template <class Work, class Then>
  void run(Env& env, Work work, Then done) const {
    using Outcome = std::invoke_result_t<Work, ObjectStore&>;
    auto counted = [store = store_, running = running_, work = std::move(work)]() mutable {
      Outcome outcome = fail(Code::io, "io", "{}", kHangs);
      if (++*running <= kMostCalls) outcome = work(*store);
      --*running;
      return outcome;
    };
    offload(env, Pool::archive, std::move(counted), std::move(done));
  }

 private:
  static constexpr unsigned kMostCalls = 12;  // A writer makes four at once, and its predecessor may not have ended.

  std::shared_ptr<ObjectStore> store_;
  std::shared_ptr<Calls> running_;
};

}  // namespace th::archive
