#include "os/process/logging.h"

#include <poll.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <csignal>
#include <nlohmann/json.hpp>

namespace th {
namespace {

constexpr std::size_t kQueuedLines = 2048;
constexpr std::size_t kLongestMessageBytes = 4096;

// Never destroyed: that would wait for a blocked standard error, and threads may log during exit.
const std::shared_ptr<spdlog::details::thread_pool>& writer() {
  static const auto* const only = new auto(std::make_shared<spdlog::details::thread_pool>(kQueuedLines, 1));
  return *only;
}

// Bytes that are not UTF-8 become U+FFFD.
std::string json_quoted(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace);
}

void let_last_line_out() { poll(nullptr, 0, 5); }

}  // namespace

void start_logging(NodeId node, log::Level least) {
  const auto logger = std::make_shared<spdlog::async_logger>("", std::make_shared<spdlog::sinks::stderr_sink_st>(),
                                                             writer(), spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(spdlog::level::debug);
  logger->set_pattern(fmt::format(R"({{"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l","node":{},"message":%v}})", node),
                      spdlog::pattern_time_type::utc);
  log::set_sink(least, [logger](log::Level level, std::string_view message) {
    constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn, spdlog::level::err};
    logger->log(kLevels[std::to_underlying(level)], json_quoted(message.substr(0, kLongestMessageBytes)));
  });
  // A broken invariant logs why and aborts. abort() goes on once this handler returns.
  struct sigaction linger{};
  linger.sa_handler = [](int /*signal*/) { poll(nullptr, 0, 200); };
  linger.sa_flags = SA_RESETHAND;
  sigaction(SIGABRT, &linger, nullptr);
}

void finish_logging() {
  for (int waits = 0; waits < 200 && writer()->queue_size() > 0; ++waits) let_last_line_out();
  let_last_line_out();
}

}  // namespace th
