#pragma once

#include <functional>
#include <thread>

#include "cli/load/uploader.h"

namespace th::load {

struct Progress {
  std::uint64_t rows = 0;
  double share = 0;  // Zero if it is not known.
};

// Keeps a progress bar on standard error while it lives, if that is a terminal.
class ProgressBar {
 public:
  // `look` runs on another thread.
  explicit ProgressBar(std::function<Progress()> look);

 private:
  std::jthread thread_;
};

// A line on standard error, in the place of any bar.
void print_note(std::string_view text);

// Fails, and names some, if rows were left out that have the stored version but other values.
Result<> check_ties(const Totals& totals);

// Such as "120 inserted, 3 already there".
std::string describe(const Totals& totals);

}  // namespace th::load
