#include <atomic>

#include "fake/disk.h"

namespace th::fake {
namespace {

std::string folder_of(const std::string& path) {
  const std::size_t slash = path.rfind('/');
  return slash == std::string::npos ? "" : path.substr(0, slash);
}

std::string trimmed(std::string folder) {
  if (folder.ends_with('/')) folder.pop_back();
  return folder == "." ? "" : folder;
}

std::unexpected<Error> missing(const std::string& path) {
  return fail(Code::not_found, "no_file", "{} does not exist", path);
}

}  // namespace

class DiskFile final : public File {
 public:
  DiskFile(Disk& disk, MayChange may_change, std::string path, std::shared_ptr<Inode> inode, bool writable)
      : disk_(disk),
        may_change_(std::move(may_change)),
        path_(std::move(path)),
        inode_(std::move(inode)),
        writable_(writable) {}

  Result<std::uint64_t> size() const override { return inode_->content().size(); }

  Result<> read(std::uint64_t offset, std::span<char> out) const override {
    const Bytes& content = inode_->content();
    if (offset > content.size() || out.size() > content.size() - offset) {
      return fail(Code::corrupt, "short_file", "{} ends at byte {}", path_, content.size());
    }
    content.copy(out.data(), out.size(), offset);
    return {};
  }

  bool read_cached(std::uint64_t offset, std::span<char> out) const override {
    return ++cached_reads_ % kReadsForAMiss != 0 && read(offset, out);
  }

  Result<> write(std::uint64_t offset, std::string_view bytes) override {
    TH_TRY(allow_change());
    const std::uint64_t size_bytes = inode_->content().size();
    Result<> room = disk_.reserve(std::max(offset + bytes.size(), size_bytes) - size_bytes);
    if (!room) bytes = bytes.substr(0, std::max(size_bytes + disk_.free_bytes(), offset) - offset);
    if (!bytes.empty()) inode_->write(offset, bytes);
    return room;
  }

  Result<> truncate(std::uint64_t size_bytes) override {
    TH_TRY(allow_change());
    inode_->truncate(size_bytes);
    return {};
  }

  Result<> sync() override {
    if (!may_change_()) return process_ended();
    ++disk_.syncs_;
    if (disk_.failing_sync_ && path_.starts_with(*disk_.failing_sync_)) {
      disk_.failing_sync_.reset();
      inode_->fail_sync();
      return fail(Code::io, "sync", "syncing {} failed", path_);
    }
    inode_->sync();
    return {};
  }

 private:
  static constexpr std::uint32_t kReadsForAMiss = 13;

  Result<> allow_change() const {
    if (!writable_) return fail(Code::io, "read_only", "{} is open for reading only", path_);
    if (!may_change_()) return process_ended();
    return {};
  }

  Disk& disk_;
  MayChange may_change_;
  std::string path_;
  std::shared_ptr<Inode> inode_;
  bool writable_;
  mutable std::atomic<std::uint32_t> cached_reads_ = 0;
};

class DiskFiles final : public FileSystem {
 public:
  DiskFiles(Disk& disk, MayChange may_change) : disk_(disk), may_change_(std::move(may_change)) {}

  Result<std::shared_ptr<File>> open(const std::string& path, Mode mode) override {
    const auto found = disk_.names_.find(path);
    if (found != disk_.names_.end() && !found->second) return fail(Code::io, "folder", "{} is a folder", path);
    std::shared_ptr<Inode> inode = found == disk_.names_.end() ? nullptr : found->second;
    if (mode == Mode::create) {
      if (!is_folder(folder_of(path))) return missing(folder_of(path));
      if (!may_change_()) return process_ended();
      if (!inode) {
        inode = std::make_shared<Inode>();
        disk_.change_names({.folder = folder_of(path), .added = {{path, inode}}});
      }
      inode->truncate(0);
    }
    if (!inode) return missing(path);
    return std::make_shared<DiskFile>(disk_, may_change_, path, inode, mode != Mode::read);
  }

  Result<> make_folder(const std::string& path) override {
    if (is_folder(trimmed(path))) return {};
    if (!may_change_()) return process_ended();
    disk_.sync_names(std::nullopt);
    for (std::string folder = trimmed(path); !folder.empty(); folder = folder_of(folder)) {
      disk_.names_.emplace(folder, nullptr);
      disk_.durable_names_.emplace(folder, nullptr);
    }
    return {};
  }

  Result<std::vector<std::string>> list(const std::string& folder) override {
    const std::string prefix = trimmed(folder).empty() ? "" : trimmed(folder) + '/';
    std::vector<std::string> names;
    for (const auto& [path, inode] : starting_with(prefix)) {
      if (path.find('/', prefix.size()) == std::string::npos) names.push_back(path.substr(prefix.size()));
    }
    return names;
  }

  Result<> rename(const std::string& from, const std::string& to) override {
    if (!disk_.names_.contains(from)) return missing(from);
    if (!is_folder(folder_of(to))) return missing(folder_of(to));
    if (!starting_with(to + '/').empty()) return fail(Code::io, "not_empty", "{} is not empty", to);
    if (!may_change_()) return process_ended();
    Disk::NameChange change{.folder = folder_of(to), .barrier = is_folder(from) || folder_of(from) != folder_of(to)};
    for (const auto& [path, inode] : tree(from)) {
      change.erased.push_back(path);
      change.added[to + path.substr(from.size())] = inode;
    }
    disk_.change_names(std::move(change));
    return {};
  }

  Result<> remove(const std::string& given) override {
    const std::string path = trimmed(given);
    if (!disk_.names_.contains(path)) return {};
    if (!may_change_()) return process_ended();
    Disk::NameChange change{.folder = folder_of(path), .barrier = is_folder(path)};
    for (const auto& [name, inode] : tree(path)) change.erased.push_back(name);
    disk_.change_names(std::move(change));
    return {};
  }

  Result<> sync_folder(const std::string& folder) override {
    if (!is_folder(trimmed(folder))) return missing(folder);
    if (!may_change_()) return process_ended();
    disk_.sync_names(trimmed(folder));
    return {};
  }

  Result<std::uint64_t> free_bytes() override { return disk_.free_bytes(); }

 private:
  bool is_folder(const std::string& path) const {
    const auto found = disk_.names_.find(path);
    return path.empty() || (found != disk_.names_.end() && !found->second);
  }

  Disk::Names starting_with(const std::string& prefix) const {
    Disk::Names found;
    for (auto it = disk_.names_.lower_bound(prefix); it != disk_.names_.end() && it->first.starts_with(prefix); ++it) {
      found.insert(found.end(), *it);
    }
    return found;
  }

  Disk::Names tree(const std::string& path) const {
    Disk::Names found = starting_with(path + '/');
    found.insert(*disk_.names_.find(path));
    return found;
  }

  Disk& disk_;
  MayChange may_change_;
};

std::unique_ptr<FileSystem> Disk::mount_files(MayChange may_change) {
  return std::make_unique<DiskFiles>(*this, std::move(may_change));
}

}  // namespace th::fake
