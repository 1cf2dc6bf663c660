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

}  // namespace th
