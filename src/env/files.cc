#include "env/files.h"

#include "base/codec.h"
#include "base/hash.h"
#include "env/sealed.h"

namespace th {
namespace {

struct Sealed {
  std::uint32_t version = 0;
  std::uint64_t sum = 0;  // Of the content, seeded with the version.
  std::string_view content;
};

std::string folder_of(const std::string& path) {
  const std::size_t slash = path.rfind('/');
  return slash == std::string::npos ? "" : path.substr(0, slash);
}

}  // namespace

Result<Bytes> read_file(FileSystem& files, const std::string& path) {
  const auto file = TH_TRY(files.open(path, FileSystem::Mode::read));
  Bytes bytes(TH_TRY(file->size()), '\0');
  TH_TRY(file->read(0, bytes));
  return bytes;
}

Result<> write_file(FileSystem& files, const std::string& path, std::string_view bytes) {
  const std::string draft = path + ".draft";
  const auto file = TH_TRY(files.open(draft, FileSystem::Mode::create));
  TH_TRY(file->write(0, bytes));
  TH_TRY(file->sync());
  TH_TRY(files.rename(draft, path));
  return files.sync_folder(folder_of(path));
}

Result<Bytes> read_sealed(FileSystem& files, const std::string& path, std::uint32_t version) {
  return unwrap_sealed(TH_TRY(read_file(files, path)), path, version);
}

Bytes wrap_sealed(std::uint32_t version, std::string_view content) {
  return encode(Sealed{version, checksum(content, version), content});
}

Result<Bytes> unwrap_sealed(std::string_view bytes, const std::string& path, std::uint32_t version) {
  const auto sealed = decode<Sealed>(bytes);
  if (!sealed || checksum(sealed->content, sealed->version) != sealed->sum) {
    return fail(Code::corrupt, "checksum", "{} is damaged", path);
  }
  if (sealed->version > version) {
    return fail(Code::failed, "newer_format", "{} has format {}, and this release reads up to {}", path,
                sealed->version, version);
  }
  return Bytes(sealed->content);
}

Result<> write_sealed(FileSystem& files, const std::string& path, std::uint32_t version, std::string_view bytes) {
  return write_file(files, path, wrap_sealed(version, bytes));
}

}  // namespace th
