#include "shard/sums/sums_file.h"

#include "base/check.h"

namespace th::sums {

SumsFile::Lease::Lease(std::shared_ptr<std::atomic<std::uint64_t>> total_bytes, std::uint64_t size_bytes)
    : total_bytes_(std::move(total_bytes)), size_bytes_(size_bytes) {
  *total_bytes_ += size_bytes_;
}

SumsFile::Lease::~Lease() {
  if (total_bytes_) *total_bytes_ -= size_bytes_;
}

SumsFile::SumsFile(const SumsFile& file, Bytes image, Lease lease)
    : size_bytes_(file.size_bytes_),
      image_(std::move(image)),
      env_(file.env_),
      path_(file.path_),
      number_(file.number_),
      lease_(std::move(lease)) {
  TH_CHECK(is_on_disk() && has_image());
}

void SumsFile::read_ahead() const {
  if (has_image()) return;
  if (const auto file = env_->disk.open(path_, FileSystem::Mode::read)) (*file)->will_read(0, size_bytes_);
}

Result<Bytes> SumsFile::read_image() const {
  const auto file = TH_TRY(env_->disk.open(path_, FileSystem::Mode::read));
  if (TH_TRY(file->size()) != size_bytes_) return fail(Code::corrupt, "checksum", "{} has another size", path_);
  Bytes image(size_bytes_, '\0');
  file->will_read(0, size_bytes_);
  TH_TRY(file->read(0, image));
  file->forget_pages();
  return image;
}

std::shared_ptr<const SumsFile> SumsFile::without_image() const {
  return std::make_shared<const SumsFile>(*env_, path_, number_, size_bytes_);
}

}  // namespace th::sums
