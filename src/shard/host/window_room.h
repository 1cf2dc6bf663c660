#pragma once

#include <list>
#include <memory>
#include <optional>

#include "base/memory_account.h"

namespace th {

// The memory for one order's finished windows, and its turn among the orders that have such windows.
//
// Only what an order holds is leased. What it will need is reserved among the orders, so its own scans and joins never
// wait for that. An order that is refused holds nothing while it waits, but its call may keep the tallies of another
// order here. Such a call gives up if one with an earlier deadline waits too, so calls never wait in a circle.
// Loop thread only.
class WindowRoom {
 public:
  struct Turn {
    const void* call = nullptr;
    Instant deadline;
    std::uint64_t size_bytes = 0;
    bool waits = false;  // For the memory that it was refused.
  };
  // The orders of a host share it.
  using Turns = std::list<Turn>;

  WindowRoom(Turns& turns, Instant deadline, std::shared_ptr<MemoryAccount::Holder> call,
             MemoryAccount& account = MemoryAccount::of_process());
  WindowRoom(const WindowRoom&) = delete;
  WindowRoom& operator=(const WindowRoom&) = delete;

  // For the order's scans and joins. Safe from any thread.
  const std::shared_ptr<MemoryAccount::Holder>& holder() const { return holder_; }

  void hold(std::uint64_t size_bytes);
  // For `finished` of `all` windows. With none finished, it goes by those before its last refusal. After a refusal,
  // the caller drops its windows.
  Result<> reserve(std::size_t finished, std::size_t all);
  // A scan or a join was refused memory, so reserve() is to wait until that much is free.
  void note_refusal() { wanted_bytes_ = holder_->wanted_bytes(); }
  // Whether its call holds memory that an earlier one may be waiting for.
  bool must_give_way() const;
  // Every order ends with this.
  void release();

 private:
  void take_turn(std::uint64_t size_bytes, bool waits);

  Turns& turns_;
  MemoryAccount& account_;
  const Instant deadline_;
  const void* const call_;
  const std::shared_ptr<MemoryAccount::Holder> holder_;
  std::optional<Turns::iterator> turn_;
  MemoryAccount::Lease lease_;
  std::uint64_t held_bytes_ = 0;
  std::uint64_t expected_bytes_ = 0;  // Of all windows.
  std::uint64_t wanted_bytes_ = 0;
};

}  // namespace th
