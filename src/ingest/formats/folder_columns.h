#pragma once

#include "ingest/formats/read_rows.h"

namespace th {

// Gives rows the values that their file's folders name, in the columns that they lack.
class FolderColumns {
 public:
  // The schema and the options outlive it. A name that the table lacks is refused as in a header.
  static Result<FolderColumns> open(const Schema& schema, const ReadOptions& options);

  // Lets a file leave those columns out.
  Schema relax(Schema schema) const;
  // The row lasts until the next call.
  Result<ReadRow> fill(const ReadRow& row);
  // The name of a column that was filled, or nothing.
  const std::string& filled() const { return filled_; }

 private:
  struct Constant {
    const Column* column = nullptr;
    std::size_t position = 0;
    Result<Value> value;  // An error counts only if a row needs the value.
  };

  std::vector<Constant> constants_;
  std::vector<Value> values_;
  std::vector<std::uint8_t> given_;
  std::string filled_;
};

}  // namespace th
