#include "ingest/formats/cutter.h"

#include "ingest/formats/bad_input.h"
#include "ingest/formats/csv_records.h"
#include "ingest/formats/encoding.h"
#include "ingest/formats/json_records.h"
#include "ingest/formats/read_rows.h"
#include "ingest/formats/records.h"

namespace th {
namespace {

// JSON is cut only between two whole rows. The rest is for the header and for white space.
constexpr std::size_t kMaxUncutBytes = 3 * kMaxRowBytes;

}  // namespace

Result<> Cutter::read_start() {
  pending_ = Bytes(TH_TRY(text_of(pending_)));
  const Opening opening = TH_TRY(find_opening(schema_, format_, options_, pending_));
  opening_bytes_ = opening.size_bytes;
  delimiter_ = opening.delimiter;
  return {};
}

Result<std::optional<Piece>> Cutter::add(std::string_view bytes) {
  pending_.append(bytes);
  if (!std::exchange(started_, true)) TH_TRY(read_start());
  const Cut cut = format_ == Format::csv ? cut_csv() : cut_json();
  if (cut.size == 0 && pending_.size() < kMaxUncutBytes) return std::nullopt;
  if (cut.size == 0) return uncut_fault();

  Piece piece{std::move(pending_), skipped_lines_};
  skipped_lines_ += count_line_ends(std::string_view(piece.body).substr(opening_bytes_, cut.next - opening_bytes_));
  pending_ = piece.body.substr(0, opening_bytes_) + piece.body.substr(cut.next);
  piece.body.resize(cut.size);
  if (format_ == Format::json && opening_bytes_ > 0) piece.body += ']';
  return piece;
}

// Nothing after it may be sent, since that would start in the middle of a row.
std::unexpected<Error> Cutter::uncut_fault() const {
  ReadOptions options = options_;
  options.skipped_lines = skipped_lines_;
  const Result<Survey> read = survey_rows(schema_, format_, options, pending_);
  return read ? at_place(skipped_lines_ + 1, "", row_too_long()) : std::unexpected(read.error());
}

Piece Cutter::finish(std::string_view bytes) {
  pending_.append(bytes);
  return {std::exchange(pending_, pending_.substr(0, opening_bytes_)), skipped_lines_};
}

// Cuts only where a row starts: before a line end, a piece could join a CR of the header to an LF.
Cutter::Cut Cutter::cut_csv() const {
  const std::string_view rows = std::string_view(pending_).substr(opening_bytes_);
  const auto starts_row = [rows](std::size_t at) { return at < rows.size() && rows[at] != '\n'; };
  std::size_t size = 0;
  if (rows.contains('"')) {
    for (CsvRecords records(rows, delimiter_, options_.quotes); records.next().value_or(false);) {
      if (starts_row(records.offset())) size = records.offset();
    }
  } else {
    size = rows.find_last_of("\r\n") + 1;
    while (size > 0 && !starts_row(size)) size = rows.substr(0, size - 1).find_last_of("\r\n") + 1;
  }
  return size == 0 ? Cut{} : Cut{opening_bytes_ + size, opening_bytes_ + size};
}

// The last whole object stays behind, so that what is left is never empty or a bare comma.
Cutter::Cut Cutter::cut_json() const {
  // No string holds a line end, and within an object a comma would come between these braces.
  if (const std::size_t end = opening_bytes_ == 0 ? pending_.rfind("}\n{") : Bytes::npos; end != Bytes::npos)
    return {end + 1, end + 2};
  Cut cut;
  std::size_t last_end = 0;
  for (JsonRecords records(pending_); records.next().value_or(false);) {
    const auto start = static_cast<std::size_t>(records.object().data() - pending_.data());
    cut = {last_end, start};
    last_end = start + records.object().size();
  }
  return cut;
}

}  // namespace th
