#pragma once

#include "client.h"
#include "ledger.h"

namespace tallybench {

constexpr int64_t kProgressEveryUs = 10 * kSecondUs;

struct LoadOptions {
  int64_t body_rows = 100'000;
  size_t parallel = 16;
  // This process sends the bodies whose number leaves `part` when divided by `parts`.
  size_t part = 0;
  size_t parts = 1;
  int64_t from_row = 0;      // the rows before it were loaded earlier
  int64_t apart_rows = 0;    // between the first and the last of three loaders whom this one imitates
  bool in_step = false;      // with the other parts, which run meanwhile; see Lockstep
  bool keep_stored = false;  // some of the rows may have been stored and replaced since
  bool index_merchants = false;
};

void put_table(const Target& target, std::string_view path, std::string_view schema);
// Of parts that load in step, the first makes the tables and the others wait for it.
void create_table(const Target& target, const LedgerShape& shape, const LoadOptions& options);
// Writes rows [first, end) and returns {"rows", "duplicates", "retries", "seconds", "rows_s"}.
Json load_rows(const Target& target, const Ledger& ledger, int64_t first, int64_t end, const LoadOptions& options);

std::shared_ptr<const Request> insert_request(const Ledger& ledger, int64_t first, int64_t end,
                                              bool keep_stored = false);
// For corrections of one action. It has a key of its own, so that a late copy cannot undo a later correction.
std::shared_ptr<const Request> correction_request(const Ledger& ledger, std::span<const Correction> group);
// Writes the corrections that come with rows [first, end), one body after another.
void load_corrections(const Target& target, const Ledger& ledger, int64_t first, int64_t end);
// Throws unless the response is a success that found every row in the table.
void confirm_replace(const Response& response, int64_t rows);
// Throws unless the response is a success that accounts for every row. Only a backfill can make one miss the table.
void confirm_corrections(const Response& response, const Ledger& ledger, std::span<const Correction> group);
// Returns the duplicates that a response reports. Throws unless it is a success that accounts for every row.
int64_t confirm_insert(const Response& response, int64_t rows);

}  // namespace tallybench
