#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace th {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

// Counts the passes through one rare path, so that a simulation can show that it got there.
std::atomic<std::uint64_t>& probe_counter(const char* name);
std::map<std::string, std::uint64_t> probe_counts();

}  // namespace th

// An invariant, checked in every build. Input from users or peers must never be able to trip one.
#define TH_CHECK(...) ((__VA_ARGS__) ? void() : ::th::check_failed(#__VA_ARGS__, __FILE__, __LINE__))

#define TH_PROBE(name)                                   \
  do {                                                   \
    static auto& th_counter = ::th::probe_counter(name); \
    th_counter.fetch_add(1, std::memory_order_relaxed);  \
  } while (false)
