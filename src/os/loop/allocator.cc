#include "os/loop/allocator.h"

#include <algorithm>
#include <atomic>

#include "base/types.h"

extern "C" __attribute__((weak)) int mallctl(const char* name, void* old_value, std::size_t* old_size, void* new_value,
                                             std::size_t new_size);

namespace th {
namespace {

constexpr std::uint64_t kMemoryForAnArena = 512_MiB;

std::uint64_t most_arenas = UINT64_MAX;
std::atomic<std::uint64_t> room_beside_work = UINT64_MAX;

}  // namespace

bool has_jemalloc() { return mallctl != nullptr; }

// 4096 is MALLCTL_ARENAS_ALL.
void give_back_freed_pages() {
  if (has_jemalloc()) mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
}

bool is_short_of_memory(std::uint64_t more_bytes) { return more_bytes >= room_beside_work; }

void set_room_beside_work(std::uint64_t room_bytes) { room_beside_work = room_bytes; }

void fit_arenas_to(std::uint64_t memory_bytes) {
  most_arenas = std::max<std::uint64_t>(memory_bytes / kMemoryForAnArena, 1);
}

void join_an_arena() {
  unsigned arena = 0;
  std::size_t size = sizeof arena;
  if (!has_jemalloc() || mallctl("thread.arena", &arena, &size, nullptr, 0) != 0 || arena < most_arenas) return;
  // In turn, since jemalloc offers the next thread the arena that this one leaves.
  static std::atomic<unsigned> moved = 0;
  arena = static_cast<unsigned>(++moved % most_arenas);
  mallctl("thread.arena", nullptr, nullptr, &arena, size);
}

}  // namespace th
