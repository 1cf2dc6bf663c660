#pragma once

#include <string>

#include "base/log.h"

namespace th::sim {

// The first broken promise of a run.
class Verdict {
 public:
  template <class... Args>
  void violate(std::string_view promise, fmt::format_string<Args...> detail, Args&&... args) {
    if (!clean()) return;
    violation_ = fmt::format("{}: {}", promise, fmt::format(detail, std::forward<Args>(args)...));
    log::info("VIOLATION {}", violation_);
  }

  bool clean() const { return violation_.empty(); }
  const std::string& violation() const { return violation_; }

 private:
  std::string violation_;
};

}  // namespace th::sim
