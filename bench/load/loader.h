#pragma once

#include "client.h"
#include "ledger.h"

namespace tallybench {

struct LoadOptions {
  int64_t body_rows = 100'000;
  size_t parallel = 16;
  // This process sends the bodies whose number leaves `part` when divided by `parts`.
  size_t part = 0;
  size_t parts = 1;
};

void create_table(const Target& target);
// Writes rows [first, end) and returns {"rows", "duplicates", "retries", "seconds", "rows_s"}.
Json load_rows(const Target& target, const Ledger& ledger, int64_t first, int64_t end, const LoadOptions& options);

std::shared_ptr<const Request> insert_request(const Ledger& ledger, int64_t first, int64_t end);
// Returns the duplicates that a response reports. Throws unless it is a success that accounts for every row.
int64_t confirm_insert(const Response& response, int64_t rows);

}  // namespace tallybench
