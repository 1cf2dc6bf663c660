#include "fake/disk.h"

#include <algorithm>
#include <ranges>

namespace th::fake {

std::unexpected<Error> process_ended() { return fail(Code::io, "process_ended", "the simulated process has ended"); }

Disk::Disk(std::uint64_t seed) : random_(seed), files_(mount_files([] { return true; })) {}

std::vector<std::string> Disk::paths(std::string_view prefix) const {
  std::vector<std::string> found;
  for (const auto& [path, inode] : names_) {
    if (inode && path.starts_with(prefix)) found.push_back(path);
  }
  return found;
}

std::uint64_t Disk::used_bytes() const {
  std::uint64_t total = 0;
  for (const auto& [path, inode] : names_) total += inode ? inode->content().size() : 0;
  return total;
}

std::uint64_t Disk::free_bytes() const {
  return capacity_bytes_ ? *capacity_bytes_ - std::min(*capacity_bytes_, used_bytes()) : 1024_GiB;
}

void Disk::set_free_bytes(std::optional<std::uint64_t> bytes) {
  capacity_bytes_ = bytes ? std::optional(used_bytes() + *bytes) : std::nullopt;
}

Result<> Disk::reserve(std::uint64_t bytes) const {
  if (bytes > free_bytes()) return fail(Code::disk_full, "disk_full", "the disk has no room for {} bytes", bytes);
  return {};
}

void Disk::lose_power() {
  const double kept_share = random_.one_of({0.0, 0.5, 1.0});
  for (const NameChange& change : std::exchange(name_changes_, {})) {
    if (random_.chance(kept_share)) change.apply_to(durable_names_);
  }
  names_.clear();
  for (const auto& [path, inode] : durable_names_) {
    const std::size_t slash = path.rfind('/');
    if (slash != std::string::npos && !names_.contains(path.substr(0, slash))) continue;
    if (inode) inode->lose_power(random_);
    names_.emplace(path, inode ? std::make_shared<Inode>(*inode) : nullptr);
  }
  durable_names_ = names_;
  lose_unflushed_batches();
}

void Disk::lose_unflushed_batches() {
  const std::size_t kept = random_.chance(0.5) ? 0 : random_.between(0, undo_batches_.size());
  for (; undo_batches_.size() > kept; undo_batches_.pop_back()) {
    for (auto undo = undo_batches_.back().rbegin(); undo != undo_batches_.back().rend(); ++undo) {
      if (undo->value) {
        pairs_[undo->key] = *undo->value;
      } else {
        pairs_.erase(undo->key);
      }
    }
  }
  undo_batches_.clear();
}

void Disk::flip_bit(const std::string& path, std::uint64_t offset, unsigned bit) {
  names_.at(path)->flip_bit(offset, bit);
}

bool Disk::damage_key_value() {
  if (pairs_.empty()) return false;
  damaged_keys_.insert(random_.pick(pairs_).first);
  return true;
}

Disk::Image Disk::copy() const {
  Image image{.pairs = pairs_};
  for (const auto& [path, inode] : names_) image.files[path] = inode ? std::optional(inode->content()) : std::nullopt;
  return image;
}

void Disk::restore(const Image& image) {
  names_.clear();
  for (const auto& [path, content] : image.files) {
    auto& inode = names_[path];
    if (!content) continue;
    inode = std::make_shared<Inode>();
    inode->write(0, *content);
    inode->sync();
  }
  durable_names_ = names_;
  name_changes_.clear();
  pairs_ = image.pairs;
  undo_batches_.clear();
  damaged_keys_.clear();
}

void Disk::swap_contents(Disk& other) {
  std::swap(names_, other.names_);
  std::swap(durable_names_, other.durable_names_);
  std::swap(name_changes_, other.name_changes_);
  std::swap(pairs_, other.pairs_);
  std::swap(undo_batches_, other.undo_batches_);
  std::swap(damaged_keys_, other.damaged_keys_);
}

void Disk::NameChange::apply_to(Names& names) const {
  for (const std::string& path : erased) names.erase(path);
  for (const auto& [path, inode] : added) names[path] = inode;
}

void Disk::change_names(NameChange change) {
  change.apply_to(names_);
  name_changes_.push_back(std::move(change));
}

// Without a folder, stores the barriers alone.
void Disk::sync_names(const std::optional<std::string>& folder) {
  std::size_t forced = 0;
  for (std::size_t index = 0; index < name_changes_.size(); ++index) {
    const NameChange& change = name_changes_[index];
    if (change.barrier && (!folder || change.folder == folder || index + 1 < name_changes_.size())) forced = index + 1;
  }
  std::size_t index = 0;
  for (NameChange& change : std::exchange(name_changes_, {})) {
    if (index++ < forced || change.folder == folder) {
      change.apply_to(durable_names_);
    } else {
      name_changes_.push_back(std::move(change));
    }
  }
}

}  // namespace th::fake
