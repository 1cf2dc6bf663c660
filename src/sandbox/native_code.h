#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "sandbox/native_abi.h"
#include "sandbox/native_turns.h"

namespace th {

// A compiled guest's library, mapped into this process. Immutable, so safe from any thread.
class NativeCode {
 public:
  // The bytes are trusted: they must come from the cluster's own compiler.
  static Result<std::unique_ptr<NativeCode>> open(std::string_view library);
  NativeCode(const NativeCode&) = delete;
  NativeCode& operator=(const NativeCode&) = delete;
  ~NativeCode();

  const ThModule& module() const { return *module_; }
  // The name of the guest's function at this address; empty for glue code.
  std::string_view function_at(std::uintptr_t address) const;
  // The function that the instruction before this address calls directly. Empty if there is no such call.
  std::string_view callee_before(std::uintptr_t address) const;
  // The place in tallyhost_loops of the loop for this index of the module's table.
  std::optional<std::uint32_t> loop_of(std::uint32_t function, bool by_key) const;
  // Null unless the compiler could follow the `row` function at this index of the table.
  const ThTrace* trace_of(std::uint32_t function) const;

 private:
  NativeCode() = default;

  int file_ = -1;  // Kept open, as the loader would take a reused descriptor's path for this library.
  void* library_ = nullptr;
  const ThModule* module_ = nullptr;
  const ThLoop* loops_ = nullptr;
  const ThTrace* traces_ = nullptr;
  std::vector<ThFunction> by_address_;
};

}  // namespace th
