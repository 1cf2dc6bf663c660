#include "shard/sums/images.h"

#include <absl/container/flat_hash_set.h>

#include "base/check.h"
#include "rows/block/block_cache.h"

namespace th::sums {
namespace {

using Level = Index::Level;

// It shrinks with the row cache, while the node is short of memory.
std::uint64_t most_bytes(const rows::BlockCache& cache) { return cache.capacity_bytes() / 2; }

bool deserves_an_image(const Agenda::Entry& entry) { return entry.level != Level::block || entry.is_apart; }

void replace(Index& index, Level level, std::uint64_t name, const Images::File& old, const Images::File& file) {
  Node node = *index.find(level, name);
  for (Series& series : node.series) {
    if (series.file == old) series.file = file;
  }
  index.at(level)[name] = std::make_shared<const Node>(std::move(node));
}

template <class Test>
Images::File first_file(const Node& node, Test passes) {
  for (const Series& series : node.series) {
    if (series.is_usable() && series.file->is_on_disk() && passes(*series.file)) return series.file;
  }
  return nullptr;
}

}  // namespace

bool Images::are_too_large(const rows::BlockCache& cache) const { return *total_bytes_ > most_bytes(cache); }

bool Images::has_room(const Agenda::Entry& entry, std::uint64_t size_bytes, const rows::BlockCache& cache) const {
  // Stretches leave an eighth to the nodes that every window reads.
  return *total_bytes_ + size_bytes <= most_bytes(cache) / 8 * (entry.level == Level::stretch ? 7 : 8);
}

Images::File Images::offer(File file, Bytes bytes, const Agenda::Entry& entry, const Cache& cache) const {
  if (!deserves_an_image(entry) || !has_room(entry, bytes.size(), *cache)) return file;
  return std::make_shared<const SumsFile>(*file, std::move(bytes), SumsFile::Lease(total_bytes_, file->size_bytes()));
}

// All but those that the agenda's entries deserve, if it is given.
std::optional<Index> Images::drop(const Index& index, const Agenda* wanted) const {
  absl::flat_hash_set<std::uint64_t> kept;
  for (const Agenda::Entry& entry : wanted != nullptr ? wanted->entries() : std::span<const Agenda::Entry>()) {
    if (deserves_an_image(entry)) kept.insert(entry.name);
  }
  // An old crown serves while it rests.
  if (wanted != nullptr && !index.at(Level::crown).empty()) kept.insert(index.at(Level::crown).begin()->first);
  std::optional<Index> rest;
  for (const Level level : {Level::block, Level::stretch, Level::crown}) {
    for (const auto& [name, node] : index.at(level)) {
      const File file = kept.contains(name) ? nullptr : first_file(*node, std::mem_fn(&SumsFile::has_image));
      if (!file) continue;
      TH_PROBE("sums.image_dropped");
      replace(rest ? *rest : rest.emplace(index), level, name, file, file->without_image());
    }
  }
  return rest;
}

std::optional<Index> Images::adjust(const Index& index, const Agenda& agenda, bool is_led, const Cache& cache) const {
  const bool keeps_any = is_led && !are_too_large(*cache);
  if (std::optional<Index> rest = drop(index, keeps_any ? &agenda : nullptr); rest || !keeps_any) return rest;
  for (const Level level : {Level::crown, Level::block, Level::stretch}) {
    for (const Agenda::Entry& entry : agenda.entries()) {
      const Node* const node =
          entry.level == level && deserves_an_image(entry) ? index.find(level, entry.name) : nullptr;
      const auto fits = [&](const SumsFile& file) {
        return !file.has_image() && has_room(entry, file.size_bytes(), *cache);
      };
      const File file = node != nullptr ? first_file(*node, fits) : nullptr;
      // An order that needs a file which cannot be read has it made again.
      Result<Bytes> bytes = file ? file->read_image() : Bytes();
      if (!file || !bytes) continue;
      TH_PROBE("sums.image_read");
      Index more = index;
      replace(more, level, entry.name, file, offer(file, *std::move(bytes), entry, cache));
      return more;
    }
  }
  return std::nullopt;
}

}  // namespace th::sums
