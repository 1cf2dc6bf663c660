# The upgrade does not mend a catalog that an earlier release's rescue froze

**Status:** Fixed in part

**Found by:** the `upgrade` tester, at c1e4fcb.

**How it showed:** A cluster was rescued under b4b186c, [which froze its catalog](catalog-frozen-after-a-rescue.md), and a token was revoked. After the upgrade the token still worked. If many changes had followed, the copies also differed from the group for good, and a new disk was never admitted.

**Cause:** Entries of that release do not note the last edit, so `reconcile` took the group to have made none, and took the copy's tokens. And once the group had passed the copies' version, nothing compared their contents.

**Fix:** The leader also reconciles if its copy has the group's version but other outcomes, tokens or disks. In both cases the result keeps only the tokens and the rights that both sides have, unless that leaves no admin.

Changes of tables and services that only the group made are still dropped. Neither side keeps the catalog from which they parted, so where they differ nothing tells which of them changed, and unlike rights they have no side that is always safe. The copy's side is kept, as the nodes have been serving it, and its tables hold rows.
A split is also missed while the leader's own copy is sound.

**Test:** `Frozen.*`, of which `AServiceThatOnlyTheGroupRemovedStaysRemoved` is expected to fail. The tester's three cases pass on folders that b4b186c made.

**Cost:** In such a cluster, tokens and rights that were given in the versions that the survivor missed stop working.
