#pragma once

#include <chrono>
#include <thread>

#include "cli/load/uploader.h"

namespace th::load {

// Keeps a progress bar on standard error while it lives, if that is a terminal.
class ProgressBar {
 public:
  // Without an uploader, it shows that no row has been sent yet.
  explicit ProgressBar(const Uploader* uploader);

 private:
  std::jthread thread_;
};

// A line on standard error, in the place of any bar.
void print_note(std::string_view text);

// Such as "120 inserted, 3 already there".
std::string describe(const Totals& totals);

}  // namespace th::load
