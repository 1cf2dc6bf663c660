#include "rows/index/key_cover.h"

namespace th::rows {

KeyCover::KeyCover(const Layout& layout, std::span<const std::shared_ptr<const KeyFile>> files,
                   const KeyCover* earlier) {
  std::vector<std::pair<KeyFile::Part, std::uint32_t>> by_content;
  for (const Segment& segment : layout.segments)
    by_content.emplace_back(KeyFile::Part::of(*segment.block), by_content.size());
  std::ranges::sort(by_content);
  std::vector<bool> held(layout.segments.size());

  for (const auto& file : files) {
    Entry& entry = entries.emplace_back(file);
    std::vector<DeadInFile::Part> dead_parts;
    for (std::uint32_t first = 0; const KeyFile::Part& part : file->parts()) {
      const Run rows{first, first + part.rows};
      first = rows.end;
      DeadRows& dead = dead_parts.emplace_back(rows).dead;
      // Of blocks with the same content, any will do.
      const auto same = std::ranges::equal_range(by_content, part, {}, [](const auto& each) { return each.first; });
      const auto free = std::ranges::find_if(same, [&](const auto& each) { return !held[each.second]; });
      if (free == same.end()) continue;
      const Segment& segment = layout.segments[free->second];
      held[free->second] = true;
      entry.parts.push_back({free->second, rows, segment.order});
      entry.orders = entry.orders | segment.order;
      dead = segment.dead;
    }
    const std::size_t at = entries.size() - 1;
    const bool known = earlier != nullptr && at < earlier->entries.size() && earlier->entries[at].file == file;
    if (known) entry.dead = earlier->entries[at].dead;
    if (!known || !std::ranges::equal(entry.dead->parts(), dead_parts))
      entry.dead = std::make_shared<const DeadInFile>(std::move(dead_parts), entry.dead.get());
  }
  for (std::uint32_t segment = 0; segment < held.size(); ++segment) {
    if (!held[segment]) loose.push_back(segment);
  }
}

// Small blocks that wait to be merged do not make a large one old.
bool is_recent(std::span<const Segment> it_and_newer) {
  if (it_and_newer.size() <= kRecentSegments) return true;
  const std::uint64_t most_rows = kRecentSegments * it_and_newer.front().rows;
  std::uint64_t rows = 0;
  return std::ranges::all_of(it_and_newer, [&](const Segment& segment) { return (rows += segment.rows) <= most_rows; });
}

}  // namespace th::rows
