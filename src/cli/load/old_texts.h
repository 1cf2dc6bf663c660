#pragma once

#include "cli/load/parting.h"
#include "ingest/other_readings.h"
#include "ingest/read_rows.h"

namespace th::load {

// A node looks for a file's first piece under its other readings, and without the columns that the table may have
// gained. It cannot number a later piece in those ways, and all rows of the first may have gone. So this notes the last
// row of each piece, in every reading.
class OldTexts {
 public:
  struct LastRow {
    std::string line;  // Empty if the piece has no row.
    std::uint64_t key = 0;
    // The runs of the rows before it within the piece, and of the whole piece. The first of each counts all columns,
    // and the others are NarrowerRuns.
    std::vector<RowRun> before;
    std::vector<RowRun> whole;
  };
  // The present reading comes first. Nothing stands for one under which the piece cannot be read.
  using Ends = std::vector<std::optional<LastRow>>;

  OldTexts() = default;
  // `start` is the file's first piece. `altered` is whether the table may have gained columns.
  OldTexts(const Schema& schema, Format format, const ReadOptions& options, std::string_view start, bool altered);

  bool empty() const { return readings_.empty(); }
  // Surveys a piece under these options, which are the present ones. Safe from any thread.
  Result<Survey> survey(const ReadOptions& options, std::string_view piece, Ends& ends) const;
  // For each piece in turn. `query` has the options that number a row.
  void add(const Ends& ends, const Query& query);
  std::vector<Parting> partings() const;
  // The last rows of the first piece and of some later ones, as they are read now. Only a numbered table has any.
  std::vector<PieceEnd> piece_ends() const;

 private:
  // One way in which the table may hold the file.
  struct Reading {
    std::size_t text = 0;   // Its place in Ends,
    std::size_t width = 0;  // and in the runs of a LastRow.
    std::string numbered_through;
    RowRun run;  // Of the pieces so far.
    Parting parting;
  };
  void add_readings(std::size_t text, const std::string& advice, const RowRun& start);

  const Schema* schema_ = nullptr;
  Format format_ = Format::csv;
  std::vector<OtherReading> others_;
  NarrowerRuns narrower_;          // Of no rows.
  std::vector<Reading> readings_;  // The present one comes first.
  std::vector<PieceEnd> piece_ends_;
  std::size_t pieces_ = 0;
};

}  // namespace th::load
