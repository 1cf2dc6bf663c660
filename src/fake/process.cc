#include "fake/process.h"

#include "fake/world.h"

namespace th::fake {
namespace {

// Linux's weights for the niceness that os/loop/threads.cc gives these pools.
constexpr double kRequestWeight = 215;
constexpr double kScanWeight = 110;
constexpr double kSpareWeight = 36;

}  // namespace

Process::Process(World& world, Host& host)
    : world_(world),
      host_(host),
      scheduler_(world.scheduler()),
      random_(world.random().next()),
      clock_origin_(random_.between(1h, 1000h)),
      disk_(host.disk().mount_files([this] { return !ended_ && host_.survive_change(); })),
      boot_memory_(host.boot_memory().mount_files([this] { return !ended_ && host_.survive_change(); })),
      key_values_(host.disk().mount_key_values([this] { return !ended_ && host_.survive_change(); })),
      own_limits_(host.own_limits),
      env_{.self = host.id(),
           .limits = own_limits_ ? *own_limits_ : world.limits(),
           .loop = *this,
           .executor = *this,
           .network = *this,
           .disk = *disk_,
           .boot_memory = *boot_memory_,
           .key_values = *key_values_,
           .compiler = world,
           .metrics = metrics_,
           .halt = [this](const Error& cause) {
             if (!ended_) host_.halt(cause);
           }} {
  if (host.pace.cores == 0) return;
  cpu_.emplace(scheduler_, host.pace.cores, static_cast<Owner&>(*this), kFirstPoolTag - static_cast<int>(Pool::scan));
}

Instant Process::now() const { return Instant(clock_origin_ + host_.clock()); }

std::int64_t Process::wall_us() const { return host_.wall_clock().count(); }

Duration Process::rested() const {
  if (!cpu_) return Loop::rested();
  return Loop::rested() - loop_spent_ + std::max(loop_busy_until_ - scheduler_.now(), 0us);
}

unsigned Process::width(Pool pool) const {
  if (cpu_ && (pool == Pool::request || pool == Pool::scan)) return host_.pace.cores;
  return pool == Pool::log ? 1 : 2;
}

void Process::post(Task task) {
  if (ended_) return;
  posted_.push_back(std::move(task));
  ask_for_turn();
}

void Process::at_end_of_turn(Task task) {
  if (ended_) return;
  end_of_turn_.push_back(std::move(task));
  ask_for_turn();
}

Loop::TimerId Process::start_timer(Duration delay, Task task) {
  delay = std::clamp<Duration>(delay, 1us, 24h * 365 * 100);
  return scheduler_.add(scheduler_.now() + delay, std::move(task), this, (host_.clock() + delay).count());
}

void Process::post(Pool pool, Task task) {
  if (ended_) return;
  const Pace& pace = host_.pace;
  if (cpu_ && pool == Pool::spare) return cpu_->start_thread(kSpareWeight, std::move(task));
  if (cpu_ && (pool == Pool::request || pool == Pool::scan)) {
    return cpu_->start_thread(pool == Pool::scan ? kScanWeight : kRequestWeight, std::move(task));
  }
  if (cpu_) spend(pace.background_task);
  const Duration most = random_.chance(pace.slow_share) ? pace.most_slow_task : pace.most_task;
  Duration time = scheduler_.now() + random_.between(std::min(pace.least_task, most), most);
  if (pool == Pool::log) time = log_busy_until_ = std::max(time, log_busy_until_);
  scheduler_.add(time, std::move(task), this, kFirstPoolTag - static_cast<int>(pool));
}

void Process::send(NodeId to, Lane lane, Bytes message) {
  if (ended_) return;
  if (world_.net().needs_addresses && to != env_.self && !known_peers_.contains(to)) return report_reset(1us, to, lane);
  const bool starts_write = host_.pace.socket_write > 0us && to != env_.self &&
                            std::exchange(written_at_[{to, lane}], scheduler_.now()) != scheduler_.now();
  if (starts_write) spend(host_.pace.socket_write);
  spend_on_message(message.size());
  const Duration leaves_after = cpu_ ? loop_busy_until_ - scheduler_.now() : 0us;
  world_.net().send({env_.self, to, lane, std::move(message), starts_write, leaves_after});
}

void Process::identify(const std::string& address, Fn<void(NodeId)> done) {
  if (!ended_) world_.net().identify(env_.self, address, std::move(done));
}

void Process::receive(Packet packet) {
  if (host_.paused() || scheduler_.now() < loop_busy_until_) {
    return after(0us, [this, packet = std::move(packet)] { deliver(packet); });
  }
  world_.set_running(env_.self);
  deliver(packet);
}

void Process::deliver(const Packet& packet) {
  if (packet.starts_write) spend(host_.pace.socket_write);
  spend_on_message(packet.bytes.size());
  known_peers_.insert(packet.from);
  if (receiver_ != nullptr) receiver_->on_message(packet.from, packet.bytes);
}

// All that is due at this instant still runs, as one turn of a real loop takes all that has arrived.
void Process::spend(Duration time) {
  if (scheduler_.now() >= loop_busy_until_) busy_since_ = loop_busy_until_ = scheduler_.now();
  loop_busy_until_ += time;
  loop_spent_ += time;
  if (cpu_) cpu_->occupy_loop(loop_busy_until_);
}

void Process::spend_on_message(std::size_t size_bytes) {
  if (cpu_) spend(host_.pace.loop_task + host_.pace.loop_kibibyte * static_cast<std::int64_t>(size_bytes) / 1024);
}

void Process::report_reset(Duration delay, NodeId peer, Lane lane) {
  after(delay, [this, peer, lane] {
    if (receiver_ != nullptr) receiver_->on_reset(peer, lane);
  });
}

void Process::after(Duration delay, Task task) {
  scheduler_.add(scheduler_.now() + delay, std::move(task), this, kLoopTag);
}

void Process::wake() {
  for (const auto id : std::exchange(held_events_, {})) scheduler_.move(id, scheduler_.now());
  for (const auto id : std::exchange(held_timers_, {})) scheduler_.move(id, scheduler_.now() + 1us);
}

void Process::clean_up() {
  if (cpu_) cpu_->drain();
  scheduler_.cancel_all(this);
  posted_.clear();
  end_of_turn_.clear();
  while (!kept_.empty()) kept_.pop_back();
  scheduler_.cancel_all(this);
}

bool Process::admit(Scheduler::EventId id, std::int64_t tag) {
  if (ended_) return false;
  const bool timer = tag >= 0;
  const Duration early = timer ? Duration(tag) - host_.clock() : 0us;
  const bool stalled = tag <= kFirstPoolTag && host_.stalled(static_cast<Pool>(kFirstPoolTag - tag));
  if (host_.paused() || host_.process() != this || stalled || (early > 0us && host_.clock_frozen())) {
    (timer ? held_timers_ : held_events_).push_back(id);
    return false;
  }
  const bool waits_for_loop = tag > kFirstPoolTag && scheduler_.now() > busy_since_;
  const Duration wait = std::max(early, waits_for_loop ? loop_busy_until_ - scheduler_.now() : 0us);
  if (wait > 0us) {
    scheduler_.move(id, scheduler_.now() + wait);
    return false;
  }
  world_.set_running(env_.self);
  return true;
}

void Process::ask_for_turn() {
  if (!std::exchange(turn_due_, true)) after(random_.between(1us, host_.pace.most_turn), [this] { run_turn(); });
}

void Process::run_turn() {
  for (std::vector<Task>* tasks : {&posted_, &end_of_turn_}) {
    running_.swap(*tasks);
    for (Task& task : running_) {
      if (cpu_) spend(host_.pace.loop_task);
      if (!ended_) task();
    }
    running_.clear();
  }
  turn_due_ = false;
  if (!ended_ && !(posted_.empty() && end_of_turn_.empty())) ask_for_turn();
}

}  // namespace th::fake
