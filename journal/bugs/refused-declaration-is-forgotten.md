# A `declare-lost` that was refused under a key could apply when repeated

**Status:** Fixed.

**Found by:** the core tester, by reading, at b4b186c.

**How it showed:** A declaration got `409 node_running`. Repeated under its key once the node had stopped, it declared the disk
lost.

**Cause:** The refusal came from the asking node, and never reached the catalog.

**Fix:** Under a key, the catalog gives the refusal, and so remembers it.

**Test:** `LateChanges.ARefusedDeclarationStaysRefusedUnderItsKey`.

**Cost:** Without a leader of the catalog, such a request gets `503` after 20 s, where it got `409` at once.
