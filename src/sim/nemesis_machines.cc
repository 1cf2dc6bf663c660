#include "base/contains.h"
#include "sim/nemesis.h"

namespace th::sim {

void Nemesis::crash() {
  const NodeId node = victim();
  bed_.host(node).crash();
  spoil_sums(node);
  keep_down(node, any_span());
}

void Nemesis::spoil_sums(NodeId node) {
  fake::Disk& disk = bed_.host(node).disk();
  const double share = random_.one_of({0.0, 0.05, 0.5});
  Bytes other;
  for (const std::string& path : disk.paths()) {
    if ((!path.starts_with("sums/") && !path.starts_with("menu/")) || !random_.chance(share)) continue;
    ++counts_["fault.sums_spoilt"];
    const Bytes present = read_file(disk.files(), path).value_or(Bytes());
    Bytes flipped = present;
    if (!flipped.empty()) flipped[random_.below(flipped.size())] ^= 1;
    const auto spoilt =
        random_.one_of<Bytes>({flipped, present.substr(0, random_.below(present.size() + 1)),
                               std::exchange(earlier_files_[path], present), std::exchange(other, present)});
    if (random_.chance(0.2)) {
      std::ignore = disk.files().remove(path);
    } else if (const auto file = disk.files().open(path, FileSystem::Mode::update)) {
      std::ignore = (*file)->write(0, spoilt);
      std::ignore = (*file)->truncate(spoilt.size());
    }
  }
}

void Nemesis::lose_power() {
  const NodeId node = victim();
  bed_.host(node).power_loss();
  keep_down(node, any_span());
}

void Nemesis::die_in_a_task() {
  fake::Host& host = bed_.host(victim());
  const auto changes = static_cast<unsigned>(random_.between(1, 100));
  random_.chance(0.5) ? host.power_loss_at_change(changes) : host.crash_at_change(changes);
  undo_after(5s, [&host] { host.defuse(); });
}

void Nemesis::black_out() {
  log::info("  all nodes lose power");
  for (const NodeId node : bed_.nodes()) {
    bed_.host(node).power_loss();
    keep_down(node, random_.between(0ms, 500ms));
  }
}

void Nemesis::lose_zone() {
  const std::uint32_t zones = bed_.shape().zones;
  if (zones == 1) return;
  const std::uint32_t zone = victim().value % zones;
  const Duration span = random_.chance(0.2) ? long_span() : any_span();
  for (const NodeId node : bed_.nodes()) {
    if (node.value % zones != zone) continue;
    bed_.host(node).power_loss();
    keep_down(node, span);
  }
}

void Nemesis::pause() {
  fake::Host& host = bed_.host(victim());
  host.pause();
  undo_after(any_span(), [&host] { host.resume(); });
}

// One node at a time, or most groups would have no majority for most of the run.
void Nemesis::stay_away() {
  if (std::exchange(one_away_, true)) return;
  const NodeId node = victim();
  const Duration span = long_span();
  fake::Host& host = bed_.host(node);
  if (random_.chance(0.5)) {
    host.pause();
  } else {
    host.crash();
    keep_down(node, span);
  }
  undo_after(span, [this, &host] {
    one_away_ = false;
    host.resume();
  });
}

void Nemesis::slow_down() {
  fake::Host& host = bed_.host(victim());
  if (random_.chance(0.5)) {
    const Pool pool = random_.one_of({Pool::log, Pool::apply, Pool::storage, Pool::request, Pool::scan});
    log::info("  pool {} stalls", static_cast<int>(pool));
    host.stall(pool);
    return undo_after(any_span(), [&host, pool] { host.stall(pool, false); });
  }
  host.pace = {.most_turn = 3ms, .most_task = 10ms, .slow_share = 0.1, .most_slow_task = 400ms};
  undo_after(2 * any_span(), [&host] { host.pace = {}; });
}

void Nemesis::step_clock() {
  const Duration step = random_.between(0us, random_.one_of<Duration>({2s, 5h, 24h * 400}));
  bed_.host(victim()).step_wall_clock(random_.chance(0.5) ? step : -step);
}

void Nemesis::freeze_clock() {
  fake::Host& host = bed_.host(victim());
  host.freeze_clock();
  undo_after(any_span(), [&host] { host.freeze_clock(false); });
}

void Nemesis::fill_disk() {
  for (const NodeId node : random_.chance(0.2) ? bed_.nodes() : std::vector{victim()}) {
    fake::Disk& disk = bed_.host(node).disk();
    disk.set_free_bytes(random_.below(random_.one_of({1_KiB, 64_KiB})));
    undo_after(any_span(), [&disk] { disk.set_free_bytes(std::nullopt); });
  }
}

void Nemesis::fail_sync() {
  fake::Disk& disk = bed_.host(victim()).disk();
  const std::vector<std::string> paths = disk.paths();
  if (paths.empty()) return;
  const std::string path = random_.pick(paths);
  disk.fail_next_sync(path.substr(0, path.find('/')));
  undo_after(5s, [&disk] { disk.cancel_failing_sync(); });
}

bool Nemesis::may_destroy(NodeId node) {
  if (stopped_) return false;
  if (!destroyed_.empty() && leaving_.empty() && !bed_.ailment()) destroyed_ = flipped_;
  if (!destroyed_.contains(node) && destroyed_.size() >= bed_.shape().replicas / 2) return false;
  destroyed_.insert(node);
  ++destructions_;
  log::info("  node {} loses data", node);
  ++counts_["fault.data_destroyed"];
  return true;
}

void Nemesis::wipe() {
  const NodeId node = victim();
  if (!may_destroy(node)) return;
  random_.chance(0.5) ? bed_.host(node).crash() : bed_.host(node).power_loss();
  bed_.host(node).disk().wipe();
  keep_down(node, any_span());
}

// As when a volume was not mounted: the node runs on an empty folder, and later gets its own back.
void Nemesis::start_without_disk() {
  const NodeId node = victim();
  if (!may_destroy(node)) return;
  bed_.host(node).crash();
  restore_later(node, any_span());
  bed_.host(node).disk().wipe();
}

// Two nodes are started on each other's folders. That destroys nothing, so it may strike a majority.
void Nemesis::start_under_wrong_ids() {
  // A folder without replicas is known only by the file of its id, which the simulated disk lacks.
  const std::vector<NodeId> voters = bed_.voters(any_group());
  if (voters.size() < 2) return;
  const std::array pair{voters[0], voters[1]};
  if (std::ranges::any_of(pair, [&](NodeId node) { return !bed_.host(node).up() || destroyed_.contains(node); }))
    return;
  const auto swap_folders = [&] {
    for (const NodeId node : pair) bed_.host(node).crash();
    bed_.host(pair[0]).disk().swap_contents(bed_.host(pair[1]).disk());
  };
  swap_folders();
  for (const NodeId node : pair) {
    if (bed_.start(node)) bed_.verdict().violate("P1", "node {} has started on another node's folder", node);
    keep_down(node, any_span());
  }
  swap_folders();
}

void Nemesis::roll_back() { restore_later(victim(), random_.one_of({1, 2, 10}) * any_span()); }

void Nemesis::restore_later(NodeId node, Duration delay) {
  bed_.world().after(delay, [this, node, image = bed_.host(node).disk().copy()] { restore(node, image); });
}

void Nemesis::restore(NodeId node, const fake::Disk::Image& image) {
  if (!may_destroy(node)) return;
  bed_.host(node).crash();
  bed_.host(node).disk().restore(image);
  keep_down(node, any_span());
}

// Of any age, so also from before a wipe, a move or an earlier restore.
void Nemesis::restore_any_copy() {
  const NodeId copied = victim();
  copies_[copied].push_back(bed_.host(copied).disk().copy());
  const auto& [node, images] = *std::next(copies_.begin(), static_cast<std::ptrdiff_t>(random_.below(copies_.size())));
  if (contains(bed_.nodes(), node)) restore(node, images[random_.below(images.size())]);
}

void Nemesis::roll_back_in_ambush() {
  const std::vector<NodeId> voters = bed_.voters(any_group());
  if (voters.size() < 3) return;
  fake::Host& host = bed_.host(voters[1]);
  ambush(voters, [&host, image = host.disk().copy()] {
    host.crash();
    host.disk().restore(image);
  });
}

// A node runs on a copy of its disk on another machine, and then on the original, whose boot memory vouches for it.
void Nemesis::move_and_return() {
  const std::vector<NodeId> voters = bed_.voters(any_group());
  if (voters.size() < 3) return;
  fake::Host& host = bed_.host(voters[1]);
  const auto move_back = [&host, original = host.move_to_copy()] { host.move_back(original); };
  bed_.world().after(500ms + any_span(), [this, voters, move_back] {
    if (!stopped_) ambush(voters, move_back);
  });
}

// Writes reach only the leader and one follower. Then that follower forgets them, and the leader is cut off.
void Nemesis::ambush(const std::vector<NodeId>& voters, Task forget) {
  const std::vector<NodeId> left_out(voters.begin() + 1 + std::ssize(voters) / 2, voters.end());
  for (const NodeId node : left_out) bed_.net().isolate(node);
  undo_after(random_.between(200ms, 2s), [this, voters, forget = std::move(forget)]() mutable {
    bed_.net().heal();
    if (!may_destroy(voters[1])) return;
    forget();
    for (std::size_t index = 0; index <= voters.size() / 2; ++index) {
      if (index != 1) bed_.net().isolate(voters[index]);
    }
    undo_after(random_.between(1s, 3s), [this] { bed_.net().heal(); });
  });
}

void Nemesis::flip_bit() {
  const NodeId node = victim();
  fake::Disk& disk = bed_.host(node).disk();
  const std::vector<std::string> paths = disk.paths(random_.one_of({"", "", "log/"}));
  if (paths.empty() || !may_destroy(node)) return;
  flipped_.insert(node);
  if (random_.chance(0.2)) {
    log::info("  in the key-value store");
    disk.damage_key_value();
  } else {
    const std::string path = random_.pick(paths);
    const std::uint64_t offset = random_.below(read_file(disk.files(), path).value().size());
    log::info("  in {} at byte {}", path, offset);
    disk.flip_bit(path, offset, static_cast<unsigned>(random_.below(8)));
  }
  if (random_.chance(0.5)) bed_.host(node).crash();
}

// As after a repair of the file system, or a copy that was made while the node ran.
void Nemesis::lose_part_of_disk() {
  const NodeId node = victim();
  fake::Disk& disk = bed_.host(node).disk();
  if (disk.paths().empty() || !may_destroy(node)) return;
  flipped_.insert(node);
  bed_.host(node).crash();
  fake::Disk::Image image = disk.copy();
  const std::string path = random_.pick(disk.paths());
  if (random_.chance(0.3)) {
    log::info("  the key-value store is gone");
    image.pairs.clear();
  } else if (random_.chance(0.5)) {
    log::info("  {} is gone", path);
    image.files.erase(path);
  } else {
    Bytes& content = image.files.at(path).value();
    content.resize(random_.below(content.size()));
    log::info("  {} is cut to {} bytes", path, content.size());
  }
  disk.restore(image);
}

}  // namespace th::sim
