#pragma once

#include "cli/load/parting.h"
#include "ingest/other_readings.h"
#include "ingest/read_rows.h"

namespace th::load {

// A node looks for a file's first piece under its other readings. It cannot number a later piece under them, so this
// notes the last row of each, in every reading.
class OldTexts {
 public:
  struct LastRow {
    std::string line;  // Empty if the piece has no row.
    std::uint64_t key = 0;
    RowRun before;  // Within the piece,
    RowRun run;     // and all of it.
  };
  // The present reading comes first. Nothing stands for one under which the piece cannot be read.
  using Ends = std::vector<std::optional<LastRow>>;

  OldTexts() = default;
  // `start` is the file's first piece.
  OldTexts(const Schema& schema, Format format, const ReadOptions& options, std::string_view start);

  bool empty() const { return others_.empty(); }
  // Surveys a piece under these options, which are the present ones. Safe from any thread.
  Result<Survey> survey(const ReadOptions& options, std::string_view piece, Ends& ends) const;
  // For each piece in turn. `query` has the options that number a row.
  void add(const Ends& ends, const Query& query);
  std::vector<Parting> partings() const;

 private:
  const Schema* schema_ = nullptr;
  Format format_ = Format::csv;
  std::vector<OtherReading> others_;
  std::vector<RowRun> runs_;       // Of the pieces so far, like Ends.
  std::vector<Parting> partings_;  // Beside others_.
  std::size_t pieces_ = 0;
};

}  // namespace th::load
