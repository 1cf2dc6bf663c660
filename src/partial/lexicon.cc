#include "partial/lexicon.h"

#include <algorithm>
#include <array>

#include "partial/quick_hash.h"

namespace th {
namespace {

// Its bound, its mark, its hash, about three slots and a few notes.
constexpr std::uint64_t kBytesOfACode = 32;
constexpr std::size_t kMostNotes = 24;
constexpr std::uint32_t kShortText = 16;

}  // namespace

Lexicon::Lexicon(std::uint32_t most_text_bytes)
    : most_text_bytes_(most_text_bytes),
      most_codes_(most_text_bytes / kShortText + 1),
      marks_(std::make_unique_for_overwrite<std::uint32_t[]>(most_codes_)) {
  index_.reserve({.keys = most_codes_ + 1, .bytes = most_text_bytes});
  index_.append("", std::array{0U, 0U});
  bounds_ = index_.ends().data();
  bytes_ = index_.bytes().data();
}

bool Lexicon::number(std::span<const std::string_view> texts, std::span<std::uint32_t> codes) {
  std::uint64_t text_bytes = 0;
  for (const std::string_view text : texts) text_bytes += text.size();
  const std::lock_guard lock(mutex_);
  if (index_.size() + texts.size() > most_codes_ || index_.bytes().size() + text_bytes > most_text_bytes_) return false;
  index_.insert([texts](std::size_t at) { return texts[at]; }, codes);
  for (std::uint32_t& code : codes) code = std::max(code, 1U) - 1;
  for (std::uint32_t code = codes_; code + 1 < index_.size(); ++code) marks_[code] = quick_hash(text(code)) >> 32;
  codes_.store(index_.size() - 1, std::memory_order_release);
  return true;
}

std::shared_ptr<Lexicon::Notes> Lexicon::notes(std::uint64_t name) const {
  const std::lock_guard lock(noting_);
  auto found = std::ranges::find(notes_, name, [](const auto& each) { return each.first; });
  if (found == notes_.end()) {
    if (notes_.size() == kMostNotes) notes_.pop_back();
    found = notes_.emplace(notes_.end(), name, std::make_shared<Notes>());
  }
  std::rotate(notes_.begin(), found, found + 1);
  std::shared_ptr<Notes>& notes = notes_.front().second;
  if (const std::uint32_t count = codes(); notes->size() < count) {
    auto longer = std::make_shared<Notes>(count + count / 8);
    for (std::size_t code = 0; code < notes->size(); ++code)
      (*longer)[code].store((*notes)[code].load(std::memory_order_relaxed), std::memory_order_relaxed);
    notes = std::move(longer);
  }
  return notes;
}

std::uint64_t Lexicon::size_bytes() const {
  const std::uint32_t count = codes();
  return count * kBytesOfACode + bounds_[count];
}

}  // namespace th
