#pragma once

#include <chrono>
#include <thread>

#include "cli/load/uploader.h"

namespace th::load {

// Keeps a progress bar on standard error while it lives, if that is a terminal.
class ProgressBar {
 public:
  explicit ProgressBar(const Uploader& uploader);

 private:
  std::jthread thread_;
};

// Such as "120 inserted, 3 already there".
std::string describe(const Totals& totals);

}  // namespace th::load
