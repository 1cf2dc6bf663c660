#pragma once

#include <atomic>

#include "rows/block/open_files.h"

namespace th::sums {

// Holds the series that one pass made of one node: in a file, as an *image* in memory, or both. Safe from any thread.
class SumsFile {
 public:
  // Counts an image's memory in a total.
  class Lease {
   public:
    Lease(std::shared_ptr<std::atomic<std::uint64_t>> total_bytes, std::uint64_t size_bytes);
    Lease(Lease&&) = default;
    ~Lease();

   private:
    std::shared_ptr<std::atomic<std::uint64_t>> total_bytes_;
    std::uint64_t size_bytes_;
  };

  explicit SumsFile(Bytes image) : size_bytes_(image.size()), image_(std::move(image)) {}
  SumsFile(Env& env, std::string path, std::uint64_t number, std::uint64_t size_bytes)
      : size_bytes_(size_bytes), env_(&env), path_(std::move(path)), number_(number) {}
  // The same file, with its image.
  SumsFile(const SumsFile& file, Bytes image, Lease lease);

  bool is_on_disk() const { return env_ != nullptr; }
  bool has_image() const { return image_.size() == size_bytes_; }
  std::uint64_t number() const { return number_; }
  std::uint64_t size_bytes() const { return size_bytes_; }
  // Another one for each object.
  std::uint32_t id() const { return id_; }
  // Once a read has failed. Its series then count as missing, and are made again.
  bool is_damaged() const { return is_damaged_.load(std::memory_order_relaxed); }
  // All of it is about to be read.
  void read_ahead() const;

  // These two are for a file on the disk. The first blocks, and checks nothing: its readers do.
  Result<Bytes> read_image() const;
  std::shared_ptr<const SumsFile> without_image() const;

 private:
  friend class SeriesReader;

  static inline std::atomic<std::uint32_t> last_id_ = 0;

  // A read from memory needs only the first four.
  mutable std::atomic<bool> is_damaged_ = false;
  const std::uint32_t id_ = ++last_id_;
  const std::uint64_t size_bytes_;
  const Bytes image_;
  Env* const env_ = nullptr;
  mutable rows::OpenFile open_;
  const std::string path_;
  const std::uint64_t number_ = 0;
  const std::optional<Lease> lease_;
};

}  // namespace th::sums
