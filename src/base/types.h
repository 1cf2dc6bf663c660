#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace tallyhost::abi {}

namespace th {

namespace abi = tallyhost::abi;
using namespace std::chrono_literals;

using Bytes = std::string;

template <class Signature>
using Fn = std::move_only_function<Signature>;
using Task = Fn<void()>;

using Duration = std::chrono::microseconds;
// A reading of one process's monotonic clock. It means nothing elsewhere: send durations.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

constexpr std::uint64_t operator""_KiB(unsigned long long count) { return count << 10; }
constexpr std::uint64_t operator""_MiB(unsigned long long count) { return count << 20; }
constexpr std::uint64_t operator""_GiB(unsigned long long count) { return count << 30; }

// Joins lambdas into one visitor.
template <class... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};

}  // namespace th
