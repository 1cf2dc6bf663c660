#pragma once

#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <mutex>

#include "shard/tree/slice_store.h"

namespace th::slices {

// The entries of the store that workers are making just now, so that no two make the same. Safe from any thread.
class Claims {
 public:
  // Holds a key until it is destroyed, unless another did so first.
  class Claim {
   public:
    Claim(Claims& claims, const SliceStore::Key& key) : claims_(claims), key_(key) {
      const std::lock_guard lock(claims_.mutex_);
      is_held_ = claims_.keys_.insert(key).second;
    }
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim() {
      if (!is_held_) return;
      const std::lock_guard lock(claims_.mutex_);
      claims_.keys_.erase(key_);
      claims_.ended_.notify_all();
    }

    bool is_held() const { return is_held_; }
    // For a thread that holds no claim.
    void await_holder() const {
      std::unique_lock lock(claims_.mutex_);
      claims_.ended_.wait(lock, [this] { return !claims_.keys_.contains(key_); });
    }

   private:
    Claims& claims_;
    const SliceStore::Key key_;
    bool is_held_ = false;
  };

 private:
  std::mutex mutex_;
  std::condition_variable ended_;
  absl::flat_hash_set<SliceStore::Key> keys_;
};

}  // namespace th::slices
