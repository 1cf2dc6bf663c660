#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "base/format.h"

// Safe from any thread. Until a sink is set, errors go to standard error and the rest is dropped.
namespace th::log {

enum class Level : std::uint8_t { debug, info, warn, error };

// The sink escapes the message, which may hold users' text. Set it before threads start.
void set_sink(Level least, std::function<void(Level, std::string_view)> sink);
void write(Level level, fmt::string_view format, fmt::format_args args);

template <class... Args>
void debug(fmt::format_string<Args...> format, Args&&... args) {
  write(Level::debug, format, fmt::make_format_args(args...));
}
template <class... Args>
void info(fmt::format_string<Args...> format, Args&&... args) {
  write(Level::info, format, fmt::make_format_args(args...));
}
template <class... Args>
void warn(fmt::format_string<Args...> format, Args&&... args) {
  write(Level::warn, format, fmt::make_format_args(args...));
}
template <class... Args>
void error(fmt::format_string<Args...> format, Args&&... args) {
  write(Level::error, format, fmt::make_format_args(args...));
}

}  // namespace th::log
