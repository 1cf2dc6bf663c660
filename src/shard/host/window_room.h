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
      : holders_(holders), account_(account), lease_(account) {}

  // For `finished` of `all` windows, which take `held_bytes`. With none finished, it goes by those before its last
  // refusal. After a refusal, the caller drops its windows.
  Result<> reserve(std::uint64_t held_bytes, std::size_t finished, std::size_t all);
  void release();

  // Whether the windows are so large that they alone may leave no room for the next scan.
  bool may_crowd_out_scan() const;
  // For a scan that has been refused memory time and again. With no other work to wait for, the refusal is final.
  Error explain(Error refusal);

 private:
  const Holders& holders_;
  const MemoryAccount& account_;
  Holders held_;
  MemoryAccount::Lease lease_;
  std::uint64_t held_bytes_ = 0;
  std::uint64_t expected_bytes_ = 0;  // Of all windows.
};

}  // namespace th
