#pragma once

#include <mutex>

#include "rows/block/block.h"
#include "rows/index/key_page.h"

namespace th::rows {

// A copy of some columns of some blocks, sorted by partition key (docs/formats/keys.md). It numbers the rows through
// all of its blocks, dead ones too, and so says nothing that the blocks do not. Safe from any thread.
class KeyFile : public std::enable_shared_from_this<KeyFile> {
 public:
  static constexpr std::uint32_t kFormat = 2;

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
    std::vector<std::uint32_t> positions;  // Ascending.
    std::vector<PageEntry> pages;
    // Two tables may have blocks that are equal byte for byte.
    TableId table;
    std::uint32_t key_position = 0;  // Of the column that it is sorted by.
  };
  // Some rows of one token.
  struct Found {
    std::shared_ptr<const KeyPage> page;
    Run places;
  };

  static bool has_name_of_one(std::string_view name);
  // A name that no file has had.
  static std::string new_name(const BlockHome& home);
  // Writes the pages, and the head with the rest of their entries filled in.
  static Result<> write(const BlockHome& home, const std::string& name, Head& head, std::span<const Bytes> pages);
  static Result<Head> read_head(const BlockHome& home, const std::string& name);
  static void remove(const BlockHome& home, const std::string& name);
  // Whether the head, which may have come from a disk, is that of a file of this table.
  static bool fits(const Head& head, const Shape& shape);

  KeyFile(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Shape> shape, std::string name, Head head);
  KeyFile(const KeyFile&) = delete;
  KeyFile& operator=(const KeyFile&) = delete;
  ~KeyFile();

  const std::string& name() const { return name_; }
  std::span<const Part> parts() const { return head_.parts; }
  std::span<const std::uint32_t> positions() const { return head_.positions; }
  std::uint32_t rows() const { return rows_; }

  // Adds the places of the tokens, in each page that may hold one of these rows of theirs. After an error the file is
  // of no use, and its blocks are unharmed. It gives up, and returns false, if those pages are too large to hold at
  // once. The caller then reads the blocks, one at a time.
  Result<bool> find(std::span<const std::int64_t> tokens, Run rows, std::vector<Found>& found) const;

  // Drops a page from memory unless it was used since the last call. Returns whether it is gone.
  bool evict_if_unused(std::uint32_t page) const;

 private:
  // `file` is opened on the first miss.
  Result<std::shared_ptr<const KeyPage>> page_at(std::size_t index, std::shared_ptr<File>& file) const;
  std::size_t directory_bytes() const;

  const Head head_;
  std::vector<std::int64_t> first_tokens_;  // Apart from the entries, so that a search touches few cache lines.
  std::uint32_t rows_ = 0;
  mutable std::mutex mutex_;                                    // Held only to copy or swap a pointer of the next.
  mutable std::vector<std::shared_ptr<const KeyPage>> cached_;  // By page.
  const std::shared_ptr<const BlockHome> home_;
  const std::shared_ptr<const Shape> shape_;
  const std::string name_;
};

}  // namespace th::rows
