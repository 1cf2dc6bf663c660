#include "node/unreadable_log.h"

#include "base/log.h"
#include "env/disk_faults.h"
#include "node/caretaker.h"
#include "wal/recovery.h"

namespace th {
namespace {

// An error that passes sooner costs no copy.
constexpr Duration kFirstPause = 2s;
constexpr Duration kPause = 500ms;
// A peer's report waits twice for this node, which answers nothing.
constexpr Duration kAskTimeout = 4s;
// Then the node stops, and whatever started it tries again.
constexpr Duration kPatience = 12s;

}  // namespace

UnreadableLog::UnreadableLog(Env& env, Fn<void(bool)> done)
    : env_(env), bus_(env), done_(std::move(done)), timer_(env.loop), give_up_(env.loop.now() + kPatience) {
  if (const Result<> found = find_peers(); !found) log::warn("{}", found.error().detail);
  if (peers_.empty()) {
    timer_.start(0us, [this] { done_(false); });
    return;
  }
  log::warn("the log cannot be read, so this node asks whether the others hold every group");
  timer_.start(kFirstPause, [this] { ask(); });
}

Result<> UnreadableLog::find_peers() {
  const std::optional<Catalog> catalog = TH_TRY(cluster::read_catalog(env_.disk, "catalog"));
  if (!catalog) return {};
  env_.network.set_cluster(catalog->cluster);
  for (const NodeId node : catalog->current_nodes()) {
    if (node == env_.self) continue;
    env_.network.set_address(node, catalog->find(node)->profile.address);
    peers_.push_back(node);
  }
  asked_ = env_.loop.random() % std::max<std::size_t>(peers_.size(), 1);
  return {};
}

void UnreadableLog::ask() {
  bus_.ask(peers_[asked_++ % peers_.size()], AskIfSpare{}, kAskTimeout,
           [this](const Result<bool>& spare) { conclude(spare.value_or(false)); });
}

// Nothing else runs, so it may block the loop.
void UnreadableLog::conclude(bool spare) {
  const auto recovered = wal::recover(env_.disk);
  if (recovered || !is_refused_read(recovered.error())) return done_(true);
  if (!spare) return env_.loop.now() < give_up_ ? timer_.start(kPause, [this] { ask(); }) : done_(false);
  log::warn("{}; the other nodes hold every group, so the log is set aside", recovered.error().detail);
  const Result<> moved = wal::set_aside(env_.disk);
  if (!moved) log::warn("{}", moved.error().detail);
  done_(moved.has_value());
}

}  // namespace th
