#pragma once

#include <bitset>
#include <memory>
#include <optional>

#include "env/env.h"
#include "fake/disk.h"

namespace th::fake {

class Process;
class World;

// How long work takes. A pool task runs at one instant, after a random wait.
struct Pace {
  Duration most_turn = 30us;
  Duration least_task = 20us;
  Duration most_task = 500us;
  double slow_share = 0;
  Duration most_slow_task = 50ms;
  // The loop stands for this long when it writes to a peer or reads what one wrote. A turn's messages share a write.
  Duration socket_write{};

  // With cores, which must be set before the boot, work takes CPU: see fake/cpu.h. Tasks of the request and scan pools
  // are then threads, which cost what they spend. The other pools keep their random waits.
  unsigned cores = 0;
  Duration loop_task{};        // For each task and message of the loop,
  Duration loop_kibibyte{};    // and for each KiB that it sends or receives.
  Duration background_task{};  // For each task of the other pools, which go before scans as the loop does.
};

// One simulated machine: a disk, boot memory, clocks, and at most one running process.
class Host {
 public:
  Host(World& world, NodeId id);
  ~Host();

  Pace pace;
  // Those of the next process, in place of the world's.
  std::shared_ptr<const Limits> own_limits;

  NodeId id() const { return id_; }
  Disk& disk() { return disk_; }
  Disk& boot_memory() { return boot_memory_; }

  // Starts a process. Its Env is valid as long as the world, but does nothing once the process has ended.
  Env& boot();
  bool up() const { return process() != nullptr; }
  std::size_t boots() const { return processes_.size(); }
  bool powered() const { return powered_; }

  // The running process owns the object, and destroys it when it ends, newest first.
  template <class T>
  T& keep(std::unique_ptr<T> object) {
    T& kept = *object;
    keep_any(std::move(object));
    return kept;
  }
  template <class T, class... Args>
  T& make(Args&&... args) {
    return keep(std::make_unique<T>(std::forward<Args>(args)...));
  }

  // Both may be called from a task of the process itself. A crash keeps unsynced files and boot memory, and peers see
  // their connections break. A power loss keeps neither for sure, and peers hear nothing until the next boot.
  void crash();
  void power_loss();
  // The same, just before the process's n-th next change to a file or pair, so in the middle of a task.
  void crash_at_change(unsigned n) { fuse_ = Fuse{n, false}; }
  void power_loss_at_change(unsigned n) { fuse_ = Fuse{n, true}; }
  void defuse() { fuse_.reset(); }
  // Both crash the process. The node goes on with a copy of its disk on another machine, and later on the original.
  struct Machine {
    Disk::Image disk;
    Disk::Image boot_memory;
  };
  Machine move_to_copy();
  void move_back(const Machine& original);
  // Freezes the process, and leaves the host down with a copy of its disk on another machine. There can be one such.
  void freeze_and_copy();
  // Crashes whatever runs on the copy, and lets the frozen process go on with its own disk.
  void thaw_original();
  void discard_original();
  // Why the last process called Env::halt, which acts like a crash.
  const std::optional<Error>& halted() const { return halted_; }

  // Stops all its threads. Its clocks go on, and messages wait.
  void pause() { paused_ = up(); }
  void resume();
  bool paused() const { return paused_; }
  // Holds back, or lets go, the tasks of one pool.
  void stall(Pool pool, bool stalled = true);
  bool stalled(Pool pool) const { return stalled_pools_[static_cast<std::size_t>(pool)]; }

  // See Cpu::set_share(). The process must have cores.
  void set_cpu_share(double share);

  void step_wall_clock(Duration step) { wall_origin_ += step; }
  // While frozen, both clocks stand and no timer fires, but messages and tasks are handled.
  void freeze_clock(bool frozen = true);
  bool clock_frozen() const { return frozen_at_.has_value(); }
  // How long its clocks have stood, in all.
  Duration time_lost() const;

 private:
  friend class Net;
  friend class Process;
  friend class World;

  struct Fuse {
    unsigned changes_left;
    bool cuts_power;
  };

  struct Frozen {
    Process* process = nullptr;
    Disk disk{0};
    Disk boot_memory{0};
  };

  Process* process() const { return running_; }
  Duration clock() const;
  Duration wall_clock() const { return wall_origin_ + clock(); }
  void keep_any(std::shared_ptr<void> object);
  bool survive_change();
  void halt(const Error& cause);
  void end_process();
  void wake();

  World& world_;
  NodeId id_;
  Disk disk_;
  Disk boot_memory_;
  std::vector<std::unique_ptr<Process>> processes_;
  Process* running_ = nullptr;
  std::unique_ptr<Frozen> frozen_;
  bool powered_ = true;
  bool paused_ = false;
  bool inside_process_ = false;  // The process is ending itself, so its objects are still in use.
  std::bitset<8> stalled_pools_;
  std::optional<Fuse> fuse_;
  std::optional<Error> halted_;
  Duration wall_origin_ = 1'800'000'000s;
  Duration clock_lag_{0};
  std::optional<Duration> frozen_at_;
};

}  // namespace th::fake
