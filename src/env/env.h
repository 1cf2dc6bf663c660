#pragma once

#include <atomic>
#include <type_traits>
#include <utility>

#include "base/level.h"
#include "base/result.h"
#include "env/executor.h"
#include "env/files.h"
#include "env/key_value.h"
#include "env/loop.h"
#include "env/network.h"

namespace th {

struct Limits;
class Metrics;

// Turns a .wasm into the native code that sandbox/ loads. Blocks for seconds; safe from any thread.
class Compiler {
 public:
  virtual ~Compiler() = default;
  virtual Result<Bytes> compile(std::string_view wasm) = 0;
};

// All that a node can touch outside itself. os/ has the real one and fake/ the simulated one. It outlives the node.
struct Env {
  NodeId self;
  const Limits& limits;
  Loop& loop;
  Executor& executor;
  Network& network;
  FileSystem& disk;         // The data folder.
  FileSystem& boot_memory;  // Private to the data folder; outlives the process but not the boot. Never blocks.
  KeyValueStore& key_values;
  Compiler& compiler;
  Metrics& metrics;
  // Ends the process, for a fault after which only a restart is safe, such as a failed sync. May return first.
  Fn<void(const Error&)> halt;
  Release release = this_release();
  // What the node may send and store. It only rises, and only once the data folder says so. Safe from any thread.
  std::atomic<Level> level = kFirstLevel;
};

// Runs `work` on a pool, then `done` on the loop with what it returned.
template <class Work, class Then>
void offload(Env& env, Pool pool, Work work, Then done) {
  env.executor.post(pool, [&loop = env.loop, work = std::move(work), done = std::move(done)]() mutable {
    if constexpr (std::is_void_v<decltype(work())>) {
      work();
      loop.post(std::move(done));
    } else {
      loop.post([result = work(), done = std::move(done)]() mutable { done(std::move(result)); });
    }
  });
}

}  // namespace th
