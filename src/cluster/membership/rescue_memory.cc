#include "cluster/membership/rescue_memory.h"

#include <algorithm>

#include "base/contains.h"
#include "catalog/restore.h"
#include "cluster/routing/notes.h"

namespace th::cluster {
namespace {

constexpr const char* kNotePath = "cluster/rescue";

// The named nodes, and the keepers in doubt. Those may be on old copies, which only a lost disk could have told.
std::vector<NodeId> unsure_nodes(const Census& census, const std::vector<Beat>& beats) {
  std::vector<NodeId> unsure = census.named;
  for (const Beat& beat : beats) {
    if (!contains(census.disks, beat.member) || contains(unsure, beat.member.node)) continue;
    if (*beat.doubts_catalog || beat.rescue->was_in_doubt) unsure.push_back(beat.member.node);
  }
  return unsure;
}

bool are_most_keepers(const Census& census, const std::vector<NodeId>& nodes) {
  const std::size_t keepers = std::ranges::count_if(census.keepers, [&](NodeId id) { return contains(nodes, id); });
  // A moving group's voters are not known, and one disk is never its majority.
  return census.keepers_move ? nodes.size() >= 2 : 2 * keepers > census.keepers.size();
}

Census without_the_returned(const Context& context, Census census, const std::vector<Beat>& beats) {
  for (const Beat& beat : beats) {
    const bool is_shut_out = context.replicas.is_ousted(beat.member) || contains(context.catalog->lost, beat.member);
    if (contains(census.disks, beat.member) && !is_shut_out) std::erase(census.named, beat.member.node);
  }
  return census;
}

}  // namespace

RescueMemory::RescueMemory(Context context)
    : context_(context), note_(read_note<RescueNote>(context.env.disk, kNotePath)) {}

void RescueMemory::hear(const News& news, Beat& beat) {
  const bool is_settled = news.bulletin && contains(*news.bulletin->settled_notes, note_.id);
  const bool has_ended = note_.terms.ending && *context_.catalog->token_endings > note_.terms.ending->seen_endings;
  if (is_settled || has_ended) keep({});

  if (contains(news.terms->census.disks, beat.member) && context_.replicas.status(kCatalogGroup)) {
    const bool can_act = *beat.doubts_catalog || !context_.replicas.hint(kCatalogGroup).leader;
    const bool was_in_doubt = note_.was_in_doubt || *beat.doubts_catalog;
    if (can_act && note_ != RescueNote{note_.id, *news.terms, was_in_doubt})
      keep({context_.env.loop.random() | 1U, *news.terms, was_in_doubt});
  }
  beat.rescue.set(context_.env.level, note_);
}

void RescueMemory::keep(RescueNote note) { write_note(context_.env.disk, kNotePath, note_ = std::move(note)); }

Census take_census(const Catalog& catalog, std::vector<NodeId> named) {
  Census census{std::move(named), catalog.placement[kCatalogGroup.value], catalog.moving.contains(kCatalogGroup)};
  for (const NodeId id : catalog.current_nodes()) {
    census.disks.push_back({id, catalog.find(id)->incarnation});
    if (dismissed(catalog.find(id)->state)) census.dismissed.push_back(id);
  }
  return census;
}

// A revocation is confirmed once most of the catalog's keepers and most of all nodes have it. So it is safe if half of
// either are left. Only the nodes that have answered on their known disks count as left.
bool may_forget_revocations(const Census& census, const std::vector<Beat>& beats) {
  const std::vector<NodeId> lost = unsure_nodes(census, beats);
  const std::size_t left = std::ranges::count_if(beats, [&](const Beat& beat) {
    return contains(census.disks, beat.member) && !contains(lost, beat.member.node) &&
           !contains(census.dismissed, beat.member.node);
  });
  return are_most_keepers(census, lost) && 2 * left < census.disks.size();
}

bool may_lose_writes(const Catalog& catalog, const Census& census, const std::vector<Beat>& beats) {
  std::set<NodeId> sure;
  for (const Beat& beat : beats) {
    if (contains(census.disks, beat.member) && !contains(census.named, beat.member.node) && !*beat.doubted_groups)
      sure.insert(beat.member.node);
  }
  for (GroupId group; group.value < catalog.placement.size(); group = group.next()) {
    const std::vector<NodeId> holders = catalog.holders(group);
    if (std::ranges::none_of(holders, [&](NodeId id) { return contains(census.named, id); })) continue;
    const std::size_t unsure = std::ranges::count_if(holders, [&](NodeId id) { return !sure.contains(id); });
    // As above for a moving group.
    if (catalog.moving.contains(group) ? unsure >= 2 : 2 * unsure > holders.size()) return true;
  }
  return false;
}

bool is_hold_due(const Context& context, const std::vector<Beat>& beats) {
  const Catalog& catalog = *context.catalog;
  const auto may_forget_retentions = [&](const Beat& keeper) {
    if (keeper.rescue->id == 0) return false;
    const Census census = without_the_returned(context, keeper.rescue->terms.census, beats);
    const auto is_unrecorded = [&](Member disk) {
      return contains(census.named, disk.node) && !contains(catalog.lost, disk);
    };
    return std::ranges::any_of(census.disks, is_unrecorded) && are_most_keepers(census, unsure_nodes(census, beats));
  };
  const auto is_held = [&](const std::string& name) { return contains(*catalog.held_tables, name); };
  return catalog.level >= kPinningLevel && std::ranges::any_of(beats, may_forget_retentions) &&
         !std::ranges::all_of(tables_with_retention(catalog), is_held);
}

std::optional<EndTokens> ending_due(const Context& context, const std::vector<Beat>& beats) {
  for (const Beat& keeper : beats) {
    if (!keeper.rescue->terms.ending) continue;
    const std::optional<EndTokens>& ending = keeper.rescue->terms.ending;
    const Census census = without_the_returned(context, keeper.rescue->terms.census, beats);
    if (census.named.empty() || !may_forget_revocations(census, beats)) continue;
    Catalog trial = *context.catalog;
    if (apply_command(trial, *ending) && trial.version > context.catalog->version) return ending;
  }
  return std::nullopt;
}

}  // namespace th::cluster
