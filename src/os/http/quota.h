#pragma once

#include <prometheus/gauge.h>

#include <atomic>
#include <cstdint>
#include <utility>

namespace th {

// Counts how much of something is in use, across threads.
class Quota {
 public:
  // A part of the quota, given back when it is destroyed.
  class Share {
   public:
    explicit Share(Quota& quota) : quota_(&quota) {}
    Share(Share&& other) noexcept : quota_(other.quota_), amount_(std::exchange(other.amount_, 0)) {}
    ~Share() { release(); }

    // False if the quota's total would pass `limit`.
    bool grow_to(std::uint64_t amount, std::uint64_t limit) {
      if (amount <= amount_) return true;
      const std::uint64_t more = amount - amount_;
      for (std::uint64_t used = quota_->used_; used + more <= limit;) {
        if (!quota_->used_.compare_exchange_weak(used, used + more)) continue;
        quota_->gauge_.Increment(static_cast<double>(more));
        amount_ = amount;
        return true;
      }
      return false;
    }

    void shrink_to(std::uint64_t amount) {
      if (amount >= amount_) return;
      quota_->gauge_.Decrement(static_cast<double>(amount_ - amount));
      quota_->used_ -= std::exchange(amount_, amount) - amount;
    }

    void release() { shrink_to(0); }
    std::uint64_t amount() const { return amount_; }

   private:
    Quota* quota_;
    std::uint64_t amount_ = 0;
  };

  explicit Quota(prometheus::Gauge& gauge) : gauge_(gauge) {}

  std::uint64_t used() const { return used_; }

 private:
  prometheus::Gauge& gauge_;
  std::atomic<std::uint64_t> used_ = 0;
};

}  // namespace th
