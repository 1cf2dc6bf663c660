#pragma once

#include "shard/sums/agenda.h"

namespace th::sums {

// Which files of a led partition also lie in memory. Wherever a window ends, it reads the crown, two of a few stretches
// and the blocks that stand apart, and a read of the page cache costs ten times what the record does. All images of a
// node take at most half as much as its row cache. Safe from any thread.
class Images {
 public:
  using File = std::shared_ptr<const SumsFile>;
  using Cache = std::shared_ptr<rows::BlockCache>;

  // The file, with these bytes as its image if the entry deserves one.
  File offer(File file, Bytes bytes, const Agenda::Entry& entry, const Cache& cache) const;
  // Reads one image, or drops those that should go. Nothing if the index has those that it should. It blocks.
  std::optional<Index> adjust(const Index& index, const Agenda& agenda, bool is_led, const Cache& cache) const;
  // As when the row cache has shrunk.
  bool are_too_large(const rows::BlockCache& cache) const;

 private:
  bool has_room(const Agenda::Entry& entry, std::uint64_t size_bytes, const rows::BlockCache& cache) const;
  std::optional<Index> drop(const Index& index, const Agenda* wanted) const;

  std::shared_ptr<std::atomic<std::uint64_t>> total_bytes_ = std::make_shared<std::atomic<std::uint64_t>>();
};

}  // namespace th::sums
