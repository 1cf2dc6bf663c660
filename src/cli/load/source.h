#pragma once

#include <memory>
#include <optional>
#include <span>

#include "ingest/read_options.h"

namespace th::load {

// The text of a file, whatever it is packed in. One thread.
class Source {
 public:
  virtual ~Source() = default;
  // Fills the start of the buffer, and gives 0 only at the end. An input that is cut short is an error, not an end.
  virtual Result<std::size_t> read_some(std::span<char> buffer) = 0;
  // From 0 to 1, if the size is known.
  virtual std::optional<double> progress() const = 0;

  // Gives less than `size` only at the end.
  Result<Bytes> read(std::size_t size);
};

struct Input {
  std::unique_ptr<Source> source;
  bool parquet = false;  // Then the source gives NDJSON with decimal points, one line for each row.
};

// "-" is standard input. Gzip, zstd and Parquet are known by their first bytes.
Result<Input> open_input(const std::string& path);

// By the file's name, or else by how its text starts.
Format guess_format(const std::string& path, std::string_view start);

std::unique_ptr<Source> gunzip(std::unique_ptr<Source> packed);
std::unique_ptr<Source> unzstd(std::unique_ptr<Source> packed);
// Runs tallyhost-parquet on a descriptor that can seek.
Result<std::unique_ptr<Source>> convert_parquet(int descriptor);

}  // namespace th::load
