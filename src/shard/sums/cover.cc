#include "shard/sums/cover.h"

#include <absl/container/flat_hash_map.h>

#include "base/limits.h"
#include "shard/sums/agenda.h"

namespace th::sums {
namespace {

using Level = Index::Level;

Part part_of(const Index& index, const rows::Block& block, const rows::RowSet* dead) {
  const rows::BlockSummary& summary = block.summary();
  return {.node = index.find(Level::block, summary.sum),
          .block = &block,
          .dead = dead,
          .orders = summary.order,
          .rows = summary.rows,
          .is_tiny = !Agenda::is_summed(block, block.home()->env.limits.block_rows),
          .is_whole = true,
          .is_clean = dead == nullptr};
}

// Moves each of `parts` under the node of this level that names it. The others stay beside those nodes.
std::vector<Part> gather(const Index& index, Level level, std::vector<Part> parts) {
  const auto name_of = [](const Part& part) { return part.block ? part.block->summary().sum : part.node->name; };
  absl::flat_hash_map<std::uint64_t, Part*> unclaimed(parts.size());
  for (Part& part : parts) unclaimed.try_emplace(name_of(part), &part);
  std::vector<Part> above;
  for (const auto& [name, node] : index.at(level)) {
    Part own{.node = node.get(), .level = level, .is_whole = true, .is_clean = true};
    own.members.reserve(node->members.size());
    for (const std::uint64_t member_name : node->members) {
      const auto found = unclaimed.extract(member_name);
      const Part& member = own.members.emplace_back(found ? std::exchange(*found.mapped(), {}) : Part());
      own.orders = own.orders | member.orders;
      own.rows += member.rows;
      own.is_whole &= member.is_whole;
      own.is_clean &= member.is_clean;
    }
    if (own.rows > 0) above.push_back(std::move(own));
  }
  for (Part& part : parts) {
    if (part.rows > 0) above.push_back(std::move(part));
  }
  return above;
}

}  // namespace

Cover::Cover(std::shared_ptr<const Index> known, const std::shared_ptr<const rows::Layout>& blocks,
             std::shared_ptr<const Delta> changes)
    : index(std::move(known)), layout(blocks), delta(std::move(changes)) {
  parts.reserve(blocks->segments.size());
  for (const rows::Segment& each : blocks->segments) parts.push_back(part_of(*index, *each.block, each.dead.get()));
  for (const Delta::Term& term : delta->odd_terms()) {
    Part& part = parts[term.segment];
    part.first_row = term.rows.begin;
    part.is_scanned = term.dead != nullptr;
    part.is_whole = part.is_clean = false;
  }
  parts = gather(*index, Level::crown, gather(*index, Level::stretch, std::move(parts)));
  for (const auto& block : delta->removed()) removed.push_back(part_of(*index, *block, nullptr));
}

}  // namespace th::sums
