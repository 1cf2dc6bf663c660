// A run's answers in a file, so that the oracle can take its time on another machine.
#pragma once

#include "check.h"

namespace tallybench {

void save_answers(const std::filesystem::path& file, const LedgerShape& ledger, const TrafficShape& traffic,
                  const Records& records);
// Returns what check_answers does.
Json check_saved_answers(const std::filesystem::path& file, CheckOptions options);

}  // namespace tallybench
