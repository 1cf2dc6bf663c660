#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <utility>

#include "env/files.h"
#include "os/disk/reads_under_way.h"

namespace th {

// Describes a failed system call, as in "cannot open /a/b: No such file or directory".
std::unexpected<Error> system_failure(std::string_view verb, const std::filesystem::path& path, int number);

// Repeats a read, for about half a second, while `is_refused` says that the device answered it with EIO. Returns
// whether it did so every time, which is how a disk reports a bad sector.
bool stays_refused(absl::FunctionRef<bool()> is_refused);

// Owns a file descriptor.
class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_;
};

// A folder of the real file system. What it creates is private to this user.
class PosixFiles final : public FileSystem {
 public:
  explicit PosixFiles(std::filesystem::path root) : root_(std::move(root)) {}

  Result<std::shared_ptr<File>> open(const std::string& path, Mode mode) override;
  Result<> make_folder(const std::string& path) override;
  Result<std::vector<std::string>> list(const std::string& folder) override;
  Result<> rename(const std::string& from, const std::string& to) override;
  Result<> remove(const std::string& path) override;
  Result<> sync_folder(const std::string& folder) override;
  Result<std::uint64_t> free_bytes() override;
  bool read_delay_exceeds(std::chrono::microseconds limit) const override { return reads_->any_exceeds(limit); }

 private:
  std::filesystem::path at(const std::string& path) const { return path.empty() ? root_ : root_ / path; }

  std::filesystem::path root_;
  std::shared_ptr<ReadsUnderWay> reads_ = std::make_shared<ReadsUnderWay>();  // A file may outlive this.
};

}  // namespace th
