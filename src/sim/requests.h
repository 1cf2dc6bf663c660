#pragma once

// The HTTP requests of simulated clients, and how they read the replies.

#include "results/result_store.h"
#include "sim/ledger.h"
#include "sim/testbed.h"

namespace th::sim {

inline constexpr std::string_view kTable = "marks";

HttpRequest get(std::string target);
HttpRequest create_table(std::string_view name = kTable);
// Appends a nullable column to the table. Harmless to repeat.
HttpRequest add_column();
// The same definition of a table, with the marks as its versions.
HttpRequest with_versions(HttpRequest definition);
HttpRequest drop_table(std::string_view name);
HttpRequest purge_table();
HttpRequest put_rows(const std::vector<Ledger::Version>& versions, bool replace, std::string_view table = kTable);
// Each version with the one before it, if the row is there. It leaves out the columns in which they agree.
HttpRequest update_rows(const std::vector<std::pair<Ledger::Version, std::optional<Ledger::Version>>>& changes);
// Uses only the account and the row of each.
HttpRequest delete_rows(const std::vector<Ledger::Version>& keys);
HttpRequest read_key(std::int64_t account);
HttpRequest deploy(Bytes wasm);
HttpRequest ask(const Question& question);
HttpRequest query(std::string_view sql);

// True for no reply, and for an error that says that trying again may help.
bool is_retryable(const Reply& reply);
std::string describe(const Reply& reply);
std::optional<Answer> parse_answer(std::string_view body);
// The reply to read_key(), as the answer to a question about that account.
std::optional<Answer> parse_rows(std::string_view body);
std::optional<std::vector<PartitionReceipt>> parse_receipt(std::string_view body);

}  // namespace th::sim
