#include "shard/sums/cuts.h"

#include <bit>

#include "rows/column/shape.h"

namespace th::sums {
namespace {

// A pass runs several functions, and writes a file.
constexpr std::uint32_t kScansWorthAPass = 2;
constexpr std::size_t kMostCounted = 6400;  // With more, erasures could double the table of 72 KiB.
constexpr std::size_t kMostWanted = 256;

std::uint32_t hash_of(const Cuts::Cut& cut) {
  const auto words = std::bit_cast<std::array<std::int64_t, 4>>(cut.filters);
  return static_cast<std::uint32_t>(rows::mix_key(cut.block, words[0]));
}

}  // namespace

void Cuts::note(const Cut& cut, std::uint32_t rows, std::uint32_t block_rows) {
  const std::lock_guard lock(mutex_);
  if (chosen_.contains(cut) || wanted_.size() == kMostWanted) return;
  if (read_rows_.size() == kMostCounted) read_rows_.clear();
  if ((read_rows_[hash_of(cut)] += rows) < kScansWorthAPass * block_rows) return;
  read_rows_.erase(hash_of(cut));
  chosen_.insert(wanted_.emplace_back(cut));
}

bool Cuts::has_wanted() const {
  const std::lock_guard lock(mutex_);
  return !wanted_.empty();
}

std::optional<Cuts::Cut> Cuts::take_wanted(std::size_t most_refined) {
  const std::lock_guard lock(mutex_);
  if (wanted_.empty()) return std::nullopt;
  for (; !refined_.empty() && refined_.size() >= most_refined; refined_.pop_front()) chosen_.erase(refined_.front());
  refined_.push_back(wanted_.front());
  wanted_.pop_front();
  return refined_.back();
}

bool Cuts::is_refined(const Cut& cut) const {
  const std::lock_guard lock(mutex_);
  return chosen_.contains(cut);
}

void Cuts::forget_counts() {
  const std::lock_guard lock(mutex_);
  read_rows_ = decltype(read_rows_)();
}

std::size_t Cuts::counts_bytes() const {
  const std::lock_guard lock(mutex_);
  return read_rows_.capacity() * (sizeof(decltype(read_rows_)::value_type) + 1);
}

}  // namespace th::sums
