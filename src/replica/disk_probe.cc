#include "replica/disk_probe.h"

#include "env/files.h"

namespace th::replica {
namespace {

constexpr Duration kIdleGap = 5s;
constexpr const char* kPath = "probe";

}  // namespace

void DiskProbe::tick() {
  const Instant now = env_.loop.now();
  if (started_ || now < due_at_) return;
  due_at_ = now + kIdleGap;
  if (std::exchange(synced_bytes_, store_.synced_bytes()) != store_.synced_bytes()) return;
  if (std::ranges::none_of(groups_.all(), [](const auto& entry) { return entry.second->raft.leading(); })) return;
  started_ = now;
  // Only its time counts: a disk that is full or gives errors is noticed by those who meet them.
  offload(
      env_, Pool::log, [&disk = env_.disk] { return write_sealed(disk, kPath, 1, ""); },
      [this](const Result<>& /*written*/) { started_.reset(); });
}

}  // namespace th::replica
