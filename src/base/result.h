#pragma once

#include <expected>
#include <string>
#include <utility>

#include "base/format.h"
#include "base/types.h"

namespace th {

// Sent between nodes and stored, so new codes go at the end.
enum class Code : std::uint8_t {
  internal,
  bad_request,
  unauthenticated,
  forbidden,
  not_found,
  conflict,
  key_reused,
  expired,
  too_large,
  unsupported_media_type,
  deadline,
  budget,
  unavailable,  // Trying again may help.
  failed,       // Shown to callers as `unavailable` that a retry cannot help, such as a trapped function.
  not_leader,   // Nothing was done; ask the leader. Never reaches a caller.
  io,
  disk_full,
  corrupt,
  bad_method,
};

struct Error {
  Code code = Code::internal;
  std::string reason;  // One snake_case word for programs.
  std::string detail;  // A sentence for people, naming the cause.

  bool retryable() const {
    return code == Code::deadline || code == Code::unavailable || code == Code::not_leader || code == Code::disk_full;
  }
};

template <class T = void>
using Result = std::expected<T, Error>;

template <class T = void>
using Done = Fn<void(Result<T>)>;

template <class... Args>
std::unexpected<Error> fail(Code code, std::string reason, fmt::format_string<Args...> detail, Args&&... args) {
  return std::unexpected(Error{code, std::move(reason), fmt::format(detail, std::forward<Args>(args)...)});
}

}  // namespace th

// Yields the value of a Result, or returns its error from the enclosing function.
#define TH_TRY(...)                                                     \
  __extension__({                                                       \
    auto th_tried = (__VA_ARGS__);                                      \
    if (!th_tried) return std::unexpected(std::move(th_tried).error()); \
    *std::move(th_tried);                                               \
  })
