#pragma once

#include "base/hash.h"
#include "rows/version/table_version.h"

namespace th::rows {

// Tells in one small read where some blocks may have a primary key, however many they are.
//
// Their rows are numbered in *stretches* of 128. A locator lists the top 32 bits of each row's hash_key() with the
// number of its stretch, in the order of the hashes. It is cut into as many buckets as those numbers can be, so the
// bits that name the bucket leave room for the number, and a row takes four bytes. With 2^18 stretches, say, the hash
// 0xABCDEF12 is in bucket 0xABCDEF12 >> 14, as its low 14 bits followed by 18 of the stretch.
//
// Its file (docs/internals/formats/locators.md) outlasts the process. It lists dead rows too, since a restart may go
// back to a checkpoint in which they live.
class Locator {
 public:
  static constexpr std::uint32_t kStretchRows = 128;
  static constexpr std::string_view kSuffix = ".locator.derived";

  struct Part {
    std::weak_ptr<const Block> block;
    std::uint32_t first_stretch = 0;
    std::uint32_t stretches = 0;
    std::uint64_t sum = 0;  // Of the block.
  };
  // A locator to take over, and for each of its parts whether to keep it.
  struct Source {
    std::shared_ptr<const Locator> locator;
    std::vector<bool> kept;
  };
  // A stretch that may hold the key whose hash is at `key`.
  struct Hit {
    std::uint32_t key = 0;
    std::uint32_t part = 0;
    std::uint32_t first_row = 0;
  };

  static std::uint32_t stretches_of(std::uint32_t rows) { return (rows + kStretchRows - 1) / kStretchRows; }
  // It reads the key columns of the segments, so it belongs on Pool::storage. `name` is that of no file in the folder.
  static Result<std::shared_ptr<Locator>> make(const std::shared_ptr<const BlockHome>& home, const std::string& name,
                                               const Shape& shape, std::span<const Source> sources,
                                               std::span<const Segment> segments);

  // What a file says of itself.
  struct Head {
    std::uint32_t format = 1;
    Digest secret_check{};  // Its hashes serve only under the secret that made them.
    TableId table;
    std::vector<std::uint32_t> primary_key;
    std::vector<std::pair<std::uint64_t, std::uint32_t>> blocks;  // The sum and the stretches of each.
    std::vector<std::uint32_t> bucket_words;
  };
  static Result<Head> read_head(const File& file);
  // With those of the layout's blocks that it names. Null if there are none.
  static std::shared_ptr<Locator> reopen(const std::shared_ptr<const BlockHome>& home, const std::string& name,
                                         const std::shared_ptr<File>& file, const Head& head, const Layout& layout);

  Locator(std::shared_ptr<const BlockHome> home, std::string name, std::shared_ptr<File> file, std::vector<Part> parts,
          std::vector<std::uint32_t> starts);
  Locator(const Locator&) = delete;
  Locator& operator=(const Locator&) = delete;
  ~Locator();

  std::span<const Part> parts() const { return parts_; }
  // It stays readable for as long as it is held.
  void remove_file() const;
  // Adds the hits. One thread at a time, though make() may read the locator meanwhile.
  Result<> find(std::span<const std::uint64_t> hashes, std::vector<Hit>& hits);

 private:
  using Words = std::vector<std::uint32_t>;
  class Writer;

  std::uint32_t bucket_of(std::uint64_t hash) const;
  // Reads and checks them.
  Result<> read(Run buckets, Words& words) const;
  // The bucket's first word in memory, or null if there is no room to keep it.
  Result<const std::uint32_t*> cached(std::uint32_t bucket);
  // Adds its entries with hashes in this range, with the new number of each stretch that has one.
  Result<> list(Range hashes, std::span<const std::uint32_t> renumbered, std::vector<std::uint64_t>& entries) const;
  double file_bytes() const { return static_cast<double>(starts_.back()) * sizeof(std::uint32_t); }

  const std::shared_ptr<const BlockHome> home_;
  const std::string name_;
  const std::shared_ptr<File> file_;
  const std::vector<Part> parts_;
  const Words starts_;   // Of each bucket, in words, and the end. A bucket ends with its checksum.
  const unsigned bits_;  // Of a bucket's number.
  const Charge charge_;
  std::vector<Words> chunks_;  // Neighbouring buckets that are in memory.
  std::vector<Charge> chunk_charges_;
  Words lone_bucket_;
};

}  // namespace th::rows
