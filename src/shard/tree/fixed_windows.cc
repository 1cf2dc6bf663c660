// A window that stands still, such as a calendar month, has no edges to add. If its tops needed whole tallies, they are
// kept abridged by a roster of their own leaders, which takes a hundredth of the room and cannot miss a winner.

#include "base/check.h"
#include "shard/tree/window_sum.h"

namespace th::slices {
namespace {

// No family's rosters come to this era.
constexpr std::uint32_t kOwnRosters = UINT32_MAX;

SliceStore::Key fixed_key(const Family& family, const Scope& scope, Range window) {
  return {family.id(), scope.timeline->id(), kOwnRosters, window.min, window.max};
}

}  // namespace

Result<std::optional<Slice>> WindowSum::recall(const Scope& scope, Range window, std::span<const abi::Rank> ranks) {
  const SliceStore::Key key = fixed_key(setup_.family, scope, window);
  SliceStore::Found found = setup_.band == nullptr ? shelf_.store.find(key) : SliceStore::Found();
  if (!found.slice) return std::nullopt;
  if (found.position != scope.moment->position()) {
    auto patch = scope.timeline->patch(window, found.position, scope.moment->position());
    found.slice = patch ? TH_TRY(patched(scope, found.slice, *std::move(patch), found.rosters.get())) : nullptr;
    if (!found.slice) return std::nullopt;
    found.position = scope.moment->position();
    shelf_.store.put(key, found);
  }
  TH_PROBE("slices.fixed_window_recalled");
  return found.slice->partial.has_clear_winners(ranks) ? std::optional(*found.slice) : std::nullopt;
}

void WindowSum::forget(const Scope& scope, Range window) {
  shelf_.store.erase(fixed_key(setup_.family, scope, window));
}

void WindowSum::remember(const Scope& scope, Range window, std::span<const abi::Rank> ranks, const Slice& whole) {
  // With fewer rows, a host's own leaders too often lack a key that leads on all hosts together.
  if (setup_.band != nullptr || static_cast<double>(whole.rows) < sizes_.many) return;
  const Cut parts = cut(window, level_within(sizes_.small / scope.moment->density()));
  const bool aligned = parts.before.empty() && parts.after.empty();
  if (!aligned && !shelf_.sightings.seen_before({setup_.family.id(), std::uint64_t(window.min), window.spread()}))
    return;

  auto rosters = std::make_shared<const Rosters>(Rosters(kOwnRosters, sizes_.buckets).seeded(whole.partial.views()));
  auto abridged = rosters->empty() ? SlicePartial() : whole.partial.abridged_by(*rosters, setup_.budget);
  if (!abridged || !abridged->abridged() || !abridged->has_clear_winners(ranks)) return;
  shelf_.store.put(fixed_key(setup_.family, scope, window),
                   {.slice = std::make_shared<const Slice>(*std::move(abridged), whole.rows),
                    .rosters = std::move(rosters),
                    .position = scope.moment->position()},
                   scope.moment->guess_rows(window));
}

}  // namespace th::slices
