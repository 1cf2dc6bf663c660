#include "cli/load/progress.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>

namespace th::load {
namespace {

void draw(Progress progress, double seconds) {
  constexpr std::size_t kWidth = 30;
  const std::uint64_t rows = progress.rows;
  const double share = std::clamp(progress.share, 0.0, 1.0);
  const std::string bar = fmt::format("[{:<{}}] {:3.0f}%  ", std::string(static_cast<std::size_t>(share * kWidth), '#'),
                                      kWidth, share * 100);
  fmt::print(stderr, "\r\x1b[K{}{} rows, {:.0f} a second", share > 0 ? bar : "", rows,
             static_cast<double>(rows) / seconds);
}

}  // namespace

ProgressBar::ProgressBar(std::function<Progress()> look) {
  if (isatty(STDERR_FILENO) == 0) return;
  thread_ = std::jthread([look = std::move(look)](const std::stop_token& stop) {
    const auto start = std::chrono::steady_clock::now();
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any woken;
    while (!woken.wait_for(lock, stop, 200ms, [&stop] { return stop.stop_requested(); })) {
      draw(look(), std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
    }
    fmt::print(stderr, "\r\x1b[K");
  });
}

void print_note(std::string_view text) {
  fmt::print(stderr, "{}{}\n", isatty(STDERR_FILENO) != 0 ? "\r\x1b[K" : "", text);
}

Result<> check_ties(const Totals& totals) {
  if (!totals.counts.contains("ties")) return {};
  return fail(Code::conflict, "ties",
              "{} rows have the version that is stored for their keys, but other values, and were left out: {}. To set "
              "only columns that are null, and keep the version, give --on-conflict=fill. Any other change needs a "
              "greater version, from the source that numbers them",
              totals.counts.at("ties"), fmt::join(totals.tied, "; "));
}

std::string describe(const Totals& totals) {
  auto counts = totals.counts;
  std::string text = fmt::format("{} inserted, {} already there", counts["inserted"], counts["duplicates"]);
  for (const char* name : {"replaced", "updated", "stale", "skipped"}) {
    if (counts[name] != 0) text += fmt::format(", {} {}", counts[name], name);
  }
  return text;
}

}  // namespace th::load
