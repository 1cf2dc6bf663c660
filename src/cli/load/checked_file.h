#pragma once

#include <set>

#include "cli/load/file_options.h"
#include "cli/load/snapshot.h"
#include "ingest/formats/cutter.h"
#include "ingest/formats/records.h"
#include "ingest/sources/row_run.h"
#include "partition/source_record.h"

namespace th::load {

enum class Purpose : std::uint8_t { insert, update, erase };

inline constexpr const char* kBeingWritten = "being_written";

struct TextSum {
  std::uint64_t size_bytes = 0;
  std::uint32_t crc = 0;

  auto operator<=>(const TextSum&) const = default;
};
inline TextSum sum_of(const FileBytes& bytes) { return {bytes.size_bytes, bytes.crc}; }
std::uint32_t extend_crc(std::uint32_t crc, std::string_view more);

// Some beginnings of one text. The last is all of it.
enum class LineThere : std::uint8_t { ends, goes_on };
using TextStarts = std::map<TextSum, LineThere>;

// How all files of a command are read.
struct Reading {
  FileOptions file;
  std::string format;  // Empty, "csv" or "json".
  Purpose purpose = Purpose::insert;
  bool follows = false;      // What a file's writer has not finished is left for later. If that is all: kBeingWritten.
  bool sifts = false;        // A bad row is left out, and does not count as a row.
  bool takes_empty = false;  // A file without any text has no rows, like the log of a quiet day.

  std::size_t piece_bytes() const;
  Format format_of(const std::string& path, const Input& input, std::string_view start) const;
};

// A file that has been read through as the nodes will read it, and has no row that they would refuse for its text.
// Nothing is sent before all files are checked, since the option that a refusal names may also change earlier rows, and
// a compressed file shows damage only at its end. Errors name the file. One thread.
class CheckedFile {
 public:
  // The schema outlives it. begins_with() costs nothing more for a source of `likely_rows`.
  static Result<CheckedFile> check(const Schema& schema, const Reading& reading, const std::string& path,
                                   std::uint64_t likely_rows = 0);
  // The same for a file that was last loaded as this source. If it is plain text that has only grown, its loaded
  // bytes are just hashed, and it can send no earlier row.
  static Result<CheckedFile> check_grown(const Schema& schema, const Reading& reading, const std::string& path,
                                         const SourceRecord& source);
  // The same for a followed file that has been sent and has grown since. It reads only what is new, and so can send no
  // earlier row.
  Result<CheckedFile> check_rest() const;
  bool can_go_on() const { return end_.mark.has_value(); }
  bool has_unfinished_end() const { return end_.is_unfinished; }
  // Whether that end is a quote that has stayed open over further whole lines, which may be rows.
  bool has_open_quote() const { return end_.quotes_lines; }
  // Whether --last-line=skip has left a line out.
  bool skips_a_line() const { return end_.is_unfinished && !reading_.follows; }
  bool sifts() const { return reading_.sifts; }
  std::vector<BadRow> take_bad_rows() { return std::exchange(bad_rows_, {}); }

  struct Part {
    Bytes body;
    Query query;                // Makes a node read it as a part of the whole.
    std::uint64_t after = 0;    // The rows before it,
    std::uint64_t through = 0;  // and those with its own.
  };
  // Reads the file again, and gives each piece that has a row after the first `passed_rows`.
  Result<> send(std::uint64_t passed_rows, Fn<Result<>(Part)> send) const;

  // Of its first rows in the table's first columns. Nothing if it has fewer rows.
  Result<std::optional<RowRun>> start(std::uint64_t rows, std::size_t columns) const;
  // Whether it begins with all of the source's rows.
  Result<bool> begins_with(const SourceRecord& source) const;
  // For a file that begins with the source's rows: whether those have values in columns that the table gained later.
  Result<bool> has_values_beyond(const SourceRecord& source) const;
  // Whether it begins with them only if it is read with the source's options.
  Result<bool> needs_options_of(const SourceRecord& source) const;
  // Whether it begins with the very bytes from which the source's rows were read.
  Result<bool> has_bytes_of(const SourceRecord& source) const;
  // The beginnings of its unpacked text that have these sizes. This and the next two are in loaded_text.cc.
  Result<TextStarts> text_starts(std::set<std::uint64_t> sizes_bytes) const;
  // The rows that such a beginning gives now. Nothing if it has no such beginning, or that ends within a row.
  Result<std::optional<RowRun>> rows_of_text(TextSum text, bool ends_in_a_row) const;
  // Whether the file of its name still begins with all bytes that were checked, of which check_rest() sees only a few.
  bool is_intact() const;
  const FileBytes& bytes() const { return bytes_; }
  TextSum text_sum() const { return packed_ ? end_.unpacked : sum_of(bytes_); }
  // Those that check_grown() or check_rest() has passed over.
  std::uint64_t passed_rows() const { return passed_ ? passed_->rows : 0; }
  TextSum passed_bytes() const { return passed_bytes_; }
  // Gives the rows after so many and up to so many again. They are ones that it can send.
  Result<> visit(std::uint64_t after, std::uint64_t through, RowSink sink) const;
  // Sets all that the record says of the rows and of their reading.
  void describe(SourceRecord& source) const;

