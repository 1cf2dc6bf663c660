#include "rows/index/key_cover.h"

namespace th::rows {
namespace {

struct Candidate {
  KeyFile::Part content;
  bool is_origin = false;
  std::uint32_t segment = 0;
  auto operator<=>(const Candidate&) const = default;
};

}  // namespace

KeyCover::KeyCover(const Layout& layout, std::span<const std::shared_ptr<const KeyFile>> files)
    : blocks_hash(layout.blocks_hash) {
  std::vector<Candidate> candidates;
  for (std::uint32_t at = 0; at < layout.segments.size(); ++at) {
    const Block& block = *layout.segments[at].block;
    candidates.push_back({KeyFile::Part::of(block), false, at});
    if (const auto& origin = block.origin()) candidates.push_back({{origin->sum, origin->rows}, true, at});
  }
  std::ranges::sort(candidates);
  std::vector<bool> held(layout.segments.size());

  for (const auto& file : files) {
    Entry& entry = entries.emplace_back(file);
    for (std::uint32_t first = 0; const KeyFile::Part& part : file->parts()) {
      const Run rows{first, first + part.rows};
      first = rows.end;
      // Of blocks with the same content, any will do.
      const auto same = std::ranges::equal_range(candidates, part, {}, &Candidate::content);
      const auto free = std::ranges::find_if(same, [&](const Candidate& each) { return !held[each.segment]; });
      entry.outdated = entry.outdated || free == same.end() || free->is_origin;
      if (free == same.end()) continue;
      const Segment& segment = layout.segments[free->segment];
      held[free->segment] = true;
      entry.parts.push_back({free->segment, rows, segment.order, free->is_origin ? segment.block->origin() : nullptr});
      entry.orders = entry.orders | segment.order;
    }
    entry.has_every_part = entry.parts.size() == file->parts().size();
  }
  for (std::uint32_t segment = 0; segment < held.size(); ++segment) {
    if (!held[segment]) loose.push_back(segment);
  }
}

}  // namespace th::rows
