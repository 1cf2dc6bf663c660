#include "base/memory_account.h"

#include <algorithm>

namespace th {
namespace {

// In a second. A call takes about five on a node, so this is a hundred calls.
constexpr std::uint64_t kBusyLeases = 500;

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
thread_local const std::shared_ptr<MemoryAccount::Holder>* current_holder = nullptr;

std::uint64_t less(std::uint64_t from, std::uint64_t taken) { return from - std::min(from, taken); }

}  // namespace

MemoryAccount& MemoryAccount::of_process() {
  static auto* const account = new MemoryAccount;  // Never destroyed: threads may run during exit.
  return *account;
}

void MemoryAccount::set_bound(std::uint64_t memory_bytes, std::function<void()> give_back) {
  memory_ = memory_bytes;
  share_ = usual_share();
  give_back_ = std::move(give_back);
}

MemoryAccount::Scope::Scope(const std::shared_ptr<Holder>& holder) : outer_(std::exchange(current_holder, &holder)) {}
MemoryAccount::Scope::~Scope() { current_holder = outer_; }

Result<> MemoryAccount::admit(Holder* holder, std::uint64_t size_bytes, std::uint64_t more_bytes) {
  const auto take_within = [&](std::uint64_t most) {
    for (std::uint64_t leased = leased_; leased + more_bytes <= most;) {
      if (leased_.compare_exchange_weak(leased, leased + more_bytes)) return true;
    }
    return false;
  };
  if (size_bytes > kSmallBytes && size_bytes > work_bytes()) {
    return fail(Code::budget, holder != nullptr ? kOutgrown : "memory",
                "a node with {} MiB of memory has at most {} MiB for one function or scan", memory_ / 1_MiB,
                work_bytes() / 1_MiB);
  }
  const std::uint64_t in_use = busy_ ? std::clamp(cached_.load(), cache_floor(), usual_caches()) : cache_floor();
  const std::uint64_t for_small = std::min(usual_share(), share_ + small_reserve());
  if (take_within(size_bytes <= kSmallBytes ? for_small : less(share_, small_reserve() + in_use))) return {};
  if (holder != nullptr) {
    const std::uint64_t own = holder->held_bytes() + more_bytes;
    if (const std::uint64_t most = usual_share() - small_reserve(); own > most) {
      return fail(Code::budget, kOutgrown, "a node with {} MiB of memory has at most {} MiB for one call",
                  memory_ / 1_MiB, most / 1_MiB);
    }
    if (!busy_ && take_within(std::min(share_.load(), own + small_reserve()))) return {};
    for (std::uint64_t wanted = more_bytes; holder != nullptr; holder = holder->whole_.get())
      holder->wanted_ = wanted += holder->held_;
  }
  ++refusals_;
  return fail(Code::unavailable, kNoMemory, "other work holds the node's memory, and this call needs {} MiB or more",
              (std::max(size_bytes, more_bytes) + 1_MiB - 1) / 1_MiB);
}

Result<> MemoryAccount::check_room(Holder& holder, std::uint64_t more_bytes) {
  TH_TRY(admit(&holder, std::min(more_bytes, work_bytes()), more_bytes));
  leased_ -= more_bytes;
  return {};
}

void MemoryAccount::Lease::find_holder() {
  if (size_bytes_ == 0) holder_ = current_holder != nullptr ? *current_holder : nullptr;
}

void MemoryAccount::Lease::note_growth(std::uint64_t size_bytes) {
  if (holder_) holder_->held_ += size_bytes - size_bytes_;
  size_bytes_ = size_bytes;
}

Result<> MemoryAccount::Lease::adopt(std::uint64_t size_bytes) {
  if (size_bytes <= size_bytes_) return {};
  find_holder();
  TH_TRY(account_->admit(holder_.get(), size_bytes, size_bytes - size_bytes_));
  note_growth(size_bytes);
  return {};
}

void MemoryAccount::Lease::count(std::uint64_t size_bytes) {
  if (size_bytes <= kUnleasedBytes) return shrink_to(0);
  if (size_bytes <= size_bytes_) return shrink_to(size_bytes);
  find_holder();
  account_->leased_ += size_bytes - size_bytes_;
  note_growth(size_bytes);
}

Result<> MemoryAccount::Lease::take(std::uint64_t size_bytes) {
  TH_TRY(adopt(size_bytes));
  displace_caches();
  return {};
}

void MemoryAccount::Lease::insist_on(std::uint64_t size_bytes) {
  if (size_bytes <= std::max(size_bytes_, kSmallBytes)) return;
  count(size_bytes);
  displace_caches();
}

void MemoryAccount::Lease::displace_caches() {
  MemoryAccount& account = *account_;
  if (size_bytes_ <= kSmallBytes || account.leased_ + account.cached_ <= account.share_) return;
  const std::lock_guard lock(account.mutex_);
  if (account.fit_caches()) account.give_back_();
}

void MemoryAccount::Lease::shrink_to(std::uint64_t size_bytes) {
  if (size_bytes >= size_bytes_) return;
  if (size_bytes_ <= kSmallBytes) account_->small_leases_.fetch_add(1, std::memory_order_relaxed);
  if (holder_) holder_->held_ -= size_bytes_ - size_bytes;
  if (size_bytes == 0) holder_.reset();
  account_->leased_ -= std::exchange(size_bytes_, size_bytes) - size_bytes;
}

MemoryAccount::Cache::Cache(std::function<std::uint64_t()> size_bytes, std::function<void(std::uint64_t)> confine,
                            MemoryAccount& account)
    : size_bytes_(std::move(size_bytes)), confine_(std::move(confine)), account_(account) {
  const std::lock_guard lock(account_.mutex_);
  account_.caches_.push_back(this);
}

MemoryAccount::Cache::~Cache() {
  const std::lock_guard lock(account_.mutex_);
  account_.caches_.remove(this);
}

std::uint64_t MemoryAccount::cached_bytes() const {
  std::uint64_t sum = 0;
  for (const Cache* cache : caches_) sum += cache->size_bytes_();
  return sum;
}

// Returns whether they had to shrink, which they do in proportion. That leaves the reserve free, so that a guest which
// grows in small steps does not come here at each.
bool MemoryAccount::fit_caches() {
  const std::uint64_t room = std::max(less(share_, leased_ + small_reserve()), cache_floor() / 2);
  const std::uint64_t cached = cached_bytes();
  const double part = cached > room ? static_cast<double>(room) / static_cast<double>(cached) : 1;
  for (const Cache* cache : caches_) {
    const auto kept = static_cast<std::uint64_t>(part * static_cast<double>(cache->size_bytes_()));
    cache->confine_(kept + less(room, cached) / caches_.size());
  }
  cached_ = cached_bytes();
  return cached > room;
}

void MemoryAccount::take_stock() {
  const std::lock_guard lock(mutex_);
  busy_ = small_leases_.exchange(0) >= kBusyLeases;
  if (std::exchange(reviewed_refusals_, refusals_) != refusals_) give_back_();
}

void MemoryAccount::review(const std::function<std::uint64_t()>& resident_bytes) {
  const std::lock_guard lock(mutex_);
  const std::uint64_t aim = memory_ - memory_ / 8;  // The rest is for what grows between two reviews.
  // Freed pages would pass for other memory, and cost the caches their room.
  if (resident_bytes() > aim - small_reserve()) give_back_();
  // A lease that ends between two readings would pass for other memory.
  const std::uint64_t leased = leased_;
  const std::uint64_t cached = cached_bytes();
  const std::uint64_t resident = resident_bytes();
  share_ = std::min(usual_share(), less(aim, less(resident, std::max(leased, leased_.load()) + cached)));
  if (fit_caches()) give_back_();
}

}  // namespace th
