#include "shard/sums/scout.h"

namespace th::sums {
namespace {

using Parts = absl::InlinedVector<const Part*, 48>;

template <class T>
void prefetch(const T* object) {
  rows::prefetch(object, sizeof(T));
}

template <class T>
void prefetch_all(const std::vector<T>& items) {
  rows::prefetch(items.data(), std::span(items).size_bytes());
}

Parts outermost_parts(std::span<const std::shared_ptr<const Cover>> covers, rows::Range window) {
  for (const auto& cover : covers) {
    prefetch_all(cover->parts);
    prefetch_all(cover->removed);
  }
  Parts found;
  for (const auto& cover : covers) {
    for (const std::vector<Part>* parts : {&cover->parts, &cover->removed}) {
      for (const Part& part : *parts) {
        if (part.orders.overlaps(window)) found.push_back(&part);
      }
    }
  }
  return found;
}

void add_cut_members(const Part& part, rows::Range window, Parts& parts) {
  for (std::size_t at = 0; at < part.outlines.size(); ++at) {
    const rows::Range orders = part.outlines[at].orders;
    if (!window.contains(orders) && window.overlaps(orders)) prefetch(parts.emplace_back(&part.members[at]));
  }
}

}  // namespace

CutBlocks scout(std::span<const std::shared_ptr<const Cover>> covers, std::uint64_t family, rows::Range window) {
  Parts parts = outermost_parts(covers, window);
  bool knows_place = false;
  for (std::size_t begin = 0, end = parts.size(); begin < end; begin = std::exchange(end, parts.size())) {
    for (std::size_t at = begin; at < end; ++at) {
      prefetch(parts[at]->node);
      prefetch(parts[at]->block);
      prefetch_all(parts[at]->outlines);
    }
    for (std::size_t at = begin; at < end; ++at) {
      if (const Node* const node = parts[at]->node)
        std::exchange(knows_place, true) ? node->prefetch_series() : void(node->find(family));
      add_cut_members(*parts[at], window, parts);
    }
  }
  CutBlocks cut;
  for (const Part* part : parts) {
    if (const Series* series = part->node != nullptr ? part->node->find(family) : nullptr) prefetch(series->file.get());
    if (part->block != nullptr && !window.contains(part->orders)) cut.push_back(part->block);
  }
  return cut;
}

}  // namespace th::sums
