#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "base/result.h"

namespace th {

inline constexpr const char* kNoMemory = "no_memory";  // The reason of a refusal that waiting may cure.
// That of a Holder which needs more than the node has for one call. ShardHost tells the caller what that means.
inline constexpr const char* kOutgrown = "outgrown";

// Keeps a process within its memory. Safe from any thread.
//
// Work (guests, grouped scans, kept tallies) takes a Lease before it allocates, and caches have what work leaves.
// Together they get three quarters of the memory, or less if the rest of the process is found to need more than an
// eighth. With 2 GiB that is 1,536 MiB. If the caches hold 768 and a guest asks for 1,024, they shrink to 384 before it
// goes on. A second such guest is refused, since the caches keep 256 and small leases have 128 to themselves.
//
// While many cheap calls run, the caches are what makes them cheap. They then keep all 768, and the first guest waits.
//
// A lease may belong to a Holder, which never waits for itself. If other work holds next to nothing, it may take 1,408
// MiB, and beyond that it is refused for good.
class MemoryAccount {
 public:
  // A lease of up to this much never waits for a cache to shrink, and is not crowded out by larger ones. The cheap
  // calls of the examples take less than half of it.
  static constexpr std::uint64_t kSmallBytes = 8_MiB;

  // Up to this much goes without a lease, like a worker's other small buffers.
  static constexpr std::uint64_t kUnleasedBytes = 1_MiB;

  // One step of a call, such as a scan. It cannot end without what its `whole` holds, such as the earlier windows.
  class Holder {
   public:
    explicit Holder(std::shared_ptr<Holder> whole = nullptr) : whole_(std::move(whole)) {}

    // With what its wholes hold.
    std::uint64_t held_bytes() const { return held_ + (whole_ ? whole_->held_bytes() : 0); }
    // What it needed at the latest refusal of itself or of a step, with that step and without its wholes.
    std::uint64_t wanted_bytes() const { return wanted_; }

   private:
    friend class MemoryAccount;
    const std::shared_ptr<Holder> whole_;
    std::atomic<std::uint64_t> held_ = 0;
    std::atomic<std::uint64_t> wanted_ = 0;
  };

  // While it lives, the empty leases that this thread fills belong to the holder, which may be null and outlives it.
  class Scope {
   public:
    explicit Scope(const std::shared_ptr<Holder>& holder);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    const std::shared_ptr<Holder>* outer_;
  };

  // One thread at a time.
  class Lease {
   public:
    explicit Lease(MemoryAccount& account = of_process()) : account_(&account) {}
    Lease(Lease&& other) noexcept
        : account_(other.account_),
          holder_(std::move(other.holder_)),
          size_bytes_(std::exchange(other.size_bytes_, 0)) {}
    ~Lease() { shrink_to(0); }

    // Does nothing if it has that much. May block while caches shrink. A refusal has the reason kNoMemory, or is
    // Code::budget if there could never be room.
    Result<> grow_to(std::uint64_t size_bytes) { return size_bytes <= size_bytes_ ? Result<>() : take(size_bytes); }
    // The same, but it takes nothing for kUnleasedBytes or less.
    Result<> cover(std::uint64_t size_bytes) { return size_bytes <= kUnleasedBytes ? Result<>() : grow_to(size_bytes); }
    // For memory that is allocated already. Never blocks.
    Result<> adopt(std::uint64_t size_bytes);
    // Counts just this much, which is allocated already and cannot be given up. Never blocks.
    void count(std::uint64_t size_bytes);
    // For a short step that cannot wait. Caches shrink first, and other work is refused the sooner.
    void insist_on(std::uint64_t size_bytes);
    void shrink_to(std::uint64_t size_bytes);

   private:
    Result<> take(std::uint64_t size_bytes);
    void displace_caches();
    void find_holder();
    void note_growth(std::uint64_t size_bytes);

    MemoryAccount* account_;
    std::shared_ptr<Holder> holder_;
    std::uint64_t size_bytes_ = 0;
  };

  // Enrols a cache while it lives. Both functions are called from any thread, and take no lease.
  class Cache {
   public:
    // `confine` evicts down to that size, and keeps the cache within it until it is called again.
    Cache(std::function<std::uint64_t()> size_bytes, std::function<void(std::uint64_t)> confine,
          MemoryAccount& account = of_process());
    Cache(const Cache&) = delete;
    Cache& operator=(const Cache&) = delete;
    ~Cache();

   private:
    friend class MemoryAccount;
    std::function<std::uint64_t()> size_bytes_;
    std::function<void(std::uint64_t)> confine_;
    MemoryAccount& account_;
  };

  // It has no bound until one is set, as in simulations, where many nodes share it.
  static MemoryAccount& of_process();

  // Before any lease. `give_back` returns what the allocator has freed to the system.
  void set_bound(std::uint64_t memory_bytes, std::function<void()> give_back);
  // Fits the caches to what the process really holds. To be called often, as they grow without telling.
  void review(const std::function<std::uint64_t()>& resident_bytes);

  // To be called about once a second.
  void take_stock();

  // Whether the holder could take so much more now, in any number of leases.
  Result<> check_room(Holder& holder, std::uint64_t more_bytes);
  // What the large leases of several calls may take together.
  std::uint64_t work_bytes() const { return usual_share() - small_reserve() - cache_floor(); }

  std::uint64_t bound_bytes() const { return memory_; }
  std::uint64_t leased_bytes() const { return leased_; }
  std::uint64_t refusals() const { return refusals_; }

 private:
  static constexpr std::uint64_t kUnbounded = std::uint64_t{1} << 60;

  std::uint64_t usual_share() const { return memory_ / 4 * 3; }
  std::uint64_t small_reserve() const { return memory_ / 16; }
  std::uint64_t cache_floor() const { return memory_ / 8; }
  std::uint64_t usual_caches() const { return memory_ / 8 * 3; }  // The default sizes of both caches.

  Result<> admit(Holder* holder, std::uint64_t size_bytes, std::uint64_t more_bytes);
  std::uint64_t cached_bytes() const;
  bool fit_caches();

  std::uint64_t memory_ = kUnbounded;
  std::function<void()> give_back_;
  std::atomic<std::uint64_t> leased_ = 0;
  std::atomic<std::uint64_t> share_ = kUnbounded;  // For leases and caches.
  std::atomic<std::uint64_t> cached_ = 0;          // At the last look.
  std::atomic<std::uint64_t> refusals_ = 0;
  std::atomic<std::uint64_t> small_leases_ = 0;  // That ended since take_stock().
  std::atomic<bool> busy_ = false;
  std::mutex mutex_;  // Held while caches shrink.
  std::list<Cache*> caches_;
  std::uint64_t reviewed_refusals_ = 0;
};

}  // namespace th
