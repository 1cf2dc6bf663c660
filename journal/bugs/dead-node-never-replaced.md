# A dead node was never replaced while the catalog's leader changed now and then

**Status:** Fixed.

**Found by:** the `members` and `record` testers, at b4b186c.

**How it showed:** With a short pause of the catalog's leader every few minutes, a dead node stayed `absent` and its groups kept
two replicas.

**Cause:** Silence was counted in the leader's memory, from zero in each term.

**Fix:** The leader commits a node's silence in steps of at most 5 s, and the next leader counts on from there.

**Test:** `Repairs.ADeadNodeIsReplacedThoughTheCatalogKeepsChangingItsLeader`.

**Cost:** A new version of the catalog every 5 s while a node is silent, for five minutes.
