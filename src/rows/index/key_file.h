#pragma once

#include "rows/index/dead_keys.h"
#include "rows/index/key_page.h"

namespace th::rows {

// A copy of some columns of some blocks, sorted by one column, its *key* (docs/internals/formats/keys.md). It numbers
// the rows through all of its blocks, dead ones too, and so says nothing that the blocks do not. Safe from any thread.
class KeyFile : public std::enable_shared_from_this<KeyFile> {
 public:
  static constexpr std::uint32_t kFormat = 3;
  static constexpr std::size_t kMostTexts = 256;

  // Names a block by its content.
  struct Part {
    std::uint64_t sum = 0;
    std::uint32_t rows = 0;
    static Part of(const Block& block) { return {block.summary().sum, block.summary().rows}; }
    auto operator<=>(const Part&) const = default;
  };
  struct PageEntry {
    std::int64_t first_token = 0;
    std::uint32_t first_row = 0;
    std::uint64_t end = 0;  // Its bytes start where those of the page before end.
    std::uint64_t sum = 0;
  };
  struct Head {
    std::uint32_t format = kFormat;
    std::vector<Part> parts;
    std::vector<std::uint32_t> positions;  // Of the columns in its pages, ascending.
    std::vector<PageEntry> pages;
    // Two tables may have blocks that are equal byte for byte.
    TableId table;
    std::uint32_t key_position = 0;
    std::vector<std::vector<std::string>> texts;  // For each column, its distinct strings if they are few.
  };

  static bool has_name_of_one(std::string_view name);
  // A name that no file has had.
  static std::string new_name(const BlockHome& home);
  // Writes the pages, and the head with the rest of their entries filled in.
  static Result<> write(const BlockHome& home, const std::string& name, Head& head, std::span<const Bytes> pages);
  static Result<Head> read_head(const BlockHome& home, const std::string& name);
  static void remove(const BlockHome& home, const std::string& name);
  // Whether the head, which may have come from a disk, is that of a file of this table and key.
  static bool fits(const Head& head, const Shape& shape, std::uint32_t key_position);

  KeyFile(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Shape> shape, std::string name, Head head);
  KeyFile(const KeyFile&) = delete;
  KeyFile& operator=(const KeyFile&) = delete;
  ~KeyFile();

  const std::string& name() const { return name_; }
  // See File::forget_pages().
  void forget_pages() const;
  // See BlockCache::new_id().
  std::uint64_t id() const { return id_; }
  std::span<const Part> parts() const { return head_.parts; }
  std::span<const std::uint32_t> positions() const { return head_.positions; }
  std::uint32_t rows() const { return rows_; }
  // Which of its columns has the keys, if they are strings. Different strings may share a token.
  std::optional<std::size_t> text_keys() const { return text_keys_; }
  const DeadKeys::Latest& dead_keys() const { return dead_keys_; }

  // The pages that may hold one of these rows of the token.
  Run pages_of(std::int64_t token, Run rows) const;
  // Whether the token has many pages.
  bool is_busy(std::int64_t token) const { return std::ranges::binary_search(busy_tokens_, token); }
  std::uint32_t first_row_of(std::uint32_t page) const { return head_.pages[page].first_row; }
  // A hint to the CPU, ahead of pages_of().
  void prefetch(std::int64_t token) const;
  // After an error the file is of no use, and its blocks are unharmed.
  Result<> read(std::uint32_t page, KeyPage& into) const;
  // The same for a page that later scans may well want, such as the one where a window starts. The second read keeps it
  // in memory, for as long as the file exists at most.
  Result<> read_or_recall(std::uint32_t page, KeyPage& into) const;

 private:
  std::size_t directory_bytes() const;
  Run pages_near(std::int64_t token) const;
  Result<std::string_view> read_bytes(std::uint32_t page, KeyPage& into) const;

  const Head head_;
  const std::uint64_t id_;
  std::vector<std::int64_t> first_tokens_;    // Apart from the entries, so that a search touches few cache lines.
  std::vector<std::int64_t> sampled_tokens_;  // Some of those, evenly spaced, to start it with.
  std::vector<std::int64_t> busy_tokens_;
  mutable std::vector<std::atomic<bool>> was_kept_;  // By page.
  std::vector<KeyColumn> columns_;
  std::optional<std::size_t> text_keys_;
  std::uint32_t rows_ = 0;
  DeadKeys::Latest dead_keys_;
  mutable OpenFile file_;
  const std::shared_ptr<const BlockHome> home_;
  const std::shared_ptr<const Shape> shape_;
  const std::string name_;
};

}  // namespace th::rows
