#pragma once

#include "cli/load/checked_file.h"
#include "cli/load/uploader.h"

namespace th::load {

struct Destination {
  std::string table;
  std::string on_conflict;
  bool numbered = false;  // The nodes number the rows by their content.
  bool versioned = false;
};

HttpRequest insert_request(const std::string& table, const Query& query, Format format, Bytes body);

// Gives the pieces of one file to the uploader.
//
// Where rows are numbered, a file may start like another. So the first piece speaks for the whole file, and pieces go
// one at a time for the nodes to check, until one has only new rows. See ingest/ownership.h. A later piece may
// yet get the file refused, so those pieces replace no row until the checks are over. And if the first piece would
// take a claim which such a refusal cannot give back, the node has the later ones shown to it first. If the first piece
// has gone from the table, the node takes the file for a new one, so the pieces after its stored rows are shown
// unasked.
class FileSender {
 public:
  // `share` is each piece's, of the whole load.
  FileSender(Destination destination, const CheckedFile& file, double share, Uploader& uploader)
      : to_(std::move(destination)), file_(file), share_(share), uploader_(uploader), checking_(to_.numbered) {}

  // If the uploader has failed, its error is the one to report. See CheckedFile::piece_after_gap().
  Result<> send(std::size_t piece_after_gap);

 private:
  Result<> send_first(const Bytes& body, Query query);
  Result<> show_later_pieces(std::size_t from, bool same_file);
  bool send_piece(Bytes body, Query query);
  Result<> replace_skipped();
  std::uint64_t old_rows() const;

  Destination to_;
  const CheckedFile& file_;
  double share_;
  Uploader& uploader_;
  bool checking_;
  bool only_stored_ = false;
  std::size_t sent_ = 0;
  std::uint64_t claimed_rows_ = 0;                // How far a claim reaches, if that is beyond the first piece.
  std::map<std::size_t, std::uint64_t> skipped_;  // By piece, the rows that are still to be replaced.
};

}  // namespace th::load
