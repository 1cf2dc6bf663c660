# The catalog's leader stalls on a later copy of the catalog that lies behind a cut link

**Status:** Fixed

**Found by:** reading, at 19dbda9.

**How it showed:** After a rescue, a node with a later copy of the catalog returned, and reached all but the catalog's leader. Its changes were not taken over, and the leader governed nothing meanwhile.

**Cause:** The sweep brought that node's beat through a third node, but `look_into_strangers` fetched its copy directly, and ended each round when that failed.

**Fix:** After a failed fetch, the next goes through each of the other nodes in turn.

**Test:** `Rescue.FetchesALaterCopyOfTheCatalogThroughAThirdNode`.

**Cost:** None.
