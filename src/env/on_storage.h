#pragma once

#include "env/env.h"

namespace th {

// Runs `work` on the object, on Pool::storage or the given pool, after the delay, unless the object has gone. Safe from
// any thread.
template <class Object>
void on_storage_after(Env& env, Duration delay, std::weak_ptr<Object> object, void (Object::*work)(),
                      Pool pool = Pool::storage) {
  Task run = [object = std::move(object), work] {
    if (const auto alive = object.lock()) ((*alive).*work)();
  };
  env.loop.post([&env, delay, pool, run = std::move(run)]() mutable {
    env.loop.start_timer(delay,
                         [&env, pool, run = std::move(run)]() mutable { env.executor.post(pool, std::move(run)); });
  });
}

}  // namespace th
