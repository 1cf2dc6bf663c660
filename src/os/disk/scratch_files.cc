#include "os/disk/scratch_files.h"

#include <map>
#include <mutex>
#include <random>
#include <set>
#include <shared_mutex>

#include "os/disk/posix_files.h"

namespace th {
namespace {

constexpr std::uint64_t kPageBytes = 16_KiB;

// The nameless file, and which of its pages are free. A page is known by its offset.
class Pages {
 public:
  explicit Pages(std::shared_ptr<File> file) : file_(std::move(file)) {}

  File& file() { return *file_; }

  void resize(std::vector<std::uint64_t>& owned, std::size_t count) {
    const std::lock_guard lock(mutex_);
    for (; owned.size() > count; owned.pop_back()) free_.push_back(owned.back());
    for (; owned.size() < count && !free_.empty(); free_.pop_back()) owned.push_back(free_.back());
    for (; owned.size() < count; end_ += kPageBytes) owned.push_back(end_);
  }

 private:
  const std::shared_ptr<File> file_;
  std::mutex mutex_;
  std::vector<std::uint64_t> free_;
  std::uint64_t end_ = 0;
};

class ScratchFile final : public File {
 public:
  explicit ScratchFile(std::shared_ptr<Pages> pages) : pages_(std::move(pages)) {}
  ~ScratchFile() override { pages_->resize(owned_, 0); }

  Result<std::uint64_t> size() const override {
    const std::shared_lock lock(mutex_);
    return size_bytes_;
  }

  Result<> read(std::uint64_t offset, std::span<char> out) const override {
    const std::shared_lock lock(mutex_);
    if (offset + out.size() > size_bytes_) return fail(Code::corrupt, "short_read", "a scratch file ends early");
    for (std::size_t done = 0, length = 0; done < out.size(); done += length) {
      length = std::min(out.size() - done, rest_of_page(offset + done));
      TH_TRY(pages_->file().read(place_of(offset + done), out.subspan(done, length)));
    }
    return {};
  }

  Result<> write(std::uint64_t offset, std::string_view bytes) override {
    const std::lock_guard lock(mutex_);
    TH_TRY(pad_to(offset));
    return put(offset, bytes);
  }

  Result<> truncate(std::uint64_t size_bytes) override {
    const std::lock_guard lock(mutex_);
    size_bytes_ = std::min(size_bytes_, size_bytes);
    return pad_to(size_bytes);
  }

  Result<> sync() override { return {}; }

 private:
  static std::uint64_t rest_of_page(std::uint64_t offset) { return kPageBytes - (offset % kPageBytes); }
  std::uint64_t place_of(std::uint64_t offset) const { return owned_.at(offset / kPageBytes) + (offset % kPageBytes); }

  // A page may hold what a removed file has left.
  Result<> pad_to(std::uint64_t end) { return put(size_bytes_, Bytes(end - std::min(end, size_bytes_), '\0')); }

  Result<> put(std::uint64_t offset, std::string_view bytes) {
    size_bytes_ = std::max(size_bytes_, offset + bytes.size());
    pages_->resize(owned_, (size_bytes_ + kPageBytes - 1) / kPageBytes);
    for (std::size_t done = 0; done < bytes.size(); done += rest_of_page(offset + done))
      TH_TRY(pages_->file().write(place_of(offset + done), bytes.substr(done, rest_of_page(offset + done))));
    return {};
  }

  const std::shared_ptr<Pages> pages_;
  mutable std::shared_mutex mutex_;
  std::vector<std::uint64_t> owned_;
  std::uint64_t size_bytes_ = 0;
};

// A folder is only the beginning of its files' paths.
class ScratchFiles final : public FileSystem {
 public:
  ScratchFiles(const std::filesystem::path& folder, std::shared_ptr<File> file)
      : disk_(folder), pages_(std::make_shared<Pages>(std::move(file))) {}

  Result<std::shared_ptr<File>> open(const std::string& path, Mode mode) override {
    const std::lock_guard lock(mutex_);
    if (mode == Mode::create) return files_[path] = std::make_shared<ScratchFile>(pages_);
    return find(path);
  }

  Result<std::vector<std::string>> list(const std::string& folder) override {
    const std::string start = folder.empty() ? "" : folder + "/";
    std::set<std::string> names;
    const std::lock_guard lock(mutex_);
    for (auto at = files_.lower_bound(start); at != files_.end() && at->first.starts_with(start); ++at)
      names.insert(at->first.substr(start.size(), at->first.find('/', start.size()) - start.size()));
    return std::vector(names.begin(), names.end());
  }

  Result<> rename(const std::string& from, const std::string& to) override {
    const std::lock_guard lock(mutex_);
    std::shared_ptr<File> file = TH_TRY(find(from));
    files_.erase(from);
    files_[to] = std::move(file);
    return {};
  }

  Result<> remove(const std::string& path) override {
    const std::lock_guard lock(mutex_);
    files_.erase(path);
    files_.erase(files_.lower_bound(path + '/'), files_.lower_bound(path + char{'/' + 1}));
    return {};
  }

  Result<> make_folder(const std::string& /*path*/) override { return {}; }
  Result<> sync_folder(const std::string& /*folder*/) override { return {}; }
  Result<std::uint64_t> free_bytes() override { return disk_.free_bytes(); }

 private:
  Result<std::shared_ptr<File>> find(const std::string& path) const {
    if (const auto found = files_.find(path); found != files_.end()) return found->second;
    return system_failure("open", path, ENOENT);
  }

  PosixFiles disk_;
  const std::shared_ptr<Pages> pages_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<File>> files_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> make_scratch_files(const std::filesystem::path& folder) {
  PosixFiles disk(folder);
  std::random_device draw;
  const std::string name = fmt::format("tallyhost-scratch-{:08x}{:08x}", draw(), draw());
  std::shared_ptr<File> file = TH_TRY(disk.open(name, FileSystem::Mode::create));
  TH_TRY(disk.remove(name));
  return std::make_unique<ScratchFiles>(folder, std::move(file));
}

}  // namespace th
