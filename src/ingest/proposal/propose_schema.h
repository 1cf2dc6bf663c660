#pragma once

#include <map>
#include <set>

#include "ingest/formats/csv_records.h"
#include "ingest/formats/json_fields.h"
#include "ingest/formats/read_options.h"
#include "ingest/proposal/column_profile.h"
#include "ingest/proposal/key_profile.h"
#include "rows/column/schema.h"

namespace th {

// The types that a file itself gives its columns, by name.
using DeclaredTypes = std::map<std::string, std::string>;

// Proposes a table that keeps every row and every value of some files. It reads all of them, since any row can be the
// one that repeats a key or is not a number. Rows that cannot be split into the columns are left for the load to name.
class SchemaProposer {
 public:
  explicit SchemaProposer(ReadOptions options) : options_(std::move(options)) {}

  // Gives the next bytes of a file, and nothing at its end. The first must reach past the header.
  using ReadMore = Fn<Result<Bytes>()>;
  Result<> add_file(Format format, const DeclaredTypes& declared, ReadMore read_more);
  // Gives the rows of the last file the values of the columns that it lacks. Returns the name of one such, or nothing.
  Result<std::string> add_folders(const FolderValues& folders);

  Result<Schema> finish();

 private:
  struct Seen {
    std::string name;
    KeyProfile key;
    ColumnProfile profile;
    std::set<std::string> declared;  // By each file that has the column. It is empty for one that declares nothing.
    std::size_t last_file = 0;       // That has the column, from 1.
    std::uint64_t values = 0;
    bool nested = false;
    bool bare_json = false;  // Some value is a number or boolean of a JSON file, which is never read as text.
    bool too_long = false;
  };

  // The state of one file.
  struct File {
    const DeclaredTypes& declared;
    std::uint64_t line = 1;
    char delimiter = 0;
    std::size_t width = 0;
    std::size_t width_above = 0;                      // Of the last line that was passed over for having another.
    std::vector<std::optional<std::size_t>> columns;  // For each field of a CSV row, once the header is found.
  };

  // These take the whole rows at the start of the text, and say how many bytes those were.
  Result<std::size_t> take_csv(File& file, std::string_view text, bool last);
  Result<std::size_t> take_json(File& file, Bytes& text, bool last);
  Result<> take_header(File& file, const CsvRecords& records);
  void take_row(const File& file, std::span<const CsvField> fields);
  Result<> take_object(const File& file, std::span<const JsonField> fields);
  Result<std::size_t> column_named(const File& file, std::string_view name);
  void add_value(Seen& column, std::string_view text, ColumnProfile::Written written);
  static Result<Column> type_of(const Seen& seen, char usual_mark);
  void choose_keys(Schema& schema);

  ReadOptions options_;
  std::vector<Seen> columns_;
  std::uint64_t rows_ = 0;
  std::uint64_t rows_before_file_ = 0;
  std::size_t files_ = 0;
  bool semicolons_ = false;
  std::size_t key_room_ = 512_MiB / sizeof(std::uint64_t);  // Past this, rows are numbered instead.
};

}  // namespace th
