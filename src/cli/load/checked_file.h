#pragma once

#include "cli/load/file_options.h"
#include "cli/load/old_parquet.h"
#include "cli/load/old_texts.h"
#include "cli/load/snapshot.h"
#include "ingest/cutter.h"
#include "ingest/read_rows.h"

namespace th::load {

// How all files of a load are read.
struct Reading {
  FileOptions file;
  std::string format;  // Empty, "csv" or "json".
  bool partial_rows = false;
  std::size_t piece_bytes = 0;
  bool altered = false;  // The table may have gained columns.

  Format format_of(const std::string& path, const Input& input, std::string_view start) const;
};

// A file that has been read through as the nodes will read it, and has no row that they would refuse for its text.
// Nothing is sent before all files are checked, since the option that a refusal names may also change earlier rows, and
// a compressed file shows damage only at its end. Errors name the file. One thread.
class CheckedFile {
 public:
  // The schema and the reading outlive it.
  static Result<CheckedFile> check(const Schema& schema, const Reading& reading, const std::string& path);

  // Reads the file again, and gives each piece with the options that make a node read it as a part of the whole.
  using Send = Fn<Result<>(Bytes body, Query query)>;
  Result<> send(Send send) const;

  // Of the file's first rows, in a table that numbers them. For less than all, it reads the file again.
  Result<FileMark> mark_at(std::uint64_t rows) const;
  FileMark end() const { return whole_.run.mark(); }
  // Refuses it if the table holds its rows as an earlier release read them, and so under other keys or digests.
  Result<> check_old_readings(Client& client, const std::string& table) const;
  // The piece at which it may go on from stored rows, though its first piece has gone from the table. Or zero.
  Result<std::size_t> piece_after_gap(Client& client, const std::string& table) const;
  // Whether a node may refuse its first piece for an old reading.
  bool has_old_texts() const { return !old_texts_.empty(); }

  const std::string& path() const { return snapshot_.path(); }
  bool parquet() const { return parquet_; }
  Format format() const { return format_; }
  std::size_t pieces() const { return pieces_.size(); }
  std::uint64_t rows_before(std::size_t piece) const { return pieces_[piece].before.rows; }
  std::uint64_t title_lines() const { return whole_.spelling.title_lines; }

 private:
  struct Checked {
    std::uint64_t checksum = 0;
    Query query;
    RowRun before;
  };

  CheckedFile(const Schema& schema, const Reading& reading, Snapshot snapshot)
      : schema_(&schema), reading_(&reading), snapshot_(std::move(snapshot)) {}
  Result<> survey();
  struct Surveyed {
    Result<Survey> survey;
    std::uint64_t checksum = 0;
    OldTexts::Ends ends;
  };
  Surveyed survey_piece(const Piece& piece) const;
  void add(const Survey& survey, const Surveyed& piece);
  Result<std::vector<Parting>> part_from_old_parquet() const;
  Result<> cut(Input& input, Bytes start, Fn<Result<>(Piece)> take) const;
  Result<> settle_last_line(Piece& last) const;

  const Schema* schema_;
  const Reading* reading_;
  Snapshot snapshot_;
  bool parquet_ = false;
  bool packed_ = false;
  Format format_ = Format::csv;
  DeclaredTypes declared_;
  Query query_;
  ReadOptions options_;
  OldTexts old_texts_;
  Survey whole_;
  std::vector<Checked> pieces_;
};

}  // namespace th::load