  std::unexpected<Error> explain(Error error) const { return load::explain(path(), parquet_, std::move(error)); }
  const std::string& path() const { return snapshot_->path(); }
  const Snapshot& snapshot() const { return *snapshot_; }
  const Schema& schema() const { return *schema_; }
  Query options() const { return reading_.file.recorded(); }
  bool parquet() const { return parquet_; }
  bool packed() const { return packed_; }
  Format format() const { return format_; }
  const RowRun& run() const { return run_; }
  std::uint64_t rows() const { return run_.rows; }
  // The hash of its first row in the table's first columns. It has a row.
  std::uint64_t first_row(std::size_t columns) const;
  // Each hash that the record of a copy can have for that row, whatever columns the table has gained since.
  std::set<std::uint64_t> first_rows() const;
  // Whether the nodes number any of its rows, which have no key then.
  bool numbered() const { return whole_.numbered; }
  std::uint64_t title_lines() const { return whole_.spelling.title_lines; }

 private:
  struct Checked {
    std::uint64_t checksum = 0;
    Query query;
    std::uint64_t through = 0;
    bool sifted = false;
  };
  struct End {
    std::optional<Snapshot::Mark> mark;
    std::uint64_t lines = 0;  // Before the mark, without those of the opening.
    bool is_unfinished = false;
    bool quotes_lines = false;
    bool may_split_a_line_end = false;  // It ends in a CR.
    TextSum unpacked;                   // Of a packed text.
  };
  struct Surveyed {
    Piece piece;
    Result<Survey> survey;
    std::uint64_t checksum = 0;
    std::vector<std::uint64_t> first_row;
    RowRun run;
    std::vector<BadRow> bad_rows;
    std::uint64_t guarded_line = 0;  // The first with a text such as '+1, if no option says what that means.
  };

  CheckedFile(const Schema& schema, Reading reading, std::shared_ptr<const Snapshot> snapshot)
      : schema_(&schema), reading_(std::move(reading)), snapshot_(std::move(snapshot)) {}
  static std::unexpected<Error> changed();
  bool is_blank(std::string_view start) const;
  Result<Bytes> read_start(Input& input) const;
  Result<> sum_bytes();
  Result<> settle_options(const Input& input);
  // These three are in grown_file.cc.
  Result<> pass_over(Snapshot& snapshot, const SourceRecord& source);
  std::uint64_t hash_of_reading() const;
  std::optional<ReadingEnd> reading_end() const;
  Result<CheckedFile> surveyed(Snapshot& snapshot, std::uint64_t likely_rows) &&;
  Result<> survey(std::uint64_t likely_rows);
  // Its run has at most `most_rows`, and holds for the rows before a bad one too.
  Surveyed survey_piece(Piece piece, std::size_t columns, std::uint64_t most_rows) const;
  Result<> add(Surveyed piece, std::uint64_t likely_rows);
  Result<> cut(Input& input, Bytes start, Fn<Result<>(Piece)> take, End* end = nullptr) const;
  Result<End> end_of(const Piece& last, std::size_t unread_bytes) const;
  Result<std::vector<BadRow>> sift(Piece& piece) const;
  Error fault_of_rereading(const Error& error) const;
  Result<> cut_again(Fn<Result<>(Piece)> take) const;

  const Schema* schema_;
  Reading reading_;
  std::shared_ptr<const Snapshot> snapshot_;
  bool parquet_ = false;
  bool packed_ = false;
  Format format_ = Format::csv;
  Query query_;
  ReadOptions options_;
  Survey whole_;
  std::vector<Checked> pieces_;
  std::vector<std::uint64_t> first_row_;  // By the number of columns, from none to all.
  RowRun likely_start_;
  RowRun run_;
  FileBytes bytes_;
  std::vector<BadRow> bad_rows_;
  End end_;
  // What lies before the snapshot, after check_grown() or check_rest().
  std::optional<RowRun> passed_;
  std::uint64_t passed_lines_ = 0;
  TextSum passed_bytes_;
};

}  // namespace th::load
