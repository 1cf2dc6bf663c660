#include "fake/host.h"

#include "base/check.h"
#include "fake/process.h"
#include "fake/world.h"

namespace th::fake {

Host::Host(World& world, NodeId id) : world_(world), id_(id), disk_(world.random().next()), boot_memory_(0) {}

Host::~Host() = default;

Env& Host::boot() {
  TH_CHECK(!up());
  if (!std::exchange(powered_, true)) world_.net().close_connections(id_);
  halted_.reset();
  running_ = processes_.emplace_back(std::make_unique<Process>(world_, *this)).get();
  world_.set_running(id_);
  return running_->env();
}

void Host::crash() {
  if (!up()) return;
  end_process();
  disk_.lose_unflushed_batches();
  world_.net().close_connections(id_);
}

void Host::power_loss() {
  if (up()) end_process();
  powered_ = false;
  disk_.lose_power();
  boot_memory_.wipe();
}

Host::Machine Host::move_to_copy() {
  crash();
  Machine original{disk_.copy(), boot_memory_.copy()};
  boot_memory_.wipe();
  return original;
}

void Host::move_back(const Machine& original) {
  crash();
  disk_.restore(original.disk);
  boot_memory_.restore(original.boot_memory);
}

void Host::freeze_and_copy() {
  TH_CHECK(up() && !frozen_);
  frozen_ = std::make_unique<Frozen>();
  frozen_->process = std::exchange(running_, nullptr);
  paused_ = false;
  frozen_->disk.restore(disk_.copy());
  disk_.swap_contents(frozen_->disk);
  boot_memory_.swap_contents(frozen_->boot_memory);
}

void Host::thaw_original() {
  crash();
  const std::unique_ptr<Frozen> frozen = std::move(frozen_);
  disk_.swap_contents(frozen->disk);
  boot_memory_.swap_contents(frozen->boot_memory);
  running_ = frozen->process;
  powered_ = true;
  wake();
}

void Host::discard_original() {
  Process* const process = std::exchange(frozen_, nullptr)->process;
  process->end();
  world_.after(0us, [process] { process->clean_up(); });
}

void Host::resume() {
  paused_ = false;
  wake();
}

void Host::stall(Pool pool, bool stalled) {
  stalled_pools_[static_cast<std::size_t>(pool)] = stalled;
  if (!stalled) wake();
}

void Host::set_cpu_share(double share) { running_->cpu().set_share(share); }

void Host::freeze_clock(bool frozen) {
  const Duration reading = clock();
  frozen_at_ = frozen ? std::optional(reading) : std::nullopt;
  clock_lag_ = world_.elapsed() - reading;
  wake();
}

Duration Host::clock() const { return frozen_at_.value_or(world_.elapsed() - clock_lag_); }

Duration Host::time_lost() const { return world_.elapsed() - clock(); }

void Host::keep_any(std::shared_ptr<void> object) {
  TH_CHECK(!processes_.empty());
  processes_.back()->keep(std::move(object));
}

bool Host::survive_change() {
  if (!fuse_ || fuse_->changes_left-- > 1) return true;
  inside_process_ = true;
  if (fuse_->cuts_power) {
    power_loss();
  } else {
    crash();
  }
  return false;
}

void Host::halt(const Error& cause) {
  inside_process_ = true;
  halted_ = cause;
  crash();
}

void Host::end_process() {
  Process* const process = std::exchange(running_, nullptr);
  process->end();
  paused_ = false;
  stalled_pools_.reset();
  fuse_.reset();
  if (std::exchange(inside_process_, false) || world_.scheduler().inside_event()) {
    world_.after(0us, [process] { process->clean_up(); });
  } else {
    process->clean_up();
  }
}

void Host::wake() {
  if (up()) running_->wake();
}

}  // namespace th::fake
