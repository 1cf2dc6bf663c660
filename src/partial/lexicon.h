#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "partial/text_index.h"

namespace th {

// Numbers the strings of one column alike for many blocks. A block's dictionary then takes four bytes a string, and a
// tally can go by codes as it would by integers. It only grows, never moves what it holds, and is never stored. Safe
// from any thread; reading takes no lock.
class Lexicon : public std::enable_shared_from_this<Lexicon> {
 public:
  // It reserves about twice that, but touches only what it uses.
  explicit Lexicon(std::uint32_t most_text_bytes);

  // Sets the code of each, and adds those that are new. False, having done nothing, if they might not fit.
  bool number(std::span<const std::string_view> texts, std::span<std::uint32_t> codes);

  std::uint32_t codes() const { return codes_.load(std::memory_order_acquire); }
  std::uint64_t size_bytes() const;
  // No other of this process has had it.
  std::uint64_t edition() const { return edition_; }
  // Code c is the bytes from bounds()[c] up to bounds()[c + 1].
  const std::uint32_t* bounds() const { return bounds_; }
  const char* bytes() const { return bytes_; }
  std::string_view text(std::uint32_t code) const { return {bytes_ + bounds_[code], bytes_ + bounds_[code + 1]}; }
  // By code, the upper half of its quick_hash().
  const std::uint32_t* marks() const { return marks_.get(); }

  // A number for each code so far, which is zero until someone sets it. It must depend on the text and the name alone.
  // Only those of the latest few names are kept.
  using Notes = std::vector<std::atomic<std::uint16_t>>;
  std::shared_ptr<Notes> notes(std::uint64_t name) const;

 private:
  static inline std::atomic<std::uint64_t> editions = 0;

  const std::uint64_t edition_ = ++editions;
  const std::uint32_t most_text_bytes_;
  const std::uint32_t most_codes_;
  const std::unique_ptr<std::uint32_t[]> marks_;
  const std::uint32_t* bounds_ = nullptr;
  const char* bytes_ = nullptr;
  std::atomic<std::uint32_t> codes_ = 0;
  std::mutex mutex_;           // Guards the next.
  TextIndex index_;            // A code is one less than its number, so that the ends are the bounds.
  mutable std::mutex noting_;  // Guards the next.
  mutable std::vector<std::pair<std::uint64_t, std::shared_ptr<Notes>>> notes_;  // The latest first.
};

}  // namespace th
