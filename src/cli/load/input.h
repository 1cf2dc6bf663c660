#pragma once

#include <memory>
#include <optional>
#include <span>

#include "ingest/formats/read_options.h"
#include "ingest/proposal/propose_schema.h"
#include "os/disk/posix_files.h"

namespace th::load {

// The text of a file, whatever it is packed in. One thread.
class Stream {
 public:
  virtual ~Stream() = default;
  // Fills the start of the buffer, and gives 0 only at the end. An input that is cut short is an error, not an end.
  virtual Result<std::size_t> read_some(std::span<char> buffer) = 0;
  // From 0 to 1, if the size is known.
  virtual std::optional<double> progress() const = 0;

  // Gives less than `size` only at the end.
  Result<Bytes> read(std::size_t size);
};

struct Input {
  std::unique_ptr<Stream> text;
  bool packed = false;   // In gzip or zstd.
  bool parquet = false;  // Then the source gives NDJSON, one line for each row.
  DeclaredTypes declared;
};

struct ParquetOptions {
  bool nan_is_null = false;
  bool nan_is_text = false;  // In a string column, unless it is null.
  // Those of a Delta table, by their names in lower case. If there are any, the file's others are hidden.
  const std::map<std::string, std::string>* logged_types = nullptr;
};

// "-" is standard input. Gzip, zstd and Parquet are known by their first bytes. The table that the rows are for, if
// there is one, decides which columns of a Parquet file are read, and how a float becomes a decimal.
Result<Input> open_input(const std::string& path, const Schema* table, ParquetOptions parquet = {});
// The same for the first bytes of a regular file, wherever its descriptor stands. `path` is only its name.
Result<Input> open_start(Descriptor file, std::int64_t size_bytes, const std::string& path, const Schema* table,
                         ParquetOptions parquet);
// A plain text: `opening`, and then the bytes of a regular file from `from_byte` up to `size_bytes`.
Input open_rest(Descriptor file, Bytes opening, std::int64_t from_byte, std::int64_t size_bytes);
Result<Descriptor> open_path(const std::string& path);

// By the file's name, or else by how its text starts.
Format guess_format(const std::string& path, std::string_view start);

std::unique_ptr<Stream> gunzip(std::unique_ptr<Stream> packed);
std::unique_ptr<Stream> unzstd(std::unique_ptr<Stream> packed);
// Runs tallyhost-parquet on a descriptor that can seek.
Result<Input> convert_parquet(int descriptor, const Schema* table, ParquetOptions parquet);
// The same for the nested fields at paths such as add.path, as NDJSON.
Result<std::unique_ptr<Stream>> convert_nested(int descriptor, std::vector<std::string> paths);

}  // namespace th::load
