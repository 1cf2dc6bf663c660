#include "shard/sums/cover.h"

#include <absl/container/flat_hash_map.h>

#include "base/limits.h"
#include "shard/sums/agenda.h"

namespace th::sums {
namespace {

using Level = Index::Level;

Part part_of(const Index& index, const rows::Block& block, std::size_t segment = 0) {
  const rows::BlockSummary& summary = block.summary();
  return {.node = index.find(Level::block, summary.sum),
          .block = &block,
          .orders = summary.order,
          .rows = summary.rows,
          .segment = static_cast<std::uint32_t>(segment),
          .is_tiny = !Agenda::is_summed(block, block.home()->env.limits.block_rows),
          .is_whole = true,
          .is_clean = true};
}

// Moves each of `parts` under the node of this level that names it. The others stay beside those nodes.
std::vector<Part> gather(const Index& index, Level level, std::vector<Part> parts) {
  const auto name_of = [](const Part& part) { return part.block ? part.block->summary().sum : part.node->name; };
  absl::flat_hash_map<std::uint64_t, Part*> unclaimed(parts.size());
  for (Part& part : parts) unclaimed.try_emplace(name_of(part), &part);
  std::vector<Part> above;
  for (const auto& [name, node] : index.at(level)) {
    Part own{.node = node.get(), .level = level};
    own.members.reserve(node->members.size());
    for (const std::uint64_t member_name : node->members) {
      const auto found = unclaimed.extract(member_name);
      const Part& member = own.members.emplace_back(found ? std::exchange(*found.mapped(), {}) : Part());
      own.orders = own.orders | member.orders;
      own.rows += member.rows;
    }
    if (own.rows > 0) above.push_back(std::move(own));
  }
  for (Part& part : parts) {
    if (part.rows > 0) above.push_back(std::move(part));
  }
  return above;
}

std::vector<Part> match(const Index& index, const rows::Layout& layout) {
  std::vector<Part> blocks;
  blocks.reserve(layout.segments.size());
  for (const rows::Segment& each : layout.segments) blocks.push_back(part_of(index, *each.block, blocks.size()));
  return gather(index, Level::crown, gather(index, Level::stretch, std::move(blocks)));
}

// Sets all that may differ between layouts whose blocks have the same contents.
void mark_dead_rows(Part& part, const rows::Layout& layout, const Delta& delta) {
  if (part.block == nullptr) {
    part.outlines.clear();
    part.outlines.reserve(part.members.size());
    for (Part& member : part.members) {
      mark_dead_rows(member, layout, delta);
      part.outlines.push_back(
          {member.orders, static_cast<std::uint32_t>(member.rows), member.is_whole, member.is_clean});
    }
    part.is_whole = part.rows > 0 && std::ranges::all_of(part.members, &Part::is_whole);
    part.is_clean = part.rows > 0 && std::ranges::all_of(part.members, &Part::is_clean);
    return;
  }
  const rows::Segment& segment = layout.segments.at(part.segment);
  const Delta::Term term = delta.term(layout, part.segment);
  part.block = segment.block.get();
  part.dead = segment.dead.get();
  part.first_row = term.rows.begin;
  part.is_scanned = term.dead != nullptr;
  part.is_whole = part.first_row == 0 && !part.is_scanned;
  part.is_clean = part.dead == nullptr;
}

}  // namespace

Cover::Cover(std::shared_ptr<const Index> known, const std::shared_ptr<const rows::Layout>& blocks,
             std::shared_ptr<const Delta> changes, const Cover* earlier)
    : index(std::move(known)), layout(blocks), delta(std::move(changes)), blocks_hash(blocks->blocks_hash) {
  const bool is_matched = earlier != nullptr && earlier->index == index && earlier->blocks_hash == blocks_hash;
  parts = is_matched ? earlier->parts : match(*index, *blocks);
  for (Part& part : parts) mark_dead_rows(part, *blocks, *delta);
  for (const auto& block : delta->removed()) removed.push_back(part_of(*index, *block));
}

}  // namespace th::sums
