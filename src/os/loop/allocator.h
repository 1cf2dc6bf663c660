#pragma once

#include <cstdint>

namespace th {

// False in programs that have another allocator, where the functions below do nothing.
bool has_jemalloc();

// Otherwise freed pages stay for 10 s.
void give_back_freed_pages();

// Freed pages serve only their own arena. With an arena for each thread, a busy process would grow as fast as it
// allocates, however much it frees. So threads share as few as the memory calls for. Before any other thread starts.
void fit_arenas_to(std::uint64_t memory_bytes);
// Moves the calling thread to one of those.
void join_an_arena();

// Whether so much more would take the process into the eighth of its memory that is to stay free, while running work
// holds some. That passes, so what takes no lease should be refused meanwhile. Safe from any thread.
bool is_short_of_memory(std::uint64_t more_bytes = 0);
// The MemoryWatch says how much that is. Without such work it is UINT64_MAX.
void set_room_beside_work(std::uint64_t room_bytes);

}  // namespace th
