#pragma once

#include "cluster/routing/catalog_copy.h"

namespace th::cluster {

// A declaration of loss acts on the catalog's group before that can record it. The request may then be cancelled, or
// its node may die, and the group still goes on without a revocation that only the lost disks had.
//
// So a keeper on which a declaration can act stores its terms first, and repeats them in each beat. The next leader of
// the catalog ends the tokens if the nodes that answer it then may all have missed a revocation, and holds the expiry
// of rows if they may have missed a longer retention. Once it has found nothing more to do, the keeper drops the note.
// Loop thread only.
class RescueMemory {
 public:
  explicit RescueMemory(Context context);

  // In the same turn of the loop in which the replicas get the news. Blocks if the note changes.
  void hear(const News& news, Beat& beat);

 private:
  void keep(RescueNote note);

  Context context_;
  RescueNote note_;
};

Census take_census(const Catalog& catalog, std::vector<NodeId> named);

// Whether a confirmed revocation may be on none of the disks that have answered.
bool may_forget_revocations(const Census& census, const std::vector<Beat>& beats);

// Whether some group that had one of the named disks may have had an acknowledged write on none of its sure ones. A
// disk is sure if it has answered, and none of its replicas was in doubt.
bool may_lose_writes(const Catalog& catalog, const Census& census, const std::vector<Beat>& beats);

// Both are for the catalog's leader, once it has the latest of the copies behind these beats.
bool is_hold_due(const Context& context, const std::vector<Beat>& beats);
std::optional<EndTokens> ending_due(const Context& context, const std::vector<Beat>& beats);

}  // namespace th::cluster
