#include "replica/lent_files.h"

namespace th::replica {
namespace {

class NamedFile final : public File {
 public:
  NamedFile(FileSystem& disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  Result<std::uint64_t> size() const override { return TH_TRY(open())->size(); }
  Result<> read(std::uint64_t offset, std::span<char> out) const override { return TH_TRY(open())->read(offset, out); }
  Result<> write(std::uint64_t /*offset*/, std::string_view /*bytes*/) override { return read_only(); }
  Result<> truncate(std::uint64_t /*size_bytes*/) override { return read_only(); }
  Result<> sync() override { return read_only(); }

 private:
  Result<std::shared_ptr<File>> open() const {
    auto file = disk_.open(path_, FileSystem::Mode::read);
    if (!file) return fail(Code::unavailable, "no_copy", "the snapshot has ended: {}", file.error().detail);
    return file;
  }
  Result<> read_only() const { return fail(Code::io, "io", "{} is lent only to be read", path_); }

  FileSystem& disk_;
  const std::string path_;
};

}  // namespace

std::shared_ptr<File> lend_by_name(FileSystem& disk, std::string path) {
  return std::make_shared<NamedFile>(disk, std::move(path));
}

}  // namespace th::replica
