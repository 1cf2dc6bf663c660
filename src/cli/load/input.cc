#include "cli/load/input.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "cli/load/places.h"
#include "ingest/formats/encoding.h"
#include "os/disk/posix_files.h"

namespace th::load {
namespace {

class FileStream final : public Stream {
 public:
  explicit FileStream(Descriptor file) : file_(std::move(file)) {
    if (struct stat status{}; fstat(file_.get(), &status) == 0 && S_ISREG(status.st_mode)) size_bytes_ = status.st_size;
  }
  FileStream(Descriptor file, std::int64_t size_bytes, Bytes opening = {}, std::int64_t from_byte = 0)
      : file_(std::move(file)),
        peeked_(std::move(opening)),
        size_bytes_(size_bytes),
        read_bytes_(from_byte),
        only_start_(true) {}

  // The first bytes, which will be read again.
  Result<std::string_view> peek(std::size_t size) { return peeked_ = TH_TRY(read(size)); }
  bool seekable() const { return size_bytes_ > 0; }
  int descriptor() const { return file_.get(); }

  Result<std::size_t> read_some(std::span<char> buffer) override {
    if (const std::size_t size = peeked_.copy(buffer.data(), buffer.size())) {
      peeked_.erase(0, size);
      return size;
    }
    if (only_start_)
      buffer = buffer.first(std::min(buffer.size(), static_cast<std::size_t>(size_bytes_ - read_bytes_)));
    const ssize_t size = TEMP_FAILURE_RETRY(only_start_ ? pread(file_.get(), buffer.data(), buffer.size(), read_bytes_)
                                                        : ::read(file_.get(), buffer.data(), buffer.size()));
    if (size < 0) return system_failure("read", "it", errno);
    read_bytes_ += size;
    return static_cast<std::size_t>(size);
  }

  std::optional<double> progress() const override {
    if (!seekable()) return std::nullopt;
    return static_cast<double>(read_bytes_) / static_cast<double>(size_bytes_);
  }

 private:
  Descriptor file_;
  Bytes peeked_;
  std::int64_t size_bytes_ = 0;
  std::int64_t read_bytes_ = 0;
  bool only_start_ = false;
};

Result<Input> unwrap(std::unique_ptr<FileStream> file, const std::string& path, const Schema* table,
                     ParquetOptions parquet) {
  const std::string_view start = TH_TRY(file->peek(5));
  if (start.starts_with("\x1f\x8b")) return Input{gunzip(std::move(file)), true};
  // pzstd starts with a skippable frame.
  if (start.starts_with("\x28\xb5\x2f\xfd") || start.starts_with("\x50\x2a\x4d\x18"))
    return Input{unzstd(std::move(file)), true};
  if (start.starts_with("PARE") && path.ends_with(".parquet"))
    return fail(Code::bad_request, "encrypted", "this Parquet file is encrypted; write it again without encryption");
  if (start != "PAR1\x15") return Input{std::move(file)};
  if (!file->seekable()) return fail(Code::bad_request, "usage", "Parquet cannot be read from a pipe; name the file");
  return convert_parquet(file->descriptor(), table, parquet);
}

}  // namespace

Result<Bytes> Stream::read(std::size_t size) {
  constexpr std::size_t kStepBytes = 256_KiB;
  Bytes bytes;
  bytes.reserve(size);
  for (std::size_t filled = 0; filled < size;) {
    bytes.resize(std::max(bytes.size(), std::min(size, filled + kStepBytes)));
    const std::size_t more = TH_TRY(read_some(std::span(bytes).subspan(filled)));
    filled += more;
    if (more == 0) bytes.resize(size = filled);
  }
  return bytes;
}

Result<Descriptor> open_path(const std::string& path) {
  if (is_s3(path)) return download(path);
  Descriptor file(path == "-" ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0) : open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return system_failure("open", "it", errno);
  return file;
}

Result<Input> open_input(const std::string& path, const Schema* table, ParquetOptions parquet) {
  return unwrap(std::make_unique<FileStream>(TH_TRY(open_path(path))), path, table, parquet);
}

Result<Input> open_start(Descriptor file, std::int64_t size_bytes, const std::string& path, const Schema* table,
                         ParquetOptions parquet) {
  return unwrap(std::make_unique<FileStream>(std::move(file), size_bytes), path, table, parquet);
}

Input open_rest(Descriptor file, Bytes opening, std::int64_t from_byte, std::int64_t size_bytes) {
  return {std::make_unique<FileStream>(std::move(file), size_bytes, std::move(opening), from_byte)};
}

Format guess_format(const std::string& path, std::string_view start) {
  std::filesystem::path name = absl::AsciiStrToLower(path);
  if (name.extension() == ".gz" || name.extension() == ".zst") name = name.stem();
  const std::string extension = name.extension();
  if (extension == ".csv" || extension == ".tsv") return Format::csv;
  if (extension == ".json" || extension == ".jsonl" || extension == ".ndjson") return Format::json;
  const std::string_view text = text_of(start).value_or(",");
  return std::string_view("[{").contains(text[text.find_first_not_of(" \t\r\n")]) ? Format::json : Format::csv;
}

}  // namespace th::load
