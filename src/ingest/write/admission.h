#pragma once

#include "catalog/catalog.h"
#include "partition/commands.h"

// Whose rows a table takes, by one copy of the catalog. Deletes are always served. Each refusal is Code::conflict, and
// names the way on.
namespace th {

// What a request says of the command that sends it. That of any other client says nothing.
struct Sender {
  std::optional<std::uint64_t> losses;         // See kLossesHeader.
  std::optional<std::uint64_t> writer;         // See kWriterHeader.
  std::optional<std::uint64_t> table_version;  // By which it has checked its rows.
  ErasedRows erased = ErasedRows::come_back;   // See kUnaskedCopyHeader.
};

ErasedRows erased_rows_of(const TableInfo& table, const Sender& sender);

// For every request of a command. It needs level 3, and ends once nodes are declared lost.
Result<> check_sender(const Catalog& catalog, const Sender& sender);

// For inserts and updates of the table with this name, or of its stage.
Result<> check_writer(const Catalog& catalog, const std::string& name, const TableInfo& table, const Sender& sender);

// For the rows that a command loads. They are those of a pipe unless they have a record.
Result<> check_load(const Catalog& catalog, const std::string& name, const TableInfo& table,
                    const SourceRecord* record);

// For a command from before release 0.9.0.
std::unexpected<Error> command_is_too_old();

}  // namespace th
