#include "sandbox/instance.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <ranges>
#include <system_error>

#include "base/check.h"
#include "sandbox/in_handler.h"

namespace th {
namespace {

constexpr std::size_t kGuardBytes = 64_KiB;
constexpr std::size_t kStackBytes = 1_MiB;
constexpr std::size_t kBelowMemoryBytes = 2_MiB;
constexpr std::size_t kHugePageBytes = 2_MiB;
constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE of Linux 6.1. Earlier kernels refuse it, which costs only speed.
// A 32-bit address plus a 32-bit offset, and the widest access there.
constexpr std::size_t kReservedBytes = kBelowMemoryBytes + kHugePageBytes + 8_GiB + kGuardBytes;
static_assert(kGuardBytes + kStackBytes + TH_CONTROL_BELOW_MEMORY <= kBelowMemoryBytes);

constexpr std::size_t kPageBytes = 4_KiB;
constexpr std::size_t kLockablePages = 64;
constexpr int kMostLockedRuns = 8;  // Each is a mapping, of which a process may have only so many.
// Wiping this much takes longer than closing memory and opening it again.
constexpr std::size_t kCloseAfterWipingBytes = 16_MiB;
constexpr std::size_t kKeptClosedBytes = 8_MiB;

TH_IN_HANDLER std::uint64_t pages_below(std::size_t page) {
  return page >= kLockablePages ? ~std::uint64_t{0} : (std::uint64_t{1} << page) - 1;
}

std::unexpected<Error> no_memory() {
  return fail(Code::unavailable, kNoMemory, "the node has no memory for an instance: {}",
              std::system_category().message(errno));
}

}  // namespace

Result<std::unique_ptr<Instance>> Instance::create() {
  void* reservation = mmap(nullptr, kReservedBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (reservation == MAP_FAILED) return no_memory();
  std::unique_ptr<Instance> instance(new Instance(static_cast<std::byte*>(reservation)));
  constexpr std::size_t kOpenBytes = kStackBytes + TH_CONTROL_BELOW_MEMORY;
  if (mprotect(instance->memory_ - kOpenBytes, kOpenBytes, PROT_READ | PROT_WRITE) != 0) return no_memory();
  return instance;
}

Instance::Instance(std::byte* reservation) : reservation_(reservation), memory_(reservation + kBelowMemoryBytes) {
  memory_ += -reinterpret_cast<std::uintptr_t>(memory_) % kHugePageBytes;
  start_ = memory_;
}

// Unmapping holds the lock on the process's mappings, for which the loop may wait. A thread of low priority that freed
// hundreds of MiB under it would lose its core meanwhile, so the pages go first, a few at a time.
Instance::~Instance() {
  for (std::size_t freed = kHugePageBytes; freed < resident_bytes_; freed += kHugePageBytes) {
    madvise(start_ + freed, kHugePageBytes, MADV_DONTNEED);
  }
  munmap(reservation_, kReservedBytes);
}

std::uintptr_t Instance::stack_floor() const {
  return reinterpret_cast<std::uintptr_t>(&control()) - kStackBytes - kGuardBytes;
}

bool Instance::holds_frame(std::uintptr_t address) const {
  return address % sizeof(address) == 0 && address >= stack_floor() + kGuardBytes &&
         address <= reinterpret_cast<std::uintptr_t>(&control()) - 2 * sizeof(address);
}

TH_IN_HANDLER std::uint32_t Instance::stack_pointer() const {
  // The globals follow the pointer that the imports get.
  return *reinterpret_cast<const volatile std::uint32_t*>(memory_ - TH_GLOBALS_BELOW_MEMORY + sizeof(void*));
}

void Instance::set_guard(NullGuard guard) {
  TH_CHECK(open_bytes_ == 0);
  guard_ = guard;
  start_ = memory_ + guard.size_bytes;
}

TH_IN_HANDLER bool Instance::guards(std::size_t offset) {
  if (offset >= guard_.size_bytes || guard_open_) return false;
  // A function that calls no other may use a little below the stack pointer without moving it.
  if (!guard_.shares_stack || stack_pointer() >= guard_.size_bytes + kPageBytes) return true;
  guard_open_ = syscall(SYS_mprotect, memory_, guard_.size_bytes, PROT_READ | PROT_WRITE) == 0;
  if (!guard_open_) broken_ = true;
  return !guard_open_;
}

void Instance::close_guard() {
  std::memset(memory_, 0, guard_.size_bytes);
  if (mprotect(memory_, guard_.size_bytes, PROT_NONE) != 0) broken_ = true;
  guard_open_ = false;
}

Result<> Instance::grow_to(std::size_t size_bytes) {
  TH_CHECK(size_bytes >= guard_.size_bytes);
  const std::size_t wanted_bytes = size_bytes - guard_.size_bytes;
  if (wanted_bytes > open_bytes_) {
    TH_TRY(lease_.grow_to(wanted_bytes));
    if (mprotect(start_ + open_bytes_, wanted_bytes - open_bytes_, PROT_READ | PROT_WRITE) != 0) return no_memory();
    open_bytes_ = wanted_bytes;
    resident_bytes_ = std::max(resident_bytes_, wanted_bytes);
  }
  size_bytes_ = size_bytes;
  return {};
}

void Instance::wipe_past_end() { std::fill(memory_ + size_bytes_, start_ + open_bytes_, std::byte{0}); }

Image Instance::capture(std::size_t globals_bytes, NullGuard guard) const {
  const auto* bytes = reinterpret_cast<const char*>(memory_);
  Image image{
      .globals = Bytes(bytes - TH_GLOBALS_BELOW_MEMORY, globals_bytes), .guard = guard, .memory_bytes = size_bytes_};
  for (std::size_t offset = 0; guard.size_bytes + offset < size_bytes_; offset += kPageBytes) {
    const std::string_view piece(bytes + guard.size_bytes + offset, kPageBytes);
    if (piece.find_first_not_of('\0') == std::string_view::npos) continue;
    if (image.pieces.empty() || image.pieces.back().offset + image.pieces.back().bytes.size() != offset) {
      image.pieces.push_back({.offset = offset});
    }
    image.pieces.back().bytes += piece;
  }
  return image;
}

Result<> Instance::reset(const Image& image) {
  const std::size_t used_bytes = size_bytes_;
  prepared_.reset();
  const bool fresh = open_bytes_ == 0;
  if (fresh) set_guard(image.guard);
  if (guard_open_) close_guard();
  TH_TRY(grow_to(image.memory_bytes));
  if (fresh) {
    for (const Image::Piece& piece : image.pieces)
      std::memcpy(start_ + piece.offset, piece.bytes.data(), piece.bytes.size());
    lock_first_pages(open_bytes_);
  } else {
    // The end first, which leaves the busy start of the memory in the cache.
    std::size_t end = std::min(open_bytes_, std::exchange(unwiped_bytes_, SIZE_MAX));
    for (std::uint64_t locked = locked_; end > 0;) {
      const std::size_t begin_page = std::bit_width(locked);
      restore(image, begin_page * kPageBytes, end);
      const std::size_t end_page = std::bit_width(~locked & pages_below(begin_page));
      locked &= pages_below(end_page);
      end = end_page * kPageBytes;
    }
  }
  std::memcpy(memory_ - TH_GLOBALS_BELOW_MEMORY, image.globals.data(), image.globals.size());
  close_unused(std::max(used_bytes, image.memory_bytes) - guard_.size_bytes);
  use_huge_pages();
  if (broken_) return no_memory();
  return {};
}

void Instance::restore(const Image& image, std::size_t begin, std::size_t end) {
  for (const Image::Piece& piece : image.pieces | std::views::reverse) {
    const std::size_t from = std::max(begin, piece.offset);
    const std::size_t to = std::min(end, piece.offset + piece.bytes.size());
    if (from >= to) continue;
    std::memset(start_ + to, 0, end - to);
    std::memcpy(start_ + from, piece.bytes.data() + (from - piece.offset), to - from);
    end = from;
  }
  std::memset(start_ + begin, 0, end - begin);
}

void Instance::lock_first_pages(std::size_t size_bytes) {
  const std::size_t pages = std::min(size_bytes / kPageBytes, kLockablePages);
  if (mprotect(start_, pages * kPageBytes, PROT_READ) == 0) locked_ = pages_below(pages);
}

TH_IN_HANDLER bool Instance::unlock(const void* start, std::size_t size_bytes) {
  const std::uintptr_t offset = reinterpret_cast<std::uintptr_t>(start) - reinterpret_cast<std::uintptr_t>(start_);
  const std::uint64_t locked = locked_;
  if (offset >= kLockablePages * kPageBytes) return false;
  std::uint64_t wanted =
      locked & pages_below((offset + size_bytes + kPageBytes - 1) / kPageBytes) & ~pages_below(offset / kPageBytes);
  if (wanted == 0) return false;
  const std::uint64_t left = locked & ~wanted;
  if (__builtin_popcountll(left & ~(left << 1)) > kMostLockedRuns) wanted = locked;
  const std::size_t first = __builtin_ctzll(wanted);
  const std::size_t pages = kLockablePages - __builtin_clzll(wanted) - first;
  locked_ = locked & ~wanted;
  if (syscall(SYS_mprotect, start_ + first * kPageBytes, pages * kPageBytes, PROT_READ | PROT_WRITE) != 0)
    broken_ = true;
  return !broken_;
}

// A hash table of a few MiB misses the TLB on most probes otherwise.
void Instance::use_huge_pages() {
  const std::size_t end_bytes = (guard_.size_bytes + open_bytes_) / kHugePageBytes * kHugePageBytes;
  const std::size_t whole_bytes = end_bytes - std::min(end_bytes, guard_.size_bytes);
  if (whole_bytes > huge_bytes_) {
    unlock(start_, whole_bytes);
    madvise(start_ + huge_bytes_, whole_bytes - huge_bytes_, kCollapseAdvice);
  }
  huge_bytes_ = whole_bytes;
}

void Instance::close_unused(std::size_t used_bytes) {
  needlessly_wiped_bytes_ += open_bytes_ - used_bytes;
  largest_use_bytes_ = std::max(largest_use_bytes_, used_bytes);
  if (needlessly_wiped_bytes_ < kCloseAfterWipingBytes) return;
  if (largest_use_bytes_ < open_bytes_ &&
      mprotect(start_ + largest_use_bytes_, open_bytes_ - largest_use_bytes_, PROT_NONE) == 0) {
    open_bytes_ = largest_use_bytes_;
  }
  if (resident_bytes_ - open_bytes_ > kKeptClosedBytes &&
      madvise(start_ + open_bytes_, resident_bytes_ - open_bytes_, MADV_DONTNEED) == 0) {
    resident_bytes_ = open_bytes_;
    lease_.shrink_to(resident_bytes_);
  }
  needlessly_wiped_bytes_ = 0;
  largest_use_bytes_ = 0;
}

}  // namespace th
