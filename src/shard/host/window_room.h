#pragma once

#include <memory>
#include <variant>

#include "base/memory_account.h"

namespace th {

// The memory for one order's finished windows and for their join. An order gets room for all its windows, going by
// those that it has. One that is refused holds nothing while it waits, so orders never wait for each other in a circle.
// Loop thread only.
class WindowRoom {
 public:
  // The orders of a host share `holders`. Each one that has room holds a copy of it.
  using Holders = std::shared_ptr<const std::monostate>;
  explicit WindowRoom(const Holders& holders, MemoryAccount& account = MemoryAccount::of_process())
      : holders_(holders), lease_(account) {}

  // For `finished` of `all` windows, which take `held_bytes`. With none finished, it goes by those before its last
  // refusal. After a refusal, the caller drops its windows.
  Result<> reserve(std::uint64_t held_bytes, std::size_t finished, std::size_t all);
  void release();

 private:
  const Holders& holders_;
  Holders held_;
  MemoryAccount::Lease lease_;
  std::uint64_t expected_bytes_ = 0;  // Of all windows.
};

}  // namespace th
