#include "sandbox/instance.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <system_error>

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

constexpr std::size_t kPieceBytes = 4_KiB;
// Wiping this much takes longer than closing memory and opening it again.
constexpr std::size_t kCloseAfterWipingBytes = 16_MiB;
constexpr std::size_t kKeptClosedBytes = 8_MiB;

std::unexpected<Error> no_memory() {
  return fail(Code::unavailable, "no_memory", "the node has no memory for an instance: {}",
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
}

Instance::~Instance() { munmap(reservation_, kReservedBytes); }

std::uintptr_t Instance::stack_floor() const {
  return reinterpret_cast<std::uintptr_t>(&control()) - kStackBytes - kGuardBytes;
}

bool Instance::holds_frame(std::uintptr_t address) const {
  return address % sizeof(address) == 0 && address >= stack_floor() + kGuardBytes &&
         address <= reinterpret_cast<std::uintptr_t>(&control()) - 2 * sizeof(address);
}

Result<> Instance::grow_to(std::size_t size_bytes) {
  if (size_bytes > open_bytes_) {
    if (mprotect(memory_ + open_bytes_, size_bytes - open_bytes_, PROT_READ | PROT_WRITE) != 0) return no_memory();
    open_bytes_ = size_bytes;
    resident_bytes_ = std::max(resident_bytes_, size_bytes);
  }
  size_bytes_ = size_bytes;
  return {};
}

Image Instance::capture(std::size_t globals_bytes) const {
  const auto* bytes = reinterpret_cast<const char*>(memory_);
  Image image{.globals = Bytes(bytes - TH_GLOBALS_BELOW_MEMORY, globals_bytes), .memory_bytes = size_bytes_};
  for (std::size_t offset = 0; offset < size_bytes_; offset += kPieceBytes) {
    const std::string_view piece(bytes + offset, kPieceBytes);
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
  const std::size_t dirty_bytes = open_bytes_;
  TH_TRY(grow_to(image.memory_bytes));
  // The end first, which leaves the busy start of the memory in the cache.
  std::size_t end = std::max(dirty_bytes, image.memory_bytes);
  for (auto piece = image.pieces.rbegin(); piece != image.pieces.rend(); ++piece) {
    const std::size_t piece_end = piece->offset + piece->bytes.size();
    std::memset(memory_ + piece_end, 0, end - piece_end);
    std::memcpy(memory_ + piece->offset, piece->bytes.data(), piece->bytes.size());
    end = piece->offset;
  }
  std::memset(memory_, 0, end);
  std::memcpy(memory_ - TH_GLOBALS_BELOW_MEMORY, image.globals.data(), image.globals.size());
  close_unused(std::max(used_bytes, image.memory_bytes));
  use_huge_pages();
  return {};
}

// A hash table of a few MiB misses the TLB on most probes otherwise.
void Instance::use_huge_pages() {
  const std::size_t whole_bytes = open_bytes_ / kHugePageBytes * kHugePageBytes;
  if (whole_bytes > huge_bytes_) madvise(memory_ + huge_bytes_, whole_bytes - huge_bytes_, kCollapseAdvice);
  huge_bytes_ = whole_bytes;
}

void Instance::close_unused(std::size_t used_bytes) {
  needlessly_wiped_bytes_ += open_bytes_ - used_bytes;
  largest_use_bytes_ = std::max(largest_use_bytes_, used_bytes);
  if (needlessly_wiped_bytes_ < kCloseAfterWipingBytes) return;
  if (largest_use_bytes_ < open_bytes_ &&
      mprotect(memory_ + largest_use_bytes_, open_bytes_ - largest_use_bytes_, PROT_NONE) == 0) {
    open_bytes_ = largest_use_bytes_;
  }
  if (resident_bytes_ - open_bytes_ > kKeptClosedBytes &&
      madvise(memory_ + open_bytes_, resident_bytes_ - open_bytes_, MADV_DONTNEED) == 0) {
    resident_bytes_ = open_bytes_;
  }
  needlessly_wiped_bytes_ = 0;
  largest_use_bytes_ = 0;
}

}  // namespace th
