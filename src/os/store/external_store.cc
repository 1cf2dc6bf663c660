#include "os/store/external_store.h"

#include <sys/stat.h>

#include <algorithm>
#include <atomic>

#include "os/disk/posix_files.h"
#include "os/store/s3_store.h"

namespace th {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kPieceBytes = 256UZ << 10;  // A slow share gives one in a second or two.

class LocalStore final : public ExternalStore {
 public:
  explicit LocalStore(fs::path path) : path_(std::move(path)) {}

  Result<> create() override { return PosixFiles(path_.parent_path()).make_folder(path_.filename()); }
  std::uint64_t moved_bytes() const override { return read_bytes_; }

  Result<Bytes> get(const std::string& name) override {
    const std::shared_ptr<File> file = TH_TRY(open(name));
    Bytes bytes(TH_TRY(file->size()), '\0');
    for (std::size_t at = 0; at < bytes.size(); at += kPieceBytes) {
      const std::span<char> piece = std::span(bytes).subspan(at, std::min(kPieceBytes, bytes.size() - at));
      TH_TRY(file->read(at, piece));
      if (running_puts_ == 0) read_bytes_ += piece.size();  // Reads must not hide a put that hangs.
    }
    return bytes;
  }

  Result<> put(const std::string& name, std::string_view bytes) override {
    ++running_puts_;
    Result<> stored = folder_.put(name, bytes);
    --running_puts_;
    return stored;
  }

  Result<std::vector<std::string>> list(const std::string& folder) override { return folder_.list(folder); }
  Result<> remove(const std::string& name) override { return folder_.remove(name); }
  Result<> remove_unfinished(const std::string& folder, const Choice& is_old) override {
    return folder_.remove_unfinished(folder, is_old);
  }
  Result<std::shared_ptr<File>> open(const std::string& name) override {
    return files_.open(name, FileSystem::Mode::read);
  }

  Result<> claim(const std::string& folder) override {
    const auto taken = [&] { return fail(Code::conflict, "not_empty", "{} exists", path_.string()); };
    std::error_code error;
    if (fs::exists(path_, error) && !(fs::is_directory(path_, error) && fs::is_empty(path_, error))) return taken();
    TH_TRY(create());
    fs::permissions(path_, fs::perms::owner_all, error);
    if (error) return system_failure("protect", path_, error.value());
    if (mkdir((path_ / folder).c_str(), 0700) == 0) return {};
    return errno == EEXIST ? taken() : system_failure("create", path_ / folder, errno);
  }

  Result<std::vector<Object>> list_all(const std::string& folder) override {
    std::vector<Object> objects;
    try {
      if (!fs::exists(path_ / folder)) return objects;
      for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path_ / folder)) {
        if (entry.is_regular_file()) objects.push_back({entry.path().lexically_relative(path_), entry.file_size()});
      }
    } catch (const fs::filesystem_error& error) {
      return system_failure("list", path_ / folder, error.code().value());
    }
    std::ranges::sort(objects, {}, &Object::name);
    return objects;
  }

 private:
  const fs::path path_;
  PosixFiles files_{path_};
  FolderStore folder_{files_};
  std::atomic<std::uint64_t> read_bytes_ = 0;
  std::atomic<unsigned> running_puts_ = 0;
};

}  // namespace

Result<std::shared_ptr<ExternalStore>> open_object_store(const std::string& place, Duration patience) {
  if (is_s3(place)) return open_s3_store(place, patience);
  if (place.empty() || place.contains("://") || place.contains('\0'))
    return fail(Code::bad_request, "bad_destination", "give the path of a folder, or s3://BUCKET/PREFIX");
  return std::make_shared<LocalStore>((fs::absolute(place) / "").lexically_normal().parent_path());
}

}  // namespace th
