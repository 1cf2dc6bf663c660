#pragma once

#include <cstddef>

namespace th {

// A coordinator writes a call's orders host by host, and takes a host's reports call by call. So with hundreds of
// hosts, each step would wait for memory.
inline void prefetch_all(const auto& object) {
  constexpr std::size_t kLineBytes = 64;
  const char* const first = reinterpret_cast<const char*>(&object);
  for (std::size_t at = 0; at < sizeof object; at += kLineBytes) __builtin_prefetch(first + at);
  __builtin_prefetch(first + sizeof object - 1);
}

}  // namespace th
