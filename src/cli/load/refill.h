#pragma once

#include "cli/load/loader.h"
#include "cli/load/row_sums.h"
#include "ingest/read/condition.h"

namespace th::load {

// A replacement from the table's own export, as for a new schema. It is to change no row, so the table must still have
// the export's rows once its writers are shut out, and the records of its sources go on being true. One thread.
class Refill {
 public:
  // Reads those of the files that are such an export. Nothing if there is none.
  static Result<std::optional<Refill>> find(Client& client, const RemoteTable& table,
                                            std::span<const std::string> paths);

  // For a table that has a stage. It reads all rows, and refuses a source that is stored beyond its record.
  Result<> check_unchanged(Client& client, const Loading& loading) const;
  // For a stage that has been filled.
  Result<> carry_records(Client& client, const RemoteTable& stage) const;

 private:
  struct Export {
    std::string folder;
    Condition condition;
    RowSums sums;
  };

  RemoteTable table_;  // With the schema of its stored rows.
  std::vector<Export> exports_;
};

}  // namespace th::load
