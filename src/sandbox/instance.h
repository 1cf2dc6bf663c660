#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/memory_account.h"
#include "sandbox/in_handler.h"
#include "sandbox/native_abi.h"

namespace th {

// The lowest addresses of a linear memory, which are closed so that an access through a null pointer traps.
struct NullGuard {
  std::size_t size_bytes = 0;
  // The guard is also the far end of the guest's stack, so it opens for an invocation whose stack gets that deep.
  bool shares_stack = false;
};

// A module whose initial memory is larger than this has left it free. It is the default memory cap, so that no
// offset within an object reaches past it. The stack size in sdk/flags.txt is this plus the stack itself.
inline constexpr NullGuard kReservedGuard{256_MiB};
// Earlier SDKs start the memory with a stack of 64 KiB. Few services use its last quarter.
inline constexpr NullGuard kSharedGuard{16_KiB, true};
inline constexpr std::uint32_t kSdkStackBytes = 64_KiB;

// A guest's state after _initialize.
struct Image {
  struct Piece {
    std::size_t offset = 0;  // From the end of the guard.
    Bytes bytes;
  };
  Bytes globals;
  NullGuard guard;
  std::size_t memory_bytes = 0;
  std::vector<Piece> pieces;  // In order. The rest of the memory is zero.
};

// What th_prepare has made of some arguments. The numbers are those of ThTurns.
struct Prepared {
  Bytes args;
  std::uint32_t scratch = 0;
  std::uint32_t word = 0;
  std::uint32_t frozen_word = 0;
};

// The address range of one guest instance, laid out as in native_abi.h. One thread at a time.
//
// Changing page protections is slow, so memory that one invocation grew stays open for the next. A stray access past
// the guest's size may then not trap. It cannot leak, since reset() wipes all that is open, and whatever is closed
// is zero. To keep that cheap, memory that goes unused for a while is closed again.
//
// A small guest never writes most of its first pages, such as its constants and the depths of its stack. They start
// read-only, or locked, and reset() passes over those that still are.
class Instance {
 public:
  static Result<std::unique_ptr<Instance>> create();
  Instance(const Instance&) = delete;
  Instance& operator=(const Instance&) = delete;
  ~Instance();

  TH_IN_HANDLER std::byte* memory() const { return memory_; }
  // As the guest sees it, with the guard.
  std::size_t size_bytes() const { return size_bytes_; }
  TH_IN_HANDLER const NullGuard& guard() const { return guard_; }
  // Where the guest's own stack has got to, if an SDK built it: the module's first global.
  std::uint32_t stack_pointer() const;
  // An upper bound of the linear memory that is backed by pages.
  std::size_t resident_bytes() const { return resident_bytes_; }
  // Covers resident_bytes() while the instance is in use. An idle one counts as a cache.
  MemoryAccount::Lease& lease() { return lease_; }
  ThControl& control() const { return *reinterpret_cast<ThControl*>(memory_ - TH_CONTROL_BELOW_MEMORY); }
  // The native stack, with its guard, runs from here up to control().
  std::uintptr_t stack_floor() const;
  // Whether a frame record at this address can be read.
  bool holds_frame(std::uintptr_t address) const;

  // Lets these bytes be written, and returns whether that changed anything. The host calls it before it writes, and a
  // signal handler when the guest does. If the system refuses, the instance is broken and must not be used again.
  bool unlock(const void* start, std::size_t size_bytes);
  bool broken() const { return broken_; }

  // Whether this offset in the memory is within the guard, and stays closed. A guard that the stack has reached opens.
  bool guards(std::size_t offset);

  // Only before the memory first grows.
  void set_guard(NullGuard guard);
  Result<> grow_to(std::size_t size_bytes);
  // Zeroes all that is open past the guest's size, where a stray write may not have trapped.
  void wipe_past_end();
  // Spares the next reset() the memory from this offset on. It lies past the image, and must be all zeros.
  void note_zeros_from(std::size_t offset) { unwiped_bytes_ = offset - guard_.size_bytes; }
  // Turns leave nothing behind, so an instance whose turns all ended well can take more without a reset().
  void keep_prepared(Prepared prepared) { prepared_ = std::move(prepared); }
  bool is_prepared_for(std::string_view args) const { return prepared_ && prepared_->args == args; }
  // Before any turn. Until they have ended, nothing is known of the memory.
  std::optional<Prepared> take_prepared() {
    unwiped_bytes_ = SIZE_MAX;
    return std::exchange(prepared_, std::nullopt);
  }
  // The image's guard may be larger than this instance's. What lies within it is left out.
  Image capture(std::size_t globals_bytes, NullGuard guard) const;
  // Always to the same image.
  Result<> reset(const Image& image);

 private:
  explicit Instance(std::byte* reservation);
  void restore(const Image& image, std::size_t begin, std::size_t end);
  void close_guard();
  void lock_first_pages(std::size_t size_bytes);
  void close_unused(std::size_t used_bytes);
  void use_huge_pages();

  MemoryAccount::Lease lease_;
  std::byte* reservation_;
  std::byte* memory_;
  NullGuard guard_;
  std::optional<Prepared> prepared_;
  volatile bool guard_open_ = false;
  std::size_t size_bytes_ = 0;
  std::byte* start_ = nullptr;  // The end of the guard. The sizes and pages below count from here.
  std::size_t open_bytes_ = 0;
  std::size_t unwiped_bytes_ = SIZE_MAX;
  std::size_t resident_bytes_ = 0;
  std::size_t huge_bytes_ = 0;
  volatile std::uint64_t locked_ = 0;  // A bit for each of the first pages.
  volatile bool broken_ = false;
  // Since the last look at whether to close memory:
  std::size_t needlessly_wiped_bytes_ = 0;
  std::size_t largest_use_bytes_ = 0;
};

}  // namespace th
